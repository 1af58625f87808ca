#include "transport/peer_handshake.h"

#include <gmock/gmock.h>

namespace epochgraph {
namespace {

using testing::HasSubstr;

const ServerIdentity kFirst{ServerId(1), "cluster", "secret"};
const ServerIdentity kSecond{ServerId(2), "cluster", "secret"};

// Returns the first error's message, or "".
std::string deliver_messages(const std::vector<std::string>& messages, PeerHandshake& receiver) {
  for (const std::string& message : messages) {
    if (const Status status = receiver.handle_message(message); !status)
      return status.get_error().message;
  }
  return "";
}

// Returns the errors of the initiator and of the acceptor.
std::pair<std::string, std::string> run_handshake(
    const ServerIdentity& acceptor_identity, const ServerIdentity& initiator_identity = kFirst) {
  PeerHandshake initiator(initiator_identity, kSecond.server_id);
  PeerHandshake acceptor(acceptor_identity, std::nullopt);
  std::string acceptor_error = deliver_messages(initiator.take_output(), acceptor);
  const std::string initiator_error = deliver_messages(acceptor.take_output(), initiator);
  acceptor_error += deliver_messages(initiator.take_output(), acceptor);
  EXPECT_EQ(initiator.is_complete(), initiator_error.empty());
  EXPECT_EQ(acceptor.is_complete(), acceptor_error.empty());
  return {initiator_error, acceptor_error};
}

TEST(PeerHandshakeTest, BothSidesNameTheCauseOfARefusal) {
  const auto both_contain = [](const char* text) {
    return testing::Pair(HasSubstr(text), HasSubstr(text));
  };
  EXPECT_THAT(run_handshake(kSecond), testing::Pair("", ""));
  EXPECT_THAT(run_handshake({ServerId(2), "other", "secret"}), both_contain("another cluster"));
  EXPECT_THAT(run_handshake({ServerId(2), "cluster", "other"}),
              both_contain("different cluster secret"));
  EXPECT_THAT(run_handshake({ServerId(2), "cluster", ""}),
              both_contain("different cluster secret"));
  EXPECT_THAT(run_handshake({ServerId(3), "cluster", "secret"}),
              both_contain("check the addresses"));
}

TEST(PeerHandshakeTest, AlternateSecretIsAcceptedButNeverSent) {
  const ServerIdentity switched{ServerId(2), "cluster", "new", "old"};
  EXPECT_THAT(run_handshake(switched, {ServerId(1), "cluster", "old", "new"}),
              testing::Pair("", ""));
  EXPECT_THAT(run_handshake(switched, {ServerId(1), "cluster", "new"}), testing::Pair("", ""));
  EXPECT_THAT(run_handshake(switched, {ServerId(1), "cluster", "old"}).first,
              HasSubstr("different cluster secret"));
  EXPECT_THAT(run_handshake(switched, {ServerId(1), "cluster", "", "new"}).second,
              HasSubstr("different cluster secret"));
}

TEST(PeerHandshakeTest, RequiresACommonWireVersion) {
  const auto send_hello = [](VersionRange versions) {
    ServerIdentity identity = kFirst;
    identity.wire_versions = versions;
    PeerHandshake acceptor(kSecond, std::nullopt);
    return deliver_messages(PeerHandshake(identity, kSecond.server_id).take_output(), acceptor);
  };
  EXPECT_EQ(send_hello({kWireVersions.newest, kWireVersions.newest + 1}), "");
  EXPECT_THAT(send_hello({kWireVersions.newest + 1, kWireVersions.newest + 2}),
              HasSubstr("wire version"));
  EXPECT_EQ(send_hello({2, 3}), "");
  for (const ClusterVersion version : {1, 2})
    EXPECT_THAT(send_hello({version, version}), HasSubstr("stop all nodes, then start them"));
}

TEST(PeerHandshakeTest, ProofIsValidForOneConnectionAndOneSide) {
  PeerHandshake initiator(kFirst, kSecond.server_id);
  PeerHandshake acceptor(kSecond, std::nullopt);
  const std::string hello = initiator.take_output()[0];
  ASSERT_EQ(deliver_messages({hello}, acceptor), "");
  const std::vector<std::string> acceptor_output = acceptor.take_output();
  ASSERT_EQ(deliver_messages(acceptor_output, initiator), "");
  EXPECT_NE(deliver_messages({acceptor_output[1]}, acceptor), "");
  PeerHandshake later_acceptor(kSecond, std::nullopt);
  EXPECT_NE(deliver_messages({hello, initiator.take_output()[0]}, later_acceptor), "");
}

}  // namespace
}  // namespace epochgraph
