// Times the reads that the payments queries make of one partition.
#pragma once

#include <string_view>

#include "bench/payments/graph_shape.h"
#include "graph/partition.h"

namespace epochgraph::bench {

NodeKey make_payments_key(const Catalog& catalog, Element label, std::uint32_t index);

// Prints one line per kind of read. Each read is of a random node that `partition` owns.
void run_read_benchmark(const Partition& partition, Epoch epoch, const GraphShape& shape,
                        std::string_view title);

// Prints one line per kind of read of the largest merchant's payments.
void run_hub_benchmark(const Snapshot& snapshot);

}  // namespace epochgraph::bench
