// For tests: a fixture that applies the appended records to one partition.
#pragma once

#include <gtest/gtest.h>

#include "graph/test_support.h"

namespace epochgraph::graph_test {

class EpochFixture : public testing::Test {
 protected:
  Epoch commit_epoch() {
    const Epoch epoch = partition_->get_applied_epoch() + 1;
    partition_->apply_epoch(epoch, static_cast<TimestampMs>(epoch.value), nullptr,
                            std::exchange(records_, {}));
    return epoch;
  }
  void collect_garbage() {
    for (int round = 0; round < 3; ++round) {
      partition_->advance_horizon(commit_epoch());
      finish_maintenance(*partition_);
    }
  }

  std::unique_ptr<Partition> partition_;  // Set by the derived fixture.
  std::string records_;
};

}  // namespace epochgraph::graph_test
