#include <absl/strings/escaping.h>
#include <google/protobuf/descriptor.pb.h>

#include <random>

#include "cypher/value/value_json.h"
#include "kafka/formats/message_decoder.h"
#include "kafka/mapping/mapping_test_fixture.h"

namespace epochgraph {
namespace {

using std::string_literals::operator""s;
using testing::HasSubstr;

std::string encode_unsigned(std::uint64_t bits) {
  std::string bytes;
  for (; bits >= 0x80; bits >>= 7) bytes += static_cast<char>(bits | 0x80);
  return bytes + static_cast<char>(bits);
}
std::string encode_long(std::int64_t number) {
  return encode_unsigned(static_cast<std::uint64_t>(number) << 1 ^
                         static_cast<std::uint64_t>(number >> 63));
}
std::string encode_text(const std::string& text) { return encode_long(std::ssize(text)) + text; }
std::string encode_field(std::uint64_t number, std::uint64_t value) {
  return encode_unsigned(number << 3) + encode_unsigned(value);
}
std::string encode_field(std::uint64_t number, const std::string& bytes) {
  return encode_unsigned(number << 3 | 2) + encode_unsigned(bytes.size()) + bytes;
}

class BinaryFormatTest : public testing::Test {
 protected:
  void register_schema(const std::string& path, std::string_view type, std::string_view text,
                       std::string_view references = "[]") {
    JsonWriter writer(responses_[path] = "");
    writer.begin_object()
        .write_key("schema")
        .write_string(text)
        .write_key("references")
        .write_raw(references);
    if (type != "AVRO") writer.write_key("schemaType").write_string(type);
    writer.end_object();
  }

  // Returns JSON, or the error.
  std::string decode_message(MessageFormat format, const std::string& payload) {
    const Result<Value> value = catch_error([&] {
      get_or_throw(registry_.load_schema(id_));
      return decoder_.decode_value("\0\0\0\0"s + static_cast<char>(id_) + payload, format,
                                   projection_);
    });
    if (!value) return "invalid: " + value.get_error().message;
    std::string json;
    JsonWriter writer(json);
    write_value_json(writer, *value, Schema());
    return json;
  }
  std::string decode_avro(std::string_view schema, const std::string& payload,
                          std::string_view references = "[]") {
    register_schema(fmt::format("/schemas/ids/{}", ++id_), "AVRO", schema, references);
    return decode_message(MessageFormat::kAvro, payload);
  }
  std::string decode_protobuf(std::string_view schema, const std::string& payload,
                              std::string_view references = "[]") {
    register_schema(fmt::format("/schemas/ids/{}", ++id_), "PROTOBUF", schema, references);
    return decode_message(MessageFormat::kProtobuf, payload);
  }
  // Each mutation of a valid `payload` of the last schema gives a value or an error.
  void decode_mutations(MessageFormat format, const std::string& payload) {
    std::mt19937 random(1);
    int invalid_count = 0;
    for (int attempt = 0; attempt < 3000; ++attempt) {
      std::string bytes = payload;
      bytes.replace(random() % bytes.size(), random() % 3, 1 + random() % 9,
                    static_cast<char>(random()));
      invalid_count += decode_message(format, bytes).starts_with("invalid: ") ? 1 : 0;
    }
    EXPECT_GT(invalid_count, 1000);
  }

  std::map<std::string, std::string> responses_;
  std::uint32_t id_ = 0;
  SchemaRegistry registry_{[this](const std::string& path) -> Result<RegistryResponse> {
    if (responses_.contains(path)) return RegistryResponse{200, responses_[path]};
    return RegistryResponse{404, path.ends_with("/404") ? R"({"error_code": 40403})" : "Not Found"};
  }};
  MessageDecoder decoder_{&registry_};
  MessageProjection projection_ = MessageProjection::get_whole();
};

TEST_F(BinaryFormatTest, AvroRecordHasOnlyTheSelectedFields) {
  projection_ = {};
  for (const char* name : {"a", "b", "c", "e", "f", "z"})
    projection_.add_field(name).select_whole_value();
  EXPECT_EQ(decode_avro(
                R"({"type": "record", "name": "R", "fields": [
      {"name": "f", "type": ["null", "long"]}, {"name": "d", "type": "long"},
      {"name": "b", "type": ["null", "long"]}, {"name": "e", "type": "long"}]})",
                encode_long(0) + encode_long(4) + encode_long(1) + encode_long(2) + encode_long(5)),
            R"({"b":2,"e":5,"f":null})");
}

TEST_F(BinaryFormatTest, AvroTypesKeepTheirMeaning) {
  const std::string payload =
      encode_long(1) + encode_text("é") + encode_long(0) + encode_long(1'700'000'000'123'999) +
      encode_long(19'000) + encode_text("\xfb\x1e") + encode_long(1) + "\xcd\xcc\xcc\x3d" +
      encode_long(2) + encode_long(7) + encode_long(-8) + encode_long(0) + encode_long(1) +
      encode_text("k") + "\1" + encode_long(0) + encode_text("\0\xff"s) + encode_long(3) +
      encode_text("\x04\xe2") + encode_long(1'700'000'000'000'000'000);
  EXPECT_EQ(decode_avro(R"({"type": "record", "name": "P", "namespace": "a.b", "fields": [
      {"name": "a", "type": ["null", "string"]}, {"name": "b", "type": ["null", "P"]},
      {"name": "c", "type": {"type": "long", "logicalType": "timestamp-micros"}},
      {"name": "d", "type": {"type": "int", "logicalType": "date"}},
      {"name": "e", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
      {"name": "f", "type": {"type": "enum", "name": "E", "symbols": ["X", "Y"]}},
      {"name": "g", "type": "float"}, {"name": "h", "type": {"type": "array", "items": "int"}},
      {"name": "i", "type": {"type": "map", "values": "boolean"}}, {"name": "j", "type": "bytes"},
      {"name": "k", "type": {"type": "record", "name": "V", "connect.name": "io.debezium.data.VariableScaleDecimal",
        "fields": [{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]}},
      {"name": "l", "type": {"type": "long", "connect.name": "io.debezium.time.NanoTimestamp"}}]})",
                        payload),
            R"({"a":"é","b":null,"c":"2023-11-14T22:13:20.123Z","d":"2022-01-08T00:00:00.000Z",)"
            R"("e":-12.5,"f":"Y","g":0.1,"h":[7,-8],"i":{"k":true},"j":"AP8=","k":1.25,)"
            R"("l":"2023-11-14T22:13:20.000Z"})");
  decode_mutations(MessageFormat::kAvro, payload);
  EXPECT_EQ(decode_avro(R"("string")", encode_text("c-9")), R"("c-9")");
  EXPECT_EQ(decode_avro(R"(["null", "long"])", encode_long(1) + encode_long(25)), "25");
  EXPECT_EQ(decode_avro(R"({"type": "fixed", "name": "U", "size": 16, "logicalType": "uuid"})",
                        "0123456789abcdef"),
            R"("30313233-3435-3637-3839-616263646566")");
}

TEST_F(BinaryFormatTest, AvroSchemaUsesReferencedTypes) {
  register_schema(
      "/subjects/a%2Fb/versions/3?deleted=true", "AVRO",
      R"({"type": "record", "name": "x.Card", "fields": [{"name": "token", "type": "string"}]})");
  EXPECT_EQ(
      decode_avro(
          R"({"type": "record", "name": "P", "fields": [{"name": "card", "type": "x.Card"}]})",
          encode_text("c"), R"([{"name": "x.Card", "subject": "a/b", "version": 3}])"),
      R"({"card":{"token":"c"}})");
}

TEST_F(BinaryFormatTest, MalformedAvroIsInvalid) {
  EXPECT_THAT(decode_avro(R"("string")", encode_text("a") + "b"), HasSubstr("does not match"));
  EXPECT_THAT(decode_avro(R"("string")", encode_long(5) + "b"), HasSubstr("does not match"));
  EXPECT_THAT(decode_avro(R"("string")", encode_text("\xff")), HasSubstr("not UTF-8"));
  EXPECT_THAT(decode_avro(R"({"type": "enum", "name": "E", "symbols": ["X"]})", encode_long(1)),
              HasSubstr("does not match"));
  EXPECT_THAT(decode_avro(R"({"type": "record"})", ""), HasSubstr("schema is malformed"));
  EXPECT_THAT(decode_message(MessageFormat::kProtobuf, ""), HasSubstr(R"(its type is "AVRO")"));
}

TEST_F(BinaryFormatTest, SmallMessageCannotClaimMuchMemory) {
  const std::string huge_count = encode_long(std::int64_t{1} << 40);
  for (const char* schema :
       {R"({"type": "array", "items": "null"})", R"("bytes")",
        R"({"type": "array", "items": {"type": "record", "name": "E", "fields": []}})",
        R"({"type": "record", "name": "R", "fields": [{"name": "r", "type": "R"}]})"}) {
    EXPECT_THAT(decode_avro(schema, huge_count), HasSubstr("claims over")) << schema;
  }
  EXPECT_THAT(decode_avro(R"("string")", encode_long(-1)), HasSubstr("invalid"));
  std::string schema = R"(syntax = "proto3"; message L { repeated W w = 1; } message W {)";
  for (int number = 1; number <= 1000; ++number) schema += fmt::format("int64 f{0} = {0};", number);
  std::string payload = "\0"s;
  for (int index = 0; index < 10'000; ++index) payload += encode_field(1, "");
  EXPECT_THAT(decode_protobuf(schema + "}", payload), HasSubstr("claims more memory"));
  schema.clear();
  for (int depth = 0; depth < 100'000; ++depth) schema += "message M {";
  EXPECT_THAT(decode_protobuf(schema, "\0"s), HasSubstr("levels of nesting"));
}

TEST_F(BinaryFormatTest, ProtobufTypesKeepTheirMeaning) {
  register_schema("/subjects/card/versions/1?deleted=true", "PROTOBUF",
                  R"(syntax = "proto3"; package x; message Card { string token = 1; })");
  const std::string payload =
      encode_long(2) + encode_long(1) + encode_long(0) + encode_field(1, encode_field(1, "c")) +
      encode_field(2, encode_field(1, 1'700'000'000) + encode_field(2, 123'999'999)) +
      encode_field(3, encode_field(1, "\xfb\x1e") + encode_field(3, 2)) + encode_field(4, 1) +
      encode_field(7, encode_field(1, 5)) + encode_field(8, "\7\10") +
      encode_field(9, encode_field(1, "k") + encode_field(2, 1)) +
      encode_field(10, encode_field(1, 2022) + encode_field(2, 1) + encode_field(3, 8)) +
      encode_field(99, 1);
  EXPECT_EQ(
      decode_protobuf(R"(syntax = "proto3";
      import "card.proto"; import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto";
      import "confluent/type/decimal.proto"; import "confluent/meta.proto"; import "google/type/date.proto";
      message First {} enum E { X = 0; Y = 1; }
      message Outer { message P { x.Card a = 1; google.protobuf.Timestamp b = 2;
        confluent.type.Decimal c = 3 [(confluent.field_meta) = {params: [{key: "scale", value: "2"}]}];
        E d = 4; int32 e = 5; optional int32 f = 6; google.protobuf.Int64Value g = 7; repeated int32 h = 8;
        map<string, bool> i = 9; google.type.Date j = 10; x.Card k = 11; } })",
                      payload, R"([{"name": "card.proto", "subject": "card", "version": 1}])"),
      R"({"a":{"token":"c"},"b":"2023-11-14T22:13:20.123Z","c":-12.5,"d":"Y","e":0,"f":null,)"
      R"("g":5,"h":[7,8],"i":{"k":true},"j":"2022-01-08T00:00:00.000Z","k":null})");
  decode_mutations(MessageFormat::kProtobuf, payload);
}

TEST_F(BinaryFormatTest, ProtobufSchemaMayBeADescriptor) {
  google::protobuf::FileDescriptorProto file;
  google::protobuf::FileDescriptorProto::descriptor()->file()->CopyTo(&file);
  // The first message of that file is FileDescriptorSet.
  EXPECT_EQ(decode_protobuf(absl::Base64Escape(file.SerializeAsString()), "\0"s), R"({"file":[]})");
}

TEST_F(BinaryFormatTest, MalformedProtobufIsInvalid) {
  const std::string schema =
      R"(syntax = "proto3"; message P { uint64 a = 1; E b = 2; } enum E { X = 0; })";
  EXPECT_THAT(decode_protobuf(schema, ""), HasSubstr("select no type"));
  EXPECT_THAT(decode_protobuf(schema, "\2\2"), HasSubstr("select no type"));
  EXPECT_THAT(decode_protobuf(schema, "\0\10"s), HasSubstr("does not match"));
  EXPECT_THAT(decode_protobuf(schema, "\0"s + encode_field(1, UINT64_MAX)),
              HasSubstr("exceeds 63 bits"));
  EXPECT_THAT(decode_protobuf(schema, "\0"s + encode_field(2, 4)), HasSubstr("has no value 4"));
  EXPECT_THAT(decode_protobuf(R"(syntax = "proto3"; message P { x.Unknown a = 1; })",
                              "\0"s + encode_field(1, 1)),
              HasSubstr("lacks the type x.Unknown"));
  EXPECT_THAT(decode_protobuf("message {", "\0"s), HasSubstr("line 1"));
}

TEST_F(BinaryFormatTest, OnlyTheRegistryCanDenyASchema) {
  EXPECT_EQ(registry_.load_schema(404).get_error().code, ErrorCode::kNotFound);
  EXPECT_EQ(registry_.load_schema(1).get_error().code, ErrorCode::kUnavailable);
  responses_["/schemas/ids/1"] = "<html>";
  EXPECT_EQ(registry_.load_schema(1).get_error().code, ErrorCode::kUnavailable);
}

TEST_F(MessageMapperTest, ReadsOnlyTheNamedHeaders) {
  std::vector<MessageHeader> headers{
      {"x-type", "a"}, {"trace", "\xff"}, {"x-type", "b"}, {"empty"}};
  const SourceMessage message{
      .headers = {[](void* owner) { return *static_cast<decltype(headers)*>(owner); }, &headers}};
  EXPECT_EQ(evaluate_text("headers['x-type'] + coalesce(headers.empty, 'c')", message), R"("bc")");
  EXPECT_THAT(evaluate_text("headers.trace", message), HasSubstr("is not UTF-8"));
  EXPECT_THAT(evaluate_text("headers.other", message), HasSubstr("headers.other is absent"));
  EXPECT_EQ(test_condition("has(headers.other)", {}), "skipped");
}

TEST_F(MessageMapperTest, PlaceholderOfAnUnchangedValueIsNeverStored) {
  const SourceMessage message{.value = R"({"note": "__debezium_unavailable_value"})"};
  for (const char* expression :
       {"value.note", "toUpper(value.note)", "coalesce(optional(value.note), 'x')"})
    EXPECT_EQ(evaluate_text(expression, message), "omitted") << expression;
  EXPECT_THAT(test_condition("value.note = 'a'", message), HasSubstr("placeholder"));
  EXPECT_THAT(map_message(R"({"op":"delete_node","label":"Card","id":"value.note"})", message),
              HasSubstr("placeholder"));
}

}  // namespace
}  // namespace epochgraph
