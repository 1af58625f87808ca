// The reply to ROUTE: every reader is also a writer.
#pragma once

#include <string_view>

#include "api/bolt/packstream.h"
#include "gateway/status/cluster_status.h"

namespace epochgraph::bolt {

// Writes the metadata of the SUCCESS message.
void write_routing_table(PackStreamWriter& writer, const BoltRoutes& routes,
                         std::string_view database);

}  // namespace epochgraph::bolt
