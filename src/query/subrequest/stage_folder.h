// The EdgeFolder of a stage with an EdgeFold: it evaluates the stage's last operators for one edge
// or one block without the pipeline, and passes the aggregates that a scan reports to the sink.
#pragma once

#include "graph/partials/edge_folder.h"
#include "query/subrequest/graph_reader.h"
#include "query/subrequest/vector_evaluator.h"

namespace epochgraph {

class GroupedAggregate;

class GraphReader::StageFolder final : public EdgeFolder {
 public:
  explicit StageFolder(GraphReader& reader)
      : reader_(reader),
        context_(reader.context_),
        frame_(reader.frame_),
        vectors_(context_, frame_, reader.evaluator_) {}

  // Prepares a scan of `list`. The reader has prepared its filters and exclusions.
  void start(const ExpandOperator& expand, const AdjacencyAccess& list);

  const FoldRequest* prepare_request() override;
  std::unique_ptr<EdgeAggregate> create_aggregate() override;
  bool try_append_key(std::string& key) override;
  bool try_add_rows(const graph_internal::EdgeRows& rows, EdgeAggregate& aggregate,
                    WorkBudget& budget) override;
  Verdict evaluate_edge(const EdgeView& edge) override;
  void add_edge(EdgeAggregate& aggregate) override;
  bool subtract_edge(EdgeAggregate& aggregate) override;
  void exchange_dependencies(std::set<std::uint16_t>& dependencies) override;
  void report_aggregate(const EdgeAggregate& aggregate) override;

 private:
  // Returns false unless `id` is of the type of the list's edge ids.
  bool try_exclude_id(const Value& id);
  // Returns false if `value` is unfit for a key.
  bool try_add_to_key(const Value& value, ByteWriter& writer);
  // True if the tests that the scan cannot make accept `edge`.
  bool passes_residual_tests(const EdgeView& edge) const;
  // These three are in stage_folder_blocks.cc. They return false if a row needs the pipeline.
  bool try_run_vector_steps(const graph_internal::EdgeRows& rows);
  bool try_fold_rows(const graph_internal::EdgeRows& rows, GroupedAggregate& aggregate);
  bool try_add_groups(const graph_internal::EdgeRows& rows,
                      std::span<const ValueVector* const> arguments, std::span<std::uint8_t> lanes,
                      GroupedAggregate& aggregate);
  Verdict run_steps(std::span<const EdgeFold::Step> steps);
  Verdict load_and_run_steps(const EdgeView& edge);

  GraphReader& reader_;
  ExecutionContext& context_;
  Frame& frame_;
  VectorEvaluator vectors_;
  const ExpandOperator* expand_ = nullptr;
  const AdjacencyAccess* list_ = nullptr;
  // Set by prepare_request:
  std::span<const AggregateColumn> columns_;
  std::vector<ResidualRange> residual_ranges_;  // Except those that exclude an id.
  FoldRequest request_;
  int failed_block_count_ = 0;  // Since the last block that try_add_rows has added.
  std::string group_key_;       // Of the accepted edge.
};

}  // namespace epochgraph
