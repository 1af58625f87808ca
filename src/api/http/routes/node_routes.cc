// Membership: GET /v1/nodes, PUT and DELETE /v1/nodes/{id}, POST /v1/nodes/{id}/drain and
// POST /v1/rebalance.
#include <absl/strings/numbers.h>

#include "api/http/routes/command_parameters.h"
#include "api/http/routes/routes.h"
#include "base/json_writer.h"
#include "gateway/commands/command_runner.h"
#include "gateway/view/epoch_timeline.h"
#include "model/json_fields.h"
#include "rpc/metadata/drained_votes.h"
#include "rpc/server_descriptor.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::size_t kMaxBodyBytes = 4096;

ServerDescriptor parse_node(const std::string& name, const std::string& body) {
  enum Field : std::size_t { kNumber, kRoles, kAddress, kHttp, kBolt, kFailureDomain, kSite };
  static constexpr JsonFields<7>::Names kNames{"number", "roles",          "address", "http",
                                               "bolt",   "failure_domain", "site"};
  simdjson::dom::parser parser;
  simdjson::dom::element root;
  if (body.size() > kMaxBodyBytes || parser.parse(body).get(root) != simdjson::SUCCESS) {
    throw_error(kInvalid, "the body must be JSON of at most {} bytes", kMaxBodyBytes);
  }
  const JsonFields fields(root, kNames, "the node", kInvalid);
  const auto get_text_or = [&](Field field, std::string_view default_text) {
    return std::string(fields.has_field(field) ? fields.get_string(field) : default_text);
  };
  const auto number = fields.get_typed_field<std::int64_t>(kNumber, "an integer");
  if (number < 1 || number > INT32_MAX) {
    throw_error(kInvalid, "\"number\" of the node must be from 1 to {}", INT32_MAX);
  }
  ServerDescriptor server{.id = ServerId(static_cast<std::uint32_t>(number)),
                          .name = name,
                          .address = std::string(fields.get_string(kAddress)),
                          .http_address = get_text_or(kHttp, ""),
                          .bolt_address = get_text_or(kBolt, ""),
                          .failure_domain = get_text_or(kFailureDomain, name),
                          .site = get_text_or(kSite, "")};
  for (const simdjson::dom::element role : fields.get_array(kRoles)) {
    get_or_throw(assign_role(server, role.is_string() ? role.get_string().value() : ""));
  }
  get_or_throw(validate_server(server));
  return server;
}

std::string format_nodes(const Catalog& catalog, const MetadataTable& metadata) {
  const Topology& topology = catalog.topology;
  std::map<ServerId, std::vector<std::size_t>> replicas;
  std::map<ServerId, std::vector<std::size_t>> learners;
  for (std::size_t index = 0; index < topology.partitions.size(); ++index) {
    for (const ServerId id : topology.partitions[index].replicas) replicas[id].push_back(index);
    for (const ServerId id : topology.partitions[index].learners) learners[id].push_back(index);
  }
  std::string body;
  JsonWriter writer(body);
  const auto write_partitions = [&](std::string_view key, const std::vector<std::size_t>& indexes) {
    writer.write_key(key).begin_array();
    for (const std::size_t index : indexes) writer.write_unsigned(index);
    writer.end_array();
  };
  writer.begin_object().write_key("rebalancing").write_bool(topology.is_rebalancing);
  writer.write_key("version").write_unsigned(catalog.version.value);
  writer.write_key("nodes").begin_array();
  for (const ServerDescriptor& server : topology.servers) {
    writer.begin_object().write_key("id").write_string(server.name);
    write_server_fields(writer, server);
    writer.write_key("draining").write_bool(server.is_draining);
    if (server.is_sequencer && server.is_draining) {
      writer.write_key("voting").write_bool(!metadata.find_value(make_drained_vote_key(server.id)));
    }
    write_partitions("partitions", replicas[server.id]);
    write_partitions("incoming_partitions", learners[server.id]);
    writer.end_object();
  }
  writer.end_array().end_object();
  return body;
}

// Submits the result of `make_command` for the current catalog.
void submit_change(Gateway& gateway, const RouteCall& call, HttpResponder responder,
                   absl::AnyInvocable<Result<Command>(const Catalog&)> make_command) {
  const Result<UrlParameters> parameters = UrlParameters::parse_request(
      call.request, {"if_version", "timeout_ms", "command_id", "command_epoch"});
  if (!parameters) return responder.send_error(parameters.get_error());
  const Result<ClientCommand> client = parse_client_command(*parameters, responder);
  if (!client) return responder.send_error(client.get_error());
  Epoch version;
  if (!absl::SimpleAtoi(std::string(parameters->get_text("if_version", "0")), &version.value)) {
    return responder.send_error(
        make_error(kInvalid, "if_version must be a \"version\" from GET /v1/nodes"));
  }
  CommandRequest request{std::string(kNodesSubject), *client};
  if (version != Epoch()) request.catalog_version = version;
  request.prepare_command = [&gateway, version,
                             make_command =
                                 std::move(make_command)]() mutable -> Result<PreparedCommand> {
    const CatalogPtr catalog = gateway.get_catalog();
    if (version != Epoch() && version != catalog->version) {
      return make_error(ErrorCode::kSequenceConflict,
                        "if_version is {}, but the nodes have version {}", version,
                        catalog->version);
    }
    Result<Command> command = make_command(*catalog);
    RETURN_IF_ERROR(command);
    return PreparedCommand{*std::move(command)};
  };
  gateway.get_commands().run_command(std::move(request), make_epoch_callback(std::move(responder)));
}

void handle_get_nodes(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<Duration> timeout = parse_timeout_parameter(call.request, kDefaultLookupTimeout);
  if (!timeout) return responder.send_error(timeout.get_error());
  gateway.fetch_catalog(*timeout, [&gateway, responder = std::move(responder)](
                                      const Result<CatalogPtr>& catalog) mutable {
    if (!catalog) return responder.send_error(catalog.get_error());
    responder.send_json(format_nodes(**catalog, gateway.get_timeline().get_metadata()));
  });
}

void handle_put_node(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  const Result<ServerDescriptor> server =
      catch_error([&] { return parse_node(call.path_parameters[0], call.request.body); });
  if (!server) return responder.send_error(server.get_error());
  submit_change(gateway, call, std::move(responder),
                [server = *server](const Catalog& catalog) -> Result<Command> {
                  if (server.site.empty()) return Command(AddServer{server});
                  if (catalog.cluster_version < kFourthClusterVersion) {
                    return make_error(kInvalid,
                                      "a site requires cluster version {}, but the cluster has "
                                      "version {}; upgrade every node first",
                                      kFourthClusterVersion, catalog.cluster_version);
                  }
                  return Command(AddServer{server, {server.site}});
                });
}

// NodeCommand is DrainServer or RemoveServer.
template <typename NodeCommand>
void handle_node_command(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  submit_change(gateway, call, std::move(responder),
                [name = call.path_parameters[0]](const Catalog& catalog) -> Result<Command> {
                  const std::vector<ServerDescriptor>& servers = catalog.topology.servers;
                  const auto server = std::ranges::find(servers, name, &ServerDescriptor::name);
                  if (server == servers.end()) {
                    return make_error(ErrorCode::kNotFound, "the cluster has no node {}",
                                      quote_text(name));
                  }
                  return Command(NodeCommand{server->id});
                });
}

void handle_rebalance(Gateway& gateway, RouteCall& call, HttpResponder responder) {
  submit_change(gateway, call, std::move(responder),
                [](const Catalog&) { return Command(RebalanceReplicas{}); });
}

}  // namespace

void add_node_routes(Router& router, Gateway& gateway) {
  constexpr AccessRole kAdmin = AccessRole::kAdmin;
  router.add_route({"GET", "/v1/nodes", AccessRole::kAny, bind_gateway(handle_get_nodes, gateway)});
  router.add_route({"PUT", "/v1/nodes/*", kAdmin, bind_gateway(handle_put_node, gateway)});
  router.add_route({"POST", "/v1/nodes/*/drain", kAdmin,
                    bind_gateway(handle_node_command<DrainServer>, gateway)});
  router.add_route(
      {"DELETE", "/v1/nodes/*", kAdmin, bind_gateway(handle_node_command<RemoveServer>, gateway)});
  router.add_route({"POST", "/v1/rebalance", kAdmin, bind_gateway(handle_rebalance, gateway)});
}

}  // namespace epochgraph
