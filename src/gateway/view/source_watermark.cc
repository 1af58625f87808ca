#include "gateway/view/source_watermark.h"

#include <charconv>

namespace epochgraph {
namespace {

constexpr std::string_view kWatermarkPrefix = "source/watermark/";
constexpr std::size_t kMaxPartitionDigits = 6;

}  // namespace

std::string make_lease_key(std::string_view source) {
  return fmt::format("{}{}", kSourceLeasePrefix, source);
}

std::string make_watermark_key(std::string_view source) {
  return fmt::format("{}{}", kWatermarkPrefix, source);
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

std::shared_ptr<const OldestWatermark> find_oldest_watermark(const MetadataTable& metadata) {
  std::optional<OldestWatermark> oldest;
  for (const auto& [key, value] : metadata.find_entries(kWatermarkPrefix)) {
    const Result<SourceWatermark> decoded = decode_source_record<SourceWatermark>(value);
    const SourceWatermark watermark = decoded ? *decoded : SourceWatermark();
    if (!oldest || watermark < oldest->watermark)
      oldest = {key.substr(kWatermarkPrefix.size()), watermark};
  }
  return oldest ? std::make_shared<OldestWatermark>(*std::move(oldest)) : nullptr;
}

// A probe that confirmed an earlier epoch was sent before `watermark` was committed.
std::optional<std::int64_t> compute_watermark_age_ms(SourceWatermark watermark,
                                                     const FreshnessTracker& freshness,
                                                     MonotonicTime now) {
  return watermark == Epoch() ? std::nullopt : freshness.compute_age_ms(watermark - 1, now);
}

}  // namespace epochgraph
