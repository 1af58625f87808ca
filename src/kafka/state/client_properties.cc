#include "kafka/state/client_properties.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "base/text.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
using Property = std::pair<std::string_view, std::string_view>;

constexpr auto kSecretNames = std::to_array<std::string_view>(
    {"sasl.password", "ssl.key.password", "ssl.key.pem", "ssl.keystore.password",
     // A PEM bundle often includes the private key, and an API key is often the user name.
     "ssl.certificate.pem", "sasl.username", kRegistryUsernameProperty, kRegistryPasswordProperty});

// clang-format off
constexpr auto kPublicNames = std::to_array<std::string_view>({
    "security.protocol", "sasl.mechanism", "sasl.mechanisms",
    "enable.ssl.certificate.verification", "ssl.endpoint.identification.algorithm",
    "ssl.ca.location", "ssl.ca.pem", "ssl.certificate.location", "ssl.crl.location",
    "ssl.key.location", "ssl.keystore.location",
    "ssl.cipher.suites", "ssl.curves.list", "ssl.sigalgs.list",
    "client.id", "client.rack", "broker.address.family", "broker.address.ttl",
    "connections.max.idle.ms", "reconnect.backoff.ms", "reconnect.backoff.max.ms",
    "socket.connection.setup.timeout.ms", "socket.keepalive.enable", "socket.nagle.disable",
    "socket.receive.buffer.bytes", "socket.send.buffer.bytes", "socket.timeout.ms",
    "fetch.error.backoff.ms", "fetch.max.bytes", "fetch.message.max.bytes", "fetch.min.bytes",
    "fetch.wait.max.ms", "max.partition.fetch.bytes", "receive.message.max.bytes",
    "queued.max.messages.kbytes", "queued.min.messages", "topic.metadata.refresh.interval.ms"});
// clang-format on

constexpr auto kFixedProperties = std::to_array<Property>({{"allow.auto.create.topics", "false"},
                                                           {"auto.offset.reset", "error"},
                                                           {"check.crcs", "true"},
                                                           {"enable.auto.commit", "false"},
                                                           {"enable.auto.offset.store", "false"},
                                                           {"enable.partition.eof", "true"},
                                                           {"isolation.level", "read_committed"}});

constexpr auto kDefaultProperties = std::to_array<Property>(
    {{"client.id", "epochgraph"},
     // librdkafka's own timeouts and backoffs would exceed the freshness target many times over.
     {"fetch.error.backoff.ms", "100"},
     {"fetch.wait.max.ms", "50"},
     {"reconnect.backoff.max.ms", "1000"},
     {"socket.connection.setup.timeout.ms", "10000"},
     {"socket.timeout.ms", "10000"},
     {"topic.metadata.refresh.interval.ms", "2000"},
     {"socket.keepalive.enable", "true"},
     {"socket.nagle.disable", "true"},
     {"fetch.queue.backoff.ms", "5"},
     // A response is decompressed at once, and has to arrive within socket.timeout.ms.
     {"fetch.max.bytes", "2097152"}});

// librdkafka tests its queue limits only before a fetch, so each partition exceeds them by one
// decompressed response. A broker always returns a first batch, whatever its size.
constexpr std::size_t kTotalFetchBytes = std::size_t{2} << 20;
constexpr std::size_t kMinPartitionFetchBytes = 16 << 10;
constexpr std::size_t kMaxPartitionFetchBytes = std::size_t{1} << 20;

// Totals over all partitions. librdkafka applies these properties to each partition's queue.
constexpr auto kDefaultQueueLimits = std::to_array<std::pair<std::string_view, std::size_t>>(
    {{"queued.min.messages", 500'000}, {"queued.max.messages.kbytes", 98'304}});
// The fetching client, and the one that verifies its gaps. Each has queues with those limits.
constexpr std::size_t kPrefetchingClientCount = 2;

Status validate_property(const std::string& name, const std::string& value) {
  const auto* fixed = std::ranges::find(kFixedProperties, name, &Property::first);
  if (fixed != kFixedProperties.end()) {
    if (fixed->second == value) return {};
    return make_error(kInvalid, "property {} must be \"{}\" for exactly-once consumption",
                      quote_text(name), fixed->second);
  }
  if (name.starts_with("group.")) {
    return make_error(kInvalid,
                      "property {} is not supported: a source joins no consumer group, and its "
                      "offsets are saved with the data",
                      quote_text(name));
  }
  if (!is_secret_property(name) && std::ranges::count(kPublicNames, name) == 0) {
    return make_error(kInvalid,
                      "property {} is not allowed; a source takes only TLS, SASL, connection and "
                      "fetch properties that load no code and run no command",
                      quote_text(name));
  }
  if (value.find('\0') != std::string::npos) {
    return make_error(kInvalid, "property {} contains a NUL character", quote_text(name));
  }
  return {};
}

std::string get_value(const ClientProperties& properties, const std::string& name) {
  const auto entry = properties.find(name);
  return entry == properties.end() ? "" : entry->second;
}

// librdkafka's default mechanism, GSSAPI, runs kinit through a shell.
Status validate_sasl_mechanism(const ClientProperties& properties) {
  const std::string protocol = absl::AsciiStrToLower(get_value(properties, "security.protocol"));
  if (protocol.find("sasl") == std::string::npos) {
    const auto is_sasl_name = [](const auto& entry) { return entry.first.starts_with("sasl."); };
    if (std::ranges::none_of(properties, is_sasl_name)) return {};
    return make_error(kInvalid,
                      "SASL properties need the security.protocol sasl_ssl or "
                      "sasl_plaintext");
  }
  const std::string mechanism =
      get_value(properties, "sasl.mechanism") + get_value(properties, "sasl.mechanisms");
  if (properties.count("sasl.mechanism") + properties.count("sasl.mechanisms") == 1 &&
      (mechanism == "PLAIN" || mechanism == "SCRAM-SHA-256" || mechanism == "SCRAM-SHA-512")) {
    return {};
  }
  return make_error(kInvalid,
                    "sasl.mechanism must be one of PLAIN, SCRAM-SHA-256 and "
                    "SCRAM-SHA-512");
}

}  // namespace

Status validate_client_properties(const ClientProperties& properties) {
  for (const auto& [name, value] : properties) RETURN_IF_ERROR(validate_property(name, value));
  return validate_sasl_mechanism(properties);
}

Status check_properties_are_unredacted(const ClientProperties& properties) {
  for (const auto& [name, value] : properties) {
    if (value != kRedactedValue) continue;
    return make_error(kInvalid, "property {} needs its real value, not {}", quote_text(name),
                      kRedactedValue);
  }
  return {};
}

std::size_t limit_default_queue_bytes(ClientProperties& properties, std::size_t max_bytes) {
  const auto& [name, default_kibibytes] = kDefaultQueueLimits.back();
  std::string& value = properties[std::string(name)];
  std::uint32_t kibibytes = 0;
  if (!absl::SimpleAtoi(value, &kibibytes)) {
    const std::size_t max_client_bytes = max_bytes / kPrefetchingClientCount;
    kibibytes = static_cast<std::uint32_t>(std::min(default_kibibytes, max_client_bytes >> 10));
    value = std::to_string(kibibytes);
  }
  return (std::size_t{kibibytes} << 10) * kPrefetchingClientCount;
}

bool divide_queue_limits(ClientProperties& properties, std::size_t partition_count,
                         std::size_t min_share) {
  for (const auto& [name, default_total] : kDefaultQueueLimits) {
    std::string& value = properties[std::string(name)];
    std::size_t total = 0;
    if (!absl::SimpleAtoi(value, &total)) total = default_total;
    value = std::to_string((total + partition_count - 1) / partition_count);
  }
  const std::size_t fetch_bytes =
      std::min(std::max({kTotalFetchBytes / partition_count, kMinPartitionFetchBytes, min_share}),
               kMaxPartitionFetchBytes);
  const bool is_default =
      !properties.contains("fetch.message.max.bytes") &&
      properties.emplace("max.partition.fetch.bytes", std::to_string(fetch_bytes)).second;
  // After this timeout, librdkafka discards a partial response and repeats the same fetch.
  properties.emplace("socket.timeout.ms", "60000");
  return is_default && fetch_bytes < kMaxPartitionFetchBytes;
}

bool is_secret_property(std::string_view name) {
  return std::ranges::count(kSecretNames, name) != 0;
}

ClientProperties build_client_properties(const SourceDefinition& definition) {
  ClientProperties properties = definition.properties;
  std::erase_if(properties,
                [](const auto& property) { return is_registry_property(property.first); });
  for (const auto& [name, value] : kDefaultProperties) properties.emplace(name, value);
  for (const auto& [name, value] : kFixedProperties) properties[std::string(name)] = value;
  properties["bootstrap.servers"] = definition.brokers;
  return properties;
}

}  // namespace epochgraph
