// Keeps web pages from using a gateway that requires no token, and so trusts whoever reaches it.
// A gateway with tokens needs no such check, since a browser never adds a bearer token by itself.
#pragma once

#include "api/http/http_message.h"

namespace epochgraph {

// Fails with kForbidden if Host is a DNS name other than localhost, which its owner can rebind to
// this machine, or if a browser sent the request for a page of another origin.
Status check_host_and_origin(const HttpRequest& request);

}  // namespace epochgraph
