#include "query/coordinator/subplan_run.h"

#include "base/codec.h"

namespace epochgraph {
namespace {

// Most records have a node or a few numbers.
constexpr std::size_t kTypicalRecordBytes = 14;

// What a child run takes besides its object and its frame, for a few operators.
constexpr std::size_t kChildBufferBytes = 4096;
// A pooled run keeps its children for the first count of subplans, and for up to the second while
// its plans have that many.
constexpr std::size_t kMinRetainedMemoCount = 16;
constexpr std::size_t kMaxRetainedMemoCount = 64;

void release_sink(std::unique_ptr<Sink>& sink) {
  if (sink) std::exchange(sink, nullptr)->clear();
}

}  // namespace

SubplanRun::SubplanRun(ExecutionContext& context, RequestTable& requests)
    : context_(context),
      requests_(requests),
      pipeline_(context, frame_, *this),
      exchange_(context, requests, frame_),
      arguments_(context),
      output_(context) {}

void SubplanRun::clear() {
  if (tie_run_) std::exchange(tie_run_, nullptr)->clear();
  for (const std::uint32_t subplan : used_memos_) {
    SubqueryMemo& memo = memos_[subplan];
    memo.arguments.reset();
    memo.results.reset();
    memo.child->clear();
    memo.is_running = false;
  }
  used_memos_.clear();
  if (memos_.size() > kMinRetainedMemoCount &&
      memos_.size() > std::min(kMaxRetainedMemoCount, context_.plan->subplans.size())) {
    memos_ = std::vector<SubqueryMemo>();
  }
  child_memory_.release_all();
  running_child_count_ = 0;
  current_reply_ = nullptr;
  reply_sink_ = nullptr;
  postponed_records_.clear();
  pipeline_.clear();
  exchange_.clear();
  arguments_.reset();
  release_sink(input_);
  release_sink(owned_sink_);
  release_sink(next_sink_);
  output_.clear();
  reset_buffer(frame_);
  reset_buffer(encoded_arguments_);
}

void SubplanRun::start(std::uint32_t subplan_index, std::uint32_t round_count) {
  subplan_ = &context_.plan->subplans[subplan_index];
  if (subplan_->result == SubplanResult::kJoin) {
    std::vector<Value> keys;
    while (!arguments_.move_values(keys)) {
      // The keys are one value, which max_value_bytes bounds.
    }
    arguments_.reset();
    frame_[subplan_->argument_list] = Value::make_list(std::move(keys));
  }
  if (arguments_.get_row_count() == 0) arguments_.append_row(frame_, {});
  round_count_ = round_count;
  output_.start(*subplan_, arguments_.get_row_count(), frame_);
  stage_position_ = 0;
  end_position_ = subplan_->stages.size();
  is_finished_ = false;
  start_stage();
}

void SubplanRun::start_stage() {
  GRAPH_CHECK(running_child_count_ == 0, "a stage starts while {} subqueries run",
              running_child_count_);
  const std::uint32_t stage_index = subplan_->stages[stage_position_];
  stage_ = &context_.plan->stages[stage_index];
  release_sink(input_);
  input_ = std::move(owned_sink_);  // Null after an OutputSink, which ends a branch.
  GRAPH_CHECK(stage_->starts_branch == (input_ == nullptr), "stage {} has the wrong kind of input",
              stage_index);
  grouped_argument_count_ = arguments_.get_row_count();
  sink_ = start_sink(*stage_);
  fed_argument_count_ = 0;
  is_input_done_ = expects_only_records_ = false;
  current_reply_ = nullptr;
  reply_sink_ = nullptr;
  postponed_records_.clear();
  pipeline_.start(*stage_, sink_);
  const bool may_stop_early =
      sink_->can_stop_early() && !sink_->stops_at_ordinal() && subplan_->argument_index == kNoSlot;
  const bool counts_rows = sink_ == &output_ && OutputCollector::reduces_rows(*subplan_);
  exchange_.start(stage_index, may_stop_early, may_stop_early && counts_rows);
  if (may_stop_early || (sink_->can_stop_early() && !counts_rows))
    exchange_.start_with_small_pages();
}

std::unique_ptr<Sink> SubplanRun::create_sink(const Stage& stage) {
  if (const auto* sort = std::get_if<SortSink>(&stage.sink)) {
    auto buffer = std::make_unique<SortBuffer>(context_);
    buffer->start(*sort, subplan_->argument_index, frame_);
    return buffer;
  }
  auto table = std::make_unique<GroupTable>(context_);
  table->start(std::get<GroupSink>(stage.sink), subplan_->argument_index, frame_);
  return table;
}

Sink* SubplanRun::start_sink(const Stage& stage) {
  if (const auto* output = std::get_if<OutputSink>(&stage.sink)) {
    output_.begin_branch(*output);
    return &output_;
  }
  const auto* group = std::get_if<GroupSink>(&stage.sink);
  if (group != nullptr && group->keys.empty()) grouped_argument_count_ = 0;
  return (owned_sink_ = next_sink_ ? std::move(next_sink_) : create_sink(stage)).get();
}

// An aggregation without keys yields a row even for arguments that have no input.
void SubplanRun::create_argument_groups() {
  while (grouped_argument_count_ < arguments_.get_row_count() && context_.budget > 0) {
    context_.charge_work(kRowCost);
    load_arguments(grouped_argument_count_++);
    static_cast<GroupTable*>(sink_)->find_or_add_group(frame_);
  }
}

void SubplanRun::load_arguments(std::size_t index) {
  if (subplan_->argument_index == kNoSlot) return;
  arguments_.load_row(index, subplan_->argument_slots, frame_);
  frame_[subplan_->argument_index] = Value::make_int(static_cast<std::int64_t>(index));
}

ExecutionState SubplanRun::run() {
  while (!is_finished_) {
    if (tie_run_) {
      const ExecutionState state = continue_tie_run();
      if (state != ExecutionState::kFinished) return state;
    }
    if (running_child_count_ > 0) {
      const ExecutionState state = run_children();
      if (state != ExecutionState::kFinished) return state;
      pipeline_.get_scheduler().retry_suspended_rows();
    }
    if (!sink_->is_complete()) {
      if (context_.budget <= 0 || !pipeline_.run()) return ExecutionState::kRunnable;
    }
    if (sink_->is_complete()) {
      // The remaining work of the stage is abandoned.
    } else if (!is_input_done_) {
      feed_input();
      continue;
    } else if (reply_sink_ != nullptr) {
      merge_records();
      continue;
    } else if (current_reply_ != nullptr) {
      process_reply();
      continue;
    } else if (exchange_.is_round_open()) {
      RowBatch* batch = exchange_.find_reply();
      if (batch == nullptr) return ExecutionState::kWaiting;
      begin_reply(*batch);
      continue;
    } else if (pipeline_.get_scheduler().has_suspended_rows() && !exchange_.has_new_rows()) {
      start_children();
      continue;
    } else if (exchange_.has_unsent_rows() && sink_->has_excess_ties()) {
      start_tie_run();
      continue;
    } else if (exchange_.has_unsent_rows()) {
      ++round_count_;
      exchange_.send_round(sink_->get_byte_count() == 0 && postponed_records_.is_empty() &&
                           !pipeline_.get_scheduler().has_suspended_rows());
      return ExecutionState::kWaiting;
    } else if (!postponed_records_.is_empty()) {
      begin_postponed_records();
      continue;
    } else if (grouped_argument_count_ < arguments_.get_row_count()) {
      create_argument_groups();
      continue;
    }
    GRAPH_CHECK(sink_->is_complete() || !(pipeline_.get_scheduler().has_queued_rows() ||
                                          pipeline_.get_scheduler().has_suspended_rows()),
                "stage {} ends before all its rows have", subplan_->stages[stage_position_]);
    is_finished_ = ++stage_position_ == end_position_ || output_.is_complete();
    if (!is_finished_) start_stage();
  }
  exchange_.clear();
  return ExecutionState::kFinished;
}

void SubplanRun::feed_input() {
  if (input_ == nullptr) {
    load_arguments(fed_argument_count_++);
    is_input_done_ = fed_argument_count_ == arguments_.get_row_count();
    pipeline_.push_row(0);
    return;
  }
  do {
    const DrainState state = input_->drain_row(frame_);
    if (state == DrainState::kRow) pipeline_.push_row(0);
    is_input_done_ = state == DrainState::kDone;
  } while (context_.charge_work(1) && !is_input_done_ &&
           !pipeline_.get_scheduler().has_queued_rows() && !sink_->is_complete());
}

void SubplanRun::begin_reply(RowBatch& batch) {
  GRAPH_CHECK(current_reply_ == nullptr && reply_sink_ == nullptr,
              "the reply to request {} interrupts another", batch.request_id);
  reply_reader_ = ByteReader(batch.reply);
  auto kind = static_cast<ReplyKind>(reply_reader_.read_byte());
  if (kind == ReplyKind::kZoneDigests) {
    if (exchange_.resend_if_zones_differ(batch, reply_reader_.read_string())) return;
    kind = static_cast<ReplyKind>(reply_reader_.read_byte());
  }
  if (kind == ReplyKind::kDefinitions) {
    for (ByteReader reader(reply_reader_.read_string()); !reader.is_at_end();) {
      decode_definition(reader, batch.defined_values, context_);
    }
    kind = static_cast<ReplyKind>(reply_reader_.read_byte());
  }
  if (kind == ReplyKind::kPlanMissing) return exchange_.resend_with_text(batch);
  if (kind == ReplyKind::kError) {
    Error decoded;
    decode_value(reply_reader_, decoded);
    require_well_formed(reply_reader_.is_ok() && decoded.code <= ErrorCode::kDataLoss);
    throw ErrorException(std::move(decoded));
  }
  if (kind == ReplyKind::kNextStageRows) {
    // The storage server has run the next stage's operators, and sends the rows of its sink.
    require_well_formed(exchange_.has_round_all_rows());
    release_sink(owned_sink_);
    stage_ = &context_.plan->stages[subplan_->stages[++stage_position_]];
    sink_ = start_sink(*stage_);
    pipeline_.start(*stage_, sink_);
    expects_only_records_ = true;
  }
  require_well_formed(kind == ReplyKind::kRows || kind == ReplyKind::kNextStageRows);
  current_reply_ = &batch;
}

void SubplanRun::process_reply() {
  while (context_.budget > 0 && !sink_->is_complete()) {
    const std::uint64_t tag = reply_reader_.read_varint();
    if (tag == kEndTag) return finish_rows();
    require_well_formed(!expects_only_records_);
    context_.charge_work(kRowCost);
    if (tag == kRecordTag) {
      sink_->merge_record(reply_reader_, frame_);
      continue;
    }
    const Destination destination = Destination::from_tag(tag);
    const std::string_view row = reply_reader_.read_string();
    context_.charge_bytes(row.size());
    if (destination.code == Destination::kCoordinator) {
      pipeline_.push_row(decode_row(context_, *stage_, row, frame_).operator_index);
    } else if (!is_row_obsolete(row)) {
      exchange_.add_row(destination, row);
    }
  }
}

void SubplanRun::finish_rows() {
  context_.edge_count += reply_reader_.read_varint();
  context_.node_count += reply_reader_.read_varint();
  require_well_formed(reply_reader_.is_ok());
  if (reply_reader_.is_at_end() ||
      (!sink_->can_stop_early() && current_reply_->defined_values.empty() &&
       postponed_records_.try_add_reply(current_reply_->reply, reply_reader_.get_remaining().size(),
                                        context_.settings))) {
    exchange_.finish_reply(*std::exchange(current_reply_, nullptr));
  } else {
    reply_sink_ = sink_;
  }
}

void SubplanRun::begin_postponed_records() {
  if (!postponed_records_.has_taken_records()) {
    sink_->reserve_rows(postponed_records_.get_record_bytes() / kTypicalRecordBytes);
  }
  reply_reader_ = ByteReader(postponed_records_.take_records());
  reply_sink_ = sink_;
}

void SubplanRun::merge_records() {
  while (!reply_reader_.is_at_end()) {
    if (context_.budget <= 0 || sink_->is_complete()) return;
    const std::size_t remaining_bytes = reply_reader_.get_remaining().size();
    const std::uint8_t tag = reply_reader_.read_byte();
    if (tag == kRecordTag) {
      reply_sink_->merge_record(reply_reader_, frame_);
    } else if (tag == kSinkRowTag) {
      decode_slots(reply_reader_, context_, stage_->row_slots.back(), frame_);
      sink_->add_row(frame_);
    } else {
      require_well_formed(tag == kNextStageTag && stage_->grouped_scan.has_value());
      if (!next_sink_) {
        next_sink_ = create_sink(context_.plan->stages[*stage_->local_next_stage]);
      }
      reply_sink_ = next_sink_.get();
    }
    context_.charge_work(kRowCost +
                         compute_byte_cost(remaining_bytes - reply_reader_.get_remaining().size()));
  }
  require_well_formed(reply_reader_.is_ok());
  reply_sink_ = nullptr;
  if (current_reply_ != nullptr) exchange_.finish_reply(*std::exchange(current_reply_, nullptr));
}

// True if the row's arguments already have all the rows that EXISTS or LIMIT needs.
bool SubplanRun::is_row_obsolete(std::string_view row) {
  if (!sink_->can_stop_early()) return false;
  if (sink_->stops_at_ordinal()) {
    if (sink_->get_byte_count() == 0) return false;
    const DecodedRow decoded = decode_row(context_, *stage_, row, frame_);
    require_well_formed(decoded.operator_index < stage_->get_sink_index());
    const Slot chunk_index = stage_->operators[decoded.operator_index].chunk_index;
    if (chunk_index != kNoSlot)
      frame_[chunk_index] = decoded.cursor.value_or(OperatorCursor()).get_chunk_index();
  } else if (subplan_->argument_index == kNoSlot) {
    return false;
  } else {
    frame_[subplan_->argument_index] = peek_first_value(row);
  }
  return sink_->is_satisfied(frame_);
}

void SubplanRun::forward_row(Destination destination, std::string_view row) {
  exchange_.add_row(destination, row);
}

std::optional<Value> SubplanRun::resolve_subquery(std::uint32_t subplan) {
  while (memos_.size() <= subplan) memos_.emplace_back(context_);
  SubqueryMemo& memo = memos_[subplan];
  const std::vector<Slot>& argument_slots = context_.plan->subplans[subplan].argument_slots;
  if (memo.arguments.get_entry_count() == 0) {
    if (!memo.child) memo.child = std::make_unique<SubplanRun>(context_, requests_);
    memo.results.reset(1);
    used_memos_.push_back(subplan);
    child_memory_.add_bytes(sizeof(SubplanRun) + frame_.size() * sizeof(Value) + kChildBufferBytes);
  }
  encoded_arguments_.clear();
  ByteWriter writer(encoded_arguments_);
  for (const Slot slot : argument_slots) encode_key_value(writer, frame_[slot], context_);
  const auto [entry, is_new] = memo.arguments.find_or_add(encoded_arguments_);
  if (entry < memo.results.get_row_count()) return memo.results.get_row(entry)[0];
  if (is_new) {
    GRAPH_CHECK(!memo.is_running, "subplan {} gets an argument while it runs", subplan);
    RowBuffer& arguments = memo.child->arguments_;
    if (arguments.get_row_count() == 0) arguments.reset(argument_slots.size());
    arguments.append_row(frame_, argument_slots);
  }
  return std::nullopt;
}

void SubplanRun::start_tie_run() {
  tie_run_ = std::make_unique<SubplanRun>(context_, requests_);
  tie_run_->frame_ = frame_;
  tie_run_->subplan_ = subplan_;
  tie_run_->round_count_ = round_count_;
  tie_run_->stage_position_ = stage_position_ + 1;
  tie_run_->end_position_ = stage_position_ + 2;
  tie_run_->owned_sink_ = std::move(owned_sink_);
  tie_run_->next_sink_ = std::move(next_sink_);
  tie_run_->start_stage();
  sink_ = start_sink(*stage_);
  pipeline_.replace_sink(sink_);
}

ExecutionState SubplanRun::continue_tie_run() {
  const ExecutionState state = tie_run_->run();
  if (state != ExecutionState::kFinished) return state;
  round_count_ = tie_run_->round_count_;
  next_sink_ = std::move(tie_run_->owned_sink_);
  std::exchange(tie_run_, nullptr)->clear();
  return state;
}

void SubplanRun::start_children() {
  for (const std::uint32_t subplan : used_memos_) {
    SubqueryMemo& memo = memos_[subplan];
    if (memo.child->arguments_.get_row_count() == 0) continue;
    GRAPH_CHECK(!memo.is_running, "subplan {} is running already", subplan);
    memo.child->frame_ = frame_;
    memo.child->start(subplan, round_count_);
    memo.is_running = true;
    ++running_child_count_;
  }
  // What a search asked for in an earlier slice may have arrived for another row.
  if (running_child_count_ == 0) pipeline_.get_scheduler().retry_suspended_rows();
}

ExecutionState SubplanRun::run_children() {
  for (const std::uint32_t subplan : used_memos_) {
    SubqueryMemo& memo = memos_[subplan];
    if (!memo.is_running) continue;
    SubplanRun& child = *memo.child;
    prefetch_object(child);
    const ExecutionState state = child.run();
    if (state == ExecutionState::kRunnable) return state;
    if (state == ExecutionState::kWaiting) continue;
    const Slot keys = child.subplan_->argument_list;
    if (!child.output_.build_results(memo.results, keys != kNoSlot
                                                       ? child.frame_[keys].get_elements()
                                                       : std::span<const Value>())) {
      return ExecutionState::kRunnable;
    }
    GRAPH_CHECK(memo.results.get_row_count() == memo.arguments.get_entry_count(),
                "subplan {} has {} results for {} arguments", subplan, memo.results.get_row_count(),
                memo.arguments.get_entry_count());
    round_count_ = std::max(round_count_, child.round_count_);
    child.clear();
    memo.is_running = false;
    --running_child_count_;
  }
  return running_child_count_ == 0 ? ExecutionState::kFinished : ExecutionState::kWaiting;
}

}  // namespace epochgraph
