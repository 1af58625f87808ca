// Client tokens and their roles, for every client protocol.
// Threads: any.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <shared_mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochgraph {

// kAdmin includes the other two. kRead and kIngest do not include each other. kAny is required by
// operations that every valid token may use, such as reading the schema or the status.
enum class AccessRole : std::uint8_t { kAny, kRead, kIngest, kAdmin };

// A connection's last successful authorization, which holds until the tokens are replaced.
struct CachedAuthorization {
  std::string token;
  AccessRole role = AccessRole::kAny;
  std::uint64_t token_file_version = 0;  // 0 if there is none.
};

class AccessControl {
 public:
  // Whether tokens are checked. False by default, for a server on loopback.
  bool is_enabled() const { return is_enabled_; }

  // Enables checks and replaces the tokens by those of a token file. It fails with the first
  // invalid line, but still applies the valid ones, so that a typing error cannot undo a
  // revocation. Each line is "ROLE sha256:HEX" or "ROLE TOKEN"; "#" starts a comment.
  Status load_tokens(std::string_view file_contents);

  // Fails with kUnauthenticated or kForbidden. An empty `token` is a missing one. Call it for
  // each request, so that a revoked token stops working on open connections too.
  Status authorize_token(std::string_view token, AccessRole required_role) const;
  // Likewise, but needs no digest and no lock if `cache` holds the same arguments. Each connection
  // has its own, so the comparison's timing reveals only the token that its client has sent.
  Status authorize_token(std::string_view token, AccessRole required_role,
                         CachedAuthorization& cache) const;

 private:
  using TokenDigest = std::array<unsigned char, 32>;
  struct Grant {
    TokenDigest digest{};
    AccessRole role = AccessRole::kRead;
  };

  static Result<Grant> parse_grant(const std::vector<std::string>& words);

  std::atomic<bool> is_enabled_ = false;
  std::atomic<std::uint64_t> token_file_version_ = 1;
  mutable std::shared_mutex mutex_;
  std::vector<Grant> grants_;  // Guarded by mutex_.
};

// "read", "ingest" or "admin".
std::optional<AccessRole> parse_access_role(std::string_view name);
// The token file's line for `token`, which holds its digest only.
std::string format_token_line(AccessRole role, std::string_view token);

}  // namespace epochgraph
