#include "gateway/ingest/suppression_counter.h"

#include <algorithm>

#include "base/codec.h"
#include "model/suppression.h"

namespace epochgraph {

void SuppressionCounter::count_upserts(std::string records, Epoch epoch, SuppressionReport report,
                                       MonotonicTime deadline, Callback callback) {
  const std::uint64_t id = next_id_++;
  // Every partition has all deadlines.
  const PartitionId partition(
      static_cast<std::uint32_t>(id % view_.get_topology().partitions.size()));
  Job& job = jobs_[id] = {std::move(records),
                          std::move(report),
                          {.listener = this,
                           .owner_id = id,
                           .partition = partition,
                           .epoch = epoch - 1,
                           .kind = ReadKind::kSuppressionCount,
                           .deadline = deadline},
                          std::move(callback)};
  job.timer =
      loop_.start_timer(deadline - loop_.get_time(), [this, id] { finish_job(id, std::nullopt); });
  job.suppressed_count = job.report.record_indexes.size();
  start_next_lookup(job);
}

void SuppressionCounter::start_next_lookup(Job& job) {
  SuppressionLookup lookup{job.report.time};
  ByteReader reader(std::string_view(job.records).substr(job.offset));
  Record record;
  for (; !reader.is_at_end() && lookup.upserts.size() < kMaxLookupUpsertCount; ++job.record_index) {
    const std::string_view bytes = reader.read_string();
    if (!is_upsert(peek_operation(bytes)) ||
        std::ranges::binary_search(job.report.record_indexes, job.record_index)) {
      continue;
    }
    GRAPH_CHECK(decode_record_for_routing(bytes, record), "accepted record {} is malformed",
                job.record_index);
    UpsertKeys& keys = lookup.upserts.emplace_back(UpsertKeys{make_suppression_key(record.node)});
    if (record.is_edge_operation()) keys.target = make_suppression_key(record.target);
  }
  job.offset = job.records.size() - reader.get_remaining().size();
  if (lookup.upserts.empty()) return finish_job(job.read.owner_id, job.suppressed_count);
  std::string payload = encode_to_string(lookup);
  const Result<std::uint64_t> read_id = dispatcher_.start_read(job.read, payload, loop_.get_time());
  if (!read_id) return finish_job(job.read.owner_id, std::nullopt);
  job.read_id = *read_id;
}

void SuppressionCounter::handle_read_reply(const ReadParameters& read, std::string_view payload,
                                           MonotonicTime /*now*/) {
  Job& job = jobs_.at(read.owner_id);
  const Result<std::uint64_t> count = decode_from_string<std::uint64_t>(payload);
  if (!count) return finish_job(read.owner_id, std::nullopt);
  job.suppressed_count += *count;
  start_next_lookup(job);
}

void SuppressionCounter::handle_read_failure(const ReadParameters& read, Error /*error*/) {
  finish_job(read.owner_id, std::nullopt);
}

void SuppressionCounter::finish_job(std::uint64_t id, std::optional<std::uint64_t> count) {
  Job job = std::move(jobs_.extract(id).mapped());
  if (job.read_id) dispatcher_.cancel_read(*job.read_id);
  loop_.cancel_timer(job.timer);
  job.callback(count);
}

}  // namespace epochgraph
