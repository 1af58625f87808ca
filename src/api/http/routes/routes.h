// The groups of routes that HttpApi registers; each is defined in the file of its name.
#pragma once

#include "api/http/router.h"
#include "base/shared_counter.h"
#include "gateway/gateway.h"

namespace epochgraph {

inline RouteHandler bind_gateway(void (*handler)(Gateway&, RouteCall&, HttpResponder),
                                 Gateway& gateway) {
  return [handler, &gateway](RouteCall& call, HttpResponder responder) {
    handler(gateway, call, std::move(responder));
  };
}

// Returns a callback that replies {"epoch": T}, or the error.
inline auto make_epoch_callback(HttpResponder responder) {
  return [responder = std::move(responder)](const Result<Epoch>& epoch) mutable {
    if (!epoch) return responder.send_error(epoch.get_error());
    responder.send_json(fmt::format(R"({{"epoch":{}}})", *epoch));
  };
}

// Replies with a part of the current catalog.
inline void send_catalog_json(Gateway& gateway, const RouteCall& call, HttpResponder responder,
                              std::string (*format_json)(const Catalog&)) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultLookupTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  gateway.fetch_catalog(*timeout, [format_json, responder = std::move(responder)](
                                      const Result<CatalogPtr>& catalog) mutable {
    if (!catalog) return responder.send_error(catalog.get_error());
    responder.send_json(format_json(**catalog));
  });
}

struct QueryBufferUsage {
  SharedCounter unparsed_bytes;
  SharedCounter unencoded_bytes;
};

void add_query_routes(Router& router, QueryFrontend& frontend, QueryBufferUsage& usage);
void add_running_query_routes(Router& router, Gateway& gateway);
void add_query_set_routes(Router& router, Gateway& gateway);
void add_query_statistics_routes(Router& router, Gateway& gateway);
void add_stream_routes(Router& router, Gateway& gateway);
void add_schema_routes(Router& router, Gateway& gateway);
void add_status_routes(Router& router, Gateway& gateway);
void add_node_routes(Router& router, Gateway& gateway);
void add_backup_routes(Router& router, Gateway& gateway);
void add_console_routes(Router& router);

}  // namespace epochgraph
