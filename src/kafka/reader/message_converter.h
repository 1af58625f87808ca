// Converts a source's messages to events under the rules of its definition. The result depends only
// on the message, the definition and the schema, never on other messages. It does no I/O.
// Threads: one; it is created, used and destroyed there.
#pragma once

#include <memory>

#include "kafka/mapping/message_mapper.h"
#include "kafka/state/source_definition.h"
#include "model/record.h"

namespace epochgraph {

class MessageConverter {
 public:
  // The arguments outlive the converter. See MappingOptions::registry.
  explicit MessageConverter(const SourceDefinition& definition,
                            const SchemaRegistry* registry = nullptr)
      : definition_(definition), registry_(registry) {}

  // Call it first. Fails with kHaltCode if the mapping does not compile under the schema.
  Status set_catalog(const CatalogPtr& catalog);
  // Fails if the message is invalid, or with kUnskippableCode.
  Result<EventBatch> convert_message(const SourceMessage& message);
  // The indexes of the mapping entries that gave `events`, the latest result of convert_message.
  std::span<const std::size_t> get_matched_entries(const EventBatch& events) const;
  const MappedFieldNames& get_field_names() const;
  // Whether `events` may be applied only if the topic has one partition.
  bool has_undeclared_node_delete(const EventBatch& events) const;

 private:
  Result<EventBatch> parse_message(const SourceMessage& message);
  // Fails unless `record` replaces every earlier upsert of its element.
  Status check_compacted_record(const Record& record) const;

  const SourceDefinition& definition_;
  const SchemaRegistry* registry_;
  CatalogPtr catalog_;
  std::unique_ptr<MessageMapper> mapper_;  // Null if the messages are events.
};

}  // namespace epochgraph
