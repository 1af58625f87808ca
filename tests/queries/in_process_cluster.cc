#include "tests/queries/in_process_cluster.h"

#include <simdjson.h>

#include <algorithm>
#include <deque>

#include "base/hash.h"
#include "cypher/value/value_json.h"
#include "model/event_parser.h"
#include "model/schema_json.h"
#include "model/slicer.h"
#include "query/subrequest/hop_forwarding.h"

namespace epochgraph {
namespace {

std::uint32_t get_server_count(const InProcessOptions& options) {
  return options.server_count == 0 ? options.partition_count : options.server_count;
}

TimestampMs get_epoch_time(Epoch epoch) {
  return InProcessCluster::kStartTime + static_cast<TimestampMs>(epoch.value);
}

}  // namespace

class InProcessCluster::Server final : public PartitionProvider {
 public:
  Server(const InProcessCluster& cluster, std::uint32_t index)
      : cluster_(cluster), index_(index), plan_cache_(cluster.options_.settings) {}

  const Partition* find_partition(PartitionId id, Epoch /*epoch*/) override {
    if (cluster_.options_.serves_only_target && id != cluster_.target_partition_) return nullptr;
    return id.value % cluster_.servers_.size() == index_ ? cluster_.partitions_[id.value].get()
                                                         : nullptr;
  }
  FragmentExecution& get_execution(std::size_t index) {
    while (executions_.size() <= index) {
      executions_.emplace_back(cluster_.options_.settings, plan_cache_, *this);
    }
    return executions_[index];
  }
  void reset_plans() { plan_cache_ = PlanCache(cluster_.options_.settings); }

  std::vector<SubRequest*> batch;

 private:
  const InProcessCluster& cluster_;
  std::uint32_t index_;
  PlanCache plan_cache_;
  std::deque<FragmentExecution> executions_;
};

Result<std::unique_ptr<InProcessCluster>> InProcessCluster::create(
    std::string_view schema_json, const InProcessOptions& options) {
  return catch_error([&] {
    Catalog empty;
    for (std::uint32_t index = 0; index < options.partition_count; ++index) {
      empty.topology.partitions.push_back({{ServerId(index % get_server_count(options))}});
    }
    Catalog catalog =
        get_or_throw(apply_schema(empty, get_or_throw(parse_schema_json(schema_json))));
    catalog.cluster_version = options.cluster_version;
    if (!options.replicates_indexes) catalog.replicated_properties.clear();
    return std::unique_ptr<InProcessCluster>(
        new InProcessCluster(options, std::make_shared<Catalog>(std::move(catalog))));
  });
}

InProcessCluster::InProcessCluster(const InProcessOptions& options, CatalogPtr catalog)
    : options_(options),
      catalog_(std::move(catalog)),
      plan_cache_(options_.settings),
      execution_(options_.settings),
      random_(options.reply_order_seed) {
  const auto replicated_stores = std::make_shared<ReplicatedStorePool>();
  for (PartitionId id; id.value < options.partition_count; ++id) {
    partitions_.push_back(std::make_unique<Partition>(id, catalog_));
    partitions_.back()->join_pool(replicated_stores);
  }

  for (std::uint32_t index = 0; index < get_server_count(options); ++index) {
    servers_.push_back(std::make_unique<Server>(*this, index));
  }
}

InProcessCluster::~InProcessCluster() = default;

void InProcessCluster::set_disabled_rules(const PlannerRuleSet& rules) {
  options_.settings.disabled_rules = rules;
  plan_cache_ = PlanCache(options_.settings);
  for (const std::unique_ptr<Server>& server : servers_) server->reset_plans();
}

Status InProcessCluster::apply_events(std::string_view event_lines) {
  const Result<EventBatch> batch = parse_event_lines(event_lines, catalog_->schema);
  RETURN_IF_ERROR(batch);
  apply_records(batch->records);
  return {};
}

void InProcessCluster::apply_records(std::string_view records) { apply_epoch(records, nullptr); }

void InProcessCluster::apply_epoch(std::string_view records, CatalogPtr new_catalog) {
  ++epoch_;
  if (new_catalog) catalog_ = new_catalog;
  catalogs_.push_back(catalog_);
  const std::vector<std::string> slices = slice_records(std::span(&records, 1), *catalog_);
  for (const std::unique_ptr<Partition>& partition : partitions_) {
    partition->apply_epoch(epoch_, get_epoch_time(epoch_), new_catalog,
                           slices[partition->get_id().value]);
    if (!slice_callback && !options_.retains_epochs) partition->advance_horizon(epoch_);
    if (!options_.runs_maintenance && !new_catalog) continue;
    while (partition->has_maintenance_work()) partition->run_maintenance_step(1'000'000);
  }
}

void InProcessCluster::change_catalog(Catalog catalog) {
  catalog.version = epoch_ + 1;
  apply_epoch({}, std::make_shared<Catalog>(std::move(catalog)));
}

void InProcessCluster::split_node(const NodeKey& key) {
  Catalog catalog = *catalog_;
  catalog.version = epoch_ + 1;
  std::vector<SplitNode> nodes = catalog.split_nodes.get_nodes();
  nodes.push_back({key, catalog.version, Epoch()});
  catalog.split_nodes = SplitNodeSet(nodes);
  apply_epoch({}, std::make_shared<Catalog>(catalog));
  nodes.back().cutover_epoch = ++catalog.version;
  catalog.split_nodes = SplitNodeSet(nodes);
  apply_epoch({}, std::make_shared<Catalog>(catalog));
}

std::string_view InProcessCluster::run_fragment(PartitionId partition, std::string_view request,
                                                Epoch epoch) {
  FragmentExecution& fragment = servers_[partition.value % servers_.size()]->get_execution(0);
  target_partition_ = partition;
  fragment.start(request, {partition, epoch, get_epoch_time(epoch)}, catalogs_.at(epoch.value));
  fragment.run(options_.work_budget);
  return finish_fragment(fragment);
}

std::string InProcessCluster::run_forwarding_fragment(PartitionId partition,
                                                      std::string_view request, Epoch epoch,
                                                      std::size_t max_request_count) {
  const std::string_view reply = run_fragment(partition, request, epoch);
  std::vector<ServerId> servers;
  for (ServerId id; id.value < servers_.size(); ++id) servers.push_back(id);
  const std::optional<SplitReply> split =
      split_reply(plan_cache_, catalogs_.at(epoch.value)->version, request, reply,
                  {servers, max_request_count});
  if (!split) return std::string(reply);
  ReplyMerger merger;
  merger.try_add_reply(split->remaining_reply);
  for (const ForwardedRequest& branch : split->requests) {
    const std::string branch_reply = run_forwarding_fragment(
        branch.partition, branch.request, epoch, max_request_count / split->requests.size() - 1);
    if (random_() % 8 == 0 || !merger.try_add_reply(branch_reply))
      merger.add_rows(branch.reply_rows);
  }
  return merger.encode_reply();
}

std::string_view InProcessCluster::finish_fragment(FragmentExecution& fragment) const {
  for (; !fragment.is_done(); fragment.run(options_.work_budget)) {
    if (slice_callback) slice_callback();
  }
  return fragment.get_reply();
}

void InProcessCluster::run_fragments(std::span<SubRequest> requests, Epoch epoch,
                                     std::size_t batch_size) {
  for (SubRequest& request : requests) {
    Server& server = *servers_[request.partition.value % servers_.size()];
    server.batch.push_back(&request);
    if (server.batch.size() == batch_size) run_batch(server, epoch);
  }
  for (const std::unique_ptr<Server>& server : servers_) run_batch(*server, epoch);
}

void InProcessCluster::run_batch(Server& server, Epoch epoch) {
  absl::InlinedVector<FragmentExecution*, FragmentExecution::kMaxBatchSize> fragments;
  for (const SubRequest* request : server.batch) {
    fragments.push_back(&server.get_execution(fragments.size()));
    target_partition_ = request->partition;
    fragments.back()->start(request->bytes, {request->partition, epoch, get_epoch_time(epoch)},
                            catalog_);
  }
  FragmentExecution::run_batch(fragments, options_.work_budget);
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    server.batch[index]->bytes = finish_fragment(*fragments[index]);
  }
  server.batch.clear();
}

Result<QueryOutcome> InProcessCluster::run_query(std::string_view text,
                                                 std::string_view parameters_json) {
  return run_query(text, parameters_json, epoch_);
}

Result<QueryOutcome> InProcessCluster::run_query(std::string_view text,
                                                 std::string_view parameters_json, Epoch epoch) {
  simdjson::dom::parser parser;
  simdjson::dom::element json;
  if (parser.parse(parameters_json.data(), parameters_json.size()).get(json) != simdjson::SUCCESS) {
    return make_error(ErrorCode::kInvalidRequest, "parameters_json is not valid JSON");
  }
  const Result<Value> parameters = convert_json_to_value(json);
  RETURN_IF_ERROR(parameters);
  return run_query(text, *parameters, epoch);
}

Result<QueryOutcome> InProcessCluster::run_query(std::string_view text, const Value& parameters) {
  return run_query(text, parameters, epoch_);
}

Result<QueryOutcome> InProcessCluster::run_query(std::string_view text, const Value& parameters,
                                                 Epoch epoch) {
  Result<QueryPlanPtr> plan = plan_cache_.get_plan(text, catalogs_.at(epoch.value));
  RETURN_IF_ERROR(plan);
  execution_.start(*std::move(plan), parameters,
                   {epoch, get_epoch_time(epoch), 0, mix_bits(++query_count_)});
  std::deque<SubRequest> pending;
  for (ExecutionState state = {}; state != ExecutionState::kFinished;) {
    state = execution_.run(options_.work_budget);
    if (state == ExecutionState::kFailed) return execution_.get_error();
    std::ranges::move(execution_.get_new_requests(), std::back_inserter(pending));
    const bool is_shuffled = options_.reply_order_seed != 0;
    if (is_shuffled) std::ranges::shuffle(pending, random_);
    for (bool is_ready = state != ExecutionState::kWaiting; !is_ready; pending.pop_front()) {
      GRAPH_CHECK(!pending.empty(), "the query waits, but no sub-request is outstanding");
      const SubRequest& request = pending.front();
      std::string merged_reply;
      if (options_.forwards_hops) {
        merged_reply = run_forwarding_fragment(request.partition, request.bytes, epoch, 24);
      }
      const std::string_view reply = options_.forwards_hops
                                         ? merged_reply
                                         : run_fragment(request.partition, request.bytes, epoch);
      is_ready = execution_.add_reply(request.id, reply);
      if (is_shuffled) execution_.add_reply(request.id, reply);
    }
  }
  const QueryResult& result = execution_.get_result();
  QueryOutcome outcome{{result.columns.begin(), result.columns.end()},
                       {},
                       result.profile,
                       execution_.get_counters()};
  for (std::size_t index = 0; index < result.get_row_count(); ++index) {
    outcome.rows.emplace_back(result.get_row(index).begin(), result.get_row(index).end());
  }
  return outcome;
}

std::string InProcessCluster::format_row(std::span<const Value> row) const {
  std::string text;
  JsonWriter writer(text);
  writer.begin_array();
  for (const Value& value : row) write_value_json(writer, value, catalog_->schema);
  writer.end_array();
  return text;
}

}  // namespace epochgraph
