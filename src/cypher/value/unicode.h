// UTF-8 helpers. A character is a code point; a byte that is not valid UTF-8 counts as one too.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace epochgraph {

struct Character {
  std::int32_t code_point = -1;  // -1 for an invalid byte.
  std::size_t byte_count = 1;
};

// The first character of `text`, which is not empty.
Character decode_character(std::string_view text);
void append_character(std::string& output, std::int32_t code_point);
std::size_t count_characters(std::string_view text);
// The byte offset after `character_count` characters, or text.size() if there are fewer.
std::size_t find_character_offset(std::string_view text, std::uint64_t character_count);

bool is_whitespace(std::int32_t code_point);
bool is_identifier_start(std::int32_t code_point);
bool is_identifier_part(std::int32_t code_point);

std::string convert_to_lower_case(std::string_view text);
std::string convert_to_upper_case(std::string_view text);
// ASCII only, for keywords and the names of functions and fields.
bool are_equal_ignoring_case(std::string_view left, std::string_view right);

// Like text.find(pattern, start), in linear time for every input.
std::size_t find_substring(std::string_view text, std::string_view pattern, std::size_t start = 0);

}  // namespace epochgraph
