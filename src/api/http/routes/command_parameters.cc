#include "api/http/routes/command_parameters.h"

#include <absl/strings/numbers.h>

namespace epochgraph {

Result<ClientCommand> parse_client_command(const UrlParameters& parameters,
                                           const HttpResponder& responder) {
  const Result<Duration> timeout = parameters.get_timeout(kDefaultWriteTimeout);
  RETURN_IF_ERROR(timeout);
  CommandIdentity identity;
  for (const auto& [name, value] :
       {std::pair("command_id", &identity.id), std::pair("command_epoch", &identity.epoch.value)}) {
    const std::string text(parameters.get_text(name, "1"));
    if (!absl::SimpleAtoi(text, value) || *value == 0) {
      return make_error(ErrorCode::kInvalidRequest, "{} must be a positive integer, not {:?}", name,
                        text);
    }
    if (parameters.get_text(name, "").empty()) *value = 0;
  }
  if (identity.id != 0 && identity.epoch == Epoch())
    return make_error(ErrorCode::kInvalidRequest, "command_id requires command_epoch");
  return ClientCommand{*timeout, identity, responder.get_input_end_flag()};
}

Result<ClientCommand> parse_client_command(const HttpRequest& request,
                                           const HttpResponder& responder) {
  const Result<UrlParameters> parameters =
      UrlParameters::parse_request(request, {"command_id", "command_epoch", "timeout_ms"});
  RETURN_IF_ERROR(parameters);
  return parse_client_command(*parameters, responder);
}

}  // namespace epochgraph
