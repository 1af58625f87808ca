#include "tests/simulation/probe_queries.h"

#include <algorithm>

#include "query/plan/plan_compiler.h"

namespace epochgraph::simulation {
namespace {

using enum ElementKind;

std::string format_cell(std::optional<std::int64_t> value) {
  return value ? std::to_string(*value) : "null";
}

std::string format_device(std::int64_t number) { return "d" + std::to_string(number); }

bool is_live_transfer(const ReferenceGraph::value_type& element, TimestampMs epoch_time) {
  const std::optional<std::int64_t>& at = element.second[0];
  return element.first.kind == kSent && (!at || epoch_time < *at + kSentTtlMs);
}

bool has_high_score(const ReferenceGraph& graph, std::int64_t account) {
  return graph.at({kAccount, account})[0].value_or(0) > 50;
}

void append_accounts(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind != kAccount) continue;
    rows.push_back({format_cell(key.from), format_cell(values[0]), format_cell(values[1])});
  }
}

void append_high_scores(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind == kAccount && has_high_score(graph, key.from)) {
      rows.push_back({format_cell(key.from)});
    }
  }
}

void append_devices(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind == kDevice) rows.push_back({format_device(key.from)});
  }
}

template <bool IsReversed>
void append_uses(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind != kUsed) continue;
    rows.push_back({format_cell(key.from), format_device(key.to), format_cell(values[0]),
                    format_cell(values[1])});
    if (IsReversed) std::swap(rows.back()[0], rows.back()[1]);
  }
}

template <bool IsReversed>
void append_transfers(const ReferenceGraph& graph, TimestampMs epoch_time, TextRows& rows) {
  for (const auto& element : graph) {
    if (!is_live_transfer(element, epoch_time)) continue;
    const auto& [key, values] = element;
    rows.push_back({format_cell(key.from), format_cell(key.to), format_cell(key.edge_id),
                    format_cell(values[1])});
    if (IsReversed) std::swap(rows.back()[0], rows.back()[1]);
  }
}

// A note's size and its last digits both equal its value.
void append_notes(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind != kUsed) continue;
    const std::string node_note = format_cell(graph.at({kAccount, key.from})[kNoteIndex]);
    const std::string edge_note = format_cell(values[kNoteIndex]);
    rows.push_back({format_cell(key.from), node_note, node_note, edge_note, edge_note});
  }
}

void append_shared_devices(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [first, first_values] : graph) {
    if (first.kind != kUsed) continue;
    std::int64_t count = 0;
    for (const auto& [second, second_values] : graph) {
      count += second.kind == kUsed && second.to == first.to && second.from != first.from &&
               has_high_score(graph, second.from);
    }
    if (count == 0) continue;
    rows.push_back({format_cell(first.from), format_device(first.to), format_cell(count)});
  }
}

void append_transfer_chains(const ReferenceGraph& graph, TimestampMs epoch_time, TextRows& rows) {
  for (const auto& first : graph) {
    if (!is_live_transfer(first, epoch_time)) continue;
    for (const auto& second : graph) {
      if (&first == &second || !is_live_transfer(second, epoch_time)) continue;
      if (first.first.to != second.first.from) continue;
      rows.push_back({format_cell(first.first.from), format_cell(second.first.to),
                      format_cell(graph.at({kAccount, second.first.to})[1])});
    }
  }
}

void append_degrees(const ReferenceGraph& graph, TimestampMs epoch_time, TextRows& rows) {
  std::map<std::int64_t, std::int64_t> degrees;
  for (const auto& element : graph) {
    if (is_live_transfer(element, epoch_time)) ++degrees[element.first.to];
  }
  for (const auto& [account, degree] : degrees)
    rows.push_back({format_cell(account), format_cell(degree)});
}

// Leaves the two greatest of `pairs` and of the pairs in `rows`, which come from other streams.
void append_best_pairs(std::vector<std::pair<std::int64_t, std::int64_t>> pairs, TextRows& rows) {
  for (const TextRow& row : std::exchange(rows, {})) {
    pairs.emplace_back(std::stoll(row[0]), std::stoll(row[1]));
  }
  std::ranges::sort(pairs, std::greater());
  pairs.resize(std::min<std::size_t>(pairs.size(), 2));
  for (const auto& [first, second] : pairs)
    rows.push_back({format_cell(first), format_cell(second)});
}

void append_best_scores(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  std::vector<std::pair<std::int64_t, std::int64_t>> pairs;
  for (const auto& [key, values] : graph) {
    if (key.kind == kAccount && values[0]) pairs.emplace_back(*values[0], key.from);
  }
  append_best_pairs(std::move(pairs), rows);
}

void append_best_weights(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  std::vector<std::pair<std::int64_t, std::int64_t>> pairs;
  for (const auto& [key, values] : graph) {
    if (key.kind == kUsed && values[0].value_or(0) > 0) pairs.emplace_back(*values[0], key.from);
  }
  append_best_pairs(std::move(pairs), rows);
}

void append_best_recipients(const ReferenceGraph& graph, TimestampMs epoch_time, TextRows& rows) {
  std::map<std::int64_t, std::int64_t> counts;
  for (const auto& element : graph) {
    if (is_live_transfer(element, epoch_time) && element.first.from == 1)
      ++counts[element.first.to];
  }
  std::vector<std::pair<std::int64_t, std::int64_t>> pairs;
  for (const auto& [account, count] : counts) pairs.emplace_back(count, account);
  append_best_pairs(std::move(pairs), rows);
}

void append_busiest_recipients(const ReferenceGraph& graph, TimestampMs epoch_time,
                               TextRows& rows) {
  TextRows degrees;
  append_degrees(graph, epoch_time, degrees);
  std::vector<std::pair<std::int64_t, std::int64_t>> pairs;
  for (const TextRow& row : degrees) pairs.emplace_back(std::stoll(row[1]), std::stoll(row[0]));
  append_best_pairs(std::move(pairs), rows);
}

void append_amount_totals(const ReferenceGraph& graph, TimestampMs epoch_time, TextRows& rows) {
  std::map<std::int64_t, std::pair<std::int64_t, std::optional<std::int64_t>>> totals;
  for (const auto& element : graph) {
    if (!is_live_transfer(element, epoch_time)) continue;
    auto& [sum, max] = totals[element.first.to];
    sum += element.second[1].value_or(0);
    max = std::max(max, element.second[1]);
  }
  for (const auto& [account, total] : totals)
    rows.push_back({format_cell(account), format_cell(total.first), format_cell(total.second)});
}

void append_posting_totals(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  std::map<std::int64_t, std::pair<std::int64_t, std::int64_t>> totals;
  for (const auto& [key, values] : graph) {
    if (key.kind != kPosted || values[1] <= 100 || values[1] > 900) continue;
    ++totals[key.from].first;
    totals[key.from].second += values[0].value_or(0);
  }
  for (const auto& [ledger, total] : totals) {
    rows.push_back({format_cell(ledger), format_cell(total.first), format_cell(total.second)});
  }
}

void append_posting_window(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind == kPosted && values[0] >= 40 && values[0] < 52)
      rows.push_back({format_cell(key.from), format_cell(key.edge_id), format_cell(values[0])});
  }
}

void append_latest_postings(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  std::vector<std::pair<std::int64_t, std::int64_t>> pairs;
  for (const auto& [key, values] : graph) {
    if (key.kind == kPosted && values[0] >= 20 && values[0] < 35)
      pairs.emplace_back(*values[0], key.edge_id);
  }
  append_best_pairs(std::move(pairs), rows);
}

void append_use_counts(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  std::map<std::int64_t, std::int64_t> counts;
  for (const auto& [key, values] : graph) {
    if (key.kind == kAccount || key.kind == kUsed) counts[key.from] += key.kind == kUsed ? 1 : 0;
  }
  for (const auto& [account, count] : counts)
    rows.push_back({format_cell(account), format_cell(count)});
}

void append_heavy_uses(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind == kUsed && values[0].value_or(0) > 50 &&
        graph.at({kAccount, key.from})[1].value_or(0) > 20) {
      rows.push_back({format_cell(key.from), format_device(key.to)});
    }
  }
}

template <bool IsReversed>
void append_links(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind != kLinked) continue;
    rows.push_back({format_cell(key.from), format_cell(key.to), format_cell(key.edge_id)});
    if (IsReversed) std::swap(rows.back()[0], rows.back()[1]);
  }
}

void append_tags(const ReferenceGraph& graph, TimestampMs, TextRows& rows) {
  for (const auto& [key, values] : graph) {
    if (key.kind != kUsed) continue;
    rows.push_back({format_device(key.to), format_cell(key.from),
                    format_cell(graph.at({kAccount, key.from})[kTagIndex]),
                    format_cell(values[kTagIndex])});
  }
}

}  // namespace

std::span<const ProbeQuery> get_probe_queries() {
  static const std::string kLongText =
      "MATCH (d:Device) RETURN d.id" + std::string(kMaxInlineCompileBytes, ' ');
  static const std::vector<ProbeQuery> kQueries = {
      {"MATCH (a:Account) RETURN a.id, a.score, a.tier", append_accounts},
      {"UNWIND $numbers AS n MATCH (a:Account {id: n}) RETURN a.id, a.score, a.tier",
       append_accounts},
      {"MATCH (a:Account) WHERE a.score > 50 RETURN a.id", append_high_scores},
      {"MATCH (d:Device) RETURN d.id", append_devices},
      // These two use worker threads: one to compile, the other to execute.
      {kLongText, append_devices},
      {"MATCH (a:Account) WHERE a.score > size(range(1, 20000)) / 400 RETURN a.id",
       append_high_scores},
      {"MATCH (a:Account)-[r:USED]->(d:Device) RETURN a.id, d.id, r.weight, r.rank",
       append_uses<false>},
      {"UNWIND $numbers AS n MATCH (a:Account {id: n})-[r:USED]->(d) "
       "RETURN a.id, d.id, r.weight, r.rank",
       append_uses<false>},
      {"UNWIND $numbers AS n MATCH (d:Device {id: 'd' + toString(n)})<-[r:USED]-(a) "
       "RETURN d.id, a.id, r.weight, r.rank",
       append_uses<true>},
      {"UNWIND $numbers AS n MATCH (a:Account {id: n})-[r:SENT]->(b) "
       "RETURN a.id, b.id, r.id, r.amount",
       append_transfers<false>},
      {"UNWIND $numbers AS n MATCH (b:Account {id: n})<-[r:SENT]-(a) "
       "RETURN b.id, a.id, r.id, r.amount",
       append_transfers<true>},
      {"UNWIND $numbers AS n MATCH (a:Account {id: n})-[:USED]->(d)<-[:USED]-(o) "
       "WHERE o.score > 50 RETURN a.id, d.id, count(*)",
       append_shared_devices},
      {"UNWIND $numbers AS n MATCH (a:Account {id: n})-[:SENT]->()-[:SENT]->(b) "
       "RETURN a.id, b.id, b.tier",
       append_transfer_chains},
      {"MATCH (b:Account)<-[r:SENT]-() RETURN b.id, count(r)", append_degrees},
      {"UNWIND $numbers AS n MATCH (b:Account {id: n})<-[r:SENT]-() RETURN b.id, count(r)",
       append_degrees},
      {"MATCH (a:Account) WHERE a.score IS NOT NULL RETURN a.score AS score, a.id AS id "
       "ORDER BY score DESC, id DESC LIMIT 2",
       append_best_scores},
      {"MATCH (a:Account)-[r:USED]->() WHERE r.weight > 0 RETURN r.weight AS weight, a.id AS id "
       "ORDER BY weight DESC, id DESC LIMIT 2",
       append_best_weights},
      {"MATCH (:Account {id: 1})-[:SENT]->(b) RETURN count(*) AS n, b.id AS id "
       "ORDER BY n DESC, id DESC LIMIT 2",
       append_best_recipients},
      {"MATCH ()-[:SENT]->(b:Account) RETURN count(*) AS n, b.id AS id "
       "ORDER BY n DESC, id DESC LIMIT 2",
       append_busiest_recipients},
      {"MATCH (l:Ledger)-[r:POSTED]->() WHERE r.at >= 40 AND r.at < 52 RETURN l.id, r.id, r.at",
       append_posting_window},
      {"UNWIND $numbers AS n MATCH (l:Ledger {id: n})-[r:POSTED]->() "
       "WHERE r.time > datetime({epochMillis: 100}) AND r.time <= datetime({epochMillis: 900}) "
       "RETURN l.id, count(*), sum(r.at)",
       append_posting_totals},
      {"MATCH (:Ledger)-[r:POSTED]->() WHERE r.at >= 20 AND r.at < 35 RETURN r.at AS at, r.id AS "
       "id "
       "ORDER BY at DESC, id DESC LIMIT 2",
       append_latest_postings},
      {"MATCH (a:Account) OPTIONAL MATCH (a)-[r:USED]->() RETURN a.id, count(r)",
       append_use_counts},
      {"UNWIND $numbers AS n MATCH (b:Account {id: n})<-[r:SENT]-() RETURN b.id, sum(r.amount), "
       "max(r.amount)",
       append_amount_totals},
      {"MATCH (b:Account)<-[:SENT]-() WITH b, count(*) AS n RETURN b.id, sum(n)", append_degrees},
      {"MATCH (a:Account)-[r:USED]->(d) WHERE a.tier > 20 AND r.weight > 50 RETURN a.id, d.id",
       append_heavy_uses},
      {"UNWIND $numbers AS n MATCH (a:Account {id: n})-[r:USED]->() RETURN a.id, size(a.note), "
       "toInteger(right(a.note, 6)), size(r.note), toInteger(right(r.note, 6))",
       append_notes},
      // Its reply has an epoch even while a partition is down.
      {"RETURN 1", [](const ReferenceGraph&, TimestampMs, TextRows& rows) { rows = {{"1"}}; }},
      // These three are valid in every SchemaVersion.
      {"UNWIND $numbers AS n MATCH (a:Account {id: n})-[r]->(b:Account) "
       "WHERE type(r) STARTS WITH 'L' RETURN a.id, b.id, r.id",
       append_links<false>},
      {"UNWIND $numbers AS n MATCH (b:Account {id: n})<-[r]-(a:Account) "
       "WHERE type(r) STARTS WITH 'L' RETURN b.id, a.id, r.id",
       append_links<true>},
      {"UNWIND $numbers AS n MATCH (d:Device {id: 'd' + toString(n)})<-[r:USED]-(a) "
       "RETURN d.id, a.id, [k IN keys(a) WHERE k ENDS WITH 'tag' | a[k]][0], "
       "[k IN keys(r) WHERE k ENDS WITH 'tag' | r[k]][0]",
       append_tags},
  };
  return kQueries;
}

void filter_rows(const ProbeQuery& query, std::span<const std::int64_t> numbers, TextRows& rows) {
  if (query.text.find("$numbers") == std::string_view::npos) return;
  std::erase_if(rows, [&](const TextRow& row) {
    const std::int64_t number = std::stoll(row[0].substr(row[0].starts_with('d') ? 1 : 0));
    return std::ranges::count(numbers, number) == 0;
  });
}

}  // namespace epochgraph::simulation
