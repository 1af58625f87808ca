#include "api/kafka/order_verifier.h"

#include <absl/container/flat_hash_set.h>

#include "base/bytes.h"

namespace epochgraph {
namespace {

// Producers' timestamps that are further apart are trusted, unless the topic shows a larger skew.
constexpr TimestampMs kMaxAssumedSkewMs = 60'000;
constexpr TimestampMs kSkewLifetimeMs = 600'000;

// Leaves what a later delete of `nodes` would leave: the other endpoint of each edge.
std::string remove_upserts(std::string_view records,
                           const absl::flat_hash_set<std::uint64_t>& nodes) {
  std::string result;
  for (ByteReader reader(records); !reader.is_at_end();) {
    Record record;
    GRAPH_CHECK(decode_record(reader.read_string(), record),
                "the event parser wrote a malformed record");
    const bool is_edge_upsert = record.operation == Operation::kUpsertEdge;
    const bool is_node_deleted = (is_edge_upsert || record.operation == Operation::kUpsertNode) &&
                                 nodes.contains(hash_node(record.node));
    const bool is_target_deleted = is_edge_upsert && nodes.contains(hash_node(record.target));
    if (!is_node_deleted && !is_target_deleted) {
      append_record(record, result);
    } else if (is_edge_upsert && is_node_deleted != is_target_deleted) {
      append_record({Operation::kUpsertNode, is_node_deleted ? record.target : record.node},
                    result);
    }
  }
  return result;
}

void remove_merge_offsets(MetadataUpdate& quarantine_update) {
  Result<QuarantinedMessage> message =
      decode_quarantined_message(quarantine_update.value.value_or(""));
  GRAPH_CHECK(message, "the gate wrote a malformed quarantine record");
  message->merge_offsets.clear();
  quarantine_update.value = encode_quarantined_message(*message);
}

void report_pair(PartitionStep& step, std::size_t earlier_partition, std::int64_t earlier_offset,
                 std::string_view finding, AnomalyKind kind) {
  if (step.anomaly && step.anomaly->kind >= kind) return;
  step.anomaly = {
      fmt::format("offset {} of partition {} was read after offset {} of partition {}, and one "
                  "deletes a node that the other upserts; {}",
                  step.next_offset - 1, step.partition, earlier_offset, earlier_partition, finding),
      kind};
}

}  // namespace

void OrderVerifier::AccessHistory::add_access(const Access& access) {
  if (newest.partition != access.partition) older = newest;
  newest = access;
}

const OrderVerifier::Access* OrderVerifier::find_access(RecentMap<AccessHistory>& table,
                                                        std::uint64_t node,
                                                        std::size_t excluded_partition) {
  const AccessHistory* history = table.find_value(node);
  if (history == nullptr) return nullptr;
  const Access& access =
      history->newest.partition == excluded_partition ? history->older : history->newest;
  return access.offset < 0 ? nullptr : &access;
}

void OrderVerifier::measure_skew(std::size_t partition, TimestampMs timestamp) {
  last_timestamps_.resize(std::max(last_timestamps_.size(), partition + 1), -1);
  if (timestamp - skew_timestamp_ > skew_ms_ + kSkewLifetimeMs) skew_ms_ = 0;
  const TimestampMs decrease_ms = std::exchange(last_timestamps_[partition], timestamp) - timestamp;
  if (decrease_ms < skew_ms_) return;
  skew_ms_ = decrease_ms;
  skew_timestamp_ = timestamp;
}

// A session's first sample includes messages of any age.
bool OrderVerifier::is_observed_after(const MessageOrder& order, const Access& earlier) const {
  return order.visible_sample > 1 && sample_base_ + order.visible_sample > earlier.release_sample;
}

void OrderVerifier::check_pair(PartitionStep& step, const Access& earlier,
                               bool is_earlier_a_delete) const {
  const auto report_finding = [&](std::string_view finding, bool is_contradiction) {
    report_pair(step, earlier.partition, earlier.offset, finding,
                is_contradiction ? AnomalyKind::kContradictedOrder : AnomalyKind::kUnprovenOrder);
  };
  const TimestampMs distance_ms = step.order.timestamp - earlier.timestamp;
  if (distance_ms < 0) {
    // Concurrent producers with one clock cause this too, so it does not make the source stale.
    report_finding(fmt::format("its timestamp is {} ms earlier", -distance_ms), true);
  } else if (distance_ms == 0 && is_earlier_a_delete) {
    report_finding("the delete was applied first, although the timestamps are equal", false);
  } else if (step.order.is_broker_time || is_observed_after(step.order, earlier)) {
    return;
  } else if (skew_ms_ > 0 && distance_ms <= skew_ms_) {
    report_finding(fmt::format("their timestamps are {} ms apart, and those of one partition "
                               "decrease by up to {} ms",
                               distance_ms, skew_ms_),
                   false);
  } else if (distance_ms <= kMaxAssumedSkewMs) {
    report_finding(
        fmt::format("only the producers' timestamps, {} ms apart, give their order", distance_ms),
        false);
  }
}

void OrderVerifier::add_unverified_messages(const std::vector<PartitionCursor>& cursors,
                                            TimestampMs now) {
  for (std::size_t partition = 0; partition < cursors.size(); ++partition) {
    if (cursors[partition].position > 0) max_timestamps_[partition] = {now, now};
  }
}

// An invalid message may name any node.
bool OrderVerifier::may_precede_applied_message(const PartitionStep& step) const {
  return std::ranges::any_of(max_timestamps_, [&](const auto& entry) {
    const auto& [partition, timestamps] = entry;
    // A delete of its own partition can drop upserts whose timestamps follow the message's.
    if (partition == step.partition) return timestamps.of_deletes > step.order.timestamp;
    return timestamps.of_deletes >= step.order.timestamp ||
           (step.may_delete_node && timestamps.of_upserts > step.order.timestamp);
  });
}

void OrderVerifier::verify_step(PartitionStep& step, const NodeAccesses& accesses,
                                TimestampMs now) {
  const MessageOrder& order = step.order;
  measure_skew(step.partition, order.timestamp);
  newest_sample_ = sample_base_ + order.release_sample;
  const bool is_quarantined = step.quarantine_update.has_value();
  if (is_quarantined && may_precede_applied_message(step))
    remove_merge_offsets(*step.quarantine_update);
  auto& [of_deletes, of_upserts] = max_timestamps_[step.partition];
  const bool may_delete = is_quarantined ? step.may_delete_node : !accesses.deleted.empty();
  const bool may_upsert = is_quarantined || !accesses.upserted.empty();
  if (may_delete && of_deletes < order.timestamp) of_deletes = order.timestamp;
  if (may_upsert && of_upserts < order.timestamp) of_upserts = order.timestamp;
  absl::flat_hash_set<std::uint64_t> deleted_nodes;
  for (const std::uint64_t node : accesses.upserted) {
    const Access* deletion = find_access(deletes_, node, step.partition);
    if (deletion == nullptr) continue;
    // A broker's timestamp precedes the replication, for which acks=1 does not wait. A producer's
    // earlier timestamp may as well come from a slow clock. A delete that was read before the
    // upsert's time has the timestamp of a fast clock.
    const bool precedes_delete =
        order.timestamp == deletion->timestamp
            ? !is_observed_after(order, *deletion)
            : order.is_broker_time && deletion->is_broker_time &&
                  order.timestamp < std::min(deletion->timestamp, deletion->read_time);
    if (precedes_delete) {
      deleted_nodes.insert(node);
      report_pair(step, deletion->partition, deletion->offset,
                  "by their timestamps the delete is the later one, so the node stays deleted",
                  AnomalyKind::kDroppedUpsert);
    } else {
      check_pair(step, *deletion, true);
    }
  }
  for (const std::uint64_t node : accesses.deleted) {
    if (const Access* upsert = find_access(upserts_, node, step.partition))
      check_pair(step, *upsert, false);
  }
  if (!deleted_nodes.empty())
    step.events.records = remove_upserts(step.events.records, deleted_nodes);

  const Access access{step.next_offset - 1, order.timestamp, now,
                      newest_sample_,       step.partition,  order.is_broker_time};
  for (const std::uint64_t node : accesses.deleted) deletes_.insert_key(node).add_access(access);
  for (const std::uint64_t node : accesses.upserted) {
    if (!deleted_nodes.contains(node)) upserts_.insert_key(node).add_access(access);
  }
}

}  // namespace epochgraph
