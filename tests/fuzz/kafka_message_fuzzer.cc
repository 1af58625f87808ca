// The decoders of Avro and Protobuf. A generated message must decode as its format's library wrote
// it. After edits of its schema and bytes, it must give a value or an error.
#include <absl/strings/str_replace.h>

#include "kafka/formats/generated_avro_fixture.h"
#include "kafka/formats/generated_protobuf_fixture.h"
#include "tests/fuzz/fuzz_support.h"

using namespace epochgraph;

namespace {

// Random bytes rarely form these.
constexpr auto kSchemaReplacements = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"deprecated = true", "weak = true"},
    {"deprecated = true", "lazy = true, packed = true, ctype = CORD"},
    {"deprecated = true", "default = S1"},
    {"deprecated = true",
     R"((confluent.field_meta) = {params: [{key: "connect.name", value: "io.debezium.time.Date"}]})"},
    {"{optional", "{option map_entry = true; optional"},
    {"{optional", "{option message_set_wire_format = true; extensions 200 to max; optional"},
    {"optional", "required"},
    {"optional bool", "optional group G = 50 { optional M0 m = 1; } optional bool"},
    {"enum E", R"(import "google/type/datetime.proto"; package google.type; enum E)"},
    {"enum E", R"(import "missing.proto"; enum Other)"},
    {"M0", "Date"},
    {"M0", "VariableScaleDecimal"},
    {"f1", "year"},
    {"f1", "key"},
    {"f2", "value"},
    {"f3", "scale"},
    {"f9", "scale"},
    {"f8", "value"},
    {R"("fields")", R"("connect.name": "io.debezium.data.VariableScaleDecimal", "fields")"},
    {R"("decimal")", R"("big-decimal")"},
    {R"("size")", R"("logicalType": "decimal", "scale": -300, "size")"},
    {"timestamp-micros", "time-micros"},
    {"timestamp-micros", "date"},
    {"double", "float"},
});

}  // namespace

FUZZ_TARGET(input) {
  ByteReader reader(input);
  const bool is_avro = reader.read_byte() % 2 == 0;
  const std::string_view replacements = reader.read_raw(reader.read_byte() % 6);
  const std::string_view schema_edits = reader.read_raw(reader.read_byte() % 16);
  const std::string_view payload_edits = reader.read_raw(reader.read_byte() % 32);
  GeneratedMessage message = is_avro ? AvroGenerator(reader.get_remaining()).generate_message()
                                     : ProtobufGenerator(reader.get_remaining()).generate_message();
  const std::string json = get_or_throw(decode_generated_message(message));
  GRAPH_CHECK(json == format_json(message.expected_value), "{} gives {}", message.schema_text,
              json);

  std::string& text = message.schema_text;
  if (std::string descriptor; absl::Base64Unescape(text, &descriptor)) {
    text = absl::Base64Escape(apply_edits(descriptor, schema_edits));
  } else {
    for (const unsigned char index : replacements) {
      const auto& [old_text, new_text] = kSchemaReplacements.at(index % kSchemaReplacements.size());
      text = absl::StrReplaceAll(text, {{std::string(old_text), std::string(new_text)}});
    }
    text = apply_edits(text, schema_edits);
  }
  message.payload = apply_edits(message.payload, payload_edits);
  std::ignore = decode_generated_message(message);
}
