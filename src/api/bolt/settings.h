// Limits and identity of the Bolt server of one gateway.
#pragma once

#include <cstdint>
#include <string>

#include "base/settings.h"

namespace epochgraph {

struct BoltSettings {
  std::string bolt_agent = "Neo4j/5.13.0 (compatible; epochgraph " EPOCHGRAPH_VERSION ")";
  std::int64_t bolt_max_message_bytes = std::int64_t{16} << 20;
  std::int64_t bolt_max_open_result_bytes = std::int64_t{256} << 20;
  std::int64_t bolt_max_connections = 10'000;
  std::int64_t bolt_idle_timeout_ms = 3'600'000;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("bolt_agent", bolt_agent,
                  "The server's name for drivers. Drivers before 6.0 require the prefix Neo4j/.");
    visitor.visit("bolt_max_message_bytes", bolt_max_message_bytes,
                  "Maximum size of a Bolt message; 64 KiB before authentication.");
    visitor.visit("bolt_max_open_result_bytes", bolt_max_open_result_bytes,
                  "Size of a transaction's unfetched results above which its next query fails. "
                  "When all connections together buffer twice this, the stalled ones are closed.");
    visitor.visit("bolt_max_connections", bolt_max_connections,
                  "Bolt connections of one gateway; further ones are closed.");
    visitor.visit("bolt_idle_timeout_ms", bolt_idle_timeout_ms,
                  "A Bolt connection without traffic is closed after this time; after 30 s before "
                  "authentication.");
  }
};

}  // namespace epochgraph
