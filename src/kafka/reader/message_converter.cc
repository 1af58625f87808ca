#include "kafka/reader/message_converter.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/text.h"
#include "kafka/state/halt_cause.h"
#include "model/suppression.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidEvent;
// A message is atomic, and its batch, with what precedes it, must fit the sequencers' 128 MiB.
constexpr std::size_t kMaxMessageRecordBytes = std::size_t{120} << 20;

Record read_record(ByteReader& reader) {
  Record record;
  const std::string_view bytes = reader.read_string();
  const bool is_decoded = decode_record(bytes, record);
  GRAPH_CHECK(is_decoded, "the event parser wrote a malformed record of {} bytes", bytes.size());
  return record;
}

}  // namespace

Status MessageConverter::set_catalog(const CatalogPtr& catalog) {
  if (catalog == catalog_) return {};
  if (!definition_.mapping.empty() && (!catalog_ || catalog_->schema != catalog->schema ||
                                       catalog_->cluster_version != catalog->cluster_version)) {
    MappingOptions options = definition_.get_mapping_options();
    options.registry = registry_;
    // No PUT could end a halt yet, and gateways of release 0.3.0 count the entries.
    if (catalog->cluster_version < kFifthClusterVersion)
      options.value_rules.counts_map_entries = true;
    auto mapper = MessageMapper::compile_mapping(definition_.mapping, catalog, options);
    if (!mapper) return make_mapping_halt(mapper.get_error().message);
    mapper_ = *std::move(mapper);
  }
  catalog_ = catalog;
  return {};
}

Result<EventBatch> MessageConverter::parse_message(const SourceMessage& message) {
  if (!message.value && definition_.rules.ignores_tombstones) return EventBatch();
  if (mapper_) return mapper_->map_message(message, catalog_->schema);
  if (!message.value) return make_error(kInvalid, "a tombstone is no event");
  return parse_event_message(strip_registry_prefix(*message.value), catalog_->schema);
}

Result<EventBatch> MessageConverter::convert_message(const SourceMessage& message) {
  Result<EventBatch> events = parse_message(message);
  if (!events) {
    const Error& error = events.get_error();
    return Error{error.code == kUnskippableCode ? kUnskippableCode : kInvalid, error.message};
  }
  if (definition_.rules.allows_compaction()) {
    for (ByteReader reader(events->records); !reader.is_at_end();)
      RETURN_IF_ERROR(check_compacted_record(read_record(reader)));
  }
  if (definition_.rules.node_deletes == NodeDeletes::kFinal)
    make_node_deletes_final(events->records);
  if (events->records.size() > kMaxMessageRecordBytes) {
    return make_error(ErrorCode::kLimitExceeded, "its events have {} bytes; the limit is {}",
                      events->records.size(), kMaxMessageRecordBytes);
  }
  return events;
}

Status MessageConverter::check_compacted_record(const Record& record) const {
  if (record.is_conditional)
    return make_error(kInvalid,
                      R"("allow_compaction" excludes "if_exists", which needs an earlier upsert)");
  const auto check_upsert = [&](const auto& owner) -> Status {
    const PropertyLists& lists = definition_.rules.compacted_properties;
    auto expected = lists.find(owner.name);
    if (expected == lists.end()) expected = lists.find("");
    if (expected == lists.end()) {
      return make_error(kInvalid, "\"allow_compaction\" has no list of properties for {}",
                        quote_text(owner.name));
    }
    absl::InlinedVector<std::string_view, 8> names;
    for (const PropertyUpdate& update : record.properties) {
      const PropertyDefinition& property = owner.properties[update.property.value];
      if (property.merge_rule != MergeRule::kNone) {
        return make_error(kInvalid,
                          "\"allow_compaction\" excludes {}, whose merge rule needs every upsert",
                          quote_text(property.name));
      }
      names.push_back(property.name);
    }
    std::ranges::sort(names);
    if (std::ranges::equal(names, expected->second)) return {};
    return make_error(
        kInvalid, "an upsert of {} has the properties [{}], but \"allow_compaction\" lists [{}]",
        quote_text(owner.name), fmt::join(names, ", "), fmt::join(expected->second, ", "));
  };
  if (record.operation == Operation::kUpsertNode)
    return check_upsert(catalog_->schema.get_label(record.node.label));
  if (record.operation == Operation::kUpsertEdge)
    return check_upsert(catalog_->schema.get_edge_type(record.edge_type));
  return {};
}

std::span<const std::size_t> MessageConverter::get_matched_entries(const EventBatch& events) const {
  if (!mapper_ || events.event_count == 0) return {};
  return mapper_->get_matched_entries();
}

const MappedFieldNames& MessageConverter::get_field_names() const {
  static const MappedFieldNames kNoNames;
  return mapper_ ? mapper_->get_field_names() : kNoNames;
}

bool MessageConverter::has_undeclared_node_delete(const EventBatch& events) const {
  return definition_.rules.node_deletes == NodeDeletes::kUndeclared &&
         count_node_deletes(events.records) > 0;
}

}  // namespace epochgraph
