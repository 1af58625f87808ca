#include "sequencer/admission/replay_check.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace epochgraph {
namespace {

using format::kEventBlockSize;

template <typename Definition>
std::uint32_t find_last_reverted_drop(const std::vector<Definition>& definitions) {
  absl::flat_hash_set<std::string_view, std::hash<std::string_view>> names;
  std::uint32_t drop_number = 0;
  for (const Definition& definition : definitions) {
    const FormerName& former = definition.former_name;
    if (former.drop_number <= drop_number) continue;
    if (names.empty()) {
      for (const Definition& other : definitions) names.insert(other.name);
    }
    if (names.contains(former.name)) drop_number = former.drop_number;
  }
  return drop_number;
}

// Of the encodings of the event `seq`, selects the one that applied when the stream accepted it.
EventHash select_hash(const StreamState& stream, std::uint64_t seq, std::string_view record,
                      std::span<const AlternativeHash> alternatives) {
  EventHash hash = compute_event_hash(record);
  for (const AlternativeHash& alternative :
       std::ranges::equal_range(alternatives, seq, {}, &AlternativeHash::seq)) {
    if (alternative.min_drop_number <= stream.get_drop_number(seq)) hash = alternative.hash;
  }
  return hash;
}

void add_field(Error& error, std::string_view name, std::uint64_t value) {
  error.fields.push_back({std::string(name), static_cast<std::int64_t>(value)});
}

Error make_difference_error(std::string_view stream, std::uint64_t seq, std::uint64_t last_seq) {
  Error error =
      make_error(ErrorCode::kSequenceConflict, "{} differs from the one that stream '{}' accepted",
                 seq == last_seq ? fmt::format("the event with seq {}", seq)
                                 : fmt::format("an event with a seq from {} to {}", seq, last_seq),
                 stream);
  add_field(error, "seq", seq);
  if (last_seq != seq) add_field(error, "last_seq", last_seq);
  return error;
}

Error make_uncompared_error(const ReplayedBatch& batch, std::uint64_t last_seq, bool has_new_events,
                            std::uint64_t position, const ReplaySums& sums) {
  Error error =
      make_error(ErrorCode::kSequenceConflict,
                 "stream '{0}' is at seq {1}, and cannot compare all of the events {2} to "
                 "{3} with those that it accepted; verify that the events up to seq {1} "
                 "are a replay, and continue after them",
                 batch.stream, position, batch.first_seq, last_seq);
  add_field(error, kAcceptedSeqField, position);
  add_field(error, kRequestSumField, sums.request_sum);
  if (sums.stream_sum) add_field(error, kStreamSumField, *sums.stream_sum);
  // These tell a client that the stream has a seq for every event of the request.
  if (!has_new_events) {
    add_field(error, "uncompared_count", last_seq - batch.first_seq + 1);
    add_field(error, "later_event_count", position - last_seq);
  }
  return error;
}

}  // namespace

std::uint32_t find_last_reverted_drop(const Schema& schema) {
  std::uint32_t drop_number = find_last_reverted_drop(schema.edge_types);
  for (const LabelDefinition& label : schema.labels)
    drop_number = std::max(drop_number, find_last_reverted_drop(label.properties));
  for (const EdgeTypeDefinition& type : schema.edge_types)
    drop_number = std::max(drop_number, find_last_reverted_drop(type.properties));
  return drop_number;
}

Result<ReplaySums> compare_replay(const StreamState& stream, const ReplayedBatch& batch) {
  const std::uint64_t position = stream.get_position();
  std::array<EventHash, kEventBlockSize> block;
  std::uint64_t sum = 0;
  std::uint64_t uncompared_count = 0;
  std::uint64_t uncompared_count_in_block = 0;
  std::uint64_t seq = batch.first_seq - 1;
  ByteReader reader(batch.records);
  while (seq < position && !reader.is_at_end()) {
    const EventHash hash =
        select_hash(stream, ++seq, reader.read_string(), batch.alternative_hashes);
    sum += compute_sum_term(seq, hash);
    block[(seq - 1) % kEventBlockSize] = hash;
    if (const std::optional<EventHash> accepted_hash = stream.find_hash(seq)) {
      if (*accepted_hash != hash) return make_difference_error(batch.stream, seq, seq);
    } else {
      ++uncompared_count;
      ++uncompared_count_in_block;
    }
    if (seq % kEventBlockSize != 0 || uncompared_count_in_block == 0) continue;
    const std::uint64_t first_block_seq = seq - kEventBlockSize + 1;
    const std::optional<EventHash> checksum = stream.find_block_checksum(seq);
    if (checksum && first_block_seq >= batch.first_seq) {
      if (*checksum != compute_block_checksum(block))
        return make_difference_error(batch.stream, first_block_seq, seq);
      uncompared_count -= uncompared_count_in_block;
    }
    uncompared_count_in_block = 0;
  }

  ReplaySums sums{sum % kReplaySumModulus};
  // A prefix sum takes a pass over the window, so only the request that reaches it gets one.
  if (batch.first_seq > position - stream.get_window_size()) return sums;
  if (const std::optional<std::uint64_t> prefix_sum = stream.find_prefix_sum(seq)) {
    sums.stream_sum = *prefix_sum % kReplaySumModulus;
    if (batch.first_seq == 1) {
      if (*prefix_sum != sum) return make_difference_error(batch.stream, 1, seq);
      uncompared_count = 0;
    }
  }
  if (uncompared_count == 0) return sums;
  return make_uncompared_error(batch, seq, !reader.is_at_end(), position, sums);
}

bool is_uncompared_replay(const Error& error) {
  return std::ranges::count(error.fields, kRequestSumField, &ErrorField::name) > 0;
}

}  // namespace epochgraph
