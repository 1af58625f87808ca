// Encodes the frame's row for another server, and drops the duplicates that its stage allows.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string_view>

#include "query/execution/column_batch.h"
#include "query/execution/evaluator.h"
#include "query/execution/hash_index.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {

class PipelineHost : public SubqueryResolver {
 public:
  // Sends the encoded `row` (see RowEncoder) to another server. For the sink, it may be several.
  virtual void forward_row(Destination destination, std::string_view row) = 0;
};

class RowForwarder {
 public:
  // The arguments outlive this object.
  RowForwarder(ExecutionContext& context, const Frame& frame, PipelineHost& host)
      : context_(context), frame_(frame), host_(host) {}

  void start(const Stage& stage) { stage_ = &stage; }
  void clear() {
    if (!counts_.empty()) counts_.clear();
    seen_rows_.reset();
    encoder_.reset();
  }

  void forward_row(std::uint32_t operator_index, Destination destination);
  void forward_sink_row();
  // As forward_sink_row for the rows of `batch` from `first_row`, as long as they need no test for
  // duplicates and have a simple encoding. Returns their number.
  std::size_t forward_sink_rows(const ColumnBatch& batch, std::size_t first_row);
  // For a row that this server has queued, and may have begun to run.
  void defer_row(std::uint32_t operator_index, PartitionId partition, const OperatorCursor& cursor);
  // For a row that stays on this server.
  bool is_local_duplicate(std::uint32_t operator_index) {
    return stage_->operators[operator_index].deduplication != Deduplication::kNone &&
           is_duplicate(operator_index, {});
  }

 private:
  struct DeduplicationCounts {
    std::uint32_t operator_index = 0;
    std::uint32_t tested_count = 0;
    std::uint32_t duplicate_count = 0;
    std::uint64_t forwarded_count = 0;
  };

  DeduplicationCounts& find_or_add_counts(std::uint32_t operator_index);
  bool has_stopped_deduplication(const DeduplicationCounts& counts) const;
  // How many of the next forwarded rows are not tested.
  std::uint64_t count_untested_rows(const DeduplicationCounts& counts) const;
  // `forwarded_row` is the encoding of the frame's row if that leaves this server, or else empty.
  bool is_duplicate(std::uint32_t operator_index, std::string_view forwarded_row);

  ExecutionContext& context_;
  const Frame& frame_;
  PipelineHost& host_;
  const Stage* stage_ = nullptr;
  absl::InlinedVector<DeduplicationCounts, 3> counts_;
  RowEncoder encoder_{context_};
  ByteStringSet seen_rows_{context_};
};

}  // namespace epochgraph
