#include "bench/payments/query_mix.h"

#include <fmt/format.h>

#include "bench/driver/clock.h"
#include "bench/payments/combined_statement.h"

namespace epochgraph::bench {
namespace {

constexpr std::array<std::size_t, 7> kStandardPercentages = {35, 15, 10, 5, 20, 10, 5};
constexpr std::array<std::size_t, 11> kProductionPercentages = {25, 10, 10, 5, 15, 10,
                                                                5,  5,  5,  5, 5};
// Equal shares, for the programs that run the templates of the checkout profile one at a time.
constexpr std::array<std::size_t, 16> kCheckoutPercentages = {6, 6, 6, 6, 6, 6, 6, 6,
                                                              6, 6, 6, 6, 6, 6, 6, 6};

}  // namespace

const std::vector<QueryTemplate>& get_checkout_templates(const Profile& profile) {
  static const std::vector<QueryTemplate> templates = {
      {"shared_flagged_device",
       "RETURN EXISTS { MATCH (:Card {id: $card})-[:USED]->(:Device)<-[:USED]-(a:Account) "
       "WHERE a.flagged_at > datetime() - duration('PT1H') } AS shared"},
      {"device_velocity",
       "MATCH (:Card {id: $card})-[:USED]->(:Device)<-[u:USED]-(other:Card) "
       "WHERE u.at > datetime() - duration('PT1M') "
       "RETURN count(DISTINCT other) AS card_count"},
      {"owner_outflow",
       "MATCH (:Card {id: $card})<-[:OWNS]-(:Account)-[s:SENT]->(b:Account) "
       "WHERE s.at > datetime() - duration('PT10M') "
       "RETURN count(*) AS transfer_count, sum(s.amount) AS total, "
       "count(b.flagged_at) AS flagged_count"},
      {"merchant_card_testing",
       "MATCH (:Card {id: $card})-[:PAID {id: $payment}]->(:Merchant)<-[p:PAID]-(other:Card) "
       "WHERE p.at > datetime() - duration('PT5S') AND p.declined "
       "RETURN count(DISTINCT other) AS card_count"},
      {"linked_accounts",
       "MATCH (:Card {id: $card})<-[:OWNS]-(:Account)-[:USED]->(:Device)<-[:USED]-(o:Account) "
       "WITH DISTINCT o RETURN count(o) AS account_count, count(o.flagged_at) AS flagged_count"},
      {"mule_chain",
       "MATCH (:Card {id: $card})<-[:OWNS]-(:Account)-[x:SENT]->(:Account)-[y:SENT]->(b:Account) "
       "WHERE x.at < y.at AND b.flagged_at > datetime() - duration('PT1H') "
       "RETURN count(DISTINCT b) AS flagged_count"},
      {"ring_merchants",
       "MATCH (:Card {id: $card})-[:USED]->(:Device)<-[:USED]-(:Card)-[p:PAID]->(m:Merchant) "
       "WHERE p.at > datetime() - duration('PT1M') "
       "RETURN m.id AS merchant, count(*) AS payment_count "
       "ORDER BY payment_count DESC, merchant LIMIT 5"},
      {"merchant_velocity",
       "MATCH (:Merchant {id: $merchant})<-[p:PAID]-() "
       "WHERE p.at > datetime() - duration('PT10M') AND p.at <= datetime() "
       "RETURN count(*) AS payment_count, sum(p.amount) AS total, "
       "sum(CASE WHEN p.declined THEN 1 ELSE 0 END) AS declined_count"},
      {"merchant_distinct_cards",
       "MATCH (:Merchant {id: $merchant})<-[p:PAID]-(c:Card) "
       "WHERE p.at > datetime() - duration('PT1M') "
       "RETURN count(DISTINCT c) AS card_count"},
      {"card_history",
       "MATCH (:Card {id: $card})-[p:PAID]->(m:Merchant) WHERE p.status <> 'refunded' "
       "RETURN p.id AS payment, p.at AS at, p.currency AS currency, m.category AS category "
       "ORDER BY at DESC, payment LIMIT 10"},
      {"risky_neighbours",
       "MATCH (:Card {id: $card})-[:USED]->(:Device)<-[:USED]-(a:Account) "
       "WHERE a.risk_score > 0.99 RETURN count(DISTINCT a) AS account_count"},
      {"card_spending",
       "MATCH (:Card {id: $card})-[p:PAID]->() "
       "WHERE p.at > datetime() - duration('P30D') AND p.id <> $payment "
       "RETURN count(*) AS payment_count, avg(p.amount) AS mean, stDev(p.amount) AS deviation, "
       "max(p.amount) AS largest"},
      {"pair_history",
       "MATCH (:Card {id: $card})-[p:PAID]->(:Merchant {id: $merchant}) "
       "RETURN count(*) AS payment_count, min(p.at) AS first_at"},
      {"merchant_settled",
       "MATCH (:Merchant {id: $merchant})<-[p:PAID]-() "
       "WHERE p.at > datetime() - duration('P28D') AND p.status = 'settled' "
       "RETURN count(*) AS payment_count, avg(p.amount / 100.0) AS mean, "
       "stDev(p.amount) AS deviation"},
      {"merchant_small_declines",
       "MATCH (:Merchant {id: $merchant})<-[p:PAID]-() "
       "WHERE p.at > datetime() - duration('P7D') AND p.id <> $payment "
       "RETURN avg(CASE WHEN p.declined AND p.amount < 200 THEN 1.0 ELSE 0.0 END) AS ratio"},
      {"merchant_monthly_cards",
       "MATCH (:Merchant {id: $merchant})<-[p:PAID]-(c:Card) "
       "WHERE p.at > datetime() - duration('P28D') "
       "RETURN count(DISTINCT c) AS card_count"},
  };
  static const std::vector standard_templates(templates.begin(),
                                              templates.begin() + kStandardPercentages.size());
  static const std::vector production_templates(templates.begin(),
                                                templates.begin() + kProductionPercentages.size());
  if (profile.is_checkout) return templates;
  return profile.is_production ? production_templates : standard_templates;
}

std::span<const std::size_t> get_checkout_percentages(const Profile& profile) {
  if (profile.is_checkout) return kCheckoutPercentages;
  if (profile.is_production) return kProductionPercentages;
  return kStandardPercentages;
}

ParameterSet get_parameter_set(CheckoutQuery kind) {
  static const std::vector<ParameterSet> sets = [] {
    std::vector<ParameterSet> result;
    for (const QueryTemplate& query : get_checkout_templates({.is_checkout = true})) {
      const auto has_name = [&](const char* name) {
        return query.text.find(name) != std::string::npos;
      };
      result.push_back({has_name("$merchant"), has_name("$card"), has_name("$payment")});
    }
    return result;
  }();
  return sets[static_cast<std::size_t>(kind)];
}

void format_query_parameters(const GraphShape& shape, std::optional<CheckoutQuery> kind,
                             std::uint64_t payment_id, std::string& parameters) {
  const bool is_production = shape.get_profile().is_production;
  const ParameterSet set =
      kind ? get_parameter_set(*kind) : ParameterSet{is_production, true, true};
  const auto append_parameter = [&](std::string_view name, std::string_view value, bool is_string) {
    const std::string_view quote = is_string ? "\"" : "";
    for (const std::string_view part : {name, quote, value, quote}) parameters += part;
    parameters += ',';
  };
  parameters = "{";
  if (set.has_merchant) {
    append_parameter(R"("merchant":)",
                     NodeId(Element::kMerchant, shape.make_payment(payment_id).to).get_text(),
                     false);
  }
  if (set.has_card) {
    append_parameter(R"("card":)",
                     NodeId(Element::kCard, shape.get_payment_card(payment_id)).get_text(), true);
  }
  if (set.has_payment) {
    append_parameter(R"("payment":)",
                     EdgeIdText(Element::kPaid, payment_id, is_production).get_text(),
                     is_production);
  }
  parameters.back() = '}';
}

Event make_carried_payment(const GraphShape& shape, std::uint64_t payment_id, TimestampMs time) {
  Event payment = shape.make_payment(payment_id);
  payment.at = time;
  payment.declined.reset();
  payment.details.value()[kStatusDetail] = kPendingStatus;
  return payment;
}

QueryMix::QueryMix(const GraphShape& shape, const PaymentStream& stream, PaymentChoice choice,
                   std::string_view template_name)
    : shape_(shape),
      stream_(stream),
      choice_(choice),
      templates_(get_checkout_templates(shape.get_profile())),
      // Runs get distinct ids at up to a million requests per second.
      next_carried_id_(kMinCarriedPaymentId +
                       1000 * static_cast<std::uint64_t>(get_wall_time_ms())) {
  if (choice == PaymentChoice::kCarried &&
      (!shape.get_profile().is_checkout || !template_name.empty()))
    throw_error(ErrorCode::kInvalidRequest,
                "only a whole checkout of the checkout profile can carry its payment");
  if (template_name == kCombinedTemplateName ||
      (template_name.empty() && shape.get_profile().is_checkout)) {
    combine_templates();
    return;
  }
  const std::span<const std::size_t> percentages = get_checkout_percentages(shape.get_profile());
  for (std::size_t index = 0; index < percentages.size(); ++index) {
    if (template_name.empty() || template_name == get_templates()[index].name) {
      template_indexes_.insert(template_indexes_.end(), percentages[index], index);
    }
  }
  if (template_indexes_.empty()) {
    throw_error(ErrorCode::kInvalidRequest, "unknown query template '{}'", template_name);
  }
}

// In the checkout profile, a second copy separates the statistics of the hub's requests.
void QueryMix::combine_templates() {
  const QueryTemplate combined = {std::string(kCombinedTemplateName),
                                  format_combined_statement(templates_), templates_};
  templates_ = {combined};
  if (!shape_.get_profile().is_checkout) return;
  templates_[0].name = "other_merchants";
  templates_.emplace_back(combined).name = "largest_merchant";
}

SentPayment QueryMix::choose_payment(Random& random, Query& query) const {
  if (choice_ == PaymentChoice::kLastSent) return stream_.get_last_sent_payment();
  if (choice_ == PaymentChoice::kRecentlyConfirmed)
    return {.edge_id = stream_.draw_recent_payment(random)};
  query.request_id = next_carried_id_++;
  query.request_time = get_wall_time_ms();
  const Event payment = make_carried_payment(shape_, query.request_id, query.request_time);
  query.events.clear();
  format_json_lines({&payment, 1}, 1, query.events);
  // The line starts with the field "seq".
  query.events.replace(0, query.events.find(',') + 1, "[{").back() = ']';
  return {.edge_id = query.request_id};
}

bool QueryMix::draw_query(Random& random, Query& query) const {
  const SentPayment payment = choose_payment(random, query);
  if (payment.edge_id == 0) return false;
  query.min_position = payment.seq;
  std::optional<CheckoutQuery> kind;
  if (template_indexes_.empty()) {
    query.template_index = shape_.is_hub_payment(payment.edge_id) ? templates_.size() - 1 : 0;
  } else {
    query.template_index = template_indexes_[random.draw_below(template_indexes_.size())];
    kind = CheckoutQuery(query.template_index);
  }
  format_query_parameters(shape_, kind, payment.edge_id, query.parameters);
  return true;
}

}  // namespace epochgraph::bench
