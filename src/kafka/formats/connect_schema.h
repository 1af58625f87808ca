// The logical types of the schema that Kafka Connect's JsonConverter embeds in each message.
#pragma once

#include <simdjson.h>

#include "cypher/value/value.h"

namespace epochgraph {

// `value` has some fields of `document`. If that has exactly the fields "schema" and "payload",
// the result has datetimes for the payload's dates and timestamps, local times for its times of
// day, and numbers for its decimals. Throws ErrorException.
Value apply_connect_schema(simdjson::dom::element document, const Value& value);

}  // namespace epochgraph
