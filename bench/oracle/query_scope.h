// The part of the graph that a set of queries can read at any position. The oracle stores only that
// part, so its memory grows with the number of samples instead of the graph's size.
// Threads: immutable after construction.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <span>
#include <vector>

#include "bench/payments/query_mix.h"

namespace epochgraph::bench {

inline constexpr TimestampMs kMinuteMs = 60'000;
inline constexpr TimestampMs kDayMs = kMinuteMs * 60 * 24;
// Of PAID and SENT in the checkout profile.
inline constexpr TimestampMs kCheckoutTtlMs = 30 * kDayMs;

struct OracleQuery {
  CheckoutQuery kind = CheckoutQuery::kSharedFlaggedDevice;
  std::uint32_t card = 0;
  std::uint64_t payment_id = 0;
  TimestampMs epoch_time = 0;
  std::optional<std::uint32_t> merchant;  // $merchant, or the merchant of $payment.
};

// A bitmap of node indexes. Threads: any thread.
class NodeSet {
 public:
  explicit NodeSet(std::uint32_t node_count)
      : words_(node_count / 64 + 1), filter_words_(std::min(words_.size(), kFilterWordCount)) {}
  void add_node(std::uint32_t node) {
    for (auto* word : {&filter_words_[node / 64 % kFilterWordCount], &words_[node / 64]}) {
      word->fetch_or(1ULL << (node % 64), std::memory_order_relaxed);
    }
  }
  bool has_node(std::uint32_t node) const {
    const auto has_bit = [&](const std::atomic<std::uint64_t>& word) {
      return (word.load(std::memory_order_relaxed) >> (node % 64) & 1) != 0;
    };
    return has_bit(filter_words_[node / 64 % kFilterWordCount]) && has_bit(words_[node / 64]);
  }

 private:
  static constexpr std::size_t kFilterWordCount = 1 << 16;

  std::vector<std::atomic<std::uint64_t>> words_;
  // `words_` folded to fit the L2 cache, so that most absent nodes cause no cache miss.
  std::vector<std::atomic<std::uint64_t>> filter_words_;
};

// The payments that one template reads: those of `nodes` that are younger than `max_age`.
struct PaymentScope {
  std::uint32_t get_node(const Event& payment) const {
    return is_by_card ? payment.from : payment.to;
  }

  bool is_by_card;
  TimestampMs max_age;
  NodeSet nodes;
};

// The templates that have lists of payments.
inline constexpr std::array kPaymentQueries = {
    CheckoutQuery::kMerchantCardTesting, CheckoutQuery::kRingMerchants,
    CheckoutQuery::kMerchantVelocity,    CheckoutQuery::kMerchantDistinctCards,
    CheckoutQuery::kCardHistory,         CheckoutQuery::kMerchantMonthlyCards};

// The template whose lists `kind` reads: `kind` itself, unless it shares those of another.
CheckoutQuery get_list_kind(CheckoutQuery kind);

class QueryScope {
 public:
  // The whole graph.
  QueryScope(const GraphSize& size, const Profile& profile);
  // Follows every edge that the load and `stream_event_count` events can create, on all cores.
  QueryScope(const GraphShape& shape, std::uint64_t stream_event_count,
             std::span<const OracleQuery> queries);

  const Profile& get_profile() const { return profile_; }
  // `kind` is one of kPaymentQueries.
  const PaymentScope& get_payment_scope(CheckoutQuery kind) const;
  bool includes_payment(const PaymentScope& scope, const Event& payment) const;
  bool is_scored_payment(const Event& payment) const;
  // Whether a query follows the USED edges of this card or account.
  bool includes_devices_of(Element usage, std::uint32_t source) const;
  bool includes_event(const Event& event) const;
  // No initial payment with a lower id is included. `load_end_time` is the latest of any batch.
  std::uint64_t find_first_payment(const GraphShape& shape, TimestampMs load_end_time) const;

 private:
  NodeSet& get_payment_nodes(CheckoutQuery kind);

  Profile profile_;
  bool is_whole_graph_ = true;
  TimestampMs min_epoch_time_ = kMaxTimestampMs;
  TimestampMs max_payment_age_ = 0;  // Of the queries' PaymentScopes.
  NodeSet scored_cards_;
  NodeSet device_cards_;
  NodeSet device_accounts_;
  NodeSet devices_;
  NodeSet senders_;
  absl::flat_hash_set<std::uint64_t> scored_payments_;
  std::array<PaymentScope, kPaymentQueries.size()> payment_scopes_;
};

}  // namespace epochgraph::bench
