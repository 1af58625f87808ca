#include "model/property_json.h"

#include <map>

namespace epochgraph {
namespace {

using simdjson::dom::element;
using Properties = std::vector<PropertyDefinition>;
// The version_property of latest_by properties, by their names.
using VersionIds = std::map<std::string_view, std::optional<PropertyId>>;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidSchema;
// Indexed by MergeRule.
constexpr std::array<std::string_view, 4> kRuleNames = {"", "min", "max", "sum"};

bool is_text(element json, std::string_view text) {
  return json.is_string() && json.get_string().value_unsafe() == text;
}

ScalarType parse_type(element json, std::string_view name, std::string_view owner) {
  for (const ScalarType type : {ScalarType::kInt, ScalarType::kFloat, ScalarType::kBool,
                                ScalarType::kString, ScalarType::kTimestamp}) {
    if (is_text(json, get_type_name(type))) return type;
  }
  throw_error(kInvalid,
              "the type of property {} of {} must be int, float, bool, string or timestamp",
              quote_text(name), owner);
}

Properties parse_types(simdjson::dom::object types, std::string_view owner) {
  Properties properties;
  for (const auto [name, value] : types) {
    check_new_name(properties, name, "property", kMaxPropertyCount);
    if (name == "id" || name == "from" || name == "to") {
      throw_error(kInvalid, "{} declares the reserved property name \"{}\"", owner, name);
    }
    properties.push_back({std::string(name), parse_type(value, name, owner)});
  }
  return properties;
}

PropertyId resolve_name(const Properties& properties, std::string_view name,
                        std::string_view user) {
  const std::optional<PropertyId> property = find_property(properties, name);
  if (!property) {
    throw_error(kInvalid, "{} names the undeclared property {}{}", user, quote_text(name),
                name == "id" ? "; the id is the key, not a property" : "");
  }
  return *property;
}

// Each is a dropped property until a rule makes it a version_property.
VersionIds insert_hidden_properties(simdjson::dom::array entries, const std::string& owner,
                                    Properties& properties) {
  enum Field { kIndex, kType, kVersionOf, kFormerName };
  static constexpr JsonFields<4>::Names kNames = {"index", "type", "version_of", "former_name"};
  const std::string description = "an entry of \"hidden_props\" of " + owner;
  VersionIds version_ids;
  std::int64_t min_index = 0;
  for (const element entry : entries) {
    const JsonFields<4> fields(entry, kNames, description, kInvalid);
    const auto index = fields.get_typed_field<std::int64_t>(kIndex, "an integer");
    if (index < min_index || index > std::ssize(properties)) {
      throw_error(kInvalid, "{} has the index {}; expected {} to {}", description, index, min_index,
                  properties.size());
    }
    min_index = index + 1;
    properties.insert(properties.begin() + index,
                      {.type = parse_type(fields.get_field(kType), "", owner), .is_dropped = true});
    check_property_count(properties, owner);
    if (fields.has_field(kFormerName))
      properties[index].former_name = parse_former_name(fields.get_field(kFormerName));
    if (fields.has_field(kVersionOf))
      version_ids[fields.get_string(kVersionOf)] = PropertyId(static_cast<std::uint16_t>(index));
  }
  return version_ids;
}

MergeRule parse_rule_name(element json, ScalarType type, std::string_view description) {
  for (const MergeRule rule : {MergeRule::kMin, MergeRule::kMax, MergeRule::kSum}) {
    if (!is_text(json, kRuleNames[static_cast<std::size_t>(rule)])) continue;
    if (rule != MergeRule::kSum || type == ScalarType::kInt) return rule;
    throw_error(kInvalid, "{} is sum, which requires the type int, not {}", description,
                get_type_name(type));
  }
  throw_error(kInvalid, R"({} must be "min", "max", "sum" or {{"latest_by": PROPERTY}})",
              description);
}

void imply_max_rules(const std::string& owner, Properties& properties) {
  for (const PropertyDefinition& property : properties) {
    if (property.merge_rule != MergeRule::kLatestBy) continue;
    PropertyDefinition& order = properties[property.order_property.value];
    if (!order.has_declared_rule()) {
      order.merge_rule = MergeRule::kImpliedMax;
    } else if (order.merge_rule != MergeRule::kMax) {
      throw_error(kInvalid,
                  "property {} of {} is named by latest_by, so it merges as max and can have no "
                  "other rule",
                  quote_text(order.name), owner);
    }
  }
}

void parse_rules(simdjson::dom::object rules, VersionIds version_ids, const std::string& owner,
                 Properties& properties) {
  for (const auto [name, value] : rules) {
    const PropertyId id = resolve_name(properties, name, "\"merge\" of " + owner);
    const std::string description =
        fmt::format("the merge rule of property {} of {}", quote_text(name), owner);
    if (properties[id.value].has_declared_rule())
      throw_error(kInvalid, "{} is declared twice", description);
    if (!value.is_object()) {
      properties[id.value].merge_rule =
          parse_rule_name(value, properties[id.value].type, description);
      continue;
    }
    static constexpr JsonFields<1>::Names kNames = {"latest_by"};
    const JsonFields<1> fields(value, kNames, description, kInvalid);
    add_latest_by_rule(properties, id,
                       resolve_property(properties, fields.get_field(0), description),
                       version_ids[name]);
  }
  check_property_count(properties, owner);
  imply_max_rules(owner, properties);
}

void write_rules(JsonWriter& writer, const Properties& properties) {
  writer.write_key("merge").begin_object();
  for (const PropertyDefinition& property : properties) {
    if (!property.has_declared_rule()) continue;
    writer.write_key(property.name);
    if (property.merge_rule == MergeRule::kLatestBy) {
      writer.begin_object().write_key("latest_by");
      writer.write_string(properties[property.order_property.value].name).end_object();
    } else {
      writer.write_string(kRuleNames.at(static_cast<std::size_t>(property.merge_rule)));
    }
  }
  writer.end_object();
}

void write_hidden_properties(JsonWriter& writer, const Properties& properties) {
  writer.write_key("hidden_props").begin_array();
  for (PropertyId id; id.value < properties.size(); ++id) {
    if (!properties[id.value].is_hidden()) continue;
    writer.begin_object().write_key("index").write_raw(std::to_string(id.value));
    writer.write_key("type").write_string(get_type_name(properties[id.value].type));
    write_former_name(writer, properties[id.value].former_name);
    for (const PropertyDefinition& property : properties) {
      if (property.merge_rule == MergeRule::kLatestBy && property.version_property == id)
        writer.write_key("version_of").write_string(property.name);
    }
    writer.end_object();
  }
  writer.end_array();
}

}  // namespace

FormerName parse_former_name(element json) {
  enum Field { kName, kDropNumber };
  static constexpr JsonFields<2>::Names kNames = {"name", "drop_number"};
  const JsonFields<2> fields(json, kNames, "\"former_name\"", kInvalid);
  const auto drop_number = fields.get_typed_field<std::int64_t>(kDropNumber, "an integer");
  if (drop_number < 1 || drop_number > INT32_MAX)
    throw_error(kInvalid, "\"drop_number\" is {}; expected 1 to {}", drop_number, INT32_MAX);
  return {std::string(fields.get_string(kName)), static_cast<std::uint32_t>(drop_number)};
}

void write_former_name(JsonWriter& writer, const FormerName& former_name) {
  if (former_name.name.empty()) return;
  writer.write_key("former_name").begin_object().write_key("name").write_string(former_name.name);
  writer.write_key("drop_number").write_integer(former_name.drop_number).end_object();
}

Properties parse_property_fields(const PropertyFields& fields, const std::string& owner) {
  Properties properties = fields.types ? parse_types(*fields.types, owner) : Properties();
  VersionIds version_ids;
  if (fields.hidden) version_ids = insert_hidden_properties(*fields.hidden, owner, properties);
  if (fields.rules) parse_rules(*fields.rules, std::move(version_ids), owner, properties);
  return properties;
}

PropertyId resolve_property(const Properties& properties, element name, std::string_view user) {
  if (!name.is_string()) throw_error(kInvalid, "{} must name properties as strings", user);
  return resolve_name(properties, name.get_string().value_unsafe(), user);
}

void write_property_fields(JsonWriter& writer, const Properties& properties, bool includes_layout) {
  if (!std::ranges::all_of(properties, &PropertyDefinition::is_hidden)) {
    writer.write_key("props").begin_object();
    for (const PropertyDefinition& property : properties) {
      if (!property.is_hidden())
        writer.write_key(property.name).write_string(get_type_name(property.type));
    }
    writer.end_object();
  }
  if (std::ranges::any_of(properties, &PropertyDefinition::is_indexed)) {
    writer.write_key("index").begin_array();
    for (const PropertyDefinition& property : properties) {
      if (property.is_indexed) writer.write_string(property.name);
    }
    writer.end_array();
  }
  if (std::ranges::any_of(properties, &PropertyDefinition::has_declared_rule))
    write_rules(writer, properties);
  if (includes_layout && std::ranges::any_of(properties, &PropertyDefinition::is_hidden))
    write_hidden_properties(writer, properties);
}

}  // namespace epochgraph
