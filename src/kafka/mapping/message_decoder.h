// Converts the bytes of a message's key or value to what a mapping's expressions read.
// Threads: one, as a Value. Errors are thrown as ErrorException.
#pragma once

#include "kafka/mapping/message_format.h"
#include "kafka/mapping/message_projection.h"

namespace epochgraph {

class MessageDecoder {
 public:
  Value decode_key(std::string_view bytes, MessageFormat format,
                   const MessageProjection& projection);
  Value decode_value(std::string_view bytes, MessageFormat format,
                     const MessageProjection& projection);

 private:
  Value decode_json(std::string_view part_name, std::string_view bytes, MessageFormat format,
                    const MessageProjection& projection);

  simdjson::dom::parser parser_;
};

}  // namespace epochgraph
