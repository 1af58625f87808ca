// The events as a payment system would publish them. mapping.json derives the same events again.
#pragma once

#include "bench/payments/event.h"

namespace epochgraph::bench {

// These formatters write each message with ByteWriter::write_string.
void format_json_messages(std::span<const Event> events, std::uint64_t first_seq,
                          std::string& body);
// `schema_id` is that of business_message.avsc in the schema registry.
BatchFormatter make_avro_message_formatter(std::uint32_t schema_id);

}  // namespace epochgraph::bench
