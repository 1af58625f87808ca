// A source's state and lag. Every gateway derives the same status from the replicated state.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gateway/gateway.h"
#include "kafka/state/source_records.h"

namespace epochgraph {

struct SourceStatus {
  std::string_view state;         // "starting", "running", "retrying" or "halted".
  std::string error;              // If retrying or halted. Quotes no value of a message.
  PartitionOffsets next_offsets;  // At the closed epoch, for every known partition.
  std::int64_t lag_offsets = 0;
  std::optional<std::int64_t> lag_ms;  // Absent if this gateway has not seen it catch up.
};

SourceStatus compute_source_status(const Gateway& gateway, const SourceState& source,
                                   MonotonicTime now);
// True if the mapping is migrated, and a PUT can replace it with one in the current language.
bool needs_mapping_review(const Gateway& gateway, const SourceDefinition& definition);
// Describes each source that is halted, retrying or lagging, has quarantined messages, or needs a
// declaration or a review.
void append_source_problems(const Gateway& gateway, MonotonicTime now,
                            std::vector<std::string>& problems);

}  // namespace epochgraph
