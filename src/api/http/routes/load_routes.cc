#include "api/http/routes/load_routes.h"

#include <array>
#include <limits>

#include "api/http/routes/binary_body.h"
#include "api/http/routes/command_parameters.h"
#include "gateway/ingest/stream_name.h"
#include "gateway/load/load_coordinator.h"
#include "gateway/view/restore_state.h"

namespace epochgraph {
namespace {

struct LoadCall {
  LoadCoordinator& loads;
  const EpochTimeline& timeline;
  bool is_restore = false;
  std::unique_ptr<std::string> body;
  ClientCommand client;
  HttpResponder responder;

  Status check_stream(std::string_view stream) const {
    RETURN_IF_ERROR(validate_stream_name(stream));
    return is_restore ? Status() : check_stream_is_unreserved(stream);
  }

  template <typename Body>
  Result<Body> decode_body() const {
    Result<Body> decoded = decode_binary_body<Body>(*body);
    if (decoded) RETURN_IF_ERROR(check_stream(decoded->stream));
    return decoded;
  }

  template <typename Reply>
  LoadCoordinator::Callback<Reply> make_callback() {
    return [responder = std::move(responder)](const Result<Reply>& reply) mutable {
      if (!reply) return responder.send_error(reply.get_error());
      if constexpr (std::is_void_v<Reply>) {
        responder.send_json("{}");
      } else {
        responder.send_response(make_binary_response(encode_to_string(*reply)));
      }
    };
  }
};

// Either fails, or takes over the call's responder.
using LoadHandler = Status (*)(LoadCall& call);

Status send_status(LoadCall& call) {
  call.loads.fetch_status(call.client.timeout, call.make_callback<LoadStatus>());
  return {};
}

Status begin_load(LoadCall& call) {
  Result<LoadRequest> request = call.decode_body<LoadRequest>();
  RETURN_IF_ERROR(request);
  if (!call.is_restore) RETURN_IF_ERROR(check_no_restore_is_running(call.timeline));
  call.loads.begin_load(*std::move(request), call.client, call.make_callback<LoadStatus>());
  return {};
}

Status abort_load(LoadCall& call) {
  call.loads.abort_load(call.is_restore, call.client, call.make_callback<void>());
  return {};
}

Status send_stored_runs(LoadCall& call) {
  call.loads.list_runs(call.client.timeout, call.make_callback<std::vector<StoredRun>>());
  return {};
}

Status store_run(LoadCall& call) {
  Result<LoadRun> run = call.decode_body<LoadRun>();
  RETURN_IF_ERROR(run);
  call.loads.send_run(*std::move(run), std::move(call.body), call.client,
                      call.make_callback<void>());
  return {};
}

Status finish_share(LoadCall& call) {
  const Result<LoadShare> share = call.decode_body<LoadShare>();
  RETURN_IF_ERROR(share);
  if (share->record_stream.value) RETURN_IF_ERROR(call.check_stream(*share->record_stream.value));
  call.loads.finish_share(*share, call.client, call.make_callback<void>());
  return {};
}

Status commit_load(LoadCall& call) {
  const Result<LoadCommit> commit = call.decode_body<LoadCommit>();
  RETURN_IF_ERROR(commit);
  if (commit->positions.size() > kMaxLoadPositionCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a commit has {} positions, at most {} are allowed", commit->positions.size(),
                      kMaxLoadPositionCount);
  }
  for (const StreamPosition& position : commit->positions) {
    RETURN_IF_ERROR(call.check_stream(position.stream));
    constexpr std::uint64_t kMaxSeq = std::numeric_limits<std::int64_t>::max();
    if (call.is_restore || position.position <= kMaxSeq) continue;
    return make_error(ErrorCode::kInvalidRequest, "the position {} exceeds the largest seq, {}",
                      position.position, kMaxSeq);
  }
  call.loads.commit_load(*commit, call.client, call.make_callback<LoadStatus>());
  return {};
}

RouteHandler bind_load_handler(LoadHandler handler, Gateway& gateway, bool is_restore) {
  return [handler, &gateway, is_restore](RouteCall& route_call, HttpResponder responder) {
    HttpRequest& request = route_call.request;
    const Result<ClientCommand> client = parse_client_command(request, responder);
    if (!client) return responder.send_error(client.get_error());
    LoadCall call{gateway.get_loads(),
                  gateway.get_timeline(),
                  is_restore,
                  std::make_unique<std::string>(std::move(request.body)),
                  *client,
                  std::move(responder)};
    if (const Status status = handler(call); !status) call.responder.send_error(status.get_error());
  };
}

}  // namespace

void add_load_routes(Router& router, Gateway& gateway) {
  for (const bool is_restore : {false, true}) {
    const auto add_route = [&](const char* method, const char* suffix, LoadHandler handler) {
      router.add_route({method, std::string(is_restore ? "/v1/restore/load" : "/v1/load") + suffix,
                        is_restore ? AccessRole::kAdmin : AccessRole::kIngest,
                        bind_load_handler(handler, gateway, is_restore)});
    };
    add_route("GET", "", send_status);
    add_route("PUT", "", begin_load);
    add_route("DELETE", "", abort_load);
    add_route("GET", "/runs", send_stored_runs);
    add_route("POST", "/runs", store_run);
    add_route("POST", "/shares", finish_share);
    add_route("POST", "/commit", commit_load);
  }
}

void write_load_status(JsonWriter& writer, const LoadStatus& status) {
  // Indexed by LoadPhase.
  constexpr auto kPhaseNames =
      std::to_array<std::string_view>({"", "receiving", "building", "committing", "committed"});
  if (status.phase == LoadPhase::kNone) {
    writer.write_null();
    return;
  }
  writer.begin_object().write_key("stream").write_string(status.stream);
  writer.write_key("phase").write_string(kPhaseNames[static_cast<std::size_t>(status.phase)]);
  writer.write_key("share_count").write_unsigned(status.share_count);
  writer.write_key("finished_share_count").write_unsigned(status.finished_shares.size());
  writer.write_key("stored_run_count").write_unsigned(status.stored_run_count);
  writer.write_key("stored_row_count").write_unsigned(status.stored_row_count);
  writer.write_key("built_partition_count").write_unsigned(status.built_partition_count);
  writer.write_key("commit_epoch");
  status.commit_epoch == Epoch() ? writer.write_null()
                                 : writer.write_unsigned(status.commit_epoch.value);
  writer.end_object();
}

}  // namespace epochgraph
