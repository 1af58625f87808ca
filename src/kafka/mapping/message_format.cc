#include "kafka/mapping/message_format.h"

#include "base/result.h"
#include "base/text.h"

namespace epochgraph {

MessageFormat parse_message_format(std::string_view field_name, std::string_view text) {
  for (const MessageFormat format : {MessageFormat::kJson, MessageFormat::kText}) {
    if (text == get_format_name(format)) return format;
  }
  throw_error(ErrorCode::kInvalidRequest, R"("{}" must be "json" or "text", not {})", field_name,
              quote_text(text));
}

std::string_view get_format_name(MessageFormat format) {
  if (format == MessageFormat::kUndeclared) return "";
  return format == MessageFormat::kJson ? "json" : "text";
}

std::string_view strip_registry_prefix(std::string_view bytes) {
  constexpr std::size_t kPrefixBytes = 5;
  return bytes.size() > kPrefixBytes && bytes[0] == '\0' ? bytes.substr(kPrefixBytes) : bytes;
}

}  // namespace epochgraph
