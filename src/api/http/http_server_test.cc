#include "api/http/http_server.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>

#include "api/http/http_client.h"
#include "io/socket_address.h"

namespace epochgraph {
namespace {

using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

// Echoes requests. "/hold" is answered by the test, "/drop" never, and "/secret" is refused.
struct EchoSession final : HttpSession {
  explicit EchoSession(std::deque<HttpResponder>& responders) : held_responders(responders) {}
  Status check_headers(const HttpRequest& request) override {
    return request.path == "/secret" ? make_error(ErrorCode::kUnauthenticated, "no token")
                                     : Status();
  }
  void handle_request(HttpRequest& request, HttpResponder responder) override {
    if (request.query == "bind") is_bound = true;
    if (request.query == "unbind") is_bound = false;
    if (request.path == "/hold") return held_responders.push_back(std::move(responder));
    if (request.path == "/drop") return;
    responder.send_response(
        {.body = fmt::format("<{} {} {} {} {}>", request.method, request.path, request.query,
                             request.find_header("x-test").value_or("-"), request.body)});
  }
  bool can_reconnect() const override { return !is_bound; }
  std::deque<HttpResponder>& held_responders;
  bool is_bound = false;
};

class HttpServerTest : public testing::Test, private StreamHandler {
 protected:
  // Starts the server on first use.
  void connect_client() {
    if (!server_) {
      server_.emplace(loop_, settings_,
                      [this] { return std::make_shared<EchoSession>(held_responders_); });
      listener_ =
          get_or_throw(Listener::listen_on(loop_, "127.0.0.1:0", [this](FileDescriptor socket) {
            server_->accept_connection(Stream::adopt_socket(loop_, std::move(socket), nullptr));
          }));
    }
    output_.clear();
    client_ = get_or_throw(
        Stream::connect_to(loop_, *resolve_address(listener_->get_address()), nullptr, ""));
    client_->set_handler(*this);
  }
  void send_bytes(std::string_view bytes) {
    if (!client_) connect_client();
    client_->get_output() += bytes;
  }
  bool wait_until(absl::AnyInvocable<bool()> condition) {
    return loop_.run_until(std::move(condition), 30s);
  }
  const std::string& read_until(std::string_view text) {
    EXPECT_TRUE(wait_until([&] { return !client_ || output_.find(text) != std::string::npos; }));
    return output_;
  }
  const std::string& read_until_closed() {
    EXPECT_TRUE(wait_until([&] { return !client_; }));
    return output_;
  }

  HttpServerSettings settings_{
      .max_request_bytes = 1000, .max_header_bytes = 500, .max_pipelined_requests = 4};
  EpollEventLoop loop_;
  std::deque<HttpResponder> held_responders_;
  std::optional<HttpServer> server_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> client_;
  std::string output_;

 private:
  void handle_input() override {
    output_ += client_->get_input();
    client_->consume_input(client_->get_input().size());
  }
  void handle_close(std::string_view /*reason*/) override { client_.reset(); }
};

TEST_F(HttpServerTest, ParsesRequestsThatArriveByteByByte) {
  for (const char byte :
       std::string("POST /a?b=c HTTP/1.1\r\nX-Test: 1\r\nContent-Length: 3\r\n\r\nabc\r\n"
                   "PUT http://h/d HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                   "2\r\nde\r\n1;x=y\r\nf\r\n0\r\nX-Test: trailer\r\n\r\n")) {
    send_bytes({&byte, 1});
    loop_.run_until([] { return false; }, 200us);
  }
  EXPECT_EQ(read_until("def>"),
            "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 19\r\n\r\n<POST "
            "/a b=c 1 abc>"
            "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 15\r\n\r\n<PUT "
            "/d  - def>");
}

TEST_F(HttpServerTest, PipelinedResponsesKeepRequestOrderAndBoundTheBacklog) {
  for (int count = 0; count < 6; ++count) send_bytes("GET /hold HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return held_responders_.size() >= 4; }));
  for (const int index : {3, 1, 2}) held_responders_[index].send_json(fmt::format("<{}>", index));
  loop_.run_until([] { return false; }, 5ms);
  EXPECT_EQ(held_responders_.size(), 4);
  EXPECT_EQ(output_, "");
  held_responders_[0].send_json("<0>");
  ASSERT_TRUE(wait_until([&] { return held_responders_.size() == 6; }));
  EXPECT_THAT(read_until("<3>"), ContainsRegex("<0>.*<1>.*<2>.*<3>"));
}

TEST_F(HttpServerTest, DrainFinishesRunningRequestsAndExecutesNoneAfterTheLast) {
  send_bytes("GET /hold HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return held_responders_.size() == 1; }));
  server_->begin_drain();
  listener_.reset();
  for (int count = 0; count < 2; ++count) send_bytes("GET /hold HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return held_responders_.size() >= 2; }));
  held_responders_[1].send_json("<1>");
  EXPECT_TRUE(server_->has_unfinished_requests());
  held_responders_[0].send_json("<0>");
  EXPECT_THAT(read_until_closed(), ContainsRegex("3\r\n\r\n<0>.*Connection: close\r\n\r\n<1>$"));
  EXPECT_EQ(held_responders_.size(), 2);
  EXPECT_FALSE(server_->has_unfinished_requests());
}

TEST_F(HttpServerTest, ClosesOnlyConnectionsOfTheMinimumAge) {
  send_bytes("GET /first HTTP/1.1\r\n\r\n");
  read_until("/first");
  server_->request_reconnections(1h);
  send_bytes("GET /second HTTP/1.1\r\n\r\n");
  ASSERT_THAT(read_until("/second"), testing::Not(ContainsRegex("Connection: close")));
  server_->request_reconnections(1ns);
  send_bytes("GET /third HTTP/1.1\r\n\r\n");
  EXPECT_THAT(read_until_closed(), ContainsRegex("Connection: close.*/third"));
}

TEST_F(HttpServerTest, ReconnectionWaitsForTheSessionAndThePipeline) {
  send_bytes("GET /hold HTTP/1.1\r\n\r\nGET /first HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return !held_responders_.empty(); }));
  server_->request_reconnections({});
  held_responders_.front().send_json("{}");
  read_until("/first");
  send_bytes("GET /second?bind HTTP/1.1\r\n\r\nGET /third HTTP/1.1\r\n\r\n");
  ASSERT_THAT(read_until("/third"), testing::Not(HasSubstr("Connection: close")));
  send_bytes("GET /fourth?unbind HTTP/1.1\r\n\r\nGET /fifth HTTP/1.1\r\n\r\n");
  EXPECT_THAT(read_until_closed(), ContainsRegex("Connection: close.*/fourth unbind - >$"));
}

TEST_F(HttpServerTest, ResumesAfterResponsesLargerThanTheOutputLimit) {
  for (int count = 0; count < 8; ++count) send_bytes("GET /hold HTTP/1.1\r\n\r\n");
  send_bytes("GET /last HTTP/1.1\r\nConnection: close\r\n\r\n");
  ASSERT_TRUE(wait_until([&] {
    for (HttpResponder& responder : held_responders_) {
      if (responder.is_awaited()) responder.send_json(std::string(5 << 20, 'x'));
    }
    return !client_;
  }));
  EXPECT_GT(output_.size(), 40 << 20);
  EXPECT_TRUE(output_.ends_with("<GET /last  - >"));
}

TEST_F(HttpServerTest, AnswersAClientThatHasShutDownItsOutput) {
  send_bytes("GET /hold HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return !held_responders_.empty(); }));
  shutdown(client_->get_descriptor(), SHUT_WR);
  loop_.run_until([] { return false; }, 5ms);
  held_responders_[0].send_json("late");
  EXPECT_THAT(read_until_closed(), EndsWith("late"));
}

TEST_F(HttpServerTest, HandlesHeadAndHttp10) {
  send_bytes(
      "HEAD /a HTTP/1.0\r\nConnection: keep-alive\r\n\r\nGET /b HTTP/1.0\r\n\r\nGET /c "
      "HTTP/1.0\r\n\r\n");
  EXPECT_THAT(
      read_until_closed(),
      ContainsRegex(
          "Content-Length: 12\r\nConnection: keep-alive\r\n\r\nHTTP.*close\r\n\r\n<GET /b  - >$"));
}

TEST_F(HttpServerTest, SendsContinueOnlyForAnAcceptableRequest) {
  send_bytes("POST /a HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");
  EXPECT_EQ(read_until("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  output_.clear();
  send_bytes("xPOST /secret HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");
  EXPECT_THAT(read_until_closed(), HasSubstr(" x>HTTP/1.1 401 Unauthorized"));
}

TEST_F(HttpServerTest, ConnectionSurvivesRefusedAndUnansweredRequests) {
  send_bytes(
      "POST /secret HTTP/1.1\r\nContent-Length: 3\r\n\r\nabcGET /drop HTTP/1.1\r\n\r\nGET /a "
      "HTTP/1.1\r\n\r\n");
  EXPECT_THAT(read_until("<GET"),
              ContainsRegex("401.*WWW-Authenticate: Bearer.*503.*UNAVAILABLE.*<GET /a"));
}

TEST_F(HttpServerTest, RefusesOversizedAndMalformedRequests) {
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::vector<std::pair<std::string, const char*>> cases{
      {"POST / HTTP/1.1\r\nContent-Length: 1001\r\n\r\n", "413.*LIMIT_EXCEEDED.*max_request_bytes"},
      {chunked + "200\r\n" + std::string(512, 'x') + "\r\n200\r\n", "413.*max_request_bytes"},
      {chunked + "1;" + std::string(600, 'x'), "413.*max_header_bytes"},
      {"GET /" + std::string(600, 'x'), "413.*max_header_bytes"},
      {"GET / HTTP/1.1\r\nA: " + std::string(600, 'x') + "\r\n\r\n", "413.*max_header_bytes"},
      {"GET / HTTP/9.9\r\n\r\n", "400.*INVALID_REQUEST"},
      {"POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", "400"},
      {"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", "400"},
      {"POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", "400"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n", "400"},
      {chunked + "zz\r\n", "400"}};
  for (const auto& [request, expected_pattern] : cases) {
    send_bytes(request);
    EXPECT_THAT(read_until_closed(), ContainsRegex(expected_pattern)) << request;
  }
}

TEST_F(HttpServerTest, LimitsConnectionsAndPartlyReceivedBodies) {
  settings_.max_connections = 2;
  settings_.max_buffered_request_bytes = 1000;
  const std::string partial_request =
      "POST / HTTP/1.1\r\nContent-Length: 601\r\n\r\n" + std::string(600, 'x');
  std::vector<std::unique_ptr<Stream>> earlier_clients;
  // The response to the first request shows that the server has read the second.
  send_bytes("GET / HTTP/1.1\r\n\r\n" + partial_request);
  read_until(">");
  earlier_clients.push_back(std::move(client_));
  send_bytes("GET / HTTP/1.1\r\n\r\n" + partial_request);
  read_until(">");
  send_bytes("x");
  EXPECT_THAT(read_until("}}"), ContainsRegex("429.*Retry-After"));
  earlier_clients.push_back(std::move(client_));
  connect_client();
  EXPECT_THAT(read_until_closed(), ContainsRegex("503.*max_connections"));
}

TEST_F(HttpServerTest, TimesOutIncompleteRequestsAndIdleConnections) {
  settings_.request_timeout_ms = 1;
  send_bytes("GET / HT");
  EXPECT_THAT(read_until_closed(), HasSubstr("request_timeout_ms"));
  server_.reset();
  settings_.idle_timeout_ms = 1;
  connect_client();
  EXPECT_EQ(read_until_closed(), "");
}

TEST_F(HttpServerTest, HeaderValuesStayOnOneLineAndRespondersOutliveTheServer) {
  send_bytes("GET /hold HTTP/1.1\r\n\r\nGET /hold HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return held_responders_.size() == 2; }));
  held_responders_[0].send_response({.status = 204, .headers = {{"A", "b\r\nC: d"}}});
  EXPECT_EQ(read_until("\r\n\r\n"), "HTTP/1.1 204 No Content\r\nA: b  C: d\r\n\r\n");
  server_.reset();
  EXPECT_FALSE(held_responders_[1].is_awaited());
  held_responders_[1].send_json("ignored");
}

TEST_F(HttpServerTest, ClientReconnectsAfterAnEarlyRefusal) {
  connect_client();
  HttpClient client(*parse_endpoint("http://" + listener_->get_address() + "/prefix/"));
  const auto send_request = [&](const std::string& body) {
    auto response = std::async(std::launch::async,
                               [&] { return client.send_request("POST", "/a", body, 30s); });
    while (response.wait_for(0s) != std::future_status::ready)
      loop_.run_until([] { return false; }, 1ms);
    return get_or_throw(response.get());
  };
  EXPECT_EQ(send_request("1").body, "<POST /prefix/a  - 1>");
  EXPECT_THAT(send_request(std::string(16 << 20, 'x')).body,
              StartsWith(R"({"error":{"code":"LIMIT_EXCEEDED")"));
  EXPECT_EQ(send_request("2").body, "<POST /prefix/a  - 2>");
}

TEST(HttpMessageTest, DecodesEscapes) {
  EXPECT_EQ(*decode_percent_escapes(encode_percent_escapes("a/b %+\xc3\xa9")), "a/b %+\xc3\xa9");
  for (const char* text : {"%", "%4", "%4g", "%-1"})
    EXPECT_FALSE(decode_percent_escapes(text)) << text;
  EXPECT_EQ(*parse_query_string("a=b+c&&d&e=%3D="),
            (HttpFields{{"a", "b c"}, {"d", ""}, {"e", "=="}}));
}

}  // namespace
}  // namespace epochgraph
