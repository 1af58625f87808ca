#include "bench/oracle/carried_payments.h"

#include <algorithm>

namespace epochgraph::bench {
namespace {

// The servers' clock may be behind the driver's.
constexpr TimestampMs kMaxClockErrorMs = 1000;

}  // namespace

CarriedPayments::CarriedPayments(const GraphShape& shape, const QueryScope& scope,
                                 std::vector<RequestWrite> writes)
    : shape_(shape), scope_(scope), writes_(std::move(writes)) {
  std::ranges::sort(writes_, {}, &RequestWrite::position);
  for (; next_index_ < writes_.size() && writes_[next_index_].position == 0; ++next_index_) {
    const RequestWrite& write = writes_[next_index_];
    mark_as_uncertain(make_carried_payment(shape_, write.request_id, write.request_time));
  }
  // Both streams' positions grow with the epoch, so each write bounds its neighbours.
  for (std::size_t index = next_index_ + 1; index < writes_.size(); ++index) {
    writes_[index].min_stream_position =
        std::max(writes_[index].min_stream_position, writes_[index - 1].min_stream_position);
  }
  for (std::size_t index = writes_.size(); index > next_index_ + 1; --index) {
    writes_[index - 2].max_stream_position =
        std::min(writes_[index - 2].max_stream_position, writes_[index - 1].max_stream_position);
  }
}

void CarriedPayments::observe_event(const Event& event, std::uint64_t seq) {
  if (event.element == Element::kCard && event.is_delete && !writes_.empty())
    last_delete_seqs_[event.from] = seq;
}

void CarriedPayments::apply_payments(std::uint64_t request_position, OracleGraph& graph) {
  for (; next_index_ < writes_.size() && writes_[next_index_].position <= request_position;
       ++next_index_) {
    const RequestWrite& write = writes_[next_index_];
    const Event payment = make_carried_payment(shape_, write.request_id, write.request_time);
    const auto found = last_delete_seqs_.find(payment.from);
    const std::uint64_t last_delete_seq = found == last_delete_seqs_.end() ? 0 : found->second;
    if (last_delete_seq > write.max_stream_position) continue;
    if (last_delete_seq > write.min_stream_position) mark_as_uncertain(payment);
    if (scope_.includes_event(payment)) graph.apply_event(payment);
  }
}

// ring_merchants reads the payments of other cards than its own, so it has the one key 0.
void CarriedPayments::mark_as_uncertain(const Event& payment) {
  for (const CheckoutQuery kind : kPaymentQueries) {
    const PaymentScope& scope = scope_.get_payment_scope(kind);
    if (!scope_.includes_payment(scope, payment)) continue;
    const std::uint32_t node = kind == CheckoutQuery::kRingMerchants ? 0 : scope.get_node(payment);
    uncertain_times_[{kind, node}].insert(*payment.at);
  }
}

bool CarriedPayments::is_answer_uncertain(const OracleQuery& query) const {
  const CheckoutQuery kind = get_list_kind(query.kind);
  std::uint32_t node = query.merchant.value_or(0);
  if (kind == CheckoutQuery::kCardHistory) node = query.card;
  const auto found = uncertain_times_.find({kind, node});
  if (found == uncertain_times_.end()) return false;
  const auto time =
      found->second.upper_bound(query.epoch_time - scope_.get_payment_scope(kind).max_age);
  return time != found->second.end() && query.epoch_time >= *time - kMaxClockErrorMs;
}

}  // namespace epochgraph::bench
