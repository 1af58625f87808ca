// A source's mapping from any JSON message to events. Each entry is the JSON text of an event with
// expressions in place of its ids and property values. The event parser validates the result.
// Threads: one; it is created, used and destroyed there.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "api/kafka/source_message.h"
#include "base/json_writer.h"
#include "cypher/value/value.h"
#include "model/catalog.h"
#include "model/event_parser.h"

namespace epochgraph {

class MessageEvaluator;
struct MappedField;
struct MappingEntry;

class MessageMapper {
 public:
  // Checks the expressions, and the names against the schema. Fails with kInvalidRequest.
  static Result<std::unique_ptr<MessageMapper>> compile_mapping(std::string_view mapping_json,
                                                                const CatalogPtr& catalog);
  // Has no entries.
  explicit MessageMapper(CatalogPtr catalog);
  ~MessageMapper();

  // Fails if the message is invalid. Also writes each event to `event_writer`, unless it is null.
  Result<EventBatch> map_message(const SourceMessage& message, const Schema& schema,
                                 JsonWriter* event_writer = nullptr);
  bool has_node_deletes() const;
  // Describes, once, a condition that a missing field has made null for many consecutive messages.
  // They are valid if they match another entry.
  std::optional<std::string> take_undecided_condition() {
    return std::exchange(undecided_description_, {});
  }

 private:
  // Returns nothing if the condition is null.
  std::optional<bool> test_condition(const MappingEntry& entry);
  // Throws if a condition is false only because the WHERE of a list comprehension is undecided.
  void check_filters();
  void find_undecided_condition();
  // Returns nothing for a property that the message leaves unchanged.
  std::optional<Value> evaluate_field(const MappedField& field);

  std::unique_ptr<MessageEvaluator> evaluator_;
  std::vector<MappingEntry> entries_;
  std::optional<std::string> undecided_description_;
  std::string event_json_;  // Keeps its capacity between events.
};

}  // namespace epochgraph
