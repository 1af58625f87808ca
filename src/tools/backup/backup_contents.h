// Reads one shard of a backup's files as runs of upserts. It holds the text of every string node id
// in memory, because edges refer to such nodes by a hash.
// Errors are thrown as ErrorException.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <string>

#include "model/record.h"
#include "tools/backup/backup_files.h"
#include "tools/backup/id_text_table.h"
#include "tools/shard.h"

namespace epochgraph {

struct BackupRun {
  std::uint64_t first_position = 0;  // Each record of a backup has a position of its own.
  std::uint64_t record_count = 0;
  std::string_view records;  // A record sequence.
};

class BackupContents {
 public:
  // Reads all files of nodes, and the files of edges of the partitions of `shard`. Applies every
  // check of a restore to them: checksums, conformance to the schema, sizes, and that each string
  // endpoint is a node. `manifest` outlives this object.
  BackupContents(std::string directory, const BackupManifest& manifest, std::size_t thread_count,
                 Shard shard = {});

  // Of the shard's runs. An entry has one record, unless it is large.
  std::uint64_t get_record_count() const { return record_count_; }
  // An upper bound on the size of a request with a single record.
  std::size_t get_max_request_bytes() const;
  // The suppression deadlines of all shards, as a record sequence. They are in no run.
  std::string_view get_suppression_records() const { return suppression_records_; }

  // Calls `consumer` concurrently. The runs do not depend on the thread count.
  using RunConsumer = absl::FunctionRef<void(std::size_t thread_index, const BackupRun&)>;
  void produce_runs(RunConsumer consumer) const;

 private:
  // Consecutive pages of one file.
  struct PageTask {
    std::size_t thread_index = 0;
    std::size_t file_index = 0;
    std::uint64_t index = 0;  // Among the file's tasks.
    std::uint64_t first_entry_index = 0;
    std::uint64_t entry_count = 0;
    std::vector<StoredPage> pages;
  };
  class FileCursor;
  using RecordVisitor = absl::FunctionRef<void(const NodeKey& node_key, const Record& record)>;

  void process_pages(absl::FunctionRef<bool(const BackupFileSummary&)> is_selected,
                     absl::FunctionRef<void(const PageTask&)> process) const;
  // Edge records reach `visitor` with their endpoints' ids resolved, and without a key.
  void visit_records(const PageTask& task, RecordVisitor visitor) const;
  void resolve_endpoint(NodeReference& node) const;
  void verify_pages(const PageTask& task);

  std::string directory_;
  const BackupManifest& manifest_;
  std::size_t thread_count_;
  Shard shard_;
  Schema schema_;
  IdTextTable id_texts_;
  std::mutex mutex_;  // Guards the members below while the constructor fills them.
  std::uint64_t record_count_ = 0;
  std::size_t max_record_bytes_ = 0;
  std::string suppression_records_;
};

}  // namespace epochgraph
