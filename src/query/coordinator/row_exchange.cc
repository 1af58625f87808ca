#include "query/coordinator/row_exchange.h"

#include <algorithm>
#include <ranges>

namespace epochgraph {
namespace {

constexpr std::size_t kInitialBatchBytes = 127;
constexpr std::size_t kBatchBytes = 32 << 10;
constexpr std::uint32_t kMinPageBytes = 8 << 10;
constexpr std::uint32_t kMaxPageBytes = 512 << 10;
constexpr std::size_t kBatchesPerPartition = 4;  // In one round, on average.
constexpr std::size_t kMinRoundSize = 8;
constexpr std::size_t kMaxSearchedBatches = 4;
// Optional deduplication forgets its rows beyond this count.
constexpr std::size_t kMaxOptionalSeenRows = 1 << 20;

}  // namespace

void RowExchange::start(std::uint32_t stage_index, bool may_stop_early, bool accepts_any_order) {
  clear();
  stage_index_ = stage_index;
  may_stop_early_ = may_stop_early;
  accepts_any_order_ = accepts_any_order;
  page_bytes_ = context_.settings.scale_threshold(kMaxPageBytes);
}

void RowExchange::start_with_small_pages() {
  page_bytes_ = context_.settings.scale_threshold(kMinPageBytes);
}

void RowExchange::clear() {
  close_outbox(deferred_rows_);
  close_outbox(new_rows_);
  release_batches(backlog_);
  release_batches(round_);
  open_count_ = 0;
  seen_rows_.reset();
  memory_.release_all();
}

void RowExchange::release_batches(Batches& batches) {
  for (const std::unique_ptr<RowBatch>& batch : batches) {
    if (batch->state == RowBatch::State::kSent) forget_request(*batch);
    if (batch->state == RowBatch::State::kReplied) --table_.held_reply_count;
  }
  batches.clear();
}

void RowExchange::forget_request(const RowBatch& batch) {
  GRAPH_CHECK(table_.expected_count > 0 && table_.batches[batch.request_id] == &batch,
              "request {} is not outstanding", batch.request_id);
  table_.batches[batch.request_id] = nullptr;
  --table_.expected_count;
  table_.early_stop_count -= may_stop_early_ ? 1 : 0;
}

void RowExchange::add_row(Destination destination, std::string_view row) {
  const Stage& stage = context_.plan->stages[stage_index_];
  const std::uint32_t index = peek_operator_index(stage, row);
  require_well_formed(index < stage.get_sink_index());
  const Deduplication deduplication = stage.operators[index].deduplication;
  if (!destination.is_deferred && deduplication != Deduplication::kNone &&
      (deduplication == Deduplication::kRequired ||
       seen_rows_.get_entry_count() < kMaxOptionalSeenRows) &&
      !seen_rows_.find_or_add(row).second) {
    return;
  }
  Outbox& outbox = destination.is_deferred ? deferred_rows_ : new_rows_;
  const std::uint32_t partition_count = context_.plan->catalog->get_partition_count();
  if (destination.code == Destination::kAllPartitions) {
    context_.charge_work(partition_count);
    for (PartitionId id; id.value < partition_count; ++id) append_row(outbox, id, index, row);
    return;
  }
  const PartitionId partition(destination.code - Destination::kFirstPartition);
  require_well_formed(partition.value < partition_count);
  append_row(outbox, partition, index, row);
}

RowBatch* RowExchange::find_open_batch(Outbox& outbox, PartitionId group) {
  if (outbox.open_batches.empty() && outbox.batches.size() > kMaxSearchedBatches) {
    outbox.open_batches.resize(context_.plan->partition_groups.size());
    for (const auto& batch : outbox.batches) {
      outbox.open_batches[batch->partition_group.value] = batch.get();
    }
  }
  if (!outbox.open_batches.empty()) return outbox.open_batches[group.value];
  for (const auto& batch : outbox.batches | std::views::reverse) {
    if (batch->partition_group == group) return batch.get();
  }
  return nullptr;
}

// Each batch repeats the global and shared values, so it holds at least as many bytes of rows.
inline bool RowExchange::needs_new_batch(const RowBatch* batch, std::size_t shared_bytes) const {
  if (batch == nullptr) return true;
  const QuerySettings& settings = context_.settings;
  if (batch->rows.size() < settings.scale_threshold(kBatchBytes)) return false;
  std::size_t extra_bytes = 2 * shared_bytes;
  for (const Slot slot : context_.plan->stages[stage_index_].global_slots[batch->first_operator]) {
    extra_bytes += frame_[slot].get_byte_size();
  }
  extra_bytes = std::min(extra_bytes, static_cast<std::size_t>(settings.max_reply_bytes) / 4);
  return batch->rows.size() >= settings.scale_threshold(kBatchBytes + extra_bytes);
}

RowBatch& RowExchange::add_batch(Outbox& outbox, PartitionId partition) {
  const PartitionId group = context_.plan->partition_groups[partition.value];
  RowBatch* const batch = outbox.batches.emplace_back(std::make_unique<RowBatch>()).get();
  if (!outbox.open_batches.empty()) outbox.open_batches[group.value] = batch;
  batch->partition_group = group;
  batch->rows.reserve(kInitialBatchBytes);
  batch->exchange = this;
  batch->partition = partition;
  if (context_.plan->is_volatile) {
    ByteWriter(batch->rows).write_fixed(context_.generate_seed());
    memory_.add_bytes(batch->rows.size());
  }
  return *batch;
}

RowBatch& RowExchange::define_row_values(Outbox& outbox, RowBatch* open_batch,
                                         PartitionId partition, std::string_view row) {
  const PartitionId group = context_.plan->partition_groups[partition.value];
  const auto digests = list_row_digests(row, context_);
  if (digests.empty()) {
    return needs_new_batch(open_batch, 0) ? add_batch(outbox, partition) : *open_batch;
  }

  const auto get_byte_size = [&](const ValueDigest& digest) {
    return get_shared_value(digest, context_).get_byte_size();
  };
  std::size_t shared_bytes = 0;
  for (const ValueDigest& digest : digests) shared_bytes += get_byte_size(digest);
  RowBatch*& batch =
      outbox.batches_by_value
          .try_emplace({group, std::ranges::max(digests, {}, get_byte_size)}, open_batch)
          .first->second;
  if (needs_new_batch(batch, shared_bytes)) batch = &add_batch(outbox, partition);
  const std::size_t previous_size = batch->rows.size();
  ByteWriter writer(batch->rows);
  for (const ValueDigest& digest : digests) {
    if (batch->defined_values.contains(digest)) continue;
    writer.write_varint(context_.plan->partition_groups.size());
    encode_definition(writer, digest, batch->defined_values, context_);
  }
  memory_.add_bytes(batch->rows.size() - previous_size);
  return *batch;
}

void RowExchange::append_row(Outbox& outbox, PartitionId partition, std::uint32_t operator_index,
                             std::string_view row) {
  RowBatch* batch = find_open_batch(outbox, context_.plan->partition_groups[partition.value]);
  if (!context_.shared_values.is_empty()) {
    batch = &define_row_values(outbox, batch, partition, row);
  } else if (needs_new_batch(batch, 0)) {
    batch = &add_batch(outbox, partition);
  }
  GRAPH_CHECK(batch->state == RowBatch::State::kUnsent,
              "a row joins request {}, which has been sent", batch->request_id);
  batch->first_operator = std::min(batch->first_operator, operator_index);
  const std::size_t previous_size = batch->rows.size();
  ByteWriter writer(batch->rows);
  writer.write_varint(partition.value);
  writer.write_string(row);
  if (!table_.is_partition_read.empty()) table_.is_partition_read[partition.value] = true;
  memory_.add_bytes(batch->rows.size() - previous_size);
}

void RowExchange::close_outbox(Outbox& outbox) {
  if (outbox.batches.empty()) return;
  std::ranges::move(outbox.batches, std::back_inserter(backlog_));
  std::vector<RowBatch*>().swap(outbox.open_batches);
  if (!outbox.batches_by_value.empty()) outbox.batches_by_value.clear();
  outbox.batches.clear();
}

void RowExchange::send_round(bool has_no_other_rows) {
  GRAPH_CHECK(has_unsent_rows() && !is_round_open(),
              "a round starts without rows, or while {} requests are open", open_count_);
  release_batches(round_);
  if (!deferred_rows_.batches.empty())
    page_bytes_ = std::min(page_bytes_ * 4, context_.settings.scale_threshold(kMaxPageBytes));
  const std::size_t new_count = new_rows_.batches.size();
  close_outbox(deferred_rows_);
  close_outbox(new_rows_);
  const std::size_t max_count = context_.settings.scale_threshold(std::max(
      kMinRoundSize, kBatchesPerPartition * context_.plan->catalog->get_partition_count()));
  open_count_ = std::min(new_count > 0 ? new_count : backlog_.size(), max_count);
  first_open_ = 0;
  const auto first = backlog_.end() - static_cast<std::ptrdiff_t>(open_count_);
  round_.assign(std::make_move_iterator(first), std::make_move_iterator(backlog_.end()));
  backlog_.erase(first, backlog_.end());
  const Stage& stage = context_.plan->stages[stage_index_];
  has_all_rows_ = has_no_other_rows && open_count_ == 1 && backlog_.empty() &&
                  stage.local_next_stage && !stage.grouped_scan;
  const RowBatch* previous = nullptr;
  for (const std::unique_ptr<RowBatch>& batch : round_) {
    send_batch(*batch, table_.sends_text, std::exchange(previous, batch.get()));
  }
}

void RowExchange::send_batch(RowBatch& batch, bool includes_text, const RowBatch* previous) {
  GRAPH_CHECK(batch.state == RowBatch::State::kUnsent || batch.state == RowBatch::State::kReplied,
              "request {} is sent again while it is outstanding or processed", batch.request_id);
  const QueryPlan& plan = *context_.plan;
  if (batch.state == RowBatch::State::kReplied) --table_.held_reply_count;
  batch.state = RowBatch::State::kSent;
  batch.has_sent_text = includes_text;
  batch.request_id = static_cast<std::uint32_t>(table_.batches.size());
  table_.batches.push_back(&batch);
  ++table_.expected_count;
  table_.early_stop_count += may_stop_early_ ? 1 : 0;
  if (table_.new_request_count == table_.requests.size()) table_.requests.emplace_back();
  SubRequest& request = table_.requests[table_.new_request_count++];
  request.id = batch.request_id;
  request.partition = batch.partition;
  request.bytes.clear();
  request.bytes.reserve(batch.rows.size() + 64);

  ByteWriter writer(request.bytes);
  if (previous != nullptr && previous->first_operator == batch.first_operator) {
    // The global values, such as the keys of a join, are encoded once for the round.
    const std::string_view bytes = table_.requests[table_.new_request_count - 2].bytes;
    writer.write_raw(bytes.substr(0, bytes.size() - previous->rows.size()));
  } else {
    const RequestHeader header{plan.fingerprint,
                               plan.plan_hash,
                               includes_text ? plan.text : std::string_view(),
                               stage_index_,
                               batch.first_operator,
                               page_bytes_,
                               has_all_rows_,
                               table_.zone_overrides.get_bytes(),
                               context_.time_offset_ms};
    encode_request_header(writer, header);
    encode_global_slots(writer, plan.stages[stage_index_].global_slots[batch.first_operator],
                        frame_);
    if (has_next_stage_values(plan.stages[stage_index_], header)) {
      const Stage& next_stage = plan.stages[*plan.stages[stage_index_].local_next_stage];
      encode_global_slots(writer, next_stage.global_slots[0], frame_);
    }
  }
  writer.write_raw(batch.rows);
  if (request.bytes.size() > static_cast<std::size_t>(context_.settings.max_reply_bytes)) {
    throw_error(ErrorCode::kLimitExceeded,
                "the values that one partition needs exceed max_reply_bytes ({})",
                context_.settings.max_reply_bytes);
  }
  // Global values are repeated in every request of the round.
  context_.check_memory(request.bytes.size() * table_.new_request_count);
  context_.charge_work(kRowCost + static_cast<WorkBudget>(request.bytes.size() / 16));
  ++table_.counters.sub_request_count;
  table_.counters.request_bytes += request.bytes.size();
}

void RowExchange::store_reply(RowBatch& batch, std::string bytes) {
  GRAPH_CHECK(batch.state == RowBatch::State::kSent, "request {} expects no reply",
              batch.request_id);
  forget_request(batch);
  table_.counters.reply_bytes += bytes.size();
  batch.reply = std::move(bytes);
  batch.state = RowBatch::State::kReplied;
  ++table_.held_reply_count;
}

RowBatch* RowExchange::find_reply() {
  if (open_count_ == 0) return nullptr;
  for (std::size_t index = first_open_; index < round_.size(); ++index) {
    if (round_[index]->state == RowBatch::State::kReplied) return round_[index].get();
    if (!accepts_any_order_) break;
  }
  return nullptr;
}

void RowExchange::finish_reply(RowBatch& batch) {
  GRAPH_CHECK(batch.state == RowBatch::State::kReplied && open_count_ > 0,
              "request {} has no reply to finish; {} are open", batch.request_id, open_count_);
  batch.state = RowBatch::State::kProcessed;
  --table_.held_reply_count;
  memory_.release_bytes(batch.rows.size());
  std::string().swap(batch.reply);
  std::string().swap(batch.rows);
  --open_count_;
  while (first_open_ < round_.size() && round_[first_open_]->state == RowBatch::State::kProcessed) {
    ++first_open_;
  }
}

bool RowExchange::resend_if_zones_differ(RowBatch& batch, std::string_view zone_digests) {
  const ZoneOverrides::Verdict verdict = table_.zone_overrides.add_differing_zones(zone_digests);
  require_well_formed(verdict != ZoneOverrides::Verdict::kMalformed);
  context_.charge_work(std::ssize(zone_digests));
  if (verdict == ZoneOverrides::Verdict::kSameRules) return false;
  send_batch(batch, table_.sends_text);
  return true;
}

void RowExchange::resend_with_text(RowBatch& batch) {
  require_well_formed(!batch.has_sent_text);
  table_.sends_text = true;
  send_batch(batch, true);
  // Other servers probably lack the plan too; their requests need not wait for their turn.
  for (const std::unique_ptr<RowBatch>& other : round_) {
    if (other->state == RowBatch::State::kReplied && !other->has_sent_text &&
        other->reply == batch.reply) {
      send_batch(*other, true);
    }
  }
}

}  // namespace epochgraph
