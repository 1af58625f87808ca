#include "tests/simulation/scenario.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "graph/adjacency/address_width.h"
#include "io/thread_scheduling.h"
#include "resources/memory_budget.h"
#include "tests/simulation/backup/restore_workload.h"
#include "tests/simulation/bulk_loader.h"
#include "tests/simulation/fault_injector.h"
#include "tests/simulation/hub_workload.h"
#include "tests/simulation/kafka/source_operator.h"
#include "tests/simulation/kafka/topic_workload.h"
#include "tests/simulation/placement_checker.h"
#include "tests/simulation/schema_workload.h"

namespace epochgraph::simulation {
namespace {

constexpr Duration kFaultPhase = 10s;
constexpr Duration kRecoveryTimeout = 20s;
// Of a restore under faults, and of the clients after it.
constexpr Duration kRestoreFaultPhase = 5s;
constexpr Duration kRestoredClientPhase = 1s;
// A request of a tool to a gateway that has lost its power times out after up to 35 s.
constexpr Duration kToolTimeout = 35s + kRecoveryTimeout;
constexpr std::size_t kMaxTopicPartitionCount = 3;
// About 5 ms. A task is one message, timer or background step of an event loop.
constexpr WorkBudget kMaxTaskWork = 500'000;

class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedTimeSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:9.4f} {}\n",
               std::chrono::duration<double>(scheduler_.get_elapsed_time()).count(),
               message.payload);
  }
  void flush_() override {}

  const Scheduler& scheduler_;
};

ClusterShape draw_shape(Random& random, std::uint64_t seed,
                        std::uint32_t excluded_partition_count) {
  ClusterShape shape;
  const std::uint32_t large_group_size = seed % 2 == 0 ? 6 : 5;
  shape.sequencer_count = random.draw_bool(0.7) ? 3 : large_group_size;
  do {
    shape.partition_count = static_cast<std::uint32_t>(random.draw_integer(1, 5));
  } while (shape.partition_count == excluded_partition_count);
  shape.storage_count = static_cast<std::uint32_t>(
      random.draw_integer(3, std::min(3 * shape.partition_count, std::uint32_t{7})));
  return shape;
}

struct ScenarioFeatures {
  DataFeatures data;
  bool has_bulk_load = false;
  bool has_hub_proposals = false;
  bool has_source = false;
  bool has_mapping = false;
  bool has_restore = false;
  bool needs_newest_version = false;
  bool has_all = false;
};

// Uses its own generator, so that a run without features does not depend on their number.
ScenarioFeatures draw_features(const ScenarioOptions& options) {
  Random random(~options.seed);
  if (random.draw_bool(0.35) && !options.has_source_and_restore) return {};
  const bool has_all = random.draw_bool(0.25);
  const auto draw_feature = [&](double probability) {
    return random.draw_bool(probability) || has_all;
  };
  return {.data = {.has_merge_rules = draw_feature(0.4),
                   .has_latest_by = random.draw_bool(),
                   .has_suppression = draw_feature(0.4),
                   .has_conditional_upserts = draw_feature(0.4),
                   .has_schema_changes = draw_feature(0.4)},
          .has_bulk_load = draw_feature(0.2),
          .has_hub_proposals = draw_feature(0.5),
          .has_source = random.draw_bool(0.4) || options.has_source_and_restore,
          .has_mapping = random.draw_bool(0.3),
          .has_restore = random.draw_bool(0.3) || options.has_source_and_restore,
          .needs_newest_version = true,
          .has_all = has_all};
}

// Uses its own generator, like draw_features.
ClusterSettings draw_placement_settings(ClusterSettings settings, std::uint64_t seed) {
  Random random(mix_bits(seed + 1));
  if (random.draw_bool(0.3)) settings.sequencer.rebuild_delay_ms = random.draw_integer(100, 2000);
  if (random.draw_bool(0.15)) {
    settings.site_round_trip = 30ms;
    settings.initial_version = kNewestClusterVersion;
  }
  return settings;
}

ClusterShape adapt_shape_to_sites(ClusterShape shape, const ClusterSettings& settings) {
  if (settings.site_round_trip != Duration()) shape.storage_count = shape.storage_count > 3 ? 6 : 3;
  return shape;
}

// A run that has reached all of these counts as "combined_runs".
constexpr auto kCombinedCounts = std::to_array<const char*>(
    {"bulk_loads", "merged_upserts", "suppressed_upserts", "conditions_met", "conditions_failed",
     "dropped_properties", "ttl_changes", "merged_hubs", "limit_memory"});

ClusterSettings choose_settings(const ScenarioOptions& options, Random& random) {
  ClusterSettings settings = draw_placement_settings(draw_settings(random), options.seed);
  settings.storage.replay_threads = options.replay_threads;
  return settings;
}

class Scenario {
 public:
  // With `origin`, whose phases have ended, this is the cluster into which its backups are
  // restored.
  Scenario(const ScenarioOptions& options, Simulator& simulator, const Scenario* origin = nullptr)
      : options_(options),
        simulator_(simulator),
        origin_(origin),
        settings_(origin != nullptr ? origin->settings_
                                    : choose_settings(options, simulator.random)),
        shape_(
            adapt_shape_to_sites(draw_shape(simulator.random, options.seed,
                                            origin != nullptr ? origin->shape_.partition_count : 0),
                                 settings_)),
        history_(simulator.random.draw_integer(1, 2), settings_.sequencer.retention_ms * 1ms,
                 features_.data, features_.has_source ? kMaxTopicPartitionCount : 0),
        cluster_(simulator, history_, shape_, settings_),
        workload_(simulator, cluster_, history_),
        faults_(simulator, cluster_, workload_) {}

  ScenarioResult run_phases() {
    // With this latency, storage servers forward hops to each other.
    if (simulator_.random.draw_bool(0.3)) simulator_.network.conditions.min_latency = 300us;
    spdlog::info(
        "simulation: {} sequencers, {} partitions on {} storage servers, links of {} bytes/s",
        shape_.sequencer_count, shape_.partition_count, shape_.storage_count,
        settings_.link_bytes_per_second);
    if (features_.has_source || features_.has_restore) apis_.install_apis();
    if (origin_ != nullptr) {
      run_restore_phases();
    } else if (prepare_cluster()) {
      workload_.start_clients();
      placement_checker_.start_checks();
      if (features_.has_source) start_source();
      if (features_.has_restore) backups_.start_backups(kFaultPhase);
      if (features_.has_hub_proposals) hubs_.start_proposals();
      if (features_.data.has_schema_changes) schema_changes_.start_changes();
      start_faults();
      run_until([] { return false; }, kFaultPhase / 4);
      // Every later SchemaVersion has the index.
      if (has_late_index() && !features_.data.has_schema_changes) workload_.put_schema(true, 1s);
      run_until([] { return false; }, kFaultPhase - kFaultPhase / 4);
      stop_faults();
      schema_changes_.stop_changes();
      check_recovery();
      check_reservations();
    } else {
      report_no_progress("the schema or the begin of the bulk load was not acknowledged");
    }
    cluster_.check_stopped_servers();
    if (const WorkBudget work = cluster_.get_max_task_work(); work > kMaxTaskWork) {
      history_.report_violation(
          ViolationKind::kLongTask,
          fmt::format("one task charged {} units of work; the limit is {}", work, kMaxTaskWork));
    }
    return {history_.get_violation(), collect_coverage()};
  }

  bool has_backups() const { return !backups_.get_backups().empty(); }

 private:
  // Such an index is added over existing values, so it needs a promotion.
  bool has_late_index() const { return options_.seed % 3 == 0; }

  void start_source() {
    producer_.start_producer(features_.has_mapping);
    source_operator_.start_commands(features_.has_mapping);
    if (options_.has_faults) producer_.start_faults();
  }

  void start_faults() {
    if (!options_.has_faults) return;
    if (options_.fault_kinds.empty()) {
      faults_.start_faults(features_.has_all ? "limit_memory" : "");
    } else {
      faults_.start_selected_faults(options_.fault_kinds);
    }
    if (features_.has_source || features_.has_restore) apis_.start_faults();
  }

  void stop_faults() {
    faults_.stop_faults();
    apis_.stop_faults();
    producer_.stop_faults();
  }

  void run_restore_phases() {
    if (!wait_for_newest_version()) return report_no_progress("the cluster version did not rise");
    topic_ = origin_->topic_;
    restores_.start_restores(origin_->backups_.get_backups(), origin_->history_);
    start_faults();
    const auto has_ended = [&] { return !restores_.is_running(); };
    if (!run_until(has_ended, kRestoreFaultPhase)) stop_faults();
    if (!run_until(has_ended, kToolTimeout))
      return report_no_progress("after the faults, a restore does not end: " +
                                restores_.get_last_error());
    if (history_.get_violation()) return;
    restores_.adopt_restored_history();
    workload_.start_clients();
    if (features_.has_source && producer_.can_resume_from(restores_.get_restored_manifest())) {
      start_source();
      counts_["resumed_restored_sources"] += restores_.get_restored_manifest().sources.size();
    } else if (!restores_.get_restored_manifest().sources.empty()) {
      source_operator_.start_deletion();
    }
    run_until([] { return false; }, kRestoredClientPhase);
    stop_faults();
    check_recovery();
    restores_.start_final_check();
    if (!run_until(has_ended, kToolTimeout))
      report_no_progress("the restored cluster does not answer");
  }

  bool wait_for_newest_version() {
    const auto has_newest_version = [this](ServerId id) {
      const CatalogPtr catalog = cluster_.find_gateway(id)->get_catalog();
      return catalog->version != Epoch() && catalog->cluster_version == kNewestClusterVersion;
    };
    const auto is_upgraded = [&] {
      return std::ranges::all_of(cluster_.get_gateway_ids(), has_newest_version);
    };
    return run_until(is_upgraded, kRecoveryTimeout);
  }

  bool prepare_cluster() {
    return (!features_.needs_newest_version || wait_for_newest_version()) &&
           workload_.put_schema(!has_late_index(), kRecoveryTimeout) &&
           (!features_.has_bulk_load || loader_.start_load(kRecoveryTimeout));
  }

  // Also returns true after a violation.
  bool run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
    return simulator_.scheduler.run_until([&] { return history_.get_violation() || condition(); },
                                          timeout);
  }

  void report_no_progress(std::string description) {
    cluster_.check_stopped_servers();
    history_.report_violation(ViolationKind::kNoProgress, std::move(description));
  }

  void check_recovery() {
    const auto problems = std::make_shared<std::string>("no status");
    const Duration residual_delay =
        faults_.get_fault_counts().contains("slow_disk") ? FaultInjector::kMaxDiskLatency : 0s;
    run_until([] { return false; }, residual_delay);
    for (Duration waited = residual_delay; waited < kRecoveryTimeout; waited += 250ms) {
      faults_.fetch_problems([problems](std::string text) { *problems = std::move(text); });
      if (run_until([&] { return problems->empty(); }, 250ms)) break;
    }
    if (!problems->empty()) return report_no_progress("after the faults: " + *problems);
    run_until([] { return false; }, 500ms);
    workload_.stop_new_events();
    producer_.stop_producer();
    source_operator_.begin_final_check();
    if (!run_until([&] { return workload_.are_all_events_acknowledged(); }, kRecoveryTimeout)) {
      return report_no_progress("after the faults, events are not acknowledged: " +
                                workload_.get_last_ingest_error());
    }
    if (origin_ == nullptr &&
        !run_until([&] { return !schema_changes_.has_unacknowledged_change(); }, kRecoveryTimeout))
      return report_no_progress("after the faults, a schema change is not acknowledged");
    if (!run_until([&] { return !source_operator_.is_running(); }, kRecoveryTimeout)) {
      return report_no_progress(
          "after the faults, the source neither catches up nor halts as expected: " +
          source_operator_.get_last_reply());
    }
    if (!run_until([&] { return !backups_.is_running(); }, kToolTimeout))
      return report_no_progress("after the faults, a backup does not end");
    if (history_.get_violation()) return;
    // The final read moves megabytes of large values, more than a limited link does in its timeout.
    for (const ServerDescriptor& server : cluster_.get_topology().servers) {
      simulator_.network.set_bandwidth(server.id, 0);
    }
    if (settings_.link_bytes_per_second > 0)
      run_until([] { return false; }, 100ms);  // Queues drain.
    if (const std::optional<std::string> failure = workload_.verify_final_state()) {
      report_no_progress("after the faults, a fresh read failed at " + *failure);
    }
  }

  // The budget's destructor checks the other consumers, whenever a process ends.
  void check_reservations() {
    const std::vector<ServerDescriptor> servers = cluster_.get_topology().servers;
    for (const ServerDescriptor& descriptor : servers) {
      SimulatedServer& server = simulator_.get_server(descriptor.id);
      std::string leak;
      const auto is_released = [&] {
        if (!server.has_process()) return true;
        for (const ConsumerUsage& usage : server.get_context().memory.list_consumers()) {
          if (!usage.is_transient || usage.byte_count == 0) continue;
          leak = fmt::format("{} of {} still has {} bytes", usage.name, descriptor.name,
                             usage.byte_count);
          return false;
        }
        const std::vector writers = server.get_context().disk_budget.list_writers();
        if (writers.empty()) return true;
        leak = fmt::format("{} still reserves disk space for {}", descriptor.name, writers[0]);
        return false;
      };
      if (!run_until(is_released, kRecoveryTimeout))
        return history_.report_violation(ViolationKind::kLeakedReservation, leak);
    }
  }

  std::map<std::string, std::uint64_t> collect_coverage() {
    std::map<std::string, std::uint64_t> counts = faults_.get_fault_counts();
    counts.insert(counts_.begin(), counts_.end());
    counts["lagging_source_replies"] = history_.get_source().lagging_reply_count;
    hubs_.add_coverage(counts);
    schema_changes_.add_coverage(counts);
    counts["bulk_loads"] = loader_.is_committed() ? 1 : 0;
    counts["merged_upserts"] = history_.count_effects(EventEffect::kMerged);
    counts["suppressed_upserts"] = history_.count_effects(EventEffect::kSuppressed);
    counts["conditions_met"] = history_.count_effects(EventEffect::kConditionMet);
    counts["conditions_failed"] = history_.count_effects(EventEffect::kConditionFailed);
    const auto is_reached = [&](const char* name) { return counts[name] > 0; };
    counts["combined_runs"] = std::ranges::all_of(kCombinedCounts, is_reached) ? 1 : 0;
    counts["large_values"] = workload_.get_large_value_count();
    counts["hot_element_bursts"] = workload_.get_burst_count();
    counts["checked_answers"] = history_.get_checked_answer_count();
    counts["unclosed_replies"] = history_.get_unclosed_reply_count();
    counts["executed_tasks"] = simulator_.scheduler.get_executed_task_count();
    for (std::size_t stream = 0; stream < history_.get_stream_count(); ++stream) {
      counts["acknowledged_events"] += history_.get_acknowledged_seq(stream);
    }
    if (const Gateway* gateway = cluster_.find_gateway(cluster_.get_gateway_ids()[0])) {
      const CatalogPtr catalog = gateway->get_catalog();
      for (const SplitNode& node : catalog->split_nodes) {
        counts["split_nodes"] += catalog->is_split(node.key) ? 1 : 0;
      }
      const bool is_replicated = !catalog->replicated_properties.empty();
      counts["demoted_indexes"] = !is_replicated && !has_late_index() ? 1 : 0;
      counts["promoted_indexes"] = is_replicated && has_late_index() ? 1 : 0;
    }
    return counts;
  }

  ScenarioOptions options_;
  Simulator& simulator_;
  const Scenario* origin_;
  const ScenarioFeatures features_ = draw_features(options_);
  ClusterSettings settings_;
  ClusterShape shape_;
  History history_;
  SimulatedCluster cluster_;
  Workload workload_;
  FaultInjector faults_;
  BulkLoader loader_{simulator_, cluster_, history_};
  HubWorkload hubs_{simulator_, cluster_};
  SchemaWorkload schema_changes_{simulator_, cluster_, history_};
  CoverageCounts counts_;
  PlacementChecker placement_checker_{simulator_, cluster_, history_, counts_};
  SimulatedTopic topic_;
  GatewayApis apis_{simulator_, cluster_, topic_};
  TopicWorkload producer_{simulator_, cluster_, history_, topic_, counts_};
  SourceOperator source_operator_{simulator_, apis_, history_, counts_};
  BackupWorkload backups_{simulator_, apis_, history_, counts_};
  RestoreWorkload restores_{simulator_, cluster_, apis_, history_, counts_};
};

ScenarioResult run_cluster(const ScenarioOptions& options, Simulator& simulator,
                           const Scenario* origin) {
  if (options.is_verbose) {
    spdlog::default_logger()->sinks() = {std::make_shared<SimulatedTimeSink>(simulator.scheduler)};
  }
  Scenario scenario(options, simulator, origin);
  ScenarioResult result = scenario.run_phases();
  if (result.violation || !scenario.has_backups()) return result;
  Simulator next_simulator(simulator.random.draw_bits());
  next_simulator.scheduler.run_for(simulator.scheduler.get_elapsed_time() + 1s);
  ScenarioResult next_result = run_cluster(options, next_simulator, &scenario);
  for (const auto& [name, count] : result.coverage_counts)
    next_result.coverage_counts[name] += count;
  return next_result;
}

}  // namespace

ScenarioResult run_scenario(const ScenarioOptions& options) {
  has_full_width_addresses = true;
  injected_defect = options.defect;
  simulated_cpu_count = std::size_t{1} << options.seed % 5;
  Simulator simulator(options.seed);
  spdlog::default_logger()->set_level(options.is_verbose ? spdlog::level::debug
                                                         : spdlog::level::off);
  ScenarioResult result = run_cluster(options, simulator, nullptr);
  if (options.is_verbose) spdlog::default_logger()->sinks().clear();
  injected_defect = Defect::kNone;
  simulated_cpu_count = 0;
  return result;
}

}  // namespace epochgraph::simulation
