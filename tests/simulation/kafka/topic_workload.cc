#include "tests/simulation/kafka/topic_workload.h"

#include <fmt/ranges.h>

namespace epochgraph::simulation {

using enum TopicRecord::Kind;

void TopicWorkload::start_producer(bool is_mappable) {
  is_mappable_ = is_mappable;
  is_producing_ = true;
  invalid_probability_ = 0.02 * static_cast<double>(random_.draw_integer(0, 3));
  if (topic_.partitions.empty()) {
    topic_.partitions.resize(random_.draw_index(history_.get_source().partitions.size()) + 1);
    topic_.is_compacted = random_.draw_bool();
  }
  // A restored cluster lacks the schema versions after its backup.
  for (std::size_t partition = 0; partition < topic_.partitions.size(); ++partition) {
    const std::vector<TopicRecord>& records = topic_.partitions[partition].records;
    for (std::size_t offset = 0; offset < records.size(); ++offset) {
      if (records[offset].value.value_or("").find("Version") != std::string::npos)
        get_history(partition).records[offset].validity = MessageValidity::kValidInLaterSchema;
    }
  }
  run_producer();
}

bool TopicWorkload::can_resume_from(const BackupManifest& manifest) const {
  std::vector<std::int64_t> positions(topic_.partitions.size());
  for (const BackupStream& stream : manifest.streams) {
    if (const auto partition = SourceHistory::parse_partition(stream.stream))
      positions.at(*partition) = static_cast<std::int64_t>(stream.position);
  }
  return !history_.get_source().expects_halt() &&
         std::ranges::equal(topic_.partitions, positions, std::less_equal(),
                            &TopicPartition::earliest_offset);
}

TimestampMs TopicWorkload::get_wall_time() const {
  return SimulatedLoop::kStartWallTime + simulator_.scheduler.get_elapsed_time() / 1ms;
}

std::string TopicWorkload::format_forbidden_event() {
  return R"({"op":"upsert_node","label":"Account","id":-1,"props":{"score":99}})";
}

void TopicWorkload::run_producer() {
  if (!is_producing_) return;
  simulator_.scheduler.schedule_task(random_.draw_duration(0ms, 200ms), [this] { run_producer(); });
  const std::size_t partition = random_.draw_index(topic_.partitions.size());
  if (!topic_.partitions[partition].has_leader || get_history(partition).max_position) return;
  for (auto count = random_.draw_integer(1, 3); count > 0; --count) {
    if (random_.draw_bool(invalid_probability_)) {
      append_invalid_message(partition);
    } else if (!is_mappable_ && history_.get_features().has_schema_changes &&
               random_.draw_bool(0.1)) {
      append_versioned_message(partition);
    } else if (random_.draw_bool(0.03)) {
      append_record(partition, kMessage, std::nullopt);
    } else if (random_.draw_bool(0.15)) {
      while (random_.draw_bool())
        append_record(partition, kAbortedMessage, format_forbidden_event());
      append_record(partition, kTransactionMarker, std::nullopt);
      ++counts_["offset_gaps"];
    } else {
      append_valid_message(partition);
    }
  }
}

void TopicWorkload::append_record(std::size_t partition, TopicRecord::Kind kind,
                                  std::optional<std::string> value, MessageValidity validity) {
  TopicPartition& log = topic_.partitions[partition];
  log.records.push_back({kind, std::move(value), get_wall_time(), log.leader_epoch});
  get_history(partition).records.push_back({history_.get_generated_seq(get_stream(partition)),
                                            simulator_.scheduler.get_elapsed_time(), validity});
}

std::int64_t TopicWorkload::append_valid_message(std::size_t partition) {
  std::vector<std::string> events(is_mappable_ ? 1 : random_.draw_integer(1, 3));
  for (std::string& text : events) {
    const Event event = generate_event(random_, get_stream(partition), get_wall_time(),
                                       history_.get_features(), {});
    history_.append_event(get_stream(partition), event);
    text = format_event_line(event, random_.draw_index(2));
    text.erase(1, text.find(','));  // The field "seq".
  }
  append_record(partition, kMessage,
                events.size() == 1 ? events[0] : fmt::format("[{}]", fmt::join(events, ",")));
  return topic_.partitions[partition].get_end_offset() - 1;
}

void TopicWorkload::append_invalid_message(std::size_t partition) {
  std::string value = R"({"op":"upsert_node","label":"Account","id":[],"props":{}})";
  if (!is_mappable_) value = fmt::format("[{},{}]", format_forbidden_event(), value);
  if (random_.draw_bool(0.3)) value.pop_back();
  append_record(partition, kMessage, std::move(value), MessageValidity::kInvalid);
}

// It names the label of the newest schema version, or of the next one, and has no effect.
void TopicWorkload::append_versioned_message(std::size_t partition) {
  const bool is_acknowledged = !history_.get_stable_versions().empty() && random_.draw_bool(0.8);
  const std::size_t version = history_.get_schema_versions().size() - (is_acknowledged ? 1 : 0);
  if (version == 0) return;
  append_record(partition, kMessage,
                fmt::format(R"({{"op":"delete_node","label":"Version{}","id":0}})", version),
                is_acknowledged ? MessageValidity::kValid : MessageValidity::kValidInLaterSchema);
}

void TopicWorkload::diverge_log(std::size_t partition, std::int64_t offset) {
  TopicPartition& log = topic_.partitions[partition];
  get_history(partition).max_position = log.first_unfetched_offset;
  const std::int64_t end_offset =
      offset + random_.draw_integer(0, 2 * (log.get_end_offset() - offset));
  log.records.resize(offset);
  log.records.resize(end_offset,
                     {kMessage, format_forbidden_event(), get_wall_time(), log.leader_epoch});
  log.open_transaction_offset.reset();
}

}  // namespace epochgraph::simulation
