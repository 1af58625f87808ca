// The epoch order of one client connection.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>

#include "base/check.h"
#include "base/ids.h"
#include "base/time.h"

namespace epochgraph {

class Session {
 public:
  // No later request of the session may read an older epoch.
  Epoch get_min_epoch() const { return std::max(reported_epoch_, running_epoch_); }
  // For a session that continues one of another worker.
  void require_epoch(Epoch epoch) {
    reported_epoch_ = std::max(reported_epoch_, epoch);
    needs_synchronization_ = false;
  }

  void record_closed_epoch(Epoch epoch) { closed_epoch_ = epoch; }
  // Whether a new session is known to read no older epoch than this one.
  bool is_at_closed_epoch() const { return get_min_epoch() <= closed_epoch_; }

  // The client may have read an epoch on another connection. Until one is reported on this one,
  // requests first learn the leader's closed epoch.
  void require_synchronization() { needs_synchronization_ = true; }
  bool needs_synchronization() const { return needs_synchronization_; }

  // The client spreads its sessions over a pool of connections, as Bolt drivers do.
  void mark_pooled() { is_pooled_ = true; }
  bool is_pooled() const { return is_pooled_; }

  void begin_request(Epoch epoch) {
    GRAPH_CHECK(epoch >= get_min_epoch(), "a session reads epoch {} after epoch {}", epoch,
                get_min_epoch());
    ++running_count_;
    ++begun_count_;
    running_epoch_ = epoch;
  }
  std::uint64_t get_begun_count() const { return begun_count_; }
  // An epoch that the client never saw does not bind the session, so one failed attempt at an
  // unclosed epoch does not keep later queries from the closed one.
  void end_request(Epoch epoch, bool is_epoch_reported) {
    GRAPH_CHECK(running_count_ > 0, "a request at epoch {} ends without having begun", epoch);
    if (is_epoch_reported) require_epoch(epoch);
    if (--running_count_ == 0) running_epoch_ = Epoch();
  }

  // Requests choose their epochs in arrival order, so one that waits holds back the later ones.
  bool has_waiting_requests() const { return waiting_count_ > 0; }
  void begin_waiting() { ++waiting_count_; }
  void end_waiting() {
    GRAPH_CHECK(waiting_count_ > 0, "no request of the session waits");
    --waiting_count_;
  }
  // Whether an earlier request stayed waiting in the pass `pass_number` over the waiting requests.
  bool is_blocked_in(std::uint64_t pass_number) const { return blocked_pass_ == pass_number; }
  void mark_blocked_in(std::uint64_t pass_number) { blocked_pass_ = pass_number; }

  // The timeout of the latest request. Zero before the first, and if it may wait for an epoch.
  Duration get_last_timeout() const { return last_timeout_; }
  void set_last_timeout(Duration timeout) { last_timeout_ = timeout; }

  // The coordinator's id of the latest request, which may have ended.
  std::uint64_t get_last_request_id() const { return last_request_id_; }
  void set_last_request_id(std::uint64_t id) { last_request_id_ = id; }

  bool is_closed() const { return is_closed_; }
  void mark_closed() { is_closed_ = true; }
  // Whether the client has closed the connection, or only its output. TCP does not tell which.
  bool has_input_ended() const { return input_end_flag_ && *input_end_flag_; }
  bool has_input_end_flag() const { return input_end_flag_ != nullptr; }
  void set_input_end_flag(std::shared_ptr<const std::atomic<bool>> flag) {
    input_end_flag_ = std::move(flag);
  }

 private:
  Epoch reported_epoch_;
  Epoch closed_epoch_;  // At the start of the latest request.
  Epoch running_epoch_;
  std::uint32_t running_count_ = 0;
  std::uint32_t waiting_count_ = 0;
  std::uint64_t begun_count_ = 0;
  std::uint64_t blocked_pass_ = 0;
  std::uint64_t last_request_id_ = 0;
  Duration last_timeout_{};
  std::shared_ptr<const std::atomic<bool>> input_end_flag_;
  bool needs_synchronization_ = false;
  bool is_pooled_ = false;
  bool is_closed_ = false;
};

}  // namespace epochgraph
