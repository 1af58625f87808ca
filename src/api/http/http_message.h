// HTTP requests and responses, independent of sockets.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/json_writer.h"
#include "base/result.h"
#include "base/time.h"

namespace epochgraph {

using HttpFields = std::vector<std::pair<std::string, std::string>>;

struct HttpRequest {
  std::string method;          // HEAD arrives as GET; the server omits the response's body.
  std::string path;            // Still percent-encoded.
  std::string query;           // The text after "?", still percent-encoded.
  std::string header_lines;    // "name:value\n" for each header. Use find_header.
  std::string body;            // The handler may move it away.
  MonotonicTime start_time;    // When the first byte was read.
  MonotonicTime arrival_time;  // When the last byte was read.

  // `name` is compared without regard to case.
  std::optional<std::string_view> find_header(std::string_view name) const;
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string_view content_type = "application/json";  // Must have static storage duration.
  HttpFields headers;  // Additional headers. Control characters in values are replaced.
};

// Writes the field "error" of the public interface into an open object.
JsonWriter& write_error_field(JsonWriter& writer, const Error& error);
// The JSON error of the public interface with its status, and Retry-After or WWW-Authenticate.
HttpResponse make_error_response(const Error& error);

// Both fail with kInvalidRequest on a malformed escape.
Result<std::string> decode_percent_escapes(std::string_view text);
Result<HttpFields> parse_query_string(std::string_view query);
// Escapes every byte other than RFC 3986's unreserved characters.
std::string encode_percent_escapes(std::string_view text);

}  // namespace epochgraph
