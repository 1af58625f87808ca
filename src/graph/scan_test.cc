#include "graph/scan.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

struct Version3Cursor {
  ScanCursor::State state;
  std::array<std::uint64_t, 4> position;
};

TEST(ScanCursorTest, HasTheBytesOfVersion3UnlessATimePropertyIsDropped) {
  ScanCursor cursor{ScanCursor::State::kInTable, {1, 2, 3, 4}};
  EXPECT_EQ(encode_to_string(cursor),
            encode_to_string(Version3Cursor{cursor.state, cursor.position}));
  cursor.edge_order = 5;
  const std::string bytes = encode_to_string(cursor);
  EXPECT_EQ(bytes, "\x41\x01\x02\x03\x04\x05");
  const ScanCursor decoded = get_or_throw(decode_from_string<ScanCursor>(bytes));
  EXPECT_EQ(decoded.state, cursor.state);
  EXPECT_EQ(decoded.edge_order, 5U);
}

TEST(ScanCursorTest, KeepsItsCallerFlags) {
  for (std::uint8_t flags = 0; flags < 8; ++flags) {
    const ScanCursor cursor{.state = ScanCursor::State::kInTable, .caller_flags = flags};
    const auto decoded = get_or_throw(decode_from_string<ScanCursor>(encode_to_string(cursor)));
    EXPECT_EQ(decoded.state, cursor.state);
    EXPECT_EQ(decoded.caller_flags, flags);
  }
}

}  // namespace
}  // namespace epochgraph
