#include "kafka/formats/message_decoder.h"

#include <absl/strings/ascii.h>

#include "base/text.h"
#include "kafka/formats/connect_schema.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;

// A registry's prefix, a binary integer and UTF-16 are often valid UTF-8, but have a zero byte.
Value decode_text(std::string_view part_name, std::string_view bytes) {
  if (!simdjson::validate_utf8(bytes)) throw_error(kInvalid, "the {} is not UTF-8", part_name);
  if (bytes.find('\0') != std::string_view::npos) {
    throw_error(kInvalid,
                "the {0} has a zero byte, so it is not text; for JSON behind a schema registry's "
                "prefix, set \"{0}_format\" to \"json\", and otherwise to \"avro\" or \"protobuf\"",
                part_name);
  }
  return Value::make_string(strip_byte_order_mark(bytes));
}

}  // namespace

Value MessageDecoder::decode_json(std::string_view part_name, std::string_view bytes,
                                  MessageFormat format, const MessageProjection& projection) {
  const Result<simdjson::dom::element> json =
      catch_error([&] { return parse_json(parser_, strip_registry_prefix(bytes), kInvalid); });
  if (!json) {
    throw_error(
        kInvalid, "the {}{}: {}", part_name,
        bytes.starts_with('\0') ? R"( (for "avro" or "protobuf", declare that format))" : "",
        json.get_error().message);
  }
  Value value = projection.convert_json(*json);
  return format == MessageFormat::kJson ? apply_connect_schema(*json, value) : value;
}

Value MessageDecoder::decode_binary(std::string_view part_name, std::string_view bytes,
                                    MessageFormat format, const MessageProjection& projection) {
  const std::optional<std::uint32_t> id = take_schema_id(bytes);
  if (!id)
    throw_error(kInvalid, "the {} lacks a schema registry's prefix of a zero byte and an id",
                part_name);
  const CompiledSchema* schema = registry_ != nullptr ? registry_->find_schema(*id) : nullptr;
  GRAPH_CHECK(schema != nullptr, "schema {} was not loaded before its message", *id);
  try {
    if (schema->type != (format == MessageFormat::kAvro ? "AVRO" : "PROTOBUF")) {
      throw_error(kInvalid, R"(its type is {}, but "{}_format" is "{}")", quote_text(schema->type),
                  part_name, get_format_name(format));
    }
    if (!schema->decoder) throw ErrorException(schema->decoder.get_error());
    return (*schema->decoder)->decode_message(bytes, projection, rules_);
  } catch (const ErrorException& exception) {
    const bool is_unskippable = exception.get_error().code == kUnskippableCode;
    throw_error(is_unskippable ? kUnskippableCode : kInvalid, "the {}, of schema {}: {}", part_name,
                *id, exception.what());
  }
}

Value MessageDecoder::decode_headers(const HeaderList& headers,
                                     const MessageProjection& projection) {
  MapBuilder map;
  if (headers.list_headers == nullptr) return std::move(map).build_map();
  for (const auto& [name, value] : headers.list_headers(headers.owner)) {
    if (projection.find_field(name) == nullptr) continue;
    if (value && (!simdjson::validate_utf8(*value) || value->find('\0') != std::string_view::npos))
      throw_error(kInvalid, "the header {} is not UTF-8 text", quote_text(name));
    map.add_entry(name, value ? Value::make_string(*value) : Value());
  }
  return std::move(map).build_map();
}

Value MessageDecoder::decode_key(std::string_view bytes, MessageFormat format,
                                 const MessageProjection& projection) {
  if (needs_registry(format)) return decode_binary("key", bytes, format, projection);
  if (format == MessageFormat::kJson) return decode_json("key", bytes, format, projection);
  if (format == MessageFormat::kText) return decode_text("key", bytes);
  // A key such as 007, 1e5 or true stays text, so that all tokens of a topic have one type. Behind
  // a registry's prefix, a digit may also be an Avro integer of another value.
  const std::string_view text = strip_byte_order_mark(strip_registry_prefix(bytes));
  simdjson::dom::element json;
  if ((text.starts_with('{') || text.starts_with('[') || text.starts_with('"')) &&
      parser_.parse(text.data(), text.size()).get(json) == simdjson::SUCCESS) {
    return projection.convert_json(json);
  }
  Value key = decode_text("key", bytes);
  if (!bytes.empty() && absl::ascii_iscntrl(static_cast<unsigned char>(bytes[0]))) {
    throw_error(kInvalid,
                "the key starts with the control character {:#04x}, as binary formats do; if it is "
                "text, set \"key_format\" to \"text\"",
                static_cast<int>(bytes[0]));
  }
  return key;
}

Value MessageDecoder::decode_value(std::string_view bytes, MessageFormat format,
                                   const MessageProjection& projection) {
  if (needs_registry(format)) return decode_binary("value", bytes, format, projection);
  return format == MessageFormat::kText ? decode_text("value", bytes)
                                        : decode_json("value", bytes, format, projection);
}

}  // namespace epochgraph
