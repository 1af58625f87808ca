#include "tools/command_client.h"

#include "api/http/routes/restore_messages.h"
#include "io/thread_runtime.h"
#include "tools/json_document.h"

namespace epochgraph {

Epoch fetch_command_epoch(ApiClient& client, Duration retry_duration) {
  Result<std::string> reply = client.send_with_retries({"GET", "/v1/epoch"}, retry_duration);
  if (reply || reply.get_error().code != ErrorCode::kNotFound)
    return Epoch(JsonDocument(get_or_throw(reply))["epoch"].get_uint64().value());
  // During a rolling upgrade, a gateway of release 0.3.0 tells its epoch only to an admin.
  reply = client.send_with_retries({"GET", "/v1/restore"}, retry_duration);
  if (!reply && reply.get_error().code == ErrorCode::kForbidden) return {};
  return get_or_throw(decode_from_string<RestoreStatus>(get_or_throw(reply))).epoch;
}

Result<std::string> send_command(ApiClient& client, const ApiRequest& request,
                                 Duration retry_duration, Epoch epoch) {
  if (epoch == Epoch()) return client.send_with_retries(request, retry_duration);
  ApiRequest command = request;
  command.target += fmt::format("{}command_id={}&command_epoch={}",
                                request.target.find('?') == std::string::npos ? '?' : '&',
                                get_thread_runtime().generate_random() | 1, epoch);
  Result<std::string> reply = client.send_with_retries(command, retry_duration);
  // A gateway of release 0.3.0 takes these parameters only for sources.
  if (!reply && reply.get_error().code == ErrorCode::kInvalidRequest &&
      (reply.get_error().message.find(R"(unknown URL parameter "command_id")") !=
           std::string::npos ||
       reply.get_error().message.ends_with("this route takes no URL parameters"))) {
    return client.send_with_retries(request, retry_duration);
  }
  return reply;
}

Result<std::string> send_command(ApiClient& client, const ApiRequest& request,
                                 Duration retry_duration) {
  const Result<Epoch> epoch =
      catch_error([&] { return fetch_command_epoch(client, retry_duration); });
  RETURN_IF_ERROR(epoch);
  return send_command(client, request, retry_duration, *epoch);
}

Result<std::string> send_command_until_ordered(ApiClient& client, const ApiRequest& request,
                                               Duration retry_duration) {
  constexpr int kMinAttemptCount = 10;
  ThreadRuntime& runtime = get_thread_runtime();
  const MonotonicTime deadline = runtime.get_time() + retry_duration;
  for (int attempt = 1;; ++attempt, runtime.sleep_for(10ms)) {
    Result<std::string> reply = send_command(client, request, retry_duration);
    if (reply || reply.get_error().code != ErrorCode::kSequenceConflict ||
        (attempt >= kMinAttemptCount && runtime.get_time() > deadline)) {
      return reply;
    }
  }
}

}  // namespace epochgraph
