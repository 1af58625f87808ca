#include "bench/payments/business_message.h"

#include "bench/payments/line_writer.h"

namespace epochgraph::bench {
namespace {

// Indexed by the Element of a node.
constexpr std::array<std::string_view, 4> kIdFields = {"account_id", "card_token",
                                                       "device_fingerprint", "merchant_id"};

std::string_view get_message_type(const Event& event) {
  switch (event.element) {
    case Element::kAccount:
      if (event.at) return "account_flagged";
      return event.risk_score ? "account_scored" : "account_moved";
    case Element::kCard:
      return "card_closed";
    case Element::kDevice:
      return "device_erased";
    case Element::kMerchant:
      return "merchant_classified";
    case Element::kOwns:
      return "card_issued";
    case Element::kCardUsed:
      return event.is_delete ? "card_unlinked" : "checkout";
    case Element::kAccountUsed:
      return event.is_delete ? "account_unlinked" : "login";
    case Element::kSent:
      return "transfer";
    case Element::kPaid:
      break;
  }
  if (event.is_delete) return "payment_removed";
  if (event.at) return "authorization";
  if (event.status) return event.declined ? "settlement" : "status_change";
  return event.amount ? "adjustment" : "review";
}

void append_message(const Event& event, std::uint64_t seq, std::string& output) {
  LineWriter line;
  const auto begin_field = [&](std::string_view name) -> LineWriter& {
    return line.write_text(",\"").write_text(name).write_text("\":");
  };
  const auto write_id = [&](Element label, std::uint32_t index, bool is_recipient) {
    const NodeId id(label, index);
    begin_field(is_recipient ? "recipient_id" : kIdFields[static_cast<std::size_t>(label)])
        .write_value(id.get_text(), id.is_string());
  };
  const ElementType& type = get_element_type(event.element);
  line.write_text(R"({"type":)").write_value(get_message_type(event), true);
  begin_field("event_id").write_integer(seq);
  begin_field("schema_version").write_integer(1);
  write_id(type.from, event.from, false);
  if (type.to) write_id(*type.to, event.to, *type.to == type.from);
  if (type.has_edge_id)
    begin_field("reference").write_value(EdgeIdText(event).get_text(), event.has_uuid);
  if (event.at) begin_field("occurred_at").write_integer(*event.at);
  if (event.amount) begin_field("amount_minor").write_integer(*event.amount);
  if (event.declined) begin_field("response_code").write_value(*event.declined ? "05" : "00", true);
  if (event.attribute) {
    begin_field(event.element == Element::kAccount ? "country" : "category")
        .write_value(get_attribute_text(event), true);
  }
  if (event.risk_score) begin_field("score").write_text(format_risk_score(*event.risk_score));
  for (std::size_t index = 0; event.details && index < kDetailNames.size(); ++index)
    begin_field(kDetailNames[index])
        .write_value(get_detail_text(index, (*event.details)[index]), true);
  if (event.status) {
    begin_field("status").write_value(get_detail_text(kStatusDetail, *event.status), true);
  }
  output += line.finish_line();
}

}  // namespace

void format_business_messages(std::span<const Event> events, std::uint64_t first_seq,
                              std::string& body) {
  body.reserve(body.size() + events.size() * 220);
  for (const Event& event : events) append_message(event, first_seq++, body);
}

}  // namespace epochgraph::bench
