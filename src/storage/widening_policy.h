// Divides a server's memory and disk space above their reserves between the events that the leader
// admits and the widening of edge blocks, which the leader does not charge.
//
// The allowance is an eighth of the room up to one reserve, plus an eighth of the room beyond four.
// It is renewed only once the server has applied the epochs that were committed at the last
// renewal. So two allowances can be spent between the admission of an event and its application.
// Their first part may overlap a quarter of the reserve, and the second is withheld from the
// reported headroom. Threads: the event loop's; the allowance is for any.
#pragma once

#include <memory>
#include <optional>

#include "base/ids.h"
#include "graph/memory/widening_allowance.h"
#include "resources/resource_headroom.h"

namespace epochgraph::storage {

class WideningPolicy {
 public:
  const std::shared_ptr<WideningAllowance>& get_allowance() const { return allowance_; }

  void record_committed_epoch(Epoch epoch) { committed_epoch_ = std::max(committed_epoch_, epoch); }
  // Sets the allowance from a new measurement, and lowers the log bytes of `headroom` to match.
  // `applied_epoch` is the least of the serving replicas, if there are any.
  void divide_headroom(ResourceHeadroom& headroom, std::optional<Epoch> applied_epoch);

 private:
  std::shared_ptr<WideningAllowance> allowance_ = std::make_shared<WideningAllowance>();
  Epoch committed_epoch_;
  Epoch renewal_epoch_;
};

}  // namespace epochgraph::storage
