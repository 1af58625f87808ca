// The URL parameters that every route with a change accepts: command_id, command_epoch and
// timeout_ms.
#pragma once

#include "api/http/router.h"
#include "gateway/commands/client_command.h"

namespace epochgraph {

// Requires that `parameters` allows the three names.
Result<ClientCommand> parse_client_command(const UrlParameters& parameters,
                                           const HttpResponder& responder);
// For a route without other parameters.
Result<ClientCommand> parse_client_command(const HttpRequest& request,
                                           const HttpResponder& responder);

}  // namespace epochgraph
