// Imports validated files into an empty cluster with a bulk load.
// Errors are thrown as ErrorException.
#pragma once

#include "tools/import/import_files.h"
#include "tools/import/import_streams.h"
#include "tools/load/bulk_load.h"

namespace epochgraph {

// Includes the run that a BulkImport would continue: that of a load in progress, or with
// `is_sharded`, of a committed one.
ImportStreams fetch_loaded_streams(const BulkLoadOptions& options, bool is_sharded,
                                   ApiClient& client);

class BulkImport {
 public:
  // With `is_sharded`, each shard has files of its own, and rows combine in the order of the
  // shards. `files` and `client`, which has had an answer, outlive this object.
  BulkImport(const BulkLoadOptions& options, bool is_sharded, const ImportFiles& files,
             ImportIdentity identity, ApiClient& client);

  // Returns false, once no bulk load is in progress, if the files must go through the log:
  // `is_online` is set, they are small, or the cluster has data. A sharded import fails instead.
  bool begin_import(bool is_online);
  // After begin_import: whether an earlier command has loaded rows of these files.
  bool is_resumed() const {
    return load_.is_committed() || (!is_sharded_ && load_.get_stored_row_count() > 0);
  }
  // After begin_import has returned false. If it has waited for another load, these streams include
  // its records, unless they do not follow the commit within the retry duration.
  ImportStreams fetch_streams() const;
  // Returns the epoch from which the rows of all shards are visible.
  Epoch load_rows();
  // The stream that shows the files' run once it is committed.
  std::string get_run_stream() const {
    return is_sharded_ ? identity_.format_shard_record(shard_.index)
                       : identity_.format_bulk_load_stream();
  }

 private:
  void send_runs();

  BulkLoad load_;
  const Shard shard_;
  const bool is_sharded_;
  const Duration retry_duration_;
  const ImportFiles& files_;
  const ImportIdentity identity_;
  ApiClient& client_;
  bool has_found_load_ = false;
};

}  // namespace epochgraph
