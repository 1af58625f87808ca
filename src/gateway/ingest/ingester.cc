#include "gateway/ingest/ingester.h"

#include <algorithm>
#include <new>

#include "gateway/deadline.h"
#include "gateway/ingest/stream_name.h"
#include "gateway/view/restore_state.h"
#include "model/event_parser.h"
#include "model/record_summary.h"
#include "resources/memory_budget.h"

namespace epochgraph {
namespace {

// Parsing this much takes about as long as a hand-over to a worker thread.
constexpr std::size_t kMaxInlineParseBytes = 8 << 10;
constexpr Duration kMaxRefusalDelay = 250ms;
constexpr Duration kSuppressionCountTimeout = 5s;
constexpr std::size_t kMaxStreamErrorCount = 1024;
// The reserve for deletes is this fraction of max_ingest_bytes, in addition to it.
constexpr std::int64_t kReserveDivisor = 4;
// For the growing buffer of the encoded events, and their copies in a message to the leader.
constexpr std::uint64_t kMemoryBytesPerBodyByte = 4;

Status reserve_parse_memory(std::size_t body_bytes, MemoryReservation& reservation) {
  if (body_bytes < kMinReservedRequestBytes) return {};
  const std::uint64_t required_bytes = kMemoryBytesPerBodyByte * body_bytes;
  const Status status = reservation.reserve_bytes(MemoryPriority::kRequest, required_bytes);
  if (status) return {};
  Error error = make_error(ErrorCode::kThrottled, "this gateway is {}", status.get_error().message);
  error.fields.push_back({"charged_bytes", static_cast<std::int64_t>(required_bytes)});
  return error;
}

bool has_upsert(const Result<EventBatch>& batch) {
  return batch && summarize_records(batch->records).last_upsert_number > 0;
}

// Spares an overloaded gateway the parsing of most bodies that it refuses.
Result<EventBatch> parse_first_line(std::string_view body, const Schema& schema) {
  const std::string_view start = body.substr(0, kMaxInlineParseBytes);
  std::string first_line(start.substr(0, start.find('\n')));
  return parse_event_lines(first_line, schema);
}

}  // namespace

// While a worker parses, it owns `request.body`, `catalog` and `batch`.
struct Ingester::Job {
  IngestRequest request;
  StreamCallback callback;  // Empty once called.
  MonotonicTime start_time;
  MonotonicTime deadline;
  MonotonicTime submit_time;
  TimerId parse_timer;
  CatalogPtr catalog;
  std::uint64_t accepted_seq = 0;  // Of the stream, when `catalog` was the newest.
  bool is_catalog_confirmed = false;
  Result<EventBatch> batch = EventBatch();
  // Not 0 if the request arrived beyond max_ingest_bytes, so it must have no upsert.
  std::size_t reserved_bytes = 0;
  bool is_unblocking = false;  // See may_unblock_early_requests.
  std::uint64_t last_seq = 0;
  std::uint64_t skipped_count = 0;
  std::optional<ReplaySums> replay_sums;
  MemoryReservation parse_reservation;
};

void Ingester::ingest_events(IngestRequest request, StreamCallback callback) {
  if (const Status status = validate_stream_name(request.stream); !status) {
    return callback(status.get_error());
  }
  if (const Status status =
          check_restore_allows_ingestion(follower_.get_timeline(), request.stream);
      !status) {
    return callback(status.get_error());
  }
  if (const auto stream = parse_source_stream(request.stream);
      stream &&
      follower_.get_timeline().get_metadata().find_value(make_lease_key(stream->source))) {
    return callback(make_error(ErrorCode::kInvalidRequest, "stream {} belongs to source {}",
                               request.stream, stream->source));
  }
  if (job_count_ >= kMaxJobCount) {
    return callback(make_error(ErrorCode::kThrottled,
                               "{} ingestion requests already wait in this gateway", job_count_));
  }
  MemoryReservation parse_reservation(memory_, MemoryConsumer::kIngestRequests);
  if (const Status status = reserve_parse_memory(request.body.size(), parse_reservation); !status) {
    return callback(status.get_error());
  }
  ++job_count_;
  const MonotonicTime now = loop_.get_time();
  if (request.start_time) metrics_.receive_latency.record_duration(now - *request.start_time);
  const MonotonicTime deadline = compute_reply_deadline(now, request.timeout);
  const auto job =
      std::make_shared<Job>(Job{std::move(request), std::move(callback), now, deadline});
  job->parse_reservation = std::move(parse_reservation);
  const std::size_t pending_bytes = get_pending_bytes();
  // Backfill leaves half of the limit to live requests.
  const std::int64_t byte_limit =
      compute_byte_limit() / (job->request.priority == IngestPriority::kBackfill ? 2 : 1);
  const bool is_full =
      pending_bytes > 0 && std::cmp_greater(pending_bytes + job->request.body.size(), byte_limit);
  if (is_full && may_unblock_early_requests(job->request)) {
    job->is_unblocking = has_unblocking_job_ = true;
  } else if (is_full) {
    if (std::cmp_greater(reserved_bytes_, compute_byte_limit() / kReserveDivisor) ||
        has_upsert(parse_first_line(job->request.body,
                                    follower_.get_timeline().get_newest_catalog()->schema))) {
      return refuse_job(job);
    }
    job->reserved_bytes = job->request.body.size();
    reserved_bytes_ += job->reserved_bytes;
  }
  body_bytes_ += job->request.body.size();
  if (job->request.priority == IngestPriority::kBackfill)
    backfill_body_bytes_ += job->request.body.size();
  reservation_.set_held_bytes(body_bytes_);
  parse_body(job);
}

// Requests wait because of throttling, often for the memory of this very process.
std::int64_t Ingester::compute_byte_limit() const {
  return std::min(settings_.max_ingest_bytes,
                  static_cast<std::int64_t>(reservation_.get_queue_limit()));
}

// Early requests must not lock out the one for which they wait. So one request at a time that waits
// for no other may exceed max_ingest_bytes.
bool Ingester::may_unblock_early_requests(const IngestRequest& request) const {
  if (early_job_count_ == 0 || has_unblocking_job_) return false;
  const Result<EventBatch> first_event =
      parse_first_line(request.body, follower_.get_timeline().get_newest_catalog()->schema);
  // A long first line is cut off. handle_parsed_body then decides.
  return !first_event || !is_early(request.stream, first_event->first_seq);
}

bool Ingester::is_early(std::string_view stream, std::uint64_t first_seq) const {
  const EpochTimeline& timeline = follower_.get_timeline();
  return first_seq > timeline.get_position(stream, timeline.get_newest_epoch()) + 1;
}

// The delay keeps a producer that retries at once from spinning. The body is not kept for it.
void Ingester::refuse_job(const JobPtr& job) {
  std::string().swap(job->request.body);
  job->batch = EventBatch();
  job->parse_reservation.release_promised_bytes();
  release_unblocking_slot(*job);
  reserved_bytes_ -= std::exchange(job->reserved_bytes, 0);
  Error error =
      make_error(ErrorCode::kThrottled,
                 "{} bytes of events already wait in this gateway; max_ingest_bytes is {}",
                 get_pending_bytes(), settings_.max_ingest_bytes);
  if (const std::int64_t byte_limit = compute_byte_limit();
      byte_limit < settings_.max_ingest_bytes) {
    error.message += fmt::format(", and its available memory allows {}{}", byte_limit,
                                 memory_.describe_largest_consumers());
  }
  if (job->request.priority == IngestPriority::kBackfill)
    error.message += ", of which backfill may use half";
  if (const std::string_view reason = submitter_.get_throttle_message(); !reason.empty()) {
    error.message += fmt::format("; {}", reason);
  }
  loop_.start_timer(
      std::min(kMaxRefusalDelay, std::max(job->deadline - loop_.get_time(), Duration()) / 2),
      [this, job, error = std::move(error)] { finish_job(*job, error); });
}

void Ingester::parse_body(const JobPtr& job) {
  job->catalog = follower_.get_timeline().get_newest_catalog();
  job->accepted_seq = get_stream_progress(job->request.stream).accepted_seq;
  const EpochTimeline& timeline = follower_.get_timeline();
  const TimestampMs read_time =
      timeline.has_history() ? timeline.get_newest_entry().get_read_time() : kMinTimestampMs;
  auto parse_events = [job, read_time] {
    try {
      job->batch =
          parse_event_lines(job->request.body, job->catalog->schema, job->accepted_seq, read_time);
    } catch (const std::bad_alloc&) {
      job->batch =
          make_error(ErrorCode::kThrottled,
                     "this gateway is low on memory: it could not parse {} bytes of events",
                     job->request.body.size());
    }
  };
  if (job->request.body.size() <= kMaxInlineParseBytes) {
    parse_events();
    return handle_parsed_body(job);
  }
  job->parse_timer = loop_.start_timer(job->deadline - loop_.get_time(), [this, job] {
    finish_job(*job, make_error(ErrorCode::kThrottled,
                                "the timeout elapsed before this gateway had parsed the events"));
  });
  // A backlog of small requests is a bulk load too.
  const WorkerQueue queue = job->request.priority == IngestPriority::kBackfill
                                ? WorkerQueue::kLargeInput
                                : select_event_queue(body_bytes_ - backfill_body_bytes_);
  loop_.run_on_worker(queue, std::move(parse_events), [this, job] {
    loop_.cancel_timer(job->parse_timer);
    job->callback ? handle_parsed_body(job) : release_body(*job);
  });
}

void Ingester::handle_parsed_body(const JobPtr& job) {
  if (!job->batch && !job->is_catalog_confirmed) return retry_with_newest_schema(job);
  release_body(*job);
  if (!job->batch) return finish_job(*job, job->batch.get_error());
  if (job->reserved_bytes > 0 && has_upsert(job->batch)) return refuse_job(job);
  EventBatch& batch = *job->batch;
  if (batch.event_count == 0) {
    return fetch_stream_progress(
        job->request.stream, job->deadline,
        [this, job](Result<StreamProgress> progress) { finish_job(*job, std::move(progress)); });
  }
  if (batch.records.size() > kMaxBatchBytes) {
    return finish_job(*job, make_error(ErrorCode::kRequestTooLarge,
                                       "the events take {} bytes when encoded; the limit is {}",
                                       batch.records.size(), kMaxBatchBytes));
  }
  const bool is_early_job = is_early(job->request.stream, batch.first_seq);
  if (is_early_job && job->is_unblocking) return refuse_job(job);
  job->submit_time = loop_.get_time();
  metrics_.parse_latency.record_duration(job->submit_time - job->start_time);
  early_job_count_ += is_early_job ? 1 : 0;
  job->last_seq = batch.first_seq + batch.event_count - 1;
  GRAPH_CHECK(batch.first_seq > 0 && job->last_seq >= batch.first_seq,
              "the parser accepted {} events from seq {}", batch.event_count, batch.first_seq);
  submitter_.submit_batch(
      {.stream = job->request.stream,
       .previous_position = batch.first_seq - 1,
       .last_position = job->last_seq,
       .validation = {BatchValidation{job->catalog->version, std::move(batch.alternative_hashes)}},
       .priority = {job->request.priority}},
      std::move(batch.records), job->deadline,
      [this, job, is_early_job](Result<Acceptance> acceptance) {
        early_job_count_ -= is_early_job ? 1 : 0;
        release_unblocking_slot(*job);
        if (!acceptance) return finish_job(*job, acceptance.get_error());
        handle_acceptance(job, *std::move(acceptance));
      });
}

// Another gateway may have acknowledged a schema that this one has not received yet.
void Ingester::retry_with_newest_schema(const JobPtr& job) {
  job->is_catalog_confirmed = true;
  waiters_.wait_until_synchronized(job->deadline, [this, job](const Status& status) {
    if (!status) {
      release_body(*job);
      Error error = status.get_error();
      error.message += "; under the last known schema, " + job->batch.get_error().message;
      return finish_job(*job, std::move(error));
    }
    // The events may be valid under the schema that an incomplete restore has yet to install.
    if (const Status restore = check_restore_is_complete(follower_.get_timeline()); !restore) {
      release_body(*job);
      return finish_job(*job, restore.get_error());
    }
    const bool is_current =
        job->catalog->schema == follower_.get_timeline().get_newest_catalog()->schema &&
        job->accepted_seq == get_stream_progress(job->request.stream).accepted_seq;
    is_current ? handle_parsed_body(job) : parse_body(job);
  });
}

void Ingester::release_unblocking_slot(Job& job) {
  if (std::exchange(job.is_unblocking, false)) has_unblocking_job_ = false;
}

void Ingester::release_body(Job& job) {
  GRAPH_CHECK(job.request.body.size() <= body_bytes_, "a body has {} of the {} counted bytes",
              job.request.body.size(), body_bytes_);
  body_bytes_ -= job.request.body.size();
  if (job.request.priority == IngestPriority::kBackfill)
    backfill_body_bytes_ -= job.request.body.size();
  reservation_.set_held_bytes(body_bytes_);
  std::string().swap(job.request.body);
  job.parse_reservation.release_promised_bytes();
}

void Ingester::handle_acceptance(const JobPtr& job, Acceptance acceptance) {
  metrics_.accept_latency.record_duration(loop_.get_time() - job->submit_time);
  GRAPH_CHECK(
      acceptance.position >= job->last_seq && acceptance.skipped_count <= job->batch->event_count,
      "{} events up to seq {} were accepted at position {}, with {} skipped",
      job->batch->event_count, job->last_seq, acceptance.position, acceptance.skipped_count);
  metrics_.submitted_event_count += job->batch->event_count;
  job->skipped_count = acceptance.skipped_count;
  job->replay_sums = acceptance.replay_sums;
  const std::string& stream = job->request.stream;
  if (job->request.wait == IngestWait::kAccepted) {
    StreamProgress progress = get_stream_progress(stream);
    progress.accepted_seq = std::max(progress.accepted_seq, acceptance.position);
    return finish_job(*job, progress);
  }
  // The events of a replay may be in an epoch that is already saved.
  const std::optional<Epoch> known_epoch =
      follower_.get_timeline().find_epoch_with_position(stream, job->last_seq);
  const Epoch epoch = known_epoch.value_or(acceptance.epoch);
  body_bytes_ += acceptance.new_records.size();
  reservation_.set_held_bytes(body_bytes_);
  waiters_.wait_until_saved(
      epoch, job->deadline,
      [this, job, acceptance = std::move(acceptance)](const Status& status) mutable {
        if (status) return acknowledge_job(job, std::move(acceptance));
        body_bytes_ -= acceptance.new_records.size();
        reservation_.set_held_bytes(body_bytes_);
        finish_job(*job, status.get_error());
      });
}

void Ingester::acknowledge_job(const JobPtr& job, Acceptance acceptance) {
  auto send_reply = [this, job, byte_count = acceptance.new_records.size()](
                        std::optional<std::uint64_t> suppressed_count) {
    body_bytes_ -= byte_count;
    reservation_.set_held_bytes(body_bytes_);
    StreamProgress progress = get_stream_progress(job->request.stream);
    progress.suppressed_count = suppressed_count;
    finish_job(*job, progress);
  };
  if (!acceptance.suppression) return send_reply(0);
  // The report covers one epoch, but the events may be in several.
  if (job->request.priority == IngestPriority::kBackfill) return send_reply(std::nullopt);
  suppression_counter_.count_upserts(
      std::move(acceptance.new_records), acceptance.epoch, *std::move(acceptance.suppression),
      std::min(job->deadline, loop_.get_time() + kSuppressionCountTimeout), std::move(send_reply));
}

void Ingester::finish_job(Job& job, Result<StreamProgress> result) {
  GRAPH_CHECK(job.callback && job_count_ > 0, "a request of stream '{}' is answered twice",
              job.request.stream);
  --job_count_;
  release_unblocking_slot(job);
  reserved_bytes_ -= std::exchange(job.reserved_bytes, 0);
  GRAPH_CHECK(job_count_ > 0 || reserved_bytes_ == 0, "{} bytes are reserved without a request",
              reserved_bytes_);
  metrics_.ingest_latency.record_duration(loop_.get_time() - job.start_time);
  if (result) {
    const bool is_saved = result->acknowledged_seq >= job.last_seq;
    GRAPH_CHECK(result->accepted_seq >= std::max(job.last_seq, result->acknowledged_seq) &&
                    (is_saved || job.request.wait == IngestWait::kAccepted),
                "the reply to a request up to seq {} has accepted_seq {} and acknowledged_seq {}",
                job.last_seq, result->accepted_seq, result->acknowledged_seq);
    result->skipped_count = job.skipped_count;
    result->replay_sums = job.replay_sums;
    result->expired_count = job.batch->expired_count;
  } else {
    const Error& error = result.get_error();
    ++metrics_.ingest_error_counts[get_error_name(error.code)];
    if (stream_errors_.size() >= kMaxStreamErrorCount) stream_errors_.erase(stream_errors_.begin());
    stream_errors_[job.request.stream] = fmt::format(
        "{} {}: {}",
        format_timestamp(std::clamp(loop_.get_wall_time(), kMinTimestampMs, kMaxTimestampMs)),
        get_error_name(error.code), error.message);
  }
  std::exchange(job.callback, nullptr)(std::move(result));
}

StreamProgress Ingester::get_stream_progress(std::string_view stream) const {
  const EpochTimeline& timeline = follower_.get_timeline();
  return {.accepted_seq = timeline.get_position(stream, timeline.get_newest_epoch()),
          .acknowledged_seq = timeline.get_position(stream, timeline.get_saved_epoch()),
          .epoch = timeline.get_saved_epoch()};
}

void Ingester::fetch_stream_progress(std::string stream, MonotonicTime deadline,
                                     StreamCallback callback) {
  if (const Status status = validate_stream_name(stream); !status) {
    return callback(status.get_error());
  }
  waiters_.wait_until_synchronized(
      deadline, [this, stream = std::move(stream), deadline,
                 callback = std::move(callback)](const Status& status) mutable {
        if (!status) return callback(status.get_error());
        // The position of a stream that is yet to be restored would make its producer start over.
        if (const Status restore = check_restore_is_complete(follower_.get_timeline());
            !restore && !is_restore_stream(stream)) {
          return callback(restore.get_error());
        }
        // A query may already have read the stream's last epoch as closed.
        const Epoch epoch = *follower_.get_timeline().find_epoch_with_position(
            stream, get_stream_progress(stream).accepted_seq);
        waiters_.wait_until_saved_or_stalled(
            epoch, deadline,
            [this, stream = std::move(stream), callback = std::move(callback)](
                const Status&) mutable { callback(get_stream_progress(stream)); });
      });
}

}  // namespace epochgraph
