// Strict reading of JSON objects. Each function throws an ErrorException with `code`.
#pragma once

#include <simdjson.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "base/text.h"

namespace epochgraph {

// The message for a failed parse of `json`, with the position and the cause where they are known.
// It quotes nothing, because `json` may hold a secret.
std::string describe_json_error(std::string_view json, simdjson::error_code error);

// Appends ".0" to each integer that is outside the 64-bit ranges and has at most `max_digit_count`
// digits before its trailing zeros. simdjson refuses those, although they are valid floats:
// JavaScript writes 1e20 as 100000000000000000000.
std::string mark_wide_integers_as_floats(std::string_view json, std::size_t max_digit_count);

// Skips a byte order mark. The result is valid until `parser` is reused or destroyed.
simdjson::dom::element parse_json(simdjson::dom::parser& parser, std::string_view json,
                                  ErrorCode code);

// The fields of one object, by their index in a list of the allowed names.
template <std::size_t FieldCount>
class JsonFields {
 public:
  using Names = std::array<std::string_view, FieldCount>;

  // Refuses unknown and repeated fields. `names` and `description` outlive this object.
  JsonFields(simdjson::dom::element element, const Names& names, std::string_view description,
             ErrorCode code)
      : names_(names), description_(description), code_(code) {
    simdjson::dom::object object;
    if (element.get(object) != simdjson::SUCCESS) {
      throw_error(code, "{} must be a JSON object", description);
    }
    std::uint32_t seen_mask = 0;
    for (const auto [name, value] : object) {
      std::size_t index = 0;
      while (index < FieldCount && names[index] != name) ++index;
      if (index == FieldCount) {
        throw_error(code, "{} has the unknown field {}", description, quote_text(name));
      }
      if (((seen_mask >> index) & 1) != 0) {
        throw_error(code, "{} repeats the field \"{}\"", description, name);
      }
      seen_mask |= 1U << index;
      if (value.is_null()) continue;
      present_mask_ |= 1U << index;
      values_[index] = value;
    }
  }

  // A field whose value is null counts as absent.
  bool has_field(std::size_t index) const { return ((present_mask_ >> index) & 1) != 0; }
  std::uint32_t get_present_mask() const { return present_mask_; }

  simdjson::dom::element get_field(std::size_t index) const {
    if (!has_field(index)) {
      throw_error(code_, "{} lacks the field \"{}\"", description_, names_[index]);
    }
    return values_[index];
  }

  // `expected` describes T in the error message, as in "a string".
  template <typename T>
  T get_typed_field(std::size_t index, std::string_view expected) const {
    T value{};
    if (get_field(index).get(value) != simdjson::SUCCESS) {
      throw_error(code_, "\"{}\" of {} must be {}", names_[index], description_, expected);
    }
    return value;
  }

  std::string_view get_string(std::size_t index) const {
    return get_typed_field<std::string_view>(index, "a string");
  }
  simdjson::dom::object get_object(std::size_t index) const {
    return get_typed_field<simdjson::dom::object>(index, "an object");
  }
  simdjson::dom::array get_array(std::size_t index) const {
    return get_typed_field<simdjson::dom::array>(index, "an array");
  }

 private:
  const Names& names_;
  std::string_view description_;
  ErrorCode code_;
  std::uint32_t present_mask_ = 0;
  std::array<simdjson::dom::element, FieldCount> values_;
};

}  // namespace epochgraph
