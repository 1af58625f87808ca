#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "kafka/formats/generated_avro_fixture.h"
#include "kafka/formats/generated_protobuf_fixture.h"

namespace epochgraph {
namespace {

template <typename Generator>
void compare_with_library() {
  std::mt19937 random(1);
  std::size_t payload_bytes = 0;
  for (int attempt = 0; attempt < 2000; ++attempt) {
    std::string choices(2048, '\0');
    for (char& choice : choices) choice = static_cast<char>(random());
    const GeneratedMessage message = Generator(choices).generate_message();
    const Result<std::string> json = decode_generated_message(message);
    ASSERT_EQ(json ? *json : json.get_error().message, format_json(message.expected_value))
        << message.schema_text;
    // Without rules, a message has the same value, or is refused as ambiguous.
    if (const Result<std::string> default_json = decode_generated_message(message, {})) {
      ASSERT_EQ(*default_json, *json) << message.schema_text;
    } else {
      ASSERT_THAT(default_json.get_error().message,
                  testing::ContainsRegex("valid with and without a length|indexes are ambiguous"));
    }
    payload_bytes += message.payload.size();
  }
  EXPECT_GT(payload_bytes, 20'000);
}

TEST(GeneratedMessageTest, AvroEqualsItsLibrary) { compare_with_library<AvroGenerator>(); }
TEST(GeneratedMessageTest, ProtobufEqualsItsLibrary) { compare_with_library<ProtobufGenerator>(); }

}  // namespace
}  // namespace epochgraph
