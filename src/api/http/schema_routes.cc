// PUT and GET /v1/schema.
#include "api/http/routes.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

struct SchemaParameters {
  Duration timeout;
  bool is_flag_set = false;
};

// Each route takes "timeout_ms" and one boolean parameter, `flag_name`.
Result<SchemaParameters> parse_parameters(const HttpRequest& request, std::string_view flag_name,
                                          Duration default_timeout) {
  const Result<UrlParameters> parameters =
      UrlParameters::parse_request(request, {"timeout_ms", flag_name});
  RETURN_IF_ERROR(parameters);
  const Result<Duration> timeout = parameters->get_timeout(default_timeout);
  RETURN_IF_ERROR(timeout);
  const std::string_view flag = parameters->get_text(flag_name, "false");
  if (flag != "true" && flag != "false") {
    return make_error(ErrorCode::kInvalidRequest, "{} must be true or false, not {:?}", flag_name,
                      flag);
  }
  return SchemaParameters{*timeout, flag == "true"};
}

void handle_put_schema(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const auto parameters = parse_parameters(call.request, "allow_data_loss", kDefaultWriteTimeout);
  if (!parameters) return responder.send_error(parameters.get_error());
  Result<Schema> schema = parse_schema_json(call.request.body);
  if (!schema) return responder.send_error(schema.get_error());
  gateway.submit_command(ExtendSchema{*std::move(schema), parameters->is_flag_set},
                         parameters->timeout, make_epoch_callback(std::move(responder)));
}

void handle_get_schema(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const auto parameters = parse_parameters(call.request, "include_layout", kDefaultLookupTimeout);
  if (!parameters) return responder.send_error(parameters.get_error());
  const auto format_json =
      parameters->is_flag_set ? format_schema_json : format_declared_schema_json;
  gateway.fetch_catalog(parameters->timeout, [format_json, responder = std::move(responder)](
                                                 const Result<CatalogPtr>& catalog) mutable {
    catalog ? responder.send_json(format_json((*catalog)->schema))
            : responder.send_error(catalog.get_error());
  });
}

}  // namespace

void add_schema_routes(Router& router, Gateway& gateway) {
  router.add_route(
      {"PUT", "/v1/schema", AccessRole::kAdmin, bind_gateway(handle_put_schema, gateway)});
  router.add_route(
      {"GET", "/v1/schema", AccessRole::kAny, bind_gateway(handle_get_schema, gateway)});
}

}  // namespace epochgraph
