// The seeded change stream that follows the initial graph. It keeps a few bytes per element that it
// has changed, enough to keep the graph's size constant and to make sure that no event is a no-op.
// Threads: one thread.
#pragma once

#include <deque>

#include "bench/driver/random.h"
#include "bench/payments/graph_shape.h"
#include "bench/payments/sparse_array.h"

namespace epochgraph::bench {

// The hub's share of the regular event mix: 20,000 of 250,000.
inline constexpr double kRegularHubShare = 0.08;

class EventGenerator {
 public:
  // `shape` outlives the generator.
  explicit EventGenerator(const GraphShape& shape);

  // `time` only sets the event's timestamp. If `hub_share` exceeds kRegularHubShare, changes of the
  // hub's payments displace other events until that share of all events reaches the hub.
  Event generate_event(TimestampMs time, double hub_share);

  std::uint64_t get_last_payment_id() const { return next_payment_id_ - 1; }

 private:
  enum class MerchantClass : std::uint8_t { kAny, kHub, kTrending };
  struct PaymentState {
    bool is_deleted : 1;
    bool is_declined_inverted : 1;
    bool has_odd_amount : 1;
    std::uint8_t status_bits : 3;  // The status XOR that of GraphShape::make_payment().
  };
  struct CardState {
    std::uint64_t first_payment_id : 47;  // Earlier payments were removed by a delete_node.
    bool is_awaiting_owner : 1;
    std::uint64_t deletion_count : 16;
  };
  struct DeviceState {
    std::uint16_t deletion_count;
    bool is_deleted;
  };
  struct DeletedCard {
    std::uint32_t card;
    std::uint64_t reuse_event_count;
  };

  Event draw_event(TimestampMs time, double hub_share);
  Event balance_payments(TimestampMs time);
  Event insert_payment(TimestampMs time);
  Event delete_payment();
  Event draw_payment_change();
  Event change_payment(const Event& payment);
  Event settle_payment(const Event& payment);
  std::uint8_t change_status(const Event& payment, bool allows_pending);
  Event upsert_usage(TimestampMs time);
  Event delete_usage();
  Event change_attribute();
  Event change_risk_score();
  Event delete_node();

  PaymentState& get_payment_state(std::uint64_t edge_id);
  std::optional<Event> find_live_payment(std::uint64_t edge_id);
  Event draw_live_payment(bool is_hub_required);
  Event draw_trending_payment();
  std::optional<Event> draw_recent_payment(MerchantClass merchant_class);
  MerchantClass draw_merchant_class();
  double estimate_card_degree(std::uint32_t card) const;
  std::uint32_t compute_usage_version(const Event& usage) const;

  const GraphShape& shape_;
  const GraphSize& size_;
  const bool is_production_;
  const bool is_checkout_;
  const std::uint64_t payment_ring_size_;
  Random random_;
  std::uint64_t event_count_ = 0;
  std::uint64_t oldest_payment_id_;  // No earlier payment is changed or deleted.
  std::uint64_t next_payment_id_;
  std::uint64_t next_transfer_id_;
  std::uint64_t usage_cursor_ = 0;
  // Payments to insert to regain the initial count. A deleted card counts with its expected degree.
  double payment_deficit_ = 0;
  SparseArray<PaymentState> payments_;  // A ring over the edge ids from oldest_payment_id_.
  // A slot has an edge if its version equals compute_usage_version(); 0 never does. An entry is the
  // version XOR the initial version, which is 1 or 0.
  SparseArray<std::uint32_t> usage_versions_;
  SparseArray<CardState> cards_;
  SparseArray<DeviceState> devices_;
  SparseArray<std::uint8_t> attribute_shifts_;  // Accounts, then merchants.
  SparseArray<std::uint8_t> risk_score_parities_;
  std::deque<DeletedCard> deleted_cards_;
};

}  // namespace epochgraph::bench
