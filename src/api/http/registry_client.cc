#include "api/http/registry_client.h"

#include <absl/strings/escaping.h>

#include "api/http/http_client.h"

namespace epochgraph {
namespace {

// Also a bound on how long a stopping node waits for a silent registry.
constexpr Duration kRequestTimeout = 3s;
constexpr std::uint64_t kMaxResponseBytes = std::uint64_t{8} << 20;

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
  return RegistryClient(
      [endpoint = *std::move(endpoint)](const std::string& path) -> Result<RegistryResponse> {
        Result<HttpResponse> response =
            HttpClient(endpoint).send_request("GET", path, "", kRequestTimeout);
        RETURN_IF_ERROR(response);
        return RegistryResponse{static_cast<int>(response->status), std::move(response->body)};
      });
}

}  // namespace epochgraph
