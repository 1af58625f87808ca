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
  std::string body;
  JsonWriter writer(body);
  writer.begin_object().write_key("query").write_string(query);
  writer.write_key("timeout_ms").write_integer(kQueryTimeout.count()).end_object();
  client_.mark_urls_as_verified();
  const Result<std::string> reply =
      client_.send_with_retries({"POST", "/v1/query", body, 2 * kQueryTimeout}, retry_duration_);
  if (reply) return results_[query] = get_array(JsonDocument(*reply)["rows"]).size() > 0;
  if (reply.get_error().code == ErrorCode::kForbidden) return results_[query] = std::nullopt;
  throw_error(reply.get_error().code,
              "{}\nThe query {} must show how version 0.3.0 hashed a column of --id-from. Instead, "
              "repeat a command that it ran for this type, or pass --new-ids if none of its rows "
              "will be imported again.",
              reply.get_error().message, quote_text(query));
}

}  // namespace epochgraph
