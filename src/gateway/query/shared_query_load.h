// The totals over all event loops of a process, to which the limits on queries apply.
#pragma once

#include "base/shared_counter.h"

namespace epochgraph {

struct SharedQueryLoad {
  SharedCounter pending_statement_count;
  SharedCounter pending_bytes;
  SharedCounter low_running_count;
};

}  // namespace epochgraph
