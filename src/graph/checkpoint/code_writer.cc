#include "graph/checkpoint/code_writer.h"

namespace epochgraph::graph_internal {

void CodeWriter::collect_codes(EdgeTypeId edge_type, const EdgeBlock& block, std::size_t row_count,
                               WorkBudget& budget) {
  const RowLayout& layout = store_.layouts[edge_type.value];
  std::vector<CodeFlags>& columns = used_codes_[edge_type.value];
  for (const std::size_t column : layout.text_columns) {
    if (column < layout.first_property_column || column >= block.get_column_count()) continue;
    if (column >= columns.size()) columns.resize(column + 1);
    CodeFlags& flags = columns[column];
    charge_work(budget, static_cast<WorkBudget>(row_count) / 8);
    block.visit_values(column, row_count, [&](std::size_t, std::int64_t value) {
      if (value == StringDictionary::kNoCode || !is_dictionary_code(value)) return;
      if (value >= std::ssize(flags)) flags.resize(value + 1);
      if (std::exchange(flags[value], 1) == 0)
        unwritten_codes_.push_back({edge_type, static_cast<std::uint32_t>(column), value});
    });
  }
}

bool CodeWriter::write_codes(ByteWriter& writer, WorkBudget& budget) {
  while (has_unwritten_codes()) {
    CheckpointCode item = unwritten_codes_.back();
    unwritten_codes_.pop_back();
    item.text =
        store_.text_coders[item.edge_type.value].get_dictionary(item.column).get_text(item.code);
    encode_value(writer, CheckpointTag::kCode);
    encode_value(writer, item);
    charge_work(budget, 5 + compute_byte_cost(item.text.size()));
    if (budget <= 0) return false;
  }
  return true;
}

}  // namespace epochgraph::graph_internal
