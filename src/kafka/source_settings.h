// Limits and timeouts of the Kafka sources of one gateway.
#pragma once

#include <cstdint>

#include "base/settings.h"

namespace epochgraph {

struct SourceSettings {
  std::int64_t max_source_count = 64;
  std::int64_t source_failover_timeout_ms = 1000;
  std::int64_t max_source_pending_bytes = std::int64_t{16} << 20;
  std::int64_t max_quarantine_bytes = std::int64_t{32} << 20;

  void visit_settings(SettingVisitor& visitor) {
    visitor.visit("max_source_count", max_source_count, "Maximum number of Kafka sources.");
    visitor.visit("source_failover_timeout_ms", source_failover_timeout_ms,
                  "Another gateway takes over a source that has sent no heartbeat for this long.");
    visitor.visit("max_source_pending_bytes", max_source_pending_bytes,
                  "A source stops reading while this much awaits the sequencers' acceptance.");
    visitor.visit("max_quarantine_bytes", max_quarantine_bytes,
                  "A source only counts its skipped messages while the replicated metadata exceeds "
                  "this size. Keep it well below max_metadata_bytes.");
  }
};

}  // namespace epochgraph
