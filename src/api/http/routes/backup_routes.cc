// The routes behind `epochgraph backup`.
#include <absl/strings/numbers.h>

#include "api/http/routes/binary_body.h"
#include "api/http/routes/restore_routes.h"
#include "api/http/routes/routes.h"
#include "kafka/state/source_backup.h"
#include "model/json_fields.h"
#include "model/schema_encoding.h"
#include "rpc/gateway_messages.h"
#include "rpc/read_messages.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::size_t kMaxExportRequestBytes = 1024;
constexpr std::size_t kMaxLeaseRequestBytes = std::size_t{1} << 20;
constexpr std::string_view kUnsigned = "a non-negative integer";

void check_body_size(const HttpRequest& request, std::size_t max_bytes) {
  if (request.body.size() <= max_bytes) return;
  throw_error(ErrorCode::kRequestTooLarge, "the body has {} bytes; the limit of this route is {}",
              request.body.size(), max_bytes);
}

template <typename Id>
Id parse_id_parameter(const UrlParameters& parameters, std::string_view name) {
  Id id;
  if (!absl::SimpleAtoi(std::string(parameters.get_text(name, "")), &id.value)) {
    throw_error(kInvalid, "the parameter {} must be {}", name, kUnsigned);
  }
  return id;
}

EpochLease parse_lease(const HttpRequest& request, std::uint32_t partition_count) {
  static constexpr std::array<std::string_view, 3> kNames{"lease_id", "epoch", "partitions"};
  check_body_size(request, kMaxLeaseRequestBytes);
  simdjson::dom::parser parser;
  const JsonFields<3> fields(parse_json(parser, request.body, kInvalid), kNames, "the request",
                             kInvalid);
  EpochLease lease{fields.get_typed_field<std::uint64_t>(0, kUnsigned),
                   Epoch(fields.get_typed_field<std::uint64_t>(1, kUnsigned))};
  for (const simdjson::dom::element element : fields.get_array(2)) {
    std::uint64_t partition = 0;
    if (element.get(partition) != simdjson::SUCCESS || partition >= partition_count) {
      throw_error(kInvalid, R"("partitions" must hold integers below {})", partition_count);
    }
    lease.partitions.emplace_back(static_cast<std::uint32_t>(partition));
  }
  return lease;
}

void handle_lease(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<EpochLease> lease = catch_error(
      [&] { return parse_lease(call.request, gateway.get_catalog()->get_partition_count()); });
  if (!lease) return responder.send_error(lease.get_error());
  gateway.lease_epoch(*lease);
  responder.send_json(fmt::format(R"({{"duration_ms":{}}})", kEpochLeaseDuration / 1ms));
}

void handle_export(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const auto target = catch_error([&] {
    check_body_size(call.request, kMaxExportRequestBytes);
    const UrlParameters parameters = get_or_throw(
        UrlParameters::parse_request(call.request, {"epoch", "partition", "timeout_ms"}));
    return std::tuple{parse_id_parameter<PartitionId>(parameters, "partition"),
                      parse_id_parameter<Epoch>(parameters, "epoch"),
                      get_or_throw(parameters.get_timeout(kDefaultWriteTimeout))};
  });
  if (!target) return responder.send_error(target.get_error());
  const auto [partition, epoch, timeout] = *target;
  gateway.export_partition(partition, epoch, std::move(call.request.body), timeout,
                           [responder = std::move(responder)](Result<std::string> page) mutable {
                             if (!page) return responder.send_error(page.get_error());
                             responder.send_response(make_binary_response(*std::move(page)));
                           });
}

// The `backup` of 0.2.1 sends the same request as later ones, and silently discards all metadata
// but the sources'. So a page with other metadata has its schema in format 4, which that release
// refuses.
std::string encode_stream_page(const StreamStatePage& page) {
  const auto is_source_entry = [](const MetadataUpdate& entry) {
    return entry.key.starts_with(kSourceMetadataPrefix);
  };
  if (!page.source_metadata.value ||
      std::ranges::all_of(*page.source_metadata.value, is_source_entry)) {
    return encode_to_string(page);
  }
  std::string bytes;
  ByteWriter writer(bytes);
  encode_values(writer, page.epoch, page.timestamp);
  encode_schema(writer, page.schema, /*min_version=*/4);
  encode_values(writer, page.streams, page.is_last, page.source_metadata);
  return bytes;
}

void handle_streams(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultLookupTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  Result<StreamStateCursor> cursor = catch_error([&] {
    check_body_size(call.request, kMaxExportRequestBytes);
    return get_or_throw(decode_binary_body<StreamStateCursor>(call.request.body));
  });
  if (!cursor) return responder.send_error(cursor.get_error());
  gateway.export_streams(*std::move(cursor), *timeout,
                         [responder = std::move(responder)](Result<StreamStatePage> page) mutable {
                           if (!page) return responder.send_error(page.get_error());
                           if (auto& metadata = page->source_metadata.value) {
                             if (const Status status = redact_source_metadata(*metadata); !status)
                               return responder.send_error(status.get_error());
                           }
                           responder.send_response(make_binary_response(encode_stream_page(*page)));
                         });
}

}  // namespace

void add_backup_routes(Router& router, Gateway& gateway) {
  router.add_route(
      {"POST", "/v1/backup/lease", AccessRole::kAdmin, bind_gateway(handle_lease, gateway)});
  router.add_route(
      {"POST", "/v1/backup/export", AccessRole::kAdmin, bind_gateway(handle_export, gateway)});
  router.add_route(
      {"POST", "/v1/backup/streams", AccessRole::kAdmin, bind_gateway(handle_streams, gateway)});
  add_recovery_routes(router, gateway);
  add_restore_routes(router, gateway);
}

}  // namespace epochgraph
