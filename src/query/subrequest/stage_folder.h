// The EdgeFolder of a stage with an EdgeFold: it evaluates the stage's last operators for one edge
// without the pipeline, and passes the stored aggregates that a scan reports to the sink.
#pragma once

#include "graph/partials/edge_folder.h"
#include "query/subrequest/graph_reader.h"

namespace epochgraph {

class GraphReader::StageFolder final : public EdgeFolder {
 public:
  explicit StageFolder(GraphReader& reader)
      : reader_(reader), context_(reader.context_), frame_(reader.frame_) {}

  // Prepares a scan of `list`. The reader has prepared its filters and exclusions.
  void start(const ExpandOperator& expand, const AdjacencyAccess& list);

  const FoldRequest* prepare_request() override;
  std::unique_ptr<EdgeAggregate> create_aggregate() override;
  Verdict evaluate_edge(const EdgeView& edge) override;
  void add_edge(EdgeAggregate& aggregate) override;
  bool subtract_edge(EdgeAggregate& aggregate) override;
  void exchange_dependencies(std::set<std::uint16_t>& dependencies) override;
  void report_aggregate(const EdgeAggregate& aggregate) override;

 private:
  // Returns false unless `id` is of the type of the list's edge ids.
  bool try_exclude_id(const Value& id);
  // Returns false if `value` is unfit for a key.
  bool try_add_to_key(const Value& value);
  Verdict run_steps(std::span<const EdgeFold::Step> steps);
  Verdict load_and_run_steps(const EdgeView& edge);

  GraphReader& reader_;
  ExecutionContext& context_;
  Frame& frame_;
  const ExpandOperator* expand_ = nullptr;
  const AdjacencyAccess* list_ = nullptr;
  // Set by prepare_request:
  std::span<const AggregateColumn> columns_;
  std::vector<ResidualRange> residual_ranges_;  // Except those that exclude an id.
  FoldRequest request_;
  std::string group_key_;  // Of the accepted edge.
};

}  // namespace epochgraph
