#include "graph/maintenance/edge_order_history.h"

#include <sodium.h>

#include <algorithm>

namespace epochgraph::graph_internal {

bool has_dropped_time(const EdgeTypeDefinition& type) {
  return !type.is_dropped && type.fixed_time_property &&
         type.properties[type.fixed_time_property->value].is_dropped;
}

void EdgeOrderHistory::begin_purge(EdgeTypeId type, UndoPosition position) {
  if (purges_.contains(type)) return;
  std::uint64_t order = 0;
  randombytes_buf(&order, sizeof(order));
  // The top bit fixes the encoded size, so the random value cannot affect a simulation.
  purges_[type] = {position, kNever, order | std::uint64_t{1} << 63};
}

void EdgeOrderHistory::finish_purge(EdgeTypeId type, UndoPosition position) {
  begin_purge(type, position);
  UndoPosition& end = purges_.at(type).end;
  end = std::min(end, position);
}

std::uint64_t EdgeOrderHistory::find_order(EdgeTypeId type, UndoPosition epoch_end) const {
  const auto purge = purges_.find(type);
  if (purge == purges_.end() || epoch_end <= purge->second.begin) return kTimeOrder;
  return purge->second.end < epoch_end ? kPurgedOrder : purge->second.order;
}

}  // namespace epochgraph::graph_internal
