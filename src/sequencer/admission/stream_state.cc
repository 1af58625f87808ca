#include "sequencer/admission/stream_state.h"

#include <xxhash.h>

#include <algorithm>

#include "base/check.h"

namespace epochgraph {
namespace {

using format::kEventSampleInterval;

using BlockHashes = std::array<EventHash, kEventSampleInterval>;

EventHash compute_block_checksum(const BlockHashes& hashes) {
  return static_cast<EventHash>(XXH3_64bits(hashes.data(), sizeof(hashes)));
}

}  // namespace

EventHash hash_record(std::string_view record) {
  return static_cast<EventHash>(XXH3_64bits(record.data(), record.size()));
}

std::optional<EventHash> HashWindow::find_hash(std::uint64_t age) const {
  if (age >= get_size()) return std::nullopt;
  const std::size_t index = get_size() - 1 - age;
  return age < tail_.size() ? tail_[index % kBlockSize]
                            : (*blocks_[index / kBlockSize])[index % kBlockSize];
}

std::vector<EventHash> HashWindow::list_hashes() const {
  std::vector<EventHash> hashes;
  hashes.reserve(get_size());
  for (const auto& block : blocks_) hashes.insert(hashes.end(), block->begin(), block->end());
  hashes.insert(hashes.end(), tail_.begin(), tail_.end());
  return hashes;
}

void HashWindow::append_hash(EventHash hash) {
  tail_.push_back(hash);
  if (tail_.size() < kBlockSize) return;
  auto block = std::make_shared<Block>();
  std::ranges::copy(tail_, block->begin());
  tail_.clear();
  while (blocks_.size() * kBlockSize >= min_count_) blocks_.erase(blocks_.begin());
  blocks_.push_back(std::move(block));
}

void HashWindow::clear_hashes() {
  blocks_.clear();
  tail_.clear();
}

void StreamState::resize_recent_window() {
  const std::uint64_t sample_count =
      std::min<std::uint64_t>(position_ / kEventSampleInterval, kMaxSampleCount);
  recent_hashes_.set_min_count(kComparedEventCount + kMaxSampleCount - sample_count);
}

void StreamState::append_block_checksum(std::uint64_t last_seq) {
  BlockHashes hashes;
  std::uint64_t age = position_ - last_seq + kEventSampleInterval;
  if (age > recent_hashes_.get_size()) return block_checksums_.clear_hashes();
  for (EventHash& hash : hashes) hash = *recent_hashes_.find_hash(--age);
  block_checksums_.append_hash(compute_block_checksum(hashes));
}

void StreamState::append_event(EventHash hash) {
  if (++position_ == 1) first_hash_ = hash;
  recent_hashes_.append_hash(hash);
  if (position_ % kEventSampleInterval != 0) return;
  sampled_hashes_.append_hash(hash);
  append_block_checksum(position_);
}

void StreamState::append_records(std::string_view records) {
  resize_recent_window();
  ByteReader reader(records);
  while (!reader.is_at_end()) append_event(hash_record(reader.read_string()));
  GRAPH_CHECK(reader.is_ok(), "the record with seq {} is truncated", position_);
}

void StreamState::jump_to(std::uint64_t position) {
  position_ = position;
  recent_hashes_.clear_hashes();
  sampled_hashes_.clear_hashes();
  block_checksums_.clear_hashes();
}

void StreamState::jump_to_event(std::uint64_t seq, EventHash hash) {
  if (seq > position_ + 1) jump_to(seq - 1);
  append_event(hash);
}

std::optional<EventHash> StreamState::find_hash(std::uint64_t seq) const {
  if (seq == 1) return first_hash_;
  if (const auto hash = recent_hashes_.find_hash(position_ - seq)) return hash;
  if (seq % kEventSampleInterval != 0) return std::nullopt;
  return sampled_hashes_.find_hash((position_ - seq) / kEventSampleInterval);
}

std::optional<std::uint64_t> StreamState::find_conflict(std::uint64_t first_seq,
                                                        std::string_view records) const {
  ByteReader reader(records);
  for (std::uint64_t seq = first_seq; seq <= position_ && !reader.is_at_end(); ++seq) {
    const std::string_view record = reader.read_string();
    const std::optional<EventHash> accepted_hash = find_hash(seq);
    if (accepted_hash && *accepted_hash != hash_record(record)) return seq;
  }
  return std::nullopt;
}

std::optional<std::uint64_t> StreamState::find_conflicting_block(std::uint64_t first_seq,
                                                                 std::string_view records) const {
  BlockHashes hashes;
  ByteReader reader(records);
  // find_conflict compares the blocks within the recent hashes.
  const std::uint64_t last_seq =
      std::min(position_, position_ - recent_hashes_.get_size() + kEventSampleInterval);
  for (std::uint64_t seq = first_seq; seq <= last_seq && !reader.is_at_end(); ++seq) {
    hashes[(seq - 1) % kEventSampleInterval] = hash_record(reader.read_string());
    if (seq % kEventSampleInterval != 0 || seq - first_seq + 1 < kEventSampleInterval) continue;
    const auto checksum = block_checksums_.find_hash((position_ - seq) / kEventSampleInterval);
    if (checksum && *checksum != compute_block_checksum(hashes)) {
      return seq - kEventSampleInterval + 1;
    }
  }
  return std::nullopt;
}

bool StreamState::can_compare_any_event(std::uint64_t first_seq, std::uint64_t last_seq) const {
  const std::uint64_t sampled_seq = last_seq - last_seq % kEventSampleInterval;
  return find_hash(first_seq) || find_hash(last_seq) ||
         (sampled_seq >= first_seq && find_hash(sampled_seq));
}

void StreamState::encode(ByteWriter& writer, ClusterVersion cluster_version) const {
  GRAPH_CHECK(recent_hashes_.get_size() <= position_ &&
                  sampled_hashes_.get_size() <= position_ / kEventSampleInterval,
              "a stream at position {} has {} recent and {} sampled hashes", position_,
              recent_hashes_.get_size(), sampled_hashes_.get_size());
  format::StoredStreamState stored{position_, first_hash_, recent_hashes_.list_hashes(),
                                   sampled_hashes_.list_hashes()};
  if (cluster_version >= kThirdClusterVersion)
    stored.block_checksums = block_checksums_.list_hashes();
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
  position_ = stored.position;
  first_hash_ = stored.first_hash;
  resize_recent_window();
  for (const EventHash hash : stored.recent_hashes) recent_hashes_.append_hash(hash);
  for (const EventHash hash : stored.sampled_hashes) sampled_hashes_.append_hash(hash);
  for (const EventHash checksum : stored.block_checksums) block_checksums_.append_hash(checksum);
  if (!stored.block_checksums.empty()) return;
  for (std::uint64_t block = (position_ - recent_hashes_.get_size()) / kEventSampleInterval + 1;
       block <= position_ / kEventSampleInterval; ++block) {
    append_block_checksum(block * kEventSampleInterval);
  }
}

}  // namespace epochgraph
