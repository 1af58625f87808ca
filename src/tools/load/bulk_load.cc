#include "tools/load/bulk_load.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/codec.h"
#include "base/text.h"
#include "model/schema_json.h"
#include "tools/command_client.h"

namespace epochgraph {
namespace {

constexpr Duration kServerTimeout = 30s;
constexpr std::size_t kMaxListedShardCount = 20;

template <typename Reply>
Reply decode_reply(const Result<std::string>& body) {
  return get_or_throw(decode_from_string<Reply>(get_or_throw(body)));
}

bool is_other_load_active(const LoadStatus& status, std::string_view own_stream) {
  return status.phase != LoadPhase::kNone && status.phase != LoadPhase::kCommitted &&
         status.stream != own_stream;
}

bool is_share_finished(const LoadStatus& status, const LoadShare& share) {
  return status.stream == share.stream &&
         (status.phase != LoadPhase::kReceiving ||
          std::ranges::binary_search(status.finished_shares, share.index));
}

std::string describe_remaining_work(const LoadStatus& status) {
  if (status.phase == LoadPhase::kCommitting)
    return "the checkpoints, then the aggregates of the query sets; `epochgraph status` names a "
           "partition that blocks closing";
  if (status.phase == LoadPhase::kBuilding) {
    return fmt::format("the build; {} of {} partitions are complete", status.built_partition_count,
                       status.partition_count);
  }
  std::vector<std::uint32_t> unfinished_shards;
  for (std::uint32_t index = 0;
       index < status.share_count && unfinished_shards.size() < kMaxListedShardCount; ++index) {
    if (!std::ranges::binary_search(status.finished_shares, index))
      unfinished_shards.push_back(index);
  }
  return fmt::format("{} of {} shards (index {}); {} rows are stored",
                     status.share_count - status.finished_shares.size(), status.share_count,
                     fmt::join(unfinished_shards, ", "), status.stored_row_count);
}

}  // namespace

BulkLoad::BulkLoad(const BulkLoadOptions& options)
    : shard_count_(options.shard.count),
      retry_duration_(options.retry_duration),
      wait_timeout_(options.wait_timeout),
      route_prefix_(options.route_prefix),
      share_{.index = options.shard.index} {
  options.shard.validate_index();
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    clients_.emplace_back(options.client, options.shard.index * options.thread_count + index);
  }
}

void BulkLoad::mark_urls_as_verified() {
  for (ApiClient& client : clients_) client.mark_urls_as_verified();
}

ApiRequest BulkLoad::make_request(std::string_view method, std::string_view path,
                                  std::string_view body) const {
  // Leaves time for a second attempt.
  const Duration timeout = std::clamp<Duration>(retry_duration_ / 2, 5s, kServerTimeout);
  return {method, fmt::format("{}{}?timeout_ms={}", route_prefix_, path, timeout / 1ms), body,
          timeout + 5s};
}

Result<std::string> BulkLoad::fetch_state(std::string_view path, std::size_t thread_index) {
  return clients_[thread_index].send_with_retries(make_request("GET", path), retry_duration_);
}

Result<std::string> BulkLoad::send_step(std::string_view path, std::string_view body,
                                        std::size_t thread_index) {
  return send_command(clients_[thread_index], make_request("POST", path, body), retry_duration_,
                      load_epoch_);
}

LoadStatus BulkLoad::fetch_status(std::size_t thread_index) {
  const Result<std::string> reply = fetch_state("", thread_index);
  if (!reply && reply.get_error().code == ErrorCode::kNotFound) return {};
  return decode_reply<LoadStatus>(reply);
}

void BulkLoad::wait_for_other_load(std::string_view own_stream) {
  ProgressWait run_wait(retry_duration_);
  ProgressWait build_wait(wait_timeout_);
  LoadStatus status = fetch_status();
  if (is_other_load_active(status, own_stream))
    get_thread_runtime().print_diagnostic(
        fmt::format("Waiting for the bulk load {}.", quote_text(status.stream)));
  for (; is_other_load_active(status, own_stream); status = fetch_status()) {
    status.problems.push_back(
        fmt::format("if the command of the bulk load {} has stopped, run it again, or discard the "
                    "load with `epochgraph import --abort`",
                    quote_text(status.stream)));
    ProgressWait& wait = status.phase == LoadPhase::kReceiving ? run_wait : build_wait;
    wait.sleep_until_next_poll(describe_remaining_work(status), status.problems);
  }
}

Status BulkLoad::begin_load(const std::string& stream, std::optional<std::string> schema_json) {
  const std::string request =
      encode_to_string(LoadRequest{stream, shard_count_, {std::move(schema_json)}});
  const auto send_begin = [&] {
    return send_command_until_ordered(clients_.front(), make_request("PUT", "", request),
                                      retry_duration_);
  };
  Result<std::string> reply = send_begin();
  while (!reply && reply.get_error().code == ErrorCode::kInvalidRequest &&
         is_other_load_active(fetch_status(), stream)) {
    wait_for_other_load(stream);
    reply = send_begin();
  }
  if (!reply && (reply.get_error().code == ErrorCode::kNotFound ||
                 find_error_field(reply.get_error(), kLoadRefusedErrorField))) {
    return reply.get_error();
  }
  initial_status_ = decode_reply<LoadStatus>(reply);
  load_epoch_ = fetch_command_epoch(clients_.front(), retry_duration_);
  share_.stream = stream;
  is_shard_finished_ = is_share_finished(initial_status_, share_);
  mark_urls_as_verified();
  if (initial_status_.stored_run_count > 0 && !is_shard_finished()) {
    stored_runs_ = decode_reply<std::vector<StoredRun>>(fetch_state("/runs"));
  }
  return {};
}

void BulkLoad::abort_load() {
  get_or_throw(send_command(clients_.front(), make_request("DELETE", ""), retry_duration_));
}

Schema BulkLoad::fetch_schema() {
  return get_or_throw(parse_schema_json(get_or_throw(clients_.front().send_with_retries(
      {"GET", "/v1/schema?include_layout=true"}, retry_duration_))));
}

bool BulkLoad::upload_run(std::size_t thread_index, const StoredRun& run,
                          std::string_view records) {
  if (std::ranges::binary_search(stored_runs_, run)) return true;
  // A finished shard stores nothing, but its totals depend on which runs were halved. So it probes
  // the size limit with a stream name of the same length that no load has.
  const bool is_probe = is_shard_finished();
  const std::string body =
      encode_to_string(LoadRun{is_probe ? std::string(share_.stream.size(), '\0') : share_.stream,
                               run.number, run.checksum, records, unique_edge_types_});
  if (body.size() >= refused_body_size_ && run.row_count > 1) return false;
  if (is_probe && body.size() <= accepted_body_size_) return true;
  const Result<std::string> reply = send_step("/runs", body, thread_index);
  if (!reply && reply.get_error().code == ErrorCode::kRequestTooLarge && run.row_count > 1) {
    refused_body_size_ = body.size();
    return false;
  }
  // A concurrent run of the same command may have finished the shard.
  if (!reply && !is_probe && !is_retryable(reply.get_error().code) &&
      is_share_finished(fetch_status(thread_index), share_)) {
    is_shard_finished_ = true;
    return upload_run(thread_index, run, records);
  }
  if (!reply && (!is_probe || is_retryable(reply.get_error().code))) get_or_throw(reply);
  accepted_body_size_ = body.size();
  return true;
}

void BulkLoad::send_run(std::size_t thread_index, std::uint64_t first_position,
                        std::uint64_t row_count, std::string_view records) {
  const StoredRun run{first_position, compute_run_checksum(first_position, records), row_count};
  if (!upload_run(thread_index, run, records)) {
    const std::uint64_t head_count = row_count / 2;
    ByteReader reader(records);
    for (std::uint64_t index = 0; index < head_count; ++index) reader.read_string();
    const std::string_view tail = reader.get_remaining();
    send_run(thread_index, first_position, head_count,
             records.substr(0, records.size() - tail.size()));
    return send_run(thread_index, first_position + head_count, row_count - head_count, tail);
  }
  const std::lock_guard lock(mutex_);
  ++share_.run_count;
  share_.row_count += row_count;
  share_.checksum_sum += run.checksum;
}

void BulkLoad::finish_shard() {
  get_or_throw(send_step("/shares", encode_to_string(share_)));
  has_sent_totals_ = true;
}

void BulkLoad::wait_while_committing() {
  ProgressWait wait(wait_timeout_);
  for (LoadStatus status; (status = fetch_status()).phase == LoadPhase::kCommitting;)
    wait.sleep_until_next_poll(describe_remaining_work(status), status.problems);
}

Epoch BulkLoad::commit_load(const std::vector<StreamPosition>& positions) {
  const std::string request = encode_to_string(LoadCommit{share_.stream, positions});
  ProgressWait wait(wait_timeout_);
  while (true) {
    const auto status = decode_reply<LoadStatus>(send_step("/commit", request));
    if (status.phase == LoadPhase::kCommitted) {
      // Between two requests, the load may have been aborted and begun again with other rows. The
      // leader compares the totals with those of the committed load.
      if (has_sent_totals_) finish_shard();
      return status.commit_epoch;
    }
    wait.sleep_until_next_poll(describe_remaining_work(status), status.problems);
  }
}

}  // namespace epochgraph
