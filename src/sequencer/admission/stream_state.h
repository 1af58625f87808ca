// The position of one stream, and the hashes that detect a replay with different events.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "format/stored_stream_state.h"

namespace epochgraph {

using EventHash = std::uint32_t;

EventHash hash_record(std::string_view record);

// The newest hashes of a sequence. Copies share their full blocks.
class HashWindow {
 public:
  // Keeps at least the newest `min_count` hashes.
  explicit HashWindow(std::size_t min_count) : min_count_(min_count) {}

  std::size_t get_size() const { return blocks_.size() * kBlockSize + tail_.size(); }
  // The newest hash has the age 0.
  std::optional<EventHash> find_hash(std::uint64_t age) const;
  // The oldest first.
  std::vector<EventHash> list_hashes() const;

  // Applies from the next full block on.
  void set_min_count(std::size_t min_count) { min_count_ = min_count; }
  void append_hash(EventHash hash);
  void clear_hashes();

 private:
  static constexpr std::size_t kBlockSize = 1024;
  using Block = std::array<EventHash, kBlockSize>;

  std::size_t min_count_;
  std::vector<std::shared_ptr<const Block>> blocks_;
  std::vector<EventHash> tail_;
};

// Compares the first event, every format::kEventSampleInterval-th of the latest kSampledEventCount,
// and each of the latest kComparedEventCount. The space that the samples do not need yet holds up
// to a million more of the latest events. Among the latest kChecksummedEventCount, it also compares
// each whole block of events between two samples. That takes at most 4.5 MB.
class StreamState {
 public:
  static constexpr std::size_t kComparedEventCount = 100'000;
  static constexpr std::size_t kSampledEventCount = 1'000'000'000;
  static constexpr std::size_t kChecksummedEventCount = 20'000'000;

  std::uint64_t get_position() const { return position_; }
  std::size_t count_hashes() const {
    return recent_hashes_.get_size() + sampled_hashes_.get_size() + block_checksums_.get_size();
  }
  // True if the position is the seq of an event, and false if it is 0 or was reached by a jump.
  bool ends_with_event() const { return recent_hashes_.get_size() > 0; }

  // Advances the position by one for each record of the record sequence `records`.
  void append_records(std::string_view records);
  // Advances the position without records; earlier events can then no longer be compared.
  void jump_to(std::uint64_t position);
  // Advances the position to `seq`, which is above it, and whose event has `hash`.
  void jump_to_event(std::uint64_t seq, EventHash hash);
  // Returns the seq of the first record that is known to differ from the accepted event.
  std::optional<std::uint64_t> find_conflict(std::uint64_t first_seq,
                                             std::string_view records) const;
  // Returns the first seq of the first block that lies within the records and is known to differ.
  std::optional<std::uint64_t> find_conflicting_block(std::uint64_t first_seq,
                                                      std::string_view records) const;
  // True if find_conflict compares at least one of the accepted events `first_seq` to `last_seq`.
  bool can_compare_any_event(std::uint64_t first_seq, std::uint64_t last_seq) const;

  // As a format::StoredStreamState, in the newest version that `cluster_version` allows.
  void encode(ByteWriter& writer, ClusterVersion cluster_version = kNewestClusterVersion) const;
  std::string encode_for_version(ClusterVersion cluster_version) const;
  void decode(ByteReader& reader);

 private:
  static constexpr std::size_t kMaxSampleCount = kSampledEventCount / format::kEventSampleInterval;

  std::optional<EventHash> find_hash(std::uint64_t seq) const;
  void resize_recent_window();
  void append_event(EventHash hash);
  // For the block that ends at `last_seq`, from the recent hashes.
  void append_block_checksum(std::uint64_t last_seq);

  std::uint64_t position_ = 0;
  std::optional<EventHash> first_hash_;
  HashWindow recent_hashes_{kComparedEventCount};
  HashWindow sampled_hashes_{kMaxSampleCount};
  HashWindow block_checksums_{kChecksummedEventCount / format::kEventSampleInterval};
};

}  // namespace epochgraph
