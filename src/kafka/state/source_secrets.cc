#include "kafka/state/source_secrets.h"

#include <absl/strings/escaping.h>
#include <sodium.h>
#include <sys/file.h>

#include <algorithm>

#include "base/codec.h"
#include "io/file_descriptor.h"
#include "io/posix_file_system.h"
#include "kafka/state/client_properties.h"

namespace epochgraph {
namespace {

constexpr std::size_t kNonceBytes = crypto_secretbox_NONCEBYTES;
constexpr std::size_t kOverheadBytes = kNonceBytes + crypto_secretbox_MACBYTES;

unsigned char* get_output_data(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

std::string generate_random_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  randombytes_buf(bytes.data(), size);
  return bytes;
}

std::string derive_bytes(std::string_view secret, std::string_view purpose) {
  std::string bytes(crypto_secretbox_KEYBYTES, '\0');
  crypto_generichash(get_output_data(bytes), bytes.size(), get_unsigned_data(secret), secret.size(),
                     get_unsigned_data(purpose), purpose.size());
  return bytes;
}

std::string derive_key(std::string_view secret) {
  return derive_bytes(secret, "epochgraph source key");
}

std::string derive_key_id(std::string_view secret) {
  return derive_bytes(secret, "epochgraph source key id");
}

// The result starts with the nonce.
std::string encrypt_bytes(std::string_view secret, std::string_view plaintext) {
  const std::string nonce = generate_random_bytes(kNonceBytes);
  std::string box(crypto_secretbox_MACBYTES + plaintext.size(), '\0');
  crypto_secretbox_easy(get_output_data(box), get_unsigned_data(plaintext), plaintext.size(),
                        get_unsigned_data(nonce), get_unsigned_data(derive_key(secret)));
  return nonce + box;
}

std::optional<std::string> decrypt_bytes(std::string_view secret, std::string_view ciphertext) {
  if (ciphertext.size() < kOverheadBytes) return std::nullopt;
  std::string plaintext(ciphertext.size() - kOverheadBytes, '\0');
  const std::string_view box = ciphertext.substr(kNonceBytes);
  if (crypto_secretbox_open_easy(get_output_data(plaintext), get_unsigned_data(box), box.size(),
                                 get_unsigned_data(ciphertext),
                                 get_unsigned_data(derive_key(secret))) != 0) {
    return std::nullopt;
  }
  return plaintext;
}

// The lock keeps two gateways from creating different secrets. It has a file of its own, since
// `cluster start` locks the directory while it waits for the gateways.
Result<std::string> read_or_create_secret(const std::string& path) {
  Result<std::string> secret = read_whole_file(path);
  if (secret) return secret;  // Its directory may be read-only.
  const std::string lock_path = path + ".lock";
  const FileDescriptor lock(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock.is_open() || flock(lock.get_number(), LOCK_EX) != 0) {
    return make_system_error("lock", lock_path);
  }
  secret = read_whole_file(path);
  if (secret || secret.get_error().code != ErrorCode::kNotFound) return secret;
  secret = absl::BytesToHexString(generate_random_bytes(crypto_secretbox_KEYBYTES)) + "\n";
  RETURN_IF_ERROR(replace_whole_file(path, *secret, 0600));
  return secret;
}

std::vector<std::string> list_cluster_secrets(const SourceKeyring& keyring) {
  std::vector<std::string> secrets;
  if (!keyring.cluster_secret.empty()) secrets.push_back(keyring.cluster_secret);
  if (keyring.alternate_secret) secrets.push_back(*keyring.alternate_secret);
  return secrets;
}

bool is_clear_text_secret(const ClientProperties::value_type& property) {
  return is_secret_property(property.first) && property.second != kRedactedValue;
}

}  // namespace

Status encrypt_secrets(const SourceKeyring& keyring, SourceDefinition& definition) {
  RETURN_IF_ERROR(decrypt_secrets(keyring, definition));
  if (std::ranges::none_of(definition.properties, is_clear_text_secret)) return {};
  std::vector<std::string> secrets = list_cluster_secrets(keyring);
  if (secrets.empty()) {
    Result<std::string> secret = read_or_create_secret(keyring.local_secret_path);
    if (!secret) {
      return make_error(
          ErrorCode::kIoError,
          "without security.cluster_secret_file, a source's secrets need a key file: {}",
          secret.get_error().message);
    }
    secrets.push_back(*std::move(secret));
  }
  ClientProperties secret_properties;
  for (auto& property : definition.properties) {
    if (is_clear_text_secret(property))
      secret_properties[property.first] = std::exchange(property.second, kRedactedValue);
  }
  for (const std::string& secret : secrets) {
    definition.encrypted_secrets[derive_key_id(secret)] =
        encrypt_bytes(secret, encode_to_string(secret_properties));
  }
  return {};
}

Status decrypt_secrets(const SourceKeyring& keyring, SourceDefinition& definition) {
  if (definition.encrypted_secrets.empty()) return {};
  std::vector<std::string> secrets = list_cluster_secrets(keyring);
  // A local cluster may have been given a cluster secret since.
  if (Result<std::string> secret = read_whole_file(keyring.local_secret_path))
    secrets.push_back(*std::move(secret));
  for (const std::string& secret : secrets) {
    const auto entry = definition.encrypted_secrets.find(derive_key_id(secret));
    if (entry == definition.encrypted_secrets.end()) continue;
    const std::optional<std::string> plaintext = decrypt_bytes(secret, entry->second);
    if (!plaintext) continue;
    const Result<ClientProperties> properties = decode_from_string<ClientProperties>(*plaintext);
    RETURN_IF_ERROR(properties);
    for (const auto& [name, value] : *properties) definition.properties[name] = value;
    definition.encrypted_secrets.clear();
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "cannot decrypt the source's secret properties, because the cluster secret was "
                    "replaced without a rotation or {} was lost; put the source again",
                    keyring.local_secret_path);
}

bool needs_encryption(const SourceKeyring& keyring, const SourceDefinition& definition) {
  if (definition.encrypted_secrets.empty())
    return std::ranges::any_of(definition.properties, is_clear_text_secret);
  if (keyring.cluster_secret.empty()) return false;
  // A ciphertext under a retired secret would stay readable for whoever has that secret.
  const auto current_count =
      std::ranges::count_if(list_cluster_secrets(keyring), [&](const std::string& secret) {
        return definition.encrypted_secrets.contains(derive_key_id(secret));
      });
  return current_count < std::ssize(definition.encrypted_secrets) ||
         !definition.encrypted_secrets.contains(derive_key_id(keyring.cluster_secret));
}

}  // namespace epochgraph
