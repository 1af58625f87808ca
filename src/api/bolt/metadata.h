// How query options, epochs and errors map to the metadata of Bolt messages.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "gateway/query/query_types.h"

namespace epochgraph::bolt {

// Returns null if `map` is not a map or lacks `key`.
const Value& get_entry(const Value& map, std::string_view key);
// Returns `fallback` unless the entry is a string.
std::string_view get_text(const Value& map, std::string_view key, std::string_view fallback = "");

struct TransactionOptions {
  QueryOptions query;
  bool has_client_timeout = false;  // Otherwise `query.timeout` is the default.
  Epoch bookmark_epoch;             // The newest of the client's bookmarks.
};

// Reads the extra field of BEGIN or of an auto-commit RUN. Throws ErrorException.
TransactionOptions parse_transaction_options(const Value& extra);

std::string format_bookmark(Epoch epoch);

// The database that `extra` of BEGIN, RUN or ROUTE selects. Throws ErrorException for an unknown
// one, and for impersonation.
std::string select_database(const Value& extra, bool is_routing);

// Drivers retry the codes that start with Neo.TransientError.
std::string_view get_neo4j_error_code(ErrorCode code);

}  // namespace epochgraph::bolt
