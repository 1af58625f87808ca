// The HTTP API of one gateway: authorizes each request and passes it to its route.
//
//   HttpApi api(gateway, access_control);
//   HttpServer server(loop, settings, [&] { return api.create_session(); });
//
// Threads: the event loop's. Ownership: outlives the HttpServer; its arguments outlive it.
#pragma once

#include <memory>

#include "api/http/http_server.h"
#include "api/http/routes/routes.h"
#include "gateway/gateway.h"
#include "transport/access_control.h"

namespace epochgraph {

class HttpApi {
 public:
  HttpApi(Gateway& gateway, const AccessControl& access_control);
  // For a worker's `frontend`. Requests other than queries go to `main_api`, which has all its
  // routes.
  HttpApi(QueryFrontend& frontend, const HttpApi& main_api);

  std::shared_ptr<HttpSession> create_session();
  // For routes that need more than the gateway. Add them before the server listens.
  Router& get_router() { return router_; }

 private:
  const AccessControl& access_control_;
  EventLoop& loop_;
  QueryBufferUsage buffer_usage_;
  Router router_;
};

}  // namespace epochgraph
