// Reading of JSON from a server or from this program's own files.
#pragma once

#include <simdjson.h>

#include <memory>
#include <string>

namespace epochgraph {

using JsonElement = simdjson::dom::element;

// Malformed text, and conversion of a missing or mistyped field, throw simdjson::simdjson_error.
// Ownership: elements and string views are valid while the document lives.
class JsonDocument {
 public:
  explicit JsonDocument(const std::string& text)
      : parser_(std::make_unique<simdjson::dom::parser>()), root_(parser_->parse(text)) {}

  JsonElement get_root() const { return root_; }
  simdjson::simdjson_result<JsonElement> operator[](std::string_view key) const {
    return root_[key];
  }

 private:
  std::unique_ptr<simdjson::dom::parser> parser_;
  JsonElement root_;
};

inline simdjson::dom::array get_array(const simdjson::simdjson_result<JsonElement>& element) {
  return element.get_array().value();
}

// Returns "" for anything other than a string.
inline std::string get_text(const simdjson::simdjson_result<JsonElement>& element) {
  return element.is_string() ? std::string(element.get_string().value()) : std::string();
}

}  // namespace epochgraph
