// Carries an ingestion request from its JSON body to its acknowledgement.
// Threads: the event loop's; large bodies are parsed on compute workers.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "gateway/gateway_metrics.h"
#include "gateway/ingest/ingest_types.h"
#include "gateway/ingest/leader_submitter.h"
#include "gateway/ingest/suppression_counter.h"
#include "gateway/view/view_waiters.h"
#include "resources/memory_reservation.h"

namespace epochgraph {

class Ingester {
 public:
  using StreamErrors = std::map<std::string, std::string, std::less<>>;

  // Further requests are refused with kThrottled.
  static constexpr std::size_t kMaxJobCount = 65'536;

  Ingester(EventLoop& loop, const GatewaySettings& settings, const ClusterFollower& follower,
           ViewWaiters& waiters, LeaderSubmitter& submitter, ReadDispatcher& dispatcher,
           IngestMetrics& metrics, MemoryBudget& memory)
      : loop_(loop),
        settings_(settings),
        follower_(follower),
        waiters_(waiters),
        submitter_(submitter),
        suppression_counter_(loop, follower.get_view(), dispatcher),
        metrics_(metrics),
        memory_(memory) {}

  void ingest_events(IngestRequest request, StreamCallback callback);
  void fetch_stream_progress(std::string stream, MonotonicTime deadline, StreamCallback callback);

  // Of request bodies and batches that the sequencers have not accepted yet.
  std::size_t get_pending_bytes() const { return body_bytes_ + submitter_.get_pending_bytes(); }
  // The last failure of a request through this gateway, by stream.
  const StreamErrors& get_stream_errors() const { return stream_errors_; }

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  // max_ingest_bytes, or less while the process is short of memory.
  std::int64_t compute_byte_limit() const;
  bool may_unblock_early_requests(const IngestRequest& request) const;
  bool is_early(std::string_view stream, std::uint64_t first_seq) const;
  void refuse_job(const JobPtr& job);
  void parse_body(const JobPtr& job);
  void handle_parsed_body(const JobPtr& job);
  void retry_with_newest_schema(const JobPtr& job);
  void release_unblocking_slot(Job& job);
  void release_body(Job& job);
  void handle_acceptance(const JobPtr& job, Acceptance acceptance);
  void acknowledge_job(const JobPtr& job, Acceptance acceptance);
  void finish_job(Job& job, Result<StreamProgress> result);
  StreamProgress get_stream_progress(std::string_view stream) const;

  EventLoop& loop_;
  const GatewaySettings& settings_;
  const ClusterFollower& follower_;
  ViewWaiters& waiters_;
  LeaderSubmitter& submitter_;
  SuppressionCounter suppression_counter_;
  IngestMetrics& metrics_;
  MemoryBudget& memory_;
  MemoryReservation reservation_{memory_, MemoryConsumer::kIngestRequests};  // Of body_bytes_.
  std::size_t body_bytes_ = 0;  // Also of the records that are kept for `suppression_counter_`.
  std::size_t backfill_body_bytes_ = 0;
  // Of requests without upserts that arrived while others filled max_ingest_bytes.
  std::size_t reserved_bytes_ = 0;
  // Submitted requests that the leader may be holding for their predecessors.
  std::size_t early_job_count_ = 0;
  bool has_unblocking_job_ = false;
  std::size_t job_count_ = 0;  // Requests that have no reply yet.
  StreamErrors stream_errors_;
};

}  // namespace epochgraph
