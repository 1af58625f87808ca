#include "graph/undo_log.h"

#include <gtest/gtest.h>

#include <string>

#include "base/bytes.h"

namespace epochgraph::graph_internal {
namespace {

// The view of a payload is longer than its mapping, so a ByteReader's bounds do not protect it.
TEST(UndoLogTest, EveryPayloadIsFollowedByTheBytesOfOneVarint) {
  UndoLog log;
  const UndoPosition start = log.get_start();
  for (std::size_t index = 0; index < 500'000; ++index) {
    log.append_record(kBeforeAll, std::string(1 + index % 7, 'x'));
    ASSERT_LE(log.get_end() + kMaxVarintBytes, start + log.get_reserved_bytes());
  }
}

}  // namespace
}  // namespace epochgraph::graph_internal
