#include "bench/payments/event.h"

#include <charconv>
#include <cstring>

#include "bench/driver/random.h"
#include "bench/payments/line_writer.h"

namespace epochgraph::bench {
namespace {

constexpr std::array<ElementType, kElementCount> kElementTypes = {{
    {"Account", Element::kAccount},
    {"Card", Element::kCard},
    {"Device", Element::kDevice},
    {"Merchant", Element::kMerchant},
    {"OWNS", Element::kAccount, Element::kCard},
    {"USED", Element::kCard, Element::kDevice},
    {"USED", Element::kAccount, Element::kDevice},
    {"SENT", Element::kAccount, Element::kAccount, true},
    {"PAID", Element::kCard, Element::kMerchant, true},
}};

constexpr std::array<std::string_view, kAttributeCount> kCountries = {
    "US", "GB", "DE", "FR", "ES", "IT", "NL", "PL", "BR", "MX", "IN", "JP", "KR", "AU", "CA", "NG"};
constexpr std::array<std::string_view, kAttributeCount> kCategories = {
    "grocery",     "fuel",  "travel",  "lodging",  "restaurant", "clothing",
    "electronics", "games", "media",   "pharmacy", "gambling",   "transfer",
    "utilities",   "taxi",  "jewelry", "other"};

constexpr std::string_view kHexDigits = "0123456789abcdef";
// By byte, with the low digit first.
constexpr auto kHexDigitPairs = [] {
  std::array<std::array<char, 2>, 256> pairs{};
  for (std::size_t byte = 0; byte < pairs.size(); ++byte)
    pairs[byte] = {kHexDigits[byte & 15], kHexDigits[byte >> 4]};
  return pairs;
}();
// The digits "x" encode the edge, "r" are pseudo-random, and "v" has the variant bits.
constexpr std::string_view kUuidPattern = "xxxxxxxx-xxxx-4rrr-vrrr-rrrrrrrrxxxx";
constexpr int kUuidElementShift = 56;

// mix_bits is a bijection, so ids never collide.
std::uint64_t compute_id_bits(Element label, std::uint32_t index) {
  return mix_bits(((static_cast<std::uint64_t>(label) + 1) << 32) | index);
}

// The inverse of mix_bits.
constexpr std::uint64_t unmix_bits(std::uint64_t value) {
  value = (value ^ (value >> 31) ^ (value >> 62)) * 0x319642b2d24d8ec3;
  value = (value ^ (value >> 27) ^ (value >> 54)) * 0x96de1b173f119089;
  return value ^ (value >> 30) ^ (value >> 60);
}
static_assert(unmix_bits(mix_bits(kGoldenRatioBits)) == kGoldenRatioBits);

// Decodes the digits of `text` that are "x" in `pattern`. The least significant is the first.
std::uint64_t decode_id_bits(std::string_view text, std::string_view pattern) {
  std::uint64_t bits = 0;
  for (std::size_t index = std::min(text.size(), pattern.size()); index-- > 0;) {
    if (pattern[index] == 'x') bits = bits << 4 | (kHexDigits.find(text[index]) & 15);
  }
  return unmix_bits(bits);
}

void append_event_json(const Event& event, std::uint64_t seq, std::string& output) {
  const ElementType& type = get_element_type(event.element);
  const bool is_account = event.element == Element::kAccount;
  LineWriter line;
  line.write_text(R"({"seq":)").write_integer(seq);
  line.write_text(event.is_delete ? R"(,"op":"delete_)" : R"(,"op":"upsert_)");
  if (type.to) {
    line.write_text(R"(edge","type":")").write_text(type.name);
    line.write_text(R"(","from":{)").write_node(type.from, event.from);
    line.write_text(R"(},"to":{)").write_node(*type.to, event.to).write_text("}");
    if (type.has_edge_id) {
      line.write_text(R"(,"id":)").write_value(EdgeIdText(event).get_text(), event.has_uuid);
    }
  } else {
    line.write_text(R"(node",)").write_node(event.element, event.from);
  }
  if (event.is_conditional) line.write_text(R"(,"if_exists":true)");
  if (event.at) line.begin_property(is_account ? "flagged_at" : "at").write_integer(*event.at);
  if (event.amount) line.begin_property("amount").write_integer(*event.amount);
  if (event.declined)
    line.begin_property("declined").write_text(*event.declined ? "true" : "false");
  if (event.attribute) {
    line.begin_property(is_account ? "country" : "category");
    line.write_value(get_attribute_text(event), true);
  }
  if (event.risk_score) {
    line.begin_property("risk_score").write_text(format_risk_score(*event.risk_score));
  }
  for (std::size_t index = 0; event.details && index < kDetailNames.size(); ++index) {
    line.begin_property(kDetailNames[index]);
    line.write_value(get_detail_text(index, (*event.details)[index]), true);
  }
  if (event.status) {
    line.begin_property("status").write_value(get_detail_text(kStatusDetail, *event.status), true);
  }
  output += line.finish_line();
}

}  // namespace

const ElementType& get_element_type(Element element) {
  return kElementTypes[static_cast<std::size_t>(element)];
}

std::int64_t compute_integer_id(Element label, std::uint32_t index) {
  return label == Element::kMerchant ? index + 1
                                     : static_cast<std::int64_t>(compute_id_bits(label, index));
}

NodeId::NodeId(Element label, std::uint32_t index) : is_string_(has_string_id(label)) {
  if (is_string_) {
    std::uint64_t bits = compute_id_bits(label, index);
    characters_[0] = label == Element::kCard ? 'c' : 'd';
    for (std::size_t offset = 1; offset <= 16; offset += 2, bits >>= 8) {
      std::memcpy(&characters_[offset], kHexDigitPairs[bits & 255].data(), 2);
    }
    size_ = 17;
  } else {
    const std::int64_t id = compute_integer_id(label, index);
    size_ = std::to_chars(characters_.begin(), characters_.end(), id).ptr - characters_.begin();
  }
}

EdgeIdText::EdgeIdText(Element element, std::uint64_t edge_id, bool is_uuid) {
  if (!is_uuid) {
    size_ =
        std::to_chars(characters_.begin(), characters_.end(), edge_id).ptr - characters_.begin();
    return;
  }
  std::uint64_t id_bits =
      mix_bits(static_cast<std::uint64_t>(element) << kUuidElementShift | edge_id);
  std::uint64_t random_bits = mix_bits(id_bits);
  size_ = kUuidPattern.size();
#pragma GCC unroll 36
  for (std::size_t index = 0; index < kUuidPattern.size(); ++index) {
    const char symbol = kUuidPattern[index];
    characters_[index] = symbol;
    if (symbol == '-' || symbol == '4') continue;
    std::uint64_t& bits = symbol == 'x' ? id_bits : random_bits;
    characters_[index] = kHexDigits[symbol == 'v' ? 8 + (bits & 3) : bits & 15];
    bits >>= 4;
  }
}

std::optional<std::uint32_t> parse_card_id(std::string_view text) {
  const auto index = static_cast<std::uint32_t>(decode_id_bits(text, "cxxxxxxxxxxxxxxxx"));
  if (NodeId(Element::kCard, index).get_text() != text) return std::nullopt;
  return index;
}

std::optional<std::uint64_t> parse_payment_uuid(std::string_view text) {
  const std::uint64_t edge_id = decode_id_bits(text, kUuidPattern) % (1ULL << kUuidElementShift);
  if (EdgeIdText(Element::kPaid, edge_id, true).get_text() != text) return std::nullopt;
  return edge_id;
}

std::string format_risk_score(std::uint32_t risk_score) {
  return "0." + std::to_string(kRiskScoreDivisor + risk_score).substr(1);
}

std::string_view get_attribute_text(const Event& event) {
  return (event.element == Element::kAccount ? kCountries : kCategories)[event.attribute.value()];
}

void format_json_lines(std::span<const Event> events, std::uint64_t first_seq, std::string& body) {
  body.reserve(body.size() + events.size() * 220);
  for (const Event& event : events) append_event_json(event, first_seq++, body);
}

}  // namespace epochgraph::bench
