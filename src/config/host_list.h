// The host list of `config generate`. Each line is `HOST [FAILURE_DOMAIN [ROLE,ROLE...]]
// [site=SITE]`, and "#" starts a comment. By default a host is its own failure domain and may run
// every role.
#pragma once

#include <string>
#include <vector>

#include "config/cluster_layout.h"

namespace epochgraph {

Result<std::vector<HostDescriptor>> parse_host_list(const std::string& text);
// True for a DNS name or an IP address, without a port.
bool is_valid_host(const std::string& host);

}  // namespace epochgraph
