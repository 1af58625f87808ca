// Checkpoint files, named <partition>-<epoch>. Each is a chunk file of one CheckpointHeader and
// then of batches. A batch is a sequence of length-prefixed CheckpointWriter chunks; a copy from a
// peer transfers the same batches.
// Threads: every call blocks on the disk; one thread at a time for each object.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "graph/checkpoint/checkpoint.h"
#include "resources/disk_budget.h"
#include "rpc/log_messages.h"
#include "wal/chunk_file.h"

namespace epochgraph::storage {

struct CheckpointHeader {
  PartitionId partition;
  EpochPosition position;
};

Status load_checkpoint_batch(CheckpointLoader& loader, std::string_view batch);
// Fails with kDataLoss if the loaded partition is not the one that `header` describes.
Result<std::unique_ptr<Partition>> finish_checkpoint(CheckpointLoader& loader,
                                                     const CheckpointHeader& header);

class CheckpointFileWriter {
 public:
  // Does no I/O. Each batch is reserved in `disk`, unless that is null.
  CheckpointFileWriter(FileSystem& file_system, std::string directory, CheckpointHeader header,
                       DiskAccount* disk = nullptr);

  Status append_batch(std::string_view batch);
  // Makes the file the partition's only checkpoint. Requires at least one batch.
  Status commit_checkpoint();
  // Removes the incomplete file.
  Status abandon_checkpoint();

 private:
  FileSystem& file_system_;
  std::string directory_;
  CheckpointHeader header_;
  DiskAccount* disk_;
  std::string name_;
  std::unique_ptr<ChunkFileWriter> file_;
};

// Writes and commits the checkpoint of `header`, or leaves no file. No other thread may change
// `partition` meanwhile. `disk` is as in CheckpointFileWriter.
Status write_checkpoint_file(FileSystem& file_system, const std::string& directory,
                             const CheckpointHeader& header, const Partition& partition,
                             DiskAccount* disk);

class CheckpointFileReader {
 public:
  static constexpr std::size_t kStepBytes = std::size_t{8} << 20;

  struct Step {
    bool is_refused() const { return batches.empty() && !is_last; }

    std::vector<std::string> batches;
    std::uint64_t unread_bytes = 0;
    bool is_last = false;
  };

  // Does no I/O.
  CheckpointFileReader(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Reads and verifies the next batches, of about kStepBytes together. The step ends early, and may
  // be empty, if `may_allocate(byte_count, is_first_batch)` refuses a buffer.
  using AllocationCheck = absl::FunctionRef<bool(std::uint64_t, bool)>;
  Result<Step> read_step(AllocationCheck may_allocate = [](std::uint64_t, bool) { return true; });
  // Constant after the first successful read_step.
  const CheckpointHeader& get_header() const { return header_; }

 private:
  Status read_header(AllocationCheck may_allocate);

  FileSystem& file_system_;
  std::string path_;
  std::unique_ptr<ChunkFileReader> file_;
  CheckpointHeader header_;
};

// Returns the path of each partition's newest checkpoint, and removes all other files.
Result<std::map<PartitionId, std::string>> collect_checkpoints(FileSystem& file_system,
                                                               const std::string& directory);
std::string get_checkpoint_path(const std::string& directory, const CheckpointHeader& header);
// The size of the file of `header`, or 0 if it cannot be read.
std::uint64_t read_checkpoint_size(FileSystem& file_system, const std::string& directory,
                                   const CheckpointHeader& header);
// Returns the epoch in the file name of `path`, or epoch 0 if it has none.
Epoch parse_checkpoint_epoch(const std::string& path);
// Removes the files of `partition`, except the one named `kept_name`.
Status remove_checkpoints(FileSystem& file_system, const std::string& directory,
                          PartitionId partition, std::string_view kept_name = {});

}  // namespace epochgraph::storage
