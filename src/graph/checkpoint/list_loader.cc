#include "graph/checkpoint/list_loader.h"

#include "graph/checkpoint/checkpoint_format.h"

namespace epochgraph::graph_internal {
namespace {

Scalar read_text(ByteReader& reader) {
  const std::string_view text = reader.read_string();
  require_valid(reader.is_ok(), "string");
  return Scalar::make_string(text);
}

// False if the keys of `block` lack times that they must have, as in version 1.
bool has_current_keys(const EdgeBlock& block, const RowLayout& layout) {
  if (block.get_time_column() != 0 || layout.time_column == 0)
    return block.get_time_column() == layout.time_column;
  if (!is_wide_id(block.get_key(0).id) && !is_wide_id(block.get_key(block.get_row_count() - 1).id))
    return true;
  bool is_current = true;
  block.visit_values(
      layout.time_column, block.get_row_count(),
      [&](std::size_t index, std::int64_t) { is_current &= !is_wide_id(block.get_key(index).id); });
  return is_current;
}

}  // namespace

void ListLoader::begin_list(const NodeRecord& node, AdjacencyList& list) {
  node_ = &node;
  list_ = &list;
  last_key_ = kMinEdgeKey;
  is_migrating_ = false;
}

void ListLoader::end_list() {
  if (list_ != nullptr) ListIndex::index_list(store_, *node_, *std::exchange(list_, nullptr));
}

void ListLoader::load_block(ByteReader& reader) {
  require_valid(list_ != nullptr, "block");
  const RowLayout& layout = store_.layouts[list_->get_key().edge_type.value];
  EdgeBlock* block = EdgeBlock::read_block(reader, store_.arena);
  require_valid(block != nullptr && block->get_column_count() <= layout.get_column_count() &&
                    block->get_key(0) > last_key_,
                "block");
  last_key_ = block->get_key(block->get_row_count() - 1);
  const bool is_current = has_current_keys(*block, layout);
  require_valid(is_current || checkpoint_version_ == 1, "block");
  is_migrating_ |=
      checkpoint_version_ == 1 && (layout.id_type == ScalarType::kString || !is_current);
  if (is_migrating_) {
    migrate_rows(reader, layout, *block);
    return EdgeBlock::free_block(block, store_.arena);
  }
  if (adopt_text_cells(layout, *block)) block = load_texts(reader, layout, block);
  append_block(block);
}

void ListLoader::append_block(EdgeBlock* block) {
  const EdgeTypeId edge_type = list_->get_key().edge_type;
  const RowLayout& layout = store_.layouts[edge_type.value];
  const EdgeKey last_key = block->get_key(block->get_row_count() - 1);
  store_.record_edge_id(edge_type, EdgeIdHistory::get_recorded_id(last_key));
  if (layout.ttl) {
    store_.record_expiry(layout, block->compute_range(layout.get_column(layout.ttl->property)).min);
  }
  list_->row_count += block->get_row_count();
  store_.row_count += block->get_row_count();
  EdgeTreeEditor(list_->tree, kMaxEdgeKey, store_.arena, store_.log).append_block(block);
}

bool ListLoader::adopt_text_cells(const RowLayout& layout, const EdgeBlock& block) const {
  bool has_strings = false;
  for (const std::size_t column : layout.text_columns) {
    StringDictionary& dictionary = layout.text_coder->get_dictionary(column);
    const bool is_id = column < layout.first_property_column;
    block.visit_values(column, block.get_row_count(), [&](std::size_t, std::int64_t value) {
      if (value == 0) {
        has_strings = true;
        return;
      }
      require_valid(
          checkpoint_version_ > 1 && (is_id ? is_uuid_half(value) : is_dictionary_code(value)),
          "text cell");
      if (!is_id) dictionary.load_references(value, 1);
    });
  }
  return has_strings;
}

Cell ListLoader::encode_text(const RowLayout& layout, std::size_t column,
                             const Scalar& value) const {
  TextCoder& coder = *layout.text_coder;
  if (column < layout.first_property_column) return coder.encode_id(value.text);
  return checkpoint_version_ == 1 ? coder.encode_property(column, value, {})
                                  : coder.load_uncoded_text(column, value.text);
}

EdgeBlock* ListLoader::load_texts(ByteReader& reader, const RowLayout& layout, EdgeBlock* block) {
  rows_.reset_rows(layout.get_column_count());
  block->append_rows_to(rows_);
  EdgeBlock::free_block(block, store_.arena);
  for (std::size_t index = 0; index < rows_.get_row_count(); ++index) {
    for (const std::size_t column : layout.text_columns) {
      const RowBuffer::Column& cells = rows_.get_column(column);
      if (cells.null_flags[index] || cells.values[index] != 0) continue;
      rows_.set_cell(index, column, encode_text(layout, column, read_text(reader)));
    }
  }
  return EdgeBlock::create_block(rows_, 0, rows_.get_row_count(), store_.arena);
}

void ListLoader::migrate_rows(ByteReader& reader, const RowLayout& layout, const EdgeBlock& block) {
  Record record;
  for (std::size_t index = 0; index < block.get_row_count(); ++index) {
    const bool has_id_text = layout.id_type == ScalarType::kString;
    require_valid(!has_id_text || !block.get_cell(index, kEdgeIdTextColumn).is_null, "edge id");
    record.edge_id = has_id_text ? read_text(reader) : Scalar::make_int(block.get_key(index).id);
    record.properties.clear();
    for (PropertyId property; layout.get_column(property) < block.get_column_count(); ++property) {
      const Cell cell = block.get_cell(index, layout.get_column(property));
      if (cell.is_null) continue;
      const ScalarType type = layout.column_types[layout.get_column(property)];
      record.properties.push_back(
          {property, type == ScalarType::kString ? read_text(reader) : decode_cell(cell, type)});
    }
    const NodeKey neighbor = block.get_key(index).get_neighbor(list_->get_key().neighbor_label);
    const EdgeKey key =
        EdgeKey::make_key(encode_edge_id(record.edge_id, *store_.catalog), neighbor);
    edge_writer_.merge_row(*node_, *list_, key, record, store_.epochs.back().timestamp);
  }
}

}  // namespace epochgraph::graph_internal
