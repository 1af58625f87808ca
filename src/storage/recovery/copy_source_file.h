// The file `copy_sources`, which keeps Replica::get_copy_source across restarts. Otherwise a
// restarted copy of a damaged replica would form a majority with it.
// Threads: the event loop's.
#pragma once

#include <map>

#include "storage/scheduling.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

using CopySources = std::map<PartitionId, ServerId>;

std::string encode_copy_sources(const CopySources& sources);

class CopySourceFile {
 public:
  // Reads the file. One that is missing or unreadable counts as empty.
  explicit CopySourceFile(StorageContext& context);

  const CopySources& get_sources() const { return sources_; }
  // Writes `sources` if they differ, before any later task of WorkerQueue::kBulk. The next call
  // repeats a write that has failed.
  void store_sources(CopySources sources);

 private:
  StorageContext& context_;
  const std::string path_;
  CopySources sources_;
  bool has_write_failed_ = false;
  TaskScope scope_;
};

}  // namespace epochgraph::storage
