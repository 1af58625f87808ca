#include "bench/payments/graph_shape.h"

#include <numeric>

#include "base/hash.h"
#include "bench/driver/random.h"

namespace epochgraph::bench {

enum class GraphShape::Salt : std::uint8_t {
  kAttribute,
  kFlagAge,
  kUsageSource,
  kUsageLabel,
  kUsageAge,
  kSender,
  kRecipient,
  kAmount,
  kCard,
  kMerchant,
  kDeclined,
  kRiskScore,
  kDetails,
  kTrending,
  kTimeOffset,
};

namespace {

constexpr std::size_t kStrideCount = 1024;
// A prime above the merchant count and the usage count of every scale.
constexpr std::uint64_t kPrimeStride = 2'654'435'761;
constexpr double kCardUsageShare = 4.8 / 9.0;
constexpr double kDeclinedShare = 0.05;
constexpr std::uint32_t kAccountsPerFlag = 100;
constexpr double kFlagSpanMs = 3'600'000;
constexpr double kTransferSpanMs = 1'800'000;
constexpr double kPaymentSpanMs = 1'200'000;
// Of both payments and transfers in the checkout profile. It equals their TTL.
constexpr TimestampMs kCheckoutSpanMs = 30LL * 24 * 3'600'000;
constexpr std::uint64_t kMaxOutlierMs = 3ULL * 3'600'000;
// The time in which the peak stream refreshes every USED edge of scale 1 once.
constexpr double kUsageSpanMs = 195'000;
// The new payments of 30 s at the peak rate.
constexpr std::uint64_t kTrendPaymentCount = 30ULL * 76'000;

std::uint32_t scale_node_count(double count, double scale) {
  return static_cast<std::uint32_t>(std::llround(count * scale));
}

// Zipf with exponent 0.9, flattened on small graphs so that the hub stays the largest merchant.
// Above scale 1 the degrees stay those of scale 1: at scale 100, 470 merchants exceed a million.
PowerLaw create_merchant_distribution(std::uint32_t rank_count, double scale) {
  for (int percent = 90;; --percent) {
    const PowerLaw distribution(rank_count, percent / 100.0, 1.5 * std::max(1.0, scale));
    if (percent == 0 || distribution.get_probability(0) < 0.03) return distribution;
  }
}

TimestampMs subtract_age(TimestampMs time, double age_ms) {
  return time - static_cast<TimestampMs>(age_ms);
}

double compute_age_fraction(std::uint64_t index, std::uint64_t count) {
  return static_cast<double>(count - index - 1) / static_cast<double>(count);
}

}  // namespace

TimestampMs compute_time_offset(std::uint64_t bits) {
  constexpr std::uint64_t kMaxUsualDelayMs = 5000;
  const std::uint64_t percentile = bits % 100;
  const auto offset = static_cast<TimestampMs>(
      reduce_to_range(bits, percentile < 2 ? kMaxOutlierMs : kMaxUsualDelayMs));
  return percentile == 0 ? offset : -offset;
}

GraphSize::GraphSize(double scale, const Profile& profile)
    : account_count(scale_node_count(1.4e6, scale)),
      card_count(scale_node_count(1.6e6, scale)),
      device_count(scale_node_count(0.96e6, scale)),
      merchant_count(scale_node_count(40e3, scale)),
      usage_count(std::llround(9e6 * scale)),
      usage_slot_count(usage_count + usage_count / 32),
      transfer_count(std::llround(14e6 * scale)),
      payment_count(std::llround(95.4e6 * scale)) {
  const std::uint32_t flagged_count = (account_count + kAccountsPerFlag - 1) / kAccountsPerFlag;
  if (profile.is_production && flagged_count < profile.flagged_account_count) {
    isolated_account_count = profile.flagged_account_count - flagged_count;
  }
}

std::uint64_t GraphSize::count_nodes() const {
  return std::uint64_t{account_count} + isolated_account_count + card_count + device_count +
         merchant_count;
}

std::uint64_t GraphSize::count_edges() const {
  return card_count + usage_count + transfer_count + payment_count;
}

// The offsets grow with the scale, which keeps the degree distributions the same at every scale:
// up to 10,000 payments per card, 5,000 edges per device and 1,000 transfers per account.
GraphShape::GraphShape(double scale, std::uint64_t seed, const Profile& profile)
    : profile_(profile),
      size_(scale, profile),
      seed_(mix_bits(seed)),
      initial_hub_share_(profile.hub_payment_share > 0 ? profile.hub_payment_share
                                                       : kHubPaymentShare / std::max(1.0, scale)),
      hub_id_stride_(
          profile.hub_payment_share > 0 ? 1 : static_cast<std::uint64_t>(std::max(1.0, scale))),
      card_payments_(size_.card_count, 0.52, 20 * scale),
      merchant_payments_(create_merchant_distribution(size_.merchant_count - 1, scale)),
      device_usages_(size_.device_count, 0.57, 3.4 * scale),
      account_transfers_(size_.account_count, 0.5, 35 * scale) {
  Random random(seed);
  while (strides_.size() < kStrideCount) {
    const std::uint64_t stride = random.draw_below(1U << 31);
    if (std::gcd(stride, std::uint64_t{size_.card_count} * size_.account_count) == 1) {
      strides_.push_back(stride);
    }
  }
}

std::uint64_t GraphShape::compute_hash(Salt salt, std::uint64_t index) const {
  return mix_bits(seed_ + (index * 16 + static_cast<std::uint64_t>(salt)) * kGoldenRatioBits);
}

double GraphShape::compute_fraction(Salt salt, std::uint64_t index) const {
  return convert_to_fraction(compute_hash(salt, index));
}

Event GraphShape::make_account(std::uint32_t index) const {
  Event event = make_merchant(index);
  event.element = Element::kAccount;
  if (profile_.is_production) {
    event.risk_score = 2 * (compute_hash(Salt::kRiskScore, index) % (kRiskScoreDivisor / 2));
  }
  return event;
}

Event GraphShape::make_merchant(std::uint32_t index) const {
  return {.element = Element::kMerchant,
          .from = index,
          .attribute = compute_hash(Salt::kAttribute, index) % kAttributeCount};
}

Event GraphShape::make_ownership(std::uint32_t card) const {
  return {.element = Element::kOwns,
          .from = static_cast<std::uint32_t>(card * strides_[0] % size_.account_count),
          .to = card};
}

// A device's slots are consecutive and its stride is coprime to the source count, so no two slots
// have the same pair of endpoints.
Event GraphShape::make_usage(std::uint64_t slot) const {
  const std::uint32_t device = device_usages_.get_rank(static_cast<double>(slot) /
                                                       static_cast<double>(size_.usage_slot_count));
  const std::uint64_t hash = compute_hash(Salt::kUsageSource, device);
  const bool is_card = compute_fraction(Salt::kUsageLabel, slot) < kCardUsageShare;
  const std::uint64_t source = (hash >> 32) + slot * strides_[hash % kStrideCount];
  return {.element = is_card ? Element::kCardUsed : Element::kAccountUsed,
          .from = static_cast<std::uint32_t>(source %
                                             (is_card ? size_.card_count : size_.account_count)),
          .to = device};
}

Event GraphShape::make_transfer(std::uint64_t edge_id) const {
  // Different strides make an account's ranks as sender, recipient and card owner independent.
  const auto select_account = [&](Salt salt, std::uint64_t stride) {
    const std::uint64_t rank = account_transfers_.get_rank(compute_fraction(salt, edge_id));
    return static_cast<std::uint32_t>((rank + 1) * stride % size_.account_count);
  };
  return {.element = Element::kSent,
          .from = select_account(Salt::kSender, strides_[1]),
          .to = select_account(Salt::kRecipient, strides_[2]),
          .edge_id = edge_id,
          .amount = 100 + reduce_to_range(compute_hash(Salt::kAmount, edge_id), 500'000),
          .has_uuid = profile_.is_production};
}

Event GraphShape::make_payment(std::uint64_t edge_id) const {
  Event event = {.element = Element::kPaid,
                 .from = get_payment_card(edge_id),
                 .to = get_payment_merchant(edge_id),
                 .edge_id = edge_id,
                 .amount = 100 + 2 * (compute_hash(Salt::kAmount, edge_id) % 25'000),
                 .declined = compute_fraction(Salt::kDeclined, edge_id) < kDeclinedShare,
                 .has_uuid = profile_.is_production};
  if (profile_.is_production) {
    event.details = draw_payment_details(compute_hash(Salt::kDetails, edge_id));
  }
  return event;
}

double GraphShape::get_hub_share(std::uint64_t edge_id) const {
  if (profile_.hub_payment_share > 0) return profile_.hub_payment_share;
  if (edge_id > size_.payment_count) return kHubPaymentShare;
  if (hub_id_stride_ > 1 && edge_id % hub_id_stride_ != 0) return 0;
  return initial_hub_share_ * static_cast<double>(hub_id_stride_);
}

std::uint32_t GraphShape::get_payment_merchant(std::uint64_t edge_id) const {
  if (is_trending_payment(edge_id)) {
    const std::uint64_t period = (edge_id - size_.payment_count - 1) / kTrendPaymentCount;
    return 1 + ((seed_ >> 32) + period * kPrimeStride) % (size_.merchant_count - 1);
  }
  const double hub_share = get_hub_share(edge_id);
  const double fraction =
      (compute_fraction(Salt::kMerchant, edge_id) - hub_share) / (1 - hub_share);
  return fraction < 0 ? 0 : 1 + merchant_payments_.get_rank(fraction);
}

bool GraphShape::is_hub_payment(std::uint64_t edge_id) const {
  return compute_fraction(Salt::kMerchant, edge_id) < get_hub_share(edge_id);
}

bool GraphShape::is_trending_payment(std::uint64_t edge_id) const {
  return profile_.is_production && edge_id > size_.payment_count &&
         compute_fraction(Salt::kTrending, edge_id) < kHubPaymentShare / (1 - kHubPaymentShare) &&
         !is_hub_payment(edge_id);
}

std::uint64_t GraphShape::get_trend_start(std::uint64_t edge_id) const {
  return edge_id - (edge_id - size_.payment_count - 1) % kTrendPaymentCount;
}

double GraphShape::get_merchant_payment_share(std::uint32_t merchant) const {
  return merchant == 0
             ? initial_hub_share_
             : (1 - initial_hub_share_) * merchant_payments_.get_probability(merchant - 1);
}

std::uint32_t GraphShape::get_payment_card(std::uint64_t edge_id) const {
  return card_payments_.get_rank(compute_fraction(Salt::kCard, edge_id));
}

double GraphShape::get_card_payment_share(std::uint32_t card) const {
  return card_payments_.get_probability(card);
}

std::uint64_t GraphShape::get_payment_event_index(std::uint64_t edge_id) const {
  return size_.count_nodes() + size_.card_count + size_.transfer_count + edge_id - 1;
}

std::uint64_t GraphShape::find_first_recent_payment(TimestampMs age_ms) const {
  const double max_offset_ms = profile_.is_production ? kMaxOutlierMs : 0;
  const double recent_share = std::clamp(
      (static_cast<double>(age_ms) + max_offset_ms + 1) / get_payment_span_ms(), 0.0, 1.0);
  return 1 +
         static_cast<std::uint64_t>((1 - recent_share) * static_cast<double>(size_.payment_count));
}

std::uint64_t GraphShape::find_first_unexpired_payment() const {
  // Three hours each for the late times, the run, and the margin of find_first_recent_payment().
  return profile_.is_checkout ? find_first_recent_payment(kCheckoutSpanMs - 3 * kMaxOutlierMs) : 1;
}

double GraphShape::get_payment_span_ms() const {
  return profile_.is_checkout ? kCheckoutSpanMs : kPaymentSpanMs;
}

Event GraphShape::make_initial_event(std::uint64_t index, TimestampMs load_end_time) const {
  const std::uint64_t event_index = index;
  // Returns whether `index` is in the next section, and otherwise makes it relative to its end.
  const auto is_in_section = [&index](std::uint64_t section_size) {
    if (index < section_size) return true;
    index -= section_size;
    return false;
  };
  const auto get_node = [&index] { return static_cast<std::uint32_t>(index); };
  if (is_in_section(size_.account_count + size_.isolated_account_count)) {
    Event event = make_account(get_node());
    if (index % kAccountsPerFlag == 0 || index >= size_.account_count) {
      event.at = subtract_age(load_end_time, kFlagSpanMs * compute_fraction(Salt::kFlagAge, index));
    }
    return event;
  }
  if (is_in_section(size_.card_count)) return {.element = Element::kCard, .from = get_node()};
  if (is_in_section(size_.device_count)) return {.element = Element::kDevice, .from = get_node()};
  if (is_in_section(size_.merchant_count)) return make_merchant(get_node());
  if (is_in_section(size_.card_count)) return make_ownership(get_node());

  Event event;
  double age_ms = 0;
  if (is_in_section(size_.transfer_count)) {
    event = make_transfer(index + 1);
    age_ms = (profile_.is_checkout ? kCheckoutSpanMs : kTransferSpanMs) *
             compute_age_fraction(index, size_.transfer_count);
  } else if (is_in_section(size_.payment_count)) {
    event = make_payment(index + 1);
    if (profile_.is_checkout && event.details.value()[kStatusDetail] == kPendingStatus) {
      event.declined.reset();
    }
    age_ms = get_payment_span_ms() * compute_age_fraction(index, size_.payment_count);
  } else {
    // A permutation, because the stride is a prime above the count: devices are not loaded in turn.
    const std::uint64_t usage_index = index * kPrimeStride % size_.usage_count;
    event = make_usage(usage_index + usage_index / 32);
    age_ms = kUsageSpanMs * compute_fraction(Salt::kUsageAge, index);
  }
  event.at = subtract_age(load_end_time, age_ms + 1);
  if (profile_.is_production) {
    *event.at += compute_time_offset(compute_hash(Salt::kTimeOffset, event_index));
  }
  return event;
}

}  // namespace epochgraph::bench
