#include "query/subrequest/group_selector.h"

namespace epochgraph {
namespace {

constexpr std::size_t kBatchGroupCount = 64;

}  // namespace

void GroupSelector::start(const Stage& stage) {
  GRAPH_CHECK(stage.grouped_scan && stage.local_next_stage,
              "a stage of subplan {} does not complete its groups locally", stage.subplan);
  stage_ = &stage;
  const Stage& next_stage = context_.plan->stages[*stage.local_next_stage];
  if (const auto* sort = std::get_if<SortSink>(&next_stage.sink)) {
    next_sink_ = &next_rows_;
    next_rows_.start(*sort, kNoSlot, frame_);
  } else {
    next_sink_ = &next_groups_;
    next_groups_.start(std::get<GroupSink>(next_stage.sink), kNoSlot, frame_);
  }
  next_pipeline_.start(next_stage, next_sink_);
  is_batch_complete_ = true;
  selects_batch_.reset();
  is_last_batch_flushed_ = false;
}

void GroupSelector::clear() {
  next_pipeline_.clear();
  next_sink_->clear();
}

bool GroupSelector::run_rows(Pipeline& pipeline, std::string& reply) {
  if (groups_.get_group_count() >= context_.settings.scale_threshold(kBatchGroupCount) &&
      !(pipeline.run(*stage_->grouped_scan + 1) && flush_batch(reply))) {
    return false;
  }
  return pipeline.run();
}

bool GroupSelector::flush_batch(std::string& reply) {
  // Rows that are deferred during a flush belong to later batches.
  if (!selects_batch_) selects_batch_ = std::exchange(is_batch_complete_, true);
  if (*selects_batch_) {
    while (groups_.drain_row(frame_) == DrainState::kRow) {
      next_pipeline_.push_row(0);
      if (context_.budget <= 0) return false;
    }
  } else if (ByteWriter writer(reply); !groups_.encode_partial(writer)) {
    return false;
  }
  GRAPH_CHECK(!next_pipeline_.get_scheduler().has_queued_rows(),
              "a local next stage has queued a row");
  selects_batch_.reset();
  groups_.start(std::get<GroupSink>(stage_->sink), kNoSlot, frame_);
  return true;
}

bool GroupSelector::encode_results(std::string& reply) {
  ByteWriter writer(reply);
  if (!is_last_batch_flushed_) {
    if (!flush_batch(reply)) return false;
    is_last_batch_flushed_ = true;
    writer.write_byte(kNextStageTag);
  }
  return next_sink_->encode_partial(writer);
}

}  // namespace epochgraph
