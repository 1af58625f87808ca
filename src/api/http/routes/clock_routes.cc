#include "api/http/routes/clock_routes.h"

#include "api/http/routes/command_parameters.h"
#include "gateway/commands/command_runner.h"
#include "model/json_fields.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxBodyBytes = 1024;

ConfirmTime parse_confirmation(std::string_view body) {
  constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
  static constexpr JsonFields<1>::Names kNames{"time"};
  if (body.size() > kMaxBodyBytes) {
    throw_error(kInvalid, "the body has {} bytes; the limit is {}", body.size(), kMaxBodyBytes);
  }
  simdjson::dom::parser parser;
  const JsonFields fields(parse_json(parser, body, kInvalid), kNames, "the request", kInvalid);
  const Result<TimestampMs> time = parse_timestamp(fields.get_string(0));
  if (!time) throw_error(kInvalid, "\"time\" of the request: {}", time.get_error().message);
  return {*time};
}

void handle_post_clock(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<ConfirmTime> command =
      catch_error([&] { return parse_confirmation(call.request.body); });
  if (!command) return responder.send_error(command.get_error());
  const Result<ClientCommand> client = parse_client_command(call.request, responder);
  if (!client) return responder.send_error(client.get_error());
  gateway.get_commands().run_command({std::string(kClockSubject), *client,
                                      [command = *command] { return PreparedCommand{command}; }},
                                     make_epoch_callback(std::move(responder)));
}

}  // namespace

void add_clock_routes(Router& router, Gateway& gateway) {
  router.add_route(
      {"POST", "/v1/clock", AccessRole::kAdmin, bind_gateway(handle_post_clock, gateway)});
}

}  // namespace epochgraph
