#include "tests/simulation/gateway_apis.h"

#include <spdlog/spdlog.h>

#include "api/http/http_api.h"
#include "api/http/routes/source_routes.h"
#include "kafka/kafka_sources.h"

namespace epochgraph::simulation {
namespace {

struct PendingResponse final : ResponseSink {
  void complete_request(std::uint64_t /*request_index*/, const HttpResponse& head,
                        std::string_view body) override {
    response = {head.status, std::string(body)};
    if (const auto variable = condition.lock()) variable->notify_all();
  }

  std::optional<HttpResponse> response;
  std::weak_ptr<ConditionVariable> condition;
};

}  // namespace

ClientProcess::ClientProcess(Simulator& simulator, Task work)
    : loop_(simulator.scheduler, simulator.random, conditions_),
      thread_(runtime_.start_thread(
          [this, work = std::move(work)]() mutable { exit_status_ = catch_error(work); })) {}

Status ClientProcess::wait_for_exit(Duration timeout) const {
  for (; !exit_status_ && timeout > 0ms; timeout -= 10ms) get_thread_runtime().sleep_for(10ms);
  return exit_status_.value_or(make_error(ErrorCode::kCancelled, "the process is still running"));
}

class GatewayApis::GatewayRole {
 public:
  GatewayRole(ServerContext& context, Gateway& gateway, SimulatedTopic& topic,
              const SourceSettings& settings)
      : runtime_(context.loop),
        settings_(settings),
        sources_({.server_id = context.server_id,
                  .loop = context.loop,
                  .runtime = runtime_,
                  .create_client = make_client_factory(topic, context.server_id),
                  .gateway = gateway,
                  .memory = context.memory,
                  .settings = settings_,
                  .descriptors_per_consumer = 0}),
        api_(gateway, access_control_) {
    get_or_throw(sources_.supervisor.start());
    add_source_routes(api_.get_router(), sources_);
  }

  const std::vector<Route>& get_routes() { return api_.get_router().get_routes(); }

  HttpSession& get_session(std::uint64_t connection_id) {
    std::shared_ptr<HttpSession>& session = sessions_[connection_id];
    if (!session) session = api_.create_session();
    return *session;
  }

 private:
  SimulatedThreads runtime_;
  const SourceSettings settings_;
  AccessControl access_control_;
  KafkaSources sources_;
  HttpApi api_;
  std::map<std::uint64_t, std::shared_ptr<HttpSession>> sessions_;
};

class GatewayApis::Transport final : public HttpTransport {
 public:
  Transport(GatewayApis& apis, ServerId gateway) : apis_(apis), gateway_(gateway) {}

  Result<HttpResponse> send_request(std::string_view method, std::string_view target,
                                    std::string_view body, Duration timeout) override {
    const std::size_t path_size = std::min(target.find('?'), target.size());
    Result<HttpResponse> response = exchange_messages(
        {.method = std::string(method),
         .path = std::string(target.substr(0, path_size)),
         .query = std::string(target.substr(std::min(path_size + 1, target.size()))),
         .body = std::string(body)},
        timeout);
    spdlog::debug("simulation: {} {} on n{}: {}", method, target, gateway_,
                  response ? fmt::format("{} {}", response->status,
                                         response->status == 200 ? "" : response->body)
                           : response.get_error().message);
    if (!response) connection_id_ = ++apis_.connection_count_;
    get_thread_runtime().sleep_for(draw_latency());
    return response;
  }

 private:
  Duration draw_latency() {
    return apis_.simulator_.random.draw_duration(100us, apis_.connection_faults_.max_latency);
  }

  // The request arrives even if its client has given up or is killed.
  Result<HttpResponse> exchange_messages(HttpRequest request, Duration timeout) {
    if (!apis_.cluster_.is_running(gateway_))
      return make_error(ErrorCode::kUnavailable, "the connection was refused");
    Random& random = apis_.simulator_.random;
    const bool is_reset = random.draw_bool(apis_.connection_faults_.reset_probability);
    const auto pending = std::make_shared<PendingResponse>();
    auto handle_request = [&apis = apis_, id = gateway_, connection_id = connection_id_, pending,
                           request = std::move(request)](Gateway& gateway) mutable {
      request.start_time = request.arrival_time = gateway.get_loop().get_time();
      apis.roles_.at(id)->get_session(connection_id).handle_request(request, {pending, 0});
    };
    apis_.simulator_.scheduler.schedule_task(
        is_reset ? random.draw_duration(0ms, 1s) : draw_latency(),
        [&cluster = apis_.cluster_, id = gateway_, call = std::move(handle_request)]() mutable {
          cluster.call_gateway(id, std::move(call));
        });
    if (is_reset) return make_error(ErrorCode::kUnavailable, "the connection was reset");

    const std::shared_ptr condition = get_thread_runtime().create_condition_variable();
    pending->condition = condition;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    condition->wait_until(lock, [&] { return pending->response.has_value(); }, timeout);
    if (pending->response) return *pending->response;
    return make_error(ErrorCode::kDeadlineExceeded, "no response in {} ms", timeout / 1ms);
  }

  GatewayApis& apis_;
  const ServerId gateway_;
  std::uint64_t connection_id_ = ++apis_.connection_count_;
};

void GatewayApis::install_apis() {
  SourceSettings settings{.source_failover_timeout_ms = simulator_.random.draw_integer(500, 1000)};
  if (simulator_.random.draw_bool(0.3))
    settings.max_source_pending_bytes = simulator_.random.draw_integer(1, 4000);
  const auto add_role = [this, settings](ServerId id) {
    roles_[id] = &simulator_.get_server(id).add_role<GatewayRole>(*cluster_.find_gateway(id),
                                                                  topic_, settings);
  };
  std::ranges::for_each(cluster_.get_gateway_ids(), add_role);
  cluster_.set_gateway_start_handler(add_role);
}

ClientOptions GatewayApis::make_client_options() {
  ClientOptions options{.urls = {}, .create_transport = [this](const HttpEndpoint& endpoint) {
                          return std::make_unique<Transport>(
                              *this, ServerId(std::stoi(endpoint.address.substr(1))));
                        }};
  for (const ServerId id : cluster_.get_gateway_ids())
    options.urls.push_back(fmt::format("http://n{}:7474", id));
  std::swap(options.urls[0], simulator_.random.draw_element(options.urls));
  return options;
}

const std::vector<Route>& GatewayApis::get_routes() const {
  return roles_.begin()->second->get_routes();
}

void GatewayApis::start_faults() {
  Random& random = simulator_.random;
  connection_faults_ = {random.draw_duration(1ms, 60ms), random.draw_bool() ? 0.1 : 0};
}

}  // namespace epochgraph::simulation
