#include "model/json_fields.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <optional>

namespace epochgraph {
namespace {

namespace ondemand = simdjson::ondemand;
constexpr int kMaxSearchDepth = 64;

// Throws simdjson_error at the first malformed token.
void consume_value(ondemand::value value, int depth) {
  if (depth > kMaxSearchDepth) throw simdjson::simdjson_error(simdjson::DEPTH_ERROR);
  switch (value.type().value()) {
    case ondemand::json_type::array:
      for (const ondemand::value element : value.get_array()) consume_value(element, depth + 1);
      break;
    case ondemand::json_type::object:
      for (ondemand::field field : value.get_object()) consume_value(field.value(), depth + 1);
      break;
    case ondemand::json_type::string:
      value.get_string().value();
      break;
    case ondemand::json_type::number:
      value.get_double().value();
      break;
    case ondemand::json_type::boolean:
      value.get_bool().value();
      break;
    case ondemand::json_type::null:
      break;
  }
}

// Returns the offset of the malformed token, if there is a single one. The DOM parser reports none.
std::optional<std::size_t> find_error_offset(std::string_view json) {
  const simdjson::padded_string padded_json(json);
  ondemand::parser parser;
  ondemand::document document;
  if (parser.iterate(padded_json).get(document) != simdjson::SUCCESS) return std::nullopt;
  try {
    consume_value(document.get_value(), 0);
  } catch (const simdjson::simdjson_error&) {
    // The document now points at the malformed token.
  }
  const char* position = nullptr;
  if (document.current_location().get(position) != simdjson::SUCCESS) return std::nullopt;
  return position - padded_json.data();
}

// simdjson has one message for all of these mistakes. Returns "" for any other.
std::string_view find_common_mistake(std::string_view json, std::size_t offset) {
  const std::size_t last_offset = json.substr(0, offset).find_last_not_of(" \t\r\n");
  const char previous = last_offset == json.npos ? '\0' : json[last_offset];
  const auto starts_with = [&](const auto&... prefixes) {
    return (json.substr(offset).starts_with(prefixes) || ...);
  };
  if (starts_with("NaN", "Infinity", "-Infinity")) return "JSON has no NaN or Infinity; use null";
  if (starts_with("//", "/*", "#")) return "JSON has no comments";
  if (starts_with("'")) return "a JSON string needs double quotes";
  if (previous == ',' && starts_with("}", "]")) return "a comma precedes the closing bracket";
  if (previous == '}' && starts_with("{")) return "two objects are not separated";
  return {};
}

}  // namespace

std::string describe_json_error(std::string_view json, simdjson::error_code error) {
  if (json.starts_with("\x1f\x8b")) return "malformed JSON: the input is compressed with gzip";
  const std::optional<std::size_t> offset = find_error_offset(json);
  if (!offset) return fmt::format("malformed JSON: {}", simdjson::error_message(error));
  const std::string_view prefix = json.substr(0, *offset);
  const std::string_view mistake = find_common_mistake(json, *offset);
  return fmt::format("malformed JSON near {}: {}",
                     json.find('\n') == json.npos
                         ? fmt::format("byte {}", *offset + 1)
                         : fmt::format("line {}", 1 + std::ranges::count(prefix, '\n')),
                     mistake.empty() ? simdjson::error_message(error) : mistake);
}

std::string mark_wide_integers_as_floats(std::string_view json, std::size_t max_digit_count) {
  std::string output;
  bool is_in_string = false;
  while (!json.empty()) {
    std::size_t size = is_in_string && json[0] == '\\' ? 2 : 1;
    if (json[0] == '"') is_in_string = !is_in_string;
    const bool is_number = !is_in_string && (json[0] == '-' || absl::ascii_isdigit(json[0]));
    if (is_number) size = json.find_first_not_of("+-.eE0123456789");
    const std::string_view token = json.substr(0, size);
    json.remove_prefix(token.size());
    output += token;
    std::int64_t signed_value = 0;
    std::uint64_t unsigned_value = 0;
    if (is_number && token.find_first_of(".eE") == std::string_view::npos &&
        token.find_last_not_of('0') < max_digit_count + (token[0] == '-' ? 1 : 0) &&
        !absl::SimpleAtoi(absl::string_view(token.data(), token.size()), &signed_value) &&
        !absl::SimpleAtoi(absl::string_view(token.data(), token.size()), &unsigned_value)) {
      output += ".0";
    }
  }
  return output;
}

simdjson::dom::element parse_json(simdjson::dom::parser& parser, std::string_view json,
                                  ErrorCode code) {
  json = strip_byte_order_mark(json);
  simdjson::dom::element root;
  if (const simdjson::error_code error = parser.parse(json.data(), json.size()).get(root)) {
    if (error == simdjson::MEMALLOC)
      throw_error(ErrorCode::kThrottled, "no memory is available to parse {} bytes", json.size());
    throw_error(code, "{}", describe_json_error(json, error));
  }
  return root;
}

}  // namespace epochgraph
