#include "gateway/scorer/query_set_checks.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "gateway/deadline.h"
#include "gateway/view/epoch_timeline.h"
#include "query/planner/planner.h"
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

// A query that is already invalid under `current` prevents no change.
Status check_sets_stay_valid(const QuerySetTable& table, const CatalogPtr& current,
                             const CatalogPtr& changed, const QuerySettings& settings) {
  for (const auto& [name, set] : table.sets) {
    for (std::size_t index = 0; index < set->queries.size(); ++index) {
      const std::string& text = set->queries[index].text;
      const Result<QueryPlanPtr> plan = compile_plan(text, changed, settings);
      if (plan || !compile_plan(text, current, settings)) continue;
      return make_error(ErrorCode::kInvalidSchema,
                        "the change would make {} of the query set {} invalid: {}; change or "
                        "delete the set first",
                        describe_query(*set, index), quote_text(name), plan.get_error().message);
    }
  }
  return {};
}

// A change that is checked on a worker thread, and then submitted with the remaining time.
class CheckedChange : public std::enable_shared_from_this<CheckedChange> {
 public:
  using Check = absl::AnyInvocable<Status()>;
  using Submit = absl::AnyInvocable<void(Duration, EpochCallback)>;

  CheckedChange(Gateway& gateway, Duration timeout, EpochCallback callback)
      : loop_(gateway.get_loop()),
        end_time_(loop_.get_time() + timeout),
        deadline_(compute_reply_deadline(loop_.get_time(), timeout)),
        callback_(std::move(callback)) {}

  void fail_change(const Error& error) { std::exchange(callback_, nullptr)(error); }
  void submit_change(Submit submit) {
    submit(std::max(end_time_ - loop_.get_time(), Duration()), std::exchange(callback_, nullptr));
  }
  void submit_after_check(Check check, Submit submit) {
    const auto self = shared_from_this();
    const TimerId timer = loop_.start_timer(deadline_ - loop_.get_time(), [self] {
      self->fail_change(make_error(ErrorCode::kDeadlineExceeded,
                                   "the timeout elapsed while stored queries were being compiled"));
    });
    const auto status = std::make_shared<Status>();
    loop_.run_on_worker(
        WorkerQueue::kQuery, [status, check = std::move(check)]() mutable { *status = check(); },
        [self, timer, status, submit = std::move(submit)]() mutable {
          self->loop_.cancel_timer(timer);
          if (!self->callback_) return;
          *status ? self->submit_change(std::move(submit)) : self->fail_change(status->get_error());
        });
  }

 private:
  EventLoop& loop_;
  const MonotonicTime end_time_;
  const MonotonicTime deadline_;
  EpochCallback callback_;  // Empty once it was called or passed on.
};

}  // namespace

void put_query_set(Gateway& gateway, std::string name, QuerySet set, Duration timeout,
                   EpochCallback callback) {
  if (const Status status = check_set_shape(name, set, gateway.get_settings()); !status)
    return callback(status.get_error());
  const auto change = std::make_shared<CheckedChange>(gateway, timeout, std::move(callback));
  gateway.fetch_catalog(timeout, [&gateway, change, name = std::move(name),
                                  set = std::move(set)](const Result<CatalogPtr>& catalog) mutable {
    if (!catalog) return change->fail_change(catalog.get_error());
    MetadataUpdate update = make_query_set_update(name, &set);
    if (const Status status = check_set_is_storable(gateway, update); !status)
      return change->fail_change(status.get_error());
    change->submit_after_check(
        [set = std::move(set), catalog = *catalog, settings = gateway.get_settings().query] {
          return compile_query_set(set, catalog, settings);
        },
        [&gateway, update = std::move(update)](Duration remaining_time, EpochCallback reply) {
          gateway.submit_command(UpdateMetadata{{update}}, remaining_time, std::move(reply));
        });
  });
}

void put_schema_keeping_query_sets(Gateway& gateway, ExtendSchema command, Duration timeout,
                                   EpochCallback callback) {
  const auto change = std::make_shared<CheckedChange>(gateway, timeout, std::move(callback));
  gateway.fetch_catalog(timeout, [&gateway, change, command = std::move(command)](
                                     const Result<CatalogPtr>& catalog) mutable {
    if (!catalog) return change->fail_change(catalog.get_error());
    const QuerySetTablePtr table = gateway.get_timeline().get_query_sets();
    auto submit = [&gateway, command](Duration remaining_time, EpochCallback reply) mutable {
      gateway.put_schema(std::move(command), remaining_time, std::move(reply));
    };
    if (!table || table->sets.empty()) return change->submit_change(std::move(submit));
    change->submit_after_check(
        [table, command = std::move(command), current = *catalog,
         settings = gateway.get_settings().query]() -> Status {
          Result<Catalog> changed = apply_schema(*current, command.schema, command.consent);
          // The leader decides whether the change itself is allowed.
          if (!changed || changed->schema == current->schema) return {};
          return check_sets_stay_valid(
              *table, current, std::make_shared<const Catalog>(*std::move(changed)), settings);
        },
        std::move(submit));
  });
}

}  // namespace epochgraph
