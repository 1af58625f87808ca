// GET / and /console/NAME: the web console. Its files hold no data, so they need no token.
#include <fmt/format.h>

#include "api/http/console_files.h"
#include "api/http/routes/routes.h"

namespace epochgraph {
namespace {

// Only the gateway's own files and API, no inline code, and no assignment of strings as markup.
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

std::string_view get_content_type(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/plain; charset=utf-8";
}

HttpResponse make_file_response(const EmbeddedFile& file) {
  return {.body = std::string(file.text),
          .content_type = get_content_type(file.name),
          .headers = {{"Content-Security-Policy", kContentSecurityPolicy},
                      {"X-Content-Type-Options", "nosniff"},
                      {"Referrer-Policy", "no-referrer"},
                      {"Cache-Control", "no-cache"}}};
}

}  // namespace

void add_console_routes(Router& router) {
  for (const EmbeddedFile& file : get_console_files()) {
    std::string path = file.name == "index.html" ? "/" : fmt::format("/console/{}", file.name);
    router.add_route({"GET", std::move(path), std::nullopt,
                      [&file](RouteCall& /*call*/, HttpResponder responder) {
                        responder.send_response(make_file_response(file));
                      }});
  }
}

}  // namespace epochgraph
