#include "gateway/scorer/request_preparer.h"

#include <xxhash.h>

#include "base/text.h"
#include "gateway/deadline.h"
#include "gateway/query/query_admission.h"
#include "gateway/scorer/request_event_submitter.h"
#include "gateway/view/restore_state.h"
#include "gateway/view/view_waiters.h"
#include "model/event_parser.h"
#include "model/record_summary.h"

namespace epochgraph {
namespace {

format::RequestKey compute_request_key(std::string_view request_id) {
  const XXH128_hash_t hash = XXH3_128bits(request_id.data(), request_id.size());
  return {static_cast<std::uint32_t>(hash.low64), static_cast<std::uint32_t>(hash.low64 >> 32),
          static_cast<std::uint32_t>(hash.high64)};
}

std::optional<Duration> get_query_timeout(const SavedQuery& query) {
  if (!query.timeout_ms) return std::nullopt;
  return convert_client_milliseconds(*query.timeout_ms);
}

}  // namespace

QuerySetPtr RequestPreparer::expand_query_set(QueryRequest& input) const {
  if (input.query_set_name.empty()) return nullptr;
  QuerySetPtr set = find_query_set(view_.get_timeline().get_query_sets(), input.query_set_name);
  if (!set) return nullptr;
  input.statements.reserve(set->queries.size());
  for (const SavedQuery& query : set->queries) {
    input.statements.push_back(
        {query.text, input.query_set_parameters, query.name, get_query_timeout(query)});
  }
  return set;
}

void RequestPreparer::begin_request(std::uint64_t id, QueryRequest& input, QuerySetPtr query_set,
                                    PendingRequest& request) {
  request.response.query_set = std::move(query_set);
  request.response.receipt.reset();
  if (input.query_set_name.empty() && !input.events) return;
  request.preparation = {.query_set_name = std::move(input.query_set_name),
                         .query_set_parameters = std::move(input.query_set_parameters),
                         .has_events = input.events.has_value(),
                         .unsubmitted_events = std::move(input.events)};
  if (const Status status = run_steps(id, request); !status) {
    request.preparation.unconfirmed_error = status.get_error();
    view_.request_probe();
  }
}

Result<bool> RequestPreparer::advance_request(std::uint64_t id, PendingRequest& request) {
  RequestPreparation& preparation = request.preparation;
  if (!preparation.has_work()) return true;
  // Another gateway may have acknowledged the set, a source, or the schema of the events.
  if (preparation.unconfirmed_error && !view_.is_synchronized_since(request.receive_time))
    return false;
  preparation.unconfirmed_error.reset();
  if (preparation.unsubmitted_events) {
    const Status status = run_steps(id, request);
    if (!status && !submit_lookup(id, request, status.get_error())) return status.get_error();
  }
  if (preparation.has_events) {
    if (!preparation.acceptance) return false;
    const Result<EventAcceptance>& acceptance = *preparation.acceptance;
    RETURN_IF_ERROR(acceptance);
    if (view_.get_timeline().get_saved_epoch() < acceptance->epoch) return false;
    request.response.receipt = acceptance->receipt;
  }
  RETURN_IF_ERROR(refresh_query_set(request));
  return true;
}

Status RequestPreparer::run_steps(std::uint64_t id, PendingRequest& request) {
  RETURN_IF_ERROR(refresh_query_set(request));
  return request.preparation.unsubmitted_events ? submit_events(id, request) : Status();
}

Status RequestPreparer::refresh_query_set(PendingRequest& request) const {
  const RequestPreparation& preparation = request.preparation;
  if (preparation.query_set_name.empty()) return {};
  QuerySetPtr set =
      find_query_set(view_.get_timeline().get_query_sets(), preparation.query_set_name);
  if (!set) {
    // NOT_FOUND would hide that the events were applied.
    if (preparation.has_events && !preparation.unsubmitted_events) return {};
    return make_unknown_query_set_error(preparation.query_set_name);
  }
  if (set == request.response.query_set) return {};
  // The request was admitted with another definition, or with none.
  std::size_t text_bytes = 0;
  for (const SavedQuery& query : set->queries) text_bytes += query.text.size() + query.name.size();
  RETURN_IF_ERROR(check_request_memory(set->queries.size(), text_bytes));
  request.has_memory_grant &= set->queries.size() <= request.admitted_count;
  for (PendingStatement& statement : request.get_statements()) statement = {};
  request.statement_count = set->queries.size();
  request.statements.resize(std::max(request.statements.size(), request.statement_count));
  for (std::size_t index = 0; index < request.statement_count; ++index) {
    const SavedQuery& query = set->queries[index];
    request.statements[index] = {.text = query.text,
                                 .parameters = preparation.query_set_parameters,
                                 .name = query.name,
                                 .timeout = get_query_timeout(query)};
  }
  request.response.query_set = std::move(set);
  request.response.label.catalog = nullptr;  // The statements are compiled anew.
  return {};
}

// A request that is certain to be refused must not write.
Status RequestPreparer::check_cluster_takes_events(const QueryOptions& options) const {
  const TimelineView& timeline = view_.get_timeline();
  if (!timeline.has_history())
    return make_error(ErrorCode::kUnavailable, "this gateway has not yet received an epoch");
  if (const ClusterVersion version = timeline.get_newest_catalog()->cluster_version;
      version < kFourthClusterVersion) {
    return make_error(
        ErrorCode::kUnavailable,
        "\"events\" needs cluster_version {}, but the cluster has version {}; upgrade "
        "all its nodes",
        kFourthClusterVersion, version);
  }
  RETURN_IF_ERROR(check_restore_allows_query(timeline, options));
  const auto source = find_unknown_source(options, timeline);
  if (!source) return {};
  return make_error(ErrorCode::kInvalidRequest, "\"fresh_sources\" names {}, which is no source",
                    quote_text(*source));
}

Status RequestPreparer::submit_events(std::uint64_t id, PendingRequest& request) {
  RETURN_IF_ERROR(check_cluster_takes_events(request.options));
  const RequestEvents& events = *request.preparation.unsubmitted_events;
  const Catalog& catalog = *view_.get_timeline().get_newest_catalog();
  Result<EventBatch> batch = parse_request_events(events.json, catalog.schema);
  RETURN_IF_ERROR(batch);
  if (const std::optional<Error>& refusal = request.admission.new_data_refusal;
      refusal && summarize_records(batch->records).last_upsert_number > 0) {
    return submit_lookup(id, request, *refusal) ? Status() : *refusal;
  }
  const RequestHeader header{compute_request_key(events.request_id), events.request_time,
                             catalog.version, static_cast<std::uint32_t>(batch->records.size())};
  shared_.event_submitter->submit_events(
      {this, id, header, std::move(batch->records), batch->event_count, request.response.deadline});
  request.preparation.submitted_events = std::exchange(request.preparation.unsubmitted_events, {});
  return {};
}

bool RequestPreparer::submit_lookup(std::uint64_t id, PendingRequest& request, Error refusal) {
  const bool is_conflict = refusal.code == ErrorCode::kSequenceConflict;
  std::optional<RequestEvents>& events =
      is_conflict ? request.preparation.submitted_events : request.preparation.unsubmitted_events;
  const bool is_reserve_refusal =
      refusal.code == ErrorCode::kThrottled && request.admission.uses_event_reserve();
  if (!events || (!is_conflict && !is_reserve_refusal && refusal.code != ErrorCode::kInvalidEvent))
    return false;
  const Catalog& catalog = *view_.get_timeline().get_newest_catalog();
  if (catalog.cluster_version < kFifthClusterVersion) return false;
  RequestEncodings encodings = list_request_encodings(events->json, catalog.schema);
  // A conflict has already compared one encoding.
  if (encodings.hashes.size() < (is_conflict ? 2U : 1U)) return false;
  shared_.event_submitter->submit_events(
      {.listener = this,
       .owner_id = id,
       .header = {compute_request_key(events->request_id), events->request_time, catalog.version},
       .event_count = encodings.event_count,
       .deadline = request.response.deadline,
       .lookup_hashes = std::move(encodings.hashes),
       .lookup_refusal = std::move(refusal)});
  events.reset();
  return true;
}

void RequestPreparer::handle_event_results(std::vector<RequestEventResult> results) {
  for (RequestEventResult& result : results) {
    PendingRequest* const request = requests_.find_object(result.owner_id);
    if (request == nullptr) continue;
    if (result.acceptance ||
        !submit_lookup(result.owner_id, *request, result.acceptance.get_error())) {
      request->preparation.acceptance = std::move(result.acceptance);
    }
    request->preparation.submitted_events.reset();
  }
  progress_handler_();
}

Error RequestPreparer::describe_timeout(const PendingRequest& request) const {
  const RequestPreparation& preparation = request.preparation;
  if (preparation.unconfirmed_error) {
    Error error = make_timeout_error(view_, "the sequencers' newest state");
    error.message += "; in the last known state, " + preparation.unconfirmed_error->message;
    return error;
  }
  if (!preparation.has_events) return describe_wait_timeout(request, view_);
  if (preparation.acceptance && !*preparation.acceptance)
    return preparation.acceptance->get_error();
  Error error = request.response.receipt
                    ? describe_wait_timeout(request, view_)
                    : make_timeout_error(view_, "a closed epoch with the request's events");
  error.message += R"(; retry with the same "request_id" and "request_time")";
  return error;
}

}  // namespace epochgraph
