#include "bench/oracle/merchant_month.h"

#include <bit>

#include "base/parallel_for.h"

namespace epochgraph::bench {
namespace {

constexpr std::size_t kMinPaymentsPerThread = 200'000;
constexpr std::size_t kMaxThreadCount = 16;

struct PartialMonth {
  MerchantMonth month;  // Without card_count.
  std::vector<std::uint64_t> card_bitmap;
};

PartialMonth scan_payments(const OraclePayments& payments, std::span<const OraclePayment> list,
                           const GraphSize& size, const OracleQuery& query) {
  std::uint8_t settled_status = 0;
  while (get_detail_text(kStatusDetail, settled_status) != "settled") ++settled_status;
  MerchantMonth month;
  std::vector<std::uint64_t> card_bitmap(size.card_count / 64 + 1);
  for (const OraclePayment& payment : list) {
    const TimestampMs age = query.epoch_time - payment.at;
    if (age >= 28 * kDayMs || !payments.is_live_payment(payment)) continue;
    card_bitmap[payment.card / 64] |= 1ULL << (payment.card % 64);
    month.settled_amounts.add_amount(payment.amount, payment.status == settled_status);
    if (age < 7 * kDayMs && payment.id != query.payment_id) {
      month.small_declines.add_amount(payment.amount < 200 && payment.is_declined ? 1 : 0);
    }
  }
  return {month, std::move(card_bitmap)};
}

}  // namespace

MerchantMonth scan_merchant_month(OraclePayments& payments, const GraphSize& size,
                                  const OracleQuery& query) {
  const std::span<const OraclePayment> list =
      payments.get_stored_payments(query, query.merchant.value());
  std::vector<PartialMonth> parts(
      std::clamp<std::size_t>(list.size() / kMinPaymentsPerThread, 1, kMaxThreadCount));
  run_parallel_for(parts.size(), parts.size(), [&](std::size_t, std::size_t index) {
    const std::size_t start = list.size() * index / parts.size();
    const std::size_t end = list.size() * (index + 1) / parts.size();
    parts[index] = scan_payments(payments, list.subspan(start, end - start), size, query);
  });
  auto& [month, card_bitmap] = parts.front();
  for (const PartialMonth& part : std::span(parts).subspan(1)) {
    month.settled_amounts.merge_statistics(part.month.settled_amounts);
    month.small_declines.merge_statistics(part.month.small_declines);
    std::ranges::transform(card_bitmap, part.card_bitmap, card_bitmap.begin(), std::bit_or());
  }
  for (const std::uint64_t word : card_bitmap) month.card_count += std::popcount(word);
  return month;
}

}  // namespace epochgraph::bench
