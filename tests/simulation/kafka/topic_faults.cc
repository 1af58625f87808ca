// The TopicWorkload's faults.
#include <spdlog/spdlog.h>

#include "kafka/state/source_records.h"
#include "tests/simulation/kafka/topic_workload.h"

namespace epochgraph::simulation {

using enum TopicRecord::Kind;

void TopicWorkload::start_faults() {
  has_faults_ = true;
  may_lose_messages_ = random_.draw_bool(0.4);
  inject_next_fault();
}

void TopicWorkload::stop_faults() {
  has_faults_ = false;
  for (const auto& [index, repair] : std::exchange(pending_repairs_, {})) repair();
}

void TopicWorkload::inject_next_fault() {
  static constexpr auto kKinds = std::to_array<FaultKind>({
      {"pause_consumer", &TopicWorkload::pause_consumer},
      {"disconnect_brokers", &TopicWorkload::disconnect_gateways},
      {"slow_brokers", &TopicWorkload::slow_brokers},
      {"change_partition_leader", &TopicWorkload::change_leader},
      {"open_transaction", &TopicWorkload::open_transaction},
      {"add_topic_partition", &TopicWorkload::add_partition},
      {"delete_saved_messages", &TopicWorkload::delete_saved_messages},
      {"truncate_unread_messages", &TopicWorkload::truncate_unread_messages},
      {"delete_unread_messages", &TopicWorkload::delete_unread_messages, true},
      {"compact_unread_message", &TopicWorkload::compact_unread_message, true},
      {"truncate_saved_messages", &TopicWorkload::truncate_saved_messages, true},
      {"recreate_topic", &TopicWorkload::recreate_topic, true},
  });
  simulator_.scheduler.schedule_task(random_.draw_duration(0ms, 1s), [this] {
    if (!has_faults_) return;
    inject_next_fault();
    const FaultKind& kind = random_.draw_element(kKinds);
    const std::size_t partition = random_.draw_index(topic_.partitions.size());
    if (get_history(partition).max_position) return;
    if (kind.loses_messages &&
        (!may_lose_messages_ || history_.get_source().expects_halt() || random_.draw_bool()))
      return;
    if (!(this->*kind.inject)(partition)) return;
    spdlog::info("simulation: injected {} into topic partition {}, which ends at offset {}",
                 kind.name, partition, topic_.partitions[partition].get_end_offset());
    ++counts_[kind.name];
  });
}

void TopicWorkload::schedule_repair(std::function<void()> repair, Duration min_delay) {
  pending_repairs_[++repair_count_] = std::move(repair);
  simulator_.scheduler.schedule_task(
      min_delay + random_.draw_duration(0ms, random_.draw_bool(0.7) ? 1s : 5s),
      [this, index = repair_count_] {
        if (auto entry = pending_repairs_.extract(index)) entry.mapped()();
      });
}

// It continues with its pending batches after another gateway has taken over.
bool TopicWorkload::pause_consumer(std::size_t /*partition*/) {
  const ServerId id = random_.draw_element(cluster_.get_gateway_ids());
  const Gateway* gateway = cluster_.find_gateway(id);
  if (gateway == nullptr) return false;
  const Result<SourceState> source = read_source(gateway->get_timeline(), std::string(kSourceName));
  if (!source || source->lease.gateway != id) return false;
  cluster_.pause_server(id);
  schedule_repair([this, id] { cluster_.resume_server(id); }, 1s);
  return true;
}

bool TopicWorkload::disconnect_gateways(std::size_t /*partition*/) {
  for (const ServerId id : cluster_.get_gateway_ids()) {
    if (random_.draw_bool(0.3)) continue;
    schedule_repair([this, entry = topic_.disconnected_gateways.insert(id)] {
      topic_.disconnected_gateways.erase(entry);
    });
  }
  return true;
}

bool TopicWorkload::slow_brokers(std::size_t /*partition*/) {
  topic_.max_latency = random_.draw_duration(10ms, 400ms);
  schedule_repair([this] { topic_.max_latency = SimulatedTopic().max_latency; });
  return true;
}

bool TopicWorkload::change_leader(std::size_t partition) {
  topic_.partitions[partition].has_leader = false;
  ++topic_.partitions[partition].leader_epoch;
  schedule_repair([this, partition] { topic_.partitions[partition].has_leader = true; });
  return true;
}

// The messages behind the transaction are committed, but unreadable until it is aborted.
bool TopicWorkload::open_transaction(std::size_t partition) {
  TopicPartition& log = topic_.partitions[partition];
  if (log.open_transaction_offset) return false;
  log.open_transaction_offset = log.get_end_offset();
  append_record(partition, kAbortedMessage, format_forbidden_event());
  schedule_repair([this, partition] {
    if (std::exchange(topic_.partitions[partition].open_transaction_offset, std::nullopt))
      append_record(partition, kTransactionMarker, std::nullopt);
  });
  return true;
}

bool TopicWorkload::add_partition(std::size_t /*partition*/) {
  if (topic_.partitions.size() == history_.get_source().partitions.size()) return false;
  topic_.partitions.emplace_back();
  return true;
}

bool TopicWorkload::delete_saved_messages(std::size_t partition) {
  std::int64_t& earliest_offset = topic_.partitions[partition].earliest_offset;
  const std::int64_t offset =
      static_cast<std::int64_t>(get_history(partition).saved_position) - random_.draw_integer(0, 3);
  if (offset <= earliest_offset) return false;
  earliest_offset = offset;
  return true;
}

// No client has fetched these messages, so the source must continue as if they had never existed.
bool TopicWorkload::truncate_unread_messages(std::size_t partition) {
  TopicPartition& log = topic_.partitions[partition];
  if (log.first_unfetched_offset == log.get_end_offset()) return false;
  const std::int64_t offset =
      random_.draw_integer(log.first_unfetched_offset, log.get_end_offset() - 1);
  ++log.leader_epoch;
  log.records.resize(offset);
  if (log.open_transaction_offset >= offset) log.open_transaction_offset.reset();
  get_history(partition).records.resize(offset);
  history_.truncate_events(get_stream(partition),
                           get_history(partition).count_events_below(offset));
  return true;
}

bool TopicWorkload::delete_unread_messages(std::size_t partition) {
  TopicPartition& log = topic_.partitions[partition];
  // Without a position, "earliest" may be unresolved.
  if (get_history(partition).saved_position == 0 || log.open_transaction_offset) return false;
  get_history(partition).max_position = append_valid_message(partition);
  log.earliest_offset = log.get_end_offset();
  if (random_.draw_bool()) append_valid_message(partition);
  return true;
}

bool TopicWorkload::compact_unread_message(std::size_t partition) {
  if (!topic_.is_compacted) return false;
  get_history(partition).max_position = append_valid_message(partition);
  topic_.partitions[partition].records.back().kind = kCompacted;
  append_valid_message(partition);
  return true;
}

bool TopicWorkload::truncate_saved_messages(std::size_t partition) {
  TopicPartition& log = topic_.partitions[partition];
  const PartitionHistory& history = get_history(partition);
  const std::int64_t offset =
      static_cast<std::int64_t>(history.saved_position) - random_.draw_integer(1, 5);
  if (offset < log.earliest_offset ||
      history.count_events_below(offset) == history.count_events_below(history.saved_position))
    return false;
  ++log.leader_epoch;
  diverge_log(partition, offset);
  return true;
}

bool TopicWorkload::recreate_topic(std::size_t partition) {
  // Without a position, the source may not know the topic's id.
  if (get_history(partition).saved_position == 0) return false;
  topic_.id = "second";
  for (std::size_t index = 0; index < topic_.partitions.size(); ++index) {
    topic_.partitions[index].earliest_offset = 0;
    topic_.partitions[index].leader_epoch = 0;
    diverge_log(index, 0);
  }
  return true;
}

}  // namespace epochgraph::simulation
