// The graphs and queries that query-bench measures.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/payments/graph_shape.h"
#include "tests/queries/in_process_cluster.h"

namespace epochgraph::bench {

struct QueryCall {
  std::string text;
  Value parameters;
};

// The calls that one line of the report averages.
struct QueryGroup {
  std::string name;
  std::vector<QueryCall> calls;
};

// Loads the payments graph. Returns `call_count` calls of each checkout template and of their mix.
std::vector<QueryGroup> load_payments(InProcessCluster& cluster, const GraphShape& shape,
                                      bool splits_hub, std::size_t call_count);
// Loads the files that `epochgraph-bench replay` reads. Returns the queries grouped by name.
std::vector<QueryGroup> load_files(InProcessCluster& cluster,
                                   const std::filesystem::path& event_file,
                                   const std::filesystem::path& query_file);

}  // namespace epochgraph::bench
