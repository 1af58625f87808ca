#include "query/subrequest/wire_format.h"

#include <gtest/gtest.h>

namespace epochgraph {
namespace {

std::string encode_header(std::int64_t time_offset_ms) {
  std::string bytes;
  ByteWriter writer(bytes);
  encode_request_header(writer, {.time_offset_ms = time_offset_ms});
  return bytes;
}

Result<std::int64_t> decode_time_offset(std::string_view bytes) {
  ByteReader reader(bytes);
  return catch_error([&] { return decode_request_header(reader).time_offset_ms; });
}

TEST(RequestHeaderTest, TimeOffsetExtendsTheBytesOfClusterVersion3) {
  const std::string prefix = "\x02" + std::string(sizeof(PlanFingerprint) + 12, '\0');
  EXPECT_EQ(encode_header(0), prefix + '\0');
  EXPECT_EQ(encode_header(65'000), prefix + "\x04\xe8\xfb\x03");
  EXPECT_EQ(*decode_time_offset(encode_header(65'000)), 65'000);
}

TEST(RequestHeaderTest, TimeOffsetOutOfRangeIsRefused) {
  EXPECT_FALSE(decode_time_offset(encode_header(-1)));
  EXPECT_FALSE(decode_time_offset(encode_header(kMaxTimestampMs + 1)));
}

}  // namespace
}  // namespace epochgraph
