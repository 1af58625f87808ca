// The secrets and TLS contexts of a running node, loaded from the files of its SecurityConfig.
// Threads: any. The token file is reread on a thread of its own, which no stalled data disk delays.
#pragma once

#include <optional>
#include <string>
#include <thread>

#include "config/cluster_config.h"
#include "io/event_loop.h"
#include "io/tls.h"
#include "transport/access_control.h"

namespace epochgraph {

class NodeCredentials {
 public:
  // Throws an ErrorException if a file is missing or invalid. A gateway rereads the token file
  // every second, once `loop` runs. Other nodes read only the cluster secret.
  NodeCredentials(EventLoop& loop, const SecurityConfig& security, const std::string& config_path,
                  bool is_gateway);
  NodeCredentials(const NodeCredentials&) = delete;
  NodeCredentials& operator=(const NodeCredentials&) = delete;

  const std::string& get_cluster_secret() const { return cluster_secret_; }
  // Accepted from peers during a rotation.
  const std::optional<std::string>& get_alternate_secret() const { return alternate_secret_; }
  // Both are null for plain text.
  const TlsContextPtr& get_peer_tls() const { return peer_tls_; }
  const TlsContextPtr& get_client_tls() const { return client_tls_; }
  const AccessControl& get_access_control() const { return access_control_; }

 private:
  void reload_tokens_until(const std::stop_token& stop_token);
  Status load_tokens(const std::string& contents);

  std::string cluster_secret_;
  std::optional<std::string> alternate_secret_;
  TlsContextPtr peer_tls_;
  TlsContextPtr client_tls_;
  AccessControl access_control_;
  std::string token_path_;
  std::optional<std::string> token_file_contents_;  // As last loaded.
  std::jthread reload_thread_;
};

// Resolves `path`, from the configuration file at `config_path`, against that file's directory.
std::string resolve_config_path(const std::string& config_path, const std::string& path);

}  // namespace epochgraph
