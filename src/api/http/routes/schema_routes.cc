// PUT and GET /v1/schema, and GET /v1/epoch.
#include "api/http/routes/command_parameters.h"
#include "api/http/routes/routes.h"
#include "gateway/commands/schema_command.h"
#include "gateway/view/epoch_timeline.h"
#include "model/schema_json.h"

namespace epochgraph {
namespace {

Result<bool> parse_flag(const UrlParameters& parameters, std::string_view name) {
  const std::string_view text = parameters.get_text(name, "false");
  if (text == "true" || text == "false") return text == "true";
  return make_error(ErrorCode::kInvalidRequest, "{} must be true or false, not {:?}", name, text);
}

Result<SchemaConsent> parse_consent(const UrlParameters& parameters) {
  const Result<bool> allows_removal = parse_flag(parameters, "allow_removal");
  RETURN_IF_ERROR(allows_removal);
  const Result<bool> allows_data_loss = parse_flag(parameters, "allow_data_loss");
  RETURN_IF_ERROR(allows_data_loss);
  if (*allows_data_loss) return SchemaConsent::kDataLoss;
  return *allows_removal ? SchemaConsent::kRemoval : SchemaConsent::kAddition;
}

void handle_put_schema(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<UrlParameters> parameters = UrlParameters::parse_request(
      call.request,
      {"timeout_ms", "allow_removal", "allow_data_loss", "command_id", "command_epoch"});
  if (!parameters) return responder.send_error(parameters.get_error());
  const Result<ClientCommand> client = parse_client_command(*parameters, responder);
  if (!client) return responder.send_error(client.get_error());
  const Result<SchemaConsent> consent = parse_consent(*parameters);
  if (!consent) return responder.send_error(consent.get_error());
  Result<Schema> schema = parse_schema_json(call.request.body, kMaxSchemaBytes);
  if (!schema) return responder.send_error(schema.get_error());
  put_schema(gateway, {*std::move(schema), *consent}, *client,
             make_epoch_callback(std::move(responder)));
}

void handle_get_schema(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<UrlParameters> parameters =
      UrlParameters::parse_request(call.request, {"timeout_ms", "include_layout"});
  if (!parameters) return responder.send_error(parameters.get_error());
  const Result<Duration> timeout = parameters->get_timeout(kDefaultLookupTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  const Result<bool> includes_layout = parse_flag(*parameters, "include_layout");
  if (!includes_layout) return responder.send_error(includes_layout.get_error());
  const auto format_json = *includes_layout ? format_schema_json : format_declared_schema_json;
  gateway.fetch_catalog(*timeout, [format_json, responder = std::move(responder)](
                                      const Result<CatalogPtr>& catalog) mutable {
    catalog ? responder.send_json(format_json((*catalog)->schema))
            : responder.send_error(catalog.get_error());
  });
}

void handle_get_epoch(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultLookupTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  gateway.fetch_catalog(*timeout, [&gateway, reply = make_epoch_callback(std::move(responder))](
                                      const Result<CatalogPtr>& catalog) mutable {
    catalog ? reply(gateway.get_timeline().get_newest_epoch()) : reply(catalog.get_error());
  });
}

}  // namespace

void add_schema_routes(Router& router, Gateway& gateway) {
  router.add_route({"GET", "/v1/epoch", AccessRole::kAny, bind_gateway(handle_get_epoch, gateway)});
  router.add_route(
      {"PUT", "/v1/schema", AccessRole::kAdmin, bind_gateway(handle_put_schema, gateway)});
  router.add_route(
      {"GET", "/v1/schema", AccessRole::kAny, bind_gateway(handle_get_schema, gateway)});
}

}  // namespace epochgraph
