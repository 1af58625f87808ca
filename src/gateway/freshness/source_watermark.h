// What the gateway itself knows of sources, which api/kafka consumes: how far each has caught up,
// which counts toward age_ms.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "gateway/freshness/freshness_tracker.h"
#include "gateway/view/metadata_table.h"
#include "rpc/metadata/source_streams.h"

namespace epochgraph {

// Every message that the topic held when this epoch was committed is in the epoch that carries the
// watermark. An epoch, unlike a clock reading, means the same on every gateway. It is 0 for a
// source that has never caught up, whose backlog may be of any age.
using SourceWatermark = Epoch;

// Names the consumer of a source. Every write that concerns the source is conditional on this
// record, and a PUT, a DELETE, a takeover and a halt each replace it, which fences the previous
// consumer. It exists exactly while the source does.
struct SourceLease {
  ServerId gateway;
  std::uint64_t token = 0;  // Random, so that no value recurs.
  std::string halt_cause;   // Not empty if the source is halted.
};

// The consumer's heartbeat.
struct SourceProgress {
  std::uint64_t heartbeat_id = 0;  // Random.
  SourceWatermark watermark;
  std::vector<std::int64_t> end_offsets;  // As last reported by the brokers.
  std::string error;                      // Why the consumer is retrying; empty if it is not.
  bool has_client_error = false;          // Another gateway may succeed where this one fails.
  // The token of a lease whose gateway is stopping, and asks the others to take it over.
  std::optional<std::uint64_t> handover_token;
};

struct OldestWatermark {
  std::string_view source;  // Points into the SourceWatermarks, or into the given names.
  SourceWatermark watermark;
};

// The watermarks of all sources at one epoch. Immutable, so any thread may read it.
class SourceWatermarks {
 public:
  // Shares what is unchanged with `previous`, if not null.
  static std::shared_ptr<const SourceWatermarks> read_metadata(
      const MetadataTable& metadata, const std::shared_ptr<const SourceWatermarks>& previous);

  bool has_source(std::string_view name) const { return find_index(name).has_value(); }
  // Both consider the sources in `names`, or if that is empty, those that count toward age_ms. A
  // source that does not exist at this epoch has never caught up.
  std::optional<OldestWatermark> find_oldest(std::span<const std::string> names) const;
  std::optional<OldestWatermark> find_oldest_halted(std::span<const std::string> names) const;

 private:
  struct Source {
    std::string name;
    bool counts_toward_age = false;
    bool is_halted = false;

    bool operator==(const Source&) const = default;
  };

  std::optional<std::size_t> find_index(std::string_view name) const;
  std::optional<OldestWatermark> select_oldest(std::span<const std::string> names,
                                               bool requires_halt) const;

  // Sorted by name. Each heartbeat changes a watermark, but these rarely change.
  std::shared_ptr<const std::vector<Source>> sources_;
  std::vector<SourceWatermark> watermarks_;  // Parallel to `sources_`.
  std::optional<OldestWatermark> oldest_;    // Of the sources that count toward age_ms.
};

inline constexpr char kSourceRecordVersion = 1;

// Present while the source counts toward age_ms.
std::string make_watermark_key(std::string_view source);
std::string make_progress_key(std::string_view source);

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
