// Decodes the binary messages of one registered schema.
// Threads: any. Errors are thrown as ErrorException.
#pragma once

#include <memory>

#include "kafka/formats/message_format.h"
#include "kafka/formats/message_projection.h"
#include "kafka/formats/schema_registry.h"

namespace epochgraph {

class SchemaDecoder {
 public:
  virtual ~SchemaDecoder() = default;

  // `bytes` follow the registry's prefix.
  virtual Value decode_message(std::string_view bytes, const MessageProjection& projection,
                               const ValueRules& rules) const = 0;
  virtual RecordTypes list_record_types() const = 0;
  // Compiles a schema whose references are this one's files, and shares their types with it.
  virtual std::unique_ptr<SchemaDecoder> add_file(const RegisteredSchema::File& file) const = 0;
};

std::unique_ptr<SchemaDecoder> create_avro_decoder(const RegisteredSchema& schema);
std::unique_ptr<SchemaDecoder> create_protobuf_decoder(const RegisteredSchema& schema);
// Requires the type AVRO or PROTOBUF. Fails with kUnskippableCode.
inline std::unique_ptr<SchemaDecoder> create_schema_decoder(const RegisteredSchema& schema) {
  return schema.type == "AVRO" ? create_avro_decoder(schema) : create_protobuf_decoder(schema);
}

// The memory that decoding a message of `byte_count` bytes may take, before its values are built.
constexpr std::size_t compute_decoding_limit(std::size_t byte_count) {
  return std::min((std::size_t{1} << 20) + 256 * byte_count, std::size_t{64} << 20);
}

}  // namespace epochgraph
