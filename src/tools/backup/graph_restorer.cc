#include "tools/backup/graph_restorer.h"

#include "base/codec.h"
#include "tools/event_sender.h"
#include "tools/json_document.h"
#include "tools/progress_bar.h"

namespace epochgraph {

GraphRestorer::GraphRestorer(const BulkLoadOptions& options, std::string stream,
                             std::string schema_json)
    : shard_(options.shard),
      retry_duration_(options.retry_duration),
      stream_(std::move(stream)),
      schema_json_(std::move(schema_json)),
      load_(options) {
  load_.mark_urls_as_verified();
  for (std::size_t index = 0; index < options.thread_count; ++index)
    clients_.emplace_back(options.client, index).mark_urls_as_verified();
}

bool GraphRestorer::has_bulk_load() { return load_.fetch_status().stream == stream_; }

std::uint64_t GraphRestorer::fetch_position() {
  const JsonDocument positions(get_or_throw(
      clients_.front().send_with_retries({"GET", "/v1/streams/" + stream_}, retry_duration_)));
  return positions["accepted_seq"].get_uint64();
}

std::uint64_t GraphRestorer::load_graph(const BackupContents& contents) {
  if (const Status status = load_.begin_load(stream_, schema_json_); !status) {
    if (shard_.count > 1) {
      throw_error(status.get_error().code, "{}; omit --shard-count to restore through the log",
                  status.get_error().message);
    }
    load_through_log(contents);
    return contents.get_record_count();
  }
  // The stream is named after the contents, so a finished shard needs no comparison.
  if (!load_.is_shard_finished()) {
    ProgressBar progress("Loading", contents.get_record_count());
    contents.produce_runs([&](std::size_t thread_index, const BackupRecords& run) {
      load_.send_run(thread_index, run.first_seq, run.record_count, run.records);
      progress.add_progress(run.record_count, run.record_count);
    });
    load_.finish_shard();
  }
  load_.commit_load();
  const std::uint64_t upsert_count = load_.fetch_status().stored_row_count;
  if (shard_.index > 0) return upsert_count;
  // The log admits no producer before the restore's completion.
  return contents.produce_suppressions(upsert_count,
                                       [&](std::size_t thread_index, const BackupRecords& block) {
                                         get_or_throw(send_records(thread_index, block));
                                       });
}

void GraphRestorer::wait_for_aggregates() { load_.wait_while_committing(); }

void GraphRestorer::load_through_log(const BackupContents& contents) {
  const std::uint64_t accepted_seq = fetch_position();
  const std::uint64_t record_count = contents.get_record_count();
  ProgressBar progress("Loading", record_count - std::min(accepted_seq, record_count));
  std::atomic<bool> has_failed = false;
  contents.produce_records(
      accepted_seq + 1, [&](std::size_t thread_index, const BackupRecords& block) {
        get_or_throw(send_after_predecessors(retry_duration_, has_failed,
                                             [&] { return send_records(thread_index, block); }));
        progress.add_progress(block.record_count, block.record_count);
      });
}

Status GraphRestorer::send_records(std::size_t thread_index, const BackupRecords& block) {
  const Result<std::string> reply = clients_[thread_index].send_with_retries(
      {.method = "POST",
       .target = "/v1/restore/records",
       .body = encode_to_string(RestoreBatch{stream_, block.first_seq, block.records}),
       .is_divisible = block.record_count > 1},
      retry_duration_);
  if (reply) return {};
  if (reply.get_error().code != ErrorCode::kRequestTooLarge || block.record_count == 1) {
    return reply.get_error();
  }
  const std::uint64_t head_count = block.record_count / 2;
  ByteReader reader(block.records);
  for (std::uint64_t index = 0; index < head_count; ++index) reader.read_string();
  const std::string_view tail = reader.get_remaining();
  const std::string_view head = block.records.substr(0, block.records.size() - tail.size());
  RETURN_IF_ERROR(send_records(thread_index, {block.first_seq, head_count, head}));
  return send_records(thread_index,
                      {block.first_seq + head_count, block.record_count - head_count, tail});
}

}  // namespace epochgraph
