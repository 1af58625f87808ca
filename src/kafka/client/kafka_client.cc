#include "kafka/client/kafka_client.h"

#include <absl/strings/ascii.h>
#include <xxhash.h>

#include <algorithm>

namespace epochgraph {

std::string sanitize_broker_text(std::string_view text) {
  constexpr std::size_t kMaxTextBytes = 512;
  std::string result(text.substr(0, kMaxTextBytes));
  std::ranges::replace_if(
      result, [](unsigned char byte) { return !absl::ascii_isprint(byte); }, '?');
  return result;
}

std::uint64_t compute_fingerprint(TimestampMs timestamp, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), static_cast<std::uint64_t>(timestamp));
}

}  // namespace epochgraph
