// Request and response bodies in the encoding of base/codec.h.
#pragma once

#include "api/http/http_message.h"
#include "base/codec.h"

namespace epochgraph {

// The views in the result point into `bytes`.
template <typename Body>
Result<Body> decode_binary_body(std::string_view bytes) {
  Result<Body> body = decode_from_string<Body>(bytes);
  if (body) return body;
  return make_error(ErrorCode::kInvalidRequest,
                    "the body is not in the binary format of this route");
}

inline HttpResponse make_binary_response(std::string bytes) {
  return {.body = std::move(bytes), .content_type = "application/octet-stream"};
}

}  // namespace epochgraph
