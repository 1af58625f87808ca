// An admitted batch of backfill that enters the log in parts, over several epochs. No other batch
// of its stream and no change of the schema may enter the log before its last part.
#pragma once

#include "sequencer/admission/batch_queue.h"

namespace epochgraph {

class DividedBatch {
 public:
  explicit DividedBatch(AdmittedBatch batch);

  // The next events, up to the one that reaches `byte_count`. A batch that is live, whose positions
  // are not those of its events, or that has metadata or a condition, is returned whole. Requires
  // !is_finished().
  AdmittedBatch take_part(std::uint64_t byte_count);
  bool is_divided() const { return taken_bytes_ > 0; }
  bool is_finished() const { return is_finished_; }

  // These two require !is_finished().
  const AdmittedBatch& get_batch() const { return batch_; }
  // `room` less the cost of the whole batch, for which the throttle has not been charged yet.
  BatchRoom subtract_cost(BatchRoom room) const;

 private:
  AdmittedBatch batch_;
  std::size_t taken_bytes_ = 0;
  std::uint64_t remaining_count_ = 0;  // Of events; 0 if the batch is indivisible.
  bool is_finished_ = false;
};

}  // namespace epochgraph
