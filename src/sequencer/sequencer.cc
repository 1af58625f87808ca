#include "sequencer/sequencer.h"

#include <spdlog/spdlog.h>

#include "resources/resource_sampler.h"
#include "rpc/waiting_work.h"
#include "sequencer/sequencer_disk.h"
#include "sequencer/sequencer_member.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kMinElectionTimeoutMs = 50;
constexpr Duration kDiskFullRetryDelay = 1s;

Status validate_settings(const SequencerSettings& settings) {
  struct Minimum {
    std::string_view name;
    std::int64_t value;
    std::int64_t minimum;
  };
  for (const auto& [name, value, minimum] :
       {Minimum{"election_timeout_ms", settings.election_timeout_ms, kMinElectionTimeoutMs},
        Minimum{"retention_ms", settings.retention_ms, 1},
        // Timestamps increase by at least 1 ms per epoch and must not outrun the clocks.
        Minimum{"min_epoch_interval_ms", settings.min_epoch_interval_ms, 1},
        Minimum{"min_backlog_bytes", settings.min_backlog_bytes, 1024},
        Minimum{"max_unclosed_bytes", settings.max_unclosed_bytes, 1024},
        Minimum{"max_held_bytes", settings.max_held_bytes, 1024},
        Minimum{"max_log_bytes", settings.max_log_bytes, 1024},
        Minimum{"snapshot_interval_ms", settings.snapshot_interval_ms, 1}}) {
    if (value < minimum) {
      return make_error(ErrorCode::kInvalidRequest,
                        "the sequencer setting {} is {}; the minimum is {}", name, value, minimum);
    }
  }
  if (settings.retention_ms > settings.erasure.erasure_delay_ms / 4) {
    return make_error(ErrorCode::kInvalidRequest,
                      "retention_ms ({}) exceeds a quarter of erasure_delay_ms ({}), so deleted "
                      "data would not be erased in time; raise erasure_delay_ms on all nodes",
                      settings.retention_ms, settings.erasure.erasure_delay_ms);
  }
  return {};
}

}  // namespace

Status format_sequencer_directory(FileSystem& file_system, const std::string& data_directory) {
  return LogStore(file_system, data_directory).format_directory();
}

Status trust_sequencer_directory(FileSystem& file_system, const std::string& data_directory) {
  return LogStore(file_system, data_directory).trust_directory();
}

// NOLINTNEXTLINE(modernize-pass-by-value): every role has this constructor signature.
Sequencer::Sequencer(const ServerContext& context, const SequencerSettings& settings,
                     LogBinding* binding)
    : context_(context), settings_(settings), binding_(binding) {}

Sequencer::~Sequencer() = default;

Status Sequencer::start() {
  RETURN_IF_ERROR(validate_settings(settings_));
  Status status = start_member();
  if (status || !is_disk_full(status.get_error())) return status;
  spdlog::warn("the sequencer waits for disk space: {}", status.get_error().message);
  context_.loop.start_timer(kDiskFullRetryDelay, [this] {
    if (const Status retried = start(); !retried) {
      context_.loop.stop_with_failure("sequencer: " + retried.get_error().message);
    }
  });
  return {};
}

Status Sequencer::start_member() {
  DiskAccount& disk = get_sequencer_disk(context_);
  disk.maintain_ballast();
  auto store =
      std::make_unique<LogStore>(context_.file_system, context_.data_directory,
                                 WalOptions{static_cast<std::uint64_t>(settings_.segment_bytes),
                                            context_.loop.generate_random(), &disk});
  const std::vector<ServerId> initial_voters = context_.initial_catalog->topology.get_sequencers();
  context_.memory.measure_usage();
  // The snapshot's state may leave only the memory for a shrunk cache.
  Result<LoadedState> loaded = store->load_state(
      initial_voters, compute_cache_bytes(settings_, context_.memory, /*is_memory_short=*/true));
  RETURN_IF_ERROR(loaded);

  const raft::StoredState& stored = loaded->raft_state;
  if (stored.log.get_last_index() == 0 && !stored.hard_state.may_begin_log) {
    const std::string cause =
        loaded->corruption
            ? loaded->corruption->message
            : fmt::format("{} has no sequencer log and was not formatted", context_.data_directory);
    if (initial_voters == std::vector{context_.server_id}) {
      return make_error(ErrorCode::kDataLoss, "{}; no other sequencer has a copy", cause);
    }
    spdlog::warn("{}; copying the log from the other sequencers", cause);
  }
  if (stored.is_trusted) spdlog::warn("the operator's override makes this sequencer a full voter");

  ReplicatedState state = std::move(loaded->snapshot_state)
                              .value_or(ReplicatedState{.catalog = context_.initial_catalog});
  if (const auto bytes = restart_file_ ? restart_file_->read_contents() : std::nullopt) {
    if (const auto record = decode_from_string<raft::RestartRecord>(*bytes))
      loaded->raft_state.restart_record = *record;
  }
  member_ =
      std::make_unique<SequencerMember>(context_, settings_, std::move(store),
                                        std::move(loaded->raft_state), std::move(state), binding_);
  member_->set_restart_file(restart_file_.get());
  return {};
}

void Sequencer::collect_metrics(MetricSamples& samples) const {
  if (member_) member_->collect_metrics(samples);
  collect_waiting_work(samples);
}

void Sequencer::collect_waiting_work(MetricSamples& samples) const {
  // Only a full disk leaves a started sequencer without a member.
  const bool lacks_space = !member_ || member_->is_waiting_for_disk_space();
  if (!lacks_space && !member_->is_disk_stalled()) return;
  samples.push_back({std::string(kWaitingWorkMetric),
                     "Present while the work waits for the resource.",
                     MetricType::kGauge,
                     1,
                     {{kWaitingWorkLabel, "sequencer log"},
                      {kWaitingResourceLabel, lacks_space ? "disk space" : "disk throughput"}}});
}

void Sequencer::withdraw_candidacy() {
  if (member_) member_->withdraw_candidacy();
}

bool Sequencer::has_leader() const { return member_ && member_->get_raft().get_leader(); }

bool Sequencer::is_leader() const { return member_ && member_->get_raft().is_leader(); }

bool Sequencer::is_recovering() const { return !member_ || member_->get_raft().is_recovering(); }

}  // namespace epochgraph
