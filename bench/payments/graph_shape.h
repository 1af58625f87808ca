// The payments graph as pure functions of (seed, scale, index). No edge is stored.
// Threads: immutable after construction.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/payments/event.h"
#include "bench/payments/power_law.h"
#include "bench/payments/profile.h"

namespace epochgraph::bench {

inline constexpr double kMinScale = 0.001;
inline constexpr double kMaxScale = 100;
// Merchant 0 is the hub, with this share of the payments: 5 million of 95.4 million, rounded up.
// Above scale 1 it has this share of the new payments, and a smaller one of the initial payments.
inline constexpr double kHubPaymentShare = 0.0527;

// The production profile's difference between an event's time and its send time, from uniform
// `bits`.
TimestampMs compute_time_offset(std::uint64_t bits);

struct GraphSize {
  explicit GraphSize(double scale, const Profile& profile = {});
  std::uint64_t count_nodes() const;
  std::uint64_t count_edges() const;
  std::uint64_t count_elements() const { return count_nodes() + count_edges(); }

  std::uint32_t account_count;
  // Flagged accounts without edges, whose indexes count from `account_count`.
  std::uint32_t isolated_account_count = 0;
  std::uint32_t card_count;
  std::uint32_t device_count;
  std::uint32_t merchant_count;
  std::uint64_t usage_count;
  // The (source, device) pairs that a USED edge can join. One in 33 has no edge at first.
  std::uint64_t usage_slot_count;
  std::uint64_t transfer_count;
  std::uint64_t payment_count;
};

class GraphShape {
 public:
  GraphShape(double scale, std::uint64_t seed, const Profile& profile = {});

  const GraphSize& get_size() const { return size_; }
  std::uint64_t get_seed() const { return seed_; }
  const Profile& get_profile() const { return profile_; }

  // Each returns an upsert without `at`. Edge ids count from 1.
  Event make_account(std::uint32_t index) const;  // Its risk score, if any, is even.
  Event make_merchant(std::uint32_t index) const;
  Event make_ownership(std::uint32_t card) const;
  Event make_usage(std::uint64_t slot) const;
  Event make_transfer(std::uint64_t edge_id) const;
  Event make_payment(std::uint64_t edge_id) const;  // Its amount is even.

  static bool is_initial_usage(std::uint64_t slot) { return slot % 33 != 32; }
  // Of the initial payments, the hub has only ids that are multiples of this stride. It grows with
  // the scale, so that a search for one of them takes the same number of draws at every scale.
  std::uint64_t get_hub_id_stride() const { return hub_id_stride_; }
  bool is_hub_payment(std::uint64_t edge_id) const;
  std::uint32_t get_payment_card(std::uint64_t edge_id) const;
  double get_card_payment_share(std::uint32_t card) const;
  // Of the initial payments.
  double get_merchant_payment_share(std::uint32_t merchant) const;

  // In the production profile the new payments form periods of 30 s at the peak rate. In each,
  // another merchant is trending: it gets as many of them as the hub.
  bool is_trending_payment(std::uint64_t edge_id) const;
  // The first id of the period of the new payment `edge_id`.
  std::uint64_t get_trend_start(std::uint64_t edge_id) const;

  // The upsert number `index` (from 0) of the load: nodes, then OWNS, SENT, PAID and USED edges.
  // Timestamps precede `load_end_time`, apart from compute_time_offset().
  Event make_initial_event(std::uint64_t index, TimestampMs load_end_time) const;
  // The `index` of the initial payment `edge_id`.
  std::uint64_t get_payment_event_index(std::uint64_t edge_id) const;
  // Every initial payment with a lower id precedes `load_end_time` by more than `age_ms`.
  std::uint64_t find_first_recent_payment(TimestampMs age_ms) const;
  // No initial payment from this id on expires within three hours of `load_end_time`.
  std::uint64_t find_first_unexpired_payment() const;

 private:
  enum class Salt : std::uint8_t;
  std::uint64_t compute_hash(Salt salt, std::uint64_t index) const;
  double compute_fraction(Salt salt, std::uint64_t index) const;
  double get_payment_span_ms() const;
  double get_hub_share(std::uint64_t edge_id) const;
  std::uint32_t get_payment_merchant(std::uint64_t edge_id) const;

  Profile profile_;
  GraphSize size_;
  std::uint64_t seed_;
  double initial_hub_share_;
  std::uint64_t hub_id_stride_;
  PowerLaw card_payments_;
  PowerLaw merchant_payments_;  // Of the merchants other than the hub.
  PowerLaw device_usages_;
  PowerLaw account_transfers_;
  // Each is coprime to both the card count and the account count.
  std::vector<std::uint64_t> strides_;
};

}  // namespace epochgraph::bench
