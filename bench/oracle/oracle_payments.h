// The oracle's PAID edges. Each template has lists of its own, which hold only its time window.
// Threads: one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "bench/oracle/query_scope.h"

namespace epochgraph::bench {

struct OraclePayment {
  std::uint64_t id;
  TimestampMs at;
  std::uint32_t card;
  std::uint32_t merchant;
  std::int32_t amount;
  std::uint8_t currency;
  std::uint8_t status;
  bool is_declined;  // False for null, which no template distinguishes from false.
  bool is_deleted;
};

class OraclePayments {
 public:
  // `scope` outlives this object.
  OraclePayments(const GraphSize& size, const QueryScope& scope);

  // An event with `at` is a new payment. Those of the stream arrive in the order of their ids.
  void apply_payment(const Event& event);
  void delete_card(std::uint32_t card);

  // Returns null if the payment does not exist.
  const OraclePayment* find_scored_payment(std::uint64_t payment_id) const;
  // The existing payments of `node` in the time window of `query`, valid until the next call.
  // `query.epoch_time` never decreases from one call to the next.
  std::span<const OraclePayment> list_payments(const OracleQuery& query, std::uint32_t node);
  // The same in constant time, but with payments that are not live or precede the time window.
  std::span<const OraclePayment> get_stored_payments(const OracleQuery& query, std::uint32_t node);
  // May be called concurrently.
  bool is_live_payment(const OraclePayment& payment) const {
    return !payment.is_deleted && (!deleted_cards_.has_node(payment.card) ||
                                   payment.id > last_deleted_ids_.at(payment.card));
  }

 private:
  void delete_carried_payment(const Event& payment);

  const QueryScope& scope_;
  // By template and node. Each list is sorted by id, apart from its carried payments.
  absl::flat_hash_map<std::pair<CheckoutQuery, std::uint32_t>, std::vector<OraclePayment>> lists_;
  absl::flat_hash_map<std::uint64_t, OraclePayment> scored_payments_;
  std::uint64_t last_payment_id_ = 0;
  absl::flat_hash_map<std::uint32_t, std::vector<Event>> carried_payments_;  // By card.
  // By card: its payments up to this id were deleted with it.
  absl::flat_hash_map<std::uint32_t, std::uint64_t> last_deleted_ids_;
  NodeSet deleted_cards_;  // The keys of last_deleted_ids_.
};

}  // namespace epochgraph::bench
