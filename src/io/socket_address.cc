#include "io/socket_address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

namespace epochgraph {

Result<HostAndPort> parse_address(std::string_view address) {
  const std::size_t colon_index = address.rfind(':');
  if (colon_index != std::string_view::npos) {
    std::string_view host = address.substr(0, colon_index);
    const bool has_brackets = host.starts_with('[') && host.ends_with(']');
    if (has_brackets) host = host.substr(1, host.size() - 2);
    std::uint16_t port = 0;
    const char* end = address.data() + address.size();
    const auto [port_end, error] = std::from_chars(address.data() + colon_index + 1, end, port);
    if (error == std::errc() && port_end == end && !host.empty() &&
        (has_brackets || host.find(':') == std::string_view::npos)) {
      return HostAndPort{std::string(host), port};
    }
  }
  return make_error(ErrorCode::kInvalidRequest,
                    "address '{}' is not HOST:PORT with a port up to 65535", address);
}

std::string format_address(const HostAndPort& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

std::string format_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getnameinfo(address.get_pointer(), address.size, host.data(), host.size(), port.data(),
                  port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "unknown";
  }
  return format_address(HostAndPort{host.data(), static_cast<std::uint16_t>(atoi(port.data()))});
}

bool is_numeric_host(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

bool is_loopback_host(const std::string& host) {
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && is_numeric_host(host));
}

Result<std::vector<SocketAddress>> resolve_addresses(std::string_view address) {
  const Result<HostAndPort> parsed = parse_address(address);
  RETURN_IF_ERROR(parsed);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int error =
      getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(), &hints, &entries);
  if (error != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host '{}': {}", parsed->host,
                      gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  std::ranges::stable_partition(addresses, [](const SocketAddress& resolved) {
    return resolved.storage.ss_family == AF_INET;
  });
  return addresses;
}

Result<SocketAddress> resolve_address(std::string_view address) {
  const Result<std::vector<SocketAddress>> addresses = resolve_addresses(address);
  RETURN_IF_ERROR(addresses);
  return addresses->front();
}

}  // namespace epochgraph
