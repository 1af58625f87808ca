// Generated graphs of accounts and transfers, for tests that need more than a few rows.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "tests/queries/in_process_cluster.h"

namespace epochgraph {

class TransferGraph {
 public:
  explicit TransferGraph(const InProcessOptions& options)
      : cluster_(*InProcessCluster::create(R"({
          "nodes": {"Account": {"id": "int", "index": ["tier"],
                                "props": {"tier": "int", "region": "int", "weight": "float"}}},
          "edges": {"SENT": {"endpoints": [["Account", "Account"]], "id": "int",
                             "props": {"amount": "int", "fee": "float"}}}})",
                                           options)) {}

  // These take effect with apply_changes. Edge ids count from 0.
  void add_account(int id, int tier = 0, int region = 0, double weight = 0) {
    add_event(fmt::format(
        R"("op":"upsert_node","label":"Account","id":{},"props":{{"tier":{},"region":{},"weight":{}}})",
        id, tier, region, weight));
  }
  void add_transfer(int from, int to, std::optional<int> amount = 1) {
    set_amount(from, to, edge_count_++, amount);
  }
  void set_amount(int from, int to, int edge_id, std::optional<int> amount) {
    add_event(fmt::format(
        R"("op":"upsert_edge","type":"SENT","from":{{"label":"Account","id":{}}},)"
        R"("to":{{"label":"Account","id":{}}},"id":{},"props":{{"amount":{},"fee":{}}})",
        from, to, edge_id, amount ? std::to_string(*amount) : "null",
        (edge_id % 1999 - 500) * 0.01));
  }
  void delete_account(int id) {
    add_event(fmt::format(R"("op":"delete_node","label":"Account","id":{})", id));
  }
  void apply_changes() { get_or_throw(cluster_->apply_events(std::exchange(events_, {}))); }
  void split_account(int id) {
    cluster_->split_node(cluster_->get_catalog()->make_key(LabelId(0), Scalar::make_int(id)));
  }

  // Throws ErrorException if the query fails.
  std::vector<std::string> query_rows(std::string_view text) {
    const QueryOutcome outcome = get_or_throw(cluster_->run_query(text));
    counters_ = outcome.counters;
    std::vector<std::string> rows;
    for (const std::vector<Value>& row : outcome.rows) rows.push_back(cluster_->format_row(row));
    return rows;
  }
  // Of the last query_rows.
  const QueryCounters& get_counters() const { return counters_; }
  InProcessCluster& get_cluster() { return *cluster_; }

 private:
  void add_event(std::string_view fields) {
    events_ += fmt::format("{{\"seq\":{},{}}}\n", ++event_count_, fields);
  }

  std::unique_ptr<InProcessCluster> cluster_;
  std::string events_;
  int event_count_ = 0;
  int edge_count_ = 0;
  QueryCounters counters_;
};

}  // namespace epochgraph
