#include "model/event_hash.h"

#include <xxhash.h>

namespace epochgraph {

EventHash compute_event_hash(std::string_view record) {
  return static_cast<EventHash>(XXH3_64bits(record.data(), record.size()));
}

}  // namespace epochgraph
