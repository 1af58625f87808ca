#include "graph/checkpoint/checkpoint_merger.h"

#include <bitset>
#include <map>

#include "graph/checkpoint/checkpoint_format.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

using Code = StringDictionary::Code;

// The codes of one column in the joined checkpoint.
struct JoinedDictionary {
  std::map<std::string, Code, std::less<>> codes;
  std::bitset<StringDictionary::kMaxCode + 1> is_used;
};

// Maps one section's codes of one edge type to those of the joined checkpoint.
struct CodeTranslation {
  std::map<std::uint32_t, std::vector<Code>> columns;
  bool is_identity = true;
};

struct Section {
  std::map<EdgeTypeId, CodeTranslation> translations;
  bool needs_translation = false;
  EdgeTypeId list_type;  // Of the last kList item; tracked only if `needs_translation`.
  std::string parts;
  // From a chunk that begins with a node. They wait until the last of their nodes is complete.
  std::vector<std::string> node_chunks;
  bool is_complete = false;
};

}  // namespace

class CheckpointMerger::Implementation {
 public:
  explicit Implementation(std::uint32_t section_count) : sections_(section_count) {}

  bool is_done() const { return std::ranges::all_of(sections_, &Section::is_complete); }

  void add_chunk(std::uint32_t section_index, std::string_view chunk,
                 std::vector<std::string>& output) {
    Section& section = sections_.at(section_index);
    output_ = &output;
    ByteReader reader(chunk);
    const auto tag = read_item<CheckpointTag>(reader, "tag");
    if (tag != CheckpointTag::kPart && tag != CheckpointTag::kLastPart)
      return add_items(section, chunk);
    section.parts += read_item<std::string_view>(reader, "part");
    if (tag == CheckpointTag::kLastPart) add_items(section, std::exchange(section.parts, {}));
  }

 private:
  void add_items(Section& section, std::string_view chunk) {
    for (ByteReader reader(chunk); !reader.is_at_end();) {
      const std::string_view items = reader.get_remaining();
      const auto tag = read_item<CheckpointTag>(reader, "tag");
      require_valid(!section.is_complete && section.parts.empty(), "tag");
      if (is_node_item(tag)) {
        if (tag == CheckpointTag::kNode) flush_nodes(section);
        section.node_chunks.emplace_back(items);
        break;
      }
      add_other_item(section, tag, items, reader);
    }
    if (!other_items_.empty()) output_->push_back(std::exchange(other_items_, {}));
  }

  // `items` begins with the `tag` that `reader` has just read.
  void add_other_item(Section& section, CheckpointTag tag, std::string_view items,
                      ByteReader& reader) {
    const auto get_item = [&] {
      return items.substr(0, items.size() - reader.get_remaining().size());
    };
    switch (tag) {
      case CheckpointTag::kHeader: {
        require_valid(read_item<std::uint32_t>(reader, "version") == kCheckpointVersion, "version");
        const Schema schema = read_item<CheckpointHeader>(reader, "header").catalog.schema;
        layouts_ = {schema.edge_types.begin(), schema.edge_types.end()};
        return add_common_item(tag, get_item());
      }
      case CheckpointTag::kDigestState:
        read_item<CheckpointDigestState>(reader, "digest state");
        return add_common_item(tag, get_item());
      case CheckpointTag::kReplicatedValue:
        read_replicated_value(reader);
        other_items_ += get_item();
        return;
      case CheckpointTag::kCode:
        return add_code(section, read_item<CheckpointCode>(reader, "dictionary code"));
      case CheckpointTag::kGraphHash: {
        const auto section_hash = read_item<CheckpointGraphHash>(reader, "graph hash");
        graph_hash_ = {section_hash.version, graph_hash_.hash + section_hash.hash};
        return;
      }
      case CheckpointTag::kEnd:
        return end_section(section);
      default:
        require_valid(tag == CheckpointTag::kPadding, "tag");
    }
  }

  void add_common_item(CheckpointTag tag, std::string_view item) {
    const auto [entry, is_new] = common_items_.try_emplace(tag, item);
    if (is_new) other_items_ += item;
    if (entry->second != item)
      throw_error(ErrorCode::kDataLoss, "sections of a checkpoint have different headers");
  }

  void add_code(Section& section, const CheckpointCode& item) {
    require_valid(item.code != StringDictionary::kNoCode && is_dictionary_code(item.code),
                  "dictionary code");
    JoinedDictionary& dictionary = dictionaries_[{item.edge_type, item.column}];
    const auto [entry, is_new] = dictionary.codes.try_emplace(std::string(item.text), item.code);
    if (std::ssize(dictionary.codes) > StringDictionary::kMaxCode)
      throw_error(ErrorCode::kDataLoss, "sections of a checkpoint have too many dictionary codes");
    Code& code = entry->second;
    while (is_new && dictionary.is_used[code]) code = code % StringDictionary::kMaxCode + 1;
    dictionary.is_used[code] = true;
    CodeTranslation& translation = section.translations[item.edge_type];
    std::vector<Code>& codes = translation.columns[item.column];
    if (item.code >= std::ssize(codes)) codes.resize(item.code + 1);
    codes[item.code] = code;
    translation.is_identity &= code == item.code;
    section.needs_translation |= code != item.code;
  }

  void flush_nodes(Section& section) {
    for (std::string& chunk : std::exchange(section.node_chunks, {})) {
      output_->push_back(section.needs_translation ? translate_chunk(section, chunk)
                                                   : std::move(chunk));
    }
  }

  std::string translate_chunk(Section& section, std::string_view chunk) {
    std::string translated;
    ByteWriter writer(translated);
    for (ByteReader reader(chunk); !reader.is_at_end();) {
      const std::string_view items = reader.get_remaining();
      const auto tag = read_item<CheckpointTag>(reader, "tag");
      if (tag == CheckpointTag::kNode) {
        reader.read_raw(read_item<CheckpointNode>(reader, "node").property_byte_count);
      } else if (tag == CheckpointTag::kList) {
        section.list_type = read_item<AdjacencyKey>(reader, "list").edge_type;
      } else {
        encode_value(writer, tag);
        translate_block(section.list_type, section.translations[section.list_type], reader, writer);
        continue;
      }
      require_valid(reader.is_ok(), "node");
      writer.write_raw(items.substr(0, items.size() - reader.get_remaining().size()));
    }
    return translated;
  }

  // Also copies the strings that follow the block.
  void translate_block(EdgeTypeId edge_type, const CodeTranslation& translation, ByteReader& reader,
                       ByteWriter& writer) {
    EdgeBlock* block = EdgeBlock::read_block(reader, scratch_arena_);
    require_valid(block != nullptr && edge_type.value < layouts_.size(), "block");
    const std::size_t row_count = block->get_row_count();
    if (!translation.is_identity) {
      rows_.reset_rows(block->get_column_count());
      block->append_rows_to(rows_);
      for (const auto& entry : translation.columns) {
        block->visit_values(entry.first, row_count, [&](std::size_t index, std::int64_t code) {
          require_valid(static_cast<std::uint64_t>(code) < entry.second.size(), "text cell");
          rows_.set_cell(index, entry.first, Cell::make_value(entry.second[code]));
        });
      }
      EdgeBlock::free_block(block, scratch_arena_);
      block = EdgeBlock::create_block(rows_, 0, row_count, scratch_arena_);
    }
    block->write_block(row_count, writer);
    for (const std::size_t column : layouts_[edge_type.value].text_columns) {
      block->visit_values(column, row_count, [&](std::size_t, std::int64_t value) {
        if (value == 0) writer.write_string(read_item<std::string_view>(reader, "string"));
      });
    }
    EdgeBlock::free_block(block, scratch_arena_);
  }

  void end_section(Section& section) {
    flush_nodes(section);
    section = {.is_complete = true};
    if (!is_done()) return;
    ByteWriter writer(other_items_);
    for (const auto& [column, dictionary] : dictionaries_) {
      for (const auto& [text, code] : dictionary.codes) {
        encode_value(writer, CheckpointTag::kCode);
        encode_value(writer, CheckpointCode{column.first, column.second, code, text});
      }
    }
    write_end_items(graph_hash_, writer);
  }

  std::vector<Section> sections_;
  std::vector<std::string>* output_ = nullptr;
  std::string other_items_;  // The next chunk of the output that has no node items.
  std::map<CheckpointTag, std::string> common_items_;  // Equal in all sections.
  std::vector<RowLayout> layouts_;                     // Indexed by EdgeTypeId.
  std::map<std::pair<EdgeTypeId, std::uint32_t>, JoinedDictionary> dictionaries_;
  CheckpointGraphHash graph_hash_;
  RowBuffer rows_;
  Arena scratch_arena_;
};

CheckpointMerger::CheckpointMerger(std::uint32_t section_count)
    : implementation_(std::make_unique<Implementation>(section_count)) {}

CheckpointMerger::~CheckpointMerger() = default;

Status CheckpointMerger::add_chunk(std::uint32_t section_index, std::string_view chunk,
                                   std::vector<std::string>& output) {
  return catch_error([&] { implementation_->add_chunk(section_index, chunk, output); });
}

bool CheckpointMerger::is_done() const { return implementation_->is_done(); }

}  // namespace epochgraph
