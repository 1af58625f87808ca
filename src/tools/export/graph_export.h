// Writes one closed epoch as Parquet or CSV files that `import` reads. Errors are thrown as
// ErrorException.
#pragma once

#include "tools/backup/backup.h"
#include "tools/export/export_manifest.h"

namespace epochgraph {

struct GraphExportOptions {
  ClientOptions client;
  std::string directory;
  std::string format = "parquet";
  std::size_t thread_count = kDefaultExportThreadCount;
  std::uint32_t retry_seconds = 60;
};

// Requires a new or empty directory. After a failure, it removes the files that it has written.
ExportManifest export_graph(const GraphExportOptions& options);

}  // namespace epochgraph
