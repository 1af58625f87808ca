// POST /v1/query and /v1/queries.
#include "api/http/routes/query_request_json.h"
#include "api/http/routes/query_response_json.h"
#include "api/http/routes/routes.h"
#include "base/query_isolation.h"
#include "gateway/query/session.h"

namespace epochgraph {
namespace {

// About 200 microseconds of encoding.
constexpr std::size_t kBytesPerSlice = 32 << 10;
// About a millisecond of parsing.
constexpr std::size_t kMaxInlineParseBytes = 128 << 10;
constexpr std::int64_t kMaxUnparsedBytes = std::int64_t{256} << 20;
// What simdjson allocates for a document.
constexpr std::size_t kParserBytesPerInputByte = 15;
// Of the results that wait to be encoded.
constexpr std::int64_t kMaxUnencodedBytes = std::int64_t{256} << 20;

// While a worker parses, it owns all of this.
struct LargeRequest {
  std::string body;
  QueryRequest request;
  std::vector<std::string> texts;  // The statements' texts and names.
  Status ingest_authorization;
  Status status;

  void parse_body(bool is_batch) {
    status = run_isolated([&] {
      require_spare_memory(body.size() * kParserBytesPerInputByte);
      QueryRequestParser parser;
      get_or_throw(parser.parse_request(body, is_batch, request));
      texts.reserve(2 * request.statements.size());
      for (Statement& statement : request.statements) {
        statement.text = texts.emplace_back(statement.text);
        statement.name = texts.emplace_back(statement.name);
      }
    });
    std::string().swap(body);
  }
};

// A reply that is encoded in background slices.
struct LargeReply {
  LargeReply(QueryResponse new_response, ReplyFormat new_format, HttpResponder new_responder)
      : response(std::move(new_response)),
        format(std::move(new_format)),
        responder(std::move(new_responder)) {}

  QueryResponse response;
  ReplyFormat format;
  HttpResponder responder;
  std::int64_t result_bytes = 0;
  std::string body;
  QueryResponseWriter writer{response, format, body};
};

std::size_t count_result_bytes(const QueryResponse& response) {
  std::size_t byte_count = response.label.positions.size() * sizeof(StreamSeq);
  for (const Result<StatementResult>& result : response.results) {
    if (!result) continue;
    for (const Value& value : result->values) byte_count += value.get_byte_size();
  }
  return byte_count;
}

// As QueryResponseWriter::write_next_part. Fails if the process's memory cannot hold `body`, or
// the connection's copy of it.
Result<bool> write_reply_part(QueryResponseWriter& writer, const std::string& body) {
  bool is_complete = false;
  RETURN_IF_ERROR(run_isolated([&] {
    is_complete = writer.write_next_part(kBytesPerSlice);
    if (is_complete && body.size() > kBytesPerSlice) require_spare_memory(body.size());
  }));
  return is_complete;
}

// Returns true once the reply needs no further slice.
bool encode_next_slice(LargeReply& reply, MonotonicTime now) {
  if (!reply.responder.is_awaited()) return true;
  if (const Status capacity = reply.responder.check_output_capacity(); !capacity) {
    reply.responder.send_error(capacity.get_error());
  } else if (const Result<bool> is_complete = write_reply_part(reply.writer, reply.body);
             !is_complete) {
    reply.responder.send_error(is_complete.get_error());
  } else if (*is_complete) {
    reply.responder.send_json(reply.body);
  } else if (now >= reply.response.deadline) {
    reply.responder.send_error(make_error(
        ErrorCode::kDeadlineExceeded,
        "the timeout elapsed after {} bytes of the reply were encoded", reply.body.size()));
  }
  return !reply.responder.is_awaited();
}

class QueryHandler {
 public:
  QueryHandler(QueryFrontend& frontend, QueryBufferUsage& usage)
      : frontend_(frontend), usage_(usage) {}

  void handle_request(RouteCall& call, HttpResponder responder, bool is_batch) {
    // The refusal goes by the timeout of the connection's previous request.
    if (frontend_.may_refuse_requests() && call.request.body.size() <= kMaxInlineParseBytes &&
        peek_timeout(call.request.body) == call.session->get_last_timeout() &&
        !may_have_epoch_wait_field(call.request.body) &&
        frontend_.refuse_before_parsing(*call.session)) {
      return responder.send_response(overload_response_);
    }
    if (!call.request.query.empty()) {
      return responder.send_error(make_error(
          ErrorCode::kInvalidRequest, "query options belong in the JSON body, not in the URL"));
    }
    if (!call.session->has_input_end_flag())
      call.session->set_input_end_flag(responder.get_input_end_flag());
    QueryRequest request{.session = call.session,
                         .is_label_always_reported = is_batch,
                         .arrival_time = call.request.arrival_time};
    if (call.request.body.size() > kMaxInlineParseBytes) {
      return parse_on_worker({std::move(call.request.body),
                              std::move(request),
                              {},
                              (*call.authorize_role)(AccessRole::kIngest)},
                             is_batch, std::move(responder));
    }
    Status status = parser_.parse_request(call.request.body, is_batch, request);
    if (status && request.events) status = (*call.authorize_role)(AccessRole::kIngest);
    status ? execute_request(request, is_batch, responder)
           : responder.send_error(status.get_error());
  }

 private:
  // The connection pauses, because its queries must choose their epochs in request order.
  void parse_on_worker(LargeRequest input, bool is_batch, HttpResponder responder) {
    const std::int64_t byte_count = std::ssize(input.body);
    const std::int64_t unparsed_bytes = usage_.unparsed_bytes.get_total();
    if (unparsed_bytes > 0 && unparsed_bytes + byte_count > kMaxUnparsedBytes) {
      return responder.send_error(make_error(ErrorCode::kThrottled,
                                             "overloaded: {} bytes of queries wait to be parsed",
                                             unparsed_bytes));
    }
    usage_.unparsed_bytes.add_amount(byte_count);
    responder.set_connection_paused(true);
    const auto large = std::make_shared<LargeRequest>(std::move(input));
    frontend_.get_loop().run_on_worker(
        WorkerQueue::kCompute, [large, is_batch] { large->parse_body(is_batch); },
        [this, large, is_batch, byte_count, responder = std::move(responder)]() mutable {
          usage_.unparsed_bytes.add_amount(-byte_count);
          responder.set_connection_paused(false);
          if (large->status && large->request.events) large->status = large->ingest_authorization;
          if (!large->status) return responder.send_error(large->status.get_error());
          execute_request(large->request, is_batch, responder);
        });
  }

  void execute_request(QueryRequest& request, bool is_batch, HttpResponder& responder) {
    ReplyFormat format{is_batch, request.options.include_positions};
    for (std::size_t index = 0; index < request.statements.size(); ++index) {
      if (request.statements[index].name.empty()) continue;
      format.names.resize(request.statements.size());
      format.names[index] = request.statements[index].name;
    }
    frontend_.execute_queries(
        std::move(request),
        [this, format = std::move(format), responder = std::move(responder)](
            Result<QueryResponse> response) mutable { send_reply(response, format, responder); });
  }

  void send_reply(Result<QueryResponse>& response, const ReplyFormat& format,
                  HttpResponder& responder) {
    if (!response) return responder.send_error(response.get_error());
    if (!format.is_batch && !response->results[0]) {
      return responder.send_error(response->results[0].get_error());
    }
    buffer_.clear();
    QueryResponseWriter writer(*response, format, buffer_);
    const Result<bool> is_complete = write_reply_part(writer, buffer_);
    if (is_complete && *is_complete) responder.send_json(buffer_);
    if (buffer_.capacity() > 4 * kBytesPerSlice) std::string().swap(buffer_);
    if (!is_complete) return responder.send_error(is_complete.get_error());
    if (*is_complete) return;
    const auto result_bytes = static_cast<std::int64_t>(count_result_bytes(*response));
    const std::int64_t unencoded_bytes = usage_.unencoded_bytes.get_total();
    if (unencoded_bytes > 0 && unencoded_bytes + result_bytes > kMaxUnencodedBytes) {
      return responder.send_error(make_error(ErrorCode::kThrottled,
                                             "overloaded: {} bytes of results wait to be encoded",
                                             unencoded_bytes));
    }
    auto reply = std::make_unique<LargeReply>(*std::move(response), format, std::move(responder));
    reply->result_bytes = result_bytes;
    usage_.unencoded_bytes.add_amount(result_bytes);
    continue_large_reply(std::move(reply));
  }

  void continue_large_reply(std::unique_ptr<LargeReply> reply) {
    if (encode_next_slice(*reply, frontend_.get_loop().get_time())) {
      usage_.unencoded_bytes.add_amount(-reply->result_bytes);
      return;
    }
    frontend_.get_loop().post_background_task(
        [this, reply = std::move(reply)]() mutable { continue_large_reply(std::move(reply)); });
  }

  QueryFrontend& frontend_;
  QueryBufferUsage& usage_;
  const HttpResponse overload_response_ = make_error_response(make_error(
      ErrorCode::kThrottled, "overloaded: the unfinished queries are too many for timeout_ms"));
  QueryRequestParser parser_;
  std::string buffer_;
};

}  // namespace

void add_query_routes(Router& router, QueryFrontend& frontend, QueryBufferUsage& usage) {
  const auto handler = std::make_shared<QueryHandler>(frontend, usage);
  for (const bool is_batch : {false, true}) {
    router.add_route({"POST", is_batch ? "/v1/queries" : "/v1/query", AccessRole::kRead,
                      [handler, is_batch](RouteCall& call, HttpResponder responder) {
                        handler->handle_request(call, std::move(responder), is_batch);
                      }});
  }
}

}  // namespace epochgraph
