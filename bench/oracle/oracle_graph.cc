#include "bench/oracle/oracle_graph.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace epochgraph::bench {
namespace {

constexpr TimestampMs kHour = 60 * kMinuteMs;
constexpr TimestampMs kTransferTtl = 30 * kMinuteMs;

using IndexSet = absl::flat_hash_set<std::uint32_t>;

template <typename List>
void set_membership(List& list, std::uint32_t value, bool is_member) {
  const auto position = std::ranges::find(list, value);
  if (is_member && position == list.end()) list.push_back(value);
  if (!is_member && position != list.end()) list.erase(position);
}

}  // namespace

OracleGraph::OracleGraph(const GraphSize& size, const QueryScope& scope)
    : size_(size), scope_(scope), categories_(size.merchant_count), payments_(size, scope) {}

void OracleGraph::apply_event(const Event& event) {
  month_query_.reset();
  switch (event.element) {
    case Element::kAccount:
      if (event.at) flag_times_[event.from] = *event.at;
      if (event.risk_score) risky_accounts_.erase(event.from);
      if (event.risk_score > kRiskScoreDivisor / 100 * 99) risky_accounts_.insert(event.from);
      return;
    case Element::kCard:
      if (event.is_delete) delete_card(event.from);
      return;
    case Element::kDevice:
      if (event.is_delete) delete_device(event.from);
      return;
    case Element::kMerchant:
      categories_[event.from] = get_attribute_text(event);
      return;
    case Element::kOwns:
      return set_membership(cards_[event.to].owners, event.from, !event.is_delete);
    case Element::kCardUsed:
      return apply_card_usage(event);
    case Element::kAccountUsed:
      if (scope_.includes_devices_of(event.element, event.from)) {
        set_membership(accounts_[event.from].devices, event.to, !event.is_delete);
      }
      return set_membership(devices_[event.to].accounts, event.from, !event.is_delete);
    case Element::kSent:
      return accounts_[event.from].transfers.push_back(
          {event.to, event.amount.value(), event.at.value()});
    case Element::kPaid:
      return payments_.apply_payment(event);
  }
}

std::uint32_t OracleGraph::get_deletion_count(std::uint32_t card) const {
  const auto entry = deletion_counts_.find(card);
  return entry == deletion_counts_.end() ? 0 : entry->second;
}

void OracleGraph::apply_card_usage(const Event& event) {
  if (scope_.includes_devices_of(event.element, event.from)) {
    set_membership(cards_[event.from].devices, event.to, !event.is_delete);
  }
  std::vector<CardUsage>& usages = devices_[event.to].cards;
  std::erase_if(usages, [&](const CardUsage& usage) { return usage.card == event.from; });
  if (!event.is_delete)
    usages.push_back({event.from, get_deletion_count(event.from), event.at.value()});
}

void OracleGraph::delete_card(std::uint32_t index) {
  ++deletion_counts_[index];
  cards_.erase(index);
  payments_.delete_card(index);
}

void OracleGraph::delete_device(std::uint32_t index) {
  for (const CardUsage& usage : devices_[index].cards) {
    set_membership(cards_[usage.card].devices, index, false);
  }
  for (const std::uint32_t account : devices_[index].accounts) {
    set_membership(accounts_[account].devices, index, false);
  }
  devices_.erase(index);
}

bool OracleGraph::is_recently_flagged(std::uint32_t account, TimestampMs now) const {
  const auto flag = flag_times_.find(account);
  return flag != flag_times_.end() && flag->second > now - kHour;
}

const OracleGraph::Device& OracleGraph::expand_device(std::uint32_t index, OracleAnswer& answer) {
  Device& device = devices_[index];
  std::erase_if(device.cards, [&](const CardUsage& usage) {
    return usage.deletion_count != get_deletion_count(usage.card);
  });
  answer.max_device_degree =
      std::max(answer.max_device_degree, device.cards.size() + device.accounts.size());
  return device;
}

OracleAnswer OracleGraph::answer_query(const OracleQuery& query) {
  OracleAnswer answer;
  switch (query.kind) {
    case CheckoutQuery::kSharedFlaggedDevice:
      answer_shared_flagged_device(query, answer);
      break;
    case CheckoutQuery::kDeviceVelocity:
      answer_device_velocity(query, answer);
      break;
    case CheckoutQuery::kOwnerOutflow:
      answer_owner_outflow(query, answer);
      break;
    case CheckoutQuery::kMerchantCardTesting:
      answer_merchant_card_testing(query, answer);
      break;
    case CheckoutQuery::kLinkedAccounts:
      answer_linked_accounts(query, answer);
      break;
    case CheckoutQuery::kMuleChain:
      answer_mule_chain(query, answer);
      break;
    case CheckoutQuery::kRingMerchants:
      answer_ring_merchants(query, answer);
      break;
    case CheckoutQuery::kMerchantVelocity:
      answer_merchant_velocity(query, answer);
      break;
    case CheckoutQuery::kMerchantDistinctCards:
      answer_merchant_distinct_cards(query, answer);
      break;
    case CheckoutQuery::kCardHistory:
      answer_card_history(query, answer);
      break;
    case CheckoutQuery::kRiskyNeighbours:
      answer_risky_neighbours(query, answer);
      break;
    case CheckoutQuery::kCardSpending:
      answer_card_spending(query, answer);
      break;
    case CheckoutQuery::kPairHistory:
      answer_pair_history(query, answer);
      break;
    case CheckoutQuery::kMerchantSettled:
    case CheckoutQuery::kMerchantSmallDeclines:
    case CheckoutQuery::kMerchantMonthlyCards:
      answer_from_merchant_month(query, answer);
      break;
  }
  return answer;
}

void OracleGraph::answer_shared_flagged_device(const OracleQuery& query, OracleAnswer& answer) {
  bool is_shared = false;
  for (const std::uint32_t device : cards_[query.card].devices) {
    for (const std::uint32_t account : expand_device(device, answer).accounts) {
      is_shared = is_shared || is_recently_flagged(account, query.epoch_time);
    }
  }
  answer.rows = fmt::format("[[{}]]", is_shared);
}

// Here and below, a pattern never uses one edge twice, so it cannot return along the same edge.
void OracleGraph::answer_device_velocity(const OracleQuery& query, OracleAnswer& answer) {
  IndexSet other_cards;
  for (const std::uint32_t index : cards_[query.card].devices) {
    for (const CardUsage& usage : expand_device(index, answer).cards) {
      if (usage.card != query.card && usage.at > query.epoch_time - kMinuteMs)
        other_cards.insert(usage.card);
    }
  }
  answer.rows = fmt::format("[[{}]]", other_cards.size());
}

void OracleGraph::answer_owner_outflow(const OracleQuery& query, OracleAnswer& answer) {
  std::int64_t transfer_count = 0;
  std::int64_t total = 0;
  std::int64_t flagged_count = 0;
  for (const std::uint32_t owner : cards_[query.card].owners) {
    for (const Transfer& transfer : accounts_[owner].transfers) {
      if (transfer.at <= query.epoch_time - 10 * kMinuteMs) continue;
      ++transfer_count;
      total += transfer.amount;
      flagged_count += flag_times_.contains(transfer.recipient) ? 1 : 0;
    }
  }
  answer.rows = fmt::format("[[{},{},{}]]", transfer_count, total, flagged_count);
}

void OracleGraph::answer_merchant_card_testing(const OracleQuery& query, OracleAnswer& answer) {
  IndexSet other_cards;
  const OraclePayment* start = payments_.find_scored_payment(query.payment_id);
  if (start != nullptr && start->card == query.card) {
    for (const OraclePayment& payment : payments_.list_payments(query, start->merchant)) {
      if (payment.id != start->id && payment.is_declined) other_cards.insert(payment.card);
    }
  }
  answer.rows = fmt::format("[[{}]]", other_cards.size());
}

void OracleGraph::answer_linked_accounts(const OracleQuery& query, OracleAnswer& answer) {
  IndexSet linked_accounts;
  for (const std::uint32_t owner : cards_[query.card].owners) {
    for (const std::uint32_t device : accounts_[owner].devices) {
      for (const std::uint32_t account : expand_device(device, answer).accounts) {
        if (account != owner) linked_accounts.insert(account);
      }
    }
  }
  const auto flagged_count = std::ranges::count_if(
      linked_accounts, [&](std::uint32_t index) { return flag_times_.contains(index); });
  answer.rows = fmt::format("[[{},{}]]", linked_accounts.size(), flagged_count);
}

void OracleGraph::answer_mule_chain(const OracleQuery& query, OracleAnswer& answer) {
  const TimestampMs ttl = scope_.get_profile().is_checkout ? kCheckoutTtlMs : kTransferTtl;
  IndexSet flagged_accounts;
  for (const std::uint32_t owner : cards_[query.card].owners) {
    for (const Transfer& first : accounts_[owner].transfers) {
      // The second transfer is later than the first, so it has not expired either.
      if (query.epoch_time >= first.at + ttl) continue;
      for (const Transfer& second : accounts_[first.recipient].transfers) {
        if (first.at < second.at && is_recently_flagged(second.recipient, query.epoch_time)) {
          flagged_accounts.insert(second.recipient);
        }
      }
    }
  }
  answer.rows = fmt::format("[[{}]]", flagged_accounts.size());
}

void OracleGraph::answer_ring_merchants(const OracleQuery& query, OracleAnswer& answer) {
  absl::flat_hash_map<std::uint32_t, std::int64_t> payment_counts;
  for (const std::uint32_t device : cards_[query.card].devices) {
    for (const CardUsage& usage : expand_device(device, answer).cards) {
      if (usage.card == query.card) continue;
      for (const OraclePayment& payment : payments_.list_payments(query, usage.card)) {
        ++payment_counts[payment.merchant];
      }
    }
  }
  // Merchant ids are in the order of their indexes.
  std::vector<std::pair<std::int64_t, std::uint32_t>> ranking;
  for (const auto& [merchant, count] : payment_counts) ranking.emplace_back(-count, merchant);
  std::ranges::sort(ranking);
  answer.rows = "[";
  for (std::size_t rank = 0; rank < std::min<std::size_t>(ranking.size(), 5); ++rank) {
    answer.rows += fmt::format("{}[{},{}]", rank == 0 ? "" : ",",
                               NodeId(Element::kMerchant, ranking[rank].second).get_text(),
                               -ranking[rank].first);
  }
  answer.rows += "]";
}

void OracleGraph::answer_merchant_velocity(const OracleQuery& query, OracleAnswer& answer) {
  std::int64_t payment_count = 0;
  std::int64_t total = 0;
  std::int64_t declined_count = 0;
  for (const OraclePayment& payment : payments_.list_payments(query, query.merchant.value())) {
    if (payment.at > query.epoch_time) continue;
    ++payment_count;
    total += payment.amount;
    declined_count += payment.is_declined ? 1 : 0;
  }
  answer.rows = fmt::format("[[{},{},{}]]", payment_count, total, declined_count);
}

void OracleGraph::answer_merchant_distinct_cards(const OracleQuery& query, OracleAnswer& answer) {
  IndexSet cards;
  for (const OraclePayment& payment : payments_.list_payments(query, query.merchant.value())) {
    cards.insert(payment.card);
  }
  answer.rows = fmt::format("[[{}]]", cards.size());
}

void OracleGraph::answer_card_history(const OracleQuery& query, OracleAnswer& answer) {
  // A row starts with the payment's id, so it also serves as the second sort key.
  std::vector<std::pair<TimestampMs, std::string>> ranking;
  for (const OraclePayment& payment : payments_.list_payments(query, query.card)) {
    if (get_detail_text(kStatusDetail, payment.status) == "refunded") continue;
    ranking.emplace_back(-payment.at,
                         fmt::format(R"(["{}","{}","{}","{}"])",
                                     EdgeIdText(Element::kPaid, payment.id, true).get_text(),
                                     format_timestamp(payment.at),
                                     get_detail_text(kCurrencyDetail, payment.currency),
                                     categories_[payment.merchant]));
  }
  std::ranges::sort(ranking);
  answer.rows = "[";
  for (std::size_t rank = 0; rank < std::min<std::size_t>(ranking.size(), 10); ++rank) {
    answer.rows += (rank == 0 ? "" : ",") + ranking[rank].second;
  }
  answer.rows += "]";
}

void OracleGraph::answer_risky_neighbours(const OracleQuery& query, OracleAnswer& answer) {
  IndexSet accounts;
  for (const std::uint32_t device : cards_[query.card].devices) {
    for (const std::uint32_t account : expand_device(device, answer).accounts) {
      if (risky_accounts_.contains(account)) accounts.insert(account);
    }
  }
  answer.rows = fmt::format("[[{}]]", accounts.size());
}

void OracleGraph::answer_card_spending(const OracleQuery& query, OracleAnswer& answer) {
  AmountStatistics amounts;
  std::optional<std::int32_t> max_amount;
  for (const OraclePayment& payment : payments_.list_payments(query, query.card)) {
    if (payment.id == query.payment_id) continue;
    amounts.add_amount(payment.amount);
    if (payment.amount > max_amount) max_amount = payment.amount;
  }
  answer.rows =
      fmt::format("[[{},{},{},{}]]", amounts.count, amounts.format_mean(),
                  amounts.format_deviation(), max_amount ? std::to_string(*max_amount) : "null");
}

void OracleGraph::answer_pair_history(const OracleQuery& query, OracleAnswer& answer) {
  std::vector<TimestampMs> times;
  for (const OraclePayment& payment : payments_.list_payments(query, query.card)) {
    if (payment.merchant == query.merchant) times.push_back(payment.at);
  }
  answer.rows = times.empty() ? "[[0,null]]"
                              : fmt::format(R"([[{},"{}"]])", times.size(),
                                            format_timestamp(std::ranges::min(times)));
}

void OracleGraph::answer_from_merchant_month(const OracleQuery& query, OracleAnswer& answer) {
  const auto get_key = [](const OracleQuery& source) {
    return std::tuple(source.merchant, source.payment_id, source.epoch_time);
  };
  if (!month_query_ || get_key(*month_query_) != get_key(query)) {
    month_ = scan_merchant_month(payments_, size_, query);
    month_query_ = query;
  }
  if (query.kind == CheckoutQuery::kMerchantSettled) {
    const AmountStatistics& amounts = month_.settled_amounts;
    answer.rows = fmt::format("[[{},{},{}]]", amounts.count, amounts.format_mean(100),
                              amounts.format_deviation());
  } else if (query.kind == CheckoutQuery::kMerchantSmallDeclines) {
    answer.rows = fmt::format("[[{}]]", month_.small_declines.format_mean());
  } else {
    answer.rows = fmt::format("[[{}]]", month_.card_count);
  }
}

}  // namespace epochgraph::bench
