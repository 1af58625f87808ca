// The command-line tools' client of the HTTP API: credentials, error decoding, retries, failover.
// Threads: one at a time.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "api/http/http_client.h"

namespace CLI {
class App;
}

namespace epochgraph {

struct ClientOptions {
  std::vector<std::string> urls{"http://127.0.0.1:7474"};
  std::string token_file;  // If empty, the token is $EPOCHGRAPH_TOKEN.
  std::string ca_file;
  std::function<std::unique_ptr<HttpTransport>(HttpEndpoint)> create_transport =
      [](HttpEndpoint endpoint) { return std::make_unique<HttpClient>(std::move(endpoint)); };
};

// Adds --url, --token-file and --ca-file.
void add_client_options(CLI::App& command, ClientOptions& options);

struct ApiRequest {
  std::string_view method;
  std::string target;
  std::string_view body;
  // Of one attempt, while no bytes are transferred; longer than the server's timeout.
  Duration timeout = 15s;
  // If set, send_with_retries fails with kRequestTooLarge when the request is throttled for its own
  // cost, so that the caller sends it in parts.
  bool is_divisible = false;
};

class ApiClient {
 public:
  // Throws an ErrorException if a URL or a credential file is invalid. Concurrent clients pass
  // different values of `first_url_index` to spread over the gateways.
  explicit ApiClient(const ClientOptions& options, std::size_t first_url_index = 0);

  // Returns the body of a 2xx response. A server's error keeps its code and integer fields, and its
  // message is prefixed with the code's name. If a URL is unreachable, the others are tried once.
  Result<std::string> send_request(const ApiRequest& request);
  // For idempotent requests: also tries the other URLs once after a retryable server error other
  // than a timeout.
  Result<std::string> send_with_failover(const ApiRequest& request);
  // The attempts share `server_timeout`, and at most one more second. `make_request` receives the
  // server's timeout for one attempt.
  Result<std::string> send_with_failover(const std::function<ApiRequest(Duration)>& make_request,
                                         Duration server_timeout);
  // For idempotent requests: repeats after retryable failures, for up to `retry_duration`, unless
  // no server has ever answered this client.
  Result<std::string> send_with_retries(const ApiRequest& request, Duration retry_duration);
  // For a caller that repeats several requests as a whole after a failure.
  void select_next_url() { client_index_ = (client_index_ + 1) % clients_.size(); }
  // Another client has had an answer from the same URLs, so this one retries from the start.
  void mark_urls_as_verified() { has_received_response_ = true; }

 private:
  Error add_url_hint(Error error) const;

  std::vector<std::unique_ptr<HttpTransport>> clients_;
  std::size_t client_index_;
  bool has_received_response_ = false;
};

// The value of an error's extra field, such as "line".
std::optional<std::int64_t> find_error_field(const Error& error, std::string_view name);

}  // namespace epochgraph
