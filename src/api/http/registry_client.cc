#include "api/http/registry_client.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "api/http/http_client.h"
#include "io/socket_address.h"

namespace epochgraph {
namespace {

// Also a bound on how long a stopping node waits for each silent address of a registry.
constexpr Duration kRequestTimeout = 3s;
constexpr std::uint64_t kMaxResponseBytes = std::uint64_t{8} << 20;

// Tries each address of the registry's name, until one gives a response other than a server error.
// Otherwise returns the first server error, or the first failure.
Result<RegistryResponse> fetch_response(HttpEndpoint endpoint, const std::string& path) {
  // Each source has its own thread, which waits for a silent address only once.
  thread_local std::string last_working_address;
  Result<std::vector<SocketAddress>> addresses = resolve_addresses(endpoint.address);
  RETURN_IF_ERROR(addresses);
  std::ranges::stable_partition(*addresses, [](const SocketAddress& address) {
    return format_address(address) == last_working_address;
  });
  std::optional<Result<HttpResponse>> result;
  for (const SocketAddress& address : *addresses) {
    endpoint.resolved_address = format_address(address);
    Result<HttpResponse> response =
        HttpClient(endpoint).send_request("GET", path, "", kRequestTimeout);
    if (response && response->status < 500) {
      last_working_address = endpoint.resolved_address;
      result = std::move(response);
      break;
    }
    if (!result || (response && !*result)) result = std::move(response);
  }
  GRAPH_CHECK(result.has_value(), "{} was resolved to no address", endpoint.address);
  RETURN_IF_ERROR(*result);
  return RegistryResponse{static_cast<int>((*result)->status), std::move((*result)->body)};
}

}  // namespace

Result<RegistryClient> create_registry_client(const RegistryAccess& access) {
  if (!access.url.starts_with("http://") && !access.url.starts_with("https://"))
    return make_error(ErrorCode::kInvalidRequest,
                      "the registry's \"url\" must start with http:// or https://");
  Result<HttpEndpoint> endpoint = parse_endpoint(access.url, access.ca_path);
  if (!endpoint)
    return make_error(ErrorCode::kInvalidRequest, "\"schema_registry\": {}",
                      endpoint.get_error().message);
  endpoint->max_response_bytes = kMaxResponseBytes;
  if (!access.username.empty() || !access.password.empty()) {
    endpoint->authorization_scheme = "Basic";
    endpoint->token = absl::Base64Escape(access.username + ":" + access.password);
  }
  // Schemas change rarely, so no connection is kept.
  return RegistryClient([endpoint = *std::move(endpoint)](const std::string& path) {
    return fetch_response(endpoint, path);
  });
}

}  // namespace epochgraph
