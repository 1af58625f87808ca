#include "api/http/routes/route_forwarding.h"

#include <algorithm>

namespace epochgraph {
namespace {

// Carries a response from the main loop to the connection's. A responder always completes its
// request, so `responder_` is used and destroyed only on its own loop.
class ForwardingSink final : public ResponseSink {
 public:
  ForwardingSink(EventLoop& loop, HttpResponder responder)
      : loop_(loop), responder_(std::move(responder)) {}

  InputEndFlag get_input_end_flag() const override { return input_end_flag_; }

  void complete_request(std::uint64_t /*request_index*/, const HttpResponse& head,
                        std::string_view body) override {
    loop_.post_task(
        [responder = std::move(responder_),
         response = HttpResponse{head.status, std::string(body), head.content_type,
                                 head.headers}]() mutable { responder.send_response(response); });
  }

 private:
  EventLoop& loop_;
  HttpResponder responder_;
  const InputEndFlag input_end_flag_ = responder_.get_input_end_flag();
};

RouteHandler make_forwarding_handler(EventLoop& loop, const Route& route, EventLoop& main_loop) {
  return [&loop, &route, &main_loop](RouteCall& call, HttpResponder responder) {
    HttpResponder forwarding_responder(std::make_shared<ForwardingSink>(loop, std::move(responder)),
                                       0);
    main_loop.post_task([&route, request = std::exchange(call.request, {}),
                         parameters = std::move(call.path_parameters), is_admin = call.is_admin,
                         responder = std::move(forwarding_responder)]() mutable {
      const SessionPtr session;
      RouteCall forwarded_call{request, std::move(parameters), session, is_admin};
      route.handler(forwarded_call, std::move(responder));
    });
  };
}

}  // namespace

void add_forwarded_routes(Router& router, EventLoop& loop, const Router& main_router,
                          EventLoop& main_loop) {
  for (const Route& route : main_router.get_routes()) {
    const bool is_local = std::ranges::any_of(router.get_routes(), [&](const Route& other) {
      return other.method == route.method && other.pattern == route.pattern;
    });
    if (is_local) continue;
    router.add_route({route.method, route.pattern, route.required_role,
                      make_forwarding_handler(loop, route, main_loop), true});
  }
}

}  // namespace epochgraph
