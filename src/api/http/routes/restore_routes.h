// The routes behind `epochgraph restore`, whose bodies are in restore_messages.h.
#pragma once

#include "api/http/router.h"
#include "gateway/gateway.h"

namespace epochgraph {

void add_restore_routes(Router& router, Gateway& gateway);
void add_recovery_routes(Router& router, Gateway& gateway);  // In recovery_routes.cc.

}  // namespace epochgraph
