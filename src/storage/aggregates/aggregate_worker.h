// Does the work of an AggregateBuilder in short steps, beside the writer and the other readers.
// Threads: one at a time. The caller keeps the partition alive, and the epoch retained.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "graph/partials/background_build.h"
#include "graph/partials/long_lists.h"
#include "graph/partition.h"
#include "query/subrequest/aggregate_requests.h"

namespace epochgraph::storage {

using QueryText = std::shared_ptr<const std::string>;

// What one query stores for one list.
struct AggregateTarget {
  LongList list;
  QueryText text;
  // Exactly one of the next two is set. Without a site, nothing is created.
  std::optional<AggregateSite> site;
  std::string observed_request;
};

class AggregateWorker final : private PartitionProvider {
 public:
  enum class Progress : std::uint8_t { kRunnable, kBlocked, kDone };

  // `settings` outlives this object.
  explicit AggregateWorker(const QuerySettings& settings) : settings_(settings), plans_(settings) {}

  // Each of the two replaces the previous work, and does nothing until run_step.
  void start_search(const Partition& partition, Epoch epoch, std::vector<QueryText> texts);
  void start_build(const Partition& partition, Epoch epoch, AggregateTarget target);
  // Works for a few milliseconds, or until it meets the writer or a query.
  Progress run_step();
  void clear();
  // True once the work has exceeded one step.
  bool is_long() const;

  // After a search: the targets of `texts` on all long lists.
  std::vector<AggregateTarget> take_targets() { return std::move(found_targets_); }
  // After a build.
  const BackgroundBuild& get_build() const { return build_; }

 private:
  struct QuerySite {
    QueryText text;
    AggregateSite site;
  };

  const Partition* find_partition(PartitionId id, Epoch epoch) override;
  // Each does some microseconds of work, or one compilation.
  Progress run_slice();
  Progress open_epoch();
  Progress compile_next_text();
  Progress search_lists();
  Progress prepare_requests();
  Progress run_request();

  const QuerySettings& settings_;
  PlanCache plans_;
  FragmentExecution fragment_{settings_, plans_, *this};
  const Partition* partition_ = nullptr;
  FragmentTarget epoch_;
  std::int64_t slice_count_ = 0;
  CatalogPtr catalog_;  // Null until the first slice.

  std::vector<QueryText> uncompiled_texts_;
  std::vector<QuerySite> unsearched_sites_;
  LongListCursor cursor_;
  std::vector<AggregateTarget> found_targets_;

  std::optional<AggregateTarget> target_;  // Until its requests are prepared.
  std::vector<std::string> requests_;      // The last one is next.
  bool is_request_started_ = false;
  BackgroundBuild build_;
};

}  // namespace epochgraph::storage
