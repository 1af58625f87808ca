#include "server/minimum_memory.h"

#include <algorithm>

namespace epochgraph {
namespace {

constexpr std::uint64_t kProcessMebibytes = 32;
constexpr std::uint64_t kWorkerMebibytes = 2;
constexpr std::int64_t kMaxDeliveryBytes = std::int64_t{64} << 20;

}  // namespace

Status check_minimum_memory(const ServerDescriptor& server, const NodeSettings& settings,
                            std::size_t worker_count, std::uint64_t limit_bytes) {
  std::uint64_t minimum_mebibytes = kProcessMebibytes + kWorkerMebibytes * worker_count;
  std::string terms = fmt::format("{} MiB with {} worker_threads", minimum_mebibytes, worker_count);
  const auto add_buffers = [&](std::uint64_t count, std::string_view name, std::int64_t bytes) {
    minimum_mebibytes += count * (static_cast<std::uint64_t>(bytes) >> 20);
    terms += fmt::format(", plus {} times {} ({})", count, name, bytes);
  };
  if (server.is_sequencer || server.is_storage)
    add_buffers(2, "max_delivery_bytes",
                std::min(settings.sequencer.max_delivery_bytes, kMaxDeliveryBytes));
  if (server.is_gateway) add_buffers(2, "max_request_bytes", settings.http.max_request_bytes);
  if (server.is_gateway && !server.bolt_address.empty())
    add_buffers(4, "bolt_max_message_bytes", settings.bolt.bolt_max_message_bytes);
  if (minimum_mebibytes <= limit_bytes >> 20) return {};
  return make_error(ErrorCode::kInvalidRequest,
                    "node {} has a memory limit of {} MiB, but needs at least {} MiB: {}; raise "
                    "the limit or lower these settings",
                    server.name, limit_bytes >> 20, minimum_mebibytes, terms);
}

}  // namespace epochgraph
