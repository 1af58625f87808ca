// A generated graph with one hub, on which tests compare queries with and without a planner rule.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/queries/in_process_cluster.h"

namespace epochgraph {

// Card n pays merchant 0 twice, with the ids 2n and 2n + 1, and merchant 1 + n % 100 once. It has a
// LINKED edge to card n + 1. Payment n is n seconds old.
class PaymentGraph {
 public:
  static constexpr int kCardCount = 3000;

  struct Answer {
    std::vector<std::string> rows;
    QueryCounters counters;

    std::uint64_t count_reads() const { return counters.edge_count + counters.node_count; }
  };

  PaymentGraph(const InProcessOptions& options, bool splits_hub)
      : cluster_(*InProcessCluster::create(R"({
          "nodes": {"Card": {"id": "string", "index": ["tier", "region"],
                             "props": {"tier": "int", "region": "int"}},
                    "Merchant": {"id": "int"}},
          "edges": {"PAID": {"endpoints": [["Card", "Merchant"]], "id": "int",
                             "props": {"at": "timestamp", "amount": "int", "fee": "float",
                                       "declined": "bool", "status": "string"}},
                    "OWNS": {"endpoints": [["Merchant", "Card"]]},
                    "LINKED": {"endpoints": [["Card", "Card"]]}}})",
                                           options)) {
    const auto format_card = [](int id) { return fmt::format(R"("label":"Card","id":"c{}")", id); };
    const auto format_merchant = [](int id) {
      return fmt::format(R"("label":"Merchant","id":{})", id);
    };
    std::string events;
    int event_count = 0;
    const auto add_edge = [&](std::string_view type, const std::string& from, const std::string& to,
                              const std::string& fields) {
      events +=
          fmt::format(R"({{"seq":{},"op":"upsert_edge","type":"{}","from":{{{}}},"to":{{{}}}{}}})"
                      "\n",
                      ++event_count, type, from, to, fields);
    };
    for (int card = 0; card < kCardCount; ++card) {
      events +=
          fmt::format(R"({{"seq":{},"op":"upsert_node",{},"props":{{"tier":{},"region":{}}}}})"
                      "\n",
                      ++event_count, format_card(card),
                      card % 1000 == 7 ? "null" : std::to_string(card % 500), card % 250);
      for (const int id : {2 * card, 2 * card + 1})
        add_edge("PAID", format_card(card), format_merchant(0), format_payment(id));
      add_edge("PAID", format_card(card), format_merchant(1 + card % 100), format_payment(card));
      add_edge("LINKED", format_card(card), format_card((card + 1) % kCardCount), "");
      if (card < 3) add_edge("OWNS", format_merchant(0), format_card(card), "");
    }
    get_or_throw(cluster_->apply_events(events));
    const Catalog& catalog = *cluster_->get_catalog();
    if (splits_hub)
      cluster_->split_node(
          catalog.make_key(*catalog.schema.find_label("Merchant"), Scalar::make_int(0)));
  }

  // Throws ErrorException if the query fails.
  Answer run_query(std::string_view text, std::string_view parameters = "{}",
                   const PlannerRuleSet& disabled_rules = {}) {
    cluster_->set_disabled_rules(disabled_rules);
    const QueryOutcome outcome = get_or_throw(cluster_->run_query(text, parameters));
    Answer answer{.counters = outcome.counters};
    for (const std::vector<Value>& row : outcome.rows)
      answer.rows.push_back(cluster_->format_row(row));
    return answer;
  }
  Answer run_without(PlannerRule rule, std::string_view text, std::string_view parameters = "{}") {
    return run_query(text, parameters, PlannerRuleSet().set(static_cast<std::size_t>(rule)));
  }

 private:
  static std::string format_payment(int id) {
    constexpr std::array kFlags{"false", "true", "false", "null", "false"};
    constexpr std::array kStatuses{R"("paid")", R"("refunded")", R"("paid")", "null",
                                   R"("held")", R"("")",         R"("paid")"};
    return fmt::format(
        R"(,"id":{},"props":{{"at":{},"amount":{},"fee":{},"declined":{},"status":{}}})", id,
        InProcessCluster::kStartTime - std::int64_t{1000} * id,
        id % 97 == 3 ? "null" : std::to_string(id * 31 % 1000), (id % 1999 - 500) * 0.01,
        kFlags[id % kFlags.size()], kStatuses[id % kStatuses.size()]);
  }

  std::unique_ptr<InProcessCluster> cluster_;
};

}  // namespace epochgraph
