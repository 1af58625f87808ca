// A first-in, first-out queue of byte strings that moves its contents to an unlinked file, for the
// data of a replica's copy that does not fit in memory. Records stay in memory while the disk has
// less than twice its reserve, or after a failed write. The file shrinks only on destruction.
// Threads: the event loop's.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

class SpillQueue {
 public:
  // Records are written once they have this size together.
  static constexpr std::uint64_t kChunkBytes = std::uint64_t{1} << 20;

  // Calls `on_progress` after each read or write of the file. It may destroy the queue.
  SpillQueue(StorageContext& context, Task on_progress);
  ~SpillQueue();

  void push_record(std::string record);
  // Returns nothing if the queue is empty or has failed, or if its first record is in the file. It
  // then starts the read, unless memory is short.
  std::optional<std::string> try_pop_record();
  // Lets reads start although memory is short. For a consumer that retains only one record.
  void disable_memory_check() { is_memory_check_enabled_ = false; }

  bool is_empty() const { return record_count_ == 0; }
  // True after a failed read: records are lost.
  bool has_failed() const { return has_failed_; }
  std::uint64_t get_byte_count() const { return byte_count_; }
  // Of the last records, which have not reached the file.
  std::uint64_t get_unwritten_bytes() const { return unwritten_bytes_; }
  // False if further records would stay in memory.
  bool can_write() const;

 private:
  using Records = std::deque<std::string>;
  struct Chunk {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
  };
  struct SpillFile;

  void start_write();
  void start_read();
  void finish_operation();

  StorageContext& context_;
  std::shared_ptr<SpillFile> file_;  // Used only on the worker.
  // The order of the queue is that of these three.
  Records read_records_;
  std::deque<Chunk> chunks_;
  Records unwritten_records_;
  std::uint64_t record_count_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t unwritten_bytes_ = 0;
  bool is_memory_check_enabled_ = true;
  bool has_opened_file_ = false;
  bool is_operation_running_ = false;
  bool is_read_requested_ = false;
  bool has_write_failed_ = false;
  bool has_failed_ = false;
  OwnedTimer progress_timer_;
  TaskScope scope_;
};

}  // namespace epochgraph::storage
