#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "bench/driver/clock.h"
#include "bench/partition/read_benchmark.h"

namespace epochgraph::bench {
namespace {

// Prints the median time of `read`, which returns the size of its result.
void time_read(std::string_view name, const std::function<std::uint64_t()>& read) {
  std::array<Duration, 9> durations{};
  std::uint64_t count = 0;
  for (Duration& duration : durations) {
    const MonotonicTime start_time = get_monotonic_time();
    count = read();
    duration = get_monotonic_time() - start_time;
  }
  std::ranges::sort(durations);
  fmt::print("  {:<34}{:>12.0f} ns {:>12} results\n", name,
             convert_to_seconds(durations[durations.size() / 2]) * 1e9, count);
}

// Returns the number of matching edges, but visits at most `limit`.
std::uint64_t count_edges(const Snapshot& snapshot, const EdgeScan& scan,
                          std::uint64_t limit = UINT64_MAX) {
  std::uint64_t count = 0;
  ScanCursor cursor;
  WorkBudget budget = kUnlimitedWork;
  snapshot.scan_edges(scan, cursor, budget, [&](const EdgeView&) { return ++count < limit; });
  return count + (scan.batch != nullptr ? scan.batch->edge_count : 0);
}

}  // namespace

void run_hub_benchmark(const Snapshot& snapshot) {
  const Catalog& catalog = *snapshot.get_catalog();
  const AdjacencyKey list{*catalog.schema.find_edge_type("PAID"), EdgeDirection::kIncoming,
                          *catalog.schema.find_label("Card")};
  const auto& properties = catalog.schema.get_edge_type(list.edge_type).properties;
  const auto get_property = [&](std::string_view name) { return *find_property(properties, name); };
  const PropertyId amount = get_property("amount");
  const auto make_window = [&](TimestampMs duration_ms) {
    const Scalar start = Scalar::make_timestamp(snapshot.get_timestamp() - duration_ms);
    return PropertyFilter{get_property("at"), {start, {}, false}};
  };
  const NodeKey hub = make_payments_key(catalog, Element::kMerchant, 0);
  const std::array declined{
      make_window(5'000),
      PropertyFilter{get_property("declined"), ValueRange::make_equal(Scalar::make_bool(true))}};
  const std::array minute{make_window(60'000)};
  const std::array ten_minutes{make_window(600'000)};

  time_read("hub's declined in 5 s", [&] {
    return count_edges(snapshot, {.node = hub, .list = list, .filters = declined});
  });
  time_read("hub's sum over 10 minutes", [&] {
    EdgeBatch batch{.columns = {{amount, properties[amount.value].type}}};
    return count_edges(snapshot,
                       {.node = hub, .list = list, .filters = ten_minutes, .batch = &batch});
  });
  const auto time_distinct_count = [&](std::string_view name,
                                       std::span<const PropertyFilter> filters) {
    time_read(name, [&] {
      WorkBudget budget = kUnlimitedWork;
      return *snapshot.count_neighbors({.node = hub, .list = list, .filters = filters}, SIZE_MAX,
                                       budget);
    });
  };
  time_distinct_count("hub's distinct cards in 1 minute", minute);
  time_distinct_count("hub's distinct cards", {});
  std::array past_minute{make_window(120'000)};
  past_minute[0].range.upper = minute[0].range.lower;
  time_distinct_count("hub's distinct cards, past minute", past_minute);
  time_read("hub's last 10 payments", [&] {
    return count_edges(snapshot, {.node = hub, .list = list, .is_descending = true}, 10);
  });
  time_read("hub's payments of one card", [&] {
    return count_edges(snapshot, {hub, list, make_payments_key(catalog, Element::kCard, 0)});
  });
  time_read("hub's payments", [&] { return count_edges(snapshot, {hub, list}); });
}

}  // namespace epochgraph::bench
