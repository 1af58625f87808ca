// Reads a sequencer's snapshot file one chunk at a time, because the memory has no room for the
// whole encoding beside the decoded state.
// Threads: every call blocks on the disk; one thread at a time for each object.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "raft/messages.h"
#include "wal/chunk_file.h"

namespace epochgraph {

inline constexpr FileFormat kSnapshotFormat{"EGSEQSNP", 2};

// Where each part of the state's encoding is.
struct SnapshotLayout {
  raft::LogIndex index = 0;
  std::uint64_t total_bytes = 0;
  std::map<std::uint64_t, std::uint64_t> file_offsets;  // By the part's offset in the encoding.
};

class SnapshotReader {
 public:
  static Result<std::unique_ptr<SnapshotReader>> open_file(FileSystem& file_system,
                                                           const std::string& path);

  const raft::LogPrefix& get_prefix() const { return prefix_; }
  // Returns nullopt after the last part of the state's encoding.
  Result<std::optional<std::string>> read_next_part();
  // Reads the whole file. Requires that no part has been read.
  Result<SnapshotLayout> read_layout();
  // Returns the part that contains `offset`, or the last one. Requires that no part has been read.
  Result<raft::SnapshotPart> read_part_at(const SnapshotLayout& layout, std::uint64_t offset);

 private:
  std::unique_ptr<ChunkFileReader> file_;
  raft::LogPrefix prefix_;
  std::optional<std::string> first_part_;  // From the first chunk, until it is returned.
};

}  // namespace epochgraph
