// A single-version model of the payments graph, with each checkout query written out as loops.
// It shares no graph or query code with the server, and none of the generator's bookkeeping.
// Threads: one thread.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <string>
#include <vector>

#include "bench/oracle/merchant_month.h"
#include "bench/oracle/oracle_payments.h"

namespace epochgraph::bench {

struct OracleAnswer {
  std::string rows;  // JSON without white space.
  // The largest degree among the nodes that the pattern expands, in the edge type that it follows.
  std::size_t max_device_degree = 0;
};

class OracleGraph {
 public:
  // `scope` outlives the graph, and covers every query to be answered.
  OracleGraph(const GraphSize& size, const QueryScope& scope);

  // New payments arrive in the order of their ids.
  void apply_event(const Event& event);
  // `query.epoch_time` never decreases from one call to the next.
  OracleAnswer answer_query(const OracleQuery& query);

 private:
  using IndexList = absl::InlinedVector<std::uint32_t, 4>;
  struct Transfer {
    std::uint32_t recipient;
    std::int32_t amount;
    TimestampMs at;
  };
  struct Account {
    IndexList devices;
    std::vector<Transfer> transfers;
  };
  struct Card {
    IndexList owners;
    IndexList devices;
  };
  struct CardUsage {
    std::uint32_t card;
    std::uint32_t
        deletion_count;  // Of the card at the upsert. The edge ends with the next deletion.
    TimestampMs at;
  };
  struct Device {
    std::vector<std::uint32_t> accounts;
    std::vector<CardUsage> cards;
  };

  std::uint32_t get_deletion_count(std::uint32_t card) const;
  void apply_card_usage(const Event& event);
  void delete_card(std::uint32_t index);
  void delete_device(std::uint32_t index);

  bool is_recently_flagged(std::uint32_t account, TimestampMs now) const;
  const Device& expand_device(std::uint32_t index, OracleAnswer& answer);

  void answer_shared_flagged_device(const OracleQuery& query, OracleAnswer& answer);
  void answer_device_velocity(const OracleQuery& query, OracleAnswer& answer);
  void answer_owner_outflow(const OracleQuery& query, OracleAnswer& answer);
  void answer_merchant_card_testing(const OracleQuery& query, OracleAnswer& answer);
  void answer_linked_accounts(const OracleQuery& query, OracleAnswer& answer);
  void answer_mule_chain(const OracleQuery& query, OracleAnswer& answer);
  void answer_ring_merchants(const OracleQuery& query, OracleAnswer& answer);
  void answer_merchant_velocity(const OracleQuery& query, OracleAnswer& answer);
  void answer_merchant_distinct_cards(const OracleQuery& query, OracleAnswer& answer);
  void answer_card_history(const OracleQuery& query, OracleAnswer& answer);
  void answer_risky_neighbours(const OracleQuery& query, OracleAnswer& answer);
  void answer_card_spending(const OracleQuery& query, OracleAnswer& answer);
  void answer_pair_history(const OracleQuery& query, OracleAnswer& answer);
  void answer_from_merchant_month(const OracleQuery& query, OracleAnswer& answer);

  const GraphSize size_;
  const QueryScope& scope_;
  // A lookup inserts a node without edges, and invalidates no reference.
  absl::node_hash_map<std::uint32_t, Account> accounts_;
  absl::node_hash_map<std::uint32_t, Card> cards_;
  absl::node_hash_map<std::uint32_t, Device> devices_;
  absl::flat_hash_map<std::uint32_t, TimestampMs> flag_times_;  // By account.
  absl::flat_hash_set<std::uint32_t> risky_accounts_;  // Those with a risk score above 0.99.
  std::vector<std::string_view> categories_;           // By merchant.
  absl::flat_hash_map<std::uint32_t, std::uint32_t> deletion_counts_;  // By card.
  OraclePayments payments_;
  // The last scan, which the three templates of one checkout share. Any event discards it.
  std::optional<OracleQuery> month_query_;
  MerchantMonth month_;
};

}  // namespace epochgraph::bench
