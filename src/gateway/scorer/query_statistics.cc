#include "gateway/scorer/query_statistics.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <tuple>

#include "gateway/query/slow_query_log.h"

namespace epochgraph {
namespace {

// Slightly more than abbreviate_query keeps.
constexpr std::size_t kMaxKeptTextBytes = 2048;
// A latency below 16 microseconds has its own bucket. Above, each doubling has 8.
constexpr int kFractionBits = 3;
constexpr std::size_t kBucketsPerDoubling = std::size_t{1} << kFractionBits;
constexpr std::int64_t kMaxLatencyUs = std::int64_t{1} << 40;

std::size_t get_bucket_index(Duration latency) {
  const auto microseconds =
      static_cast<std::uint64_t>(std::clamp<std::int64_t>(latency / 1us, 0, kMaxLatencyUs));
  const auto shift = static_cast<std::size_t>(
      std::max(static_cast<int>(std::bit_width(microseconds)) - kFractionBits - 1, 0));
  return shift * kBucketsPerDoubling + (microseconds >> shift);
}

Duration get_bucket_middle(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index / kBucketsPerDoubling, 1) - 1;
  const double start = static_cast<double>(index - shift * kBucketsPerDoubling);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double, std::micro>(
      std::ldexp(start + 0.5, static_cast<int>(std::min<std::size_t>(shift, 40)))));
}

void add_totals(const QueryTotals& source, QueryTotals& target) {
  target.call_count += source.call_count;
  target.error_count += source.error_count;
  target.timeout_count += source.timeout_count;
  target.cpu_time += source.cpu_time;
  target.edge_count += source.edge_count;
  std::vector<std::uint64_t>& counts = target.latency_counts;
  counts.resize(std::max(counts.size(), source.latency_counts.size()));
  std::ranges::transform(source.latency_counts, counts, counts.begin(), std::plus());
}

}  // namespace

void QueryStatistics::record_statement(const StatementRecord& record) {
  const bool is_named = !record.name.empty();
  const std::string_view text = record.text.substr(0, kMaxKeptTextBytes);
  const std::string_view identity = is_named ? record.name : text;
  const std::string_view set_name = is_named ? record.query_set_name : "";
  const std::uint64_t key =
      XXH3_64bits(identity.data(), identity.size()) +
      (set_name.empty() ? 0 : XXH3_64bits_withSeed(set_name.data(), set_name.size(), 1));
  Table& table = is_named ? named_entries_ : unnamed_entries_;
  auto found = table.find(key);
  if (found == table.end()) {
    if (table.size() >= (is_named ? kMaxNamedCount : kMaxUnnamedCount)) evict_entries(table);
    found = table
                .emplace(key, Entry{{.name = std::string(record.name),
                                     .query_set_name = std::string(set_name)}})
                .first;
  }
  Entry& entry = found->second;
  ++entry.recent_call_count;
  entry.last_call_number = ++call_count_;
  QueryTotals& totals = entry.totals;
  if (totals.text != text) totals.text = text;
  ++totals.call_count;
  if (record.error_code) ++totals.error_count;
  if (record.error_code == ErrorCode::kDeadlineExceeded) ++totals.timeout_count;
  totals.cpu_time += record.usage.cpu_time;
  totals.edge_count += record.usage.edge_count;
  if (!record.latency) return;
  const std::size_t bucket = get_bucket_index(*record.latency);
  if (bucket >= totals.latency_counts.size()) totals.latency_counts.resize(bucket + 1);
  ++totals.latency_counts[bucket];
}

void QueryStatistics::evict_entries(Table& table) {
  std::vector<std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>> ranks;
  ranks.reserve(table.size());
  for (auto& [key, entry] : table) {
    ranks.emplace_back(entry.recent_call_count, entry.last_call_number, key);
    entry.recent_call_count /= 2;
  }
  const auto end = ranks.begin() + std::ssize(ranks) / 4;
  std::ranges::nth_element(ranks, end);
  for (auto rank = ranks.begin(); rank != end; ++rank)
    omitted_call_count_ += table.extract(std::get<2>(*rank)).mapped().totals.call_count;
}

QueryStatisticsReport QueryStatistics::make_report() const {
  QueryStatisticsReport report{.omitted_call_count = omitted_call_count_};
  for (const Table* table : {&named_entries_, &unnamed_entries_}) {
    for (const auto& [key, entry] : *table)
      report.queries.emplace_back(entry.totals).text = abbreviate_query(entry.totals.text);
  }
  return report;
}

void merge_reports(QueryStatisticsReport source, QueryStatisticsReport& target) {
  std::vector<QueryTotals>& queries = target.queries;
  target.omitted_call_count += source.omitted_call_count;
  // No reallocation may invalidate the views in `indexes`.
  queries.reserve(queries.size() + source.queries.size());
  using Identity = std::tuple<std::string_view, std::string_view, std::string_view>;
  const auto get_identity = [](const QueryTotals& totals) {
    return Identity(totals.query_set_name, totals.name,
                    totals.name.empty() ? std::string_view(totals.text) : "");
  };
  std::map<Identity, std::size_t> indexes;
  for (std::size_t index = 0; index < queries.size(); ++index)
    indexes.emplace(get_identity(queries[index]), index);
  for (QueryTotals& totals : source.queries) {
    if (const auto found = indexes.find(get_identity(totals)); found != indexes.end()) {
      add_totals(totals, queries[found->second]);
    } else {
      queries.push_back(std::move(totals));
      indexes.emplace(get_identity(queries.back()), queries.size() - 1);
    }
  }
  const auto is_costlier = [](const QueryTotals& left, const QueryTotals& right) {
    return std::tie(right.cpu_time, left.name, left.query_set_name, left.text) <
           std::tie(left.cpu_time, right.name, right.query_set_name, right.text);
  };
  std::ranges::sort(queries, is_costlier);
  if (queries.size() <= kMaxReportedQueryCount) return;
  std::ranges::stable_partition(queries,
                                [](const QueryTotals& totals) { return !totals.name.empty(); });
  for (; queries.size() > kMaxReportedQueryCount; queries.pop_back())
    target.omitted_call_count += queries.back().call_count;
  std::ranges::sort(queries, is_costlier);
}

Duration estimate_latency(const QueryTotals& totals, double quantile) {
  const std::uint64_t sample_count =
      std::reduce(totals.latency_counts.begin(), totals.latency_counts.end());
  const double rank = std::ceil(quantile * static_cast<double>(sample_count));
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < totals.latency_counts.size(); ++index) {
    count += totals.latency_counts[index];
    if (static_cast<double>(count) >= rank) return get_bucket_middle(index);
  }
  return {};
}

}  // namespace epochgraph
