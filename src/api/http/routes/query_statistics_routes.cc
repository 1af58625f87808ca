// GET and DELETE /v1/query-statistics.
#include "api/http/routes/command_parameters.h"
#include "api/http/routes/routes.h"
#include "base/json_writer.h"
#include "gateway/commands/command_runner.h"
#include "gateway/scorer/query_statistics.h"
#include "gateway/scorer/statistics_collector.h"

namespace epochgraph {
namespace {

double round_to_microseconds_in_ms(Duration duration) {
  return static_cast<double>(std::chrono::round<std::chrono::microseconds>(duration).count()) /
         1000;
}

void write_totals(JsonWriter& writer, const QueryTotals& totals) {
  writer.begin_object().write_key("name");
  totals.name.empty() ? writer.write_null() : writer.write_string(totals.name);
  writer.write_key("query_set");
  totals.query_set_name.empty() ? writer.write_null() : writer.write_string(totals.query_set_name);
  writer.write_key("query").write_string(totals.text);
  writer.write_key("call_count").write_unsigned(totals.call_count);
  writer.write_key("error_count").write_unsigned(totals.error_count);
  writer.write_key("timeout_count").write_unsigned(totals.timeout_count);
  writer.write_key("p50_ms").write_float(
      round_to_microseconds_in_ms(estimate_latency(totals, 0.5)));
  writer.write_key("p99_ms").write_float(
      round_to_microseconds_in_ms(estimate_latency(totals, 0.99)));
  writer.write_key("cpu_ms").write_float(round_to_microseconds_in_ms(totals.cpu_time));
  writer.write_key("edges_read").write_unsigned(totals.edge_count).end_object();
}

std::string format_statistics(const ClusterQueryStatistics& statistics) {
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("queries").begin_array();
  for (const QueryTotals& totals : statistics.report.queries) write_totals(writer, totals);
  writer.end_array();
  writer.write_key("omitted_call_count").write_unsigned(statistics.report.omitted_call_count);
  writer.write_key("complete_since");
  statistics.complete_since ? writer.write_string(format_timestamp(*statistics.complete_since))
                            : writer.write_null();
  writer.write_key("missing_nodes").begin_array();
  for (const std::string& name : statistics.missing_nodes) writer.write_string(name);
  writer.end_array().end_object();
  return body;
}

void send_statistics(Gateway& gateway, bool resets, HttpResponder responder) {
  gateway.get_statistics_collector().gather_statistics(
      resets, [responder = std::move(responder)](const ClusterQueryStatistics& statistics) mutable {
        responder.send_json(format_statistics(statistics));
      });
}

void handle_get(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  if (!call.request.query.empty()) {
    return responder.send_error(
        make_error(ErrorCode::kInvalidRequest, "this route takes no URL parameters"));
  }
  send_statistics(gateway, false, std::move(responder));
}

// The statistics are in the gateways' memory, so only a reset with a condition needs a leader.
void handle_reset(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  if (!client) return responder.send_error(client.get_error());
  if (!client->has_epoch()) return send_statistics(gateway, true, std::move(responder));
  const auto is_first_copy = std::make_shared<bool>(false);
  gateway.get_commands().run_command(
      {std::string(kStatisticsSubject), *client,
       [is_first_copy] {
         *is_first_copy = true;
         return PreparedCommand{UpdateMetadata()};
       }},
      [&gateway, is_first_copy,
       responder = std::move(responder)](const Result<Epoch>& epoch) mutable {
        if (!epoch) return responder.send_error(epoch.get_error());
        send_statistics(gateway, *is_first_copy, std::move(responder));
      });
}

}  // namespace

void add_query_statistics_routes(Router& router, Gateway& gateway) {
  const std::string path = "/v1/query-statistics";
  router.add_route({"GET", path, AccessRole::kAdmin, bind_gateway(handle_get, gateway)});
  router.add_route({"DELETE", path, AccessRole::kAdmin, bind_gateway(handle_reset, gateway)});
}

}  // namespace epochgraph
