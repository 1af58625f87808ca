// Sends a change with an id and an epoch, because a gateway that has not answered may still execute
// its copy of the request at any later time.
#pragma once

#include "base/ids.h"
#include "tools/api_client.h"

namespace epochgraph {

// An epoch that includes every change acknowledged so far, or 0 if the gateway's release cannot
// tell this client. Throws an ErrorException.
Epoch fetch_command_epoch(ApiClient& client, Duration retry_duration);

// As send_with_retries. The change has an effect at most once, and fails with kSequenceConflict if
// another has changed its subject after `epoch`, a result of fetch_command_epoch.
Result<std::string> send_command(ApiClient& client, const ApiRequest& request,
                                 Duration retry_duration, Epoch epoch);
// For a change that depends on no earlier read.
Result<std::string> send_command(ApiClient& client, const ApiRequest& request,
                                 Duration retry_duration);
// For a change that is meant whatever others do meanwhile: sends a new command after each conflict.
Result<std::string> send_command_until_ordered(ApiClient& client, const ApiRequest& request,
                                               Duration retry_duration);

}  // namespace epochgraph
