#include "query/subrequest/fragment_execution.h"

#include "base/codec.h"
#include "base/query_isolation.h"
#include "cypher/value/zone_usage.h"
#include "graph/partials/step_lock.h"
#include "model/value_limits.h"
#include "query/execution/group_table.h"
#include "query/execution/pipeline.h"
#include "query/execution/sort_buffer.h"
#include "query/subrequest/group_selector.h"
#include "query/subrequest/local_partitions.h"
#include "query/subrequest/local_subqueries.h"
#include "query/subrequest/output_collector.h"

namespace epochgraph {
namespace {

// The size of the reply is checked after this much work.
constexpr WorkBudget kPageCheckInterval = 4096;
// Decoding this many bytes of rows is about that much work.
constexpr std::size_t kLoadedBytesPerStep = 16 << 10;
// A sink takes about this many times the memory of its encoding.
constexpr std::size_t kSinkExpansion = 4;
// A sub-request that may select the best of all groups keeps this many pages of them.
constexpr std::size_t kLocalGroupPageCount = 16;

static_assert(std::cmp_greater(QuerySettings().max_reply_bytes, kMaxElementBytes));

}  // namespace

std::string_view find_query_text(std::string_view request) {
  ByteReader reader(request);
  const Result<RequestHeader> header = catch_error([&] { return decode_request_header(reader); });
  return header ? header->text : std::string_view();
}

PlanFingerprint find_plan_fingerprint(std::string_view request) {
  ByteReader reader(request);
  reader.read_byte();
  return reader.read_fixed<PlanFingerprint>();
}

Error make_compilation_decline(const Error& cause) {
  if (cause.code == ErrorCode::kThrottled) return cause;
  return make_error(ErrorCode::kUnavailable,
                    "a storage server cannot compile a query that the gateway accepted; their "
                    "versions or query settings differ: {}",
                    cause.message);
}

class FragmentExecution::Implementation final : public PipelineHost {
 public:
  Implementation(const QuerySettings& settings, PlanCache& plan_cache, PartitionProvider& provider)
      : plan_cache_(plan_cache), provider_(provider), partitions_(provider), context_(settings) {
    context_.partitions = &partitions_;
  }

  std::unique_ptr<Implementation> create_replacement() const {
    return std::make_unique<Implementation>(context_.settings, plan_cache_, provider_);
  }

  // Requires clear().
  void start(std::string_view request, const FragmentTarget& target, const CatalogPtr& catalog) {
    const ValueLimitScope limit_scope(context_.settings.get_value_limits());
    run_guarded([&] { load_request(request, target, catalog); });
  }

  void begin_run(WorkBudget work_budget, bool shares_prefetching) {
    slice_budget_ = remaining_budget_ = std::max<WorkBudget>(work_budget, 1);
    partitions_.begin_slice();
    pipeline_.get_scheduler().share_prefetching(shares_prefetching);
  }

  // Returns true if the run is not over, and continues after take_prefetch_keys.
  bool continue_run() {
    const ValueLimitScope limit_scope(context_.settings.get_value_limits());
    while (!is_done_ && remaining_budget_ > 0 && !is_blocked()) {
      const WorkBudget step_budget = std::min(remaining_budget_, kPageCheckInterval);
      context_.begin_slice(step_budget);
      const std::uint64_t warming_request_count = thread_warming_request_count;
      const std::uint64_t blocked_step_count = thread_blocked_step_count;
      run_guarded([&] { run_step(); });
      if (thread_blocked_step_count != blocked_step_count) partitions_.mark_blocked();
      if (thread_warming_request_count != warming_request_count) {
        requests_warming_ = true;
        aggregate_use_ = thread_warming_request;
      }
      remaining_budget_ -= step_budget - context_.budget;
      if (!is_done_ && pipeline_.get_scheduler().is_stalled()) return true;
    }
    return false;
  }

  void take_prefetch_keys(std::vector<PrefetchKey>& keys) {
    if (!is_done_ && phase_ == Phase::kRunning) pipeline_.get_scheduler().take_prefetch_keys(keys);
  }
  std::vector<PrefetchKey>& get_batch_keys() { return batch_keys_; }

  void clear() {
    is_done_ = requests_warming_ = false;
    decline_reason_.reset();
    if (!zone_usage_.is_empty()) zone_usage_ = {};
    reset_buffer(reply_);
    reset_buffer(sink_rows_);
    if (!request_copy_.empty()) std::string().swap(request_copy_);
    if (!plan_) return;
    pipeline_.clear();
    subqueries_.clear();
    if (sink_ != nullptr) sink_->clear();
    if (next_stage_ != nullptr) group_table_.clear();
    if (std::exchange(selects_groups_, false)) group_selector_->clear();
    next_stage_ = nullptr;
    sink_ = nullptr;
    frame_.clear();
    if (std::exchange(context_.has_large_containers, false)) context_.garbage.clear();
    context_.end_execution();
    plan_.reset();
  }

  bool is_done() const { return is_done_; }
  bool is_blocked() const { return !is_done_ && partitions_.is_blocked(); }
  // False after an exception that may have left the state inconsistent.
  bool is_reusable() const { return is_reusable_; }
  WorkBudget get_slice_work() const { return slice_budget_ - remaining_budget_; }
  const Error* find_decline_reason() const { return decline_reason_.get(); }
  std::string_view get_reply() const { return reply_; }
  std::uint64_t get_edge_count() const { return context_.edge_count; }
  bool requests_warming() const { return requests_warming_; }
  const AggregateUse& get_aggregate_use() const { return aggregate_use_; }
  std::string_view get_query_text() const { return plan_->text; }

 private:
  enum class Phase : std::uint8_t { kLoading, kRunning, kSelectingGroups, kEncoding, kFreeing };

  template <typename Step>
  void run_guarded(Step step) {
    const Status status = run_isolated([&] {
      try {
        const ReadLatchScope latch_scope;
        const ZoneUsageScope zone_scope(zone_usage_);
        step();
      } catch (const ErrorException& exception) {
        fail_request(exception.get_error());
      }
      if (is_done_ && !zone_usage_.is_empty()) prepend_zone_digests();
    });
    if (status) return;
    is_reusable_ = false;
    fail_request(status.get_error());
  }

  // An error may depend on the rules too. After overrides the list may be empty; it still keeps
  // split_reply from decoding the request without them.
  void prepend_zone_digests() {
    if (!plan_) return;
    reply_.insert(
        0, encode_to_string(std::pair(ReplyKind::kZoneDigests, zone_usage_.encode_digests())));
  }

  void load_request(std::string_view request, const FragmentTarget& target,
                    const CatalogPtr& catalog) {
    ByteReader reader(request);
    const RequestHeader header = decode_request_header(reader);
    plan_ = plan_cache_.find_plan(header.fingerprint, catalog->version);
    if (!plan_ && header.text.empty()) {
      reply_.push_back(static_cast<char>(ReplyKind::kPlanMissing));
      is_done_ = true;
      return;
    }
    if (!plan_) {
      Result<QueryPlanPtr> compiled = plan_cache_.get_plan(header.text, catalog);
      if (!compiled) return fail_request(make_compilation_decline(compiled.get_error()));
      plan_ = *std::move(compiled);
    }
    require_well_formed(plan_->fingerprint == header.fingerprint);
    if (plan_->plan_hash != header.plan_hash) {
      throw_error(ErrorCode::kUnavailable,
                  "a storage server compiles the query to plan {:016x} and the gateway to {:016x}: "
                  "their versions or query settings differ",
                  plan_->plan_hash, header.plan_hash);
    }
    require_well_formed(header.stage < plan_->stages.size() &&
                        target.partition.value < catalog->get_partition_count());
    const Stage& stage = plan_->stages[header.stage];
    require_well_formed(header.first_operator < stage.get_sink_index() && !stage.row_slots.empty());

    partitions_.start(target, catalog->get_partition_count());
    if (!partitions_.has_snapshot(target.partition)) {
      throw_error(ErrorCode::kUnavailable, "this replica of partition {} does not have epoch {}",
                  target.partition, target.epoch);
    }
    require_well_formed(zone_usage_.load_overrides(header.zone_overrides));
    context_.plan = plan_.get();
    const TimestampMs read_time = target.epoch_time + header.time_offset_ms;
    require_well_formed(header.time_offset_ms == 0 || read_time <= kMaxTimestampMs);
    context_.functions = {&plan_->catalog->schema, target.epoch, read_time};
    context_.time_offset_ms = header.time_offset_ms;
    context_.edge_count = context_.node_count = 0;
    const std::size_t payload_bytes = reader.get_remaining().size();
    frame_.resize(plan_->slots.size());
    decode_slots(reader, context_, stage.global_slots[header.first_operator], frame_);
    if (has_next_stage_values(stage, header)) {
      require_well_formed(stage.local_next_stage.has_value());
      next_stage_ = &plan_->stages[*stage.local_next_stage];
      decode_slots(reader, context_, next_stage_->global_slots[0], frame_);
    }
    if (plan_->is_volatile) context_.functions.random_state = reader.read_fixed<std::uint64_t>();
    require_well_formed(reader.is_ok());
    phase_ = Phase::kLoading;
    stage_ = &stage;
    sink_ = start_sink(stage);
    pipeline_.start(stage, sink_);
    pipeline_.forward_long_rows();
    pipeline_.set_latch_wait(LatchWait::kBrief);
    if (next_stage_ != nullptr && stage.grouped_scan) start_group_selector(stage);
    reply_.push_back(static_cast<char>(ReplyKind::kRows));
    page_bytes_ = header.page_bytes;
    max_group_bytes_ = 0;
    value_bytes_ = payload_bytes - reader.get_remaining().size();
    unloaded_rows_ = reader.get_remaining();
    load_next_rows();
    if (!unloaded_rows_.empty()) unloaded_rows_ = request_copy_.assign(unloaded_rows_);
  }

  void load_next_rows() {
    ByteReader reader(unloaded_rows_);
    const std::size_t end_size =
        unloaded_rows_.size() -
        std::min(unloaded_rows_.size(), context_.settings.scale_threshold(kLoadedBytesPerStep));
    while (reader.get_remaining().size() > end_size) {
      const std::uint64_t number = reader.read_varint();
      const std::size_t remaining_bytes = reader.get_remaining().size();
      require_well_formed(number <= plan_->partition_groups.size());
      if (number < plan_->partition_groups.size()) {
        load_row(*stage_, PartitionId(static_cast<std::uint32_t>(number)), reader.read_string());
      } else {
        decode_definition(reader, context_.shared_values.defined_values, context_);
        value_bytes_ += remaining_bytes - reader.get_remaining().size();
      }
    }
    unloaded_rows_ = reader.get_remaining();
    if (!unloaded_rows_.empty()) return;
    // The request for the next page repeats the values, so a page is at least as large as they are.
    page_bytes_ = std::min(std::max(page_bytes_, context_.settings.scale_threshold(value_bytes_)),
                           static_cast<std::size_t>(context_.settings.max_reply_bytes) / 4);
    phase_ = Phase::kRunning;
  }

  void start_group_selector(const Stage& stage) {
    if (!group_selector_) {
      group_selector_ = std::make_unique<GroupSelector>(context_, frame_, *this, group_table_);
    }
    selects_groups_ = true;
    group_selector_->start(stage);
  }

  void load_row(const Stage& stage, PartitionId partition, std::string_view row) {
    if (partitions_.has_snapshot(partition)) {
      const DecodedRow decoded = decode_row(context_, stage, row, frame_);
      if (selects_groups_ && decoded.operator_index != stage.grouped_scan) {
        group_selector_->mark_batch_incomplete();
      }
      pipeline_.accept_row(decoded, partition);
    } else {
      // This replica lags or recovers. The row comes first in a later request, which waits for it.
      forward_row(Destination::make_partition(partition, true), row);
    }
  }

  // Returns nullptr if the rows themselves are the smallest form of the partial result.
  Sink* start_sink(const Stage& stage) {
    const Subplan& subplan = plan_->subplans[stage.subplan];
    if (const auto* group = std::get_if<GroupSink>(&stage.sink)) {
      if (!GroupTable::reduces_rows(*group) && next_stage_ == nullptr) return nullptr;
      group_table_.start(*group, subplan.argument_index, frame_);
      return &group_table_;
    }
    if (const auto* sort = std::get_if<SortSink>(&stage.sink)) {
      if (!SortBuffer::reduces_rows(*sort)) return nullptr;
      sort_buffer_.start(*sort, subplan.argument_index, frame_);
      return &sort_buffer_;
    }
    if (!OutputCollector::reduces_rows(subplan)) return nullptr;
    output_.start(subplan, 0, frame_);
    return &output_;
  }

  // Spends the context's budget, or completes the reply.
  void run_step() {
    if (phase_ == Phase::kLoading) {
      context_.charge_work(kPageCheckInterval);
      return load_next_rows();
    }
    if (phase_ == Phase::kRunning) {
      if (selects_groups_ ? group_selector_->run_rows(pipeline_, reply_) : pipeline_.run()) {
        const bool has_complete_groups = has_all_groups();
        finish_rows();
        if (has_complete_groups) start_next_stage();
      } else if (is_page_full()) {
        pipeline_.defer_rows();
        finish_rows();
      }
    }
    while (phase_ == Phase::kSelectingGroups && context_.budget > 0) {
      if (group_table_.drain_row(frame_) == DrainState::kRow) {
        pipeline_.push_row(0);
      } else {
        phase_ = Phase::kEncoding;
      }
    }
    if (phase_ == Phase::kEncoding && encode_results()) {
      phase_ = Phase::kFreeing;
      if (next_stage_ != nullptr && group_table_.get_byte_count() / kSinkExpansion > page_bytes_) {
        context_.has_large_containers = true;
        group_table_.clear();
      }
    }
    if (phase_ == Phase::kFreeing && context_.free_garbage()) finish_reply();
  }

  // True if the next stage may run here, and no row has left this server so far.
  bool has_all_groups() const {
    return next_stage_ != nullptr && !selects_groups_ && reply_.size() == 1;
  }

  bool encode_results() {
    if (selects_groups_) return group_selector_->encode_results(reply_);
    ByteWriter writer(reply_);
    return sink_ == nullptr || sink_->encode_partial(writer);
  }

  void start_next_stage() {
    GRAPH_CHECK(sink_ == &group_table_, "the next stage needs the groups of this one");
    reply_[0] = static_cast<char>(ReplyKind::kNextStageRows);
    sink_ = start_sink(*next_stage_);
    pipeline_.start(*next_stage_, sink_);
    phase_ = Phase::kSelectingGroups;
  }

  std::size_t get_reply_bytes() const {
    return context_.shared_values.reply_definitions.size() + reply_.size() + sink_rows_.size();
  }

  bool is_page_full() {
    const std::size_t sink_bytes = (sink_ != nullptr ? sink_->get_byte_count() : 0) +
                                   (selects_groups_ ? group_selector_->get_byte_count() : 0);
    if (get_reply_bytes() + sink_bytes / kSinkExpansion <= page_bytes_) return false;
    return !has_all_groups() || (sink_bytes > max_group_bytes_ && !try_double_groups(sink_bytes));
  }

  // Lets the groups grow beyond a page, if that risks no error.
  bool try_double_groups(std::size_t group_bytes) {
    const QuerySettings& settings = context_.settings;
    const std::size_t limit_bytes =
        std::min<std::size_t>(page_bytes_ * kSinkExpansion * kLocalGroupPageCount,
                              std::min(settings.max_memory_bytes, settings.max_reply_bytes) / 4);
    max_group_bytes_ = std::min(2 * group_bytes, limit_bytes);
    return group_bytes < limit_bytes &&
           run_isolated([&] { require_spare_memory(group_bytes, 2 * group_bytes); });
  }

  void check_reply_size() const {
    if (get_reply_bytes() > static_cast<std::size_t>(context_.settings.max_reply_bytes))
        [[unlikely]] {
      throw_error(ErrorCode::kLimitExceeded,
                  "an intermediate result of one partition exceeds max_reply_bytes ({})",
                  context_.settings.max_reply_bytes);
    }
  }

  void finish_rows() {
    GRAPH_CHECK(phase_ == Phase::kRunning, "the rows of a reply end twice");
    ByteWriter writer(reply_);
    writer.write_byte(kEndTag);
    writer.write_varint(context_.edge_count);
    writer.write_varint(context_.node_count);
    phase_ = Phase::kEncoding;
  }

  void finish_reply() {
    GRAPH_CHECK(phase_ == Phase::kFreeing && !is_done_,
                "a reply of {} bytes ends in the wrong phase", reply_.size());
    check_reply_size();
    if (const std::string& definitions = context_.shared_values.reply_definitions;
        !definitions.empty()) {
      reply_.insert(
          0, encode_to_string(std::pair(ReplyKind::kDefinitions, std::string_view(definitions))));
    }
    if (sink_rows_.size() > kMaxRetainedBytes) {
      // Moving the rows within their buffer touches no new memory.
      reply_ = std::move(sink_rows_.insert(0, reply_));
      sink_rows_.clear();
    } else {
      reply_.append(sink_rows_);
    }
    is_done_ = true;
  }

  void fail_request(const Error& error) {
    reply_.assign(1, static_cast<char>(ReplyKind::kError));
    ByteWriter writer(reply_);
    encode_value(writer, error);
    if (error.code == ErrorCode::kUnavailable) decline_reason_ = std::make_unique<Error>(error);
    is_done_ = true;
  }

  void forward_row(Destination destination, std::string_view row) override {
    if (selects_groups_) group_selector_->mark_batch_incomplete();
    if (destination.code == Destination::kSink) {
      if (sink_rows_.empty() && row.size() > kMaxRetainedBytes) {
        sink_rows_.reserve(row.size() + kMaxRetainedBytes);  // Also for the start of the reply.
      }
      sink_rows_.append(row);
    } else {
      ByteWriter writer(reply_);
      writer.write_varint(destination.get_tag());
      writer.write_string(row);
    }
    check_reply_size();
  }

  std::optional<Value> resolve_subquery(std::uint32_t subplan) override {
    return subqueries_.try_subquery(subplan);
  }

  PlanCache& plan_cache_;
  PartitionProvider& provider_;
  LocalPartitions partitions_;
  ExecutionContext context_;
  QueryPlanPtr plan_;
  ZoneUsage zone_usage_;
  Frame frame_;
  Pipeline pipeline_{context_, frame_, *this};
  LocalSubqueries subqueries_{context_, frame_};
  SortBuffer sort_buffer_{context_};
  GroupTable group_table_{context_};
  OutputCollector output_{context_};
  Sink* sink_ = nullptr;
  const Stage* stage_ = nullptr;
  const Stage* next_stage_ = nullptr;  // Set if the request may run it.
  std::unique_ptr<GroupSelector> group_selector_;
  bool selects_groups_ = false;
  Phase phase_ = Phase::kRunning;
  std::size_t page_bytes_ = 0;
  std::size_t max_group_bytes_ = 0;  // What try_double_groups has allowed.
  std::size_t value_bytes_ = 0;      // Of the global and shared values in the request.
  std::string_view unloaded_rows_;
  std::string request_copy_;  // Holds `unloaded_rows_` after start().
  WorkBudget slice_budget_ = 0;
  WorkBudget remaining_budget_ = 0;
  std::vector<PrefetchKey> batch_keys_;  // Of the batch whose first execution this is.
  std::string reply_;
  std::string sink_rows_;  // The end of the reply, if there is no `sink_`.
  bool is_done_ = false;
  bool is_reusable_ = true;
  bool requests_warming_ = false;
  AggregateUse aggregate_use_;
  std::unique_ptr<Error> decline_reason_;
};

FragmentExecution::FragmentExecution(const QuerySettings& settings, PlanCache& plan_cache,
                                     PartitionProvider& partitions)
    : implementation_(std::make_unique<Implementation>(settings, plan_cache, partitions)) {}
FragmentExecution::~FragmentExecution() = default;

void FragmentExecution::start(std::string_view request, const FragmentTarget& target,
                              const CatalogPtr& catalog) {
  clear();
  implementation_->start(request, target, catalog);
}
bool FragmentExecution::run(WorkBudget work_budget) {
  implementation_->begin_run(work_budget, false);
  implementation_->continue_run();
  return is_done();
}

void FragmentExecution::run_batch(std::span<FragmentExecution* const> executions,
                                  WorkBudget work_budget) {
  if (executions.empty()) return;
  GRAPH_CHECK(executions.size() <= kMaxBatchSize, "a batch has {} sub-requests", executions.size());
  absl::InlinedVector<Implementation*, kMaxBatchSize> running;
  for (FragmentExecution* execution : executions) {
    running.push_back(execution->implementation_.get());
    running.back()->begin_run(work_budget, executions.size() > 1);
  }
  std::vector<PrefetchKey>& keys = running.front()->get_batch_keys();
  while (!running.empty()) {
    keys.clear();
    {
      const ReadLatchScope latch_scope;
      for (Implementation* execution : running) execution->take_prefetch_keys(keys);
      if (keys.size() > 1) Snapshot::prefetch_keys(keys);
    }
    std::size_t running_count = 0;
    for (Implementation* execution : running) {
      if (execution->continue_run()) running[running_count++] = execution;
    }
    running.resize(running_count);
  }
}

bool FragmentExecution::is_done() const { return implementation_->is_done(); }
bool FragmentExecution::is_blocked() const { return implementation_->is_blocked(); }
WorkBudget FragmentExecution::get_slice_work() const { return implementation_->get_slice_work(); }
const Error* FragmentExecution::find_decline_reason() const {
  return implementation_->find_decline_reason();
}
std::uint64_t FragmentExecution::get_edge_count() const {
  return implementation_->get_edge_count();
}
bool FragmentExecution::requests_warming() const { return implementation_->requests_warming(); }
std::string_view FragmentExecution::get_query_text() const {
  return implementation_->get_query_text();
}
const AggregateUse& FragmentExecution::get_aggregate_use() const {
  return implementation_->get_aggregate_use();
}
std::string FragmentExecution::add_query_text(std::string_view request) const {
  ByteReader reader(request);
  RequestHeader header = decode_request_header(reader);
  header.text = implementation_->get_query_text();
  std::string result;
  ByteWriter writer(result);
  encode_request_header(writer, header);
  writer.write_raw(reader.get_remaining());
  return result;
}
std::string_view FragmentExecution::get_reply() const { return implementation_->get_reply(); }
void FragmentExecution::clear() {
  if (implementation_->is_reusable() && run_isolated([&] { implementation_->clear(); })) return;
  implementation_ = implementation_->create_replacement();
}

}  // namespace epochgraph
