// Sends the nodes, edges and suppressions of a backup to a cluster whose restore has begun: as a
// bulk load, or through the log if the restore began below cluster version 4.
// Errors are thrown as ErrorException.
#pragma once

#include "tools/backup/backup_contents.h"
#include "tools/load/bulk_load.h"

namespace epochgraph {

class GraphRestorer {
 public:
  // The methods require that another client has had an answer from the URLs of `options`.
  GraphRestorer(const BulkLoadOptions& options, std::string stream, std::string schema_json);

  // Whether the bulk load of the stream has begun. It may be committed.
  bool has_bulk_load();
  // The accepted seq of the stream.
  std::uint64_t fetch_position();
  // Continues an earlier attempt. A bulk load replaces the cluster's schema; the log requires that
  // of the backup. Returns once the upserts of all shards are accepted. Shard 0 also sends the
  // suppressions, and returns the stream's last seq.
  std::uint64_t load_graph(const BackupContents& contents);
  // Returns once the replicas of the committed bulk load have built the aggregates of the query
  // sets that were stored since, or the gateway's wait has timed out.
  void wait_for_aggregates();

 private:
  void load_through_log(const BackupContents& contents);
  // Halves `block` until it fits the gateway's max_request_bytes, and the memory that remains.
  Status send_records(std::size_t thread_index, const BackupRecords& block);

  const Shard shard_;
  const Duration retry_duration_;
  const std::string stream_;
  const std::string schema_json_;
  BulkLoad load_;
  std::vector<ApiClient> clients_;  // By thread.
};

}  // namespace epochgraph
