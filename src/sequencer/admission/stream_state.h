// The position of one stream, and the hashes with which its repeated events are compared.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/stored_stream_state.h"
#include "sequencer/admission/hash_window.h"

namespace epochgraph {

// What the event `seq` adds to the sum of its stream, modulo 2^64. Sums are stored.
std::uint64_t compute_sum_term(std::uint64_t seq, EventHash hash);
EventHash compute_block_checksum(std::span<const EventHash, format::kEventBlockSize> hashes);

// Keeps the hash of the first event, a window with those of the latest events, the checksums of the
// latest blocks of format::kEventBlockSize events, and the sum over all events.
class StreamState {
 public:
  static constexpr std::size_t kMinWindowSize = 100'000;
  static constexpr std::size_t kMaxWindowSize = 1'100'000;
  // A stream keeps one block checksum for this many hashes that its window may hold.
  static constexpr std::size_t kHashesPerChecksum = 50;

  std::uint64_t get_position() const { return position_; }
  std::size_t get_window_size() const { return recent_hashes_.get_size(); }
  // An upper estimate of the size of the encoding.
  std::size_t estimate_encoded_bytes() const;
  // True if the position is the seq of an event, and false if it is 0 or was reached by a jump.
  bool ends_with_event() const { return get_window_size() > 0; }

  // In these four, `seq` must not exceed the position.
  std::optional<EventHash> find_hash(std::uint64_t seq) const;
  // Of the block that ends at `seq`, which is a multiple of format::kEventBlockSize.
  std::optional<EventHash> find_block_checksum(std::uint64_t seq) const;
  // Over the events 1 to `seq`. Absent unless the stream has a sum and the window has all later
  // events. Takes time in proportion to their number.
  std::optional<std::uint64_t> find_prefix_sum(std::uint64_t seq) const;
  // The `drop_number` with which the event was appended.
  std::uint32_t get_drop_number(std::uint64_t seq) const;

  // Advances the position by one for each record of the record sequence `records`. `drop_number` is
  // the result of find_last_reverted_drop for the schema that encoded them.
  void append_records(std::string_view records, std::uint32_t drop_number = 0);
  // Advances the position without records. Of the earlier events, only the first keeps its hash.
  void jump_to(std::uint64_t position);
  // Advances the position to `seq`, which is above it, and whose event has `hash`. `sum` is over
  // the events 1 to `seq`. `drop_number` is that of the event's schema or of a later one.
  void jump_to_event(std::uint64_t seq, EventHash hash, std::optional<std::uint64_t> sum = {},
                     std::uint32_t drop_number = 0);
  // Evicts the oldest hashes and block checksums.
  void limit_window(std::size_t max_size);
  // Discards the sum unless it follows from the window, as an encoding before version 4 does.
  void discard_unstored_sum();

  // As a format::StoredStreamState, in the newest version that `cluster_version` allows.
  void encode(ByteWriter& writer, ClusterVersion cluster_version = kNewestClusterVersion) const;
  std::string encode_for_version(ClusterVersion cluster_version) const;
  void decode(ByteReader& reader);

 private:
  void set_drop_number(std::uint32_t drop_number);
  void append_event(EventHash hash);
  // For the block that ends at `last_seq`, from the window.
  void append_block_checksum(std::uint64_t last_seq);
  // Over the newest `count` events of the window.
  std::uint64_t sum_recent_events(std::uint64_t count) const;

  std::uint64_t position_ = 0;
  std::optional<EventHash> first_hash_;
  std::optional<std::uint64_t> sum_ = 0;  // Absent if the hash of any event was unavailable.
  HashWindow recent_hashes_;
  HashWindow block_checksums_;
  std::vector<format::StoredEncodingChange> encoding_changes_;
};

}  // namespace epochgraph
