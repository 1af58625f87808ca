// The logged command of a bulk load. Each change is idempotent. See journal/design/bulk-load.md.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "format/stored_load.h"
#include "model/catalog.h"

namespace epochgraph {

inline constexpr std::uint32_t kMaxLoadShareCount = 1024;
// An error with this field means that no bulk load can begin, although the log accepts events.
inline constexpr const char* kLoadRefusedErrorField = "bulk_load_refused";

inline Error make_load_refusal(std::string_view cause) {
  return {ErrorCode::kInvalidRequest,
          fmt::format("a bulk load cannot begin: {}", cause),
          {{kLoadRefusedErrorField, 1}}};
}

inline Status check_version_supports_loads(const Catalog& catalog) {
  if (catalog.cluster_version >= kFourthClusterVersion) return {};
  return make_load_refusal(
      fmt::format("the cluster version is {}, but it needs {}; upgrade all nodes",
                  catalog.cluster_version, kFourthClusterVersion));
}

struct BeginLoad {
  bool is_resumption_of(const std::optional<format::StoredLoad>& load) const {
    return load && load->stream == stream &&
           (load->share_count == share_count || load->is_committed());
  }

  std::string stream;
  std::uint32_t share_count = 0;
  std::optional<std::string> schema_json;  // Of a restore's backup; replaces the cluster's.
};
// The last share seals the load.
struct FinishLoadShare {
  std::uint32_t index = 0;
  format::RunTotals totals;
  // The commit sets its position to 1, whichever loader sends it, so its name can record the input.
  std::optional<std::string> record_stream;
};
// Precedes the delivery of a run with values of replicated indexes. If all announced runs exceed
// max_replicated_index_bytes, indexes become partition-local.
struct AnnounceLoadRun {
  std::uint64_t run_number = 0;
  std::vector<std::pair<ReplicatedProperty, std::uint64_t>> index_bytes;
};
// Submitted once a majority of each partition's replicas has all runs on its disk, and has built a
// graph with the hash in `state_hashes`.
struct CommitLoad {
  std::vector<std::uint64_t> state_hashes;
  std::map<std::string, std::uint64_t> positions;  // Of streams other than the load's.
};
struct AbortLoad {};
// Postpones the abort of an idle load, as every other change does.
struct RenewLoad {};

struct ChangeLoad {
  Epoch begin_epoch;  // Of the load. Unused by BeginLoad.
  std::variant<BeginLoad, FinishLoadShare, AnnounceLoadRun, CommitLoad, AbortLoad, RenewLoad>
      change;
};

}  // namespace epochgraph
