// Detects that this gateway's monotonic clock has stood still, as in a paused virtual machine.
//
// Nothing on that machine shows the pause, and messages that were buffered during it look new. So
// the detector compares the clock with those of *witnesses*, servers on other hosts, and adds the
// lost time to the tracker's ages. An age is proven once two independent witnesses have answered a
// request that was sent after the query arrived: one of them may have stood still too. While no
// second one answers, one suffices. Rounds of requests may overlap, and one at a time is watched
// for a timeout.
// A cluster's only server needs no round for a query if all its witnesses read its own kernel's
// clock. They can only see a shift of the process's time namespace, which the wall clock shows too.
// Threads: the event loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>
#include <vector>

#include "gateway/freshness/round_pacer.h"
#include "gateway/view/cluster_view.h"
#include "rpc/uptime_messages.h"

namespace epochgraph {

class PauseDetector {
 public:
  // The arguments outlive this object.
  PauseDetector(const ServerContext& context, ClusterView& view, FreshnessTracker& tracker);

  // `listener` runs after each change of is_verified or is_isolated, and often during a silence.
  void set_listener(Task listener) { listener_ = std::move(listener); }

  // Returns the number of a round of requests that covers every pause before this call.
  std::uint64_t request_round();
  // Whether the tracker accounts for every pause before the request of `round`.
  bool is_verified(std::uint64_t round) const {
    return round <= verified_round_ || witnesses_.empty();
  }
  // True while no witness answers.
  bool is_isolated() const { return is_isolated_; }
  // Whether a witness has answered one of the last samples. Unlike is_isolated, it needs no query.
  bool has_recent_reply() const;
  std::uint64_t get_request_count() const { return request_count_; }

 private:
  // Bounds on a witness's uptime minus this server's time.
  struct ClockOffset {
    std::string boot_id;
    Duration lower_bound{};
    Duration upper_bound{};
    MonotonicTime update_time;
    std::uint64_t answered_round = 0;  // The newest whose reply was compared with these bounds.
  };

  void select_witnesses();
  bool are_independent(ServerId first, ServerId second) const;
  std::uint64_t schedule_round();
  // Whether `witness` was last seen to read the same clock as this process.
  bool has_own_clock(ServerId witness) const;
  // Starts the round of the waiting queries if it is due, and otherwise sets its timer.
  void start_round_if_due();
  void watch_last_round();
  void send_requests(std::span<const ServerId> servers);
  void retry_round();
  void handle_reply(ServerId sender, const UptimeReply& reply);
  // The newest round that a witness that is independent of `witness` has answered, or nothing if
  // there is no such witness.
  std::optional<std::uint64_t> find_independent_round(ServerId witness) const;
  void verify_round(std::uint64_t round);
  // Returns false if `reply` is the first of that boot of `sender`, which proves nothing.
  bool compare_clocks(ServerId sender, const UptimeReply& reply);

  const ServerContext& context_;
  const ClusterView& view_;
  FreshnessTracker& tracker_;
  const std::uint64_t requester_id_;
  Task listener_;

  CatalogPtr catalog_;
  std::vector<ServerId>
      witnesses_;  // Those at the front have answered fastest, and are asked first.
  absl::flat_hash_set<std::pair<ServerId, ServerId>> independent_pairs_;
  absl::flat_hash_map<ServerId, ClockOffset> offsets_;
  MonotonicTime next_sample_time_;
  bool is_only_server_ = false;  // Apart from the sequencers.
  // Until then, the witnesses count as reading this process's clock.
  MonotonicTime shared_clock_end_time_;
  // The wall time minus the monotonic time when requested_round_ was scheduled, for such witnesses.
  std::optional<TimestampMs> wall_offset_ms_;

  std::uint64_t requested_round_ = 0;
  std::uint64_t sent_round_ = 0;
  std::uint64_t needed_round_ = 0;    // The newest sent round that was the first for some query.
  std::uint64_t answered_round_ = 0;  // By any witness.
  std::uint64_t verified_round_ = 0;
  bool is_second_witness_silent_ = false;
  RoundPacer pacer_;
  bool is_start_deferred_ = false;
  TimerId start_timer_;
  MonotonicTime start_timer_time_ = MonotonicTime::max();
  std::uint64_t request_count_ = 0;
  std::uint64_t watched_round_ = 0;  // 0 once needed_round_ is verified.
  TimerId retry_timer_;
  Duration round_trip_time_{};          // A moving average.
  Duration storage_round_trip_time_{};  // Likewise, but also of late replies.
  MonotonicTime next_overload_round_time_;
  // The sum of the watched round's retry delays, so a stall of this process does not count.
  Duration silence_{};
  int retry_count_ = 0;
  bool is_isolated_ = false;
};

}  // namespace epochgraph
