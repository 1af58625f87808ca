#include "cypher/value/zone_rules.h"

#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <xxhash.h>

#include <memory>
#include <string>

namespace epochgraph {
namespace {

using absl::time_internal::cctz::ZoneInfoSource;

// Abseil loads zones only by name, so a name with this prefix contains the file itself.
constexpr std::string_view kInlinePrefix = "tzif:";

class MemoryZoneSource final : public ZoneInfoSource {
 public:
  explicit MemoryZoneSource(std::string bytes) : bytes_(std::move(bytes)) {}

  std::size_t Read(void* destination, std::size_t byte_count) override {
    const std::size_t copied = bytes_.copy(static_cast<char*>(destination), byte_count, offset_);
    offset_ += copied;
    return copied;
  }
  int Skip(std::size_t byte_count) override {
    if (byte_count > bytes_.size() - offset_) return -1;
    offset_ += byte_count;
    return 0;
  }

 private:
  std::string bytes_;
  std::size_t offset_ = 0;
};

std::unique_ptr<ZoneInfoSource> open_zone_source(
    const std::string& name,
    const std::function<std::unique_ptr<ZoneInfoSource>(const std::string&)>& open_file) {
  if (!name.starts_with(kInlinePrefix)) return open_file(name);
  return std::make_unique<MemoryZoneSource>(name.substr(kInlinePrefix.size()));
}

}  // namespace

std::optional<absl::TimeZone> parse_zone_rules(std::string_view tzif) {
  absl::TimeZone rules;
  if (!absl::LoadTimeZone(std::string(kInlinePrefix).append(tzif), &rules)) return std::nullopt;
  return rules;
}

std::uint64_t compute_zone_digest(std::string_view tzif) {
  return tzif.empty() ? 0 : XXH3_64bits(tzif.data(), tzif.size());
}

}  // namespace epochgraph

// The extension point of zone_info_source.h: this replaces Abseil's weak definition.
absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory = epochgraph::open_zone_source;
