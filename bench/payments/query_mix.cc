#include "bench/payments/query_mix.h"

#include <fmt/format.h>

namespace epochgraph::bench {
namespace {

constexpr std::array<std::size_t, 7> kStandardPercentages = {35, 15, 10, 5, 20, 10, 5};
constexpr std::array<std::size_t, 11> kProductionPercentages = {25, 10, 10, 5, 15, 10,
                                                                5,  5,  5,  5, 5};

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
  };
  static const std::vector standard_templates(templates.begin(),
                                              templates.begin() + kStandardPercentages.size());
  return profile.is_production ? templates : standard_templates;
}

std::span<const std::size_t> get_checkout_percentages(const Profile& profile) {
  if (profile.is_production) return kProductionPercentages;
  return kStandardPercentages;
}

void format_query_parameters(const GraphShape& shape, CheckoutQuery kind, std::uint64_t payment_id,
                             std::string& parameters) {
  if (kind == CheckoutQuery::kMerchantVelocity || kind == CheckoutQuery::kMerchantDistinctCards) {
    parameters = R"({"merchant":)";
    parameters += NodeId(Element::kMerchant, shape.make_payment(payment_id).to).get_text();
  } else {
    parameters = R"({"card":")";
    parameters += NodeId(Element::kCard, shape.get_payment_card(payment_id)).get_text();
    parameters += '"';
  }
  if (kind == CheckoutQuery::kMerchantCardTesting) {
    const bool is_uuid = shape.get_profile().is_production;
    fmt::format_to(std::back_inserter(parameters), R"(,"payment":{0}{1}{0})", is_uuid ? "\"" : "",
                   EdgeIdText(Element::kPaid, payment_id, is_uuid).get_text());
  }
  parameters += '}';
}

QueryMix::QueryMix(const GraphShape& shape, const PaymentStream& stream, PaymentChoice choice,
                   std::string_view template_name)
    : shape_(shape), stream_(stream), choice_(choice) {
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

const std::vector<QueryTemplate>& QueryMix::get_templates() const {
  return get_checkout_templates(shape_.get_profile());
}

bool QueryMix::draw_query(Random& random, Query& query) const {
  const SentPayment payment = choice_ == PaymentChoice::kLastSent
                                  ? stream_.get_last_sent_payment()
                                  : SentPayment{.edge_id = stream_.draw_recent_payment(random)};
  if (payment.edge_id == 0) return false;
  query.template_index = template_indexes_[random.draw_below(template_indexes_.size())];
  query.min_position = payment.seq;
  format_query_parameters(shape_, CheckoutQuery(query.template_index), payment.edge_id,
                          query.parameters);
  return true;
}

}  // namespace epochgraph::bench
