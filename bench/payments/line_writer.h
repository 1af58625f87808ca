// Builds one line of JSON on the stack, which avoids std::string's capacity checks.
#pragma once

#include <array>
#include <charconv>
#include <cstring>
#include <string_view>

#include "bench/payments/event.h"

namespace epochgraph::bench {

class LineWriter {
 public:
  LineWriter& write_text(std::string_view text) {
    std::memcpy(buffer_.data() + size_, text.data(), text.size());
    size_ += text.size();
    return *this;
  }

  template <typename Integer>
  LineWriter& write_integer(Integer value) {
    size_ = std::to_chars(buffer_.data() + size_, buffer_.end(), value).ptr - buffer_.data();
    return *this;
  }

  LineWriter& write_value(std::string_view text, bool is_string) {
    return is_string ? write_text("\"").write_text(text).write_text("\"") : write_text(text);
  }

  LineWriter& write_node(Element label, std::uint32_t index) {
    const NodeId id(label, index);
    write_text(R"("label":")").write_text(get_element_type(label).name).write_text(R"(","id":)");
    return write_value(id.get_text(), id.is_string());
  }

  LineWriter& begin_property(std::string_view name) {
    has_properties_ ? write_text(",\"") : write_text(R"(,"props":{")");
    has_properties_ = true;
    return write_text(name).write_text("\":");
  }

  std::string_view finish_line() {
    write_text(has_properties_ ? "}}\n" : "}\n");
    return {buffer_.data(), size_};
  }

 private:
  std::array<char, 512> buffer_;  // The longest line has under 450 bytes.
  std::size_t size_ = 0;
  bool has_properties_ = false;
};

}  // namespace epochgraph::bench
