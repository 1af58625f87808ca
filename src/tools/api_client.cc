#include "tools/api_client.h"

#include <absl/strings/ascii.h>

#include <CLI/CLI.hpp>

#include "base/text.h"
#include "io/input_file.h"
#include "io/thread_runtime.h"
#include "tools/json_document.h"
#include "tools/usage_error.h"

namespace epochgraph {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;
// Shared by the other URLs after one has used the timeout, as a gateway that is cut off does.
constexpr Duration kFailoverGracePeriod = 1s;
// A proxy may buffer a body of this size, and hide the progress of a slow link behind it.
constexpr std::size_t kMinSlowUploadBytes = 64 << 10;

std::string load_token(const ClientOptions& options) {
  std::string token;
  if (!options.token_file.empty()) {
    token = read_text_file(options.token_file);
  } else if (const char* variable = std::getenv("EPOCHGRAPH_TOKEN")) {
    token = variable;
  }
  absl::StripAsciiWhitespace(&token);
  if (!std::ranges::all_of(token, absl::ascii_isgraph)) {
    throw_error(ErrorCode::kInvalidRequest, "the token must be one word of printable ASCII");
  }
  return token;
}

// A token travels in clear text only to an explicit http URL, and only if no option implies TLS.
std::string complete_url(const std::string& url, bool has_ca_file, bool has_token) {
  if (url.find("://") == std::string::npos) {
    return (has_ca_file || has_token ? "https://" : "http://") + url;
  }
  if (url.starts_with("http://") && has_ca_file && has_token) {
    throw_error(ErrorCode::kInvalidRequest,
                "--url starts with http://, which would send the token in clear text although a CA "
                "file is given; use https://, or omit --ca-file and $EPOCHGRAPH_CA_FILE");
  }
  return url;
}

Error decode_error(const HttpResponse& response) {
  try {
    const JsonDocument document(response.body);
    const simdjson::dom::object fields = document["error"].get_object().value();
    const std::string name = get_text(fields["code"]);
    Error error{ErrorCode::kInternal, fmt::format("{}: {}", name, get_text(fields["message"]))};
    for (int number = 0; number <= static_cast<int>(ErrorCode::kDeadlineExceeded); ++number) {
      const auto code = static_cast<ErrorCode>(number);
      if (get_error_name(code) == name && get_http_status(code) == response.status)
        error.code = code;
    }
    for (const auto [key, value] : fields) {
      if (value.is_int64()) error.fields.push_back({std::string(key), value.get_int64().value()});
    }
    return error;
  } catch (const simdjson::simdjson_error&) {
    // A proxy or another server answered.
    return make_error(response.status >= 502 ? ErrorCode::kUnavailable : ErrorCode::kInternal,
                      "HTTP status {} with the body {}", response.status,
                      quote_text(response.body));
  }
}

}  // namespace

void add_client_options(CLI::App& command, ClientOptions& options) {
  command
      .add_option("--url", options.urls,
                  "A gateway, or several separated by commas (default http://127.0.0.1:7474)")
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->envname("EPOCHGRAPH_URL");
  command
      .add_option("--token-file", options.token_file,
                  "File with the access token (default: $EPOCHGRAPH_TOKEN)")
      ->type_name("FILE");
  command.add_option("--ca-file", options.ca_file, "Certificate authority of an https URL")
      ->type_name("FILE")
      ->envname("EPOCHGRAPH_CA_FILE");
}

ApiClient::ApiClient(const ClientOptions& options, std::size_t first_url_index) {
  const std::string token = load_token(options);
  std::size_t tls_url_count = 0;
  for (const std::string& url : options.urls) {
    // Without the scheme https, only the syntax is checked.
    const std::string plain_url =
        url.starts_with("https://") ? url.substr(url.find("//") + 2) : url;
    parse_arguments([&] { get_or_throw(parse_endpoint(plain_url, "")); });
    HttpEndpoint endpoint = get_or_throw(parse_endpoint(
        complete_url(url, !options.ca_file.empty(), !token.empty()), options.ca_file));
    tls_url_count += endpoint.tls ? 1 : 0;
    endpoint.token = token;
    clients_.push_back(options.create_transport(std::move(endpoint)));
  }
  if (clients_.empty()) throw UsageError("--url is empty");
  if (!token.empty() && tls_url_count > 0 && tls_url_count < clients_.size()) {
    throw_error(
        ErrorCode::kInvalidRequest,
        "--url mixes https:// and http://, so a failover would send the token in clear text");
  }
  client_index_ = first_url_index % clients_.size();
}

Result<std::string> ApiClient::send_request(const ApiRequest& request) {
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    Result<HttpResponse> response = clients_[client_index_]->send_request(
        request.method, request.target, request.body, request.timeout);
    if (response) {
      has_received_response_ = true;
      if (response->status / 100 == 2) return std::move(response->body);
      return decode_error(*response);
    }
    select_next_url();
    if (attempt_count == clients_.size()) return add_url_hint(response.get_error());
  }
}

Result<std::string> ApiClient::send_with_failover(const ApiRequest& request) {
  return send_with_failover([&](Duration) { return request; }, request.timeout);
}

Result<std::string> ApiClient::send_with_failover(
    const std::function<ApiRequest(Duration)>& make_request, Duration server_timeout) {
  const Duration min_timeout = std::min<Duration>(
      server_timeout, kFailoverGracePeriod / std::max<std::int64_t>(std::ssize(clients_) - 1, 1));
  Duration remaining_timeout = server_timeout;
  std::optional<Error> server_error;
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    const ApiRequest request = make_request(std::max(remaining_timeout, min_timeout));
    const auto start_time = get_thread_runtime().get_time();
    Result<HttpResponse> response = clients_[client_index_]->send_request(
        request.method, request.target, request.body, request.timeout);
    if (response) {
      has_received_response_ = true;
      if (response->status / 100 == 2) return std::move(response->body);
      const Error error = decode_error(*response);
      // The earlier error explains a timeout that it has shortened.
      if (error.code == ErrorCode::kDeadlineExceeded) {
        return server_error && remaining_timeout < server_timeout / 2 ? *server_error : error;
      }
      if (response->status < 500 || !is_retryable(error.code)) return error;
      server_error = error;
      remaining_timeout -=
          std::chrono::duration_cast<Duration>(get_thread_runtime().get_time() - start_time);
    }
    select_next_url();
    if (attempt_count < clients_.size()) continue;
    return server_error ? *server_error : add_url_hint(response.get_error());
  }
}

Error ApiClient::add_url_hint(Error error) const {
  if (!has_received_response_) error.message += "; --url must name a running gateway's HTTP port";
  return error;
}

Result<std::string> ApiClient::send_with_retries(const ApiRequest& request,
                                                 Duration retry_duration) {
  const auto deadline = get_thread_runtime().get_time() + retry_duration;
  ApiRequest attempt = request;
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const auto start_time = get_thread_runtime().get_time();
    Result<std::string> body = send_request(attempt);
    if (!body && request.is_divisible && find_error_field(body.get_error(), "charged_bytes"))
      return make_error(ErrorCode::kRequestTooLarge, "{}", body.get_error().message);
    const bool may_be_slow_upload = request.body.size() >= kMinSlowUploadBytes &&
                                    get_thread_runtime().get_time() - start_time >= attempt.timeout;
    if (may_be_slow_upload) attempt.timeout *= 4;
    // A server that has never answered is probably a wrong URL. A gap needs the missing events.
    if (body || (!has_received_response_ && !may_be_slow_upload) ||
        !is_retryable(body.get_error().code) || body.get_error().code == ErrorCode::kSequenceGap ||
        get_thread_runtime().get_time() + delay > deadline) {
      return body;
    }
    if (body.get_error().code != ErrorCode::kThrottled) select_next_url();
    get_thread_runtime().sleep_for(delay);
  }
}

std::optional<std::int64_t> find_error_field(const Error& error, std::string_view name) {
  for (const ErrorField& field : error.fields) {
    if (field.name == name) return field.value;
  }
  return std::nullopt;
}

}  // namespace epochgraph
