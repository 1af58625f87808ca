#include "base/trailing_field.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

struct EarlierMessage {
  std::string name;
};

struct LaterMessage {
  std::string name;
  TrailingField<std::uint64_t> epoch;
};

TEST(TrailingField, EmptyFieldKeepsEarlierEncoding) {
  const std::string bytes = encode_to_string(LaterMessage{.name = "a"});
  EXPECT_EQ(bytes, encode_to_string(EarlierMessage{"a"}));
  EXPECT_EQ(decode_from_string<LaterMessage>(bytes)->epoch.value, std::nullopt);
}

TEST(TrailingField, PresentFieldIsDecodedOnlyByLaterVersion) {
  const std::string bytes = encode_to_string(LaterMessage{.name = "a", .epoch = {0}});
  EXPECT_EQ(decode_from_string<LaterMessage>(bytes)->epoch.value, 0);
  EXPECT_FALSE(decode_from_string<EarlierMessage>(bytes).is_ok());
}

}  // namespace
}  // namespace epochgraph
