#include "gateway/ingest/stream_name.h"

#include <simdjson.h>

#include <algorithm>

#include "rpc/gateway_messages.h"

namespace epochgraph {

Status validate_stream_name(std::string_view name) {
  const auto is_control = [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; };
  if (name.empty() || name.size() > kMaxStreamNameBytes || std::ranges::any_of(name, is_control) ||
      !simdjson::validate_utf8(name)) {
    return make_error(ErrorCode::kInvalidRequest,
                      "a stream name must be 1 to {} bytes of UTF-8 without control characters",
                      kMaxStreamNameBytes);
  }
  return {};
}

}  // namespace epochgraph
