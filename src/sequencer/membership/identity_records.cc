#include "sequencer/membership/identity_records.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "sequencer/membership/site_rules.h"

namespace epochgraph {
namespace {

constexpr std::string_view kKeyPrefix = "cluster/";
constexpr std::string_view kLogIdKey = "cluster/log_id";
// Followed by a member's number. The value is a vector of nonces.
constexpr std::string_view kNonceKeyPrefix = "cluster/nonces/";

MetadataUpdate make_log_id_update(EventLoop& loop, bool is_from_first_entry) {
  return {std::string(kLogIdKey),
          encode_to_string(LogId{loop.generate_random(), is_from_first_entry})};
}

void decode_nonce_record(std::string_view key, std::string_view value,
                         raft::NonceHistory& history) {
  ServerId member;
  auto nonces = decode_from_string<std::vector<std::uint64_t>>(value);
  GRAPH_CHECK(absl::SimpleAtoi(std::string(key.substr(kNonceKeyPrefix.size())), &member.value) &&
                  nonces && !nonces->empty(),
              "the metadata key '{}' is malformed", key);
  history[member] = *std::move(nonces);
}

}  // namespace

bool is_identity_update(const MetadataUpdate& update) { return update.key.starts_with(kKeyPrefix); }

bool has_identity_update(const std::vector<MetadataUpdate>& updates) {
  return std::ranges::any_of(updates, is_identity_update);
}

std::optional<LogId> read_log_id(const ReplicatedState& state) {
  const raft::SharedBytes* value = state.metadata.find_value(kLogIdKey);
  if (value == nullptr) return std::nullopt;
  const Result<LogId> id = decode_from_string<LogId>(value->get_view());
  GRAPH_CHECK(id, "the metadata key '{}' is malformed", kLogIdKey);
  return *id;
}

raft::NonceHistory read_nonce_history(const ReplicatedState& state) {
  raft::NonceHistory history;
  state.metadata.visit_entries_from(kNonceKeyPrefix,
                                    [&](const std::string& key, const raft::SharedBytes& value) {
                                      if (!key.starts_with(kNonceKeyPrefix)) return false;
                                      decode_nonce_record(key, value.get_view(), history);
                                      return true;
                                    });
  return history;
}

void apply_nonce_update(const MetadataUpdate& update, raft::NonceHistory& history) {
  if (update.key.starts_with(kNonceKeyPrefix) && update.value)
    decode_nonce_record(update.key, *update.value, history);
}

std::string make_removed_server_key(ServerId server) {
  return fmt::format("{}removed/{}", kKeyPrefix, server);
}

raft::FailureDomains number_failure_domains(const Topology& configured, const Topology& logged) {
  raft::FailureDomains domains;
  // By domain and host name. A domain's own number has no host name.
  std::map<std::pair<std::string_view, std::string_view>, std::uint32_t> numbers;
  const auto get_number = [&](std::string_view domain, std::string_view host) {
    return numbers.try_emplace({domain, host}, static_cast<std::uint32_t>(numbers.size()))
        .first->second;
  };
  // The disks of a whole site may lose their newest writes together.
  const bool uses_sites =
      count_sites(configured, configured.get_sequencers()) >= kMinRedundantSiteCount;
  for (const Topology* topology : {&configured, &logged}) {
    for (const ServerDescriptor& server : topology->servers) {
      if (!server.is_sequencer || server.failure_domain.empty()) continue;
      const std::string_view host =
          std::string_view(server.address).substr(0, server.address.rfind(':'));
      const std::string& domain =
          uses_sites && !server.site.empty() ? server.site : server.failure_domain;
      domains.try_emplace(server.id,
                          raft::MemberLocation{get_number(domain, {}), get_number(domain, host)});
    }
  }
  return domains;
}

void IdentityRecorder::append_first_updates(const Catalog& catalog, EventLoop& loop,
                                            std::vector<MetadataUpdate>& updates) {
  if (catalog.cluster_version < kThirdClusterVersion) return;
  has_log_id_ = true;
  updates.push_back(make_log_id_update(loop, true));
}

void IdentityRecorder::append_updates(const ReplicatedState& state,
                                      const raft::Replicator& replicator, EventLoop& loop,
                                      std::vector<MetadataUpdate>& updates) {
  if (!std::exchange(has_log_id_, true) && !read_log_id(state)) {
    updates.push_back(make_log_id_update(loop, false));
  }
  for (const auto& [member, nonce] : replicator.list_unrecorded_incarnations()) {
    if (!nonces_) nonces_ = read_nonce_history(state);
    std::vector<std::uint64_t>& nonces = (*nonces_)[member];
    if (std::ranges::count(nonces, nonce) != 0) continue;
    raft::append_nonce(nonces, nonce);
    updates.push_back({fmt::format("{}{}", kNonceKeyPrefix, member), encode_to_string(nonces)});
  }
}

}  // namespace epochgraph
