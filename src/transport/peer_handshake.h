// The handshake that opens a connection between two servers. It performs no I/O.
//
// The initiator sends a hello. The acceptor answers with its hello and its proof, and the initiator
// ends with its proof. A hello holds the wire versions, the cluster id, both server ids and a
// nonce. A proof is a MAC of both hellos and the sender's side, keyed by the cluster secret.
// During a rotation, a proof with the alternate secret is accepted too.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "format/cluster_version.h"

namespace epochgraph {

// The cluster versions whose messages this build reads and writes. Two servers connect if their
// ranges overlap, and then use the messages of the catalog's version.
inline constexpr VersionRange kWireVersions{kThirdClusterVersion, kNewestClusterVersion};
inline constexpr std::size_t kMaxHandshakeMessageBytes = 1024;

struct ServerIdentity {
  ServerId server_id;
  std::string cluster_id;
  std::string cluster_secret;  // Empty on loopback.
  std::optional<std::string> alternate_secret;
  VersionRange wire_versions = kWireVersions;
  std::uint32_t worker_number = 0;  // From 1; 0 is the main loop.
};

class PeerHandshake {
 public:
  // `identity` outlives the handshake. `expected_peer` is set on the initiator only.
  PeerHandshake(const ServerIdentity& identity, std::optional<ServerId> expected_peer);

  // A failure names the cause. The output is still sent, so that the peer can name it too.
  Status handle_message(std::string_view message);
  std::vector<std::string> take_output() { return std::exchange(output_, {}); }

  bool is_complete() const { return is_complete_; }
  // Authenticated only once the handshake is complete.
  ServerId get_peer() const { return peer_; }
  std::uint32_t get_peer_worker_number() const { return peer_worker_number_; }

 private:
  Status handle_hello(std::string_view message);
  void send_hello();
  std::string compute_proof(std::string_view secret, bool is_from_initiator) const;
  bool is_peer_proof(std::string_view message, std::string_view secret) const;

  const ServerIdentity& identity_;
  const bool is_initiator_;
  ServerId peer_;
  std::uint32_t peer_worker_number_ = 0;
  std::string own_hello_;
  std::string peer_hello_;
  std::vector<std::string> output_;
  bool is_complete_ = false;
};

}  // namespace epochgraph
