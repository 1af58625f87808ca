// The checkout queries, and their mix.
#pragma once

#include <atomic>
#include <optional>

#include "bench/payments/payment_stream.h"

namespace epochgraph::bench {

// Indexes into get_checkout_templates().
enum class CheckoutQuery : std::uint8_t {
  kSharedFlaggedDevice,
  kDeviceVelocity,
  kOwnerOutflow,
  kMerchantCardTesting,
  kLinkedAccounts,
  kMuleChain,
  kRingMerchants,
  // Not in the standard profile:
  kMerchantVelocity,
  kMerchantDistinctCards,
  kCardHistory,
  kRiskyNeighbours,
  // Only in the checkout profile:
  kCardSpending,
  kPairHistory,
  kMerchantSettled,
  kMerchantSmallDeclines,
  kMerchantMonthlyCards,
};

const std::vector<QueryTemplate>& get_checkout_templates(const Profile& profile = {});
std::span<const std::size_t> get_checkout_percentages(const Profile& profile);

struct ParameterSet {
  bool has_merchant = false;
  bool has_card = false;
  bool has_payment = false;
};

// The parameters that the text of `kind` uses.
ParameterSet get_parameter_set(CheckoutQuery kind);

// Overwrites `parameters` with the JSON object with which `kind` scores the payment `payment_id`.
// Without `kind`, it has the parameters of all templates.
void format_query_parameters(const GraphShape& shape, std::optional<CheckoutQuery> kind,
                             std::uint64_t payment_id, std::string& parameters);

// The ids of carried payments start here, far above those of the stream.
inline constexpr std::uint64_t kMinCarriedPaymentId = 1ULL << 48;
// The upsert of a new, pending payment.
Event make_carried_payment(const GraphShape& shape, std::uint64_t payment_id, TimestampMs time);

// The template that runs all others in one request. It is the default of the checkout profile.
inline constexpr std::string_view kCombinedTemplateName = "all";

enum class PaymentChoice : std::uint8_t {
  kRecentlyConfirmed,
  kLastSent,  // The query waits for that payment, with `min_positions`.
  kCarried,   // A new payment, which the request carries as its `events`.
};

class QueryMix final : public QuerySource {
 public:
  // `shape` and `stream` outlive the mix. If `template_name` is not empty, only that template is
  // drawn. Throws ErrorException for an unknown name.
  QueryMix(const GraphShape& shape, const PaymentStream& stream, PaymentChoice choice,
           std::string_view template_name);

  const std::vector<QueryTemplate>& get_templates() const override { return templates_; }
  bool draw_query(Random& random, Query& query) const override;

 private:
  void combine_templates();
  SentPayment choose_payment(Random& random, Query& query) const;

  const GraphShape& shape_;
  const PaymentStream& stream_;
  PaymentChoice choice_;
  std::vector<QueryTemplate> templates_;
  // Each occurs in proportion to its share. Empty if the templates are combined.
  std::vector<std::size_t> template_indexes_;
  mutable std::atomic<std::uint64_t> next_carried_id_;
};

}  // namespace epochgraph::bench
