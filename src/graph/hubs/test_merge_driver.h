// For tests: the leader's part in merging random split nodes of a RandomWorkload.
#pragma once

#include <map>

#include "graph/hubs/edge_page_reader.h"
#include "graph/test_workload.h"
#include "model/hub_copier.h"

namespace epochgraph::graph_test {

struct MergeCoverage {
  std::size_t merge_count = 0;  // Only those that have copied edges.
  std::size_t copy_count = 0;
  std::size_t replay_count = 0;
  std::size_t deleted_hub_count = 0;  // During their merge.
};

class MergeDriver {
 public:
  MergeDriver(RandomWorkload& workload, MergeCoverage& coverage)
      : workload_(workload), coverage_(coverage) {}

  // Returns true if it begins, finishes or abandons a merge in the workload's catalog.
  bool change_catalog(Epoch epoch) {
    Catalog catalog = workload_.get_catalog();
    catalog.version = epoch;
    if (!copier_) {
      const LabelId label(workload_.choose_index(catalog.schema.labels.size()));
      catalog.merging_node = catalog.make_key(label, workload_.choose_node(label).id);
      if (!catalog.is_split(*catalog.merging_node) || !workload_.choose_one_in(4)) return false;
      copier_.emplace(catalog);
      has_copies_ = false;
    } else if (copier_->is_complete()) {
      catalog = finish_merge(catalog);
      coverage_.merge_count += has_copies_ ? 1 : 0;
    } else if (workload_.choose_one_in(40)) {
      catalog.merging_node.reset();
    } else {
      return false;
    }
    if (!catalog.merging_node) copier_.reset();
    pages_.clear();
    workload_.set_catalog(std::move(catalog));
    return true;
  }

  // May read the next page of `partition`, which is logged some epochs later.
  void read_page(const Partition& partition) {
    const PartitionId id = partition.get_id();
    if (!copier_ || copier_->is_partition_copied(id) || pages_.contains(id) ||
        workload_.choose_one_in(3)) {
      return;
    }
    const auto budget = workload_.choose_from<WorkBudget>({1, 3'000, 30'000, 300'000});
    if (auto page = read_edge_page(partition.get_latest_snapshot(),
                                   copier_->make_query(id, Epoch()), budget)) {
      pages_[id] = *std::move(page);
    }
  }

  // Returns the edge copies of the workload's current epoch, whose events are `records`.
  std::string seal_epoch(Epoch epoch, std::string_view records) {
    std::string copies;
    const Catalog& catalog = workload_.get_catalog();
    if (copier_ && !catalog.merging_node) {
      ++coverage_.deleted_hub_count;
      copier_.reset();
    }
    if (!copier_) return copies;
    std::erase_if(pages_, [&](const auto& entry) {
      if (workload_.choose_one_in(2)) return false;
      copier_->consume_page(entry.first, entry.second, catalog, workload_.get_timestamp(), copies);
      return true;
    });
    copier_->record_changes(epoch, records, catalog);
    if (pages_.empty()) copier_->release_changes(epoch);
    Record record;
    for (ByteReader reader(copies); !reader.is_at_end(); has_copies_ = true) {
      const EdgeCopyKind kind = decode_edge_copy(reader.read_string(), record).value().kind;
      ++(kind == EdgeCopyKind::kReplay ? coverage_.replay_count : coverage_.copy_count);
    }
    return copies;
  }

 private:
  RandomWorkload& workload_;
  MergeCoverage& coverage_;
  std::optional<HubCopier> copier_;
  std::map<PartitionId, EdgePage> pages_;
  bool has_copies_ = false;
};

}  // namespace epochgraph::graph_test
