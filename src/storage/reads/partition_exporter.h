// Produces one page of model/export_format.h, in slices.
// Threads: one. The caller pins the snapshot's epoch, and latches the partition for run_slice.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/trailing_field.h"
#include "graph/snapshot.h"
#include "model/export_format.h"
#include "model/record.h"

namespace epochgraph::storage {

class PartitionExporter {
 public:
  // Fails with kInvalidRequest if `request` is no encoded ExportRequest for this snapshot.
  static Result<PartitionExporter> start_page(const Snapshot& snapshot, std::string_view request);

  // Returns true once the page is complete.
  bool run_slice(WorkBudget budget);
  // An encoded ExportPage.
  std::string encode_page() const;

 private:
  // The outgoing edges of one node.
  struct NodeEdgeCursor {
    NodeKey node;
    std::uint32_t list_index = 0;
    ScanCursor edges;
  };
  // Labels are exported in order, and then the deadlines or the fragments of split nodes.
  struct Cursor {
    std::uint32_t label_index = 0;
    ScanCursor nodes;
    std::uint32_t split_node_index = 0;
    std::optional<NodeEdgeCursor> current_node;
    std::uint32_t part_index = 0;  // The number of exported entries of the next element.
    TrailingField<std::uint32_t> suppression_position;  // Counts the shards of all labels.
  };

  PartitionExporter(const Snapshot& snapshot, ExportSection section, const Cursor& cursor);

  bool is_section_done() const;
  void export_label(WorkBudget& budget);
  // These append one entry. If the element has more, cursor_.part_index is not 0 afterwards.
  void export_node(const NodeView& node, WorkBudget& budget);
  void export_edge(const NodeKey& from, EdgeTypeId edge_type, const EdgeView& edge,
                   WorkBudget& budget);
  void append_next_part(WorkBudget& budget);
  // Resets cursor_.current_node once all its edges are exported.
  void export_current_edges(WorkBudget& budget);
  void export_suppression_shard(WorkBudget& budget);

  Snapshot snapshot_;
  const Catalog* catalog_;
  ExportSection section_;
  Cursor cursor_;
  std::vector<std::vector<AdjacencyKey>> outgoing_lists_;  // By label.
  Record record_;
  std::string entries_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t continued_entry_count_ = 0;
  WorkBudget granted_work_ = 0;
};

}  // namespace epochgraph::storage
