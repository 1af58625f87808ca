// The application of one logged epoch to one replica, in bounded steps. The live log, the replay of
// the WAL and the offline recovery all run these steps.
// Threads: one at a time.
// Invariant: a replica applies the cutover of a split node only once it has built its fragment, so
// it can answer every read of every epoch that it retains.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/log/logged_epoch.h"

namespace epochgraph::storage {

class EpochApplication {
 public:
  enum class Step : std::uint8_t { kBuildFragment, kBeginEpoch, kApplyReplicated, kApplyRecords };

  // Requires record.is_next_epoch_of(replica). `new_catalog` is a copy of the record's catalog, or
  // null without one. `replica` and the bytes of the record's slices outlive the last step.
  EpochApplication(const LoggedEpoch& record, WalPosition wal_position, CatalogPtr new_catalog,
                   Replica& replica);

  bool is_done() const { return state_ == State::kDone; }
  std::size_t get_record_bytes() const { return records_.size(); }

  // Requires !is_done().
  Step get_next_step() const;
  // An epoch without events always proceeds: it advances the horizon, which frees memory.
  bool allocates_memory(Step step) const;
  // If the replica has readers, the caller holds its write latch during such a step.
  static bool needs_latch(Step step) { return step != Step::kApplyReplicated; }
  // `step` is get_next_step(). After the last one, the caller advances the replica's horizon.
  void run_step(Step step, WorkBudget budget, absl::FunctionRef<MaintenanceLimits()> get_limits);

 private:
  enum class State : std::uint8_t { kWaiting, kApplying, kDone };

  Replica* replica_;
  RetainedEpoch epoch_;
  TimestampMs timestamp_;
  CatalogPtr new_catalog_;
  std::string_view records_;
  std::string_view replicated_records_;
  State state_ = State::kWaiting;
};

}  // namespace epochgraph::storage
