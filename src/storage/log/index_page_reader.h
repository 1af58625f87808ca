// Answers the leader's requests for the values of an index.
// Threads: the event loop's.
#pragma once

#include <optional>

#include "rpc/index_messages.h"
#include "storage/replica_set.h"

namespace epochgraph::storage {

// Null if this server has no replica that can answer.
std::optional<IndexPage> read_index_page(const ReplicaSet& replica_set,
                                         const IndexPageRequest& request);

}  // namespace epochgraph::storage
