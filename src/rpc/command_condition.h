// What a command carries so that a late copy of it has no effect. See
// journal/design/command-conditions.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.h"

namespace epochgraph {

// Identifies one invocation of a client, which may send its request to several gateways.
struct CommandIdentity {
  std::uint64_t id = 0;  // Random.
  // In a request, a committed epoch from before its first copy was sent. In a CommandHistory, the
  // epoch before that of the change.
  Epoch epoch;
};

// From cluster version 5 on. The leader executes the command only if no other command has changed
// `subject` after identity.epoch. Otherwise the outcome is kSequenceConflict.
struct CommandCondition {
  std::string subject;  // The metadata key of a CommandHistory.
  CommandIdentity identity;
  // The gateway has checked the command against the subjects with this prefix as of
  // `checked_epoch`, so these must not have changed since. Empty if there are none.
  std::string dependency_prefix;
  Epoch checked_epoch;
  std::optional<Epoch> catalog_version;  // If present, the catalog must still have it.
};

}  // namespace epochgraph
