// GET /v1/status, /readyz and /metrics.
#include "api/http/routes/load_routes.h"
#include "api/http/routes/prometheus_text.h"
#include "api/http/routes/routes.h"
#include "base/json_writer.h"
#include "gateway/load/load_coordinator.h"

namespace epochgraph {
namespace {

void write_text_or_null(JsonWriter& writer, std::string_view key, std::string_view text) {
  writer.write_key(key);
  text.empty() ? writer.write_null() : writer.write_string(text);
}

void write_element(JsonWriter& writer, const std::string& text) { writer.write_string(text); }
void write_element(JsonWriter& writer, const ReplicaSummary& replica);
void write_element(JsonWriter& writer, const PartitionSummary& partition);
void write_element(JsonWriter& writer, const SequencerSummary& sequencer);
void write_element(JsonWriter& writer, const StreamSummary& stream);
void write_element(JsonWriter& writer, const NodeSummary& node);

template <typename Element>
void write_list(JsonWriter& writer, std::string_view key, const std::vector<Element>& elements) {
  writer.write_key(key).begin_array();
  for (const Element& element : elements) write_element(writer, element);
  writer.end_array();
}

void write_element(JsonWriter& writer, const ReplicaSummary& replica) {
  writer.begin_object().write_key("node").write_string(replica.node);
  writer.write_key("applied_epoch").write_unsigned(replica.applied_epoch.value);
  writer.write_key("durable_epoch").write_unsigned(replica.durable_epoch.value);
  writer.write_key("state").write_string(replica.state);
  if (replica.is_learner) writer.write_key("learner").write_bool(true);
  writer.end_object();
}

void write_element(JsonWriter& writer, const PartitionSummary& partition) {
  writer.begin_object().write_key("id").write_unsigned(partition.id.value);
  write_list(writer, "replicas", partition.replicas);
  writer.end_object();
}

void write_element(JsonWriter& writer, const SequencerSummary& sequencer) {
  writer.begin_object().write_key("node").write_string(sequencer.node);
  writer.write_key("clock_skew_ms").write_integer(sequencer.clock_skew_ms);
  writer.write_key("recent_clock_step_ms").write_integer(sequencer.recent_clock_step_ms);
  writer.write_key("state").write_string(sequencer.state).end_object();
}

void write_element(JsonWriter& writer, const StreamSummary& stream) {
  writer.begin_object().write_key("name").write_string(stream.name);
  writer.write_key("accepted_seq").write_unsigned(stream.accepted_seq);
  writer.write_key("acknowledged_seq").write_unsigned(stream.acknowledged_seq);
  writer.write_key("lag_events").write_unsigned(stream.accepted_seq - stream.acknowledged_seq);
  writer.write_key("lag_ms").write_integer(stream.lag_ms);
  writer.write_key("idle_ms").write_integer(stream.idle_ms);
  write_text_or_null(writer, "last_error", stream.last_error);
  writer.end_object();
}

void write_element(JsonWriter& writer, const NodeSummary& node) {
  writer.begin_object().write_key("id").write_string(node.node);
  write_list(writer, "roles", node.roles);
  writer.write_key("state").write_string(node.state);
  write_text_or_null(writer, "version", node.version);
  writer.end_object();
}

std::string format_summary(const ClusterSummary& summary, const LoadStatus& load) {
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("healthy").write_bool(summary.problems.empty());
  write_list(writer, "problems", summary.problems);
  writer.write_key("closed_epoch").write_unsigned(summary.closed_epoch.value);
  writer.write_key("committed_epoch").write_unsigned(summary.committed_epoch.value);
  writer.write_key("oldest_readable_epoch").write_unsigned(summary.oldest_readable_epoch.value);
  writer.write_key("age_ms");
  summary.age_ms ? writer.write_integer(*summary.age_ms) : writer.write_null();
  write_text_or_null(writer, "leader", summary.leader);
  writer.write_key("blocking_partition");
  summary.blocking_partition ? writer.write_unsigned(summary.blocking_partition->value)
                             : writer.write_null();
  write_text_or_null(writer, "throttle_reason", summary.throttle_reason);
  writer.write_key("cluster_version").write_unsigned(summary.cluster_version);
  write_load_status(writer.write_key("load"), load);
  write_list(writer, "sequencers", summary.sequencers);
  write_list(writer, "partitions", summary.partitions);
  writer.write_key("stream_count").write_unsigned(summary.stream_count);
  write_list(writer, "streams", summary.streams);
  write_list(writer, "nodes", summary.nodes);
  writer.end_object();
  return body;
}

void handle_get_status(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<UrlParameters> parameters =
      UrlParameters::parse_request(call.request, {"stream_prefix"});
  if (!parameters) return responder.send_error(parameters.get_error());
  gateway.fetch_status(
      [&gateway, responder = std::move(responder),
       is_admin = call.is_admin](ClusterSummary summary) mutable {
        // After its time and code, an error may quote the values of a refused event.
        for (StreamSummary& stream : summary.streams) {
          if (!is_admin)
            stream.last_error = stream.last_error.substr(0, stream.last_error.find(": "));
        }
        gateway.get_loads().fetch_known_status(
            [summary = std::move(summary),
             responder = std::move(responder)](const Result<LoadStatus>& load) mutable {
              summary.problems.insert(summary.problems.end(), load->problems.begin(),
                                      load->problems.end());
              responder.send_json(format_summary(summary, *load));
            });
      },
      std::string(parameters->get_text("stream_prefix", "")));
}

void handle_get_readiness(Gateway& gateway, RouteCall& /*call*/, HttpResponder responder) {
  const Status readiness = gateway.check_readiness();
  if (!readiness) return responder.send_error(readiness.get_error());
  responder.send_json(R"({"ready":true})");
}

// Concurrent requests of one scope share one collection and one formatted body.
class MetricsHandler {
 public:
  explicit MetricsHandler(Gateway& gateway) : gateway_(gateway) {}

  void handle_request(RouteCall& call, HttpResponder responder) {
    const Result<UrlParameters> parameters = UrlParameters::parse_request(call.request, {"scope"});
    if (!parameters) return responder.send_error(parameters.get_error());
    const std::string_view scope = parameters->get_text("scope", "cluster");
    if (scope != "cluster" && scope != "local") {
      return responder.send_error(make_error(
          ErrorCode::kInvalidRequest, R"(scope must be "cluster" or "local", not {:?})", scope));
    }
    Responders& responders = scope == "local" ? local_responders_ : cluster_responders_;
    responders.push_back(std::move(responder));
    if (responders.size() > 1) return;
    gateway_.fetch_metrics(scope == "local", [this, &responders](MetricSamples samples) {
      send_metrics(std::move(samples), responders);
    });
  }

 private:
  using Responders = std::vector<HttpResponder>;

  void send_metrics(MetricSamples samples, Responders& responders) {
    const auto response =
        std::make_shared<HttpResponse>(HttpResponse{.content_type = kPrometheusContentType});
    gateway_.get_loop().run_on_worker(
        WorkerQueue::kCompute,
        // The exchange frees the samples on the worker too.
        [response, samples = std::move(samples)]() mutable {
          response->body = format_prometheus_text(std::exchange(samples, {}));
        },
        [response, &responders] {
          for (HttpResponder& responder : std::exchange(responders, Responders()))
            responder.send_response(*response);
        });
  }

  Gateway& gateway_;
  Responders local_responders_;
  Responders cluster_responders_;
};

}  // namespace

void add_status_routes(Router& router, Gateway& gateway) {
  router.add_route(
      {"GET", "/v1/status", AccessRole::kAny, bind_gateway(handle_get_status, gateway)});
  router.add_route({"GET", "/readyz", std::nullopt, bind_gateway(handle_get_readiness, gateway)});
  router.add_route({"GET", "/metrics", AccessRole::kAny,
                    [handler = std::make_unique<MetricsHandler>(gateway)](RouteCall& call,
                                                                          HttpResponder responder) {
                      handler->handle_request(call, std::move(responder));
                    }});
}

}  // namespace epochgraph
