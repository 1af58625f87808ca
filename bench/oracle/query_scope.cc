#include "bench/oracle/query_scope.h"

#include <algorithm>
#include <thread>

namespace epochgraph::bench {
namespace {

using enum CheckoutQuery;

std::size_t get_payment_scope_index(CheckoutQuery kind) {
  return std::ranges::find(kPaymentQueries, kind) - kPaymentQueries.begin();
}

template <typename Visitor>
void visit_in_parallel(std::uint64_t index_count, const Visitor& visit_index) {
  const std::uint64_t thread_count = std::max(1U, std::thread::hardware_concurrency());
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (std::uint64_t first = 0; first < thread_count; ++first) {
    threads.emplace_back([&, first] {
      for (std::uint64_t index = first; index < index_count; index += thread_count) {
        visit_index(index);
      }
    });
  }
}

}  // namespace

QueryScope::QueryScope(const GraphSize& size)
    : scored_cards_(size.card_count),
      devices_(size.device_count),
      senders_(size.account_count),
      payment_scopes_{{{false, 5000, NodeSet(size.merchant_count)},
                       {true, kMinuteMs, NodeSet(size.card_count)},
                       {false, 10 * kMinuteMs, NodeSet(size.merchant_count)},
                       {false, kMinuteMs, NodeSet(size.merchant_count)},
                       {true, kMaxTimestampMs, NodeSet(size.card_count)}}} {}

QueryScope::QueryScope(const GraphShape& shape, std::uint64_t stream_event_count,
                       std::span<const OracleQuery> queries)
    : QueryScope(shape.get_size()) {
  is_whole_graph_ = false;
  const GraphSize& size = shape.get_size();
  NodeSet device_cards(size.card_count);
  NodeSet device_accounts(size.account_count);
  NodeSet ring_cards(size.card_count);
  NodeSet ring_devices(size.device_count);
  NodeSet chain_owners(size.account_count);
  for (const OracleQuery& query : queries) {
    min_epoch_time_ = std::min(min_epoch_time_, query.epoch_time);
    scored_cards_.add_node(query.card);
    const std::uint32_t owner = shape.make_ownership(query.card).from;
    switch (query.kind) {
      case kRingMerchants:
        ring_cards.add_node(query.card);
        [[fallthrough]];
      case kSharedFlaggedDevice:
      case kDeviceVelocity:
      case kRiskyNeighbours:
        device_cards.add_node(query.card);
        break;
      case kMuleChain:
        chain_owners.add_node(owner);
        [[fallthrough]];
      case kOwnerOutflow:
        senders_.add_node(owner);
        break;
      case kLinkedAccounts:
        device_accounts.add_node(owner);
        break;
      case kMerchantCardTesting:
        scored_payments_.insert(query.payment_id);
        [[fallthrough]];
      case kMerchantVelocity:
      case kMerchantDistinctCards:
        get_payment_nodes(query.kind).add_node(query.merchant.value());
        break;
      case kCardHistory:
        get_payment_nodes(query.kind).add_node(query.card);
        break;
    }
  }
  visit_in_parallel(size.usage_slot_count, [&](std::uint64_t slot) {
    const Event usage = shape.make_usage(slot);
    const bool is_card = usage.element == Element::kCardUsed;
    if (!(is_card ? device_cards : device_accounts).has_node(usage.from)) return;
    devices_.add_node(usage.to);
    if (is_card && ring_cards.has_node(usage.from)) ring_devices.add_node(usage.to);
  });
  visit_in_parallel(size.usage_slot_count, [&](std::uint64_t slot) {
    const Event usage = shape.make_usage(slot);
    if (usage.element == Element::kCardUsed && ring_devices.has_node(usage.to)) {
      get_payment_nodes(kRingMerchants).add_node(usage.from);
    }
  });
  visit_in_parallel(size.transfer_count + stream_event_count, [&](std::uint64_t index) {
    const Event transfer = shape.make_transfer(index + 1);
    if (chain_owners.has_node(transfer.from)) senders_.add_node(transfer.to);
  });
}

const PaymentScope& QueryScope::get_payment_scope(CheckoutQuery kind) const {
  return payment_scopes_.at(get_payment_scope_index(kind));
}

NodeSet& QueryScope::get_payment_nodes(CheckoutQuery kind) {
  return payment_scopes_.at(get_payment_scope_index(kind)).nodes;
}

bool QueryScope::includes_payment(const PaymentScope& scope, const Event& payment) const {
  return is_whole_graph_ || ((!payment.at || *payment.at > min_epoch_time_ - scope.max_age) &&
                             scope.nodes.has_node(scope.get_node(payment)));
}

bool QueryScope::is_scored_payment(const Event& payment) const {
  return is_whole_graph_ || scored_payments_.contains(payment.edge_id);
}

bool QueryScope::includes_event(const Event& event) const {
  if (is_whole_graph_) return true;
  switch (event.element) {
    case Element::kAccount:
      return event.at || event.risk_score;
    case Element::kCard:
    case Element::kDevice:
      return event.is_delete;
    case Element::kMerchant:
      return true;
    case Element::kOwns:
      return scored_cards_.has_node(event.to);
    case Element::kCardUsed:
    case Element::kAccountUsed:
      return devices_.has_node(event.to);
    case Element::kSent:
      return senders_.has_node(event.from);
    case Element::kPaid:
      break;
  }
  return is_scored_payment(event) ||
         std::ranges::any_of(payment_scopes_, [&](const PaymentScope& scope) {
           return includes_payment(scope, event);
         });
}

}  // namespace epochgraph::bench
