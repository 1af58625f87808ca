// Encrypts a source's secret properties, so that the sequencers' files do not reveal them.
// Threads: any. Encryption and decryption may read or create the keyring's local secret.
#pragma once

#include "kafka/state/source_definition.h"
#include "kafka/state/source_keyring.h"

namespace epochgraph {

// Redacts the secret properties, and stores them under the current and the alternate secret, so
// that every gateway can read them during a rotation. `definition` may be encrypted already.
Status encrypt_secrets(const SourceKeyring& keyring, SourceDefinition& definition);
Status decrypt_secrets(const SourceKeyring& keyring, SourceDefinition& definition);
// True if a secret is in clear text, or is not encrypted under the current cluster secret.
bool needs_encryption(const SourceKeyring& keyring, const SourceDefinition& definition);

}  // namespace epochgraph
