// POST /v1/streams/{stream}/events, GET /v1/streams/{stream} and GET /v1/streams.
#include "api/http/routes/routes.h"
#include "base/json_writer.h"
#include "gateway/view/epoch_timeline.h"
#include "gateway/view/restore_state.h"

namespace epochgraph {
namespace {

std::string format_positions(const StreamProgress& progress) {
  return fmt::format(R"("accepted_seq":{},"acknowledged_seq":{})", progress.accepted_seq,
                     progress.acknowledged_seq);
}

std::string format_skipped_events(const StreamProgress& progress) {
  std::string text = fmt::format(R"("skipped_count":{})", progress.skipped_count);
  if (const std::optional<ReplaySums>& sums = progress.replay_sums) {
    text += fmt::format(R"(,"{}":{})", kRequestSumField, sums->request_sum);
    if (sums->stream_sum) text += fmt::format(R"(,"{}":{})", kStreamSumField, *sums->stream_sum);
  }
  if (progress.expired_count > 0)
    text += fmt::format(R"(,"expired_count":{})", progress.expired_count);
  return text;
}

Result<IngestRequest> parse_ingest_request(RouteCall& call) {
  const Result<UrlParameters> parameters =
      UrlParameters::parse_request(call.request, {"wait", "timeout_ms", "priority"});
  RETURN_IF_ERROR(parameters);
  const Result<Duration> timeout = parameters->get_timeout(kDefaultWriteTimeout);
  RETURN_IF_ERROR(timeout);
  const std::string_view wait = parameters->get_text("wait", "acknowledged");
  if (wait != "accepted" && wait != "acknowledged") {
    return make_error(ErrorCode::kInvalidRequest,
                      R"(wait must be "accepted" or "acknowledged", not {:?})", wait);
  }
  const std::string_view priority = parameters->get_text("priority", "live");
  if (priority != "live" && priority != "backfill") {
    return make_error(ErrorCode::kInvalidRequest,
                      R"(priority must be "live" or "backfill", not {:?})", priority);
  }
  return IngestRequest{
      .stream = std::move(call.path_parameters[0]),
      .body = std::move(call.request.body),
      .wait = wait == "accepted" ? IngestWait::kAccepted : IngestWait::kAcknowledged,
      .timeout = *timeout,
      .start_time = call.request.start_time,
      .priority = priority == "live" ? IngestPriority::kLive : IngestPriority::kBackfill};
}

void handle_post_events(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  Result<IngestRequest> request = parse_ingest_request(call);
  if (!request) return responder.send_error(request.get_error());
  const IngestWait wait = request->wait;
  gateway.ingest_events(*std::move(request), [responder = std::move(responder),
                                              wait](Result<StreamProgress> progress) mutable {
    if (!progress) return responder.send_error(progress.get_error());
    if (wait == IngestWait::kAccepted) {
      return responder.send_response(
          {.status = 202,
           .body = fmt::format(R"({{{},{}}})", format_positions(*progress),
                               format_skipped_events(*progress))});
    }
    const std::optional<std::uint64_t> suppressed_count = progress->suppressed_count;
    responder.send_json(
        fmt::format(R"({{"acknowledged_seq":{},"epoch":{},{},"suppressed_count":{}}})",
                    progress->acknowledged_seq, progress->epoch, format_skipped_events(*progress),
                    suppressed_count ? std::to_string(*suppressed_count) : "null"));
  });
}

void handle_get_stream(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultLookupTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  gateway.fetch_stream_progress(
      std::move(call.path_parameters[0]), *timeout,
      [responder = std::move(responder)](Result<StreamProgress> progress) mutable {
        if (!progress) return responder.send_error(progress.get_error());
        responder.send_json("{" + format_positions(*progress) + "}");
      });
}

std::string format_stream_page(const StreamHistories& streams, std::string_view after,
                               bool has_suppressions) {
  constexpr std::size_t kMaxPageSize = 1000;
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("streams").begin_array();
  auto stream = streams.upper_bound(after);
  for (std::size_t count = 0; stream != streams.end() && count < kMaxPageSize; ++stream) {
    if (is_restore_stream(stream->first)) continue;
    writer.begin_object().write_key("name").write_string(stream->first);
    writer.write_key("accepted_seq").write_unsigned(stream->second.back().position).end_object();
    ++count;
  }
  writer.end_array().write_key("has_more").write_bool(stream != streams.end());
  if (has_suppressions) writer.write_key("has_suppressions").write_bool(true);
  writer.end_object();
  return body;
}

void handle_list_streams(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<UrlParameters> parameters =
      UrlParameters::parse_request(call.request, {"after", "timeout_ms"});
  if (!parameters) return responder.send_error(parameters.get_error());
  const Result<Duration> timeout = parameters->get_timeout(kDefaultLookupTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  // fetch_catalog waits until the view has every committed epoch.
  gateway.fetch_catalog(
      *timeout, [&gateway, after = std::string(parameters->get_text("after", "")),
                 responder = std::move(responder)](const Result<CatalogPtr>& catalog) mutable {
        if (!catalog) return responder.send_error(catalog.get_error());
        const EpochTimeline& timeline = gateway.get_timeline();
        if (const Status status = check_restore_is_complete(timeline); !status)
          return responder.send_error(status.get_error());
        responder.send_json(
            format_stream_page(timeline.get_streams(), after, (*catalog)->has_suppressions));
      });
}

}  // namespace

void add_stream_routes(Router& router, Gateway& gateway) {
  router.add_route(
      {"GET", "/v1/streams", AccessRole::kAny, bind_gateway(handle_list_streams, gateway)});
  router.add_route({"POST", "/v1/streams/*/events", AccessRole::kIngest,
                    bind_gateway(handle_post_events, gateway)});
  router.add_route(
      {"GET", "/v1/streams/*", AccessRole::kAny, bind_gateway(handle_get_stream, gateway)});
}

}  // namespace epochgraph
