// Reads one shard of a backup as records: all nodes, then all edges. It holds the text of every
// string node id in memory or in temporary files, because edges refer to such nodes by a hash.
// Errors are thrown as ErrorException.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <mutex>
#include <string>

#include "model/record.h"
#include "tools/backup/backup_files.h"
#include "tools/backup/id_text_table.h"
#include "tools/shard.h"

namespace epochgraph {

struct BackupRecords {
  std::uint64_t first_seq = 0;  // For a run: a position that no other shard uses.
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

  // Of the shard, suppressions included. An entry has one record, unless it is large.
  std::uint64_t get_record_count() const { return record_count_; }
  bool has_suppressions() const { return !suppressions_.empty(); }
  // An upper bound on the size of a request with a single record.
  std::size_t get_max_request_bytes() const;

  using BlockConsumer = absl::FunctionRef<void(std::size_t thread_index, const BackupRecords&)>;
  // For the log; requires a shard count of 1. Calls `consumer` concurrently with blocks of a few
  // MiB or of one record, which cover the records from `first_seq` on. Blocks are taken in seq
  // order, and the first record has seq 1.
  void produce_records(std::uint64_t first_seq, BlockConsumer consumer) const;
  // For a bulk load. Calls `consumer` concurrently with runs of the shard's upserts, which do not
  // depend on the thread count.
  void produce_runs(BlockConsumer consumer) const;
  // Calls `consumer` in seq order with the suppressions of all shards, which no run has. They
  // follow `previous_seq`. Returns the last seq.
  std::uint64_t produce_suppressions(std::uint64_t previous_seq, BlockConsumer consumer) const;

 private:
  // Consecutive pages of one file.
  struct PageTask {
    std::size_t thread_index = 0;
    std::size_t file_index = 0;
    std::uint64_t index = 0;              // Among the file's tasks.
    std::uint64_t first_entry_index = 0;  // Among all entries that are read.
    std::uint64_t entry_count = 0;
    std::vector<StoredPage> pages;
  };
  using RecordVisitor = absl::FunctionRef<void(const NodeKey& node_key, const Record& record)>;

  // A task has one page, and more until it has `min_task_bytes` of entries.
  void process_pages(ExportSection section, Shard shard, std::size_t min_task_bytes,
                     absl::FunctionRef<void(const PageTask&)> process) const;
  // Edge records reach `visitor` with their endpoints' ids resolved, and without a key.
  void visit_records(const PageTask& task, RecordVisitor visitor) const;
  // Omits suppressions. A block exceeds `max_block_bytes` only if it has one record.
  void produce_blocks(const PageTask& task, std::uint64_t first_seq, std::size_t max_block_bytes,
                      BlockConsumer consumer) const;
  void resolve_endpoint(NodeReference& node) const;
  void verify_page(const PageTask& task);
  // `entry_index` is at the start or the end of a page.
  std::uint64_t count_records_before(std::uint64_t entry_index) const;

  std::string directory_;
  const BackupManifest& manifest_;
  std::size_t thread_count_;
  Shard shard_;
  Schema schema_;
  IdTextTable id_texts_;
  std::mutex mutex_;  // Guards the members below while the constructor fills them.
  // By the first entry index of each page with a split entry: records minus entries, of that page
  // during the verification, and afterwards of all pages up to it.
  std::map<std::uint64_t, std::uint64_t> extra_record_counts_;
  std::map<std::uint64_t, BackupRecords> suppressions_;  // By the first entry index of their page.
  std::uint64_t record_count_ = 0;
  std::size_t max_record_bytes_ = 0;
};

}  // namespace epochgraph
