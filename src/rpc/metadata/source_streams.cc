#include "rpc/metadata/source_streams.h"

#include <fmt/format.h>

#include <charconv>

namespace epochgraph {
namespace {

constexpr std::size_t kMaxPartitionDigits = 6;

}  // namespace

std::string make_lease_key(std::string_view source) {
  return fmt::format("{}{}", kSourceLeasePrefix, source);
}

std::string make_topic_key(std::string_view source) {
  return fmt::format("{}{}", kSourceTopicPrefix, source);
}

std::optional<SourceStream> parse_source_stream(std::string_view stream) {
  const std::size_t separator = stream.rfind('/');
  if (separator == std::string_view::npos) return std::nullopt;
  const std::string_view digits = stream.substr(separator + 1);
  SourceStream result{stream.substr(0, separator)};
  std::from_chars(digits.begin(), digits.end(), result.partition);
  if (digits.size() > kMaxPartitionDigits || digits != std::to_string(result.partition))
    return std::nullopt;
  return result;
}

}  // namespace epochgraph
