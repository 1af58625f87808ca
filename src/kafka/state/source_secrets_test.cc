#include "kafka/state/source_secrets.h"

#include <gmock/gmock.h>
#include <sys/file.h>

#include <filesystem>

#include "io/file_descriptor.h"
#include "io/temporary_directory.h"
#include "kafka/state/source_records.h"

namespace epochgraph {
namespace {

using testing::HasSubstr;
using testing::Not;

SourceDefinition make_definition() {
  return {.properties = {{"sasl.password", "hunter2"}, {"client.id", "scorer"}}};
}

bool can_decrypt(const SourceKeyring& keyring, SourceDefinition definition) {
  return decrypt_secrets(keyring, definition) && definition == make_definition();
}

TEST(SourceSecretsTest, GatewaysOfAdjacentRotationPassesCanDecrypt) {
  const std::vector<SourceKeyring> passes = {{"old"}, {"old", "new"}, {"new", "old"}, {"new"}};
  SourceDefinition stored = make_definition();
  for (std::size_t pass = 0; pass < passes.size(); ++pass) {
    if (needs_encryption(passes[pass], stored)) get_or_throw(encrypt_secrets(passes[pass], stored));
    EXPECT_THAT(encode_definition(stored), Not(HasSubstr("hunter2")));
    stored = *decode_definition(encode_definition(stored));
    for (const SourceKeyring& keyring : {passes[pass], passes[pass == 0 ? 0 : pass - 1]}) {
      EXPECT_TRUE(can_decrypt(keyring, stored));
      EXPECT_FALSE(needs_encryption(keyring, stored));
    }
  }
  EXPECT_THAT(decrypt_secrets({"other"}, stored).get_error().message, HasSubstr("put the source"));
}

TEST(SourceSecretsTest, LocalSecretIsCreatedOnDemandAndReplacedByAClusterSecret) {
  const TemporaryDirectory directory;
  SourceKeyring keyring{.local_secret_path = directory.get_path("source.secret")};
  SourceDefinition stored;
  ASSERT_TRUE(encrypt_secrets(keyring, stored));
  EXPECT_FALSE(std::filesystem::exists(keyring.local_secret_path));

  // `cluster start` holds this lock while the gateways start.
  const FileDescriptor directory_lock(open(directory.get_path(".").c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(directory_lock.get_number(), LOCK_EX), 0);
  stored = make_definition();
  ASSERT_TRUE(encrypt_secrets(keyring, stored));
  EXPECT_EQ(std::filesystem::status(keyring.local_secret_path).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  EXPECT_TRUE(can_decrypt(keyring, stored));
  EXPECT_FALSE(can_decrypt({}, stored));

  keyring.cluster_secret = "new";
  ASSERT_TRUE(needs_encryption(keyring, stored) && encrypt_secrets(keyring, stored));
  EXPECT_TRUE(can_decrypt({"new"}, stored));
  stored.encrypted_secrets.begin()->second.back() ^= 1;
  EXPECT_FALSE(can_decrypt({"new"}, stored));
}

TEST(SourceSecretsTest, RetiredSecretDecryptsNothing) {
  SourceDefinition stored = make_definition();
  ASSERT_TRUE(encrypt_secrets({"new", "old"}, stored));
  ASSERT_TRUE(needs_encryption({"new"}, stored) && encrypt_secrets({"new"}, stored));
  EXPECT_FALSE(can_decrypt({"old"}, stored));
  EXPECT_FALSE(needs_encryption({"new"}, stored));
  EXPECT_FALSE(needs_encryption({"new", "old"}, stored));
}

}  // namespace
}  // namespace epochgraph
