// PUT, GET and DELETE /v1/query-sets/{name}, and GET /v1/query-sets.
#include "api/http/routes/command_parameters.h"
#include "api/http/routes/query_request_json.h"
#include "api/http/routes/routes.h"
#include "base/json_writer.h"
#include "gateway/scorer/query_set_checks.h"
#include "gateway/view/epoch_timeline.h"

namespace epochgraph {
namespace {

// The body of a PUT that creates `set`.
std::string format_query_set(const QuerySet& set) {
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("queries").begin_array();
  for (const SavedQuery& query : set.queries) {
    writer.begin_object();
    if (!query.name.empty()) writer.write_key("name").write_string(query.name);
    writer.write_key("query").write_string(query.text);
    if (query.timeout_ms) writer.write_key("timeout_ms").write_unsigned(*query.timeout_ms);
    writer.end_object();
  }
  writer.end_array().end_object();
  return body;
}

std::string format_query_set_list(const QuerySetTable& table) {
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("query_sets").begin_array();
  for (const auto& [name, set] : table.sets) {
    writer.begin_object().write_key("name").write_string(name);
    writer.write_key("query_count").write_unsigned(set->queries.size()).end_object();
  }
  writer.end_array().end_object();
  return body;
}

// Calls `handler` with a table that has every change acknowledged so far.
void fetch_query_sets(Gateway& gateway, const RouteCall& call, HttpResponder responder,
                      absl::AnyInvocable<void(const QuerySetTablePtr&, HttpResponder)> handler) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultLookupTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  gateway.fetch_catalog(*timeout,
                        [&gateway, responder = std::move(responder),
                         handler = std::move(handler)](const Result<CatalogPtr>& catalog) mutable {
                          if (!catalog) return responder.send_error(catalog.get_error());
                          handler(gateway.get_timeline().get_query_sets(), std::move(responder));
                        });
}

void handle_put(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  if (!client) return responder.send_error(client.get_error());
  if (const std::int64_t limit = gateway.get_settings().max_query_set_bytes;
      std::ssize(call.request.body) > limit) {
    return responder.send_error(make_error(ErrorCode::kRequestTooLarge,
                                           "the query set has {} bytes; max_query_set_bytes is {}",
                                           call.request.body.size(), limit));
  }
  Result<QuerySet> set = parse_query_set_json(call.request.body);
  if (!set) return responder.send_error(set.get_error());
  put_query_set(gateway, std::move(call.path_parameters[0]), *std::move(set), *client,
                make_epoch_callback(std::move(responder)));
}

void handle_get(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  fetch_query_sets(
      gateway, call, std::move(responder),
      [name = call.path_parameters[0]](const QuerySetTablePtr& table, HttpResponder reply) {
        const QuerySetPtr set = find_query_set(table, name);
        set ? reply.send_json(format_query_set(*set))
            : reply.send_error(make_unknown_query_set_error(name));
      });
}

void handle_list(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  fetch_query_sets(gateway, call, std::move(responder),
                   [](const QuerySetTablePtr& table, HttpResponder reply) {
                     reply.send_json(format_query_set_list(table ? *table : QuerySetTable()));
                   });
}

void handle_delete(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  if (!client) return responder.send_error(client.get_error());
  delete_query_set(gateway, call.path_parameters[0], *client,
                   make_epoch_callback(std::move(responder)));
}

}  // namespace

void add_query_set_routes(Router& router, Gateway& gateway) {
  const std::string path = "/v1/query-sets/*";
  router.add_route(
      {"GET", "/v1/query-sets", AccessRole::kRead, bind_gateway(handle_list, gateway)});
  router.add_route({"GET", path, AccessRole::kRead, bind_gateway(handle_get, gateway)});
  router.add_route({"PUT", path, AccessRole::kAdmin, bind_gateway(handle_put, gateway)});
  router.add_route({"DELETE", path, AccessRole::kAdmin, bind_gateway(handle_delete, gateway)});
}

}  // namespace epochgraph
