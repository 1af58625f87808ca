#include "sequencer/admission/stream_state.h"

#include <xxhash.h>

#include <algorithm>

#include "base/check.h"
#include "base/hash.h"

namespace epochgraph {

using format::kEventBlockSize;

std::uint64_t compute_sum_term(std::uint64_t seq, EventHash hash) {
  return mix_bits(mix_bits(seq) + hash);
}

EventHash compute_block_checksum(std::span<const EventHash, kEventBlockSize> hashes) {
  return static_cast<EventHash>(XXH3_64bits(hashes.data(), hashes.size_bytes()));
}

std::size_t StreamState::estimate_encoded_bytes() const {
  constexpr std::size_t kHeaderBytes = 40;
  return kHeaderBytes + sizeof(EventHash) * (get_window_size() + block_checksums_.get_size()) +
         sizeof(format::StoredEncodingChange) * encoding_changes_.size();
}

std::optional<EventHash> StreamState::find_hash(std::uint64_t seq) const {
  return seq == 1 ? first_hash_ : recent_hashes_.find_hash(position_ - seq);
}

std::optional<EventHash> StreamState::find_block_checksum(std::uint64_t seq) const {
  return block_checksums_.find_hash((position_ - seq) / kEventBlockSize);
}

std::uint64_t StreamState::sum_recent_events(std::uint64_t count) const {
  std::uint64_t sum = 0;
  for (std::uint64_t age = 0; age < count; ++age)
    sum += compute_sum_term(position_ - age, *recent_hashes_.find_hash(age));
  return sum;
}

std::optional<std::uint64_t> StreamState::find_prefix_sum(std::uint64_t seq) const {
  if (!sum_ || position_ - seq > get_window_size()) return std::nullopt;
  return *sum_ - sum_recent_events(position_ - seq);
}

std::uint32_t StreamState::get_drop_number(std::uint64_t seq) const {
  const auto next = std::ranges::upper_bound(encoding_changes_, seq, {},
                                             &format::StoredEncodingChange::first_seq);
  return next == encoding_changes_.begin() ? 0 : std::prev(next)->drop_number;
}

void StreamState::set_drop_number(std::uint32_t drop_number) {
  if (drop_number > get_drop_number(position_ + 1))
    encoding_changes_.push_back({position_ + 1, drop_number});
}

void StreamState::append_block_checksum(std::uint64_t last_seq) {
  std::array<EventHash, kEventBlockSize> hashes;
  std::uint64_t age = position_ - last_seq + kEventBlockSize;
  if (age > get_window_size()) return block_checksums_.limit_size(0);
  for (EventHash& hash : hashes) hash = *recent_hashes_.find_hash(--age);
  block_checksums_.append_hash(compute_block_checksum(hashes));
}

void StreamState::append_event(EventHash hash) {
  if (++position_ == 1) first_hash_ = hash;
  if (sum_) *sum_ += compute_sum_term(position_, hash);
  recent_hashes_.append_hash(hash);
  if (position_ % kEventBlockSize != 0) return;
  append_block_checksum(position_);
  limit_window(kMaxWindowSize);
}

void StreamState::append_records(std::string_view records, std::uint32_t drop_number) {
  set_drop_number(drop_number);
  ByteReader reader(records);
  while (!reader.is_at_end()) append_event(compute_event_hash(reader.read_string()));
  GRAPH_CHECK(reader.is_ok(), "the record with seq {} is truncated", position_);
  limit_window(kMaxWindowSize);
}

void StreamState::jump_to(std::uint64_t position) {
  position_ = position;
  sum_.reset();
  recent_hashes_ = {};
  block_checksums_ = {};
}

void StreamState::jump_to_event(std::uint64_t seq, EventHash hash, std::optional<std::uint64_t> sum,
                                std::uint32_t drop_number) {
  // Otherwise the encoding may have changed at any of the events, so no replay can match `sum`.
  const bool is_encoding_known = drop_number <= get_drop_number(position_);
  if (seq > position_ + 1) jump_to(seq - 1);
  set_drop_number(drop_number);
  append_event(hash);
  if (sum && is_encoding_known) sum_ = sum;
}

void StreamState::limit_window(std::size_t max_size) {
  recent_hashes_.limit_size(max_size);
  block_checksums_.limit_size(max_size / kHashesPerChecksum);
}

void StreamState::discard_unstored_sum() {
  if (get_window_size() < position_) sum_.reset();
}

void StreamState::encode(ByteWriter& writer, ClusterVersion cluster_version) const {
  GRAPH_CHECK(get_window_size() <= position_, "a stream at position {} has {} recent hashes",
              position_, get_window_size());
  format::StoredStreamState stored{position_, first_hash_, recent_hashes_.list_hashes()};
  if (cluster_version >= kThirdClusterVersion)
    stored.block_checksums = block_checksums_.list_hashes();
  if (cluster_version >= kFourthClusterVersion) {
    if (get_window_size() < position_) stored.sum = sum_;
    stored.encoding_changes = encoding_changes_;
  }
  stored.encode(writer);
}

std::string StreamState::encode_for_version(ClusterVersion cluster_version) const {
  std::string bytes;
  ByteWriter writer(bytes);
  encode(writer, cluster_version);
  return bytes;
}

void StreamState::decode(ByteReader& reader) {
  format::StoredStreamState stored;
  stored.decode(reader);
  if (!reader.is_ok()) return;
  position_ = stored.position;
  first_hash_ = stored.first_hash;
  encoding_changes_ = std::move(stored.encoding_changes);
  for (const EventHash hash : stored.recent_hashes) recent_hashes_.append_hash(hash);
  sum_ = get_window_size() == position_ ? sum_recent_events(position_) : stored.sum;
  for (const EventHash checksum : stored.block_checksums) block_checksums_.append_hash(checksum);
  if (stored.block_checksums.empty()) {
    for (std::uint64_t block = (position_ - get_window_size()) / kEventBlockSize + 1;
         block <= position_ / kEventBlockSize; ++block) {
      append_block_checksum(block * kEventBlockSize);
    }
  }
  limit_window(kMaxWindowSize);
}

}  // namespace epochgraph
