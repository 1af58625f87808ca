#include "transport/peer_handshake.h"

#include <sodium.h>

#include "base/bytes.h"
#include "base/codec.h"

namespace epochgraph {
namespace {

constexpr std::string_view kMagic = "epochgraph";

// The same in every version, except that version 1 ends after `nonce`.
struct Hello {
  std::string_view magic;
  ClusterVersion newest_version = 0;
  std::string_view cluster_id;
  ServerId sender;
  ServerId receiver;
  std::string_view nonce;
  ClusterVersion oldest_version = 0;
  std::uint32_t worker_number = 0;
};

}  // namespace

PeerHandshake::PeerHandshake(const ServerIdentity& identity, std::optional<ServerId> expected_peer)
    : identity_(identity),
      is_initiator_(expected_peer.has_value()),
      peer_(expected_peer.value_or(ServerId())) {
  if (is_initiator_) send_hello();
}

Status PeerHandshake::handle_message(std::string_view message) {
  if (peer_hello_.empty()) return handle_hello(message);
  // The initiator sends its proof first, so that the acceptor can report a wrong secret as well.
  if (is_initiator_) output_.push_back(compute_proof(identity_.cluster_secret, true));
  const std::optional<std::string>& alternate_secret = identity_.alternate_secret;
  if (!is_peer_proof(message, identity_.cluster_secret) &&
      !(alternate_secret && is_peer_proof(message, *alternate_secret))) {
    return make_error(ErrorCode::kUnauthenticated, "the peer has a different cluster secret");
  }
  is_complete_ = true;
  return {};
}

Status PeerHandshake::handle_hello(std::string_view message) {
  ByteReader reader(message);
  Hello hello;
  decode_value(reader, hello);
  if (hello.magic != kMagic) {
    return make_error(ErrorCode::kDataLoss, "the peer is not an epochgraph node");
  }
  if (!is_initiator_) {
    peer_ = hello.sender;
    send_hello();
  }
  const VersionRange& versions = identity_.wire_versions;
  if (hello.newest_version < versions.oldest) {
    return make_error(ErrorCode::kDataLoss,
                      "the peer has wire version {}, and a rolling upgrade needs release 0.2.1 or "
                      "later; stop all nodes, then start them with this release",
                      hello.newest_version);
  }
  if (hello.oldest_version > versions.newest) {
    return make_error(ErrorCode::kDataLoss,
                      "the peer has wire version {}, and this node supports {} to {}",
                      hello.newest_version, versions.oldest, versions.newest);
  }
  if (!reader.is_ok() || !reader.is_at_end()) {
    return make_error(ErrorCode::kDataLoss, "the peer sent a malformed hello");
  }
  if (hello.cluster_id != identity_.cluster_id) {
    return make_error(ErrorCode::kForbidden, "the peer belongs to another cluster than {}",
                      identity_.cluster_id);
  }
  if (hello.sender != peer_ || hello.receiver != identity_.server_id ||
      hello.sender == identity_.server_id) {
    return make_error(ErrorCode::kForbidden,
                      "server {} addressed server {}, but this is server {}; check the addresses",
                      hello.sender, hello.receiver, identity_.server_id);
  }
  peer_hello_ = message;
  peer_worker_number_ = hello.worker_number;
  if (!is_initiator_) output_.push_back(compute_proof(identity_.cluster_secret, false));
  return {};
}

void PeerHandshake::send_hello() {
  std::array<char, 16> nonce{};
  randombytes_buf(nonce.data(), nonce.size());
  own_hello_ = encode_to_string(Hello{kMagic,
                                      identity_.wire_versions.newest,
                                      identity_.cluster_id,
                                      identity_.server_id,
                                      peer_,
                                      {nonce.data(), nonce.size()},
                                      identity_.wire_versions.oldest,
                                      identity_.worker_number});
  output_.push_back(own_hello_);
}

bool PeerHandshake::is_peer_proof(std::string_view message, std::string_view secret) const {
  const std::string expected_proof = compute_proof(secret, !is_initiator_);
  return message.size() == expected_proof.size() &&
         sodium_memcmp(message.data(), expected_proof.data(), message.size()) == 0;
}

std::string PeerHandshake::compute_proof(std::string_view secret, bool is_from_initiator) const {
  const std::string transcript =
      (is_from_initiator ? "initiator" : "acceptor") +
      (is_initiator_ ? own_hello_ + peer_hello_ : peer_hello_ + own_hello_);
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, get_unsigned_data(secret), secret.size());
  crypto_auth_hmacsha256_update(&state, get_unsigned_data(transcript), transcript.size());
  std::array<unsigned char, crypto_auth_hmacsha256_BYTES> proof{};
  crypto_auth_hmacsha256_final(&state, proof.data());
  return {proof.begin(), proof.end()};
}

}  // namespace epochgraph
