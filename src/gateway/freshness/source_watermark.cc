#include "gateway/freshness/source_watermark.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr std::string_view kWatermarkPrefix = "source/watermark/";

// A record that is absent or malformed has its default value.
template <typename Record>
Record read_record(const MetadataTable& metadata, const std::string& key) {
  Result<Record> record = decode_source_record<Record>(metadata.find_value(key).value_or(""));
  return record ? *std::move(record) : Record();
}

}  // namespace

std::string make_watermark_key(std::string_view source) {
  return fmt::format("{}{}", kWatermarkPrefix, source);
}

std::string make_progress_key(std::string_view source) {
  return fmt::format("source/progress/{}", source);
}

std::shared_ptr<const SourceWatermarks> SourceWatermarks::read_metadata(
    const MetadataTable& metadata, const std::shared_ptr<const SourceWatermarks>& previous) {
  std::vector<Source> sources;
  std::vector<SourceWatermark> watermarks;
  for (const auto& [key, value] : metadata.find_entries(kSourceLeasePrefix)) {
    std::string name = key.substr(kSourceLeasePrefix.size());
    const std::string watermark_key = make_watermark_key(name);
    const bool counts_toward_age = metadata.find_value(watermark_key).has_value();
    watermarks.push_back(
        counts_toward_age
            ? read_record<SourceWatermark>(metadata, watermark_key)
            : read_record<SourceProgress>(metadata, make_progress_key(name)).watermark);
    sources.push_back({std::move(name), counts_toward_age,
                       !read_record<SourceLease>(metadata, key).halt_cause.empty()});
  }
  const bool has_same_sources = previous && *previous->sources_ == sources;
  if (has_same_sources && previous->watermarks_ == watermarks) return previous;
  auto result = std::make_shared<SourceWatermarks>();
  result->sources_ = has_same_sources
                         ? previous->sources_
                         : std::make_shared<const std::vector<Source>>(std::move(sources));
  result->watermarks_ = std::move(watermarks);
  result->oldest_ = result->select_oldest({}, false);
  return result;
}

std::optional<std::size_t> SourceWatermarks::find_index(std::string_view name) const {
  const auto source = std::ranges::lower_bound(*sources_, name, {}, &Source::name);
  if (source == sources_->end() || source->name != name) return std::nullopt;
  return source - sources_->begin();
}

std::optional<OldestWatermark> SourceWatermarks::select_oldest(std::span<const std::string> names,
                                                               bool requires_halt) const {
  std::optional<OldestWatermark> oldest;
  const auto include_source = [&](std::size_t index) {
    const Source& source = (*sources_)[index];
    if ((source.is_halted || !requires_halt) && (!oldest || watermarks_[index] < oldest->watermark))
      oldest = {source.name, watermarks_[index]};
  };
  for (std::size_t index = 0; names.empty() && index < sources_->size(); ++index) {
    if ((*sources_)[index].counts_toward_age) include_source(index);
  }
  for (const std::string& name : names) {
    if (const std::optional<std::size_t> index = find_index(name)) {
      include_source(*index);
    } else if (!requires_halt) {
      return OldestWatermark{name};
    }
  }
  return oldest;
}

std::optional<OldestWatermark> SourceWatermarks::find_oldest(
    std::span<const std::string> names) const {
  return names.empty() ? oldest_ : select_oldest(names, false);
}

std::optional<OldestWatermark> SourceWatermarks::find_oldest_halted(
    std::span<const std::string> names) const {
  return select_oldest(names, true);
}

// A probe that confirmed an earlier epoch was sent before `watermark` was committed.
std::optional<std::int64_t> compute_watermark_age_ms(SourceWatermark watermark,
                                                     const FreshnessTracker& freshness,
                                                     MonotonicTime now) {
  return watermark == Epoch() ? std::nullopt : freshness.compute_age_ms(watermark - 1, now);
}

}  // namespace epochgraph
