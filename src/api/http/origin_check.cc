#include "api/http/origin_check.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include "base/text.h"

namespace epochgraph {
namespace {

std::string convert_to_lower_case(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

// `authority` is HOST[:PORT]. Browsers resolve localhost and its subdomains without DNS.
bool is_independent_of_dns(std::string_view authority) {
  in6_addr address{};
  if (authority.starts_with('[')) {
    const std::string host(authority.substr(1, authority.find(']') - 1));
    return inet_pton(AF_INET6, host.c_str(), &address) == 1;
  }
  const std::string host = convert_to_lower_case(authority.substr(0, authority.find(':')));
  return host.empty() || host == "localhost" || host == "localhost." ||
         host.ends_with(".localhost") || inet_pton(AF_INET, host.c_str(), &address) == 1;
}

// Hand-written clients send a placeholder such as "Host: x". No public site has a name without a
// dot, and a browser that reaches such a name on a local network sends User-Agent.
bool is_placeholder_host(std::string_view host, const HttpRequest& request) {
  return host.find('.') == std::string_view::npos && !request.find_header("user-agent") &&
         !request.find_header("origin");
}

// A proxy may replace Host. A page cannot set Sec-Fetch-Site, and can send X-Forwarded-Host to
// another origin only after a preflight request, which no route answers.
bool is_own_origin(std::string_view origin, const HttpRequest& request) {
  if (const auto site = request.find_header("sec-fetch-site")) return *site == "same-origin";
  const std::size_t scheme_size = origin.find("://");
  if (scheme_size == std::string_view::npos) return false;
  const std::string authority = convert_to_lower_case(origin.substr(scheme_size + 3));
  const auto is_authority_in = [&](std::string_view header_name) {
    const std::optional<std::string_view> value = request.find_header(header_name);
    return value && convert_to_lower_case(value->substr(0, value->find(','))) == authority;
  };
  return is_authority_in("host") || is_authority_in("x-forwarded-host");
}

}  // namespace

Status check_host_and_origin(const HttpRequest& request) {
  // A load balancer's health check has an arbitrary Host, and its reply holds no data.
  if (request.path == "/readyz") return {};
  if (const auto host = request.find_header("host");
      host && !is_independent_of_dns(*host) && !is_placeholder_host(*host, request)) {
    return make_error(ErrorCode::kForbidden,
                      "the Host header is {}, but a gateway without tokens accepts only localhost "
                      "or an IP address; use one of those, or configure tokens",
                      quote_text(*host));
  }
  if (const auto origin = request.find_header("origin");
      origin && !is_own_origin(*origin, request)) {
    return make_error(ErrorCode::kForbidden,
                      "the Origin header is {}, but a gateway without tokens accepts no request "
                      "from a page of another origin",
                      quote_text(*origin));
  }
  return {};
}

}  // namespace epochgraph
