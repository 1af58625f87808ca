// A source's mapping from any JSON message to events. Each entry is the JSON text of an event with
// expressions in place of its ids and property values. The event parser validates that text, or
// its record if the values are plain, which saves writing and parsing the text for each message.
// Threads: one; it is created, used and destroyed there.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/json_writer.h"
#include "cypher/value/value.h"
#include "kafka/formats/message_format.h"
#include "kafka/formats/renamed_fields.h"
#include "kafka/formats/source_message.h"
#include "model/catalog.h"
#include "model/event_parser.h"

namespace epochgraph {

class MessageEvaluator;
struct MappedExpression;
struct MappedField;
struct MappingEntry;

// Returns 0 unless `mapping_json` is an array.
std::size_t count_mapping_entries(std::string_view mapping_json);

class MessageMapper {
 public:
  // Checks the expressions, and the names against the schema. Fails with kInvalidRequest.
  static Result<std::unique_ptr<MessageMapper>> compile_mapping(std::string_view mapping_json,
                                                                const CatalogPtr& catalog,
                                                                const MappingOptions& options = {});
  // Has no entries.
  MessageMapper(CatalogPtr catalog, const MappingOptions& options);
  ~MessageMapper();

  // Fails if the message is invalid. Also writes each event to `event_writer`, unless it is null.
  Result<EventBatch> map_message(const SourceMessage& message, const Schema& schema,
                                 JsonWriter* event_writer = nullptr);
  // The indexes of the entries that gave the events of the latest message, if it was valid.
  std::span<const std::size_t> get_matched_entries() const { return matched_entries_; }
  const MappedFieldNames& get_field_names() const;

 private:
  // True if `condition` is absent.
  bool test_condition(const std::optional<MappedExpression>& condition);
  // For a message that matches no entry. Fails if a migrated condition needs a field that it lacks.
  void check_condition_fields();
  // Gives the id that release 0.3.0 stored, or fails with kUnskippableCode if that was rounded.
  Value evaluate_legacy_value(const MappedField& field);
  // Returns nothing for a property that the message leaves unchanged.
  std::optional<Value> evaluate_field(const MappedField& field);
  // Evaluates the fields into `values_`, and sets them in `record`, which is a copy of the entry's.
  // Returns false at the first value that needs the event's JSON text.
  bool fill_record(const MappingEntry& entry, Record& record);

  std::unique_ptr<MessageEvaluator> evaluator_;
  bool has_legacy_ids_;
  std::vector<MappingEntry> entries_;
  std::vector<std::size_t> matched_entries_;
  std::vector<std::optional<Value>> values_;  // Of the current entry's first fields.
  std::string event_json_;                    // Keeps its capacity between events.
};

}  // namespace epochgraph
