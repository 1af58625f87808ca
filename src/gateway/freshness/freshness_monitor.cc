#include "gateway/freshness/freshness_monitor.h"

#include <algorithm>

namespace epochgraph {
namespace {

// Exceeds the longest interval between epochs and the time of a commit.
constexpr std::int64_t kCrossCheckMarginMs = 300;

bool exceeds_max_staleness(const QueryOptions& options, std::int64_t age_ms) {
  return options.max_staleness && age_ms > *options.max_staleness / 1ms;
}

}  // namespace

FreshnessMonitor::FreshnessMonitor(const ServerContext& context, ClusterView& view)
    : loop_(context.loop), view_(view), pause_detector_(context, view, tracker_) {
  view.add_listener([this] {
    tracker_.discard_before(view_.get_timeline().get_horizon());
    // The tracker ignores a confirmation that it already has.
    if (const auto& confirmation = view_.get_last_confirmation())
      tracker_.add_confirmation(*confirmation);
  });
}

QueryAge FreshnessMonitor::begin_query(MonotonicTime receive_time) {
  QueryAge age;
  age.receive_time_ = receive_time;
  age.witness_round_ = pause_detector_.request_round();
  return age;
}

EpochChoice FreshnessMonitor::choose_epoch(const QueryAge& age, const QueryOptions& options,
                                           Epoch session_epoch, TimestampMs applied_time,
                                           MonotonicTime now) const {
  EpochChoice choice = epochgraph::choose_epoch({options, session_epoch, age.receive_time_},
                                                view_.get_timeline(), tracker_, now);
  if (choice.outcome != EpochOutcome::kChosen) return choice;
  choice.age_ms = cross_check_age(choice.age_ms, choice.aged_time, age.receive_time_, applied_time)
                      .value_or(choice.age_ms);
  if (exceeds_max_staleness(options, choice.age_ms))
    choice.outcome = EpochOutcome::kAwaitingFreshness;
  return choice;
}

void FreshnessMonitor::adopt_choice(QueryAge& age, const EpochChoice& choice) const {
  GRAPH_CHECK(choice.age_ms >= 0, "epoch {} has age_ms {}", choice.entry->epoch, choice.age_ms);
  age.age_ms_ = choice.age_ms;
  age.aged_time_ = choice.aged_time;
  age.lost_ms_ = tracker_.get_lost_ms();
  age.evidence_ = choice.is_confirmed_after_arrival && choice.age_ms == 0
                      ? QueryAge::Evidence::kLaterProbe
                      : QueryAge::Evidence::kEarlierProbe;
}

AgeVerdict FreshnessMonitor::verify_age(QueryAge& age, const QueryOptions& options,
                                        TimestampMs applied_time) const {
  if (age.evidence_ == QueryAge::Evidence::kCorrected) return AgeVerdict::kFinal;
  const bool is_verified = age.evidence_ == QueryAge::Evidence::kLaterProbe ||
                           pause_detector_.is_verified(age.witness_round_);
  if (!is_verified && (options.max_staleness || !pause_detector_.is_isolated()))
    return AgeVerdict::kAwaitingWitness;

  std::optional<std::int64_t> age_ms =
      cross_check_age(age.age_ms_, age.aged_time_, age.receive_time_, applied_time);
  const bool is_proven = is_age_proven(age);
  if (!is_proven) {
    const std::int64_t lost_ms = tracker_.get_lost_ms() - age.lost_ms_;
    age_ms = is_verified ? std::max(age.age_ms_ + lost_ms, age_ms.value_or(0)) : kUnknownAgeMs;
  }
  if (!age_ms) return AgeVerdict::kFinal;
  age.age_ms_ = *age_ms;
  age.evidence_ = QueryAge::Evidence::kCorrected;
  if (!exceeds_max_staleness(options, *age_ms)) return AgeVerdict::kRaised;
  return is_proven ? AgeVerdict::kStale : AgeVerdict::kStaleAfterPause;
}

bool FreshnessMonitor::is_age_proven(const QueryAge& age) const {
  return age.evidence_ != QueryAge::Evidence::kEarlierProbe ||
         (pause_detector_.is_verified(age.witness_round_) &&
          age.lost_ms_ == tracker_.get_lost_ms());
}

// Corrects `age_ms` after the monotonic clock has stood still, as in a paused virtual machine. The
// evidence is an epoch that is newer than `age_ms` allows. Its timestamp can only raise an age, so
// a wrong wall clock cannot make old data look fresh. Returns nothing if `age_ms` is plausible.
std::optional<std::int64_t> FreshnessMonitor::cross_check_age(std::int64_t age_ms,
                                                              TimestampMs aged_time,
                                                              MonotonicTime receive_time,
                                                              TimestampMs applied_time) const {
  const Duration elapsed = std::max(loop_.get_iteration_time() - receive_time, Duration());
  const std::int64_t lag_ms =
      std::max(applied_time, view_.get_timeline().get_closed_entry().timestamp) - aged_time;
  if (lag_ms <= age_ms + elapsed / 1ms + kCrossCheckMarginMs) return std::nullopt;
  return lag_ms + kCrossCheckMarginMs;
}

std::optional<std::int64_t> FreshnessMonitor::find_closed_age_ms(MonotonicTime now) const {
  const EpochChoice choice =
      epochgraph::choose_epoch({QueryOptions(), Epoch(), now}, view_.get_timeline(), tracker_, now);
  return choice.outcome == EpochOutcome::kChosen ? std::optional(choice.age_ms) : std::nullopt;
}

}  // namespace epochgraph
