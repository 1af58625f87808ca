#include "model/schema_change.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"
#include "model/property_merger.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidSchema;
constexpr std::size_t kMaxListedChangeCount = 200;

[[noreturn]] void refuse_change(std::string_view change, std::string_view subject) {
  throw_error(kInvalid, "a schema change cannot {} {}", change, subject);
}

// Throws unless `subjects` is empty.
void refuse_changes(std::string_view parameter, std::string_view change,
                    std::vector<std::string> subjects) {
  if (subjects.empty()) return;
  if (const std::size_t count = subjects.size(); count > kMaxListedChangeCount) {
    subjects.resize(kMaxListedChangeCount);
    subjects.push_back(fmt::format("and {} more", count - kMaxListedChangeCount));
  }
  std::string flag(parameter);
  std::ranges::replace(flag, '_', '-');
  throw_error(kInvalid, "the change requires {}=true (--{}), because it would {}: {}", parameter,
              flag, change, fmt::join(subjects, "; "));
}

// The rule as the user declares it, independent of ids.
std::pair<MergeRule, std::string_view> describe_rule(
    const PropertyDefinition& property, const std::vector<PropertyDefinition>& properties) {
  if (property.merge_rule == MergeRule::kLatestBy)
    return {MergeRule::kLatestBy, properties[property.order_property.value].name};
  return {property.merge_rule == MergeRule::kImpliedMax ? MergeRule::kMax : property.merge_rule,
          ""};
}

std::uint32_t find_last_drop_number(const Schema& schema) {
  std::uint32_t number = 0;
  const auto include_definitions = [&](const auto& definitions) {
    for (const auto& definition : definitions)
      number = std::max(number, definition.former_name.drop_number);
  };
  include_definitions(schema.edge_types);
  for (const LabelDefinition& label : schema.labels) include_definitions(label.properties);
  for (const EdgeTypeDefinition& type : schema.edge_types) include_definitions(type.properties);
  return number;
}

class SchemaEditor {
 public:
  SchemaEditor(const Schema& current, const Schema& requested)
      : requested_(requested), drop_number_(find_last_drop_number(current) + 1), schema_(current) {}

  Schema apply_changes(SchemaConsent consent) && {
    if (schema_ == Schema()) schema_.destructive_change_count = requested_.destructive_change_count;
    change_labels();
    change_edge_types();
    if (consent < SchemaConsent::kDataLoss) refuse_changes("allow_data_loss", "delete", losses_);
    if (consent < SchemaConsent::kRemoval) refuse_changes("allow_removal", "remove", removals_);
    if (!losses_.empty() || has_ttl_change_) ++schema_.destructive_change_count;
    return std::move(schema_);
  }

 private:
  void drop_property(PropertyDefinition& property) const {
    if (property.is_dropped) return;
    property = {.type = property.type,
                .is_dropped = true,
                .former_name = {property.name, property.is_hidden() ? 0 : drop_number_}};
  }

  void change_labels() {
    for (LabelDefinition& label : schema_.labels) {
      const std::string owner = "label " + quote_text(label.name);
      const std::optional<LabelId> requested_id = requested_.find_label(label.name);
      if (!requested_id) refuse_change("remove", owner);
      const LabelDefinition& requested = requested_.get_label(*requested_id);
      if (label.id_type != requested.id_type) refuse_change("change the id of", owner);
      change_properties(label.properties, requested.properties, owner);
    }
    for (const LabelDefinition& label : requested_.labels) {
      if (!schema_.find_label(label.name)) schema_.labels.push_back(label);
    }
  }

  void change_edge_types() {
    for (EdgeTypeDefinition& type : schema_.edge_types) {
      if (type.is_dropped) continue;
      const std::optional<PropertyId> time_property = type.find_time_property();
      if (const std::optional<EdgeTypeId> requested_id = requested_.find_edge_type(type.name)) {
        change_edge_type(type, requested_.get_edge_type(*requested_id));
      } else {
        losses_.push_back("all edges of edge type " + quote_text(type.name));
        for (PropertyDefinition& property : type.properties) drop_property(property);
        type = {.id_type = type.id_type,
                .properties = type.properties,
                .is_dropped = true,
                .former_name = {type.name, drop_number_}};
      }
      if (type.find_time_property() != time_property) type.fixed_time_property = time_property;
    }
    // The first schema keeps its dropped types, so that a restored one has the ids of the backup.
    const bool is_first = schema_.edge_types.empty();
    for (const EdgeTypeDefinition& type : requested_.edge_types) {
      if (type.is_dropped ? !is_first : schema_.find_edge_type(type.name).has_value()) continue;
      schema_.edge_types.emplace_back(type).endpoints = renumber_endpoints(type);
    }
    if (schema_.edge_types.size() > kMaxEdgeTypeCount) {
      throw_error(kInvalid,
                  "the schema would have {} edge types, dropped ones included; the limit is {}",
                  schema_.edge_types.size(), kMaxEdgeTypeCount);
    }
  }

  std::vector<EndpointPair> renumber_endpoints(const EdgeTypeDefinition& requested) const {
    const auto renumber_label = [&](LabelId label) {
      return schema_.find_label(requested_.get_label(label).name).value();
    };
    std::vector<EndpointPair> endpoints = requested.endpoints;
    for (EndpointPair& pair : endpoints)
      pair = {renumber_label(pair.from), renumber_label(pair.to)};
    return endpoints;
  }

  void change_edge_type(EdgeTypeDefinition& type, const EdgeTypeDefinition& requested) {
    const std::string owner = "edge type " + quote_text(type.name);
    if (type.id_type != requested.id_type) refuse_change("change the id of", owner);
    for (const EndpointPair& pair : renumber_endpoints(requested)) {
      if (std::ranges::count(type.endpoints, pair) == 0) type.endpoints.push_back(pair);
    }
    if (type.endpoints.size() != requested.endpoints.size())
      refuse_change("remove endpoints of", owner);
    change_properties(type.properties, requested.properties, owner);

    std::optional<TtlDefinition> ttl = requested.ttl;
    if (ttl) {
      const std::string& name = requested.properties[ttl->property.value].name;
      ttl->property = find_property(type.properties, name).value();
      const bool has_same_property = type.ttl && type.ttl->property == ttl->property;
      if (has_same_property && type.ttl->duration_ms == ttl->duration_ms) return;
      if (!has_same_property || ttl->duration_ms < type.ttl->duration_ms) {
        losses_.push_back(fmt::format("the edges of {} whose {} is older than the new ttl {}",
                                      owner, quote_text(name), ttl->duration_text));
      }
    } else if (type.ttl) {
      removals_.push_back("the ttl of " + owner);
    }
    has_ttl_change_ = has_ttl_change_ || type.ttl != ttl;
    type.ttl = std::move(ttl);
  }

  void change_properties(std::vector<PropertyDefinition>& properties,
                         const std::vector<PropertyDefinition>& requested,
                         const std::string& owner) {
    drop_omitted_properties(properties, requested, owner);
    for (const PropertyDefinition& property : requested) {
      if (!property.is_hidden() && !find_property(properties, property.name))
        properties.push_back({property.name, property.type});
    }
    for (const PropertyDefinition& property : requested) {
      if (property.is_hidden()) continue;
      const PropertyId id = find_property(properties, property.name).value();
      properties[id.value].is_indexed = property.is_indexed;
      if (property.merge_rule != MergeRule::kLatestBy) {
        properties[id.value].merge_rule = property.merge_rule;
      } else if (properties[id.value].merge_rule != MergeRule::kLatestBy) {
        const std::string& order_name = requested[property.order_property.value].name;
        add_latest_by_rule(properties, id, find_property(properties, order_name).value());
      }
    }
    check_property_count(properties, owner);
  }

  // Also refuses the changes of the others that would reinterpret their values.
  void drop_omitted_properties(std::vector<PropertyDefinition>& properties,
                               const std::vector<PropertyDefinition>& requested,
                               const std::string& owner) {
    std::vector<PropertyId> omitted_ids;
    for (PropertyId id; id.value < properties.size(); ++id) {
      const PropertyDefinition& before = properties[id.value];
      if (before.is_hidden()) continue;
      const std::string subject = fmt::format("property {} of {}", quote_text(before.name), owner);
      const std::optional<PropertyId> requested_id = find_property(requested, before.name);
      if (!requested_id) {
        losses_.push_back("the values of " + subject);
        omitted_ids.push_back(id);
        if (before.merge_rule == MergeRule::kLatestBy)
          omitted_ids.push_back(before.version_property);
        continue;
      }
      const PropertyDefinition& after = requested[requested_id->value];
      if (before.type != after.type) refuse_change("change the type of", subject);
      if (before.is_indexed && !after.is_indexed) removals_.push_back("the index on " + subject);
      if (before.has_declared_rule() &&
          describe_rule(before, properties) != describe_rule(after, requested)) {
        refuse_change("change or remove the merge rule of", subject);
      }
    }
    for (const PropertyId id : omitted_ids) drop_property(properties[id.value]);
  }

  const Schema& requested_;
  const std::uint32_t drop_number_;
  Schema schema_;
  std::vector<std::string> losses_;
  std::vector<std::string> removals_;
  bool has_ttl_change_ = false;
};

}  // namespace

Result<Schema> change_schema(const Schema& current, const Schema& requested,
                             SchemaConsent consent) {
  return catch_error([&] { return SchemaEditor(current, requested).apply_changes(consent); });
}

bool has_rules_or_drops(const Schema& schema) {
  return schema.destructive_change_count > 0 ||
         std::ranges::any_of(schema.labels, needs_merger, &LabelDefinition::properties) ||
         std::ranges::any_of(schema.edge_types, [](const EdgeTypeDefinition& type) {
           return type.is_dropped || type.fixed_time_property || needs_merger(type.properties);
         });
}

bool is_plain_extension(const Schema& current, const Schema& changed) {
  for (LabelId label; label.value < current.labels.size(); ++label) {
    const std::vector<PropertyDefinition>& properties = current.get_label(label).properties;
    for (std::size_t index = 0; index < properties.size(); ++index) {
      if (properties[index].is_indexed && !changed.get_label(label).properties[index].is_indexed)
        return false;
    }
  }
  return !has_rules_or_drops(changed);
}

}  // namespace epochgraph
