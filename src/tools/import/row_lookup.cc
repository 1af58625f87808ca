#include "tools/import/row_lookup.h"

#include <absl/strings/str_replace.h>

#include "base/json_writer.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

// A file repeats earlier rows unless more than one of this many sampled rows is new.
constexpr std::size_t kNewRowDivisor = 4;

std::string quote_name(const std::string& name) {
  return "`" + absl::StrReplaceAll(name, {{"`", "``"}}) + "`";
}

// Writes the fields "query" and "params". The query returns the ids of edges that match `event`.
void write_lookup_query(const CsvHeader& header, const std::string& event, EdgeIdRange numbers,
                        RowLookup::Comparison comparison, std::size_t max_count,
                        JsonWriter& writer) {
  const bool may_lack_values = comparison == RowLookup::Comparison::kStoredValues;
  const ImportSource& source = header.get_source();
  const JsonDocument document(event);
  std::string query = fmt::format(
      "MATCH (:{} {{id: $source}})-[e:{}]->(:{} {{id: $target}}) "
      "WHERE toIntegerOrNull(e.id) >= $min_id AND toIntegerOrNull(e.id) <= $max_id",
      quote_name(source.from_label), quote_name(source.name), quote_name(source.to_label));
  writer.write_key("params").begin_object();
  writer.write_key("source").write_raw(simdjson::minify(document["from"]["id"].value()));
  writer.write_key("target").write_raw(simdjson::minify(document["to"]["id"].value()));
  writer.write_key("min_id").write_integer(numbers.min_id);
  writer.write_key("max_id").write_integer(numbers.max_id);
  for (std::size_t index = header.get_key_count(); index < header.get_targets().size(); ++index) {
    if (comparison == RowLookup::Comparison::kNoValues) break;
    const PropertyDefinition& property = header.get_targets()[index];
    JsonElement value;
    if (document["props"][property.name].get(value) != simdjson::SUCCESS) continue;
    const std::string stored_value = "e." + quote_name(property.name);
    if (value.is_null()) {
      query += fmt::format(" AND {} IS NULL", stored_value);
      continue;
    }
    query += " AND (" + stored_value;
    const std::string parameter = fmt::format("value{}", index);
    writer.write_key(parameter).write_raw(simdjson::minify(value));
    if (property.type != ScalarType::kTimestamp) {
      query += " = $" + parameter;
    } else if (value.is_string()) {
      query += fmt::format(" = datetime(${})", parameter);
    } else {
      query += ".epochMillis = $" + parameter;
    }
    query += may_lack_values ? fmt::format(" OR {} IS NULL)", stored_value) : ")";
  }
  writer.end_object().write_key("query").write_string(
      fmt::format("{} RETURN toIntegerOrNull(e.id) LIMIT {}", query, max_count));
}

}  // namespace

std::optional<std::int64_t> RowLookup::find_equal_edge(const CsvHeader& header,
                                                       const std::string& event,
                                                       EdgeIdRange numbers, bool may_lack_values) {
  const std::vector<std::int64_t> ids =
      list_edge_ids(header, event, numbers,
                    may_lack_values ? Comparison::kStoredValues : Comparison::kAllValues, 1);
  return ids.empty() ? std::nullopt : std::optional(ids.front());
}

std::vector<std::int64_t> RowLookup::list_edge_ids(const CsvHeader& header,
                                                   const std::string& event, EdgeIdRange numbers,
                                                   Comparison comparison, std::size_t max_count) {
  if (is_forbidden_) return {};
  std::string body;
  JsonWriter writer(body);
  write_lookup_query(header, event, numbers, comparison, max_count, writer.begin_object());
  writer.write_key(min_epoch_ ? "min_epoch" : "max_staleness_ms")
      .write_unsigned(min_epoch_.value_or(0));
  writer.write_key("timeout_ms").write_integer(10'000).end_object();
  const Result<std::string> reply =
      client_.send_with_retries({"POST", "/v1/query", body}, retry_duration_);
  if (!reply) {
    const Error& error = reply.get_error();
    // The row may exceed the limits of a query, and still be a valid event.
    if (error.code == ErrorCode::kRequestTooLarge || error.code == ErrorCode::kLimitExceeded)
      return {};
    if (error.code != ErrorCode::kForbidden) {
      throw_error(error.code,
                  "{}: the lookup of its rows among earlier imports failed: {}; try again, or pass "
                  "--first-row-number",
                  header.get_source().path, error.message);
    }
    is_forbidden_ = true;
    fmt::print(stderr,
               "note: the token may not query, so a short excerpt of an earlier file is recognized "
               "only by its timestamps\n");
    return {};
  }
  const JsonDocument document(*reply);
  if (!min_epoch_) min_epoch_ = document["epoch"].get_uint64().value();
  std::vector<std::int64_t> ids;
  for (const JsonElement row : get_array(document["rows"]))
    ids.push_back(row.at(0).get_int64().value());
  std::ranges::sort(ids);
  return ids;
}

std::optional<std::int64_t> RowLookup::find_repeated_edge(const SampledRows& rows,
                                                          EdgeIdRange numbers) {
  std::optional<std::int64_t> repeated_id;
  std::size_t new_row_count = 0;
  for (const auto& [hash, event] : rows.events) {
    if (const std::optional<std::int64_t> id =
            find_equal_edge(*rows.header, event, numbers, false)) {
      repeated_id = id;
    } else if (++new_row_count * kNewRowDivisor > rows.events.size()) {
      return std::nullopt;
    }
  }
  return repeated_id;
}

std::optional<std::int64_t> RowLookup::find_successive_edges(
    const SampledRows& rows, const std::vector<std::uint64_t>& hashes, EdgeIdRange numbers) {
  const auto first = rows.outer_events.find(hashes.front());
  const auto second = rows.outer_events.find(hashes.back());
  if (first == second || first == rows.outer_events.end() || second == rows.outer_events.end())
    return std::nullopt;
  const std::optional<std::int64_t> id =
      find_equal_edge(*rows.header, first->second, numbers, true);
  if (!id || *id == numbers.max_id) return std::nullopt;
  const EdgeIdRange next_number{numbers.type_hash, *id + 1, *id + 1};
  return find_equal_edge(*rows.header, second->second, next_number, true) ? id : std::nullopt;
}

}  // namespace epochgraph
