#include <absl/strings/escaping.h>
#include <google/protobuf/descriptor.pb.h>

#include <random>
#include <thread>

#include "cypher/value/decimal.h"
#include "kafka/formats/generated_message_fixture.h"
#include "kafka/formats/message_decoder.h"
#include "kafka/mapping/mapping_test_fixture.h"

namespace epochgraph {
namespace {

using std::string_literals::operator""s;
using testing::HasSubstr;
using testing::MatchesRegex;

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
      return MessageDecoder(&registry_, rules_)
          .decode_value("\0\0\0\0"s + static_cast<char>(id_) + payload, format, projection_);
    });
    if (value) return format_json(*value);
    const Error& error = value.get_error();
    return (error.code == kUnskippableCode ? "unskippable: " : "invalid: ") + error.message;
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
  ValueRules rules_;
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
       {R"({"type": "array", "items": "null"})",
        R"({"type": "array", "items": {"type": "record", "name": "E", "fields": []}})",
        R"({"type": "record", "name": "R", "fields": [{"name": "r", "type": "R"}]})"}) {
    EXPECT_THAT(decode_avro(schema, huge_count), HasSubstr("claims over")) << schema;
  }
  EXPECT_THAT(decode_avro(R"(["bytes"])", encode_long(0) + huge_count), HasSubstr("not match"));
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

TEST_F(BinaryFormatTest, AvroSchemaNeedsOnlyWhatDecodingUses) {
  EXPECT_EQ(decode_avro(R"({"type": "error", "name": "E-1", "doc": "\ud800", "fields": [
      {"name": "gebühr", "default": "\u0000", "type": [{"type": "bytes", "scale": 2,
        "logicalType": "decimal", "connect.default": "\u0000"}, "null"]},
      {"name": "limit", "type": "int", "default": 100000000000000000000}]})",
                        encode_long(0) + encode_text("\x04\xe2") + encode_long(7)),
            R"({"gebühr":12.5,"limit":7})");
  EXPECT_EQ(decode_avro(R"({"type": "record", "name": "a.R", "fields": [
      {"name": "x", "type": {"type": "enum", "name": "E", "namespace": "", "symbols": ["S"]}},
      {"name": "y", "type": "E"}, {"name": "z", "type": {"type": ".E"}}]})",
                        "\0\0\0"s),
            R"({"x":"S","y":"S","z":"S"})");
}

TEST_F(BinaryFormatTest, AvroReferencesMayDefineOneTypeTwice) {
  const auto decode_with_sizes = [&](int first_size, int second_size) {
    for (const auto& [name, size] : {std::pair("A", first_size), std::pair("B", second_size)}) {
      register_schema(fmt::format("/subjects/{}/versions/1?deleted=true", name), "AVRO",
                      fmt::format(R"({{"type": "fixed", "name": "F", "size": {}}})", size));
    }
    return decode_avro(R"("F")", "abc",
                       R"([{"name": "A", "subject": "A", "version": 1},
                           {"name": "B", "subject": "B", "version": 1}])");
  };
  EXPECT_EQ(decode_with_sizes(3, 3), R"("YWJj")");
  EXPECT_THAT(decode_with_sizes(2, 3), MatchesRegex("unskippable.*two different definitions"));
}

TEST_F(BinaryFormatTest, AvroBytesAtTheRootHaveNoLength) {
  rules_.has_bytes_length = false;
  EXPECT_EQ(decode_avro(R"("bytes")", "\2a"), R"("AmE=")");
  EXPECT_EQ(decode_avro(R"({"type": "bytes"})", ""), R"("")");
  EXPECT_EQ(decode_avro(R"(["bytes"])", "\0\2a"s), R"("YQ==")");
}

TEST_F(BinaryFormatTest, AmbiguousLengthOfAvroBytesNeedsARule) {
  const char* schema = R"({"type": "bytes", "logicalType": "decimal", "scale": 0})";
  const std::string unscaled = "\x12\x67";
  EXPECT_THAT(decode_avro(schema, encode_text(unscaled)),
              MatchesRegex("unskippable.*avro_bytes_length.*"));
  EXPECT_EQ(decode_avro(schema, unscaled), "4711");
  rules_.has_bytes_length = true;
  EXPECT_EQ(decode_avro(schema, encode_text(unscaled)), "4711");
  EXPECT_THAT(decode_avro(schema, unscaled), MatchesRegex("invalid.*does not match.*"));
  rules_.has_bytes_length = false;
  const PrecisionScope scope(ValuePrecision::kLegacy);
  EXPECT_EQ(decode_avro(schema, unscaled), "4711");
  EXPECT_EQ(decode_avro(schema, encode_text(unscaled)), "266855");
}

TEST_F(BinaryFormatTest, AvroValuesAreExactOrRefused) {
  // The count -2 precedes the size of its block.
  EXPECT_EQ(decode_avro(R"({"type": "map", "values": "int"})",
                        encode_long(-2) + encode_long(8) + encode_text("k") + encode_long(1) +
                            encode_text("k\0x"s) + encode_long(2) + encode_long(0)),
            R"({"k":1,"k\u0000x":2})");
  EXPECT_THAT(decode_avro(R"("int")", encode_long(INT64_MAX)), HasSubstr("does not match"));
  EXPECT_THAT(decode_avro(R"("boolean")", "\2"), HasSubstr("does not match"));
  const auto decode_decimal = [&](std::string_view attributes, const std::string& bytes) {
    return decode_avro(fmt::format(R"({{"type": "bytes", {}}})", attributes), bytes);
  };
  EXPECT_EQ(decode_decimal(R"("logicalType": "decimal")", "\x04\xe2"), "1250");
  EXPECT_EQ(decode_decimal(R"("logicalType": "decimal", "scale": "2")", "\x04\xe2"), "12.5");
  EXPECT_EQ(decode_decimal(R"("connect.name": "org.apache.kafka.connect.data.Decimal",
                              "connect.parameters": {"scale": "2"})",
                           "\x04\xe2"),
            "12.5");
  EXPECT_EQ(decode_decimal(R"("logicalType": "big-decimal")", encode_text("\x04\xe2") + "\4"),
            "12.5");
  for (const char* scale : {"2.5", "null", R"("two")"}) {
    EXPECT_THAT(decode_decimal(R"("logicalType": "decimal", "scale": )"s + scale, "\1"),
                MatchesRegex("unskippable.*scale.*"));
  }
}

TEST_F(BinaryFormatTest, LegacyPrecisionKeepsTheEarlierReadings) {
  const PrecisionScope scope(ValuePrecision::kLegacy);
  EXPECT_EQ(decode_avro(R"("bytes")", encode_text("a")), R"("YQ==")");
  EXPECT_THAT(decode_avro(R"("bytes")", "a"), MatchesRegex("unskippable.*avro_bytes_length.*"));
  const auto decode_decimal = [&](std::string_view attributes) {
    return decode_avro(fmt::format(R"({{"type": "bytes", {}}})", attributes),
                       encode_text("\x04\xe2"));
  };
  EXPECT_EQ(decode_decimal(R"("logicalType": "decimal", "scale": 2)"), "12.5");
  EXPECT_EQ(decode_decimal(R"("logicalType": "big-decimal")"), R"("BOI=")");
  EXPECT_EQ(decode_decimal(R"("connect.name": "org.apache.kafka.connect.data.Decimal")"),
            R"("BOI=")");
  EXPECT_THAT(decode_decimal(R"("logicalType": "decimal", "scale": "2")"),
              MatchesRegex("unskippable.*legacy_ids.*"));
  EXPECT_EQ(decode_protobuf(R"(syntax = "proto3"; import "confluent/meta.proto";
      message Value { VariableScaleDecimal b = 2;
        int64 c = 3 [(confluent.field_meta).params = {key: "connect.name", value: "io.debezium.time.Date"}];
        message VariableScaleDecimal { int32 scale = 1; bytes value = 2; } })",
                            "\0"s + encode_field(2, encode_field(1, 2)) + encode_field(3, 31)),
            R"({"b":{"scale":2,"value":""},"c":31})");
}

TEST_F(BinaryFormatTest, TimestampsKeepTheirDigitsBelowAMillisecond) {
  const auto get_extra_nanoseconds = [&](MessageFormat format, std::string_view type,
                                         std::string_view schema, const std::string& payload) {
    register_schema(fmt::format("/schemas/ids/{}", ++id_), type, schema);
    get_or_throw(registry_.load_schema(id_));
    const Value value =
        decoder_.decode_value("\0\0\0\0"s + static_cast<char>(id_) + payload, format, projection_);
    return value.find_entry("t")->get_extra_nanoseconds();
  };
  EXPECT_EQ(get_extra_nanoseconds(MessageFormat::kAvro, "AVRO",
                                  R"({"type": "record", "name": "R", "fields":
      [{"name": "t", "type": {"type": "long", "logicalType": "timestamp-micros"}}]})",
                                  encode_long(-1200)),
            800'000);
  EXPECT_EQ(get_extra_nanoseconds(MessageFormat::kProtobuf, "PROTOBUF",
                                  R"(import "google/protobuf/timestamp.proto";
      message P { optional google.protobuf.Timestamp t = 1; })",
                                  "\0"s + encode_field(1, encode_field(2, 5'000'007))),
            7);
}

TEST_F(BinaryFormatTest, UncompilableSchemaIsNotSkipped) {
  EXPECT_THAT(decode_avro(R"("x.Card")", ""), MatchesRegex("unskippable.*x.Card.*not defined"));
  for (const char* schema : {"", "{", R"("int", "int")", "7", R"({"type": "array"})"})
    EXPECT_THAT(decode_avro(schema, ""), MatchesRegex("unskippable.*malformed.*")) << schema;
  EXPECT_THAT(decode_avro(std::string(100'000, '[') + std::string(100'000, ']'), ""),
              MatchesRegex("unskippable.*"));
  EXPECT_THAT(decode_protobuf("// Cards\nedition = \"2023\"; message P {}", "\0"s),
              MatchesRegex("unskippable.*uses editions.*"));
  EXPECT_THAT(decode_protobuf("message {", "\0"s), MatchesRegex("unskippable.*"));
}

TEST_F(BinaryFormatTest, NoProtobufSchemaEndsTheProcess) {
  EXPECT_THAT(decode_protobuf(R"(syntax = "proto3"; package google.type;
      message Date { Date year = 1; int32 month = 2; int32 day = 3; })",
                              "\0"s),
              MatchesRegex("unskippable.*lacks the int32 field year"));
  EXPECT_EQ(decode_protobuf(R"(syntax = "proto2"; message P { optional P p = 1 [weak = true]; })",
                            "\0"s + encode_field(1, "")),
            R"({"p":{"p":null}})");
  const auto decode_chain = [&](int type_count) {
    std::string schema = R"(syntax = "proto3"; message M0 { M1 m = 1; })";
    for (int index = 1; index < type_count; ++index)
      schema += fmt::format("message M{}{{M{} m=1;}}", index, (index + 1) % type_count);
    return decode_protobuf(schema, "\0"s);
  };
  EXPECT_EQ(decode_chain(8192), R"({"m":null})");
  EXPECT_THAT(decode_chain(100'000), HasSubstr("over 8192 message types"));
  std::string package = "a";
  for (int depth = 0; depth < 100'000; ++depth) package += ".a";
  EXPECT_THAT(decode_protobuf(fmt::format("package {}; message P {{}}", package), "\0"s),
              MatchesRegex("unskippable.*"));
}

TEST_F(BinaryFormatTest, ProtobufIndexesCountTheDeclaredMessages) {
  rules_.counts_map_entries = false;
  const std::string indexes = encode_long(2) + encode_long(0) + encode_long(1);
  EXPECT_EQ(decode_protobuf(R"(syntax = "proto3"; message P { map<string, int32> tags = 1;
      message A { int32 a = 1; } message B { int32 b = 1; } })",
                            indexes),
            R"({"b":0})");
  // The registry prints the descriptor of a generated class so.
  EXPECT_EQ(decode_protobuf(R"(syntax = "proto3"; message P { repeated .P.TagsEntry tags = 1;
      message TagsEntry { option map_entry = true; string key = 1; int32 value = 2; }
      message A { P p = 1; } message B { int32 b = 1; } })",
                            indexes + encode_field(1, encode_field(1, encode_field(1, "k")))),
            R"({"p":{"tags":{"k":0}}})");
}

TEST_F(BinaryFormatTest, AmbiguousProtobufIndexesNeedARule) {
  const auto decode_nested = [&](int index) {
    return decode_protobuf(R"(syntax = "proto3"; message P { map<string, int32> tags = 1;
        message A { int32 a = 1; } message B { int32 b = 1; } })",
                           encode_long(2) + encode_long(0) + encode_long(index));
  };
  EXPECT_THAT(decode_nested(1), MatchesRegex("unskippable.*P.A.*P.B.*protobuf_counts_maps.*"));
  // Only one counting selects a message.
  EXPECT_EQ(decode_nested(0), R"({"a":0})");
  EXPECT_EQ(decode_nested(2), R"({"b":0})");
  EXPECT_THAT(decode_nested(3), MatchesRegex("invalid.*select no type.*"));
  rules_.counts_map_entries = true;
  EXPECT_EQ(decode_nested(1), R"({"a":0})");
  rules_ = {};
  const PrecisionScope scope(ValuePrecision::kLegacy);
  EXPECT_THAT(decode_nested(1), MatchesRegex("unskippable.*protobuf_counts_maps.*"));
  EXPECT_EQ(decode_nested(0), R"({"a":0})");
  EXPECT_EQ(decode_nested(2), R"({"b":0})");
  rules_.counts_map_entries = true;
  EXPECT_EQ(decode_nested(1), R"({"a":0})");
  rules_.counts_map_entries = false;
  EXPECT_EQ(decode_nested(1), R"({"b":0})");
}

TEST_F(BinaryFormatTest, ProtobufFieldNeverLooksUnsetByMistake) {
  const auto decode_field = [&](std::string_view declaration, const std::string& payload) {
    return decode_protobuf(fmt::format(R"(import "google/type/dayofweek.proto";
        import "google/type/latlng.proto"; enum E {{ X = 0; }} message P {{ {} }})",
                                       declaration),
                           "\0"s + payload);
  };
  EXPECT_EQ(decode_field("repeated google.type.DayOfWeek f = 1;", encode_field(1, 3)),
            R"({"f":["WEDNESDAY"]})");
  EXPECT_EQ(decode_field("map<int32, google.type.LatLng> f = 1;", encode_field(1, "")),
            R"({"f":{"0":{"latitude":0.0,"longitude":0.0}}})");
  for (const char* declaration : {"map<int32, x.T> f = 1;", "optional x.T f = 1 [default = A];"})
    EXPECT_THAT(decode_field(declaration, ""), MatchesRegex("unskippable.*lacks the type x.T"));
  EXPECT_THAT(decode_field("optional E f = 1;", encode_field(1, 4)), HasSubstr("has no value 4"));
  EXPECT_THAT(decode_field("map<int32, E> f = 1;", encode_field(1, encode_field(2, 4))),
              HasSubstr("has no value 4"));
  EXPECT_THAT(decode_field("optional string f = 1;", encode_field(1, 4)), HasSubstr("not match"));
  EXPECT_EQ(decode_field("oneof o { int32 f = 1 [default = 5]; }", ""), R"({"f":null})");
}

TEST_F(BinaryFormatTest, ProtobufOfKafkaConnectKeepsItsMeaning) {
  EXPECT_EQ(
      decode_protobuf(R"(syntax = "proto3"; import "google/type/timeofday.proto";
      import "confluent/meta.proto";
      message Value { google.type.TimeOfDay a = 1; VariableScaleDecimal b = 2;
        int64 c = 3 [(confluent.field_meta) = {doc: "d", params: [
          {key: "connect.name", value: "io.debezium.time.MicroTimestamp"}]}];
        int32 id = 4 [(confluent.field_meta).params = {key: "connect.type", value: "int16"}];
        int32 _id = 5; string snapshot = 6 [default = "false"];
        message VariableScaleDecimal { int32 scale = 1; bytes value = 2; } })",
                      "\0"s + encode_field(1, encode_field(1, 9) + encode_field(4, 5'000'000)) +
                          encode_field(2, encode_field(1, 2) + encode_field(2, "\x04\xe2")) +
                          encode_field(3, 1'700'000'000'123'999)),
      R"({"_id":0,"a":"09:00:00.005","b":12.5,"c":"2023-11-14T22:13:20.123Z","id":0,)"
      R"("snapshot":"false"})");
}

TEST_F(BinaryFormatTest, RenamedOptionalFieldIsFoundInEarlierVersions) {
  const auto load_last_version = [&](const std::vector<std::string>& versions,
                                     const FieldNames& names) {
    for (std::size_t index = 0; index < versions.size(); ++index) {
      const std::string text =
          fmt::format(R"(syntax = "proto3"; message P {{ {} }})", versions[index]);
      register_schema(fmt::format("/subjects/s/versions/{}?deleted=true", index + 1), "PROTOBUF",
                      text);
      register_schema(fmt::format("/schemas/ids/{}", ++id_), "PROTOBUF", text);
    }
    responses_[fmt::format("/schemas/ids/{}/versions", id_)] =
        fmt::format(R"([{{"subject": "s", "version": {}}}])", versions.size());
    const Status status = registry_.load_schema(id_, {names, names});
    return status ? "loaded" : status.get_error().message;
  };
  const std::string old_field = "int32 amount = 1;";
  const std::string new_field = "int32 total = 1;";
  const std::string other_field = "int32 note = 2;";
  const auto names_both_fields = MatchesRegex(".*renamed the field .amount.*to .total.*");
  EXPECT_THAT(load_last_version({old_field, new_field}, {"amount"}), names_both_fields);
  EXPECT_THAT(load_last_version({old_field, new_field, new_field + other_field}, {"amount"}),
              names_both_fields);
  EXPECT_EQ(load_last_version({old_field, other_field}, {"amount"}), "loaded");
  EXPECT_EQ(load_last_version({old_field, new_field}, {"amount", "total"}), "loaded");
  EXPECT_EQ(load_last_version({old_field, new_field}, {"other"}), "loaded");
  EXPECT_EQ(load_last_version({old_field + other_field, "int32 note = 1;"}, {"amount"}), "loaded");
  EXPECT_EQ(load_last_version({other_field, old_field + other_field}, {"amount"}), "loaded");
  // This registry does not list the schema's versions.
  register_schema("/schemas/ids/99", "PROTOBUF", "message P { optional int32 total = 1; }");
  EXPECT_TRUE(registry_.load_schema(99, {{"amount"}, {"amount"}}));
}

TEST_F(BinaryFormatTest, SchemasShareTheirReferences) {
  const std::string padding(1'000'000, ' ');
  register_schema("/subjects/a/versions/1?deleted=true", "AVRO",
                  R"({"type": "enum", "name": "E", "symbols": ["X"]})" + padding);
  register_schema("/subjects/p/versions/1?deleted=true", "PROTOBUF",
                  "message C { optional int32 a = 1; }" + padding);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(decode_avro(R"("E")", "\0"s, R"([{"name": "E", "subject": "a", "version": 1}])"),
              R"("X")");
    EXPECT_EQ(decode_protobuf(R"(import "c.proto"; message P { optional C c = 1; })",
                              "\0"s + encode_field(1, ""),
                              R"([{"name": "c.proto", "subject": "p", "version": 1}])"),
              R"({"c":{"a":null}})");
  }
  registry_.evict_schemas();
  for (std::uint32_t id = 1; id <= id_; ++id) EXPECT_NE(registry_.find_schema(id), nullptr);
}

// As the threads of a ConverterPool do. No thread has used the schema before the others start.
TEST_F(BinaryFormatTest, ThreadsShareCompiledSchemas) {
  register_schema("/subjects/p/versions/1?deleted=true", "PROTOBUF",
                  "message C { map<string, int32> m = 1; optional string s = 2 [default = 'd']; }");
  register_schema("/schemas/ids/1", "PROTOBUF",
                  R"(import "c.proto"; import "google/protobuf/timestamp.proto"; enum E { X = 0; }
      message P { optional C c = 1; optional google.protobuf.Timestamp t = 2; repeated E e = 3; map<int32, C> m = 4; })",
                  R"([{"name": "c.proto", "subject": "p", "version": 1}])");
  ASSERT_TRUE(registry_.load_schema(1));
  const std::string message = "\0\0\0\0\1\0"s +
                              encode_field(1, encode_field(1, encode_field(1, "k"))) +
                              encode_field(2, "") + encode_field(3, 0) + encode_field(4, "");
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      MessageDecoder decoder(&registry_);
      for (int index = 0; index < 200; ++index) {
        ASSERT_EQ(
            format_json(decoder.decode_value(message, MessageFormat::kProtobuf,
                                             MessageProjection::get_whole())),
            R"({"c":{"m":{"k":0},"s":"d"},"e":["X"],"m":{"0":{"m":{},"s":"d"}},"t":"1970-01-01T00:00:00.000Z"})");
      }
    });
  }
}

TEST_F(BinaryFormatTest, FullCacheEvictsOnlyItsExcess) {
  constexpr std::uint32_t kSchemaCount = 17;
  for (std::uint32_t id = 1; id <= kSchemaCount; ++id) {
    register_schema(fmt::format("/schemas/ids/{}", id), "AVRO",
                    R"("int")" + std::string(1'000'000, ' '));
    ASSERT_TRUE(registry_.load_schema(id));
  }
  registry_.evict_schemas();
  std::uint32_t loaded_count = 0;
  for (std::uint32_t id = 1; id <= kSchemaCount; ++id)
    loaded_count += registry_.find_schema(id) != nullptr ? 1 : 0;
  EXPECT_EQ(loaded_count, kSchemaCount - 1);
}

TEST_F(BinaryFormatTest, PermanentRegistryErrorIsNoOutage) {
  EXPECT_EQ(registry_.load_schema(1U << 31).get_error().code, ErrorCode::kNotFound);
  register_schema("/schemas/ids/1", "AVRO", std::string(5 << 20, ' '));
  EXPECT_EQ(registry_.load_schema(1).get_error().code, ErrorCode::kNotFound);
  SchemaRegistry registry([](const std::string& path) -> Result<RegistryResponse> {
    if (path.starts_with("/subjects")) return RegistryResponse{404, R"({"error_code": 40402})"};
    return RegistryResponse{
        200, R"({"schema": "", "references": [{"name": "A", "subject": "A", "version": 1}]})"};
  });
  EXPECT_EQ(registry.load_schema(1).get_error().code, ErrorCode::kNotFound);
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

TEST_F(MessageMapperTest, EveryFormOfThePlaceholderEndsARead) {
  const std::string text = R"("__debezium_unavailable_value")";
  const std::string codes = fmt::format("[{:d}]", fmt::join(text.substr(1, text.size() - 2), ","));
  const std::string map = fmt::format("{{{0}:{0}}}", text);
  for (const std::string& form :
       {codes, map, format_json(Value::make_string(map)), "[" + text + "]",
        R"(["b68a35a7-17ad-35b3-af2a-ae46edb4545a"])"s,
        quote_text(absl::BytesToHexString("__debezium_unavailable_value")),
        fmt::format(R"([{{"key":{0},"value":{0}}}])", text)}) {
    const std::string json = fmt::format(R"({{"after": {{"f": {}}}}})", form);
    for (const char* expression : {"toString(size(value.after.f))", "toString(value.after.f[1])",
                                   "coalesce(optional(value.after.f.color), null)"}) {
      EXPECT_EQ(evaluate_text(expression, {.value = json}), "omitted") << json << expression;
    }
  }
  options_ = {.value_format = MessageFormat::kJson, .value_rules = {.is_debezium = true}};
  const std::string dates = fmt::format(
      R"({{"schema": {{"items": {{"name": "io.debezium.time.Date"}}}}, "payload": {}}})", codes);
  EXPECT_EQ(evaluate_text("toString(value.payload[0])", {.value = dates}), "omitted");
}

TEST_F(MessageMapperTest, PlaceholderIsPlainTextOutsideDebezium) {
  const std::string text = R"("__debezium_unavailable_value")";
  const std::string json = fmt::format(R"({{"note": {0}, "after": {{"note": {0}}}}})", text);
  EXPECT_EQ(evaluate_text("value.after.note", {.value = json}), "omitted");
  options_.value_rules.is_debezium = false;
  EXPECT_EQ(evaluate_text("value.note", {.value = json}), text);
  EXPECT_EQ(test_condition("value.note STARTS WITH '__'", {.value = json}), "matched");
  EXPECT_EQ(evaluate_text("value.after.note", {.value = json}), text);
}

TEST_F(MessageMapperTest, PlaceholderWithoutAnEnvelopeNeedsARule) {
  const auto mapper = get_or_throw(MessageMapper::compile_mapping(
      R"([{"op":"upsert_node","label":"Account","id":1,"props":{"email":"value.note"}}])", catalog_,
      options_));
  const auto map_value = [&](std::string_view json) {
    return mapper->map_message({.value = json}, catalog_->schema, nullptr);
  };
  EXPECT_TRUE(map_value(R"({"note": "a", "unread": "__debezium_unavailable_value"})"));
  const Result<EventBatch> batch = map_value(R"({"note": "__debezium_unavailable_value"})");
  ASSERT_FALSE(batch);
  EXPECT_EQ(batch.get_error().code, kUnskippableCode);
  EXPECT_THAT(batch.get_error().message, HasSubstr(R"(set "debezium" to true)"));
}

TEST_F(MessageMapperTest, PlaceholderOfAnUnchangedValueIsNeverStored) {
  options_.value_rules.is_debezium = true;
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
