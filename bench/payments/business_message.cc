#include "bench/payments/business_message.h"

#include <bit>
#include <utility>

#include "base/bytes.h"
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

class JsonMessageWriter {
 public:
  JsonMessageWriter() { line_.write_text("{"); }

  void skip_field() {}
  void write_text(std::string_view name, std::string_view text, int /*branch*/ = 1) {
    begin_field(name).write_value(text, true);
  }
  void write_integer(std::string_view name, std::int64_t integer) {
    begin_field(name).write_integer(integer);
  }
  void write_score(std::string_view name, std::uint32_t risk_score) {
    begin_field(name).write_text(format_risk_score(risk_score));
  }
  std::string_view finish_message() {
    const std::string_view line = line_.finish_line();
    return line.substr(0, line.size() - 1);
  }

 private:
  LineWriter& begin_field(std::string_view name) {
    line_.write_text(std::exchange(has_fields_, true) ? ",\"" : "\"");
    return line_.write_text(name).write_text("\":");
  }

  LineWriter line_;
  bool has_fields_ = false;
};

// Each field is a union whose branch 0 is null.
class AvroMessageWriter {
 public:
  AvroMessageWriter(std::uint32_t schema_id, std::string& message) : writer_(message) {
    message.assign(1, '\0');
    for (int shift = 24; shift >= 0; shift -= 8) message += static_cast<char>(schema_id >> shift);
  }

  void skip_field() { writer_.write_signed_varint(0); }
  void write_text(std::string_view /*name*/, std::string_view text, int branch = 1) {
    writer_.write_signed_varint(branch);
    writer_.write_signed_varint(std::ssize(text));
    writer_.write_raw(text);
  }
  void write_integer(std::string_view /*name*/, std::int64_t integer) {
    writer_.write_signed_varint(1);
    writer_.write_signed_varint(integer);
  }
  void write_score(std::string_view /*name*/, std::uint32_t risk_score) {
    const auto bytes = std::bit_cast<std::array<char, sizeof(double)>>(
        static_cast<double>(risk_score) / kRiskScoreDivisor);
    writer_.write_signed_varint(1);
    writer_.write_raw({bytes.data(), bytes.size()});
  }

 private:
  ByteWriter writer_;
};

template <typename Writer>
void write_ids(const Event& event, Writer& writer) {
  constexpr int kStringReferenceBranch = 2;
  const ElementType& type = get_element_type(event.element);
  for (std::size_t field_index = 0; field_index < kIdFields.size(); ++field_index) {
    const auto label = static_cast<Element>(field_index);
    const std::uint32_t index = label == type.from ? event.from : event.to;
    if (label != type.from && label != type.to) {
      writer.skip_field();
    } else if (has_string_id(label)) {
      writer.write_text(kIdFields[field_index], NodeId(label, index).get_text());
    } else {
      writer.write_integer(kIdFields[field_index], compute_integer_id(label, index));
    }
  }
  type.to == type.from
      ? writer.write_integer("recipient_id", compute_integer_id(type.from, event.to))
      : writer.skip_field();
  if (!type.has_edge_id) return writer.skip_field();
  event.has_uuid
      ? writer.write_text("reference", EdgeIdText(event).get_text(), kStringReferenceBranch)
      : writer.write_integer("reference", static_cast<std::int64_t>(event.edge_id));
}

// Writes or skips every field of business_message.avsc, in its order.
template <typename Writer>
void write_fields(const Event& event, std::uint64_t seq, Writer& writer) {
  writer.write_text("type", get_message_type(event));
  writer.write_integer("event_id", static_cast<std::int64_t>(seq));
  writer.write_integer("schema_version", 1);
  write_ids(event, writer);
  event.at ? writer.write_integer("occurred_at", *event.at) : writer.skip_field();
  event.amount ? writer.write_integer("amount_minor", *event.amount) : writer.skip_field();
  event.declined ? writer.write_text("response_code", *event.declined ? "05" : "00")
                 : writer.skip_field();
  const bool is_account = event.element == Element::kAccount;
  event.attribute && !is_account ? writer.write_text("category", get_attribute_text(event))
                                 : writer.skip_field();
  event.risk_score ? writer.write_score("score", *event.risk_score) : writer.skip_field();
  for (std::size_t index = 0; index < kDetailNames.size(); ++index) {
    const std::string_view name = kDetailNames[index];
    if (event.details) {
      writer.write_text(name, get_detail_text(index, (*event.details)[index]));
    } else if (event.status && index == kStatusDetail) {
      writer.write_text(name, get_detail_text(index, *event.status));
    } else if (event.attribute && is_account && name == "country") {
      writer.write_text(name, get_attribute_text(event));
    } else {
      writer.skip_field();
    }
  }
}

}  // namespace

void format_json_messages(std::span<const Event> events, std::uint64_t first_seq,
                          std::string& body) {
  body.reserve(body.size() + events.size() * 220);
  for (const Event& event : events) {
    JsonMessageWriter writer;
    write_fields(event, first_seq++, writer);
    ByteWriter(body).write_string(writer.finish_message());
  }
}

BatchFormatter make_avro_message_formatter(std::uint32_t schema_id) {
  return [schema_id](std::span<const Event> events, std::uint64_t first_seq, std::string& body) {
    std::string message;
    for (const Event& event : events) {
      AvroMessageWriter writer(schema_id, message);
      write_fields(event, first_seq++, writer);
      ByteWriter(body).write_string(message);
    }
  };
}

}  // namespace epochgraph::bench
