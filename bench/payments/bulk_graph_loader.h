// Loads the initial graph with a bulk load. Each shard generates and sends only its own runs.
#pragma once

#include "bench/payments/graph_loader.h"
#include "tools/api_client.h"

namespace epochgraph::bench {

// Returns the time until this shard's runs were stored, once the whole graph is visible; or nothing
// if the cluster needs the log instead. Sets `timeline.load_batches`. Throws ErrorException.
std::optional<Duration> load_graph_in_bulk(const ClientOptions& client, const std::string& stream,
                                           const LoadShard& shard, std::size_t thread_count,
                                           Timeline& timeline);

}  // namespace epochgraph::bench
