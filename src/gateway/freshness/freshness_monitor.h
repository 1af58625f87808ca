// Decides how old a query's epoch is, from the query's arrival to its reply. The age is the largest
// of three bounds: by the leader's confirmations (FreshnessTracker) with the pauses of this host
// (PauseDetector), by the sources' watermarks, and by the timestamps of newer epochs.
// Threads: the event loop's.
#pragma once

#include <cstdint>
#include <optional>

#include "gateway/freshness/pause_detector.h"
#include "gateway/view/epoch_choice.h"

namespace epochgraph {

// The age of one query's epoch, and the evidence for it. Only the FreshnessMonitor changes it.
class QueryAge {
 public:
  std::int64_t get_age_ms() const { return age_ms_; }

 private:
  friend class FreshnessMonitor;

  enum class Evidence : std::uint8_t {
    kEarlierProbe,  // A pause may have followed the probe, so the age needs witnesses.
    kLaterProbe,    // See EpochChoice::is_confirmed_after_arrival.
    kCorrected,     // Raised by verify_age, and final.
  };

  MonotonicTime receive_time_;
  std::uint64_t witness_round_ = 0;  // See PauseDetector::request_round.
  std::int64_t age_ms_ = 0;
  std::int64_t lost_ms_ = 0;   // The pauses that age_ms_ includes.
  TimestampMs aged_time_ = 0;  // See EpochChoice.
  Evidence evidence_ = Evidence::kEarlierProbe;
};

enum class AgeVerdict : std::uint8_t {
  kFinal,            // The age may be reported.
  kAwaitingWitness,  // Ask again from the witness listener.
  // With the others, the age has been raised.
  kRaised,  // It is within `max_staleness`.
  kStale,   // It exceeds `max_staleness`.
  // Likewise, but a witness with a fast clock looks like a pause, so a fresh epoch may be one probe
  // away.
  kStaleAfterPause,
};

class FreshnessMonitor {
 public:
  // The arguments outlive this object. Listeners of `view` that read ages are added afterwards.
  FreshnessMonitor(const ServerContext& context, ClusterView& view);

  void set_witness_listener(Task listener) { pause_detector_.set_listener(std::move(listener)); }

  // A query calls these four in order, and may begin again at choose_epoch. `receive_time` was read
  // after the request. `applied_time` is the newest epoch timestamp that a replica has reported.
  QueryAge begin_query(MonotonicTime receive_time);
  EpochChoice choose_epoch(const QueryAge& age, const QueryOptions& options, Epoch session_epoch,
                           TimestampMs applied_time, MonotonicTime now) const;
  // In the same task as the call of choose_epoch that returned `choice`.
  void adopt_choice(QueryAge& age, const EpochChoice& choice) const;
  AgeVerdict verify_age(QueryAge& age, const QueryOptions& options, TimestampMs applied_time) const;
  // False if this gateway's clock may have stood still for longer than `age` includes.
  bool is_age_proven(const QueryAge& age) const;

  // These serve the status and the readiness, and wait for no witness.
  std::optional<std::int64_t> find_epoch_age_ms(Epoch epoch, MonotonicTime now) const {
    return tracker_.compute_age_ms(epoch, now);
  }
  std::optional<std::int64_t> find_source_lag_ms(SourceWatermark watermark,
                                                 MonotonicTime now) const {
    return compute_watermark_age_ms(watermark, tracker_, now);
  }
  // The age that a query without options would be told.
  std::optional<std::int64_t> find_closed_age_ms(MonotonicTime now) const;
  bool has_recent_witness() const { return pause_detector_.has_recent_reply(); }
  std::uint64_t get_witness_request_count() const { return pause_detector_.get_request_count(); }

 private:
  std::optional<std::int64_t> cross_check_age(std::int64_t age_ms, TimestampMs aged_time,
                                              MonotonicTime receive_time,
                                              TimestampMs applied_time) const;

  EventLoop& loop_;
  const ClusterView& view_;
  FreshnessTracker tracker_;
  PauseDetector pause_detector_;
};

}  // namespace epochgraph
