#include "bench/oracle/query_scope.h"

#include <algorithm>
#include <thread>

namespace epochgraph::bench {
namespace {

using enum CheckoutQuery;

std::size_t get_payment_scope_index(CheckoutQuery kind) {
  return std::ranges::find(kPaymentQueries, kind) - kPaymentQueries.begin();
}

// Generates a block of events before it visits them, so that the visits' cache misses overlap.
template <typename Generator, typename Visitor>
void visit_in_parallel(std::uint64_t index_count, const Generator& make_event,
                       const Visitor& visit_event) {
  constexpr std::uint64_t kBlockSize = 256;
  const std::uint64_t thread_count = std::max(1U, std::thread::hardware_concurrency());
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (std::uint64_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      std::array<Event, kBlockSize> events;
      for (std::uint64_t first = thread_index * kBlockSize; first < index_count;
           first += thread_count * kBlockSize) {
        const std::uint64_t count = std::min(kBlockSize, index_count - first);
        for (std::uint64_t offset = 0; offset < count; ++offset)
          events[offset] = make_event(first + offset);
        for (const Event& event : std::span(events).first(count)) visit_event(event);
      }
    });
  }
}

}  // namespace

CheckoutQuery get_list_kind(CheckoutQuery kind) {
  if (kind == kCardSpending || kind == kPairHistory) return kCardHistory;
  return kind == kMerchantSettled || kind == kMerchantSmallDeclines ? kMerchantMonthlyCards : kind;
}

QueryScope::QueryScope(const GraphSize& size, const Profile& profile)
    : profile_(profile),
      scored_cards_(size.card_count),
      device_cards_(size.card_count),
      device_accounts_(size.account_count),
      devices_(size.device_count),
      senders_(size.account_count),
      payment_scopes_{
          {{false, 5000, NodeSet(size.merchant_count)},
           {true, kMinuteMs, NodeSet(size.card_count)},
           {false, 10 * kMinuteMs, NodeSet(size.merchant_count)},
           {false, kMinuteMs, NodeSet(size.merchant_count)},
           {true, profile.is_checkout ? kCheckoutTtlMs : kMaxTimestampMs, NodeSet(size.card_count)},
           {false, 28 * kDayMs, NodeSet(size.merchant_count)}}} {}

QueryScope::QueryScope(const GraphShape& shape, std::uint64_t stream_event_count,
                       std::span<const OracleQuery> queries)
    : QueryScope(shape.get_size(), shape.get_profile()) {
  is_whole_graph_ = false;
  const GraphSize& size = shape.get_size();
  NodeSet ring_cards(size.card_count);
  NodeSet ring_devices(size.device_count);
  NodeSet chain_owners(size.account_count);
  for (const OracleQuery& query : queries) {
    min_epoch_time_ = std::min(min_epoch_time_, query.epoch_time);
    const CheckoutQuery list_kind = get_list_kind(query.kind);
    if (std::ranges::count(kPaymentQueries, list_kind) > 0) {
      max_payment_age_ = std::max(max_payment_age_, get_payment_scope(list_kind).max_age);
    }
    scored_cards_.add_node(query.card);
    const std::uint32_t owner = shape.make_ownership(query.card).from;
    switch (query.kind) {
      case kRingMerchants:
        ring_cards.add_node(query.card);
        [[fallthrough]];
      case kSharedFlaggedDevice:
      case kDeviceVelocity:
      case kRiskyNeighbours:
        device_cards_.add_node(query.card);
        break;
      case kMuleChain:
        chain_owners.add_node(owner);
        [[fallthrough]];
      case kOwnerOutflow:
        senders_.add_node(owner);
        break;
      case kLinkedAccounts:
        device_accounts_.add_node(owner);
        break;
      case kMerchantCardTesting:
        scored_payments_.insert(query.payment_id);
        [[fallthrough]];
      case kMerchantVelocity:
      case kMerchantDistinctCards:
      case kMerchantSettled:
      case kMerchantSmallDeclines:
      case kMerchantMonthlyCards:
        get_payment_nodes(list_kind).add_node(query.merchant.value());
        break;
      case kCardHistory:
      case kCardSpending:
      case kPairHistory:
        get_payment_nodes(list_kind).add_node(query.card);
        break;
    }
  }
  const auto make_usage = [&](std::uint64_t slot) { return shape.make_usage(slot); };
  const auto make_transfer = [&](std::uint64_t index) { return shape.make_transfer(index + 1); };
  visit_in_parallel(size.usage_slot_count, make_usage, [&](const Event& usage) {
    if (!includes_devices_of(usage.element, usage.from)) return;
    devices_.add_node(usage.to);
    if (usage.element == Element::kCardUsed && ring_cards.has_node(usage.from))
      ring_devices.add_node(usage.to);
  });
  visit_in_parallel(size.usage_slot_count, make_usage, [&](const Event& usage) {
    if (ring_devices.has_node(usage.to) && usage.element == Element::kCardUsed) {
      get_payment_nodes(kRingMerchants).add_node(usage.from);
    }
  });
  visit_in_parallel(size.transfer_count + stream_event_count, make_transfer,
                    [&](const Event& transfer) {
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

bool QueryScope::includes_devices_of(Element usage, std::uint32_t source) const {
  return is_whole_graph_ ||
         (usage == Element::kCardUsed ? device_cards_ : device_accounts_).has_node(source);
}

std::uint64_t QueryScope::find_first_payment(const GraphShape& shape,
                                             TimestampMs load_end_time) const {
  if (is_whole_graph_) return 1;
  std::uint64_t first_id =
      shape.find_first_recent_payment(load_end_time - min_epoch_time_ + max_payment_age_);
  for (const std::uint64_t edge_id : scored_payments_) first_id = std::min(first_id, edge_id);
  return first_id;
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
