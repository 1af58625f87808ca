// One execution of a subplan on the coordinator, for a batch of arguments: its stages one after
// another, and a child run for each subquery that its rows wait for.
#pragma once

#include <memory>
#include <vector>

#include "query/coordinator/postponed_records.h"
#include "query/coordinator/row_exchange.h"
#include "query/execution/group_table.h"
#include "query/execution/pipeline.h"
#include "query/execution/sort_buffer.h"
#include "query/subrequest/output_collector.h"

namespace epochgraph {

class SubplanRun final : private PipelineHost {
 public:
  // The arguments outlive this object.
  SubplanRun(ExecutionContext& context, RequestTable& requests);

  // The caller fills the frame's global slots and adds the arguments, and then calls start.
  Frame& get_frame() { return frame_; }
  Evaluator& get_evaluator() { return pipeline_.get_evaluator(); }
  void start(std::uint32_t subplan_index, std::uint32_t round_count);
  // Never returns kFailed: errors are thrown.
  ExecutionState run();
  void clear();

  OutputCollector& get_output() { return output_; }
  std::uint32_t get_round_count() const { return round_count_; }

 private:
  // The memoized results of one subquery.
  struct SubqueryMemo {
    explicit SubqueryMemo(ExecutionContext& context) : arguments(context), results(context) {}

    ByteStringSet arguments;
    RowBuffer results;  // By entry of `arguments`; those beyond it are being computed.
    std::unique_ptr<SubplanRun> child;
    bool is_running = false;
  };

  void start_stage();
  // For a SortSink or a GroupSink.
  std::unique_ptr<Sink> create_sink(const Stage& stage);
  Sink* start_sink(const Stage& stage);
  void load_arguments(std::size_t index);
  void create_argument_groups();
  void feed_input();
  void begin_reply(RowBatch& batch);
  void process_reply();
  void finish_rows();
  void begin_postponed_records();
  void merge_records();
  bool is_row_obsolete(std::string_view row);
  // Runs the next stage on the rows that this stage's sink has so far, and replaces that sink.
  void start_tie_run();
  ExecutionState continue_tie_run();
  void start_children();
  ExecutionState run_children();

  void forward_row(Destination destination, std::string_view row) override;
  std::optional<Value> resolve_subquery(std::uint32_t subplan) override;

  ExecutionContext& context_;
  RequestTable& requests_;
  Frame frame_;
  Pipeline pipeline_;
  RowExchange exchange_;
  const Subplan* subplan_ = nullptr;
  RowBuffer arguments_;
  std::uint32_t round_count_ = 0;

  // A stage drains the previous sink while it fills its own. Sinks are not pooled: see RowBatch.
  std::unique_ptr<Sink> input_;  // Null if the input is the arguments.
  std::unique_ptr<Sink> owned_sink_;
  std::unique_ptr<Sink> next_sink_;  // Of the next stage, if replies or `tie_run_` have filled it.
  std::unique_ptr<SubplanRun> tie_run_;
  OutputCollector output_;
  std::size_t stage_position_ = 0;
  std::size_t end_position_ = 0;
  const Stage* stage_ = nullptr;
  Sink* sink_ = nullptr;
  std::size_t grouped_argument_count_ = 0;
  std::size_t fed_argument_count_ = 0;
  bool is_input_done_ = false;
  bool expects_only_records_ = false;
  bool is_finished_ = false;

  RowBatch* current_reply_ = nullptr;
  Sink* reply_sink_ = nullptr;  // Set while `reply_reader_` is after the reply's kEndTag.
  ByteReader reply_reader_{{}};
  PostponedRecords postponed_records_;

  std::vector<SubqueryMemo> memos_;        // By subplan.
  std::vector<std::uint32_t> used_memos_;  // The subplans that rows have asked for.
  MemoryAccount child_memory_{context_};   // Of the children of `used_memos_`.
  std::size_t running_child_count_ = 0;
  std::string encoded_arguments_;
};

}  // namespace epochgraph
