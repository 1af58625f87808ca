#include "config/node_settings.h"

#include <absl/strings/numbers.h>
#include <spdlog/common.h>

#include <algorithm>
#include <set>

#include "base/json_writer.h"
#include "base/text.h"

namespace epochgraph {
namespace {

// About 31 years, so that a sum of a few durations fits 64 bits of nanoseconds.
constexpr std::int64_t kMaxDurationSetting = 1'000'000'000'000;
constexpr std::int64_t kMinErasureDelayMs = 10'000;

constexpr auto kOperatorSettingNames =
    std::to_array<std::string_view>({"log_level",
                                     "worker_threads",
                                     "shutdown_delay_ms",
                                     "shutdown_timeout_ms",
                                     "peer_connect_timeout_ms",
                                     "max_request_bytes",
                                     "max_connections",
                                     "idle_timeout_ms",
                                     "bolt_max_message_bytes",
                                     "bolt_max_open_result_bytes",
                                     "bolt_max_connections",
                                     "bolt_idle_timeout_ms",
                                     "max_ready_age_ms",
                                     "max_ingest_bytes",
                                     "max_low_priority_queries",
                                     "max_statements_per_request",
                                     "max_request_events_bytes",
                                     "max_query_set_bytes",
                                     "slow_query_ms",
                                     "max_query_bytes",
                                     "max_expression_depth",
                                     "max_value_bytes",
                                     "max_value_depth",
                                     "max_memory_bytes",
                                     "max_result_bytes",
                                     "max_row_bytes",
                                     "max_expression_steps",
                                     "max_source_count",
                                     "max_quarantine_bytes",
                                     "election_timeout_ms",
                                     "retention_ms",
                                     "max_broadcast_deletes",
                                     "max_unclosed_bytes",
                                     "max_log_bytes",
                                     "max_stream_count",
                                     "max_stream_hash_bytes",
                                     "max_replicated_index_bytes",
                                     "rebuild_delay_ms",
                                     "erasure_delay_ms",
                                     "transfer_bytes_per_second"});

// Calls `function(group, name, field, description)` for each field of `settings`.
template <typename Function>
void for_each_setting(NodeSettings& settings, Function function) {
  struct Visitor final : SettingVisitor {
    explicit Visitor(Function& target) : function(target) {}
    void visit(std::string_view name, std::int64_t& value, std::string_view text) override {
      function(group, name, value, text);
    }
    void visit(std::string_view name, bool& value, std::string_view text) override {
      function(group, name, value, text);
    }
    void visit(std::string_view name, std::string& value, std::string_view text) override {
      function(group, name, value, text);
    }
    Function& function;
    std::string_view group;
  } visitor(function);
  const auto visit_group = [&](std::string_view group, auto& group_settings) {
    visitor.group = group;
    group_settings.visit_settings(visitor);
  };
  visit_group("Process", settings.process);
  visit_group("Network", settings.network);
  visit_group("HTTP", settings.http);
  visit_group("Bolt", settings.bolt);
  visit_group("Gateway", settings.gateway);
  visit_group("Kafka", settings.sources);
  visit_group("Sequencer", settings.sequencer);
  visit_group("Storage", settings.storage);
}

Result<SettingValue> find_default_value(const std::string& name) {
  for (const SettingDescription& setting : list_settings()) {
    if (setting.name == name) return setting.default_value;
  }
  return make_error(ErrorCode::kInvalidRequest,
                    "unknown setting {}; `epochgraph config settings` lists them",
                    quote_text(name));
}

Status validate_setting(const std::string& name, const SettingValue& value) {
  const Result<SettingValue> default_value = find_default_value(name);
  RETURN_IF_ERROR(default_value);
  const std::int64_t* number = std::get_if<std::int64_t>(&value);
  if (value.index() != default_value->index() || (number != nullptr && *number < 0)) {
    constexpr std::array kTypeNames{"a non-negative integer", "true or false", "a string"};
    return make_error(ErrorCode::kInvalidRequest, "setting {} must be {}, not {}", name,
                      kTypeNames[default_value->index()], format_setting_value(value));
  }
  if (number != nullptr && *number > kMaxDurationSetting &&
      (name.ends_with("_ms") || name.ends_with("_us"))) {
    return make_error(ErrorCode::kInvalidRequest, "setting {} must be at most {}", name,
                      kMaxDurationSetting);
  }
  return {};
}

}  // namespace

void ProcessSettings::visit_settings(SettingVisitor& visitor) {
  visitor.visit("log_level", log_level, "One of trace, debug, info, warn, error and critical.");
  visitor.visit("worker_threads", worker_threads,
                "Event loops for queries and reads, besides the main loop. By default three "
                "quarters of this server's share of the host's CPUs, or 0 below 3 CPUs.");
  visitor.visit("compute_threads", compute_threads,
                "Threads that parse and apply events. By default this server's share of the "
                "host's CPUs, and at least 4.");
  visitor.visit("time_slice_us", time_slice_us,
                "Scheduler time slice that the event loop requests (Linux 6.12 or later), so that "
                "it waits less for a shared core. 0 keeps the kernel's default.");
  visitor.visit("shutdown_delay_ms", shutdown_delay_ms,
                "After SIGTERM a gateway fails /readyz but accepts connections for this long. "
                "It should cover the load balancer's health checks.");
  visitor.visit("shutdown_timeout_ms", shutdown_timeout_ms,
                "Longest wait for running requests and Bolt transactions after that delay.");
}

std::vector<SettingDescription> list_settings() {
  std::vector<SettingDescription> descriptions;
  std::set<std::string, std::less<>> names;
  NodeSettings defaults;
  for_each_setting(defaults, [&](auto group, auto name, const auto& value, auto description) {
    if (!names.emplace(name).second) return;
    descriptions.push_back({std::string(group), std::string(name), value, std::string(description),
                            std::ranges::count(kOperatorSettingNames, name) == 0});
  });
  return descriptions;
}

Result<NodeSettings> resolve_settings(const SettingValues& values) {
  for (const auto& [name, value] : values) RETURN_IF_ERROR(validate_setting(name, value));
  NodeSettings settings;
  for_each_setting(settings, [&]<typename T>(auto, auto name, T& field, auto) {
    const auto entry = values.find(std::string(name));
    if (entry != values.end()) field = std::get<T>(entry->second);
  });
  if (spdlog::level::from_str(settings.process.log_level) == spdlog::level::off) {
    return make_error(ErrorCode::kInvalidRequest,
                      "setting log_level must be trace, debug, info, warn, error or critical");
  }
  if (settings.process.compute_threads == 0) {
    return make_error(ErrorCode::kInvalidRequest, "setting compute_threads must be at least 1");
  }
  if (settings.process.worker_threads > kMaxWorkerCount) {
    return make_error(ErrorCode::kInvalidRequest, "setting worker_threads must be at most {}",
                      kMaxWorkerCount);
  }
  RETURN_IF_ERROR(settings.gateway.query.validate_settings());
  return settings;
}

Status validate_new_setting(const std::string& name, const SettingValue& value) {
  const std::int64_t* number = std::get_if<std::int64_t>(&value);
  if (name != "erasure_delay_ms" || number == nullptr || *number >= kMinErasureDelayMs) return {};
  return make_error(ErrorCode::kInvalidRequest,
                    "setting erasure_delay_ms must be at least {}, not {}, since the steps of an "
                    "erasure take seconds",
                    kMinErasureDelayMs, *number);
}

Status parse_setting_assignments(const std::vector<std::string>& assignments,
                                 SettingValues& values) {
  const SettingValues stored_values = values;
  for (const std::string& assignment : assignments) {
    const std::size_t name_size = assignment.find('=');
    if (name_size == std::string::npos) {
      return make_error(ErrorCode::kInvalidRequest, "--set takes NAME=VALUE, not {}",
                        quote_text(assignment));
    }
    const std::string name = assignment.substr(0, name_size);
    const std::string text = assignment.substr(name_size + 1);
    const Result<SettingValue> default_value = find_default_value(name);
    RETURN_IF_ERROR(default_value);
    SettingValue& value = values[name] = text;
    if (std::holds_alternative<std::string>(*default_value)) continue;
    if (std::int64_t number = 0; absl::SimpleAtoi(text, &number)) value = number;
    if (text == "true" || text == "false") value = text == "true";
  }
  RETURN_IF_ERROR(resolve_settings(values));
  for (const auto& [name, value] : values) {
    if (!stored_values.contains(name) || stored_values.at(name) != value)
      RETURN_IF_ERROR(validate_new_setting(name, value));
  }
  return {};
}

std::string format_setting_value(const SettingValue& value) {
  std::string text;
  JsonWriter writer(text);
  if (const auto* number = std::get_if<std::int64_t>(&value)) writer.write_integer(*number);
  if (const auto* flag = std::get_if<bool>(&value)) writer.write_bool(*flag);
  if (const auto* string = std::get_if<std::string>(&value)) writer.write_string(*string);
  return text;
}

}  // namespace epochgraph
