#include "gateway/view/source_watermark.h"

namespace epochgraph {
namespace {

constexpr std::string_view kWatermarkPrefix = "source/watermark/";

}  // namespace

std::string make_watermark_key(std::string_view source) {
  return fmt::format("{}{}", kWatermarkPrefix, source);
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
