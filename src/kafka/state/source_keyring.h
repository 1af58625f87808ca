// The key material that encrypts the secret properties of sources.
#pragma once

#include <optional>
#include <string>

namespace epochgraph {

struct SourceKeyring {
  std::string cluster_secret;                   // Empty in a local cluster.
  std::optional<std::string> alternate_secret;  // Present during a rotation.
  // Without a cluster secret, a random one is created in this file when it is first needed. All
  // gateways then run on one host, and must have the same path.
  std::string local_secret_path;
};

}  // namespace epochgraph
