#include "tests/simulation/reference_graph.h"

#include <fmt/format.h>

#include <algorithm>

#include "simulator/simulated_loop.h"

namespace epochgraph::simulation {
namespace {

constexpr TimestampMs kHourMs = 3'600'000;

bool is_edge(ElementKind kind) {
  return kind >= ElementKind::kUsed && kind <= ElementKind::kLinked;
}

bool is_account_or_use(ElementKind kind) {
  return kind == ElementKind::kAccount || kind == ElementKind::kUsed;
}

ElementKey get_suppression_key(const ElementKey& node) {
  return {ElementKind::kSuppression, node.from, static_cast<std::int64_t>(node.kind)};
}

ElementKey get_source(const ElementKey& edge) {
  return {edge.kind == ElementKind::kPosted ? ElementKind::kLedger : ElementKind::kAccount,
          edge.from};
}

ElementKey get_target(const ElementKey& edge) {
  if (edge.kind == ElementKind::kPosted) return {ElementKind::kLedger, edge.to};
  return {edge.kind == ElementKind::kUsed ? ElementKind::kDevice : ElementKind::kAccount, edge.to};
}

std::string format_node_fields(const ElementKey& node) {
  if (node.kind == ElementKind::kLedger)
    return fmt::format(R"("label":"Ledger","id":{})", node.from);
  return node.kind == ElementKind::kAccount
             ? fmt::format(R"("label":"Account","id":{})", node.from)
             : fmt::format(R"("label":"Device","id":"d{}")", node.from);
}

// Ledgers are never deleted, so their lists grow long.
Event generate_posting(Random& random, std::int64_t ledger) {
  Event event{random.draw_bool(0.1),
              {ElementKind::kPosted, ledger, ledger, random.draw_integer(0, 199)}};
  // Large ids count as random ones, whose lists are kept in time order.
  if (event.key.edge_id >= 40) event.key.edge_id <<= 41;
  if (!event.is_delete) {
    if (random.draw_bool(0.9)) event.updates[1] = random.draw_integer(0, 999);
    event.updates[0] =
        random.draw_bool(0.02) ? std::nullopt : std::optional(random.draw_integer(0, 99));
  }
  return event;
}

Event generate_plain_event(Random& random, std::size_t stream_index, TimestampMs wall_time) {
  if (random.draw_bool(0.25))
    return generate_posting(random, static_cast<std::int64_t>(stream_index));
  const auto draw_node = [&] {
    // Skewed, so that the first nodes become hubs.
    return static_cast<std::int64_t>(stream_index) * kNodesPerStream +
           std::min(random.draw_integer(0, kNodesPerStream - 1),
                    random.draw_integer(0, kNodesPerStream));
  };
  using enum ElementKind;
  static constexpr std::array kKinds = {kAccount, kAccount, kDevice, kUsed, kUsed,
                                        kUsed,    kUsed,    kSent,   kSent, kSent};
  Event event;
  event.key = {random.draw_element(kKinds), draw_node()};
  if (is_edge(event.key.kind)) event.key.to = draw_node();
  if (event.key.kind == kSent) {
    // Ids that increase with time are written without undo records.
    const std::int64_t base_id = random.draw_bool(0.5) ? wall_time / kSentTtlMs : 0;
    event.key.edge_id = base_id + random.draw_integer(0, 1);
  }
  event.is_delete = random.draw_bool(is_edge(event.key.kind) ? 0.25 : 0.12);
  if (event.is_delete || event.key.kind == kDevice) return event;

  for (std::size_t index = 0; index < 2; ++index) {
    if (event.key.kind != kSent && random.draw_bool(0.4)) continue;
    std::optional<std::int64_t>& value = event.updates[index];
    if (random.draw_bool(0.15)) continue;
    const bool is_time = event.key.kind == kSent && index == 0;
    value =
        is_time ? wall_time + random.draw_integer(-kSentTtlMs, 500) : random.draw_integer(0, 99);
  }
  return event;
}

void add_versioned_data(Random& random, std::span<const SchemaVersion> versions, Event& event) {
  const std::int64_t version_index = std::ssize(versions) - 1;
  if (versions.back().has_linked && event.key.kind == ElementKind::kSent && random.draw_bool(0.3)) {
    event.key = {ElementKind::kLinked, event.key.from, event.key.to, random.draw_integer(0, 1)};
    const std::int64_t age_hours = 2 * random.draw_integer(0, 3) + 1;
    if (event.is_delete) return;
    event.updates = {{0, SimulatedLoop::kStartWallTime - age_hours * kHourMs},
                     {kTagIndex, version_index}};
  } else if (versions.back().has_tag && is_account_or_use(event.key.kind) && !event.is_delete &&
             random.draw_bool(0.3)) {
    event.updates[kTagIndex] = version_index;
  }
}

// Applies the rules of make_schema_json to the first two properties.
void merge_properties(const Event& event, bool has_latest_by, Properties& stored) {
  const auto find_update = [&](std::size_t index) {
    return event.updates.contains(index) ? event.updates.at(index) : std::nullopt;
  };
  const std::optional<std::int64_t> first = find_update(0);
  const std::optional<std::int64_t> second = find_update(1);
  if (event.key.kind == ElementKind::kPosted) {
    if (first) stored[0] = std::min(stored[0].value_or(*first), *first);
    stored[1] = std::max(stored[1], second);
  } else if (has_latest_by) {
    if (second && std::pair(second, first) > std::pair(stored[1], stored[0])) {
      stored[0] = first;
      stored[1] = second;
    }
  } else {
    stored[0] = std::max(stored[0], first);
    if (second) stored[1] = stored[1].value_or(0) + *second;
  }
}

// Returns false if the node is suppressed.
bool try_create_node(const ElementKey& node, ReferenceGraph& graph) {
  if (graph.contains(get_suppression_key(node))) return false;
  graph.try_emplace(node);
  return true;
}

}  // namespace

SchemaVersion draw_schema_version(Random& random) {
  return {random.draw_bool(0.6), random.draw_bool(0.75), 2 * random.draw_integer(0, 3)};
}

std::string make_schema_json(const DataFeatures& features,
                             std::span<const SchemaVersion> versions) {
  // With this many properties a block holds 8 edges, so that a ledger's lists are deep trees.
  std::string padding;
  for (int index = 0; index < 250; ++index) padding += fmt::format(R"(, "unused{}": "int")", index);
  std::string labels;
  for (std::size_t index = 1; index < versions.size(); ++index)
    labels += fmt::format(R"(, "Version{}": {{"id": "int"}})", index);
  const auto format_rules = [&](std::string_view first, std::string_view second) -> std::string {
    if (!features.has_merge_rules) return "";
    if (features.has_latest_by)
      return fmt::format(R"(, "merge": {{"{}": {{"latest_by": "{}"}}}})", first, second);
    return fmt::format(R"(, "merge": {{"{}": "max", "{}": "sum"}})", first, second);
  };
  const SchemaVersion& version = versions.back();
  const std::string ttl =
      fmt::format(R"(, "ttl": {{"property": "at", "duration": "PT{}H"}})", version.ttl_hours);
  const std::string linked = fmt::format(
      R"(, "LINKED": {{"endpoints": [["Account", "Account"]], "id": "int",
                      "props": {{"at": "timestamp"}}{}}})",
      version.ttl_hours > 0 ? ttl : "");
  return fmt::format(
      R"({{
  "nodes": {{"Account": {{"id": "int", "index": ["score"{tag_index}],
                        "props": {{"score": "int", "tier": "int", "note": "string"{tag}}}
                        {account_rules}}},
            "Device": {{"id": "string"}}, "Ledger": {{"id": "int"}}{labels}}},
  "edges": {{"USED": {{"endpoints": [["Account", "Device"]],
                     "props": {{"weight": "int", "rank": "int", "note": "string"{tag}}}{use_rules}}},
            "SENT": {{"endpoints": [["Account", "Account"]], "id": "int",
                     "props": {{"at": "timestamp", "amount": "int"}},
                     "ttl": {{"property": "at", "duration": "PT3S"}}}},
            "POSTED": {{"endpoints": [["Ledger", "Ledger"]], "id": "int",
                       "props": {{"at": "int", "time": "timestamp"{padding}}}{posting_rules}}}
            {linked}}}}})",
      fmt::arg("tag_index", version.has_tag ? R"(, "tag")" : ""),
      fmt::arg("tag", version.has_tag ? R"(, "tag": "int")" : ""),
      fmt::arg("account_rules", format_rules("score", "tier")), fmt::arg("labels", labels),
      fmt::arg("use_rules", format_rules("weight", "rank")), fmt::arg("padding", padding),
      fmt::arg("posting_rules",
               features.has_merge_rules ? R"(, "merge": {"at": "min", "time": "max"})" : ""),
      fmt::arg("linked", version.has_linked ? linked : ""));
}

Event generate_event(Random& random, std::size_t stream_index, TimestampMs wall_time,
                     const DataFeatures& features, std::span<const SchemaVersion> stable_versions) {
  Event event = generate_plain_event(random, stream_index, wall_time);
  if (!stable_versions.empty()) add_versioned_data(random, stable_versions, event);
  const ElementKind kind = event.key.kind;
  if (event.is_delete) {
    event.is_suppressing = features.has_suppression && !is_edge(kind) && random.draw_bool(0.1);
    return event;
  }
  if (features.has_merge_rules && features.has_latest_by && is_account_or_use(kind) &&
      (event.updates.contains(0) || event.updates.contains(1))) {
    event.updates.try_emplace(0);
    // The order grows with time, so that late and timely updates both occur.
    event.updates[1] =
        (wall_time - SimulatedLoop::kStartWallTime) / 300 + random.draw_integer(0, 9);
  }
  event.is_conditional =
      features.has_conditional_upserts && kind != ElementKind::kLinked && random.draw_bool(0.2);
  // The effect on an expired edge must remain invisible.
  if (event.is_conditional && kind == ElementKind::kSent) event.updates.erase(0);
  return event;
}

std::string format_event_line(const Event& event, std::uint64_t seq) {
  const ElementKey& key = event.key;
  std::string line =
      fmt::format(R"({{"seq":{},"op":"{}_{}",)", seq, event.is_delete ? "delete" : "upsert",
                  is_edge(key.kind) ? "edge" : "node");
  if (is_edge(key.kind)) {
    line += fmt::format(R"("from":{{{}}},"to":{{{}}},)", format_node_fields(get_source(key)),
                        format_node_fields(get_target(key)));
    static constexpr std::array kTypes = {"", "", "", "USED", "SENT", "POSTED", "LINKED"};
    const std::string_view type = kTypes[static_cast<std::size_t>(key.kind)];
    line += key.kind == ElementKind::kUsed
                ? R"("type":"USED")"
                : fmt::format(R"("type":"{}","id":{})", type, key.edge_id);
  } else {
    line += format_node_fields(key);
  }
  if (event.is_suppressing)
    line += fmt::format(R"(,"suppress_for":"{}")", seq % 2 == 0 ? "forever" : "P1D");
  if (event.is_conditional) line += R"(,"if_exists":true)";
  // Indexed by ElementKind.
  static constexpr std::array<std::array<std::string_view, 4>, 7> kNames = {
      {{"score", "tier", "note", "tag"},
       {},
       {},
       {"weight", "rank", "note", "tag"},
       {"at", "amount"},
       {"at", "time"},
       {"at"}}};
  std::vector<std::string> updates;
  for (const auto& [index, value] : event.updates) {
    if (key.kind == ElementKind::kLinked && index == kTagIndex) continue;
    std::string text = value ? std::to_string(*value) : "null";
    if (value && index == kNoteIndex) text = fmt::format(R"("{0:0{0}}")", *value);
    updates.push_back(
        fmt::format(R"("{}":{})", kNames[static_cast<std::size_t>(key.kind)][index], text));
  }
  return fmt::format("{},\"props\":{{{}}}}}\n", line, fmt::join(updates, ","));
}

EventEffect apply_event(const Event& event, const DataFeatures& features, ReferenceGraph& graph) {
  if (event.is_delete) {
    std::erase_if(graph, [&](const auto& element) {
      const ElementKey& key = element.first;
      return key == event.key ||
             (is_edge(key.kind) && (get_source(key) == event.key || get_target(key) == event.key));
    });
    if (event.is_suppressing) graph.try_emplace(get_suppression_key(event.key));
    return EventEffect::kPlain;
  }
  if (event.is_conditional && !graph.contains(event.key)) return EventEffect::kConditionFailed;
  const ElementKind kind = event.key.kind;
  const bool has_source = try_create_node(is_edge(kind) ? get_source(event.key) : event.key, graph);
  const bool has_target = !is_edge(kind) || try_create_node(get_target(event.key), graph);
  if (!has_source || !has_target) return EventEffect::kSuppressed;

  Properties& properties = graph[event.key];
  Properties merged = properties;
  for (const auto& [index, value] : event.updates) properties[index] = value;
  const Properties overwritten = properties;
  if (features.has_merge_rules && (is_account_or_use(kind) || kind == ElementKind::kPosted)) {
    merge_properties(event, features.has_latest_by, merged);
    std::copy_n(merged.begin(), 2, properties.begin());
  }
  if (event.is_conditional) return EventEffect::kConditionMet;
  return properties == overwritten ? EventEffect::kPlain : EventEffect::kMerged;
}

void apply_schema_versions(std::span<const SchemaVersion> versions, ReferenceGraph& graph) {
  for (auto element = graph.begin(); element != graph.end();) {
    const bool is_link = element->first.kind == ElementKind::kLinked;
    Properties& properties = element->second;
    const auto keeps_data = [&](const SchemaVersion& version) {
      if (!is_link) return version.has_tag;
      const TimestampMs age_ms = SimulatedLoop::kStartWallTime - properties[0].value_or(0);
      return version.has_linked && (version.ttl_hours == 0 || age_ms < version.ttl_hours * kHourMs);
    };
    const auto first_index =
        std::min<std::size_t>(properties[kTagIndex].value_or(versions.size()), versions.size());
    const bool is_kept = std::ranges::all_of(versions.subspan(first_index), keeps_data);
    if (!is_kept) properties[kTagIndex].reset();
    element = is_link && !is_kept ? graph.erase(element) : std::next(element);
  }
}

}  // namespace epochgraph::simulation
