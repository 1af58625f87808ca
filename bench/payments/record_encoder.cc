#include "bench/payments/record_encoder.h"

#include <algorithm>

namespace epochgraph::bench {
namespace {

[[noreturn]] void throw_undeclared_name(std::string_view name) {
  throw_error(ErrorCode::kInvalidSchema,
              "the cluster's schema lacks '{}'; apply the profile's schema", name);
}

template <typename Id>
Id require_id(std::optional<Id> id, std::string_view name) {
  if (!id) throw_undeclared_name(name);
  return *id;
}

// The result may point into `text`.
Scalar make_node_id(Element label, std::uint32_t index, std::optional<NodeId>& text) {
  return has_string_id(label) ? Scalar::make_string(text.emplace(label, index).get_text())
                              : Scalar::make_int(compute_integer_id(label, index));
}

}  // namespace

RecordEncoder::RecordEncoder(const Schema& schema) {
  const auto find_label = [&](Element label) {
    const std::string_view name = get_element_type(label).name;
    return require_id(schema.find_label(name), name);
  };
  for (std::size_t index = 0; index < kElementCount; ++index) {
    const ElementType& type = get_element_type(Element(index));
    ElementLayout& layout = layouts_[index];
    layout.from_label = find_label(type.from);
    if (type.to) {
      layout.to_label = find_label(*type.to);
      layout.edge_type = require_id(schema.find_edge_type(type.name), type.name);
    }
    layout.properties = type.to ? schema.get_edge_type(layout.edge_type).properties
                                : schema.get_label(layout.from_label).properties;
  }
}

void RecordEncoder::append_upsert(const Event& event, std::string& records) const {
  const ElementType& type = get_element_type(event.element);
  const ElementLayout& layout = layouts_[static_cast<std::size_t>(event.element)];
  std::optional<NodeId> from_text;
  std::optional<NodeId> to_text;
  std::optional<EdgeIdText> uuid;
  Record record;
  record.operation = type.to ? Operation::kUpsertEdge : Operation::kUpsertNode;
  record.node = {layout.from_label, make_node_id(type.from, event.from, from_text)};
  record.edge_type = layout.edge_type;
  if (type.to) record.target = {layout.to_label, make_node_id(*type.to, event.to, to_text)};
  if (type.has_edge_id) {
    record.edge_id = event.has_uuid ? Scalar::make_string(uuid.emplace(event).get_text())
                                    : Scalar::make_int(static_cast<std::int64_t>(event.edge_id));
  }
  const auto add_property = [&](std::string_view name, const Scalar& value) {
    const auto definition = std::ranges::find(layout.properties, name, &PropertyDefinition::name);
    if (definition == layout.properties.end()) throw_undeclared_name(name);
    record.properties.push_back(
        {PropertyId(static_cast<std::uint16_t>(definition - layout.properties.begin())), value});
  };
  const bool is_account = event.element == Element::kAccount;
  if (event.at) add_property(is_account ? "flagged_at" : "at", Scalar::make_timestamp(*event.at));
  if (event.amount) add_property("amount", Scalar::make_int(*event.amount));
  if (event.declined) add_property("declined", Scalar::make_bool(*event.declined));
  if (event.attribute) {
    add_property(is_account ? "country" : "category",
                 Scalar::make_string(get_attribute_text(event)));
  }
  if (event.risk_score) {
    add_property("risk_score",
                 Scalar::make_float(static_cast<double>(*event.risk_score) / kRiskScoreDivisor));
  }
  for (std::size_t index = 0; event.details && index < kDetailNames.size(); ++index) {
    add_property(kDetailNames[index],
                 Scalar::make_string(get_detail_text(index, (*event.details)[index])));
  }
  std::ranges::sort(record.properties, {}, &PropertyUpdate::property);
  append_record(record, records);
}

}  // namespace epochgraph::bench
