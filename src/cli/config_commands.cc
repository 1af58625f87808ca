// `config generate`, `config nodes`, `config settings` and `config add-token`.
#include <fmt/format.h>

#include <fstream>
#include <set>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/text_table.h"
#include "config/host_list.h"
#include "io/certificate.h"
#include "io/input_file.h"
#include "io/posix_file_system.h"
#include "io/socket_address.h"
#include "transport/access_control.h"

namespace epochgraph {
namespace {

constexpr std::size_t kSecretBytes = 32;
constexpr mode_t kSecretPermissions = 0600;
constexpr int kCertificateValidityDays = 3650;
// Above the 10 s for which a Bolt driver keeps a routing table.
constexpr std::int64_t kShutdownDelayMs = 11'000;

struct GenerateOptions {
  std::string hosts_path;
  std::string output_directory;
  std::vector<std::string> certificate_hosts;
  std::string listen_host;
  LayoutOptions layout;
  bool allows_plain_text = false;
};

struct NodeListOptions {
  std::string config_path;
  std::string host;
};

struct SettingListOptions {
  bool includes_internal = false;
};

struct TokenOptions {
  std::string token_path;
  std::vector<std::string> roles;
  std::string comment;
};

std::string get_host(const std::string& address) {
  return get_or_throw(parse_address(address)).host;
}

void warn_about_sequencer_domains(const ClusterConfig& config) {
  std::map<std::string, std::size_t> domain_counts;
  std::size_t sequencer_count = 0;
  for (const NodeConfig& node : config.nodes) {
    if (!node.server.is_sequencer) continue;
    ++domain_counts[node.server.failure_domain];
    ++sequencer_count;
  }
  for (const auto& [domain, count] : domain_counts) {
    if (2 * count < sequencer_count) continue;
    fmt::print(
        stderr,
        "warning: losing the failure domain {} loses {} of {} sequencers and stops ingestion\n",
        quote_text(domain), count, sequencer_count);
  }
}

// Returns the contents of the credential files by path, and names them in `config`.
std::map<std::string, std::string> generate_credentials(const GenerateOptions& options,
                                                        ClusterConfig& config) {
  config.security = {"cluster.secret", "tokens", "", "", options.allows_plain_text};
  std::map<std::string, std::string> files{
      {"nodes/cluster.secret", generate_random_hex(kSecretBytes) + "\n"}};
  for (const std::string role : {"read", "ingest", "admin"}) {
    const std::string token = generate_random_hex(kSecretBytes);
    files["clients/" + role + ".token"] = token + "\n";
    files["nodes/tokens"] += format_token_line(*parse_access_role(role), token) + "\n";
  }
  if (options.allows_plain_text) return files;

  std::set<std::string> hosts(options.certificate_hosts.begin(), options.certificate_hosts.end());
  for (const std::string& host : hosts) {
    if (!is_valid_host(host))
      throw UsageError(fmt::format("{} is not a host name or an IP address", quote_text(host)));
  }
  for (const NodeConfig& node : config.nodes) {
    if (node.server.is_gateway) hosts.insert(get_host(node.server.http_address));
  }
  const IssuedCertificates issued =
      issue_certificates(config.cluster_id, {hosts.begin(), hosts.end()}, kCertificateValidityDays);
  config.security.certificate_file = "gateway.crt";
  config.security.private_key_file = "gateway.key";
  files["nodes/gateway.crt"] = issued.server_certificate;
  files["nodes/gateway.key"] = issued.server_key;
  files["clients/ca.crt"] = issued.authority_certificate;
  files["ca.key"] = issued.authority_key;
  return files;
}

void generate_config(const GenerateOptions& options) {
  const auto hosts = parse_host_list(read_text_file(options.hosts_path));
  if (!hosts)
    throw_error(ErrorCode::kInvalidRequest, "{}: {}", options.hosts_path,
                hosts.get_error().message);
  ClusterConfig config = get_or_throw(plan_deployment(options.layout, *hosts));
  for (NodeConfig& node : config.nodes) node.listen_host = options.listen_host;
  config.settings.try_emplace("shutdown_delay_ms", kShutdownDelayMs);
  std::map<std::string, std::string> files = generate_credentials(options, config);
  get_or_throw(validate_new_config(config));
  files["nodes/cluster.toml"] = format_config(config);

  PosixFileSystem file_system;
  const std::string& directory = options.output_directory;
  if (!get_or_throw(file_system.list_directory(directory)).empty()) {
    throw_error(ErrorCode::kInvalidRequest,
                "{} is not empty; an existing configuration is never overwritten", directory);
  }
  get_or_throw(file_system.create_directories(directory + "/nodes"));
  get_or_throw(file_system.create_directories(directory + "/clients"));
  for (const auto& [path, contents] : files) {
    get_or_throw(replace_whole_file(directory + "/" + path, contents,
                                    path.ends_with(".crt") ? 0644 : kSecretPermissions));
  }
  warn_about_sequencer_domains(config);
  fmt::print(
      "Planned {1} nodes on {2} hosts.\n"
      "  {0}/nodes    copy to every host; `epochgraph config nodes` lists each host's nodes\n"
      "  {0}/clients  what clients need: one token per role{3}\n"
      "Before the first start, run `epochgraph init` for each sequencer.\n",
      directory, config.nodes.size(), hosts->size(),
      options.allows_plain_text ? "" : ", and the CA certificate");
}

void list_nodes(const NodeListOptions& options) {
  const ClusterConfig config = load_config(options.config_path);
  for (const NodeConfig& node : config.nodes) {
    if (node.is_removed) continue;
    const ServerDescriptor& server = node.server;
    if (!options.host.empty() && get_host(server.address) != options.host) continue;
    fmt::print("{}\t{}\t{}\t{}\t{}\n", server.name, fmt::join(get_role_names(server), ","),
               server.address, escape_control_characters(server.failure_domain),
               server.is_gateway ? server.http_address : "-");
  }
}

// In Markdown, which docs/configuration.md repeats.
void print_settings(const SettingListOptions& options) {
  std::string group;
  for (const SettingDescription& setting : list_settings()) {
    if (setting.is_internal && !options.includes_internal) continue;
    if (setting.group != group) {
      fmt::print("{}### {}\n\n| Setting | Default | Meaning |\n| --- | --- | --- |\n",
                 group.empty() ? "" : "\n", setting.group);
      group = setting.group;
    }
    fmt::print("| `{}` | {} | {}{} |\n", setting.name,
               setting.default_value == SettingValue(kAutomaticSetting)
                   ? "automatic"
                   : format_setting_value(setting.default_value),
               setting.description, setting.description.ends_with('.') ? "" : ".");
  }
}

void add_token(const TokenOptions& options) {
  const std::string contents = get_or_throw(read_whole_file(options.token_path));
  if (const Status status = AccessControl().load_tokens(contents); !status) {
    throw_error(ErrorCode::kInvalidRequest, "{} is not a token file: {}", options.token_path,
                status.get_error().message);
  }
  const std::string token = generate_random_hex(kSecretBytes);
  // Appending keeps the file's owner and permissions.
  std::ofstream file(options.token_path, std::ios::app);
  file << (contents.empty() || contents.ends_with('\n') ? "" : "\n");
  for (const std::string& role : options.roles) {
    file << format_token_line(*parse_access_role(role), token)
         << (options.comment.empty() ? "" : "  # ") << escape_control_characters(options.comment)
         << '\n';
  }
  file.flush();
  if (!file) throw ErrorException(make_system_error("write", options.token_path));
  fmt::print("{}\n", token);
}

void add_generate_command(CLI::App& config) {
  CLI::App& command =
      *config.add_subcommand("generate", "Create a configuration and its secrets from a host list");
  GenerateOptions& options = bind_command(command, generate_config);
  command.add_option("--hosts", options.hosts_path, "Lines of HOST [FAILURE_DOMAIN [ROLE,ROLE]]")
      ->type_name("FILE")
      ->required();
  command.add_option("--out", options.output_directory, "A new directory for the files")
      ->type_name("DIR")
      ->required();
  add_layout_options(command, options.layout);
  command
      .add_option("--certificate-host", options.certificate_hosts,
                  "Another name of the gateways, such as a load balancer's")
      ->type_name("HOST");
  command
      .add_option("--listen-host", options.listen_host,
                  "The address that nodes bind instead of their hosts, such as 0.0.0.0")
      ->check([](const std::string& host) {
        return is_valid_host(host) ? "" : "it is not a host name or an IP address";
      })
      ->type_name("HOST");
  command.add_flag("--allow-plain-text", options.allows_plain_text,
                   "Use no TLS; only for a network that is already encrypted");
}

}  // namespace

void add_config_commands(CLI::App& app) {
  CLI::App& config =
      *app.add_subcommand("config", "Create and inspect the configuration of a deployment");
  config.require_subcommand(1);
  add_generate_command(config);

  CLI::App& nodes = *config.add_subcommand("nodes", "Validate a configuration and list its nodes");
  NodeListOptions& node_options = bind_command(nodes, list_nodes);
  nodes.add_option("--config", node_options.config_path, "The cluster's configuration")
      ->type_name("FILE")
      ->required();
  nodes.add_option("--host", node_options.host, "Only the nodes on this host")->type_name("HOST");
  nodes.footer(
      "The columns are id, roles, address, failure domain and HTTP address, separated by tabs.");

  CLI::App& settings = *config.add_subcommand("settings", "List the settings with their defaults");
  settings.add_flag("--all", bind_command(settings, print_settings).includes_internal,
                    "Also the internal settings, which tests and experiments use");

  CLI::App& token =
      *config.add_subcommand("add-token", "Add a client token to a token file, and print it");
  TokenOptions& token_options = bind_command(token, add_token);
  token.add_option("--tokens", token_options.token_path, "The gateways' token file")
      ->type_name("FILE")
      ->required();
  token
      .add_option("--role", token_options.roles, "read, ingest or admin; read,ingest for a scorer")
      ->delimiter(',')
      ->check(CLI::IsMember({"read", "ingest", "admin"}).description(""))
      ->type_name("ROLE")
      ->required();
  token.add_option("--comment", token_options.comment, "Who uses the token");
  token.footer(
      "A gateway rereads its token file every second. To revoke a token, delete its lines.");
}

}  // namespace epochgraph
