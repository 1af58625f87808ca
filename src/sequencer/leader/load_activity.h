// The time of an incomplete bulk load's last request, by which an abandoned load is aborted.
#pragma once

#include "sequencer/leader/log_tail.h"

namespace epochgraph {

void record_load_activity(LogTail& tail);
void abort_idle_load(LogTail& tail, Duration idle_timeout);

}  // namespace epochgraph
