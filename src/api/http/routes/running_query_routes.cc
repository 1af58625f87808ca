// GET and DELETE /v1/running-queries.
#include <absl/strings/numbers.h>

#include "api/http/routes/routes.h"
#include "base/json_writer.h"

namespace epochgraph {
namespace {

std::string format_queries(const std::vector<RunningQuery>& queries) {
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("queries").begin_array();
  for (const RunningQuery& query : queries) {
    // A string, because an id can exceed the integers that JavaScript represents exactly.
    writer.begin_object().write_key("id").write_string(std::to_string(query.id));
    writer.write_key("query").write_string(query.text).write_key("epoch");
    query.epoch ? writer.write_unsigned(query.epoch->value) : writer.write_null();
    writer.write_key("elapsed_ms").write_integer(query.elapsed / 1ms);
    writer.write_key("low_priority").write_bool(query.is_low_priority).end_object();
  }
  writer.end_array().end_object();
  return body;
}

void handle_list_queries(Gateway& gateway, RouteCall& /*call*/, HttpResponder responder) {
  gateway.list_queries(
      [responder = std::move(responder)](const std::vector<RunningQuery>& queries) mutable {
        responder.send_json(format_queries(queries));
      });
}

void handle_cancel_query(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  auto send_reply = [responder = std::move(responder),
                     id_text = call.path_parameters[0]](bool is_cancelled) mutable {
    if (is_cancelled) return responder.send_json(R"({"cancelled":true})");
    responder.send_error(make_error(ErrorCode::kNotFound,
                                    "no query with the id {:?} runs on this gateway", id_text));
  };
  std::uint64_t id = 0;
  if (!absl::SimpleAtoi(call.path_parameters[0], &id)) return send_reply(false);
  gateway.cancel_query(id, std::move(send_reply));
}

}  // namespace

void add_running_query_routes(Router& router, Gateway& gateway) {
  router.add_route({"GET", "/v1/running-queries", AccessRole::kAdmin,
                    bind_gateway(handle_list_queries, gateway)});
  router.add_route({"DELETE", "/v1/running-queries/*", AccessRole::kAdmin,
                    bind_gateway(handle_cancel_query, gateway)});
}

}  // namespace epochgraph
