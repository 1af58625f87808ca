#include "graph/memory/undo_log.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace epochgraph::graph_internal {
namespace {

TEST(UndoLogTest, PayloadViewEndsWithinItsChunk) {
  UndoLog log;
  std::vector<UndoPosition> positions;
  const auto make_payload = [](std::size_t index) { return std::string(1 + index % 7, 'x'); };
  while (log.get_reserved_bytes() < 4 * UndoLog::kChunkBytes) {
    positions.push_back(log.append_record(kBeforeAll, make_payload(positions.size())));
  }
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const std::string_view view = log.get_payload(positions[index]);
    ASSERT_TRUE(view.starts_with(make_payload(index)));
    ASSERT_LT(positions[index] % UndoLog::kChunkBytes + view.size(), UndoLog::kChunkBytes);
  }
}

}  // namespace
}  // namespace epochgraph::graph_internal
