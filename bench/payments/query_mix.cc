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

void format_query_parameters(const GraphShape& shape, std::optional<CheckoutQuery> kind,
                             std::uint64_t payment_id, std::string& parameters) {
  const bool is_by_merchant =
      kind == CheckoutQuery::kMerchantVelocity || kind == CheckoutQuery::kMerchantDistinctCards;
  const bool is_production = shape.get_profile().is_production;
  const auto append_parameter = [&](std::string_view name, std::string_view value, bool is_string) {
    const std::string_view quote = is_string ? "\"" : "";
    for (const std::string_view part : {name, quote, value, quote}) parameters += part;
    parameters += ',';
  };
  parameters = "{";
  if (is_by_merchant || (!kind && is_production)) {
    append_parameter(R"("merchant":)",
                     NodeId(Element::kMerchant, shape.make_payment(payment_id).to).get_text(),
                     false);
  }
  if (!is_by_merchant) {
    append_parameter(R"("card":)",
                     NodeId(Element::kCard, shape.get_payment_card(payment_id)).get_text(), true);
  }
  if (!kind || kind == CheckoutQuery::kMerchantCardTesting) {
    append_parameter(R"("payment":)",
                     EdgeIdText(Element::kPaid, payment_id, is_production).get_text(),
                     is_production);
  }
  parameters.back() = '}';
}

QueryMix::QueryMix(const GraphShape& shape, const PaymentStream& stream, PaymentChoice choice,
                   std::string_view template_name)
    : shape_(shape),
      stream_(stream),
      choice_(choice),
      templates_(get_checkout_templates(shape.get_profile())) {
  if (template_name == kCombinedTemplateName) {
    QueryTemplate combined{std::string(template_name)};
    for (const QueryTemplate& part : templates_) combined.combined_texts.push_back(part.text);
    templates_ = {combined};
    template_indexes_ = {0};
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

bool QueryMix::draw_query(Random& random, Query& query) const {
  const SentPayment payment = choice_ == PaymentChoice::kLastSent
                                  ? stream_.get_last_sent_payment()
                                  : SentPayment{.edge_id = stream_.draw_recent_payment(random)};
  if (payment.edge_id == 0) return false;
  query.template_index = template_indexes_[random.draw_below(template_indexes_.size())];
  query.min_position = payment.seq;
  std::optional<CheckoutQuery> kind;
  if (templates_[query.template_index].combined_texts.empty())
    kind = CheckoutQuery(query.template_index);
  format_query_parameters(shape_, kind, payment.edge_id, query.parameters);
  return true;
}

}  // namespace epochgraph::bench
