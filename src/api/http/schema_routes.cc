// PUT and GET /v1/schema.
#include "api/http/routes.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

void handle_put_schema(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultWriteTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  Result<Schema> schema = parse_schema_json(call.request.body);
  if (!schema) return responder.send_error(schema.get_error());
  gateway.put_schema(*std::move(schema), *timeout, make_epoch_callback(std::move(responder)));
}

void handle_get_schema(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  send_catalog_json(gateway, call, std::move(responder),
                    [](const Catalog& catalog) { return format_schema_json(catalog.schema); });
}

}  // namespace

void add_schema_routes(Router& router, Gateway& gateway) {
  router.add_route(
      {"PUT", "/v1/schema", AccessRole::kAdmin, bind_gateway(handle_put_schema, gateway)});
  router.add_route(
      {"GET", "/v1/schema", AccessRole::kAny, bind_gateway(handle_get_schema, gateway)});
}

}  // namespace epochgraph
