#include "tools/import/edge_probe.h"

#include <absl/strings/str_replace.h>

#include "base/json_writer.h"
#include "base/text.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr std::chrono::milliseconds kQueryTimeout = 60s;

std::string quote_name(const std::string& name) {
  return '`' + absl::StrReplaceAll(name, {{"`", "``"}}) + '`';
}

}  // namespace

std::optional<bool> EdgeProbe::has_edge(const std::string& type, const std::string& property) {
  const std::string query =
      fmt::format("MATCH ()-[e:{}]->() {}RETURN 1 LIMIT 1", quote_name(type),
                  property.empty() ? "" : "WHERE e." + quote_name(property) + " IS NOT NULL ");
  if (const auto result = results_.find(query); result != results_.end()) return result->second;
  const std::optional<std::string> reply = send_query(query, "{}");
  if (!reply) return results_[query] = std::nullopt;
  return results_[query] = get_array(JsonDocument(*reply)["rows"]).size() > 0;
}

std::vector<std::uint64_t> EdgeProbe::find_edges(const ImportSource& source,
                                                 std::string_view keys_json) {
  const std::optional<std::string> reply = send_query(
      fmt::format("UNWIND $keys AS k MATCH (:{} {{id: k[0]}})-[e:{} {{id: k[2]}}]->(:{} {{id: "
                  "k[1]}}) RETURN k[3]",
                  quote_name(source.from_label), quote_name(source.name),
                  quote_name(source.to_label)),
      fmt::format(R"({{"keys":{}}})", keys_json));
  if (!reply) return {};
  const JsonDocument document(*reply);
  std::vector<std::uint64_t> numbers;
  for (const JsonElement row : get_array(document["rows"])) numbers.push_back(row.at(0));
  return numbers;
}

std::optional<std::string> EdgeProbe::send_query(const std::string& query,
                                                 std::string_view params_json) {
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("query").write_string(query);
  writer.write_key("params").write_raw(params_json);
  writer.write_key("timeout_ms").write_integer(kQueryTimeout.count()).end_object();
  client_.mark_urls_as_verified();
  const Result<std::string> reply =
      client_.send_with_retries({"POST", "/v1/query", body, 2 * kQueryTimeout}, retry_duration_);
  if (reply) return *reply;
  if (reply.get_error().code == ErrorCode::kForbidden) return std::nullopt;
  throw_error(reply.get_error().code,
              "{}\nThe query {} must show how version 0.3.0 hashed a column of --id-from. Instead, "
              "repeat a command that it ran for this type; or pass --new-ids once, and in that "
              "command skip with --column each such column whose property was added since.",
              reply.get_error().message, quote_text(query));
}

}  // namespace epochgraph
