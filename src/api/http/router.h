// The table of HTTP routes. Each group of routes is registered from a file of its own.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/http/http_server.h"
#include "gateway/deadline.h"
#include "gateway/query/query_types.h"
#include "transport/access_control.h"

namespace epochgraph {

// Valid only during the call of a RouteHandler.
struct RouteCall {
  HttpRequest& request;
  // The decoded path segments that matched each "*" of the pattern.
  std::vector<std::string> path_parameters;
  const SessionPtr& session;  // Null in a forwarded call.
  bool is_admin = false;      // Set only for the status and sources. True without tokens.
  // Checks the request's token for a further role. Absent in a forwarded call.
  std::optional<absl::FunctionRef<Status(AccessRole)>> authorize_role;
};

using RouteHandler = absl::AnyInvocable<void(RouteCall& call, HttpResponder responder) const>;

struct Route {
  std::string method;
  // A path in which "*" matches one non-empty segment, as in "/v1/streams/*/events".
  std::string pattern;
  // Absent for a route that needs no token.
  std::optional<AccessRole> required_role;
  RouteHandler handler;
  bool is_forwarded = false;  // The handler runs on the main loop.
};

class Router {
 public:
  // Earlier routes are tried first.
  void add_route(Route route) { routes_.push_back(std::move(route)); }
  const std::vector<Route>& get_routes() const { return routes_; }

  // Fails with kNotFound.
  Result<const Route*> find_route(const HttpRequest& request) const;
  // `route` is the result of find_route for `path`. Fails with kInvalidRequest.
  static Result<std::vector<std::string>> extract_parameters(const Route& route,
                                                             std::string_view path);

 private:
  std::vector<Route> routes_;
};

// The parameters of a request's query string. A misspelled one is an error, never ignored.
class UrlParameters {
 public:
  // Fails with kInvalidRequest on a name that is repeated or not in `allowed_names`.
  static Result<UrlParameters> parse_request(const HttpRequest& request,
                                             std::initializer_list<std::string_view> allowed_names);

  std::string_view get_text(std::string_view name, std::string_view default_text) const;
  // The parameter "timeout_ms", or `default_timeout`.
  Result<Duration> get_timeout(Duration default_timeout) const;

 private:
  std::map<std::string, std::string, std::less<>> values_;
};

inline constexpr Duration kDefaultWriteTimeout = 10s;
// Long enough for a change of leader.
inline constexpr Duration kDefaultLookupTimeout = 3s;

// For a route whose only parameter is "timeout_ms".
Result<Duration> parse_timeout_parameter(const HttpRequest& request, Duration default_timeout);

}  // namespace epochgraph
