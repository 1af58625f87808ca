#include "query/subrequest/stage_folder.h"

#include <algorithm>

#include "base/codec.h"
#include "cypher/value/zone_usage.h"
#include "query/execution/simple_expressions.h"
#include "query/execution/sink.h"
#include "query/optimizer/edge_fold_planner.h"
#include "query/subrequest/grouped_aggregate.h"

namespace epochgraph {
namespace {

using Kind = FieldAccess::Kind;
using Verdict = EdgeFolder::Verdict;

// Reporting an aggregate costs about as much as passing on this many rows.
constexpr std::size_t kMinRowCount = 12;
// A few times the cost of reading stored aggregates and of keeping them current.
constexpr WorkBudget kMinScanWork = 4000;
constexpr std::size_t kMinBlockCount = 4;

constexpr std::size_t kMaxKeyValueBytes = 16 << 10;

// The pipeline raises an error again if the scan visits its edge.
template <typename Evaluation>
Verdict catch_evaluation_errors(Evaluation evaluate) {
  try {
    return evaluate();
  } catch (const ErrorException&) {
    return Verdict::kUnsupported;
  } catch (const LongEvaluation&) {
    return Verdict::kUnsupported;
  }
}

// Maps never enter a key.
bool contains_element(const Value& value) {
  return value.is_node() || value.is_edge() || value.is_path() ||
         (value.is_list() && std::ranges::any_of(value.get_elements(), contains_element));
}

}  // namespace

void GraphReader::StageFolder::start(const ExpandOperator& expand, const AdjacencyAccess& list) {
  expand_ = &expand;
  list_ = &list;
  min_row_count = context_.settings.scale_threshold(kMinRowCount);
  min_scan_work = context_.settings.scale_threshold(kMinScanWork);
  min_block_count = context_.settings.scale_threshold(kMinBlockCount);
}

bool GraphReader::StageFolder::try_exclude_id(const Value& id) {
  const ScalarType id_type = context_.get_schema().get_edge_type(list_->key.edge_type).id_type;
  const std::optional<Scalar> scalar = convert_to_scalar(id, id_type);
  if (!scalar || scalar->is_null()) return false;
  request_.excluded_edges.push_back({*scalar});
  return true;
}

bool GraphReader::StageFolder::try_add_to_key(const Value& value, ByteWriter& writer) {
  if (value.get_byte_size() > kMaxKeyValueBytes || contains_map(value)) return false;
  context_.charge_bytes(4 * value.get_byte_size());
  value.encode(writer);
  return true;
}

const FoldRequest* GraphReader::StageFolder::prepare_request() {
  const EdgeFold& fold = *reader_.fold_;
  const ZoneUsage* zones = ZoneUsageScope::find_usage();
  if ((zones != nullptr && !(zones->overridden_rules.empty() && zones->refused_names.empty())) ||
      catch_evaluation_errors([&] { return run_steps(fold.row_steps); }) != Verdict::kAccepted) {
    return nullptr;
  }
  const auto* group = std::get_if<GroupSink>(&context_.plan->stages[fold.stage_index].sink);
  columns_ = group != nullptr ? std::span(group->aggregates) : std::span<const AggregateColumn>();
  group_key_.clear();
  residual_ranges_.clear();
  request_.excluded_edges.clear();
  failed_block_count_ = 0;
  vectors_.forget_results();
  for (const ResidualRange& range : reader_.residual_ranges_) {
    if (range.field->kind == Kind::kId && range.comparison == BinaryOperator::kNotEqual &&
        try_exclude_id(*range.bound)) {
      continue;
    }
    residual_ranges_.push_back(range);
  }
  for (const PlanExpression& id : fold.excluded_ids) {
    if (!try_exclude_id(*find_value(frame_, id))) return nullptr;
  }
  for (const auto& [neighbor, id] : reader_.excluded_edges_) {
    if (id.is_null()) {
      request_.excluded_edges.emplace_back();
    } else if (!try_exclude_id(id)) {
      return nullptr;
    }
    request_.excluded_edges.back().neighbor = neighbor;
  }
  return &request_;
}

bool GraphReader::StageFolder::try_append_key(std::string& key) {
  ByteWriter writer(key);
  writer.write_fixed(reader_.fold_->digest);
  encode_value(writer, reader_.skips_self_loop_);
  bool reads_element = false;
  for (const FieldAccess& field : list_->load_fields) {
    encode_values(writer, field, field.kind == Kind::kIsSoleMatch && reader_.has_sole_match_);
    reads_element = reads_element || field.kind == Kind::kElement;
  }
  for (const Slot slot : reader_.fold_->input_slots) {
    if (!try_add_to_key(frame_[slot], writer)) return false;
    reads_element = reads_element || contains_element(frame_[slot]);
  }
  // A property id never changes its meaning. But the properties of a whole node or edge are found
  // by name in the schema, and a schema change invalidates no tile.
  encode_value(writer, reads_element ? context_.plan->catalog->version : Epoch());
  return std::ranges::all_of(residual_ranges_, [&](const ResidualRange& range) {
    encode_values(writer, *range.field, range.comparison);
    return try_add_to_key(*range.bound, writer);
  });
}

std::unique_ptr<EdgeAggregate> GraphReader::StageFolder::create_aggregate() {
  return std::make_unique<GroupedAggregate>();
}

Verdict GraphReader::StageFolder::run_steps(std::span<const EdgeFold::Step> steps) {
  for (const auto& [slot, expression] : steps) {
    if (slot != kNoSlot && try_simple_value(frame_, expression, frame_[slot])) continue;
    std::optional<bool> is_true;
    if (slot == kNoSlot) is_true = try_comparison(frame_, expression);
    if (!is_true) {
      Value value;
      if (context_.functions.can_move_to_worker) {
        value = reader_.evaluator_.evaluate_root(expression);
      } else if (!reader_.evaluator_.try_evaluate(expression, value)) {
        return Verdict::kUnsupported;
      }
      is_true = slot != kNoSlot || convert_to_truth(value) == true;
      if (slot != kNoSlot) frame_[slot] = std::move(value);
    }
    if (!*is_true) return Verdict::kRejected;
  }
  return Verdict::kAccepted;
}

bool GraphReader::StageFolder::passes_residual_tests(const EdgeView& edge) const {
  return (!reader_.skips_self_loop_ || edge.get_neighbor() != reader_.edge_scan_.node) &&
         std::ranges::all_of(residual_ranges_,
                             [&](const ResidualRange& range) { return range.accepts_edge(edge); });
}

Verdict GraphReader::StageFolder::load_and_run_steps(const EdgeView& edge) {
  const EdgeFold& fold = *reader_.fold_;
  const EdgeScan& scan = reader_.edge_scan_;
  if (!passes_residual_tests(edge)) return Verdict::kRejected;
  if (fold.reads_target) frame_[expand_->target] = Value::make_node(edge.get_neighbor());
  reader_.load_edge_fields(*expand_, *list_, scan, edge);
  if (const Verdict verdict = run_steps(fold.edge_steps); verdict != Verdict::kAccepted)
    return verdict;
  for (const AggregateColumn& column : columns_) {
    if (column.argument == kNoSlot || frame_[column.argument].is_null()) continue;
    if (column.is_distinct ||
        !PartialAggregate::supports_value(column.function, frame_[column.argument]))
      return Verdict::kUnsupported;
  }
  group_key_.clear();
  ByteWriter writer(group_key_);
  for (const Slot slot : fold.key_slots) {
    if (frame_[slot].get_byte_size() > kMaxKeyValueBytes) return Verdict::kUnsupported;
    frame_[slot].encode(writer);
  }
  return Verdict::kAccepted;
}

Verdict GraphReader::StageFolder::evaluate_edge(const EdgeView& edge) {
  ++context_.edge_count;
  return catch_evaluation_errors([&] { return load_and_run_steps(edge); });
}

void GraphReader::StageFolder::add_edge(EdgeAggregate& aggregate) {
  auto& grouped = static_cast<GroupedAggregate&>(aggregate);
  grouped.add_edge(group_key_, columns_, frame_);
}

bool GraphReader::StageFolder::subtract_edge(EdgeAggregate& aggregate) {
  return static_cast<GroupedAggregate&>(aggregate).subtract_edge(group_key_, columns_, frame_);
}

// The gateway checks the rules of every time zone on which a reply depends.
void GraphReader::StageFolder::exchange_dependencies(std::set<std::uint16_t>& dependencies) {
  ZoneUsage* zones = ZoneUsageScope::find_usage();
  if (zones == nullptr) return;
  dependencies.insert(zones->local_zone_ids.begin(), zones->local_zone_ids.end());
  zones->local_zone_ids.insert(dependencies.begin(), dependencies.end());
}

void GraphReader::StageFolder::report_aggregate(const EdgeAggregate& aggregate) {
  for (const auto& group : static_cast<const GroupedAggregate&>(aggregate).get_groups()) {
    context_.charge_work(kRowCost * (1 + std::ssize(group.columns)));
    ByteReader key_reader(group.key);
    for (const Slot slot : reader_.fold_->key_slots) frame_[slot].decode(key_reader);
    reader_.fold_sink_->add_partials(frame_, group.edge_count, group.columns);
  }
}

}  // namespace epochgraph
