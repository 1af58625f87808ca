#include "rpc/server_descriptor.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/text.h"
#include "io/socket_address.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::size_t kMaxIdBytes = 64;
constexpr std::size_t kMaxTextBytes = 300;

}  // namespace

std::vector<std::string> get_role_names(const ServerDescriptor& server) {
  std::vector<std::string> names;
  if (server.is_sequencer) names.emplace_back("sequencer");
  if (server.is_gateway) names.emplace_back("gateway");
  if (server.is_storage) names.emplace_back("storage");
  return names;
}

void write_server_fields(JsonWriter& writer, const ServerDescriptor& server) {
  writer.write_key("number").write_unsigned(server.id.value).write_key("roles").begin_array();
  for (const std::string& role : get_role_names(server)) writer.write_string(role);
  writer.end_array().write_key("address").write_string(server.address);
  if (!server.http_address.empty()) writer.write_key("http").write_string(server.http_address);
  if (!server.bolt_address.empty()) writer.write_key("bolt").write_string(server.bolt_address);
  writer.write_key("failure_domain").write_string(server.failure_domain);
  if (!server.site.empty()) writer.write_key("site").write_string(server.site);
}

Status assign_role(ServerDescriptor& server, std::string_view role_name) {
  if (role_name == "sequencer") {
    server.is_sequencer = true;
  } else if (role_name == "gateway") {
    server.is_gateway = true;
  } else if (role_name == "storage") {
    server.is_storage = true;
  } else {
    return make_error(kInvalid, "role {} is not sequencer, gateway or storage",
                      quote_text(role_name));
  }
  return {};
}

Status validate_id(std::string_view description, std::string_view id) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (id.empty() || id.size() > kMaxIdBytes || id[0] == '.' ||
      !std::ranges::all_of(id, is_allowed)) {
    return make_error(kInvalid, "{} {} must be 1 to {} letters, digits, '-', '_' or '.'",
                      description, quote_text(id), kMaxIdBytes);
  }
  return {};
}

Status validate_server(const ServerDescriptor& server) {
  RETURN_IF_ERROR(validate_id("node id", server.name));
  if (!server.site.empty()) RETURN_IF_ERROR(validate_id("site", server.site));
  if (!server.is_sequencer && !server.is_gateway && !server.is_storage) {
    return make_error(kInvalid, "node {} has no role", server.name);
  }
  if (server.is_gateway == server.http_address.empty() ||
      (!server.is_gateway && !server.bolt_address.empty())) {
    return make_error(
        kInvalid, "node {}: a gateway needs `http`, and other nodes take neither `http` nor `bolt`",
        server.name);
  }
  if (std::max({server.address.size(), server.http_address.size(), server.bolt_address.size(),
                server.failure_domain.size()}) > kMaxTextBytes) {
    return make_error(kInvalid, "node {}: an address or failure domain has at most {} bytes",
                      server.name, kMaxTextBytes);
  }
  for (const std::string* address : {&server.address, &server.http_address, &server.bolt_address}) {
    if (address->empty() && address != &server.address) continue;
    const Result<HostAndPort> parsed = parse_address(*address);
    RETURN_IF_ERROR(parsed);
    if (parsed->port == 0) {
      return make_error(kInvalid, "node {}: the port of {} must not be 0", server.name, *address);
    }
  }
  return {};
}

}  // namespace epochgraph
