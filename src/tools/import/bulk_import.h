// Imports validated files into an empty cluster with a bulk load.
// Errors are thrown as ErrorException.
#pragma once

#include "tools/import/import_files.h"
#include "tools/load/bulk_load.h"

namespace epochgraph {

class BulkImport {
 public:
  // With `is_sharded`, each shard has files of its own, and rows combine in the order of the
  // shards. `files` outlives this object.
  BulkImport(const BulkLoadOptions& options, bool is_sharded, ImportFiles& files);

  // Returns false if the files must go through the log: `is_online` is set, they are small, or the
  // cluster has data. A sharded import fails instead.
  bool begin_import(std::optional<std::int64_t> first_row_number, bool is_online);
  // Returns the epoch from which the rows of all shards are visible.
  Epoch load_rows();

 private:
  BulkLoad load_;
  const Shard shard_;
  const bool is_sharded_;
  ImportFiles& files_;
  std::vector<StreamPosition> reservations_;
};

}  // namespace epochgraph
