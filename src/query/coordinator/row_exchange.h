// The coordinator's side of one stage's traffic: it batches rows per replica set, sends them in
// rounds, and hands back the replies.
//
// Replies are processed in request order, so that timing changes no result. Rows that came out of
// the last round go before deferred rows, which makes a large traversal depth-first and bounds the
// coordinator's memory by a few pages per partition and hop.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "cypher/value/zone_usage.h"
#include "query/coordinator/query_execution.h"
#include "query/execution/hash_index.h"
#include "query/subrequest/wire_format.h"

namespace epochgraph {

class RowExchange;

// Rows for partitions with the same replicas, and later the reply to them. Batches are not pooled:
// the allocator returns memory that is still in the CPU cache, and a query's own pool would not.
struct RowBatch {
  enum class State : std::uint8_t { kUnsent, kSent, kReplied, kProcessed };

  RowExchange* exchange = nullptr;
  State state = State::kUnsent;
  PartitionId partition;  // Of the first row.
  PartitionId partition_group;
  std::uint32_t first_operator = std::numeric_limits<std::uint32_t>::max();
  std::uint32_t request_id = 0;
  bool has_sent_text = false;
  std::string rows;
  std::string reply;
  DefinedValues defined_values;
};

// The sub-requests of one query, over all its exchanges.
struct RequestTable {
  // By request id; null once a reply is no longer expected.
  absl::InlinedVector<RowBatch*, 8> batches;
  std::uint32_t expected_count = 0;  // Those that are not null.
  // Those of them whose stage can finish without all its replies.
  std::uint32_t early_stop_count = 0;
  std::uint32_t held_reply_count = 0;  // Replies that wait for the replies to earlier requests.
  // The first `new_request_count` are new. The others keep their buffers for reuse.
  std::vector<SubRequest> requests;
  std::size_t new_request_count = 0;

  std::vector<bool> is_partition_read;
  bool sends_text = false;
  ZoneOverrides zone_overrides;
  QueryCounters counters;
};

class RowExchange {
 public:
  // The arguments outlive this object. `frame` supplies the global slots.
  RowExchange(ExecutionContext& context, RequestTable& table, const Frame& frame)
      : context_(context), table_(table), frame_(frame), seen_rows_(context), memory_(context) {}

  // If `may_stop_early`, the stage may not need all replies. If `accepts_any_order`, a reply does
  // not wait for the replies to earlier requests.
  void start(std::uint32_t stage_index, bool may_stop_early, bool accepts_any_order);
  // For a stage that may need only the first rows of a scan.
  void start_with_small_pages();
  // Abandons all rows and outstanding requests.
  void clear();

  void add_row(Destination destination, std::string_view row);
  bool has_new_rows() const { return !new_rows_.batches.empty(); }
  bool has_unsent_rows() const {
    return has_new_rows() || !deferred_rows_.batches.empty() || !backlog_.empty();
  }

  // Requires has_unsent_rows() and no open round. `has_no_other_rows`: none of the stage's rows is
  // suspended or has reached the sink.
  void send_round(bool has_no_other_rows);
  // See RequestHeader::has_all_rows.
  bool has_round_all_rows() const { return has_all_rows_; }
  bool is_round_open() const { return open_count_ > 0; }

  void store_reply(RowBatch& batch, std::string bytes);
  // Returns the next batch whose reply can be processed, or nullptr.
  RowBatch* find_reply();
  void finish_reply(RowBatch& batch);
  void resend_with_text(RowBatch& batch);
  // Returns true, and repeats the request, if its reply has used other rules than this process has.
  bool resend_if_zones_differ(RowBatch& batch, std::string_view zone_digests);

 private:
  using Batches = absl::InlinedVector<std::unique_ptr<RowBatch>, 4>;
  struct Outbox {
    Batches batches;
    std::vector<RowBatch*> open_batches;  // By partition group; empty while `batches` is short.
    // By partition group and digest: the last batch that got a row whose largest value this is.
    absl::flat_hash_map<std::pair<PartitionId, ValueDigest>, RowBatch*> batches_by_value;
  };

  void append_row(Outbox& outbox, PartitionId partition, std::uint32_t operator_index,
                  std::string_view row);
  // True if `batch` is null or full. `shared_bytes` is the size of the next row's shared values.
  bool needs_new_batch(const RowBatch* batch, std::size_t shared_bytes) const;
  RowBatch& add_batch(Outbox& outbox, PartitionId partition);
  // Returns a batch that defines the shared values of `row`. `open_batch` may be null.
  RowBatch& define_row_values(Outbox& outbox, RowBatch* open_batch, PartitionId partition,
                              std::string_view row);
  RowBatch* find_open_batch(Outbox& outbox, PartitionId group);
  void forget_request(const RowBatch& batch);
  void close_outbox(Outbox& outbox);
  // `previous`, if not null, is the batch of the last request, which had the same `includes_text`.
  void send_batch(RowBatch& batch, bool includes_text, const RowBatch* previous = nullptr);
  void release_batches(Batches& batches);

  ExecutionContext& context_;
  RequestTable& table_;
  const Frame& frame_;
  std::uint32_t stage_index_ = 0;
  bool has_all_rows_ = false;
  bool may_stop_early_ = false;
  bool accepts_any_order_ = false;
  std::uint32_t page_bytes_ = 0;
  Outbox new_rows_;
  Outbox deferred_rows_;
  Batches backlog_;  // A stack.
  Batches round_;
  std::size_t open_count_ = 0;  // Batches of `round_` that are not processed.
  std::size_t first_open_ = 0;
  ByteStringSet seen_rows_;
  MemoryAccount memory_;
};

}  // namespace epochgraph
