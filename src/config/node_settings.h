// The settings of every module, as the [settings] table of the configuration file sets them.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "api/bolt/settings.h"
#include "api/http/http_server.h"
#include "gateway/gateway_settings.h"
#include "kafka/source_settings.h"
#include "sequencer/settings.h"
#include "storage/storage_settings.h"
#include "transport/tcp_network.h"

namespace epochgraph {

using SettingValue = std::variant<std::int64_t, bool, std::string>;
using SettingValues = std::map<std::string, SettingValue>;

// The default of a setting that follows the host. A configuration cannot contain it.
inline constexpr std::int64_t kAutomaticSetting = -1;
inline constexpr std::int64_t kMaxWorkerCount = 64;

struct ProcessSettings {
  std::string log_level = "info";
  std::int64_t worker_threads = kAutomaticSetting;
  std::int64_t compute_threads = kAutomaticSetting;
  std::int64_t time_slice_us = 200;
  std::int64_t shutdown_delay_ms = 1000;
  std::int64_t shutdown_timeout_ms = 10'000;

  void visit_settings(SettingVisitor& visitor);
};

struct NodeSettings {
  ProcessSettings process;
  NetworkSettings network;
  HttpServerSettings http;
  BoltSettings bolt;
  GatewaySettings gateway;
  SourceSettings sources;
  SequencerSettings sequencer;
  StorageSettings storage;
};

struct SettingDescription {
  std::string group;
  std::string name;
  SettingValue default_value;
  std::string description;
  // Accepted like the others, but meant for tests and experiments, and not listed by default.
  bool is_internal = false;
};

// Every setting once, by group.
std::vector<SettingDescription> list_settings();
// Returns the defaults overridden by `values`. Refuses unknown names, wrong types and negatives.
Result<NodeSettings> resolve_settings(const SettingValues& values);
// Refuses a value that only the stored configuration of an existing cluster may have.
Status validate_new_setting(const std::string& name, const SettingValue& value);
// Parses "name=value" texts into `values`.
Status parse_setting_assignments(const std::vector<std::string>& assignments,
                                 SettingValues& values);
// In TOML syntax.
std::string format_setting_value(const SettingValue& value);

}  // namespace epochgraph
