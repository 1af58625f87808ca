#include "bench/payments/event_generator.h"

#include "base/check.h"

namespace epochgraph::bench {
namespace {

// Cumulative shares of the event kinds; the rest are node deletes.
constexpr double kPaymentInsertOrDeleteLimit = 0.60;
constexpr double kPaymentChangeLimit = kPaymentInsertOrDeleteLimit + 0.13;
constexpr double kTransferLimit = kPaymentChangeLimit + 0.03;
constexpr double kUsageUpsertLimit = kTransferLimit + 0.19;
constexpr double kUsageDeleteLimit = kUsageUpsertLimit + 0.01;
constexpr double kFlagLimit = kUsageDeleteLimit + 4.0 / 250'000;
constexpr double kAttributeLimit = kUsageDeleteLimit + 0.0398;

constexpr double kOldestDeleteShare = 0.8;
constexpr double kDeclinedChangeShare = 0.25;
// Of the 32,500 changes per second, the hub gets 12,000 and the trending merchant 6,000.
constexpr double kHubChangeShare = 12'000.0 / 32'500;
constexpr double kTrendingChangeShare = 6'000.0 / 32'500;
// At the start of the stream or of its trend, a merchant may have no new payment yet.
constexpr int kMaxDrawCount = 256;
// In the checkout profile: of the changes of a random payment; the new payments of 5 s at peak.
constexpr double kStatusChangeShare = 0.25;
constexpr std::uint64_t kRecentPaymentCount = 5ULL * 75'000;
// A deleted card gets an owner again after this many events.
constexpr std::uint64_t kCardReuseDelay = 250'000;
// Up to this size, the stream soon writes to every page of the edges' states.
constexpr std::uint64_t kMaxDensePaymentCount = 200'000'000;
// A prime above every slot count, so that a walk with this stride visits each slot once per cycle.
constexpr std::uint64_t kUsageStride = 4'294'967'291;

Event make_edge_key(const Event& edge, bool is_delete) {
  Event key = {edge.element, is_delete, edge.from, edge.to, edge.edge_id};
  key.has_uuid = edge.has_uuid;
  return key;
}

// With only random deletes, a payment outlives n times payment_count others with probability e^-n.
std::uint64_t compute_payment_ring_size(const GraphShape& shape) {
  constexpr std::uint64_t kMaxNewPaymentCount = 1ULL << 33;
  const std::uint64_t count = shape.get_size().payment_count;
  return count +
         (shape.get_profile().is_checkout ? std::min(63 * count, kMaxNewPaymentCount) : count);
}

std::uint32_t encode_usage_version(std::uint64_t slot, std::uint32_t version) {
  return version ^ (GraphShape::is_initial_usage(slot) ? 1 : 0);
}

}  // namespace

EventGenerator::EventGenerator(const GraphShape& shape)
    : shape_(shape),
      size_(shape.get_size()),
      is_production_(shape.get_profile().is_production),
      is_checkout_(shape.get_profile().is_checkout),
      payment_ring_size_(compute_payment_ring_size(shape)),
      random_(shape.get_seed()),
      oldest_payment_id_(shape.find_first_unexpired_payment()),
      next_payment_id_(size_.payment_count + 1),
      next_transfer_id_(size_.transfer_count + 1),
      payments_(payment_ring_size_, size_.payment_count <= kMaxDensePaymentCount),
      usage_versions_(size_.usage_slot_count, size_.payment_count <= kMaxDensePaymentCount),
      cards_(size_.card_count),
      devices_(size_.device_count),
      attribute_shifts_(size_.account_count + size_.merchant_count),
      risk_score_parities_(size_.account_count) {}

Event EventGenerator::generate_event(TimestampMs time, double hub_share) {
  return draw_event(is_production_ ? time + compute_time_offset(random_.draw_bits()) : time,
                    hub_share);
}

Event EventGenerator::draw_event(TimestampMs time, double hub_share) {
  ++event_count_;
  if (hub_share > kRegularHubShare &&
      random_.draw_fraction() < (hub_share - kRegularHubShare) / (1 - kRegularHubShare)) {
    return change_payment(draw_live_payment(true));
  }
  const double kind = random_.draw_fraction();
  if (kind < kPaymentInsertOrDeleteLimit) return balance_payments(time);
  if (kind < kPaymentChangeLimit) return draw_payment_change();
  if (kind < kTransferLimit) {
    Event transfer = shape_.make_transfer(next_transfer_id_++);
    transfer.at = time;
    return transfer;
  }
  if (kind < kUsageUpsertLimit) return upsert_usage(time);
  if (kind < kUsageDeleteLimit) return delete_usage();
  if (kind < kFlagLimit) {
    return {.element = Element::kAccount,
            .from = static_cast<std::uint32_t>(random_.draw_below(size_.account_count)),
            .at = time};
  }
  if (kind >= kAttributeLimit) return delete_node();
  return is_production_ && random_.draw_below(2) == 0 ? change_risk_score() : change_attribute();
}

Event EventGenerator::balance_payments(TimestampMs time) {
  if (!deleted_cards_.empty() && deleted_cards_.front().reuse_event_count <= event_count_) {
    const std::uint32_t card = deleted_cards_.front().card;
    deleted_cards_.pop_front();
    cards_.get_mutable_value(card).is_awaiting_owner = false;
    return shape_.make_ownership(card);
  }
  return payment_deficit_ > 0 ? insert_payment(time) : delete_payment();
}

Event EventGenerator::insert_payment(TimestampMs time) {
  GRAPH_CHECK(next_payment_id_ - oldest_payment_id_ < payment_ring_size_,
              "payment ids {} to {} exceed the ring", oldest_payment_id_, next_payment_id_);
  payment_deficit_ -= 1;
  get_payment_state(next_payment_id_) = {};
  Event payment = shape_.make_payment(next_payment_id_++);
  payment.at = time;
  if (is_checkout_) {
    payment.declined.reset();
    get_payment_state(payment.edge_id).status_bits =
        std::exchange(payment.details.value()[kStatusDetail], kPendingStatus) ^ kPendingStatus;
  }
  return payment;
}

Event EventGenerator::delete_payment() {
  payment_deficit_ += 1;
  std::optional<Event> payment;
  // Above scale 1, the other deletes remove fewer of the hub's payments than the stream inserts.
  const double hub_delete_share = kHubPaymentShare - shape_.get_merchant_payment_share(0);
  const double kind = random_.draw_fraction();
  if (kind < kOldestDeleteShare && !is_checkout_) {
    while (!payment) payment = find_live_payment(oldest_payment_id_++);
  } else {
    payment = draw_live_payment(kind >= 1 - hub_delete_share);
  }
  get_payment_state(payment->edge_id).is_deleted = true;
  while (is_checkout_ && !find_live_payment(oldest_payment_id_)) ++oldest_payment_id_;
  return make_edge_key(*payment, true);
}

Event EventGenerator::draw_payment_change() {
  const MerchantClass merchant_class = draw_merchant_class();
  if (is_checkout_ && random_.draw_below(2) == 0) {
    if (const auto payment = draw_recent_payment(merchant_class)) return settle_payment(*payment);
  }
  return change_payment(merchant_class == MerchantClass::kTrending
                            ? draw_trending_payment()
                            : draw_live_payment(merchant_class == MerchantClass::kHub));
}

Event EventGenerator::change_payment(const Event& payment) {
  PaymentState& state = get_payment_state(payment.edge_id);
  Event change = make_edge_key(payment, false);
  change.is_conditional = is_checkout_;
  const double kind = random_.draw_fraction();
  if (is_checkout_ && kind >= 1 - kStatusChangeShare) {
    change.status = change_status(payment, true);
  } else if (kind < kDeclinedChangeShare) {
    state.is_declined_inverted = !state.is_declined_inverted;
    change.declined = payment.declined != state.is_declined_inverted;
  } else {
    // The parity alternates, so the new amount differs from the current one.
    state.has_odd_amount = !state.has_odd_amount;
    change.amount = 100 + 2 * random_.draw_below(25'000) + (state.has_odd_amount ? 1 : 0);
  }
  return change;
}

Event EventGenerator::settle_payment(const Event& payment) {
  Event change = make_edge_key(payment, false);
  change.is_conditional = true;
  change.status = change_status(payment, false);
  change.declined = payment.declined != get_payment_state(payment.edge_id).is_declined_inverted;
  return change;
}

// Returns the new status, which differs from the current one.
std::uint8_t EventGenerator::change_status(const Event& payment, bool allows_pending) {
  PaymentState& state = get_payment_state(payment.edge_id);
  while (true) {
    const std::uint8_t status = draw_detail_rank(kStatusDetail, random_.draw_bits());
    const std::uint8_t status_bits = status ^ payment.details.value()[kStatusDetail];
    if (status_bits == state.status_bits || (status == kPendingStatus && !allows_pending)) continue;
    state.status_bits = status_bits;
    return status;
  }
}

// The walk also refills the slots that deletes have emptied, which keeps the edge count stable.
Event EventGenerator::upsert_usage(TimestampMs time) {
  const std::uint64_t slot = usage_cursor_;
  usage_cursor_ = (usage_cursor_ + kUsageStride) % size_.usage_slot_count;
  usage_versions_.prefetch_value(usage_cursor_);
  Event usage = shape_.make_usage(slot);
  usage_versions_.get_mutable_value(slot) =
      encode_usage_version(slot, compute_usage_version(usage));
  if (devices_.get_value(usage.to).is_deleted)
    devices_.get_mutable_value(usage.to).is_deleted = false;
  usage.at = time;
  return usage;
}

Event EventGenerator::delete_usage() {
  while (true) {
    const std::uint64_t slot = random_.draw_below(size_.usage_slot_count);
    const Event usage = shape_.make_usage(slot);
    if (usage_versions_.get_value(slot) ==
        encode_usage_version(slot, compute_usage_version(usage))) {
      usage_versions_.get_mutable_value(slot) = encode_usage_version(slot, 0);
      return make_edge_key(usage, true);
    }
  }
}

Event EventGenerator::change_attribute() {
  const auto index =
      static_cast<std::uint32_t>(random_.draw_below(size_.account_count + size_.merchant_count));
  Event node = index < size_.account_count ? shape_.make_account(index)
                                           : shape_.make_merchant(index - size_.account_count);
  std::uint8_t& shift = attribute_shifts_.get_mutable_value(index);
  shift = (shift + 1 + random_.draw_below(kAttributeCount - 1)) % kAttributeCount;
  node.attribute = (*node.attribute + shift) % kAttributeCount;
  node.risk_score.reset();
  return node;
}

// The parity alternates, so the new score differs from the current one.
Event EventGenerator::change_risk_score() {
  const auto account = static_cast<std::uint32_t>(random_.draw_below(size_.account_count));
  const std::uint8_t parity = risk_score_parities_.get_mutable_value(account) ^= 1;
  return {.element = Element::kAccount,
          .from = account,
          .risk_score = 2 * random_.draw_below(kRiskScoreDivisor / 2) + parity};
}

Event EventGenerator::delete_node() {
  while (true) {
    const auto index =
        static_cast<std::uint32_t>(random_.draw_below(size_.card_count + size_.device_count));
    if (index >= size_.card_count) {
      DeviceState& device = devices_.get_mutable_value(index - size_.card_count);
      if (device.is_deleted) continue;
      device.is_deleted = true;
      ++device.deletion_count;
      return {.element = Element::kDevice, .is_delete = true, .from = index - size_.card_count};
    }
    CardState& card = cards_.get_mutable_value(index);
    if (card.is_awaiting_owner) continue;
    payment_deficit_ += estimate_card_degree(index);
    card.first_payment_id = next_payment_id_;
    card.is_awaiting_owner = true;
    ++card.deletion_count;
    deleted_cards_.push_back({index, event_count_ + kCardReuseDelay});
    return {.element = Element::kCard, .is_delete = true, .from = index};
  }
}

double EventGenerator::estimate_card_degree(std::uint32_t card) const {
  const std::uint64_t first_id = cards_.get_value(card).first_payment_id;
  const auto payment_count = static_cast<double>(size_.payment_count);
  const double initial_degree = shape_.get_card_payment_share(card) * payment_count;
  const auto id_count =
      static_cast<double>(next_payment_id_ - std::max(first_id, oldest_payment_id_));
  // Under random deletes, the density of live ids decays exponentially with their age.
  if (is_checkout_)
    return initial_degree * (first_id == 0 ? 1 : -std::expm1(-id_count / payment_count));
  return initial_degree * id_count / static_cast<double>(next_payment_id_ - oldest_payment_id_);
}

EventGenerator::PaymentState& EventGenerator::get_payment_state(std::uint64_t edge_id) {
  return payments_.get_mutable_value(edge_id % payment_ring_size_);
}

std::optional<Event> EventGenerator::find_live_payment(std::uint64_t edge_id) {
  payments_.prefetch_value(edge_id % payment_ring_size_);
  const Event payment = shape_.make_payment(edge_id);
  if (edge_id < cards_.get_value(payment.from).first_payment_id ||
      payments_.get_value(edge_id % payment_ring_size_).is_deleted) {
    return std::nullopt;
  }
  return payment;
}

Event EventGenerator::draw_live_payment(bool is_hub_required) {
  // The candidates are the multiples of `stride` below `first_new_id`, then all ids from there.
  const std::uint64_t stride = is_hub_required ? shape_.get_hub_id_stride() : 1;
  const std::uint64_t first_new_id = std::max(oldest_payment_id_, size_.payment_count + 1);
  const std::uint64_t first_multiple = (oldest_payment_id_ + stride - 1) / stride;
  const std::uint64_t multiple_count = (first_new_id + stride - 1) / stride - first_multiple;
  while (true) {
    const std::uint64_t index =
        random_.draw_below(multiple_count + next_payment_id_ - first_new_id);
    const std::uint64_t edge_id = index < multiple_count ? (first_multiple + index) * stride
                                                         : first_new_id + index - multiple_count;
    if (is_hub_required && !shape_.is_hub_payment(edge_id)) continue;
    if (const std::optional<Event> payment = find_live_payment(edge_id)) return *payment;
  }
}

Event EventGenerator::draw_trending_payment() {
  const std::uint64_t first_id =
      std::max(oldest_payment_id_, shape_.get_trend_start(next_payment_id_));
  for (int count = 0; count < kMaxDrawCount && first_id < next_payment_id_; ++count) {
    const std::uint64_t edge_id = first_id + random_.draw_below(next_payment_id_ - first_id);
    if (!shape_.is_trending_payment(edge_id)) continue;
    if (const std::optional<Event> payment = find_live_payment(edge_id)) return *payment;
  }
  return draw_live_payment(false);
}

std::optional<Event> EventGenerator::draw_recent_payment(MerchantClass merchant_class) {
  const std::uint64_t first_id = merchant_class == MerchantClass::kTrending
                                     ? shape_.get_trend_start(next_payment_id_)
                                     : size_.payment_count + 1;
  const std::uint64_t id_count = std::min(next_payment_id_ - first_id, kRecentPaymentCount);
  for (int count = 0; count < kMaxDrawCount && id_count > 0; ++count) {
    const std::uint64_t edge_id = next_payment_id_ - 1 - random_.draw_below(id_count);
    if (merchant_class == MerchantClass::kHub && !shape_.is_hub_payment(edge_id)) continue;
    if ((merchant_class == MerchantClass::kTrending) != shape_.is_trending_payment(edge_id))
      continue;
    if (const std::optional<Event> payment = find_live_payment(edge_id)) return payment;
  }
  return std::nullopt;
}

EventGenerator::MerchantClass EventGenerator::draw_merchant_class() {
  const double trending_share = is_production_ ? kTrendingChangeShare : 0;
  const double kind = random_.draw_fraction();
  if (kind >= 1 - trending_share) return MerchantClass::kTrending;
  // The hub also gets its share of the uniform draws.
  const double hub_share = shape_.get_merchant_payment_share(0);
  return kind < (kHubChangeShare - (1 - trending_share) * hub_share) / (1 - hub_share)
             ? MerchantClass::kHub
             : MerchantClass::kAny;
}

// Deletion counts only grow, so the sum changes whenever either endpoint is deleted.
std::uint32_t EventGenerator::compute_usage_version(const Event& usage) const {
  const bool is_card = usage.element == Element::kCardUsed;
  return 1U + devices_.get_value(usage.to).deletion_count +
         (is_card ? cards_.get_value(usage.from).deletion_count : 0);
}

}  // namespace epochgraph::bench
