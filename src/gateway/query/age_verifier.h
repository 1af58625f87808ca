// Corrects age_ms after the gateway's monotonic clock has stood still, as in a paused virtual
// machine. Nothing on that machine shows the pause, and messages that were buffered during it look
// new. So a reply waits until a *witness*, a server elsewhere, has answered a request that was sent
// after the query arrived. The sub-requests of any query serve; only without one is a witness
// asked. The witness's newest epoch time can only raise an age, so a wrong wall clock cannot make
// old data look fresh. See journal/freshness.md. Threads: the event loop's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "gateway/query/load_control.h"
#include "rpc/server_context.h"

namespace epochgraph {

class AgeVerifier {
 public:
  // The arguments outlive this object.
  AgeVerifier(const ServerContext& context, const HedgePolicy& hedge_policy);

  void set_topology(const Topology& topology);
  // `handler` receives the ids of wait_for_witness, in a task of its own.
  void set_release_handler(absl::AnyInvocable<void(std::uint64_t)> handler) {
    release_handler_ = std::move(handler);
  }

  // Of a short sub-request, whose reply makes a request to a witness unnecessary.
  void record_request(ServerId server, MonotonicTime now);
  void record_cancellation(MonotonicTime send_time);
  void record_reply(ServerId server, MonotonicTime send_time, TimestampMs epoch_time);

  bool is_verified(MonotonicTime receive_time) const {
    return receive_time <= verified_time_ || witnesses_.empty();
  }
  // True while no witness answers, so that waiting is useless.
  bool is_isolated() const { return is_isolated_; }
  // Releases `id` once is_verified(receive_time) or is_isolated().
  void wait_for_witness(std::uint64_t id, MonotonicTime receive_time);

  std::uint64_t get_wait_count() const { return wait_count_; }

  // `elapsed` is the time since the query arrived, and `closed_time` that of the newest closed
  // epoch. Returns nothing if `age_ms` is plausible.
  std::optional<std::int64_t> find_corrected_age_ms(std::int64_t age_ms, Duration elapsed,
                                                    TimestampMs epoch_time,
                                                    TimestampMs closed_time) const;

 private:
  struct Waiter {
    std::uint64_t id = 0;
    MonotonicTime receive_time;
  };

  void schedule_pass();
  // Releases the waiters that can be, and asks a witness for the others.
  void run_pass();
  void send_request(ServerId server);
  void schedule_retry();
  void retry_requests();

  const ServerContext& context_;
  const HedgePolicy& hedge_policy_;
  const std::uint64_t requester_id_;
  absl::AnyInvocable<void(std::uint64_t)> release_handler_;

  absl::flat_hash_map<ServerId, bool> witnesses_;  // True for a storage server.
  std::vector<ServerId> storage_witnesses_;        // Those of this failure domain first.
  std::vector<ServerId> sequencer_witnesses_;
  ServerId preferred_witness_;
  std::size_t retry_count_ = 0;

  // The send times of the last request to a witness, and of the last one that was answered.
  MonotonicTime request_time_ = MonotonicTime::min();
  MonotonicTime verified_time_ = MonotonicTime::min();
  TimestampMs newest_epoch_time_ = 0;

  std::vector<Waiter> waiters_;
  std::vector<Waiter> examined_waiters_;
  std::uint64_t wait_count_ = 0;
  bool is_pass_scheduled_ = false;
  std::optional<MonotonicTime> retry_start_time_;  // Set while the retry timer runs.
  Duration silence_{};  // Sums the retry delays, so a stall of this process does not count.
  bool is_isolated_ = false;
};

}  // namespace epochgraph
