// The totals over all event loops of a process, to which the limits on queries apply.
#pragma once

#include "base/shared_counter.h"

namespace epochgraph {

struct PendingLoad {
  void share_totals_with(const PendingLoad& other) {
    statement_count.share_total_with(other.statement_count);
    byte_count.share_total_with(other.byte_count);
  }

  SharedCounter statement_count;
  SharedCounter byte_count;
};

struct SharedQueryLoad {
  PendingLoad pending;
  PendingLoad event_reserve;  // See Admission. Not included in `pending`.
  SharedCounter low_running_count;
};

}  // namespace epochgraph
