// Sends the outcome of sub-requests: replies and refusals to the gateway, and forwarded rows to the
// servers of their next hop.
// Threads: the reader's event loop's.
#pragma once

#include "rpc/local_reader.h"
#include "storage/reads/read_execution.h"
#include "storage/storage_context.h"

namespace epochgraph::storage {

inline constexpr WorkBudget kRefusalCost = 50;

class ReadReplier {
 public:
  // The arguments outlive this object.
  ReadReplier(const ServerContext& context, ReplicaView& replicas, PlanCache& plan_cache,
              ReadMetrics& metrics)
      : context_(context), replicas_(replicas), plan_cache_(plan_cache), metrics_(metrics) {}
  ~ReadReplier() { replicas_.get_reply_routes().remove_routes(context_); }
  ReadReplier(const ReadReplier&) = delete;
  ReadReplier& operator=(const ReadReplier&) = delete;

  void handle_announcement(ServerId sender, const ReplyRouteAnnouncement& announcement);

  // True if so many replies to `gateway` are unsent that its reads are refused.
  bool is_connection_full(ServerId gateway) const;
  // `execution` is complete. `local_handler`, if not null, replaces the message of a plain result.
  void send_result(const ReadExecution& execution, const LocalResultHandler* local_handler);
  // Call after each slice that leaves `execution` incomplete. Reports at growing intervals.
  void report_usage(const ReadExecution& execution);
  void send_refusal(const AcceptedRead& read, ReadStatus status);
  void send_error(const AcceptedRead& read, ReadStatus status, const Error& error);

 private:
  struct AppliedEpoch {
    Epoch epoch;
    TimestampMs timestamp = 0;
  };

  Status check_reply_memory(const ReadExecution& execution) const;
  // Returns false, and sends nothing, if the rows of the result must go through the gateway.
  bool try_forward_rows(const ReadExecution& execution);
  // Makes the partition's other replicas repeat the read in the background, if it requests that.
  void send_warming_reads(const ReadExecution& execution);
  AppliedEpoch find_applied_epoch(PartitionId partition);
  // Sets the ids and the applied epoch of `reply`.
  void send_reply(const AcceptedRead& read, ReadReply reply,
                  const LocalResultHandler* local_handler = nullptr);

  const ServerContext& context_;
  ReplicaView& replicas_;
  PlanCache& plan_cache_;
  ReadMetrics& metrics_;
};

}  // namespace epochgraph::storage
