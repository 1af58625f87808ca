// The stream positions that requests with `include_positions` hold while their statements run.
// Consecutive requests at one epoch share a list. Each list and copy needs spare memory, unless it
// fits in the request's memory grant.
// Threads: the event loop's.
#pragma once

#include <memory>
#include <vector>

#include "gateway/view/timeline_view.h"

namespace epochgraph {

class PositionLists {
 public:
  using ListPtr = std::shared_ptr<std::vector<StreamSeq>>;

  Result<ListPtr> acquire_list(const TimelineView& timeline, Epoch epoch, bool has_memory_grant);
  // Copies `list` if another request holds it.
  static Result<std::vector<StreamSeq>> take_positions(ListPtr list, bool has_memory_grant);

 private:
  Epoch last_epoch_;
  ListPtr::weak_type last_list_;
};

}  // namespace epochgraph
