// The routes of Kafka sources, which need more than the gateway.
#pragma once

#include "api/http/router.h"

namespace epochgraph {

struct KafkaSources;

void add_source_routes(Router& router, KafkaSources& sources);

}  // namespace epochgraph
