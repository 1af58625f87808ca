// The rules by which one schema may follow another. See journal/schema-changes.md.
#pragma once

#include "base/result.h"
#include "model/schema.h"

namespace epochgraph {

// Returns `requested` with the ids of `current`. Whatever it omits stays as a dropped definition.
// Fails with kInvalidSchema if a change is unsupported, or loses data without `allows_data_loss`.
Result<Schema> change_schema(const Schema& current, const Schema& requested,
                             bool allows_data_loss = false);

}  // namespace epochgraph
