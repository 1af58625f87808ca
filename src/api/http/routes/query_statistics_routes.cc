// GET and DELETE /v1/query-statistics.
#include "api/http/routes/routes.h"
#include "base/json_writer.h"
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
  writer.write_key("missing_nodes").begin_array();
  for (const std::string& name : statistics.missing_nodes) writer.write_string(name);
  writer.end_array().end_object();
  return body;
}

void handle_statistics(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  if (!call.request.query.empty()) {
    return responder.send_error(
        make_error(ErrorCode::kInvalidRequest, "this route takes no URL parameters"));
  }
  gateway.get_statistics_collector().gather_statistics(
      call.request.method == "DELETE",
      [responder = std::move(responder)](const ClusterQueryStatistics& statistics) mutable {
        responder.send_json(format_statistics(statistics));
      });
}

}  // namespace

void add_query_statistics_routes(Router& router, Gateway& gateway) {
  for (const char* method : {"GET", "DELETE"}) {
    router.add_route({method, "/v1/query-statistics", AccessRole::kAdmin,
                      bind_gateway(handle_statistics, gateway)});
  }
}

}  // namespace epochgraph
