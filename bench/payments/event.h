// An event of the payments workload. Nodes are dense indexes; their public ids derive from those.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/time.h"
#include "bench/payments/payment_details.h"

namespace epochgraph::bench {

enum class Element : std::uint8_t {
  kAccount,
  kCard,
  kDevice,
  kMerchant,
  kOwns,
  kCardUsed,
  kAccountUsed,
  kSent,
  kPaid,
};

inline constexpr std::size_t kElementCount = 9;
inline constexpr std::uint8_t kAttributeCount = 16;
inline constexpr std::uint32_t kRiskScoreDivisor = 1'000'000;

// An upsert or a delete. An upsert leaves the properties that are not set here unchanged.
struct Event {
  Element element = Element::kAccount;
  bool is_delete = false;
  std::uint32_t from = 0;  // The node itself, or the edge's source.
  std::uint32_t to = 0;
  std::uint64_t edge_id = 0;
  std::optional<TimestampMs> at;  // An account's `flagged_at`, or an edge's `at`.
  std::optional<std::int32_t> amount;
  std::optional<bool> declined;
  std::optional<std::uint8_t> attribute;  // An account's `country`, or a merchant's `category`.
  // The standard profile sets none of the remaining fields.
  std::optional<std::uint32_t> risk_score;  // Below kRiskScoreDivisor.
  std::optional<PaymentDetails> details;
  bool has_uuid = false;  // The edge's public id is a UUID that derives from `edge_id`.
  // Only for a change of a payment in the checkout profile:
  bool is_conditional = false;  // `if_exists`, without which an upsert must carry the TTL property.
  std::optional<std::uint8_t> status;  // A rank, as in `details`.

  bool operator==(const Event&) const = default;
};

struct ElementType {
  std::string_view name;  // The label or the edge type.
  Element from;           // For a node, the element itself.
  std::optional<Element> to;
  bool has_edge_id = false;
};

const ElementType& get_element_type(Element element);

constexpr bool has_string_id(Element label) {
  return label == Element::kCard || label == Element::kDevice;
}
// The public id of an account or a merchant.
std::int64_t compute_integer_id(Element label, std::uint32_t index);

// The public id of a node, as text without quotes.
class NodeId {
 public:
  NodeId(Element label, std::uint32_t index);
  std::string_view get_text() const { return {characters_.data(), size_}; }
  bool is_string() const { return is_string_; }

 private:
  std::array<char, 24> characters_;
  std::size_t size_ = 0;
  bool is_string_;
};

// The public id of an edge whose type has ids, as text without quotes.
class EdgeIdText {
 public:
  EdgeIdText(Element element, std::uint64_t edge_id, bool is_uuid);
  explicit EdgeIdText(const Event& edge) : EdgeIdText(edge.element, edge.edge_id, edge.has_uuid) {}
  std::string_view get_text() const { return {characters_.data(), size_}; }

 private:
  std::array<char, 36> characters_;
  std::size_t size_ = 0;
};

// The inverses of NodeId and EdgeIdText. Each returns nothing for a text that those cannot produce.
std::optional<std::uint32_t> parse_card_id(std::string_view text);
std::optional<std::uint64_t> parse_payment_uuid(std::string_view text);

// The text of `event.attribute`.
std::string_view get_attribute_text(const Event& event);
// Formats Event::risk_score as a decimal fraction.
std::string format_risk_score(std::uint32_t risk_score);

// Appends the request body for `events`, the first of which has `first_seq`.
using BatchFormatter =
    std::function<void(std::span<const Event> events, std::uint64_t first_seq, std::string& body)>;

// The BatchFormatter for the ingestion API.
void format_json_lines(std::span<const Event> events, std::uint64_t first_seq, std::string& body);

}  // namespace epochgraph::bench
