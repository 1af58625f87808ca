#include "api/kafka/quarantine_check.h"

#include "api/kafka/message_mapper.h"

namespace epochgraph {
namespace {

SourceMessage get_source_message(const QuarantinedMessage& quarantined) {
  SourceMessage message{.value = quarantined.value};
  if (const std::optional<MappingInputs>& inputs = quarantined.mapping_inputs) {
    message.key = inputs->key;
    message.timestamp = inputs->timestamp;
    if (inputs->is_tombstone) message.value.reset();
  }
  return message;
}

}  // namespace

std::optional<QuarantinedMessage> find_valid_message(std::span<const std::string> records,
                                                     const std::string& mapping,
                                                     const CatalogPtr& catalog) {
  std::unique_ptr<MessageMapper> mapper;
  if (!mapping.empty()) {
    auto compiled = MessageMapper::compile_mapping(mapping, catalog);
    if (!compiled) return std::nullopt;  // The reader halts the source.
    mapper = *std::move(compiled);
  }
  for (const std::string& record : records) {
    const Result<QuarantinedMessage> message = decode_quarantined_message(record);
    if (!message) continue;
    const Result<EventBatch> events =
        mapper ? mapper->map_message(get_source_message(*message), catalog->schema)
               : parse_event_message(message->value, catalog->schema);
    if (events && events->event_count > 0) return *message;
  }
  return std::nullopt;
}

}  // namespace epochgraph
