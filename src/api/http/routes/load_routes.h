// The routes of a bulk load, whose binary bodies are in gateway/load/load_types.h. They are under
// /v1/load for the role ingest, and under /v1/restore/load for the role admin. Only the latter may
// change the load of a restore.
#pragma once

#include "api/http/router.h"
#include "base/json_writer.h"
#include "gateway/gateway.h"
#include "gateway/load/load_types.h"

namespace epochgraph {

void add_load_routes(Router& router, Gateway& gateway);

// The field "load" of GET /v1/status.
void write_load_status(JsonWriter& writer, const LoadStatus& status);

}  // namespace epochgraph
