#include "model/schema.h"
#include "format/convert_fields.h"
#include "format/stored_catalog.h"
#include "model/schema_change.h"
#include "model/schema_encoding.h"

namespace epochgraph {
namespace {

template <typename Id, typename Definition>
std::optional<Id> find_by_name(const std::vector<Definition>& definitions, std::string_view name) {
  if (name.empty()) return std::nullopt;
  for (std::size_t index = 0; index < definitions.size(); ++index) {
    if (definitions[index].name == name) return Id(static_cast<std::uint16_t>(index));
  }
  return std::nullopt;
}

}  // namespace

std::string_view get_type_name(ScalarType type) {
  switch (type) {
    case ScalarType::kInt:
      return "int";
    case ScalarType::kFloat:
      return "float";
    case ScalarType::kBool:
      return "bool";
    case ScalarType::kString:
      return "string";
    case ScalarType::kTimestamp:
      return "timestamp";
    case ScalarType::kNull:
      break;
  }
  return "null";
}

std::optional<LabelId> Schema::find_label(std::string_view name) const {
  return find_by_name<LabelId>(labels, name);
}

std::optional<EdgeTypeId> Schema::find_edge_type(std::string_view name) const {
  return find_by_name<EdgeTypeId>(edge_types, name);
}

std::optional<PropertyId> find_property(const std::vector<PropertyDefinition>& properties,
                                        std::string_view name) {
  return find_by_name<PropertyId>(properties, name);
}

std::optional<PropertyId> EdgeTypeDefinition::find_time_property() const {
  if (fixed_time_property) return fixed_time_property;
  if (ttl) return ttl->property;
  for (PropertyId id; id.value < properties.size(); ++id) {
    const PropertyDefinition& property = properties[id.value];
    if (property.type == ScalarType::kTimestamp && !property.is_hidden()) return id;
  }
  return std::nullopt;
}

void add_latest_by_rule(std::vector<PropertyDefinition>& properties, PropertyId property,
                        PropertyId order_property, std::optional<PropertyId> version_property) {
  if (!version_property) {
    version_property = PropertyId(static_cast<std::uint16_t>(properties.size()));
    properties.emplace_back();
  }
  properties[version_property->value] = {.type = properties[order_property.value].type};
  PropertyDefinition& definition = properties[property.value];
  definition.merge_rule = MergeRule::kLatestBy;
  definition.order_property = order_property;
  definition.version_property = *version_property;
}

void check_property_count(const std::vector<PropertyDefinition>& properties,
                          std::string_view owner) {
  if (properties.size() <= kMaxPropertyCount) return;
  throw_error(ErrorCode::kInvalidSchema,
              "{} would have {} properties, with the dropped ones and one for each latest_by; the "
              "limit is {}",
              owner, properties.size(), kMaxPropertyCount);
}

void encode_schema(ByteWriter& writer, const Schema& schema, format::FormatVersion min_version) {
  const auto stored = format::convert_fields<format::StoredSchema>(schema);
  const format::FormatVersion version = has_rules_or_drops(schema) ? 4 : min_version;
  format::write_format_version(writer, version);
  stored.encode(writer);
  if (version >= 4) stored.encode_version4_fields(writer);
}

void Schema::encode(ByteWriter& writer) const { encode_schema(writer, *this, 1); }

void Schema::decode(ByteReader& reader) {
  const format::FormatVersion version = format::read_format_version(reader, 4);
  format::StoredSchema stored;
  stored.decode(reader);
  if (version >= 4) stored.decode_version4_fields(reader);
  *this = format::convert_fields<Schema>(stored);
}

}  // namespace epochgraph
