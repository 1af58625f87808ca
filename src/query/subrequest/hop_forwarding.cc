#include "query/subrequest/hop_forwarding.h"

#include <algorithm>

#include "query/subrequest/wire_format.h"

namespace epochgraph {
namespace {

// The rows of larger replies gain more from the coordinator's batching and deduplication.
constexpr std::size_t kMaxSplitReplyBytes = 4096;
// Every forwarded request repeats the header and the global values.
constexpr std::size_t kMaxSplitRequestBytes = 8192;

// Rows may precede kEndTag only with a tag of at least this.
constexpr std::uint64_t kMinRowTag = std::uint64_t{Destination::kCoordinator} * 2;

// False if the coordinator must see every sub-request of the stage.
bool can_forward_stage(const QueryPlan& plan, const Stage& stage) {
  return !plan.is_volatile && plan.query.mode != QueryMode::kProfile && !stage.grouped_scan;
}

// Returns the header and the global values of a forwarded request, or nullopt if the rows may refer
// to shared values. `reader` is after the header of the original request.
std::optional<std::string> build_request_prefix(const QueryPlan& plan, RequestHeader header,
                                                ByteReader reader) {
  const auto skip_values = [&](const std::vector<Slot>& slots) {
    for (std::size_t count = 0; count < slots.size(); ++count) Value().decode(reader);
  };
  const Stage& stage = plan.stages[header.stage];
  std::string_view global_values = reader.get_remaining();
  skip_values(stage.global_slots[header.first_operator]);
  global_values.remove_suffix(reader.get_remaining().size());
  if (std::exchange(header.has_all_rows, false)) {
    skip_values(plan.stages[*stage.local_next_stage].global_slots[0]);
  }
  for (; !reader.is_at_end(); reader.read_string()) {
    if (reader.read_varint() >= plan.partition_groups.size() || !reader.is_ok())
      return std::nullopt;
  }
  std::string prefix;
  ByteWriter writer(prefix);
  encode_request_header(writer, header);
  writer.write_raw(global_values);
  return prefix;
}

// Returns nullopt if the row must pass through the coordinator.
std::optional<PartitionId> find_next_partition(const Stage& stage, std::uint64_t tag,
                                               std::string_view row) {
  const Destination destination = Destination::from_tag(tag);
  if (destination.code < Destination::kFirstPartition || destination.is_deferred ||
      stage.operators[peek_operator_index(stage, row)].deduplication == Deduplication::kRequired) {
    return std::nullopt;
  }
  return PartitionId(destination.code - Destination::kFirstPartition);
}

}  // namespace

std::optional<SplitReply> split_reply(PlanCache& plan_cache, Epoch catalog_version,
                                      std::string_view request, std::string_view reply,
                                      const ForwardingTargets& targets) {
  ByteReader reply_reader(reply);
  const auto kind = static_cast<ReplyKind>(reply_reader.read_byte());
  std::uint64_t tag = reply_reader.read_varint();
  if (kind != ReplyKind::kRows || tag < kMinRowTag || reply.size() > kMaxSplitReplyBytes ||
      request.size() > kMaxSplitRequestBytes) {
    return std::nullopt;
  }
  // FragmentExecution has accepted `request`, so it is well formed.
  const ValueLimitScope limit_scope(plan_cache.get_settings().get_value_limits());
  ByteReader request_reader(request);
  const RequestHeader header = decode_request_header(request_reader);
  const QueryPlanPtr plan = plan_cache.find_plan(header.fingerprint, catalog_version);
  if (!plan || !can_forward_stage(*plan, plan->stages[header.stage])) return std::nullopt;
  const Stage& stage = plan->stages[header.stage];
  const std::optional<std::string> prefix = build_request_prefix(*plan, header, request_reader);
  if (!prefix) return std::nullopt;

  SplitReply split;
  for (; tag != kEndTag; tag = reply_reader.read_varint()) {
    const std::string_view row = reply_reader.read_string();
    const std::optional<PartitionId> partition = find_next_partition(stage, tag, row);
    if (!partition) return std::nullopt;
    const auto server = std::ranges::find_first_of(
        targets.servers, plan->catalog->topology.partitions[partition->value].replicas);
    if (server == targets.servers.end()) return std::nullopt;
    auto forwarded = std::ranges::find(split.requests, *server, &ForwardedRequest::server);
    if (forwarded == split.requests.end()) {
      if (split.requests.size() == targets.max_request_count) return std::nullopt;
      forwarded = split.requests.insert(forwarded, {*server, *partition, *prefix});
    }
    const auto append_row = [&](std::string& output, std::uint64_t number) {
      ByteWriter writer(output);
      writer.write_varint(number);
      writer.write_string(row);
    };
    append_row(forwarded->request, partition->value);
    append_row(forwarded->reply_rows, tag);
  }
  split.remaining_reply = {static_cast<char>(ReplyKind::kRows), static_cast<char>(kEndTag)};
  split.remaining_reply += reply_reader.get_remaining();
  // A result of EXISTS probably makes the other rows needless.
  if (plan->subplans[stage.subplan].result == SubplanResult::kExists &&
      has_reply_content(split.remaining_reply)) {
    return std::nullopt;
  }
  return split;
}

bool ReplyMerger::try_add_reply(std::string_view reply) {
  ByteReader reader(reply);
  const auto kind = static_cast<ReplyKind>(reader.read_byte());
  if (kind == ReplyKind::kPlanMissing) is_plan_missing_ = true;
  if (kind != ReplyKind::kRows) return false;
  std::string_view rows = reader.get_remaining();
  std::uint64_t tag = reader.read_varint();
  for (; tag >= kMinRowTag && reader.is_ok(); tag = reader.read_varint()) reader.read_string();
  const std::size_t suffix_bytes = sizeof(kEndTag) + reader.get_remaining().size();
  const std::uint64_t edge_count = reader.read_varint();
  const std::uint64_t node_count = reader.read_varint();
  if (tag != kEndTag || !reader.is_ok()) return false;
  rows.remove_suffix(suffix_bytes);
  rows_ += rows;
  records_ += reader.get_remaining();
  edge_count_ += edge_count;
  node_count_ += node_count;
  return true;
}

std::string ReplyMerger::encode_reply() const {
  // Only a repetition with the query text, along the same path, gives that server the plan.
  if (is_plan_missing_) return {static_cast<char>(ReplyKind::kPlanMissing)};
  std::string reply;
  ByteWriter writer(reply);
  writer.write_byte(static_cast<std::uint8_t>(ReplyKind::kRows));
  writer.write_raw(rows_);
  writer.write_byte(kEndTag);
  writer.write_varint(edge_count_);
  writer.write_varint(node_count_);
  writer.write_raw(records_);
  return reply;
}

}  // namespace epochgraph
