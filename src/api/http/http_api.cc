#include "api/http/http_api.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "api/http/origin_check.h"
#include "api/http/routes/clock_routes.h"
#include "api/http/routes/load_routes.h"
#include "api/http/routes/route_forwarding.h"
#include "gateway/query/session.h"

namespace epochgraph {
namespace {

std::string_view find_bearer_token(const HttpRequest& request) {
  constexpr std::string_view kScheme = "Bearer ";
  std::string_view value = request.find_header("authorization").value_or("");
  const std::string_view scheme = value.substr(0, kScheme.size());
  if (!absl::EqualsIgnoreCase({scheme.data(), scheme.size()}, "Bearer ")) return {};
  value.remove_prefix(std::min(value.size(), value.find_first_not_of(' ', kScheme.size())));
  return value;
}

// A small request can have a large reply here, so a connection runs one of these at a time.
bool has_large_reply(const Route& route) {
  return route.method == "GET" || route.pattern.starts_with("/v1/backup/");
}

class ApiSession final : public HttpSession {
 public:
  ApiSession(const Router& router, const AccessControl& access_control)
      : router_(router), access_control_(access_control) {
    session_->require_synchronization();
  }
  ~ApiSession() override { QueryFrontend::close_session(*session_); }

  Status check_headers(const HttpRequest& request) override {
    if (!access_control_.is_enabled()) return check_host_and_origin(request);
    const Result<const Route*> route = router_.find_route(request);
    // Without a valid token, a client cannot tell which routes exist.
    const std::optional<AccessRole> role = route ? (*route)->required_role : AccessRole::kAny;
    const Status status =
        role ? access_control_.authorize_token(find_bearer_token(request), *role, authorization_)
             : Status();
    has_valid_token_ = role && status;
    return status;
  }

  bool is_authenticated() const override {
    return has_valid_token_ || !access_control_.is_enabled();
  }

  void handle_request(HttpRequest& request, HttpResponder responder) override {
    const Result<const Route*> route = router_.find_route(request);
    if (!route) return responder.send_error(route.get_error());
    // The token may have been revoked while the body arrived.
    if (const std::optional<AccessRole> role = (*route)->required_role) {
      const Status status =
          access_control_.authorize_token(find_bearer_token(request), *role, authorization_);
      if (!status) return responder.send_error(status.get_error());
    }
    Result<std::vector<std::string>> parameters = Router::extract_parameters(**route, request.path);
    if (!parameters) return responder.send_error(parameters.get_error());
    is_served_locally_ = !(*route)->is_forwarded;
    if (has_large_reply(**route)) responder.pause_until_response();
    const auto authorize_role = [&](AccessRole role) {
      return access_control_.authorize_token(find_bearer_token(request), role);
    };
    RouteCall call{request, *std::move(parameters), session_, false, authorize_role};
    call.is_admin =
        ((*route)->pattern.starts_with("/v1/sources") || (*route)->pattern == "/v1/status") &&
        authorize_role(AccessRole::kAdmin);
    (*route)->handler(call, std::move(responder));
  }

  bool is_served_locally() const override { return is_served_locally_; }
  bool can_reconnect() const override { return session_->is_at_closed_epoch(); }
  std::uint64_t export_state() const override { return session_->get_min_epoch().value; }
  void import_state(std::uint64_t state) override {
    if (state != 0) session_->require_epoch(Epoch(state));
    is_served_locally_ = true;
  }

 private:
  const Router& router_;
  const AccessControl& access_control_;
  const SessionPtr session_ = QueryFrontend::create_session();
  CachedAuthorization authorization_;
  bool is_served_locally_ = false;
  bool has_valid_token_ = false;
};

}  // namespace

HttpApi::HttpApi(QueryFrontend& frontend, const HttpApi& main_api)
    : access_control_(main_api.access_control_), loop_(frontend.get_loop()) {
  buffer_usage_.unparsed_bytes.share_total_with(main_api.buffer_usage_.unparsed_bytes);
  buffer_usage_.unencoded_bytes.share_total_with(main_api.buffer_usage_.unencoded_bytes);
  add_query_routes(router_, frontend, buffer_usage_);
  add_forwarded_routes(router_, loop_, main_api.router_, main_api.loop_);
}

HttpApi::HttpApi(Gateway& gateway, const AccessControl& access_control)
    : access_control_(access_control), loop_(gateway.get_loop()) {
  add_query_routes(router_, gateway.get_frontend(), buffer_usage_);
  add_running_query_routes(router_, gateway);
  add_query_set_routes(router_, gateway);
  add_query_statistics_routes(router_, gateway);
  add_stream_routes(router_, gateway);
  add_schema_routes(router_, gateway);
  add_clock_routes(router_, gateway);
  add_status_routes(router_, gateway);
  add_node_routes(router_, gateway);
  add_backup_routes(router_, gateway);
  add_load_routes(router_, gateway);
  add_console_routes(router_);
}

std::shared_ptr<HttpSession> HttpApi::create_session() {
  return std::make_shared<ApiSession>(router_, access_control_);
}

}  // namespace epochgraph
