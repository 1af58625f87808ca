#include "storage/aggregates/aggregate_worker.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/query_isolation.h"

namespace epochgraph::storage {
namespace {

// About 40 microseconds, for which the writer may have to wait.
constexpr WorkBudget kSliceBudget = 1000;
constexpr int kSlicesPerStep = 64;
// Of one search. Beyond it, those of the longest lists remain.
constexpr std::size_t kMaxTargetCount = 32'768;

void limit_targets(std::vector<AggregateTarget>& targets) {
  if (targets.size() <= kMaxTargetCount) return;
  std::ranges::stable_sort(targets, std::greater(),
                           [](const AggregateTarget& target) { return target.list.row_count; });
  targets.resize(kMaxTargetCount);
}

}  // namespace

void AggregateWorker::clear() {
  fragment_.clear();
  partition_ = nullptr;
  slice_count_ = 0;
  catalog_ = nullptr;
  uncompiled_texts_.clear();
  unsearched_sites_.clear();
  cursor_ = {};
  found_targets_ = {};
  target_.reset();
  requests_.clear();
  is_request_started_ = false;
}

void AggregateWorker::start_search(const Partition& partition, Epoch epoch,
                                   std::vector<QueryText> texts) {
  clear();
  partition_ = &partition;
  epoch_ = {partition.get_id(), epoch};
  uncompiled_texts_ = std::move(texts);
}

void AggregateWorker::start_build(const Partition& partition, Epoch epoch, AggregateTarget target) {
  start_search(partition, epoch, {});
  build_ = {.may_create = target.site.has_value()};
  target_ = std::move(target);
}

const Partition* AggregateWorker::find_partition(PartitionId id, Epoch /*epoch*/) {
  return id == epoch_.partition ? partition_ : nullptr;
}

auto AggregateWorker::run_step() -> Progress {
  const ReaderPriorityScope priority_scope(ReaderPriority::kScan);
  Progress progress = Progress::kRunnable;
  const Status status = run_isolated([&] {
    for (int count = 0; count < kSlicesPerStep && progress == Progress::kRunnable; ++count)
      progress = run_slice();
  });
  return status ? progress : Progress::kDone;
}

bool AggregateWorker::is_long() const { return slice_count_ >= kSlicesPerStep; }

auto AggregateWorker::run_slice() -> Progress {
  ++slice_count_;
  if (!catalog_) return open_epoch();
  if (!uncompiled_texts_.empty()) return compile_next_text();
  if (!unsearched_sites_.empty()) return search_lists();
  if (target_) return prepare_requests();
  if (!requests_.empty()) return run_request();
  limit_targets(found_targets_);
  return Progress::kDone;
}

auto AggregateWorker::open_epoch() -> Progress {
  const ReadLatchScope latch_scope;
  if (!partition_->get_latch().try_hold_shared()) return Progress::kBlocked;
  const Result<Snapshot> snapshot = partition_->get_snapshot(epoch_.epoch);
  if (!snapshot) return Progress::kDone;
  epoch_.epoch_time = snapshot->get_timestamp();
  catalog_ = snapshot->get_catalog();
  return Progress::kRunnable;
}

auto AggregateWorker::compile_next_text() -> Progress {
  const QueryText text = std::move(uncompiled_texts_.back());
  uncompiled_texts_.pop_back();
  if (const Result<QueryPlanPtr> plan = plans_.get_plan(*text, catalog_)) {
    for (const AggregateSite& site : list_aggregate_sites(**plan))
      unsearched_sites_.push_back({text, site});
  }
  return Progress::kRunnable;
}

auto AggregateWorker::search_lists() -> Progress {
  const LabelId label = unsearched_sites_.back().site.source_label;
  std::vector<LongList> lists;
  bool is_complete = false;
  {
    const ReadLatchScope latch_scope;
    if (!partition_->get_latch().try_hold_shared()) return Progress::kBlocked;
    WorkBudget budget = kSliceBudget;
    is_complete = partition_->get_latest_snapshot().find_long_lists(
        label, settings_.scale_threshold(kLongListBlockCount), cursor_, budget, lists);
  }
  for (const LongList& list : lists) {
    for (const auto& [text, site] : unsearched_sites_) {
      if (site.source_label == label && site.list == list.key)
        found_targets_.push_back({list, text, site});
    }
  }
  if (found_targets_.size() > 2 * kMaxTargetCount) limit_targets(found_targets_);
  if (!is_complete) return Progress::kRunnable;
  cursor_ = {};
  std::erase_if(unsearched_sites_,
                [&](const QuerySite& entry) { return entry.site.source_label == label; });
  return Progress::kRunnable;
}

auto AggregateWorker::prepare_requests() -> Progress {
  const AggregateTarget target = *std::exchange(target_, std::nullopt);
  const Result<QueryPlanPtr> plan = plans_.get_plan(*target.text, catalog_);
  if (!plan) return Progress::kDone;
  for (const AggregateSite& site : list_aggregate_sites(**plan)) {
    if (site != target.site.value_or(site) || site.list != target.list.key ||
        site.source_label != target.list.node.label) {
      continue;
    }
    if (std::optional<std::string> request = make_aggregate_request(
            **plan, site, target.list.node, epoch_, target.observed_request, settings_)) {
      requests_.push_back(*std::move(request));
    }
  }
  return Progress::kRunnable;
}

auto AggregateWorker::run_request() -> Progress {
  thread_background_build = &build_;
  const absl::Cleanup end_build = [] { thread_background_build = nullptr; };
  if (!std::exchange(is_request_started_, true))
    fragment_.start(requests_.back(), epoch_, catalog_);
  if (!fragment_.run(kSliceBudget))
    return fragment_.is_blocked() ? Progress::kBlocked : Progress::kRunnable;
  fragment_.clear();
  requests_.pop_back();
  is_request_started_ = false;
  return Progress::kRunnable;
}

}  // namespace epochgraph::storage
