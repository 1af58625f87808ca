#include "tests/simulation/kafka/source_operator.h"

#include <fmt/ranges.h>

#include "tests/simulation/kafka/identity_mapping.h"
#include "tools/backup/backup_snapshot.h"

namespace epochgraph::simulation {
namespace {

constexpr Duration kRetryDuration = 1h;

}  // namespace

void SourceOperator::start_commands(bool uses_mapping) {
  uses_mapping_ = uses_mapping;
  start_process(&SourceOperator::run_commands);
}

void SourceOperator::start_process(void (SourceOperator::*work)()) {
  client_.emplace(apis_.make_client_options()).mark_urls_as_verified();
  process_.emplace(simulator_, [this, work] {
    if (const Status status = catch_error([&] { (this->*work)(); }); !status)
      history_.report_violation(ViolationKind::kUnexpectedError, status.get_error().message);
  });
}

void SourceOperator::run_commands() {
  const double change_probability = random_.draw_bool(0.3) ? 0 : 0.1;
  for (put_source(); !supervise_source();) {
    get_thread_runtime().sleep_for(random_.draw_duration(0ms, is_final_ ? 50ms : 500ms));
    if (is_final_ || !random_.draw_bool(change_probability)) continue;
    if (random_.draw_bool(0.4)) {
      delete_source();
      get_thread_runtime().sleep_for(random_.draw_duration(0ms, 1s));
      ++counts_["source_deletions"];
    }
    put_source();
    ++counts_["source_redefinitions"];
  }
}

bool SourceOperator::supervise_source() {
  const bool is_final = is_final_;
  const JsonDocument status(get_or_throw(send_request("GET", "")));
  const std::string previous_node = std::exchange(consuming_node_, get_text(status["node"]));
  if (!previous_node.empty() && previous_node != consuming_node_) ++counts_["source_takeovers"];
  const std::string cause = get_text(status["halt"]["cause"]);
  if (cause == "invalid_message") {
    skip_message(status["halt"]["partition"].get_uint64(), status["halt"]["offset"].get_uint64());
    return false;
  }
  const bool expects_halt = history_.get_source().expects_halt();
  if (!cause.empty() && !expects_halt)
    throw_error(ErrorCode::kInternal, "the source has halted on an intact topic: {}",
                get_text(status["error"]));
  if (!is_final || (expects_halt ? cause.empty() : !has_caught_up(status))) return false;
  if (!check_quarantine(status)) return false;
  if (expects_halt) delete_source();
  ++counts_[expects_halt ? "halts_at_lost_messages" : "caught_up_sources"];
  return true;
}

Result<std::string> SourceOperator::send_request(std::string_view method,
                                                 std::string_view path_suffix,
                                                 std::string_view body) {
  Result<std::string> reply = client_->send_with_retries(
      {method, fmt::format("/v1/sources/{}{}", kSourceName, path_suffix), body, 2s},
      kRetryDuration);
  last_reply_ = reply ? *reply : reply.get_error().message;
  return reply;
}

// A delayed copy of an earlier command has no effect, because of its id and epoch.
Result<Epoch> SourceOperator::send_command(std::string_view method, std::string_view path_suffix,
                                           std::string_view body) {
  consuming_node_.clear();
  const Epoch epoch = fetch_restore_status(*client_, kRetryDuration).epoch;
  const Result<std::string> reply = send_request(
      method,
      fmt::format("{}?command_id={}&command_epoch={}", path_suffix, random_.draw_bits(), epoch),
      body);
  RETURN_IF_ERROR(reply);
  return Epoch(JsonDocument(*reply)["epoch"].get_uint64());
}

void SourceOperator::put_source() {
  SourceHistory& source = history_.get_source();
  source.stop_epoch.reset();
  source.stop_positions.clear();
  const std::string mapping =
      uses_mapping_ && random_.draw_bool(0.7)
          ? fmt::format(R"(, "value_format": "json", "mapping": {})", make_identity_mapping())
          : "";
  const Epoch epoch = get_or_throw(
      send_command("PUT", "",
                   fmt::format(
                       R"({{"brokers": "kafka:9092", "topic": "events", "start": "earliest",
           "node_deletes": "ordered", "tombstones": "ignore", "on_invalid": "{}"{}}})",
                       random_.draw_bool() ? "halt" : "skip", mapping)));
  if (!source.creation_epoch) source.creation_epoch = epoch;
  counts_["mapped_sources"] += mapping.empty() ? 0 : 1;
}

void SourceOperator::delete_source() {
  history_.get_source().creation_epoch.reset();
  history_.get_source().stop_epoch = get_or_throw(send_command("DELETE", ""));
}

void SourceOperator::skip_message(std::size_t partition, std::uint64_t offset) {
  const auto& records = history_.get_source().partitions.at(partition).records;
  if (offset >= records.size() || records[offset].validity == MessageValidity::kValid)
    throw_error(ErrorCode::kInternal, "the source has halted at a valid message: {}", last_reply_);
  const bool may_become_valid = records[offset].validity == MessageValidity::kValidInLaterSchema;
  if (may_become_valid && !is_final_ && random_.draw_bool(0.7)) return;
  const Result<Epoch> epoch = send_command(
      "POST", "/skip", fmt::format(R"({{"partition": {}, "offset": {}}})", partition, offset));
  // Then the halt may have ended, or have another cause by now.
  if (!epoch && (may_become_valid || history_.get_source().expects_halt())) return;
  get_or_throw(epoch);
  ++counts_["skip_commands"];
}

bool SourceOperator::has_caught_up(const JsonDocument& status) const {
  std::uint64_t lag = 0;
  for (const PartitionHistory& partition : history_.get_source().partitions)
    lag += partition.records.size();
  for (const JsonElement partition : get_array(status["partitions"]))
    lag -= partition["next_offset"].get_uint64().value();
  return lag == 0 && get_text(status["state"]) == "running" && !status["lag_ms"].is_null() &&
         status["lag_ms"].get_int64().value() < 1000;
}

bool SourceOperator::check_quarantine(const JsonDocument& status) {
  const JsonDocument quarantine(get_or_throw(send_request("GET", "/quarantine?limit=1000")));
  std::set<std::pair<std::uint64_t, std::uint64_t>> listed;
  for (const JsonElement message : get_array(quarantine["messages"]))
    listed.emplace(message["partition"].get_uint64().value(),
                   message["offset"].get_uint64().value());
  counts_["quarantined_messages"] += listed.size();
  for (const JsonElement partition : get_array(status["partitions"])) {
    const std::uint64_t index = partition["partition"].get_uint64();
    const std::uint64_t next_offset = partition["next_offset"].get_uint64();
    counts_["consumed_offsets"] += next_offset;
    for (std::uint64_t offset = 0; offset < next_offset; ++offset) {
      const auto& records = history_.get_source().partitions.at(index).records;
      const bool is_listed = listed.erase({index, offset}) > 0;
      if (offset < records.size() &&
          records[offset].validity !=
              (is_listed ? MessageValidity::kValid : MessageValidity::kInvalid))
        continue;
      throw_error(ErrorCode::kInternal, "the quarantine is wrong at offset {} of partition {}: {}",
                  offset, index, last_reply_);
    }
  }
  if (listed.empty()) return true;
  // A halt is reported while the batches before it may still be in flight.
  const JsonDocument later_status(get_or_throw(send_request("GET", "")));
  for (const JsonElement partition : get_array(later_status["partitions"])) {
    const std::uint64_t index = partition["partition"].get_uint64();
    listed.erase(listed.lower_bound({index, 0}),
                 listed.lower_bound({index, partition["next_offset"].get_uint64().value()}));
  }
  if (!listed.empty())
    throw_error(ErrorCode::kInternal, "the quarantine has the unread offsets {}", listed);
  return false;
}

}  // namespace epochgraph::simulation
