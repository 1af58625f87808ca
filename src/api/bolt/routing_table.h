// The reply to ROUTE: every live gateway is a router, a reader and a writer.
#pragma once

#include <string_view>

#include "api/bolt/packstream.h"
#include "gateway/status/cluster_status.h"
#include "model/catalog.h"

namespace epochgraph::bolt {

// Writes the metadata of the SUCCESS message.
void write_routing_table(PackStreamWriter& writer, const Topology& topology,
                         const ClusterSummary& summary, std::string_view database);

}  // namespace epochgraph::bolt
