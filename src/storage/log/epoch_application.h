// The application of one logged epoch to one replica, in bounded steps. The live log, the replay of
// the WAL and the offline recovery all run these steps.
// Threads: the replica's writer runs the steps.
// Invariant: a replica applies the cutover of a split node only once it has built its fragment, so
// it can answer every read of every epoch that it retains.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/log/logged_epoch.h"

namespace epochgraph::storage {

class EpochApplication {
 public:
  enum class Step : std::uint8_t { kBuildFragment, kBeginEpoch, kApplyReplicated, kApplyRecords };

  // The steps require the partition at the record's previous epoch. `new_catalog` is a copy of the
  // record's catalog, or null without one. `replica` and the bytes of the record's slices outlive
  // the last step.
  EpochApplication(const LoggedEpoch& record, WalPosition wal_position, CatalogPtr new_catalog,
                   Replica& replica);

  Replica& get_replica() const { return *replica_; }
  bool is_done() const { return state_ == State::kDone; }
  std::size_t get_record_bytes() const { return records_.size(); }

  // Requires !is_done().
  Step get_next_step() const;
  // An epoch without events always proceeds: it advances the horizon, which frees memory.
  bool allocates_memory(Step step) const;
  // If the replica has readers, the caller holds its write latch during such a step.
  static bool needs_latch(Step step) { return step != Step::kApplyReplicated; }
  // `step` is get_next_step().
  void run_step(Step step, WorkBudget budget, absl::FunctionRef<MaintenanceLimits()> get_limits);
  // For the replica's own thread, once is_done(). The caller then advances the replica's horizon.
  void record_result() const;

 private:
  enum class State : std::uint8_t { kWaiting, kApplying, kDone };

  Replica* replica_;
  Epoch previous_epoch_;
  RetainedEpoch epoch_;
  TimestampMs timestamp_;
  CatalogPtr new_catalog_;
  std::string_view records_;
  std::string_view replicated_records_;
  std::uint64_t graph_bytes_ = 0;  // After the last step.
  State state_ = State::kWaiting;
};

}  // namespace epochgraph::storage
