// POST /v1/clock, with which an operator confirms a step of the sequencers' clocks.
#pragma once

#include "api/http/routes/routes.h"

namespace epochgraph {

void add_clock_routes(Router& router, Gateway& gateway);

}  // namespace epochgraph
