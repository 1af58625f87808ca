// Below cluster version 5, a gateway of an earlier release runs commands without writing their
// CommandHistory. This class infers them from their effects in the feed.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "model/catalog.h"
#include "rpc/gateway_messages.h"

namespace epochgraph {

class UnrecordedCommands {
 public:
  // The feed has skipped to `base`. `previous` is the catalog before that, or null after a start.
  void record_base(const Catalog* previous, const EpochSummary& base);
  // `previous` is the catalog of the epoch before `summary`.
  void record_epoch(const Catalog& previous, const EpochSummary& summary);

  // Fails with kSequenceConflict if such a command may have changed `subject` after `epoch`.
  Status check_subject(std::string_view subject, Epoch epoch) const;

 private:
  Epoch base_epoch_;                                         // The changes up to it are unknown.
  std::map<std::string, Epoch, std::less<>> change_epochs_;  // By subject.
};

}  // namespace epochgraph
