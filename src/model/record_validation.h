// Validates records that arrive in binary form, and so do not come from the event parser.
#pragma once

#include "model/record.h"
#include "model/schema.h"

namespace epochgraph {

// Whether `record` is an upsert whose labels, type, endpoints, ids and values `schema` declares.
bool is_valid_upsert(const Record& record, const Schema& schema);

}  // namespace epochgraph
