// A blocking HTTP/1.1 client with one persistent connection.
// Threads: one at a time. Use one client per thread for concurrent requests.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "api/http/http_message.h"
#include "io/tls.h"

namespace epochgraph {

struct HttpEndpoint {
  std::string address;      // host:port
  std::string path_prefix;  // Without a trailing slash.
  TlsContextPtr tls;        // Null for http://.
  std::string token;        // Sent under `authorization_scheme` unless empty.
  std::string authorization_scheme = "Bearer";
  std::uint64_t max_response_bytes = UINT64_MAX;
  std::string resolved_address;  // If not empty, the one of `address` to connect to.
};

// Parses [http[s]://]HOST[:PORT][/PREFIX]. For https, an empty `ca_path` uses the system's store.
Result<HttpEndpoint> parse_endpoint(std::string_view url, const std::string& ca_path = {});

// The simulation implements the same interface.
class HttpTransport {
 public:
  virtual ~HttpTransport() = default;

  // Returns a response of any status, without its headers. A transport failure is kUnavailable, a
  // timeout kDeadlineExceeded and an untrusted certificate kUnauthenticated.
  virtual Result<HttpResponse> send_request(std::string_view method, std::string_view target,
                                            std::string_view body, Duration timeout) = 0;
};

class HttpClient final : public HttpTransport {
 public:
  explicit HttpClient(HttpEndpoint endpoint);
  ~HttpClient() override;

  Result<HttpResponse> send_request(std::string_view method, std::string_view target,
                                    std::string_view body, Duration timeout) override;
  // `head` is the request line and all headers, with the empty line that ends them.
  Result<HttpResponse> send_message(std::string_view head, std::string_view body, Duration timeout);
  // Of the last response. Valid until the next request.
  std::optional<std::string_view> find_response_header(std::string_view name) const;

 private:
  class Connection;

  HttpEndpoint endpoint_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace epochgraph
