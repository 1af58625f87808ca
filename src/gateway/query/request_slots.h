// The concurrency slots of one request with several statements.
//
// Its reply waits for the slowest statement. If the others freed their slots at once, the slots
// would fill with the slowest statements of many requests, and those would time out in the storage
// servers' backlogs. So an ended statement retains its slot while another of its request has one.
#pragma once

#include <cstdint>

namespace epochgraph {

struct RequestSlots {
  std::int64_t running_count = 0;
  std::int64_t retained_count = 0;  // 0 if `running_count` is.
};

}  // namespace epochgraph
