#include "storage/reads/read_replier.h"

#include <algorithm>
#include <bit>

#include "base/query_isolation.h"
#include "query/subrequest/hop_forwarding.h"

namespace epochgraph::storage {
namespace {

constexpr std::size_t kMaxUnsentBytes = std::size_t{64} << 20;
// Smaller replies are sent to a full connection too, once their read has started.
constexpr std::size_t kLargeReplyBytes = 64 << 10;
// In slices: about a millisecond.
constexpr std::uint64_t kMinReportInterval = 16;
constexpr std::uint64_t kReportsPerDoubling = 8;
// A warming read that times out leaves its work to the next one.
constexpr std::chrono::microseconds kWarmingTimeout = 2s;
// A longer read does much besides using stored aggregates, which no replica should repeat.
constexpr std::int64_t kMaxWarmingSliceCount = 128;
constexpr std::size_t kMaxWarmingQueuedBytes = 1 << 20;

ReadReply make_result(const ReadExecution& execution, std::string_view payload) {
  ReadReply reply{.payload = payload};
  if (execution.get_catalog().cluster_version >= kFourthClusterVersion)
    reply.trailer.value = {.cpu_time = execution.get_usage().cpu_time};
  return reply;
}

}  // namespace

void ReadReplier::handle_announcement(ServerId sender, const ReplyRouteAnnouncement& announcement) {
  replicas_.get_reply_routes().record_route(announcement.route_key,
                                            {&context_, sender, context_.loop.get_time()});
}

bool ReadReplier::is_connection_full(ServerId gateway) const {
  return context_.messenger.get_network().get_queued_bytes(gateway) > kMaxUnsentBytes;
}

void ReadReplier::send_result(const ReadExecution& execution,
                              const LocalResultHandler* local_handler) {
  const AcceptedRead& read = execution.get_read();
  if (const Error* reason = execution.find_decline_reason()) {
    send_error(read, ReadStatus::kDeclined, *reason);
  } else if (execution.get_reply().size() > kLargeReplyBytes && is_connection_full(read.sender)) {
    send_refusal(read, ReadStatus::kOverloaded);
  } else if (const Status status = check_reply_memory(execution); !status) {
    send_error(read, ReadStatus::kQueryError, status.get_error());
  } else if (!try_forward_rows(execution)) {
    send_reply(read, make_result(execution, execution.get_reply()), local_handler);
  }
  send_warming_reads(execution);
}

void ReadReplier::send_warming_reads(const ReadExecution& execution) {
  const std::optional<std::string> payload = execution.make_warming_payload();
  if (!payload) return;
  replicas_.report_aggregate_use(execution.get_aggregate_use(), *payload);
  const ReadRequest& original = execution.get_read().request;
  // A warming read is a background read, so it causes no further one.
  if (original.priority != ReadPriority::kInteractive ||
      execution.get_slice_count() > kMaxWarmingSliceCount) {
    return;
  }
  ReadRequest request = original;
  request.timeout = kWarmingTimeout;
  request.priority = ReadPriority::kBackground;
  request.payload = *payload;
  // A branch without a route sends no message, so no gateway cancels it.
  request.forwarding = ReadForwarding{.branch_id = 1};
  for (const ServerId server :
       execution.get_catalog().topology.partitions[request.partition.value].replicas) {
    if (server != context_.server_id &&
        context_.messenger.get_network().get_queued_bytes(server) < kMaxWarmingQueuedBytes) {
      context_.messenger.send_message(server, request);
    }
  }
}

Status ReadReplier::check_reply_memory(const ReadExecution& execution) const {
  const AcceptedRead& read = execution.get_read();
  const std::size_t reply_bytes = execution.get_reply().size();
  if (reply_bytes <= kLargeReplyBytes || read.request.kind != ReadKind::kQuery) return {};
  return check_message_memory(reply_bytes,
                              context_.messenger.get_network().get_queued_bytes(read.sender));
}

bool ReadReplier::try_forward_rows(const ReadExecution& execution) {
  const AcceptedRead& read = execution.get_read();
  const std::optional<ReadForwarding>& forwarding = read.request.forwarding;
  // The request's payload is valid only during the first slice.
  if (!forwarding || forwarding->max_request_count == 0 || read.request.kind != ReadKind::kQuery ||
      execution.get_slice_count() > 1) {
    return false;
  }
  std::optional<SplitReply> split =
      split_reply(plan_cache_, execution.get_catalog().version, read.request.payload,
                  execution.get_reply(), {forwarding->servers, forwarding->max_request_count});
  if (!split) return false;

  const auto branch_count = static_cast<std::uint32_t>(split->requests.size());
  ReadRequest request = read.request;
  request.timeout =
      std::chrono::ceil<std::chrono::microseconds>(read.deadline - context_.loop.get_time());
  request.forwarding->max_request_count = forwarding->max_request_count / branch_count - 1;
  ReadReply reply = make_result(execution, split->remaining_reply);
  for (ForwardedRequest& forwarded : split->requests) {
    request.partition = forwarded.partition;
    request.payload = forwarded.request;
    request.forwarding->branch_id = context_.loop.generate_random() | 1;
    context_.messenger.send_message(forwarded.server, request);
    reply.branches.push_back(
        {request.forwarding->branch_id, forwarded.server, std::move(forwarded.reply_rows)});
  }
  metrics_.forwarded_read_count += branch_count;
  send_reply(read, std::move(reply));
  return true;
}

void ReadReplier::report_usage(const ReadExecution& execution) {
  const auto slice_count = static_cast<std::uint64_t>(execution.get_slice_count());
  const std::uint64_t interval =
      std::max(kMinReportInterval, std::bit_floor(slice_count) / kReportsPerDoubling);
  const AcceptedRead& read = execution.get_read();
  if (slice_count == 0 || slice_count % interval != 0 || read.request.is_branch() ||
      read.request.kind != ReadKind::kQuery ||
      execution.get_catalog().cluster_version < kFourthClusterVersion) {
    return;
  }
  context_.messenger.send_message(read.sender,
                                  ReadDeferred{read.request.request_id, {execution.get_usage()}});
}

void ReadReplier::send_refusal(const AcceptedRead& read, ReadStatus status) {
  ++metrics_.refused_read_count;
  record_work(kRefusalCost);
  send_reply(read, {.status = status});
}

void ReadReplier::send_error(const AcceptedRead& read, ReadStatus status, const Error& error) {
  if (status == ReadStatus::kDeclined) ++metrics_.refused_read_count;
  send_reply(read, {.status = status, .error = error});
}

ReadReplier::AppliedEpoch ReadReplier::find_applied_epoch(PartitionId partition) {
  const Replica* replica = replicas_.get_directory().find_replica(partition);
  if (replica == nullptr) return {};
  const ReadableEpochs& readable = replica->get_readable_epochs();
  return {readable.applied_epoch, readable.applied_time};
}

void ReadReplier::send_reply(const AcceptedRead& read, ReadReply reply,
                             const LocalResultHandler* local_handler) {
  const AppliedEpoch applied = find_applied_epoch(read.request.partition);
  reply.request_id = read.request.request_id;
  reply.applied_epoch = applied.epoch;
  reply.applied_time = applied.timestamp;
  if (local_handler != nullptr) return (*local_handler)(reply);
  if (!read.request.is_branch()) return context_.messenger.send_message(read.sender, reply);

  reply.branch_id = read.request.forwarding->branch_id;
  const auto route = replicas_.get_reply_routes().find_route(read.request.forwarding->route_key);
  if (!route) return;  // The gateway's timeout handles this like a lost message.
  if (route->context == &context_) return context_.messenger.send_message(route->gateway, reply);
  std::string payload(reply.payload);
  route->context->loop.post_task(
      [route = *route, reply = std::move(reply), payload = std::move(payload)]() mutable {
        reply.payload = payload;
        route.context->messenger.send_message(route.gateway, reply);
      });
}

}  // namespace epochgraph::storage
