// POST /v1/recovery/positions: the operator states the positions that a recovery could not prove.
#include "api/http/routes/command_parameters.h"
#include "api/http/routes/restore_routes.h"
#include "api/http/routes/routes.h"
#include "gateway/commands/command_runner.h"
#include "gateway/view/epoch_timeline.h"
#include "gateway/view/restore_state.h"
#include "kafka/state/source_records.h"
#include "model/json_fields.h"
#include "rpc/metadata/recovery_record.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
// Keeps the epoch's position slice whole.
constexpr std::size_t kMaxPositionCount = 256;

// The positions are committed first, so a stream opens only at its confirmed position.
struct Confirmation {
  AdvancePositions positions;
  UpdateMetadata metadata;
};

void add_position(const EpochTimeline& timeline, std::string_view stream, std::uint64_t position,
                  Confirmation& confirmation) {
  const MetadataTable& metadata = timeline.get_metadata();
  const std::uint64_t current = timeline.get_position(stream, timeline.get_newest_epoch());
  if (!is_position_unproven(metadata, stream)) {
    if (position <= current) return;
    throw_error(kInvalid, "stream {} accepts events, so its position {} cannot be changed",
                quote_text(stream), current);
  }
  if (position < current) {
    throw_error(kInvalid, "stream {} is known to have reached position {}, so it is not at {}",
                quote_text(stream), current, position);
  }
  confirmation.metadata.updates.push_back({make_proven_stream_key(stream), ""});
  if (position == current) return;
  confirmation.positions.streams.push_back({std::string(stream), position});
  const std::optional<SourceStream> source = parse_source_stream(stream);
  if (!source) return;
  if (!metadata.find_value(make_topic_key(source->source))) {
    throw_error(
        kInvalid,
        "stream {} would become that of a Kafka source; create the source first, or confirm "
        "position {} and let the producer send noops up to its seq",
        quote_text(stream), current);
  }
  // The anchor is the message before the old offset.
  confirmation.metadata.updates.push_back({make_anchor_key(source->source, source->partition)});
}

Confirmation parse_confirmation(std::string_view body, const EpochTimeline& timeline) {
  static constexpr JsonFields<2>::Names kNames = {"positions", "complete"};
  get_or_throw(check_restore_is_complete(timeline));
  simdjson::dom::parser parser;
  const JsonFields<2> fields(parse_json(parser, body, kInvalid), kNames, "the request", kInvalid);
  Confirmation confirmation;
  if (fields.has_field(0)) {
    if (fields.get_object(0).size() > kMaxPositionCount)
      throw_error(kInvalid, "a request takes at most {} positions", kMaxPositionCount);
    for (const auto [stream, value] : fields.get_object(0)) {
      std::int64_t position = 0;
      if (stream.empty() || stream.size() > kMaxStreamNameBytes || is_restore_stream(stream) ||
          value.get(position) != simdjson::SUCCESS || position < 0) {
        throw_error(kInvalid, "{} must be a stream's name, with a non-negative integer",
                    quote_text(stream));
      }
      add_position(timeline, stream, static_cast<std::uint64_t>(position), confirmation);
    }
  }
  if (fields.has_field(1) && fields.get_typed_field<bool>(1, "true or false")) {
    std::vector<MetadataUpdate>& updates = confirmation.metadata.updates;
    for (MetadataUpdate& update : updates) update.value.reset();
    for (const auto& [key, value] : timeline.get_metadata().find_entries(kRecoveryPrefix))
      updates.push_back({key});
  }
  return confirmation;
}

void confirm_positions(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  if (!client) return responder.send_error(client.get_error());
  auto prepare_command = [&gateway, body = std::move(call.request.body)] {
    return catch_error([&] {
      Confirmation confirmation = parse_confirmation(body, gateway.get_timeline());
      return PreparedCommand{.command = std::move(confirmation.metadata),
                             .first_step = std::move(confirmation.positions)};
    });
  };
  gateway.get_commands().run_command(
      {std::string(kRecoverySubject), *client, std::move(prepare_command)},
      make_epoch_callback(std::move(responder)));
}

}  // namespace

void add_recovery_routes(Router& router, Gateway& gateway) {
  router.add_route({"POST", "/v1/recovery/positions", AccessRole::kAdmin,
                    bind_gateway(confirm_positions, gateway)});
}

}  // namespace epochgraph
