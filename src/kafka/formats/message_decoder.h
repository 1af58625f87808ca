// Converts the bytes of a message's key or value to what a mapping's expressions read.
// Threads: one, as a Value. Errors are thrown as ErrorException.
#pragma once

#include "kafka/formats/message_format.h"
#include "kafka/formats/schema_decoder.h"
#include "kafka/formats/source_message.h"

namespace epochgraph {

class MessageDecoder {
 public:
  // `registry` may be null unless a format needs it.
  explicit MessageDecoder(const SchemaRegistry* registry, const ValueRules& rules = {})
      : registry_(registry), rules_(rules) {}

  // A map of texts and nulls.
  static Value decode_headers(const HeaderList& headers, const MessageProjection& projection);
  Value decode_key(std::string_view bytes, MessageFormat format,
                   const MessageProjection& projection);
  Value decode_value(std::string_view bytes, MessageFormat format,
                     const MessageProjection& projection);

 private:
  Value decode_json(std::string_view part_name, std::string_view bytes, MessageFormat format,
                    const MessageProjection& projection);

  Value decode_binary(std::string_view part_name, std::string_view bytes, MessageFormat format,
                      const MessageProjection& projection);

  const SchemaRegistry* registry_;
  ValueRules rules_;
  simdjson::dom::parser parser_;
};

}  // namespace epochgraph
