// The TOML form of a ClusterConfig.
#include <fmt/format.h>
#include <sodium.h>
#include <toml++/toml.h>

#include <algorithm>

#include "base/text.h"
#include "config/cluster_config.h"
#include "io/input_file.h"

namespace epochgraph {
namespace {

constexpr std::int64_t kConfigVersion = 1;

[[noreturn]] void throw_at(const toml::node& node, std::string_view message) {
  throw_error(ErrorCode::kInvalidRequest, "line {}: {}", node.source().begin.line, message);
}

template <typename T>
const auto& convert_node(const toml::node& node, std::string_view key) {
  if (const auto* value = node.as<T>()) return *value;
  std::string_view expected = "a string";
  if (std::is_same_v<T, std::int64_t>) expected = "an integer";
  if (std::is_same_v<T, bool>) expected = "true or false";
  if (std::is_same_v<T, toml::array>) expected = "an array";
  if (std::is_same_v<T, toml::table>) expected = "a table";
  throw_at(node, fmt::format("`{}` must be {}", key, expected));
}

// Reads one table, which may have no keys other than `allowed_keys`.
class TableReader {
 public:
  TableReader(const toml::table& table, std::initializer_list<std::string_view> allowed_keys)
      : table_(table) {
    for (const auto& [key, value] : table) {
      if (std::ranges::find(allowed_keys, key.str()) != allowed_keys.end()) continue;
      throw_at(value, fmt::format("unknown key {}; expected one of {}", quote_text(key.str()),
                                  fmt::join(allowed_keys, ", ")));
    }
  }

  template <typename T>
  const auto& get_required(std::string_view key) const {
    const toml::node* node = table_.get(key);
    if (node == nullptr) throw_at(table_, fmt::format("the key `{}` is missing", key));
    return convert_node<T>(*node, key);
  }
  std::string get_text(std::string_view key) const { return get_required<std::string>(key).get(); }

  template <typename T>
  T get_optional(std::string_view key, T default_value = {}) const {
    return table_.contains(key) ? get_required<T>(key).get() : default_value;
  }

 private:
  const toml::table& table_;
};

NodeConfig parse_node(const toml::table& table) {
  const TableReader reader(table, {"id", "number", "roles", "address", "http", "bolt",
                                   "failure_domain", "site", "listen_host", "initial", "removed"});
  NodeConfig node{.listen_host = reader.get_optional<std::string>("listen_host"),
                  .is_initial = reader.get_optional("initial", true),
                  .is_removed = reader.get_optional("removed", false)};
  ServerDescriptor& server = node.server;
  const auto& number = reader.get_required<std::int64_t>("number");
  if (number.get() < 1 || number.get() > INT32_MAX)
    throw_at(number, "`number` must be from 1 to 2^31 - 1");
  server.id = ServerId(static_cast<std::uint32_t>(number.get()));
  server.name = reader.get_text("id");
  server.address = reader.get_text("address");
  server.http_address = reader.get_optional<std::string>("http");
  server.bolt_address = reader.get_optional<std::string>("bolt");
  server.failure_domain = reader.get_optional("failure_domain", server.name);
  if (server.failure_domain.empty()) throw_at(table, "`failure_domain` must not be empty");
  server.site = reader.get_optional<std::string>("site");
  for (const toml::node& role : reader.get_required<toml::array>("roles")) {
    const Status status = assign_role(server, convert_node<std::string>(role, "roles").get());
    if (!status) throw_at(role, status.get_error().message);
  }
  return node;
}

void parse_cluster(const toml::table& table, ClusterConfig& config) {
  const TableReader reader(table, {"id", "id_hash_key", "placement"});
  config.cluster_id = reader.get_text("id");
  const auto& key = reader.get_required<std::string>("id_hash_key");
  if (key->size() != 2 * config.id_hash_key.size() ||
      sodium_hex2bin(config.id_hash_key.data(), config.id_hash_key.size(), key->data(), key->size(),
                     nullptr, nullptr, nullptr) != 0) {
    throw_at(key, "`id_hash_key` must be 32 hexadecimal digits");
  }
  for (const toml::node& replicas : reader.get_required<toml::array>("placement")) {
    PartitionPlacement& partition = config.partitions.emplace_back();
    for (const toml::node& replica : convert_node<toml::array>(replicas, "placement")) {
      const auto node = config.find_node(convert_node<std::string>(replica, "placement").get());
      if (!node) throw_at(replica, node.get_error().message);
      partition.replicas.push_back((*node)->server.id);
    }
  }
}

SecurityConfig parse_security(const toml::table& table) {
  const TableReader reader(table, {"cluster_secret_file", "token_file", "certificate_file",
                                   "private_key_file", "allow_plain_text"});
  return {reader.get_optional<std::string>("cluster_secret_file"),
          reader.get_optional<std::string>("token_file"),
          reader.get_optional<std::string>("certificate_file"),
          reader.get_optional<std::string>("private_key_file"),
          reader.get_optional<bool>("allow_plain_text")};
}

SettingValues parse_settings(const toml::table& table) {
  SettingValues values;
  for (const auto& [key, node] : table) {
    SettingValue& value = values[std::string(key.str())];
    if (node.is_boolean()) {
      value = node.as_boolean()->get();
    } else if (node.is_string()) {
      value = node.as_string()->get();
    } else {
      value = convert_node<std::int64_t>(node, key.str()).get();
    }
  }
  return values;
}

ClusterConfig parse_document(const toml::table& document) {
  const std::int64_t version = document["version"].value_or(kConfigVersion);
  if (version != kConfigVersion) {
    throw_error(ErrorCode::kInvalidRequest,
                "the file has version {}, and this release reads version {}", version,
                kConfigVersion);
  }
  const TableReader reader(document, {"version", "cluster", "security", "settings", "nodes"});
  reader.get_required<std::int64_t>("version");
  ClusterConfig config;
  for (const toml::node& node : reader.get_required<toml::array>("nodes")) {
    config.nodes.push_back(parse_node(convert_node<toml::table>(node, "nodes")));
  }
  parse_cluster(reader.get_required<toml::table>("cluster"), config);
  if (document.contains("security")) {
    config.security = parse_security(reader.get_required<toml::table>("security"));
  }
  if (document.contains("settings")) {
    config.settings = parse_settings(reader.get_required<toml::table>("settings"));
    // `cluster start` of release 0.1.0 stored this setting, which no longer exists, by default.
    config.settings.erase("pin_threads");
  }
  get_or_throw(validate_config(config));
  return config;
}

void append_text_key(std::string& output, std::string_view key, const std::string& value) {
  if (!value.empty()) output += fmt::format("{} = {}\n", key, format_setting_value(value));
}

void append_node(std::string& output, const NodeConfig& node) {
  const ServerDescriptor& server = node.server;
  output += fmt::format("\n[[nodes]]\nid = \"{}\"\nnumber = {}\nroles = [\"{}\"]\n", server.name,
                        server.id, fmt::join(get_role_names(server), "\", \""));
  append_text_key(output, "address", server.address);
  append_text_key(output, "http", server.http_address);
  append_text_key(output, "bolt", server.bolt_address);
  append_text_key(output, "failure_domain", server.failure_domain);
  append_text_key(output, "site", server.site);
  append_text_key(output, "listen_host", node.listen_host);
  if (!node.is_initial) output += "initial = false\n";
  if (node.is_removed) output += "removed = true\n";
}

}  // namespace

Result<ClusterConfig> parse_config(std::string_view text, const std::string& source_name) {
  try {
    return parse_document(toml::parse(text));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidRequest, "{}: line {}: {}", source_name,
                      error.source().begin.line, error.description());
  } catch (const ErrorException& error) {
    return make_error(ErrorCode::kInvalidRequest, "{}: {}", source_name, error.what());
  }
}

ClusterConfig load_config(const std::string& path) {
  return get_or_throw(parse_config(read_text_file(path), path));
}

std::string format_config(const ClusterConfig& config) {
  std::string output = fmt::format(
      "version = {}\n\n# This table never changes after the cluster's first start.\n"
      "[cluster]\nid = \"{}\"\nid_hash_key = \"{:02x}\"\nplacement = [\n",
      kConfigVersion, config.cluster_id, fmt::join(config.id_hash_key, ""));
  const Topology topology = config.make_initial_catalog().topology;
  for (const PartitionPlacement& partition : topology.partitions) {
    std::vector<std::string> names;
    for (const ServerId replica : partition.replicas)
      names.push_back(topology.find_server(replica)->name);
    output += fmt::format("  [\"{}\"],\n", fmt::join(names, "\", \""));
  }
  output += "]\n\n[security]\n";
  append_text_key(output, "cluster_secret_file", config.security.cluster_secret_file);
  append_text_key(output, "token_file", config.security.token_file);
  append_text_key(output, "certificate_file", config.security.certificate_file);
  append_text_key(output, "private_key_file", config.security.private_key_file);
  if (config.security.allow_plain_text) output += "allow_plain_text = true\n";
  output += "\n[settings]\n";
  for (const auto& [name, value] : config.settings) {
    output += fmt::format("{} = {}\n", name, format_setting_value(value));
  }
  for (const NodeConfig& node : config.nodes) append_node(output, node);
  return output;
}

}  // namespace epochgraph
