// On a storage server, runs a stage's Stage::local_next_stage over the groups that are complete
// there, so that only its partial result is sent. It applies if the scanned node is a grouping key:
// all rows of a group then stem from one visit of the scan.
//
// Whenever the table has a batch of groups, the scan pauses until the rows behind it have finished.
// If none of the batch's rows has been on another server, the batch goes through the next stage.
// Otherwise it is sent as partial aggregates. Either way the table is emptied, so it stays in the
// CPU cache.
#pragma once

#include "query/execution/group_table.h"
#include "query/execution/pipeline.h"
#include "query/execution/sort_buffer.h"

namespace epochgraph {

class GroupSelector {
 public:
  // The arguments outlive this object.
  GroupSelector(ExecutionContext& context, Frame& frame, PipelineHost& host, GroupTable& groups)
      : context_(context),
        frame_(frame),
        groups_(groups),
        next_pipeline_(context, frame, host),
        next_rows_(context),
        next_groups_(context) {}

  // Requires stage.grouped_scan, a started table, and the next stage's global slots in the frame.
  void start(const Stage& stage);
  void clear();

  // Call if a row leaves this server, or arrives behind the scan.
  void mark_batch_incomplete() { is_batch_complete_ = false; }
  // As Pipeline::run, for the stage's own pipeline. Appends incomplete groups to `reply`.
  bool run_rows(Pipeline& pipeline, std::string& reply);
  // As Sink::encode_partial, once the pipeline has no rows.
  bool encode_results(std::string& reply);
  std::size_t get_byte_count() const { return next_sink_->get_byte_count(); }

 private:
  // Returns false if the budget is spent first.
  bool flush_batch(std::string& reply);

  ExecutionContext& context_;
  Frame& frame_;
  GroupTable& groups_;
  Pipeline next_pipeline_;
  SortBuffer next_rows_;
  GroupTable next_groups_;
  Sink* next_sink_ = &next_rows_;
  const Stage* stage_ = nullptr;
  bool is_batch_complete_ = true;
  std::optional<bool> selects_batch_;  // Set while a batch is being flushed.
  bool is_last_batch_flushed_ = false;
};

}  // namespace epochgraph
