#include "sequencer/log/raft_driver.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "resources/memory_budget.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kMaxReadBytes = std::int64_t{4} << 20;
constexpr Duration kDiskFullRetryDelay = 250ms;
constexpr Duration kDiskFullReportDuration = 2s;
constexpr std::size_t kLargeRequestBytes = std::size_t{8} << 20;
// Room for a request's other fields, so that appending them does not reallocate the buffer.
constexpr std::size_t kRequestSlackBytes = std::size_t{1} << 20;

std::size_t count_payload_bytes(const raft::AppendRequest& request) {
  std::size_t byte_count = 0;
  for (const raft::Entry& entry : request.entries) byte_count += entry.payload.get_size();
  return byte_count;
}

struct LargeAppendRequest : raft::AppendRequest {
  void encode(ByteWriter& writer) const {
    std::string& output = writer.get_output();
    output.reserve(output.size() + count_payload_bytes(*this) + kRequestSlackBytes);
    encode_value<raft::AppendRequest>(writer, *this);
  }
};

raft::Options make_options(const SequencerSettings& settings) {
  const Duration election_timeout = std::chrono::milliseconds(settings.election_timeout_ms);
  const Duration heartbeat_interval = election_timeout / 7;
  return {.election_timeout = election_timeout,
          .heartbeat_interval = heartbeat_interval,
          .max_piggyback_delay = std::min(raft::Options().max_piggyback_delay, heartbeat_interval)};
}

}  // namespace

template <typename... Messages>
void RaftDriver::register_handlers(std::type_identity<std::variant<Messages...>> /*messages*/) {
  const auto handle_message = [this](ServerId sender, raft::Message message) {
    member_.advance_time(context_.loop.get_time());
    member_.handle_message(sender, std::move(message));
    on_change_();
  };
  (context_.messenger.register_handler<Messages>(handle_message), ...);
}

template <typename Work, typename OnSuccess>
void RaftDriver::run_disk_task(WorkerQueue queue, bool& is_running, Work work,
                               OnSuccess on_success) {
  struct DiskTask {
    Work work;
    OnSuccess on_success;
    std::optional<std::invoke_result_t<Work&>> result;
  };
  GRAPH_CHECK(!is_running, "two disk tasks of one kind run at once");
  is_running = true;
  const auto task = std::make_shared<DiskTask>(DiskTask{std::move(work), std::move(on_success)});
  const auto repeat_task = [this, queue, &is_running, task] {
    is_running = false;
    run_disk_task(queue, is_running, std::move(task->work), std::move(task->on_success));
  };
  context_.loop.run_on_worker(
      queue, [task] { task->result.emplace(task->work()); },
      [this, &is_running, task, repeat_task] {
        auto& result = task->result.value();
        if (!result && is_disk_full(result.get_error())) {
          if (!is_waiting_for_disk_space())
            spdlog::warn("the sequencer waits for disk space: {}", result.get_error().message);
          disk_full_end_time_ = context_.loop.get_time() + kDiskFullReportDuration;
          context_.loop.start_timer(kDiskFullRetryDelay, repeat_task);
          return;
        }
        is_running = false;
        member_.advance_time(context_.loop.get_time());
        if (result) {
          task->on_success(result);
        } else if (&is_running != &is_reading_ || result.get_error().code != ErrorCode::kNotFound) {
          // The next start repairs a corrupt log from the other members.
          context_.loop.stop_with_failure("sequencer log: " + result.get_error().message);
          return;
        }
        on_change_();
      });
}

RaftDriver::RaftDriver(const ServerContext& context, const SequencerSettings& settings,
                       std::unique_ptr<LogStore> store, raft::StoredState stored_state,
                       Task on_change)
    : context_(context),
      settings_(settings),
      store_(std::move(store)),
      member_({context.server_id, context.loop.generate_random()}, std::move(stored_state),
              make_options(settings), context.loop.get_time()),
      on_change_(std::move(on_change)) {
  register_handlers(std::type_identity<raft::Message>());
  context_.messenger.register_connection_loss_handler([this](ServerId peer) {
    member_.advance_time(context_.loop.get_time());
    member_.handle_connection_loss(peer);
  });
}

FileScrubber::Callbacks RaftDriver::make_scrubber_callbacks() {
  // The durable index is 0 while the files are corrupt since the start, or await a snapshot.
  return {
      .get_wal = [this] { return member_.get_durable_index() > 0 ? store_->get_wal() : nullptr; },
      .list_chunk_files = [this]() -> std::vector<std::string> {
        const raft::LogIndex base_index = member_.get_log().get_base().index;
        if (base_index == 0 || member_.get_durable_index() == 0) return {};
        return {store_->get_snapshot_path(base_index)};
      },
      .on_damage =
          [this](const Error& error, bool is_in_wal) {
            spdlog::error("{}; the next snapshot will replace the file", error.message);
            if (get_damaged_index()) return;
            ++corrupt_file_count_;
            const raft::Log& log = member_.get_log();
            // A segment is released only once a later one has an entry.
            damaged_index_ = (is_in_wal ? log.get_last_index() : log.get_base().index) + 1;
          }};
}

std::optional<raft::LogIndex> RaftDriver::get_damaged_index() const {
  if (damaged_index_ <= member_.get_log().get_base().index) return std::nullopt;
  return damaged_index_;
}

void RaftDriver::flush_output() {
  if (restart_file_ != nullptr) {
    raft::RestartRecord record = member_.get_restart_record();
    // With predecessors, an earlier start has seen version 5, which this one may have yet to apply.
    if (!stores_unrecorded_nonces_ && !member_.get_ancestry()) record.unrecorded_nonces = {};
    if (std::exchange(stored_restart_record_, record) != record &&
        !restart_file_->write_contents(encode_to_string(record))) {
      return context_.loop.stop_with_failure("sequencer: cannot update its record in /dev/shm");
    }
  }
  if (std::optional<raft::DiskWrite> write = member_.take_write()) {
    const bool is_only_voter = member_.get_log().get_voters().size() == 1;
    run_disk_task(
        WorkerQueue::kLog, is_writing_,
        [this, write = std::move(*write), is_only_voter] {
          return store_->write_changes(write, is_only_voter);
        },
        [this](const Status& /*status*/) { member_.complete_write(); });
  }
  for (raft::OutgoingMessage& outgoing : member_.take_messages()) {
    if (auto* request = std::get_if<raft::AppendRequest>(&outgoing.message)) {
      delayed_requests_.emplace_back(outgoing.receiver, std::move(*request));
      send_append_requests(false);
      continue;
    }
    std::visit(
        [&](const auto& message) { context_.messenger.send_message(outgoing.receiver, message); },
        outgoing.message);
  }
}

void RaftDriver::send_append_requests(bool may_send_large_request) {
  for (; !delayed_requests_.empty(); delayed_requests_.pop_front()) {
    const auto& [follower, request] = delayed_requests_.front();
    if (count_payload_bytes(request) < kLargeRequestBytes) {
      context_.messenger.send_message(follower, request);
    } else if (std::exchange(may_send_large_request, false)) {
      context_.messenger.send_message(follower, LargeAppendRequest{request});
    } else {
      break;
    }
  }
  if (delayed_requests_.empty() || std::exchange(is_send_scheduled_, true)) return;
  context_.loop.start_timer(Duration(), [this] {
    is_send_scheduled_ = false;
    send_append_requests(true);
  });
}

void RaftDriver::maintain_cache(std::uint64_t cache_bytes, std::uint64_t unapplied_bytes) {
  raft::Log& log = member_.get_log();
  const raft::LogIndex first_index = log.take_cache_miss();
  // A replay would fill the larger cache with entries that are already applied.
  const bool is_replaying = first_index != 0;
  log.evict_payloads(is_replaying ? cache_bytes : std::max(cache_bytes, unapplied_bytes),
                     member_.get_durable_index());
  if (is_reading_) return;
  if (const std::optional<std::uint64_t> offset =
          member_.is_leader() ? member_.get_replicator().get_needed_snapshot_offset()
                              : std::nullopt) {
    read_snapshot_part(*offset);
  } else if (first_index != 0) {
    const std::size_t max_bytes = std::min<std::uint64_t>(kMaxReadBytes, cache_bytes / 4);
    run_disk_task(
        WorkerQueue::kBulk, is_reading_,
        [this, first_index, max_bytes] { return store_->read_entries(first_index, max_bytes); },
        [&log, first_index](const Result<std::vector<raft::Entry>>& entries) {
          raft::LogIndex index = first_index;
          for (const raft::Entry& entry : *entries) log.cache_entry(index++, entry);
        });
  }
}

void RaftDriver::read_snapshot_part(std::uint64_t offset) {
  run_disk_task(
      WorkerQueue::kBulk, is_reading_,
      [this, offset, index = member_.get_log().get_base().index] {
        return store_->read_snapshot_part(index, offset);
      },
      [this](const Result<raft::SnapshotPart>& part) {
        if (member_.is_leader()) member_.get_replicator().provide_snapshot_part(*part);
      });
}

void RaftDriver::decode_snapshot(
    absl::AnyInvocable<void(raft::LogIndex, ReplicatedState)> on_decoded) {
  const raft::LogIndex index = member_.get_log().get_base().index;
  run_disk_task(
      WorkerQueue::kBulk, is_decoding_,
      [this, index] {
        // Frees the pages of the received parts, which this thread's arena cannot reuse.
        context_.memory.measure_usage();
        return store_->decode_snapshot(index);
      },
      [index, on_decoded = std::move(on_decoded)](Result<ReplicatedState>& state) mutable {
        on_decoded(index, *std::move(state));
      });
}

void RaftDriver::trim_log(raft::LogIndex index, std::shared_ptr<const ReplicatedState> state,
                          absl::AnyInvocable<void(std::size_t)> on_trimmed) {
  GRAPH_CHECK(index <= member_.get_commit_index() && index <= member_.get_durable_index(),
              "trimming through {}, with the commit index {} and the durable index {}", index,
              member_.get_commit_index(), member_.get_durable_index());
  run_disk_task(
      WorkerQueue::kBulk, is_trimming_,
      [this, prefix = member_.get_log().get_prefix(index),
       should_retire_segments = std::exchange(should_retire_segments_, false),
       state = std::move(state)]() -> Result<std::size_t> {
        if (should_retire_segments) RETURN_IF_ERROR(store_->retire_segments());
        return store_->trim_log(prefix, *state);
      },
      [this, index, on_trimmed = std::move(on_trimmed)](const Result<std::size_t>& size) mutable {
        if (index <= member_.get_log().get_base().index) return;
        member_.get_log().trim_through(index);
        on_trimmed(*size);
      });
}

}  // namespace epochgraph
