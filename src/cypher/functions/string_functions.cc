// Functions of strings. Offsets and lengths count characters, not bytes.
#include <absl/container/flat_hash_set.h>

#include "cypher/functions/function_tables.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

using enum ValueType;

std::uint64_t get_character_count(const Value& argument, std::string_view description) {
  if (argument.get_int() < 0) {
    throw_error(ErrorCode::kEvaluationError, "{} must not be negative, but is {}", description,
                argument.get_int());
  }
  return argument.get_int();
}

template <std::string (*convert)(std::string_view)>
Value convert_case(FunctionArguments arguments, const FunctionContext&) {
  return Value::make_string(convert(arguments[0].get_string()));
}

// As Java's Character.isWhitespace.
bool is_breaking_whitespace(std::int32_t code_point) {
  return is_whitespace(code_point) && code_point != 0xa0 && code_point != 0x2007 &&
         code_point != 0x202f;
}

// Removes whitespace, or the characters of the second argument.
template <bool kTrimsStart, bool kTrimsEnd>
Value trim_string(FunctionArguments arguments, const FunctionContext&) {
  absl::flat_hash_set<std::int32_t> trimmed_characters;
  for (std::string_view rest = arguments.size() > 1 ? arguments[1].get_string() : "";
       !rest.empty();) {
    const Character character = decode_character(rest);
    trimmed_characters.insert(character.code_point);
    rest.remove_prefix(character.byte_count);
  }
  const std::string_view text = arguments[0].get_string();
  std::size_t start = text.size();
  std::size_t end = 0;
  for (std::size_t offset = 0; offset < text.size();) {
    const Character character = decode_character(text.substr(offset));
    const bool is_trimmed = arguments.size() > 1 ? trimmed_characters.contains(character.code_point)
                                                 : is_breaking_whitespace(character.code_point);
    if (!is_trimmed) {
      start = std::min(start, offset);
      end = offset + character.byte_count;
    }
    offset += character.byte_count;
  }
  if (!kTrimsStart) start = 0;
  if (!kTrimsEnd) end = text.size();
  return Value::make_string(start < end ? text.substr(start, end - start) : "");
}

Value get_prefix(FunctionArguments arguments, const FunctionContext&) {
  const std::string_view text = arguments[0].get_string();
  const std::uint64_t length = get_character_count(arguments[1], "the length of left()");
  return Value::make_string(text.substr(0, find_character_offset(text, length)));
}

Value get_suffix(FunctionArguments arguments, const FunctionContext&) {
  const std::string_view text = arguments[0].get_string();
  const std::uint64_t length = get_character_count(arguments[1], "the length of right()");
  const std::uint64_t total = count_characters(text);
  return Value::make_string(
      text.substr(find_character_offset(text, total - std::min(total, length))));
}

Value get_substring(FunctionArguments arguments, const FunctionContext&) {
  std::string_view text = arguments[0].get_string();
  text.remove_prefix(
      find_character_offset(text, get_character_count(arguments[1], "the start of substring()")));
  if (arguments.size() > 2) {
    const std::uint64_t length = get_character_count(arguments[2], "the length of substring()");
    text = text.substr(0, find_character_offset(text, length));
  }
  return Value::make_string(text);
}

// Calls `visit` for each part of `text`. An empty delimiter separates characters.
template <typename Visitor>
void visit_parts(std::string_view text, std::string_view delimiter, Visitor visit) {
  while (!text.empty()) {
    const std::size_t end =
        delimiter.empty() ? decode_character(text).byte_count : find_substring(text, delimiter);
    if (end >= text.size()) break;
    visit(text.substr(0, end));
    text.remove_prefix(end + delimiter.size());
  }
  visit(text);
}

std::size_t count_parts(std::string_view text, std::string_view delimiter) {
  std::size_t part_count = 0;
  visit_parts(text, delimiter, [&](std::string_view /*part*/) { ++part_count; });
  return part_count;
}

Value replace_substrings(FunctionArguments arguments, const FunctionContext& context) {
  const std::string_view text = arguments[0].get_string();
  const std::string_view pattern = arguments[1].get_string();
  const std::string_view replacement = arguments[2].get_string();
  // An empty pattern also matches at both ends.
  const std::string_view margin = pattern.empty() ? replacement : "";
  const std::size_t match_count = count_parts(text, pattern) - 1;
  const std::size_t byte_count = text.size() - match_count * pattern.size() +
                                 match_count * replacement.size() + 2 * margin.size();
  context.check_result_size("replace()", byte_count);
  std::string output;
  output.reserve(byte_count);
  std::string_view separator = margin;
  visit_parts(text, pattern, [&](std::string_view part) {
    output.append(separator).append(part);
    separator = replacement;
  });
  return Value::make_string(text.empty() ? output : output.append(margin));
}

// At each offset, the first matching delimiter counts. With an empty one, the parts are the
// characters outside the others.
Value split_at_any(std::string_view text, std::span<const Value> delimiter_values,
                   const FunctionContext& context) {
  constexpr std::size_t kMaxDelimiterBytes = 256;
  std::vector<std::string_view> delimiters;
  std::size_t delimiter_bytes = 0;
  for (const Value& delimiter : delimiter_values) {
    if (delimiter.is_null()) return {};
    if (!delimiter.is_string()) {
      throw_error(ErrorCode::kEvaluationError,
                  "type error: a delimiter of split() must be STRING, but is {}",
                  get_type_name(delimiter.get_type()));
    }
    if (!delimiter.get_string().empty()) delimiters.push_back(delimiter.get_string());
    delimiter_bytes += delimiter.get_string().size();
  }
  if (delimiter_bytes > kMaxDelimiterBytes) {
    throw_error(ErrorCode::kLimitExceeded,
                "the list of delimiters of split() has {} bytes, above the limit of {}",
                delimiter_bytes, kMaxDelimiterBytes);
  }
  context.check_loop_time(text.size() * delimiters.size());
  const bool separates_characters = !text.empty() && delimiters.size() < delimiter_values.size();
  std::vector<Value> parts;
  const auto add_part = [&](std::string_view part) {
    if (parts.size() == parts.capacity())
      context.check_result_size("split()", parts.size() * sizeof(Value));
    if (!part.empty() || !separates_characters) parts.push_back(Value::make_string(part));
  };
  const auto add_segment = [&](std::string_view segment) {
    separates_characters ? visit_parts(segment, "", add_part) : add_part(segment);
  };
  std::size_t start = 0;
  for (std::size_t offset = 0; offset < text.size();) {
    const auto match = std::ranges::find_if(delimiters, [&](std::string_view delimiter) {
      return text.substr(offset).starts_with(delimiter);
    });
    if (match == delimiters.end()) {
      ++offset;
      continue;
    }
    add_segment(text.substr(start, offset - start));
    start = offset += match->size();
  }
  add_segment(text.substr(start));
  return Value::make_list(std::move(parts));
}

Value split_string(FunctionArguments arguments, const FunctionContext& context) {
  const std::string_view text = arguments[0].get_string();
  if (arguments[1].is_list()) return split_at_any(text, arguments[1].get_elements(), context);
  const std::string_view delimiter = arguments[1].get_string();
  const std::size_t part_count = count_parts(text, delimiter);
  context.check_result_size("split()", part_count * sizeof(Value));
  std::vector<Value> parts;
  parts.reserve(part_count);
  visit_parts(text, delimiter,
              [&](std::string_view part) { parts.push_back(Value::make_string(part)); });
  return Value::make_list(std::move(parts));
}

}  // namespace

std::vector<FunctionDefinition> list_string_functions() {
  return {
      {"toLower", {kString}, kString, convert_case<convert_to_lower_case>},
      {"lower", {kString}, kString, convert_case<convert_to_lower_case>},
      {"toUpper", {kString}, kString, convert_case<convert_to_upper_case>},
      {"upper", {kString}, kString, convert_case<convert_to_upper_case>},
      {"trim", {kString}, kString, trim_string<true, true>},
      {"btrim", {kString, kString}, kString, trim_string<true, true>, 1},
      {"ltrim", {kString, kString}, kString, trim_string<true, false>, 1},
      {"rtrim", {kString, kString}, kString, trim_string<false, true>, 1},
      {"left", {kString, kInt}, kString, get_prefix},
      {"right", {kString, kInt}, kString, get_suffix},
      {"substring", {kString, kInt, kInt}, kString, get_substring, 1},
      {"replace", {kString, kString, kString}, kString, replace_substrings},
      {"split", {kString, kString | kList}, kList, split_string},
  };
}

}  // namespace epochgraph
