// What the generators of Avro and Protobuf messages share. For tests and fuzz targets.
#pragma once

#include <absl/strings/escaping.h>

#include <array>
#include <cmath>

#include "cypher/value/decimal.h"
#include "cypher/value/value_json.h"
#include "kafka/formats/schema_decoder.h"

namespace epochgraph {

struct GeneratedMessage {
  std::string type;  // As RegisteredSchema::type.
  std::string schema_text;
  std::string payload;  // Without the registry's prefix.
  Value expected_value;
};

// Takes its choices from bytes, so that a fuzzer can steer them. After their end, each is 0.
class MessageGenerator {
 public:
  explicit MessageGenerator(std::string_view choices) : choices_(choices) {}

 protected:
  int choose_index(int count) { return choices_.read_byte() % count; }
  // Of any magnitude.
  std::int64_t choose_integer() {
    const int shift = choose_index(64);
    return choices_.read_fixed<std::int64_t>() >> shift;
  }
  std::string choose_text() {
    static constexpr auto kPieces = std::to_array<std::string_view>({"a", "é", {"\0", 1}, "😀"});
    std::string text;
    for (int count = choose_index(8); count > 0; --count) text += kPieces.at(choose_index(4));
    return text;
  }

 private:
  ByteReader choices_;
};

inline std::string format_json(const Value& value) {
  std::string json;
  JsonWriter writer(json);
  write_value_json(writer, value, Schema());
  return json;
}

// Returns JSON.
inline Result<std::string> decode_generated_message(const GeneratedMessage& message,
                                                    const ValueRules& rules = {
                                                        .has_bytes_length = false,
                                                        .counts_map_entries = false}) {
  discard_decimals();
  return catch_error([&] {
    return format_json(
        create_schema_decoder({message.type, {{"", message.schema_text}}})
            ->decode_message(message.payload, MessageProjection::get_whole(), rules));
  });
}

}  // namespace epochgraph
