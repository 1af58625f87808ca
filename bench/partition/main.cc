// Measures one partition of the payments graph in one thread, without network or disk: apply,
// maintenance, reads, checkpoints and memory. Time is simulated, at 250,000 events per second.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <functional>
#include <future>
#include <sstream>

#include "bench/driver/clock.h"
#include "bench/driver/latency_histogram.h"
#include "bench/partition/read_benchmark.h"
#include "bench/payments/event_generator.h"
#include "bench/payments/profile_options.h"
#include "graph/checkpoint/checkpoint.h"
#include "model/event_parser.h"
#include "model/schema_json.h"
#include "model/slicer.h"

namespace epochgraph::bench {
namespace {

constexpr TimestampMs kLoadEndTime = 1'800'000'000'000;
constexpr TimestampMs kEpochIntervalMs = 20;
constexpr std::uint64_t kEpochsPerSecond = 1000 / kEpochIntervalMs;
constexpr std::uint64_t kStreamEventsPerEpoch = 250'000 / kEpochsPerSecond;
constexpr std::uint64_t kLoadEventsPerEpoch = 2'000'000 / kEpochsPerSecond;
constexpr std::uint64_t kRetainedEpochCount = 60 * kEpochsPerSecond;
constexpr WorkBudget kStepBudget = 10'000;

struct Options {
  std::string schema_path;  // Empty: that of the profile.
  Profile profile;
  double scale = 1;
  std::uint32_t partition_count = 60;
  std::uint64_t second_count = 130;
  std::size_t load_thread_count = 1;
  bool is_hub_owner = false;
  bool is_hub_split = false;
  double hub_share = 0;
};

std::size_t read_resident_bytes() {
  std::size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * static_cast<std::size_t>(getpagesize());
}

// Accumulates the time of one kind of step.
class StepTimer {
 public:
  void time_step(const std::function<void()>& step) {
    const MonotonicTime start = get_monotonic_time();
    step();
    const Duration duration = get_monotonic_time() - start;
    total_ += duration;
    histogram_.record_duration(duration);
  }

  void print_summary(std::string_view name, std::uint64_t count, std::string_view unit) const {
    fmt::print("  {:<12}{:>8.3f} s {:>8.1f} ns per {:<10} step p99 {:.2f} ms, max {:.2f} ms\n",
               name, convert_to_seconds(total_),
               convert_to_seconds(total_) * 1e9 / static_cast<double>(count), unit,
               histogram_.get_percentile_ms(0.99), histogram_.get_percentile_ms(1));
  }

 private:
  Duration total_{};
  LatencyHistogram histogram_;
};

class PartitionBenchmark {
 public:
  explicit PartitionBenchmark(const Options& options)
      : options_(options), shape_(options.scale, 1, options.profile) {
    std::stringstream schema_json;
    schema_json << std::ifstream(options.schema_path).rdbuf();
    Catalog catalog;
    catalog.topology.partitions.resize(options.partition_count);
    catalog =
        get_or_throw(apply_schema(catalog, get_or_throw(parse_schema_json(schema_json.str()))));
    hub_ = make_payments_key(catalog, Element::kMerchant, 0);
    const PartitionId owner = catalog.get_owner(hub_);
    catalog_ = std::make_shared<const Catalog>(catalog);
    partition_ = std::make_unique<Partition>(
        options.is_hub_owner ? owner : PartitionId((owner.value + 1) % options.partition_count),
        catalog_);
  }

  void run_benchmark() {
    load_graph();
    if (options_.is_hub_split) split_hub();
    apply_idle_epochs();
    print_memory("after loading");
    if (options_.second_count > 0) apply_stream();
    const Epoch epoch = partition_->get_applied_epoch();
    run_read_benchmark(*partition_, epoch, shape_, "reads at the latest epoch");
    if (options_.second_count > 0) {
      for (const TimestampMs age_ms : {60, 2000}) {
        fmt::print("reads at an epoch that is {} ms old\n", age_ms);
        run_hub_benchmark(*partition_->get_snapshot(epoch - age_ms / kEpochIntervalMs));
      }
      run_read_benchmark(*partition_, partition_->get_horizon(), shape_, "reads at the horizon");
    }
    restart_from_checkpoint();
    delete_cards();
  }

 private:
  using EventList = std::vector<Event>;

  std::string encode_slice(const EventList& events) const {
    std::string lines;
    format_json_lines(events, 1, lines);
    const EventBatch batch = get_or_throw(parse_event_lines(lines, catalog_->schema));
    return slice_records(std::array{std::string_view(batch.records)},
                         *catalog_)[partition_->get_id().value];
  }

  void apply_slice(std::string_view slice) {
    const Epoch epoch = partition_->get_applied_epoch() + 1;
    partition_->begin_epoch(epoch, timestamp_, catalog_, slice);
    for (bool is_done = false; !is_done;)
      apply_timer_.time_step([&] { is_done = partition_->apply_step(kStepBudget); });
    if (epoch.value % kEpochsPerSecond == 0) partition_->take_hub_candidates();
    if (epoch.value > kRetainedEpochCount) partition_->advance_horizon(epoch - kRetainedEpochCount);
    // Maintenance gets up to a tenth of the simulated time.
    for (int step = 0; step < 20 && partition_->has_maintenance_work(); ++step) {
      maintenance_timer_.time_step([&] { partition_->run_maintenance_step(kStepBudget); });
    }
  }

  // `prepare_events` runs in order; the function that it returns runs on a worker thread.
  void apply_phase(std::string_view title, std::uint64_t epoch_count, TimestampMs interval_ms,
                   const std::function<std::function<EventList()>(std::uint64_t)>& prepare_events) {
    constexpr std::size_t kWorkerCount = 7;
    fmt::print("{}\n", title);
    apply_timer_ = maintenance_timer_ = {};
    const std::uint64_t old_record_count = partition_->get_statistics().applied_record_count;
    std::deque<std::future<std::string>> slices;
    for (std::uint64_t index = 0; index < epoch_count; ++index) {
      while (slices.size() < kWorkerCount && index + slices.size() < epoch_count) {
        slices.push_back(std::async(std::launch::async,
                                    [this, make_events = prepare_events(index + slices.size())] {
                                      return encode_slice(make_events());
                                    }));
      }
      timestamp_ += interval_ms;
      apply_slice(slices.front().get());
      slices.pop_front();
      if (interval_ms > 0 && (index + 1) % (150 * kEpochsPerSecond) == 0)
        print_memory(fmt::format("at {} s", (index + 1) / kEpochsPerSecond));
    }
    const std::uint64_t record_count =
        partition_->get_statistics().applied_record_count - old_record_count;
    apply_timer_.print_summary("apply", record_count, "record");
    maintenance_timer_.print_summary("maintenance", record_count, "record");
  }

  void load_graph() {
    const std::uint64_t event_count = shape_.get_size().count_elements();
    apply_phase("load", (event_count + kLoadEventsPerEpoch - 1) / kLoadEventsPerEpoch, 0,
                [&](std::uint64_t epoch_index) {
                  return [this, event_count, first = epoch_index * kLoadEventsPerEpoch] {
                    EventList events;
                    for (std::uint64_t index = first;
                         index < std::min(first + kLoadEventsPerEpoch, event_count); ++index) {
                      events.push_back(shape_.make_initial_event(index, kLoadEndTime));
                    }
                    return events;
                  };
                });
    print_memory("at the end of the load");
  }

  void split_hub() {
    Catalog catalog = *catalog_;
    catalog.split_nodes = {{hub_, partition_->get_applied_epoch() + 1, Epoch()}};
    catalog_ = std::make_shared<const Catalog>(catalog);
    maintenance_timer_ = {};
    while (!partition_->is_fragment_ready(hub_)) apply_slice({});
    if (!options_.is_hub_owner)
      maintenance_timer_.print_summary("fragment", partition_->get_statistics().half_edge_count,
                                       "half-edge");
    catalog.split_nodes[0].cutover_epoch = partition_->get_applied_epoch() + 1;
    catalog_ = std::make_shared<const Catalog>(catalog);
  }

  // Lets the horizon pass the load.
  void apply_idle_epochs() {
    for (std::uint64_t index = 0;
         index <= kRetainedEpochCount || partition_->has_maintenance_work(); ++index)
      apply_slice({});
  }

  void apply_stream() {
    EventGenerator generator(shape_);
    apply_phase("stream", options_.second_count * kEpochsPerSecond, kEpochIntervalMs,
                [&](std::uint64_t epoch_index) {
                  EventList events(kStreamEventsPerEpoch);
                  const TimestampMs time =
                      kLoadEndTime + static_cast<TimestampMs>(epoch_index) * kEpochIntervalMs;
                  for (Event& event : events)
                    event = generator.generate_event(time, options_.hub_share);
                  return [events = std::move(events)] { return events; };
                });
    print_memory("at the end of the stream");
  }

  // Every partition gets every delete. The next sweep purges the edges.
  void delete_cards() {
    constexpr std::uint32_t kDeletesPerEpoch = 1000;
    const std::uint64_t half_edge_count = partition_->get_statistics().half_edge_count;
    const std::uint32_t card_count = shape_.get_size().card_count;
    apply_phase("deletes of a tenth of the cards", card_count / 10 / kDeletesPerEpoch + 1,
                kEpochIntervalMs, [&](std::uint64_t epoch_index) {
                  EventList events(kDeletesPerEpoch,
                                   {.element = Element::kCard, .is_delete = true});
                  for (std::uint32_t index = 0; index < kDeletesPerEpoch; ++index)
                    events[index].from = (epoch_index * kDeletesPerEpoch + index) * 10 % card_count;
                  return [events = std::move(events)] { return events; };
                });
    apply_idle_epochs();
    maintenance_timer_.print_summary(
        "purge", half_edge_count - partition_->get_statistics().half_edge_count, "half-edge");
  }

  void restart_from_checkpoint() {
    fmt::print("checkpoint\n");
    const std::uint64_t half_edge_count = partition_->get_statistics().half_edge_count;
    std::deque<std::string> chunks;
    std::size_t byte_count = 0;
    StepTimer write_timer;
    for (CheckpointWriter writer(*partition_, partition_->get_applied_epoch());
         !writer.is_done();) {
      write_timer.time_step([&] { chunks.push_back(writer.write_chunk(kStepBudget)); });
      byte_count += chunks.back().size();
    }
    write_timer.print_summary("write", half_edge_count, "half-edge");
    partition_.reset();
    StepTimer load_timer;
    CheckpointLoader loader({.thread_count = options_.load_thread_count});
    for (; !chunks.empty(); chunks.pop_front())
      load_timer.time_step([&] { get_or_throw(loader.load_chunk(chunks.front())); });
    StepTimer verify_timer;
    verify_timer.time_step([&] { partition_ = get_or_throw(loader.finish_loading()); });
    load_timer.print_summary("load", half_edge_count, "half-edge");
    verify_timer.print_summary("verify", half_edge_count, "half-edge");
    fmt::print("  size        {:>8.1f} MB\n", static_cast<double>(byte_count) / 1e6);
    print_memory("after the restart");
  }

  void print_memory(std::string_view moment) const {
    const PartitionStatistics statistics = partition_->get_statistics();
    const auto divide_by_edges = [&](std::uint64_t bytes) {
      return 2 * static_cast<double>(bytes) / static_cast<double>(statistics.half_edge_count);
    };
    fmt::print(
        "memory {}: {} nodes, {} half-edges, process {} MB\n"
        "  bytes per edge: graph {:.1f} ({:.1f} used), versions {:.1f}, indexes {:.1f}\n",
        moment, statistics.node_count, statistics.half_edge_count,
        read_resident_bytes() / 1'000'000, divide_by_edges(statistics.graph_bytes),
        divide_by_edges(statistics.graph_used_bytes), divide_by_edges(statistics.version_bytes),
        divide_by_edges(statistics.index_bytes));
  }

  const Options options_;
  const GraphShape shape_;
  CatalogPtr catalog_;
  NodeKey hub_;
  std::unique_ptr<Partition> partition_;
  TimestampMs timestamp_ = kLoadEndTime;
  StepTimer apply_timer_;
  StepTimer maintenance_timer_;
};

}  // namespace
}  // namespace epochgraph::bench

int main(int argument_count, char** arguments) {
  using namespace epochgraph;
  bench::Options options;
  CLI::App app("Measures one partition of the payments graph.");
  app.option_defaults()->always_capture_default();
  app.add_option("--schema", options.schema_path, "The payments schema")->check(CLI::ExistingFile);
  bench::add_profile_options(app, options.profile);
  app.add_option("--scale", options.scale, "Scale of the whole graph")
      ->check(CLI::Range(bench::kMinScale, bench::kMaxScale));
  app.add_option("--partitions", options.partition_count, "Partitions of the whole graph")
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.second_count, "Simulated duration of the change stream");
  app.add_option("--hub-share", options.hub_share,
                 "Minimum share of the events that update the hub")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--load-threads", options.load_thread_count, "Threads that load the checkpoint");
  app.add_flag("--hub-owner", options.is_hub_owner, "Measure the partition that owns the hub");
  app.add_flag("--split-hub", options.is_hub_split, "Split the hub after the load");
  CLI11_PARSE(app, argument_count, arguments);
  if (options.schema_path.empty()) options.schema_path = options.profile.get_schema_path();
  const Status status = catch_error([&] { bench::PartitionBenchmark(options).run_benchmark(); });
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? 0 : 1;
}
