// Writes the initial payments graph as the CSV files of `epochgraph import`.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/payments/graph_loader.h"

namespace epochgraph::bench {

// Writes one file per Element into `output_directory`, and returns their `--nodes=` and `--edges=`
// arguments. Requires `shard.load_end_time`. Throws ErrorException if a write fails.
std::vector<std::string> write_csv_files(const GraphShape& shape, const LoadShard& shard,
                                         const std::filesystem::path& output_directory);

}  // namespace epochgraph::bench
