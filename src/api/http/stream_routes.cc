// POST /v1/streams/{stream}/events and GET /v1/streams/{stream}.
#include "api/http/routes.h"

namespace epochgraph {
namespace {

std::string format_positions(const StreamProgress& progress) {
  return fmt::format(R"("accepted_seq":{},"acknowledged_seq":{})", progress.accepted_seq,
                     progress.acknowledged_seq);
}

Result<IngestRequest> parse_ingest_request(RouteCall& call) {
  const Result<UrlParameters> parameters =
      UrlParameters::parse_request(call.request, {"wait", "timeout_ms"});
  RETURN_IF_ERROR(parameters);
  const Result<Duration> timeout = parameters->get_timeout(kDefaultWriteTimeout);
  RETURN_IF_ERROR(timeout);
  const std::string_view wait = parameters->get_text("wait", "acknowledged");
  if (wait != "accepted" && wait != "acknowledged") {
    return make_error(ErrorCode::kInvalidRequest,
                      R"(wait must be "accepted" or "acknowledged", not {:?})", wait);
  }
  return IngestRequest{
      .stream = std::move(call.path_parameters[0]),
      .body = std::move(call.request.body),
      .wait = wait == "accepted" ? IngestWait::kAccepted : IngestWait::kAcknowledged,
      .timeout = *timeout};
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
           .body = fmt::format(R"({{{},"skipped_count":{}}})", format_positions(*progress),
                               progress->skipped_count)});
    }
    responder.send_json(fmt::format(R"({{"acknowledged_seq":{},"epoch":{},"skipped_count":{}}})",
                                    progress->acknowledged_seq, progress->epoch,
                                    progress->skipped_count));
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

}  // namespace

void add_stream_routes(Router& router, Gateway& gateway) {
  router.add_route({"POST", "/v1/streams/*/events", AccessRole::kIngest,
                    bind_gateway(handle_post_events, gateway)});
  router.add_route(
      {"GET", "/v1/streams/*", AccessRole::kAny, bind_gateway(handle_get_stream, gateway)});
}

}  // namespace epochgraph
