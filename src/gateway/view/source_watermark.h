// What the gateway itself knows of sources, which api/kafka consumes: how far each has caught up,
// which counts toward age_ms.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "gateway/view/freshness_tracker.h"
#include "gateway/view/metadata_table.h"
#include "rpc/source_streams.h"

namespace epochgraph {

// Every message that the topic held when this epoch was committed is in the epoch that carries the
// watermark. An epoch, unlike a clock reading, means the same on every gateway. It is 0 for a
// source that has never caught up, whose backlog may be of any age.
using SourceWatermark = Epoch;

struct OldestWatermark {
  std::string source;
  SourceWatermark watermark;
};

inline constexpr char kSourceRecordVersion = 1;

// Present while the source counts toward age_ms.
std::string make_watermark_key(std::string_view source);

std::shared_ptr<const OldestWatermark> find_oldest_watermark(const MetadataTable& metadata);
// An upper bound on the time since the epoch `watermark` was committed, if this gateway has one.
std::optional<std::int64_t> compute_watermark_age_ms(SourceWatermark watermark,
                                                     const FreshnessTracker& freshness,
                                                     MonotonicTime now);

template <typename Record>
std::string encode_source_record(const Record& record) {
  return kSourceRecordVersion + encode_to_string(record);
}

template <typename Record>
Result<Record> decode_source_record(std::string_view bytes) {
  if (!bytes.starts_with(kSourceRecordVersion)) {
    return make_error(ErrorCode::kDataLoss, "a source record does not have format version {}",
                      int{kSourceRecordVersion});
  }
  return decode_from_string<Record>(bytes.substr(1));
}

}  // namespace epochgraph
