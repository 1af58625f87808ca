// How Leader fills the open epoch with batches: backfill's minimum share, then live batches, then
// more backfill.
#include <algorithm>

#include "model/record.h"
#include "rpc/metadata/source_streams.h"
#include "sequencer/feed/position_slicer.h"
#include "sequencer/leader/leader.h"

namespace epochgraph {
namespace {

// A node's record may go to every partition, so a server receives it once for each of its replicas.
constexpr std::uint64_t kBroadcastWeight = 16;

}  // namespace

void Leader::record_arrival(const SubmitBatch& batch) {
  const MonotonicTime now = context.loop.get_time();
  const std::optional<SourceStream> source_stream =
      batch.kind == StreamKind::kOffset ? parse_source_stream(batch.stream) : std::nullopt;
  backfill_limiter_.record_arrival(
      source_stream ? std::string_view(source_stream->source) : batch.stream,
      batch.priority.value.value_or(IngestPriority::kLive), now);
  batches_.set_has_live_traffic(backfill_limiter_.has_live_traffic(now));
}

BatchRoom Leader::compute_room() const {
  const BatchRoom room = limits_.compute_room(get_end_offset());
  return divided_batch_ ? divided_batch_->subtract_cost(room) : room;
}

bool Leader::may_admit_batch(MonotonicTime now) {
  if (tail_.is_epoch_full()) return false;
  if (get_end_offset() >= limits_.any_batch.end_offset) {
    last_throttle_.emplace(limits_.any_batch, now);
    return false;
  }
  // The member's next iteration, within 10 ms, tries again.
  return catch_up_pacer_.compute_admission_time(get_end_offset(), now) <= now;
}

void Leader::admit_batches(MonotonicTime now) {
  batches_.check_batches();
  if (tail_.is_loading()) return;
  admit_backfill(backfill_limiter_.get_guaranteed_bytes(), now);
  while (requests_.has_held_batch() || batches_.has_admissible_batch()) {
    if (!may_admit_batch(now)) return admit_repeated_requests(now);
    const BatchRoom room = compute_room();
    std::optional<AdmittedBatch> batch;
    // An outdated time would refuse the request_time of every new request.
    if (now < time_expiry_)
      batch = requests_.admit_batch(room, limits_, get_growth_bytes() == 0, now);
    const bool has_request_outcomes = batch.has_value();
    if (!batch) batch = batches_.admit_batch(room);
    if (!batch) break;
    if (divided_batch_ && divided_batch_->get_batch().stream == batch->stream)
      add_backfill_part(BackfillLimiter::kUnlimitedBytes, now);
    add_request(*std::move(batch), now, has_request_outcomes);
  }
  admit_backfill(backfill_limiter_.compute_spare_bytes(pacer_.get_interval(), now), now);
}

void Leader::admit_repeated_requests(MonotonicTime now) {
  // The other reasons to wait end within milliseconds.
  if (get_end_offset() < limits_.any_batch.end_offset || now >= time_expiry_) return;
  while (auto batch = requests_.admit_batch(std::nullopt, limits_, get_growth_bytes() == 0, now)) {
    GRAPH_CHECK(batch->records.empty(), "{} bytes of requests' events passed the throttle",
                batch->records.size());
    add_request(*std::move(batch), now, true);
  }
}

void Leader::expire_requests(MonotonicTime now) {
  if (!is_ready() || !requests_.has_held_batch()) return;
  const auto [cost, adds_data] = requests_.get_oldest_batch();
  const bool is_blocked = !compute_room().has_room_for(cost, adds_data);
  if (is_blocked) last_throttle_.emplace(limits_.find_tightest(cost, adds_data), now);
  for (const RequestOrigin& origin : requests_.expire_batches(now)) {
    send_reply(make_refusal(origin, make_error(ErrorCode::kThrottled, "ingestion is throttled: {}",
                                               is_blocked ? describe_limit(limits_, cost, adds_data)
                                                          : describe_limit(limits_.any_batch))));
  }
}

bool Leader::has_waiting_backfill() const {
  return divided_batch_ || batches_.has_admissible_batch(IngestPriority::kBackfill);
}

void Leader::admit_backfill(std::uint64_t byte_count, MonotonicTime now) {
  while (byte_count >= kBackfillPartBytes / 2 && has_waiting_backfill() && may_admit_batch(now)) {
    if (!divided_batch_) {
      if (is_command_awaiting_backfill()) return;
      std::optional<AdmittedBatch> batch =
          batches_.admit_batch(compute_room(), IngestPriority::kBackfill);
      if (!batch) return;
      divided_batch_.emplace(*std::move(batch));
    }
    byte_count -= std::min(byte_count, add_backfill_part(byte_count, now));
  }
}

std::uint64_t Leader::add_backfill_part(std::uint64_t byte_count, MonotonicTime now) {
  AdmittedBatch part = divided_batch_->take_part(byte_count);
  const std::uint64_t part_bytes = part.records.size();
  if (divided_batch_->is_divided())
    part.cost = page_cost_estimator_.estimate_cost(part.records, tail_.catalog);
  if (divided_batch_->is_finished()) {
    divided_batch_.reset();
    add_request(std::move(part), now);
  } else {
    tail_.open.suppressions.add_batch(part.records);
    add_batch(std::move(part), now);
  }
  return part_bytes;
}

// A divided batch was checked against the schema and the state of loads and restores at its
// admission.
bool Leader::is_command_awaiting_backfill() const {
  const auto is_metadata_update = [](const auto& waiting) {
    return std::holds_alternative<UpdateMetadata>(waiting.command);
  };
  return !std::ranges::all_of(commands_.get_waiting_commands(), is_metadata_update);
}

void Leader::add_request(AdmittedBatch batch, MonotonicTime now, bool has_request_outcomes) {
  ++counters.admitted_batch_count;
  counters.hold_latency.record_duration(now - batch.arrival_time);
  tail_.open.requests.push_back({batch.origin, batch.stream, batch.skipped_count, batch.replay_sums,
                                 tail_.open.suppressions.add_batch(batch.records),
                                 has_request_outcomes});
  if (!has_request_outcomes || !batch.records.empty()) add_batch(std::move(batch), now);
}

void Leader::add_batch(AdmittedBatch batch, MonotonicTime now) {
  throttle_.charge_batch(get_end_offset() - tail_.open.byte_count, batch.cost, limits_);
  backfill_limiter_.record_admission(batch.priority, batch.records.size());
  if (tail_.open.batches.empty()) tail_.open.first_admission_time = now;
  tail_.open.byte_count += kBatchHeaderBytes + batch.stream.size() + batch.records.size();
  tail_.open.position_byte_count += count_position_bytes(batch.stream, batch.metadata);
  tail_.open.broadcast_byte_count += kBroadcastWeight * count_node_record_bytes(batch.records);
  tail_.add_metadata(std::move(batch.metadata));
  tail_.open.batches.push_back(std::move(batch));
}

}  // namespace epochgraph
