#include "server/node_credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/text.h"
#include "io/posix_file_system.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMinSecretBytes = 32;
constexpr Duration kTokenReloadInterval = 1s;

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
                                 const std::string& config_path, bool is_gateway)
    : loop_(loop) {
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
    get_or_throw(load_tokens(read_whole_file(token_path_)));
    schedule_token_reload();
  }
}

void NodeCredentials::schedule_token_reload() {
  loop_.start_timer(kTokenReloadInterval, [this] {
    const auto contents = std::make_shared<Result<std::string>>(std::string());
    loop_.run_on_worker(
        WorkerQueue::kBulk, [contents, path = token_path_] { *contents = read_whole_file(path); },
        [this, contents] {
          const Status status = load_tokens(*contents);
          const std::string error = status ? "" : status.get_error().message;
          if (std::exchange(last_token_error_, error) != error && !status) {
            spdlog::error("keeping the previous tokens: {}", error);
          }
          schedule_token_reload();
        });
  });
}

Status NodeCredentials::load_tokens(const Result<std::string>& contents) {
  RETURN_IF_ERROR(contents);
  if (access_control_.is_enabled() && *contents == token_file_contents_) return {};
  if (const Status status = access_control_.load_tokens(*contents); !status) {
    return make_error(ErrorCode::kInvalidRequest, "{}: {}", token_path_,
                      status.get_error().message);
  }
  token_file_contents_ = *contents;
  spdlog::info("loaded the tokens of {}", token_path_);
  return {};
}

std::string resolve_config_path(const std::string& config_path, const std::string& path) {
  return std::filesystem::path(config_path).parent_path() / path;
}

}  // namespace epochgraph
