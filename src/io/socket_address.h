// The text form "host:port" and its resolution. An IPv6 host is written in brackets.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochgraph {

struct HostAndPort {
  std::string host;  // Without brackets.
  std::uint16_t port = 0;
};

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(sockaddr_storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

Result<HostAndPort> parse_address(std::string_view address);
std::string format_address(const HostAndPort& address);
std::string format_address(const SocketAddress& address);

bool is_numeric_host(const std::string& host);
// True for 127.0.0.0/8, ::1 and "localhost". No other name is trusted to stay on loopback.
bool is_loopback_host(const std::string& host);

// Blocks unless the host is numeric. Prefers IPv4 if the name has both kinds of address.
Result<SocketAddress> resolve_address(std::string_view address);
// All addresses, with that of resolve_address first.
Result<std::vector<SocketAddress>> resolve_addresses(std::string_view address);

}  // namespace epochgraph
