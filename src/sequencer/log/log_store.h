// The files of one sequencer: Raft's hard state, the newest snapshot, and the log after it.
//
// Threads: every call blocks on the disk. After load_state, write_changes is called from
// WorkerQueue::kLog and everything else from WorkerQueue::kBulk.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/file_system.h"
#include "raft/member.h"
#include "sequencer/log/replicated_state.h"
#include "sequencer/log/snapshot_reader.h"
#include "wal/chunk_file.h"
#include "wal/write_ahead_log.h"

namespace epochgraph {

struct LoadedState {
  raft::StoredState raft_state;
  std::optional<ReplicatedState> snapshot_state;  // Absent if the log starts at index 1.
  // Set if the log or the snapshot is corrupt. The log is then returned as empty, and its files
  // stay until a leader replaces them.
  std::optional<Error> corruption;
};

class LogStore {
 public:
  LogStore(FileSystem& file_system, const std::string& data_directory, WalOptions wal_options = {});

  // See format_sequencer_directory and trust_sequencer_directory.
  Status format_directory();
  Status trust_directory();

  // Keeps up to `cache_bytes` of payloads in the returned log.
  Result<LoadedState> load_state(const std::vector<ServerId>& initial_voters,
                                 std::uint64_t cache_bytes);
  // With `is_only_voter`, a corruption of the entries can never pass for a torn write afterwards.
  Status write_changes(const raft::DiskWrite& write, bool is_only_voter);

  // These fail with kNotFound if the log has been trimmed or replaced meanwhile.
  Result<std::vector<raft::Entry>> read_entries(raft::LogIndex first_index, std::size_t max_bytes);
  Result<raft::SnapshotPart> read_snapshot_part(raft::LogIndex index, std::uint64_t offset);
  Result<ReplicatedState> decode_snapshot(raft::LogIndex index);
  // Stores `state` as the snapshot of `prefix`, then releases the entries that it covers. Returns
  // the snapshot's size.
  Result<std::size_t> trim_log(const raft::LogPrefix& prefix, const ReplicatedState& state);
  // See WriteAheadLog::retire_segments.
  Status retire_segments() { return wal_->retire_segments(); }
  // These two do no I/O. The WAL's address is constant once an entry or snapshot is durable.
  WriteAheadLog* get_wal() const { return wal_.get(); }
  std::string get_snapshot_path(raft::LogIndex index) const;

 private:
  struct StateFile {
    raft::HardState hard_state;
    bool is_trusted = false;
  };

  // A snapshot from the leader whose last part has not been written.
  struct IncomingSnapshot {
    raft::LogIndex index = 0;
    std::uint64_t byte_count = 0;
    std::unique_ptr<ChunkFileWriter> file;
  };

  Result<StateFile> read_state_file();
  Status write_state_file(const StateFile& state);
  // Creates or removes the empty file `log_lost`, which keeps StoredState::has_lost_log.
  Status store_log_loss(bool has_lost_log);
  Status load_log(LoadedState& loaded, std::uint64_t cache_bytes);
  Status write_entries(const raft::DiskWrite& write, bool is_only_voter);
  Status open_wal();
  Status discard_corrupt_files();
  Result<std::vector<raft::LogIndex>> list_snapshots();
  // The caller appends the parts of the state, and commits the file.
  Result<std::unique_ptr<ChunkFileWriter>> start_snapshot(const raft::LogPrefix& prefix);
  // Both may be repeated after they have failed on a full disk.
  Status append_incoming_part(const raft::SnapshotPart& part);
  Status commit_incoming_snapshot(const raft::SnapshotPart& last_part);
  Status abandon_incoming_snapshot();
  Status remove_snapshots_before(raft::LogIndex index);

  FileSystem& file_system_;
  const std::string directory_;
  const WalOptions wal_options_;
  bool has_log_loss_file_ = false;
  bool has_snapshot_failed_ = false;    // In the last trim_log.
  std::unique_ptr<WriteAheadLog> wal_;  // Null while corrupt files remain.
  std::optional<IncomingSnapshot> incoming_;
  raft::LogIndex installed_index_ = 0;  // Of the last complete incoming snapshot.
  SnapshotLayout sent_layout_;          // Of the last read_snapshot_part.
};

}  // namespace epochgraph
