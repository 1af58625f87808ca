#include "gateway/scorer/query_set_checks.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "gateway/commands/command_runner.h"
#include "gateway/scorer/aggregate_monitor.h"
#include "gateway/view/epoch_timeline.h"
#include "query/planner/planner.h"
#include "query/planner/property_reads.h"
#include "rpc/metadata/query_set_keys.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::size_t kMaxSetNameBytes = 128;

std::string describe_query(const QuerySet& set, std::size_t index) {
  const std::string& name = set.queries[index].name;
  return fmt::format("query {}", name.empty() ? std::to_string(index + 1) : quote_text(name));
}

Status check_set_shape(std::string_view name, const QuerySet& set,
                       const GatewaySettings& settings) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (name.size() > kMaxSetNameBytes || !std::ranges::all_of(name, is_allowed) || name == "." ||
      name == "..") {
    return make_error(kInvalid,
                      "the name of a query set must be 1 to {} letters, digits, '.', '_' or '-'",
                      kMaxSetNameBytes);
  }
  if (set.queries.empty()) return make_error(kInvalid, "\"queries\" must not be empty");
  if (std::ssize(set.queries) > settings.max_statements_per_request) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the set has {} queries; max_statements_per_request is {}",
                      set.queries.size(), settings.max_statements_per_request);
  }
  std::set<std::string_view> names;
  for (const SavedQuery& query : set.queries) {
    if (!query.name.empty() && !names.insert(query.name).second)
      return make_error(kInvalid, "two queries have the name {}", quote_text(query.name));
  }
  return {};
}

Status check_set_is_storable(const Gateway& gateway, const MetadataUpdate& update) {
  if (const ClusterVersion version = gateway.get_catalog()->cluster_version;
      version < kFourthClusterVersion) {
    return make_error(ErrorCode::kUnavailable,
                      "query sets need cluster_version {}, but the cluster has version {}; upgrade "
                      "all its nodes",
                      kFourthClusterVersion, version);
  }
  std::size_t byte_count = update.key.size() + update.value->size();
  for (const auto& [key, value] :
       gateway.get_timeline().get_metadata().find_entries(kQuerySetPrefix)) {
    if (key != update.key) byte_count += key.size() + value.size();
  }
  const std::int64_t limit = gateway.get_settings().max_query_set_bytes;
  if (std::cmp_less_equal(byte_count, limit)) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the query sets would have {} bytes; max_query_set_bytes is {}", byte_count,
                    limit);
}

Status compile_query_set(const QuerySet& set, const CatalogPtr& catalog,
                         const QuerySettings& settings) {
  for (std::size_t index = 0; index < set.queries.size(); ++index) {
    const Result<QueryPlanPtr> plan = compile_plan(set.queries[index].text, catalog, settings);
    if (plan) continue;
    Error error = plan.get_error();
    error.message = fmt::format("{}: {}", describe_query(set, index), error.message);
    error.fields.push_back({"query_index", static_cast<std::int64_t>(index)});
    return error;
  }
  return {};
}

// The checkouts of a set that is replaced keep their old version meanwhile. Those of a new set have
// none, so it is stored even if its largest hubs are still cold.
void build_aggregates(Gateway& gateway, const std::string& name, const QuerySet& set,
                      MonotonicTime deadline, StatusCallback callback) {
  constexpr Duration kMaxCommitDuration = 1s;
  const Duration commit_duration =
      std::min((deadline - gateway.get_loop().get_time()) / 2, kMaxCommitDuration);
  const bool is_new = !find_query_set(gateway.get_timeline().get_query_sets(), name);
  gateway.get_aggregate_monitor().prepare_query_set(
      set, deadline - commit_duration,
      [is_new, callback = std::move(callback)](AggregateBuildState state) mutable {
        if (state == AggregateBuildState::kBuilt || is_new) return callback({});
        if (state == AggregateBuildState::kOversized) {
          return callback(
              make_error(ErrorCode::kLimitExceeded,
                         "the aggregates of the new queries do not fit in a storage "
                         "node's memory beside those of the stored sets, so the set is "
                         "unchanged; add memory, or remove the replaced queries first"));
        }
        callback(Error{ErrorCode::kDeadlineExceeded,
                       "the storage nodes are still building the aggregates of the new "
                       "queries, so the set is unchanged; repeat the request within a minute, "
                       "or raise its timeout_ms",
                       {{kBuildingAggregatesErrorField, 1}}});
      });
}

std::ptrdiff_t count_unmatchable_variables(const BoundQuery& query) {
  return std::ranges::count_if(query.variables, [](const VariableInfo& variable) {
    const StaticType& type = variable.type;
    return (type.types == TypeSet(ValueType::kNode) && type.labels && type.labels->empty()) ||
           (type.types == TypeSet(ValueType::kEdge) && type.edge_types && type.edge_types->empty());
  });
}

bool is_throttled(const Result<QueryPlanPtr>& plan) {
  return !plan && plan.get_error().code == ErrorCode::kThrottled;
}

// Empty if the query keeps its meaning. Fails if the process lacks the memory to compile it.
Result<std::string> describe_breakage(std::string_view text, const CatalogPtr& current,
                                      const CatalogPtr& changed, const QuerySettings& settings) {
  const Result<QueryPlanPtr> before = compile_plan(text, current, settings);
  if (is_throttled(before)) return before.get_error();
  if (!before) return std::string();
  const Result<QueryPlanPtr> after = compile_plan(text, changed, settings);
  if (is_throttled(after)) return after.get_error();
  if (!after) return after.get_error().message;
  for (const auto& read : (*after)->query.null_property_reads) {
    if (std::ranges::count((*before)->query.null_property_reads, read) == 0)
      return fmt::format("the property {} would always be null", quote_text(read.second));
  }
  if (count_unmatchable_variables((*after)->query) > count_unmatchable_variables((*before)->query))
    return std::string("one of its patterns could never match");
  for (const DeclaredProperty& property : list_read_properties((*before)->query, current->schema)) {
    if (is_declared(property, changed->schema)) continue;
    return fmt::format("it may read the property {} of the {} {}, which the change removes",
                       quote_text(property.name), property.is_of_edge ? "edge type" : "label",
                       quote_text(property.owner_name));
  }
  return std::string();
}

}  // namespace

Status check_sets_stay_valid(const QuerySetTable& table, const CatalogPtr& current,
                             const CatalogPtr& changed, const QuerySettings& settings) {
  for (const auto& [name, set] : table.sets) {
    for (std::size_t index = 0; index < set->queries.size(); ++index) {
      const Result<std::string> breakage =
          describe_breakage(set->queries[index].text, current, changed, settings);
      RETURN_IF_ERROR(breakage);
      if (breakage->empty()) continue;
      return make_error(ErrorCode::kInvalidSchema,
                        "the change would make {} of the query set {} invalid: {}; change or "
                        "delete the set first",
                        describe_query(*set, index), quote_text(name), *breakage);
    }
  }
  return {};
}

void put_query_set(Gateway& gateway, std::string name, QuerySet set, const ClientCommand& client,
                   EpochCallback callback) {
  if (const Status status = check_set_shape(name, set, gateway.get_settings()); !status)
    return callback(status.get_error());
  CommandRequest request{.subject = std::string(kQuerySetSubjectPrefix) + name,
                         .client = client,
                         .dependency_prefix = std::string(kSchemaSubject)};
  request.prepare_command = [&gateway, name = std::move(name),
                             set = std::move(set)]() -> Result<PreparedCommand> {
    MetadataUpdate update = make_query_set_update(name, &set);
    RETURN_IF_ERROR(check_set_is_storable(gateway, update));
    return PreparedCommand{
        .command = UpdateMetadata{{std::move(update)}},
        .check =
            [set, catalog = gateway.get_catalog(), settings = gateway.get_settings().query] {
              return compile_query_set(set, catalog, settings);
            },
        .prepare_servers =
            [&gateway, name, set](MonotonicTime deadline, StatusCallback on_built) {
              build_aggregates(gateway, name, set, deadline, std::move(on_built));
            }};
  };
  gateway.get_commands().run_command(std::move(request), std::move(callback));
}

void delete_query_set(Gateway& gateway, const std::string& name, const ClientCommand& client,
                      EpochCallback callback) {
  const auto prepare_command = [&gateway, name]() -> Result<PreparedCommand> {
    if (!find_query_set(gateway.get_timeline().get_query_sets(), name))
      return make_unknown_query_set_error(name);
    return PreparedCommand{UpdateMetadata{{make_query_set_update(name, nullptr)}}};
  };
  gateway.get_commands().run_command(
      {std::string(kQuerySetSubjectPrefix) + name, client, prepare_command}, std::move(callback));
}

}  // namespace epochgraph
