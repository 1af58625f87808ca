#include "bench/oracle/oracle_payments.h"

#include <algorithm>

namespace epochgraph::bench {
namespace {

OraclePayment make_payment(const Event& event) {
  const PaymentDetails details = event.details.value_or(PaymentDetails{});
  return {.id = event.edge_id,
          .at = event.at.value(),
          .card = event.from,
          .merchant = event.to,
          .amount = event.amount.value(),
          .currency = static_cast<std::uint8_t>(details[kCurrencyDetail]),
          .status = static_cast<std::uint8_t>(details[kStatusDetail]),
          .is_declined = event.declined.value_or(false),
          .is_deleted = false};
}

// The id of the last payment of the stream up to `payment`, which is an element of `list`.
std::uint64_t get_sort_key(const std::vector<OraclePayment>& list, const OraclePayment* payment) {
  while (payment->id >= kMinCarriedPaymentId && payment != list.data()) --payment;
  return payment->id >= kMinCarriedPaymentId ? 0 : payment->id;
}

void update_list(const Event& event, std::vector<OraclePayment>& list) {
  if (event.at) return list.push_back(make_payment(event));
  const auto payment = std::ranges::lower_bound(
      list, event.edge_id, {},
      [&](const OraclePayment& other) { return get_sort_key(list, &other); });
  if (payment == list.end() || payment->id != event.edge_id) return;  // Before the time window.
  if (event.is_delete) payment->is_deleted = true;
  if (event.amount) payment->amount = *event.amount;
  if (event.declined) payment->is_declined = *event.declined;
  if (event.status) payment->status = *event.status;
}

}  // namespace

OraclePayments::OraclePayments(const GraphSize& size, const QueryScope& scope)
    : scope_(scope), deleted_cards_(size.card_count) {}

void OraclePayments::apply_payment(const Event& event) {
  if (event.at) {
    GRAPH_CHECK(event.edge_id > last_payment_id_, "payment {} is out of order", event.edge_id);
    if (event.edge_id < kMinCarriedPaymentId) {
      last_payment_id_ = event.edge_id;
    } else {
      carried_payments_[event.from].push_back(event);
    }
    if (scope_.is_scored_payment(event)) scored_payments_[event.edge_id] = make_payment(event);
  }
  if (event.is_delete) scored_payments_.erase(event.edge_id);
  for (const CheckoutQuery kind : kPaymentQueries) {
    const PaymentScope& scope = scope_.get_payment_scope(kind);
    if (scope_.includes_payment(scope, event))
      update_list(event, lists_[{kind, scope.get_node(event)}]);
  }
}

void OraclePayments::delete_card(std::uint32_t card) {
  deleted_cards_.add_node(card);
  last_deleted_ids_[card] = last_payment_id_;
  if (const auto carried = carried_payments_.extract(card)) {
    for (const Event& payment : carried.mapped()) delete_carried_payment(payment);
  }
}

void OraclePayments::delete_carried_payment(const Event& payment) {
  scored_payments_.erase(payment.edge_id);
  for (const CheckoutQuery kind : kPaymentQueries) {
    const PaymentScope& scope = scope_.get_payment_scope(kind);
    if (!scope_.includes_payment(scope, payment)) continue;
    std::vector<OraclePayment>& list = lists_[{kind, scope.get_node(payment)}];
    const auto found = std::find_if(list.rbegin(), list.rend(), [&](const OraclePayment& other) {
      return other.id == payment.edge_id;
    });
    if (found != list.rend()) found->is_deleted = true;
  }
}

std::span<const OraclePayment> OraclePayments::get_stored_payments(const OracleQuery& query,
                                                                   std::uint32_t node) {
  return lists_[{get_list_kind(query.kind), node}];
}

const OraclePayment* OraclePayments::find_scored_payment(std::uint64_t payment_id) const {
  const auto position = scored_payments_.find(payment_id);
  return position != scored_payments_.end() && is_live_payment(position->second) ? &position->second
                                                                                 : nullptr;
}

std::span<const OraclePayment> OraclePayments::list_payments(const OracleQuery& query,
                                                             std::uint32_t node) {
  const CheckoutQuery kind = get_list_kind(query.kind);
  const TimestampMs cutoff = query.epoch_time - scope_.get_payment_scope(kind).max_age;
  std::vector<OraclePayment>& list = lists_[{kind, node}];
  std::erase_if(list, [&](const OraclePayment& payment) {
    return payment.at <= cutoff || !is_live_payment(payment);
  });
  return list;
}

}  // namespace epochgraph::bench
