#include "tests/simulation/reference_graph.h"

#include <fmt/format.h>

namespace epochgraph::simulation {
namespace {

bool is_edge(ElementKind kind) { return kind >= ElementKind::kUsed; }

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

}  // namespace

std::string make_schema_json() {
  // With this many properties a block holds 8 edges, so that a ledger's lists are deep trees.
  std::string padding;
  for (int index = 0; index < 250; ++index) padding += fmt::format(R"(, "unused{}": "int")", index);
  return R"({
  "nodes": {"Account": {"id": "int", "props": {"score": "int", "tier": "int", "note": "string"},
                        "index": ["score"]},
            "Device": {"id": "string"}, "Ledger": {"id": "int"}},
  "edges": {"USED": {"endpoints": [["Account", "Device"]],
                     "props": {"weight": "int", "rank": "int", "note": "string"}},
            "SENT": {"endpoints": [["Account", "Account"]], "id": "int",
                     "props": {"at": "timestamp", "amount": "int"},
                     "ttl": {"property": "at", "duration": "PT3S"}},
            "POSTED": {"endpoints": [["Ledger", "Ledger"]], "id": "int",
                       "props": {"at": "int", "time": "timestamp")" +
         padding + "}}}}";
}

Event generate_event(Random& random, std::size_t stream_index, TimestampMs wall_time) {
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

std::string format_event_line(const Event& event, std::uint64_t seq) {
  const ElementKey& key = event.key;
  std::string line =
      fmt::format(R"({{"seq":{},"op":"{}_{}",)", seq, event.is_delete ? "delete" : "upsert",
                  is_edge(key.kind) ? "edge" : "node");
  if (is_edge(key.kind)) {
    line += fmt::format(R"("from":{{{}}},"to":{{{}}},)", format_node_fields(get_source(key)),
                        format_node_fields(get_target(key)));
    line += key.kind == ElementKind::kUsed
                ? R"("type":"USED")"
                : fmt::format(R"("type":"{}","id":{})",
                              key.kind == ElementKind::kSent ? "SENT" : "POSTED", key.edge_id);
  } else {
    line += format_node_fields(key);
  }
  // Indexed by ElementKind.
  static constexpr std::array<std::array<std::string_view, 3>, 6> kNames = {
      {{"score", "tier", "note"},
       {},
       {},
       {"weight", "rank", "note"},
       {"at", "amount"},
       {"at", "time"}}};
  std::vector<std::string> updates;
  for (const auto& [index, value] : event.updates) {
    std::string text = value ? std::to_string(*value) : "null";
    if (value && index == kNoteIndex) text = fmt::format(R"("{0:0{0}}")", *value);
    updates.push_back(
        fmt::format(R"("{}":{})", kNames[static_cast<std::size_t>(key.kind)][index], text));
  }
  return fmt::format("{},\"props\":{{{}}}}}\n", line, fmt::join(updates, ","));
}

void apply_event(const Event& event, ReferenceGraph& graph) {
  if (event.is_delete) {
    std::erase_if(graph, [&](const auto& element) {
      const ElementKey& key = element.first;
      return key == event.key ||
             (is_edge(key.kind) && (get_source(key) == event.key || get_target(key) == event.key));
    });
    return;
  }
  if (is_edge(event.key.kind)) {
    graph.try_emplace(get_source(event.key));
    graph.try_emplace(get_target(event.key));
  }
  Properties& properties = graph[event.key];
  for (const auto& [index, value] : event.updates) properties[index] = value;
}

}  // namespace epochgraph::simulation
