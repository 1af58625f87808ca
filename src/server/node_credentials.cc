#include "server/node_credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "base/text.h"
#include "base/time.h"
#include "io/posix_file_system.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMinSecretBytes = 32;
constexpr Duration kTokenReloadInterval = 1s;
// An unreadable file may hide a revocation. Fewer failures are tolerated, for its replacement.
constexpr int kMaxReadFailureCount = 10;

const std::string& warn_if_world_readable(const std::string& path) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(path, error).permissions();
  if (!error && (permissions & perms::others_read) != perms::none) {
    spdlog::warn("every user can read the secret in {}", path);
  }
  return path;
}

// Returns one secret, or two during a rotation.
std::vector<std::string> read_cluster_secrets(const std::string& path) {
  const std::string contents(
      strip_byte_order_mark(get_or_throw(read_whole_file(warn_if_world_readable(path)))));
  std::vector<std::string> secrets = absl::StrSplit(contents, '\n', absl::SkipWhitespace());
  if (secrets.empty() || secrets.size() > 2) {
    throw_error(
        ErrorCode::kInvalidRequest,
        "{} has {} lines; it must have the cluster secret, and at most one alternate secret", path,
        secrets.size());
  }
  for (std::string& secret : secrets) {
    absl::StripAsciiWhitespace(&secret);
    if (secret.size() >= kMinSecretBytes) continue;
    throw_error(ErrorCode::kInvalidRequest,
                "each line of {} is a cluster secret, and must have at least {} characters", path,
                kMinSecretBytes);
  }
  return secrets;
}

}  // namespace

NodeCredentials::NodeCredentials(EventLoop& loop, const SecurityConfig& security,
                                 const std::string& config_path, bool is_gateway) {
  if (!security.cluster_secret_file.empty()) {
    const std::string path = resolve_config_path(config_path, security.cluster_secret_file);
    const std::vector<std::string> secrets = read_cluster_secrets(path);
    cluster_secret_ = secrets[0];
    if (secrets.size() > 1) alternate_secret_ = secrets[1];
    if (!security.allow_plain_text) {
      peer_tls_ = TlsContext::create_with_shared_secret(cluster_secret_, alternate_secret_);
    }
  }
  if (!is_gateway) return;
  if (!security.certificate_file.empty()) {
    client_tls_ = get_or_throw(TlsContext::create_server(
        resolve_config_path(config_path, security.certificate_file),
        warn_if_world_readable(resolve_config_path(config_path, security.private_key_file))));
  }
  if (!security.token_file.empty()) {
    token_path_ = resolve_config_path(config_path, security.token_file);
    get_or_throw(load_tokens(get_or_throw(read_whole_file(token_path_))));
    loop.post_task([this] {
      reload_thread_ = std::jthread(
          [this](const std::stop_token& stop_token) { reload_tokens_until(stop_token); });
    });
  }
}

void NodeCredentials::reload_tokens_until(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  std::int64_t failure_count = 0;
  while (!condition.wait_for(lock, stop_token, kTokenReloadInterval,
                             [&] { return stop_token.stop_requested(); })) {
    const Result<std::string> contents = read_whole_file(token_path_);
    failure_count = contents ? 0 : failure_count + 1;
    if (contents) {
      if (const Status status = load_tokens(*contents); !status)
        spdlog::error("ignoring invalid lines: {}", status.get_error().message);
    } else if (failure_count == 1) {
      spdlog::error("keeping the previous tokens for {} s: {}",
                    kMaxReadFailureCount * kTokenReloadInterval / 1s, contents.get_error().message);
    } else if (failure_count == kMaxReadFailureCount + 1) {
      spdlog::error("refusing all tokens: {}", contents.get_error().message);
      token_file_contents_.reset();
      get_or_throw(access_control_.load_tokens(""));
    }
  }
}

Status NodeCredentials::load_tokens(const std::string& contents) {
  if (std::exchange(token_file_contents_, contents) == contents) return {};
  if (const Status status = access_control_.load_tokens(contents); !status) {
    return make_error(ErrorCode::kInvalidRequest, "{}: {}", token_path_,
                      status.get_error().message);
  }
  spdlog::info("loaded the tokens of {}", token_path_);
  return {};
}

std::string resolve_config_path(const std::string& config_path, const std::string& path) {
  return std::filesystem::path(config_path).parent_path() / path;
}

}  // namespace epochgraph
