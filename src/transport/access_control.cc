#include "transport/access_control.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <sodium.h>

#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "base/check.h"
#include "base/text.h"

namespace epochgraph {
namespace {

constexpr std::string_view kDigestPrefix = "sha256:";
constexpr std::size_t kMinTokenBytes = 16;
constexpr std::array<std::string_view, 4> kRoleNames{"any", "read", "ingest", "admin"};

std::string_view get_role_name(AccessRole role) {
  return kRoleNames[static_cast<std::size_t>(role)];
}

// Every request needs one. OpenSSL uses the CPU's SHA instructions, and libsodium does not.
std::array<unsigned char, 32> compute_digest(std::string_view token) {
  // Looking up the algorithm would cost more than the hash.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(
      EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::array<unsigned char, 32> digest{};
  GRAPH_CHECK(algorithm != nullptr && context != nullptr &&
                  EVP_DigestInit_ex(context.get(), algorithm, nullptr) == 1 &&
                  EVP_DigestUpdate(context.get(), token.data(), token.size()) == 1 &&
                  EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1,
              "OpenSSL failed to compute the SHA-256 of {} bytes", token.size());
  return digest;
}

}  // namespace

// Messages never quote the line, which may hold a token.
Result<AccessControl::Grant> AccessControl::parse_grant(const std::vector<std::string>& words) {
  const std::optional<AccessRole> role = parse_access_role(words[0]);
  if (!role || words.size() != 2) {
    return make_error(ErrorCode::kInvalidRequest,
                      "expected a role (read, ingest or admin) and a token");
  }
  Grant grant{compute_digest(words[1]), *role};
  if (words[1].starts_with(kDigestPrefix)) {
    const std::string_view hex = std::string_view(words[1]).substr(kDigestPrefix.size());
    if (hex.size() != 2 * grant.digest.size() ||
        sodium_hex2bin(grant.digest.data(), grant.digest.size(), hex.data(), hex.size(), nullptr,
                       nullptr, nullptr) != 0) {
      return make_error(ErrorCode::kInvalidRequest, "expected 64 hexadecimal digits after sha256:");
    }
  } else if (words[1].size() < kMinTokenBytes) {
    return make_error(ErrorCode::kInvalidRequest, "a token has at least {} characters",
                      kMinTokenBytes);
  }
  return grant;
}

Status AccessControl::load_tokens(std::string_view file_contents) {
  std::vector<Grant> grants;
  Status status;
  int line_number = 0;
  const std::string text = absl::StrReplaceAll(std::string(strip_byte_order_mark(file_contents)),
                                               {{"\r\n", "\n"}, {"\r", "\n"}});
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++line_number;
    const std::vector<std::string> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (words.empty()) continue;
    if (const Result<Grant> grant = parse_grant(words)) {
      grants.push_back(*grant);
    } else if (status) {
      status = make_error(ErrorCode::kInvalidRequest, "line {}: {}", line_number,
                          grant.get_error().message);
    }
  }
  const std::lock_guard lock(mutex_);
  grants_ = std::move(grants);
  is_enabled_ = true;
  ++token_file_version_;
  return status;
}

Status AccessControl::authorize_token(std::string_view token, AccessRole required_role) const {
  if (!is_enabled_) return {};
  if (token.empty()) return make_error(ErrorCode::kUnauthenticated, "a bearer token is required");
  // Comparing digests reveals nothing about a token through timing.
  const TokenDigest digest = compute_digest(token);
  bool is_known = false;
  const std::shared_lock lock(mutex_);
  for (const Grant& grant : grants_) {
    if (grant.digest != digest) continue;
    is_known = true;
    if (required_role == AccessRole::kAny || grant.role == required_role ||
        grant.role == AccessRole::kAdmin) {
      return {};
    }
  }
  if (!is_known) return make_error(ErrorCode::kUnauthenticated, "the token is not valid");
  return make_error(ErrorCode::kForbidden, "this operation requires a token with the role {}",
                    get_role_name(required_role));
}

Status AccessControl::authorize_token(std::string_view token, AccessRole required_role,
                                      CachedAuthorization& cache) const {
  // Read first, so that a concurrent load_tokens invalidates the entry.
  const std::uint64_t version = token_file_version_;
  if (cache.token_file_version == version && cache.role == required_role && cache.token == token)
    return {};
  RETURN_IF_ERROR(authorize_token(token, required_role));
  cache = {std::string(token), required_role, version};
  return {};
}

std::optional<AccessRole> parse_access_role(std::string_view name) {
  for (const AccessRole role : {AccessRole::kRead, AccessRole::kIngest, AccessRole::kAdmin}) {
    if (get_role_name(role) == name) return role;
  }
  return std::nullopt;
}

std::string format_token_line(AccessRole role, std::string_view token) {
  const auto digest = compute_digest(token);
  return fmt::format("{} {}{}", get_role_name(role), kDigestPrefix,
                     absl::BytesToHexString(std::string(digest.begin(), digest.end())));
}

}  // namespace epochgraph
