#include <gtest/gtest.h>

#include <limits>

#include "base/codec.h"
#include "base/ids.h"
#include "base/json_writer.h"
#include "base/text.h"
#include "base/time.h"

namespace epochgraph {
namespace {

struct Sample {
  Epoch epoch;
  std::int64_t signed_number = 0;
  std::optional<std::string> text;
  std::vector<std::pair<bool, double>> pairs;
  std::map<std::string, std::variant<std::uint16_t, Duration>> choices;
  bool operator==(const Sample&) const = default;
};

const Sample kSample = {Epoch(std::numeric_limits<std::uint64_t>::max()),
                        std::numeric_limits<std::int64_t>::min(),
                        "text",
                        {{true, -1.5}},
                        {{"a", std::uint16_t{7}}, {"b", 3ms}}};

TEST(Varint, HasTheLeb128BytesAtEveryLength) {
  for (int bit_count = 0; bit_count <= 64; ++bit_count) {
    const std::uint64_t mask = bit_count == 0 ? 0 : ~std::uint64_t{0} >> (64 - bit_count);
    for (const std::uint64_t value : {mask, mask - (mask >> 1), mask & 0xd6e8feb86659fd93}) {
      std::string expected;
      for (std::uint64_t rest = value; expected.empty() || rest != 0; rest >>= 7) {
        expected.push_back(static_cast<char>((rest & 0x7f) | (rest >= 0x80 ? 0x80 : 0)));
      }
      std::string bytes;
      ByteWriter(bytes).write_varint(value);
      EXPECT_EQ(bytes, expected);
      // Decoding near the end of the input takes another path.
      for (const std::size_t padding_size : {0, 10}) {
        const std::string input = bytes + std::string(padding_size, '\xff');
        ByteReader reader(input);
        EXPECT_EQ(reader.read_varint(), value);
        EXPECT_EQ(reader.get_remaining().size(), padding_size);
      }
    }
  }
  for (const std::size_t size : {9, 10, 11}) {
    const std::string unterminated(size, '\x80');
    ByteReader reader(unterminated);
    EXPECT_EQ(reader.read_varint(), 0);
    EXPECT_FALSE(reader.is_ok());
  }
}

TEST(CodecTest, DecodesWhatItEncodes) {
  EXPECT_EQ(*decode_from_string<Sample>(encode_to_string(kSample)), kSample);
}

TEST(CodecTest, RefusesTruncatedAndOverlongInput) {
  const std::string bytes = encode_to_string(kSample);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_from_string<Sample>(bytes.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode_from_string<Sample>(bytes + "x"));
}

TEST(CodecTest, RefusesValuesOutOfRange) {
  EXPECT_FALSE(decode_from_string<std::uint16_t>(encode_to_string(70'000U)));
  EXPECT_FALSE(decode_from_string<std::vector<int>>(encode_to_string(std::uint64_t{1} << 60)));
}

TEST(JsonWriterTest, EscapesTextAndKeepsFloatsDistinctFromIntegers) {
  std::string json;
  JsonWriter writer(json);
  writer.begin_object().write_key("a\"\\\n\x01").begin_array();
  writer.write_integer(-1).write_float(2).write_null().end_array();
  writer.write_key("b").write_bool(true).end_object();
  EXPECT_EQ(json, R"({"a\"\\\n\u0001":[-1,2.0,null],"b":true})");
}

TEST(TextTest, AbbreviatesAtCharacterBoundary) {
  const std::string prefix(79, 'a');
  EXPECT_EQ(quote_text(prefix + "\u00e9z"), '"' + prefix + "\"...");
}

TEST(TimeTest, ParsesEachSpellingOfAnOffset) {
  for (const char* text : {"2027-01-06T09:30:00Z", "2027-01-06T10:30:00+01:00", "20270106T0930Z",
                           "2027-01-06 04:00:00.0009-0530", "2027-01-06T11:30+02"}) {
    EXPECT_EQ(*parse_timestamp(text), 1'799'227'800'000) << text;
  }
}

TEST(TimeTest, RefusesInvalidTimestamps) {
  for (const char* text : {"", "2027-01-06", "2027-01-06T09:30:00", "2027-02-30T09:30:00Z",
                           "2027-01-06T24:30:00Z", "2027-01-06T09:30:00.Z", "2027-01-06T09:30Zx"}) {
    EXPECT_FALSE(parse_timestamp(text)) << text;
  }
  EXPECT_FALSE(validate_timestamp_ms(1'799'227'800));
  EXPECT_FALSE(validate_timestamp_ms(631'152'000));    // 1990 in seconds.
  EXPECT_TRUE(validate_timestamp_ms(-4'924'800'000));  // November 1969.
  EXPECT_TRUE(validate_timestamp_ms(86'400'000));
  EXPECT_TRUE(validate_timestamp_ms(-315'619'200'000));
  EXPECT_FALSE(validate_timestamp_ms(1'799'227'800'000'000));
}

TEST(TimeTest, FormatsTimestampsOnBothSidesOf1970) {
  EXPECT_EQ(format_timestamp(1'799'227'800'120), "2027-01-06T09:30:00.120Z");
  EXPECT_EQ(format_timestamp(-1), "1969-12-31T23:59:59.999Z");
  EXPECT_EQ(format_timestamp(-62'167'219'199'999), "0000-01-01T00:00:00.001Z");
  EXPECT_EQ(format_timestamp(-62'167'219'200'001), "-001-12-31T23:59:59.999Z");
  EXPECT_EQ(format_timestamp(253'402'300'800'000), "10000-01-01T00:00:00.000Z");
}

TEST(TimeTest, ParsesDurationsWithoutYearsAndMonths) {
  EXPECT_EQ(*parse_duration_ms("P30D"), 2'592'000'000);
  EXPECT_EQ(*parse_duration_ms("P1W1DT1H1M1.5S"), 694'861'500);
  EXPECT_EQ(*parse_duration_ms("PT0.5H"), 1'800'000);
  for (const char* text :
       {"", "P", "PT", "P1DT", "P1M", "P1Y", "30D", "PT1S1M", "PT-1S", "P99999999999999999999D"}) {
    EXPECT_FALSE(parse_duration_ms(text)) << text;
  }
}

}  // namespace
}  // namespace epochgraph
