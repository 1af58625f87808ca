// Several queries as one statement of independent CALL subqueries, which is how a Bolt client
// reads them from one epoch in one round trip.
#pragma once

#include <span>

#include "bench/driver/workload.h"

namespace epochgraph::bench {

// The statement returns one row, with a column for each of `parts`: the list of that part's rows.
// The final RETURN of a part names each column with AS. It has a LIMIT, or yields exactly one row.
std::string format_combined_statement(std::span<const QueryTemplate> parts);

}  // namespace epochgraph::bench
