// Connects a Raft member to the network and the disk.
// Threads: the event loop's; disk work runs on workers. A disk error stops the server.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>

#include "io/volatile_file.h"
#include "raft/member.h"
#include "rpc/server_context.h"
#include "sequencer/log/log_store.h"
#include "sequencer/settings.h"
#include "wal/file_scrubber.h"

namespace epochgraph {

class RaftDriver {
 public:
  // Calls `on_change` after each input of the member; the owner then arranges for flush_output.
  RaftDriver(const ServerContext& context, const SequencerSettings& settings,
             std::unique_ptr<LogStore> store, raft::StoredState stored_state, Task on_change);

  raft::Member& get_member() { return member_; }
  const raft::Member& get_member() const { return member_; }

  // Keeps the member's RestartRecord in `file`, which outlives the driver. Call before
  // flush_output.
  void set_restart_file(VolatileFile* file) { restart_file_ = file; }
  // Call from cluster version 5 on. Release 0.3.0 cannot decode a record with that field.
  void enable_unrecorded_nonces() { stores_unrecorded_nonces_ = true; }

  // Sends the member's messages and starts its write.
  void flush_output();
  // Starts a read for the log's cache miss, and shrinks the cache. Call it after the log's readers.
  // The cache may grow to `unapplied_bytes` while it has no miss.
  void maintain_cache(std::uint64_t cache_bytes, std::uint64_t unapplied_bytes);

  bool is_decoding_snapshot() const { return is_decoding_; }
  // Decodes the snapshot at the log's base, which is durable, on a worker.
  void decode_snapshot(absl::AnyInvocable<void(raft::LogIndex, ReplicatedState)> on_decoded);

  bool is_waiting_for_disk_space() const { return context_.loop.get_time() < disk_full_end_time_; }
  bool is_trimming() const { return is_trimming_; }
  // Stores `state` as a snapshot, on a worker, and then trims the log through `index`, which is
  // committed and durable. Calls `on_trimmed` with the snapshot's size, unless a leader's snapshot
  // has replaced the log meanwhile.
  void trim_log(raft::LogIndex index, std::shared_ptr<const ReplicatedState> state,
                absl::AnyInvocable<void(std::size_t)> on_trimmed);
  // Makes the next trim_log call WriteAheadLog::retire_segments first.
  void retire_segments() { should_retire_segments_ = true; }
  // Set while a file is damaged. Trimming through this index replaces it.
  std::optional<raft::LogIndex> get_damaged_index() const;
  std::uint64_t get_corrupt_file_count() const { return corrupt_file_count_; }

 private:
  template <typename... Messages>
  void register_handlers(std::type_identity<std::variant<Messages...>> /*messages*/);
  // Runs `work` on a worker and passes its Result, if it is ok, to `on_success`.
  template <typename Work, typename OnSuccess>
  void run_disk_task(WorkerQueue queue, bool& is_running, Work work, OnSuccess on_success);
  // Encoding a large request copies it, so each gets an iteration of its own, and heartbeats go out
  // in between. Other AppendRequests keep their order with it.
  void send_append_requests(bool may_send_large_request);
  void read_snapshot_part(std::uint64_t offset);
  FileScrubber::Callbacks make_scrubber_callbacks();

  const ServerContext& context_;
  const SequencerSettings& settings_;
  std::unique_ptr<LogStore> store_;
  raft::Member member_;
  Task on_change_;
  VolatileFile* restart_file_ = nullptr;
  raft::RestartRecord stored_restart_record_;
  bool stores_unrecorded_nonces_ = false;
  bool is_writing_ = false;
  bool is_reading_ = false;
  bool is_trimming_ = false;
  bool is_decoding_ = false;
  bool should_retire_segments_ = false;
  // Starts with a large request. The replicator's window for each follower bounds it.
  std::deque<std::pair<ServerId, raft::AppendRequest>> delayed_requests_;
  bool is_send_scheduled_ = false;
  MonotonicTime disk_full_end_time_ = MonotonicTime::min();
  raft::LogIndex damaged_index_ = 0;
  std::uint64_t corrupt_file_count_ = 0;
  FileScrubber scrubber_{context_.loop, context_.file_system, make_scrubber_callbacks()};
};

}  // namespace epochgraph
