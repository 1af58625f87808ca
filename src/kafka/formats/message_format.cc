#include "kafka/formats/message_format.h"

#include <algorithm>
#include <array>

#include "base/result.h"
#include "base/text.h"

namespace epochgraph {
namespace {

// By MessageFormat.
constexpr auto kFormatNames =
    std::to_array<std::string_view>({"", "json", "text", "avro", "protobuf"});
constexpr std::size_t kPrefixBytes = 5;

}  // namespace

MessageFormat parse_message_format(std::string_view field_name, std::string_view text) {
  const auto name = std::ranges::find(kFormatNames, text);
  if (name != kFormatNames.end() && !text.empty())
    return static_cast<MessageFormat>(name - kFormatNames.begin());
  throw_error(ErrorCode::kInvalidRequest,
              R"("{}" must be "json", "text", "avro" or "protobuf", not {})", field_name,
              quote_text(text));
}

std::string_view get_format_name(MessageFormat format) {
  return kFormatNames.at(static_cast<std::size_t>(format));
}

std::string_view strip_registry_prefix(std::string_view bytes) {
  return bytes.size() > kPrefixBytes && bytes[0] == '\0' ? bytes.substr(kPrefixBytes) : bytes;
}

std::optional<std::uint32_t> take_schema_id(std::string_view& bytes) {
  if (bytes.size() < kPrefixBytes || bytes[0] != '\0') return std::nullopt;
  std::uint32_t id = 0;
  for (const unsigned char byte : bytes.substr(1, sizeof(id))) id = id << 8 | byte;
  bytes.remove_prefix(kPrefixBytes);
  return id;
}

}  // namespace epochgraph
