// A client's change of the schema.
// Threads: the main loop's.
#pragma once

#include "gateway/commands/client_command.h"
#include "gateway/gateway.h"

namespace epochgraph {

// Reports the closed epoch from which the schema holds. Fails with kInvalidSchema if the change
// would break a stored query, or would delete data although `client` has no epoch. That error has
// the field "command_epoch".
void put_schema(Gateway& gateway, ExtendSchema command, const ClientCommand& client,
                EpochCallback callback);

}  // namespace epochgraph
