// A worker executes only queries. It forwards its connections' other requests to the main loop,
// which has the process's state for ingestion, sources and status.
#pragma once

#include "api/http/router.h"

namespace epochgraph {

// Adds to `router`, which belongs to `loop`, each route of `main_router` that it lacks.
// `main_router` does not change afterwards.
void add_forwarded_routes(Router& router, EventLoop& loop, const Router& main_router,
                          EventLoop& main_loop);

}  // namespace epochgraph
