// The payments that checkouts have sent as their own events, in the order of the server's log.
// Threads: one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <vector>

#include "bench/driver/sample.h"
#include "bench/oracle/oracle_graph.h"

namespace epochgraph::bench {

// A payment is uncertain if neither its request nor a retry had an acknowledgement, or if it was
// concurrent with the delete of its card. The answers that can depend on it have no single expected
// value.
class CarriedPayments {
 public:
  // `shape` and `scope` outlive this object.
  CarriedPayments(const GraphShape& shape, const QueryScope& scope,
                  std::vector<RequestWrite> writes);

  // Call for each event of the stream, in order.
  void observe_event(const Event& event, std::uint64_t seq);
  // Applies the payments up to `request_position`, which never decreases.
  void apply_payments(std::uint64_t request_position, OracleGraph& graph);
  bool is_answer_uncertain(const OracleQuery& query) const;

 private:
  void mark_as_uncertain(const Event& payment);

  const GraphShape& shape_;
  const QueryScope& scope_;
  std::vector<RequestWrite> writes_;  // By position.
  std::size_t next_index_ = 0;
  absl::flat_hash_map<std::uint32_t, std::uint64_t> last_delete_seqs_;  // By card.
  // By template and node: the times of the uncertain payments.
  absl::flat_hash_map<std::pair<CheckoutQuery, std::uint32_t>, std::set<TimestampMs>>
      uncertain_times_;
};

}  // namespace epochgraph::bench
