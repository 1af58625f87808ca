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

TEST(WireFormat, RowValuesHaveTheEncodingOfSingleValues) {
  std::vector<Value> values{Value::make_float(0.5), Value(), Value::make_int(-1)};
  for (std::size_t length = 0; length < 140; ++length)
    values.push_back(Value::make_string(std::string(length, 'x')));
  const QuerySettings settings;
  ExecutionContext context(settings);
  std::string encoded;
  ByteWriter writer(encoded);
  encode_row_values(writer, values, context);

  std::string expected;
  ByteWriter expected_writer(expected);
  for (const Value& value : values) value.encode(expected_writer);
  EXPECT_EQ(encoded, expected);
}

}  // namespace
}  // namespace epochgraph
