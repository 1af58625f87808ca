#include "graph/checkpoint/code_writer.h"

#include "graph/checkpoint/checkpoint_format.h"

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
      flags[value] = 1;
    });
  }
}

bool CodeWriter::write_codes(ByteWriter& writer, WorkBudget& budget) {
  for (; !used_codes_.empty(); used_codes_.pop_back()) {
    const EdgeTypeId edge_type(static_cast<std::uint16_t>(used_codes_.size() - 1));
    for (std::vector<CodeFlags>& columns = used_codes_.back(); !columns.empty();
         columns.pop_back()) {
      const auto column = static_cast<std::uint32_t>(columns.size() - 1);
      const StringDictionary& dictionary =
          store_.text_coders[edge_type.value].get_dictionary(column);
      for (CodeFlags& flags = columns.back(); !flags.empty(); flags.pop_back()) {
        if (std::exchange(flags.back(), 0) == 0) continue;
        const StringDictionary::Code code = std::ssize(flags) - 1;
        const std::string_view text = dictionary.get_text(code);
        encode_value(writer, CheckpointTag::kCode);
        encode_value(writer, CheckpointCode{edge_type, column, code, text});
        charge_work(budget, 5 + compute_byte_cost(text.size()));
        if (budget <= 0) return false;
      }
    }
  }
  return true;
}

}  // namespace epochgraph::graph_internal
