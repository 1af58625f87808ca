#include "sequencer/indexes/index_backfill.h"

#include <algorithm>

#include "model/record.h"

namespace epochgraph {
namespace {

constexpr Duration kMinRequestTimeout = 200ms;
constexpr Duration kMaxRequestTimeout = 5s;

}  // namespace

void IndexBackfill::handle_page(IndexPage page) {
  if (progress_ && progress_->request_time && page.request_id == progress_->request_id)
    progress_->page = std::move(page);
}

bool IndexBackfill::is_complete(const Catalog& catalog) const {
  return progress_ && progress_->property == catalog.promoted_property &&
         progress_->partition.value == catalog.get_partition_count();
}

void IndexBackfill::extend_entry(EpochEntry& entry, const Catalog& catalog, bool may_grow,
                                 AdmissionCheck admit_records) {
  records_ = {};
  if (!catalog.promoted_property) return progress_.reset();
  if (!progress_ || progress_->property != catalog.promoted_property)
    progress_ = Progress{*catalog.promoted_property, entry.epoch};
  if (!may_grow) {
    // Abandons the pending request, so that `changed_nodes` need not grow meanwhile.
    progress_ = Progress{progress_->property,  entry.epoch,       {},
                         progress_->partition, progress_->cursor, progress_->replica_index};
    return;
  }
  if (progress_->page) consume_page(catalog, admit_records);
  record_changes(entry, catalog);
  if (!records_.empty()) entry.batches.push_back({.records = records_});
  if (!is_complete(catalog)) request_page(catalog, entry.closed_epoch);
}

void IndexBackfill::record_changes(const EpochEntry& entry, const Catalog& catalog) {
  const auto [label, property] = progress_->property;
  // Under a merge rule, a page combines with the later upserts in any order.
  const bool is_overwritten =
      catalog.schema.get_label(label).properties[property.value].merge_rule == MergeRule::kNone;
  Record record;
  for (const LoggedBatch& batch : entry.batches) {
    for (ByteReader reader(batch.records); !reader.is_at_end();) {
      const bool is_valid = decode_record_for_routing(reader.read_string(), record);
      if (!is_valid || record.node.label != label) continue;
      if (record.operation == Operation::kDeleteNode ||
          (is_overwritten && find_update(record.properties, property) != nullptr)) {
        progress_->changed_nodes[catalog.make_key(label, record.node.id)] = entry.epoch;
      }
    }
  }
}

void IndexBackfill::consume_page(const Catalog& catalog, AdmissionCheck admit_records) {
  IndexPage page = *std::exchange(progress_->page, std::nullopt);
  Record record;
  for (ByteReader reader(page.records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    GRAPH_CHECK(decode_record(bytes, record), "malformed record in an index page of partition {}",
                progress_->partition);
    if (!progress_->changed_nodes.contains(catalog.make_key(record.node.label, record.node.id)))
      ByteWriter(records_).write_string(bytes);
  }
  // The request stays pending, so it is repeated after its timeout.
  if (!records_.empty() && !admit_records(records_)) return records_.clear();
  progress_->request_time.reset();
  progress_->cursor = std::move(page.next_cursor);
  if (progress_->cursor.empty()) ++progress_->partition;
}

void IndexBackfill::request_page(const Catalog& catalog, Epoch closed_epoch) {
  Progress& progress = *progress_;
  const MonotonicTime now = context_.loop.get_time();
  if (closed_epoch < progress.min_epoch) return;
  if (progress.request_time) {
    if (now - *progress.request_time < progress.timeout) return;
    ++progress.replica_index;
  }
  // A page with a very long string may need more time.
  progress.timeout = progress.request_time ? std::min(2 * progress.timeout, kMaxRequestTimeout)
                                           : kMinRequestTimeout;
  progress.min_epoch = closed_epoch;
  absl::erase_if(progress.changed_nodes,
                 [&](const auto& change) { return change.second <= closed_epoch; });
  progress.request_id = context_.loop.generate_random();
  progress.request_time = now;
  const std::vector<ServerId>& replicas =
      catalog.topology.partitions[progress.partition.value].replicas;
  context_.messenger.send_message(
      replicas[progress.replica_index % replicas.size()],
      IndexPageRequest{progress.request_id, progress.partition, progress.property, closed_epoch,
                       progress.cursor});
}

}  // namespace epochgraph
