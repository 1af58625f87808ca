#include "tools/export/table_writer.h"

#include "tools/event_sender.h"
#include "tools/location.h"
#include "wal/chunk_file.h"

namespace epochgraph {
namespace {

// A name must neither leave its directory, nor pass for a partition or a pattern.
std::string format_directory_name(std::string_view name) {
  constexpr std::string_view kEscapedCharacters = R"(/\.%=?*:)";
  std::string text;
  for (const char character : name) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_escaped = byte < ' ' || kEscapedCharacters.find(character) != name.npos;
    text += is_escaped ? fmt::format("%{:02X}", byte) : std::string(1, character);
  }
  return text;
}

void append_quoted_cell(std::string_view text, std::string& row) {
  row += '"';
  for (std::size_t offset = text.find('"'); offset != text.npos; offset = text.find('"')) {
    row.append(text.substr(0, offset + 1)) += '"';
    text.remove_prefix(offset + 1);
  }
  row.append(text) += '"';
}

}  // namespace

TableWriter::TableWriter(const std::string& directory, std::string_view format,
                         std::uint32_t partition_index, const Schema& schema,
                         const Record& record) {
  ImportSource& source = summary_.source;
  const LabelDefinition& label = schema.get_label(record.node.label);
  std::vector<std::pair<std::string, ScalarType>> columns;
  if (record.is_edge_operation()) {
    const EdgeTypeDefinition& type = schema.get_edge_type(record.edge_type);
    const LabelDefinition& target = schema.get_label(record.target.label);
    source = {fmt::format("edges/{}/{}/{}", format_directory_name(type.name),
                          format_directory_name(label.name), format_directory_name(target.name)),
              type.name, label.name, target.name};
    columns = {{"from", label.id_type}, {"to", target.id_type}};
    if (type.id_type != ScalarType::kNull) columns.emplace_back("id", type.id_type);
  } else {
    source = {"nodes/" + format_directory_name(label.name), label.name};
    columns = {{"id", label.id_type}};
  }
  key_count_ = columns.size();
  for (const PropertyDefinition& property : get_property_definitions(record, schema)) {
    column_indexes_.push_back(property.is_hidden() ? std::nullopt : std::optional(columns.size()));
    if (!property.is_hidden()) columns.emplace_back(property.name, property.type);
  }
  values_.resize(columns.size());

  source.path += fmt::format("/part-{:05}.{}", partition_index, format);
  path_ = fmt::format("{}/{}", directory, source.path);
  FileSystem& file_system = get_file_system(path_);
  get_or_throw(file_system.create_directories(get_parent_directory(path_)));
  file_ = get_or_throw(
      file_system.open_file(path_ + std::string(kTemporaryFileSuffix), OpenMode::kCreate));
  if (format == kParquetFormat) {
    parquet_writer_.emplace(path_, columns, [this](std::string_view bytes) { write_bytes(bytes); });
    return;
  }
  for (std::size_t index = 0; index < columns.size(); ++index)
    values_[index] = Scalar::make_string(columns[index].first);
  append_csv_row();
}

TableWriter::~TableWriter() {
  if (file_ && !is_s3_location(path_))
    std::ignore = get_file_system(path_).remove_file(path_ + std::string(kTemporaryFileSuffix));
}

std::size_t TableWriter::append_row(const Record& record) {
  std::ranges::fill(values_, Scalar());
  const std::array keys{record.node.id, record.target.id, record.edge_id};
  std::ranges::copy(std::span(keys).first(key_count_), values_.begin());
  for (const auto& [property, value] : record.properties) {
    if (const std::optional<std::size_t> index = column_indexes_.at(property.value))
      values_[*index] = value;
  }
  const std::size_t old_size = rows_.size();
  parquet_writer_ ? append_parquet_row(values_, rows_) : append_csv_row();
  ++summary_.row_count;
  return rows_.size() - old_size;
}

// Every string is quoted, so only a null is empty.
void TableWriter::append_csv_row() {
  for (const Scalar& value : values_) {
    if (value.type == ScalarType::kString) {
      append_quoted_cell(value.text, rows_);
    } else if (value.type == ScalarType::kTimestamp) {
      rows_ += format_timestamp(value.bits);
    } else if (!value.is_null()) {
      append_json_value(value, rows_);
    }
    rows_ += ',';
  }
  rows_.back() = '\n';
}

void TableWriter::write_bytes(std::string_view bytes) {
  get_or_throw(file_->write_at(summary_.byte_count, bytes));
  summary_.byte_count += bytes.size();
  checksum_.add_bytes(bytes);
}

void TableWriter::flush_rows() {
  if (rows_.empty()) return;
  parquet_writer_ ? parquet_writer_->write_row_group(rows_) : write_bytes(rows_);
  std::string().swap(rows_);
}

ExportedFile TableWriter::commit_file() {
  flush_rows();
  if (parquet_writer_) parquet_writer_->write_footer();
  commit_temporary_file(*file_, path_);
  file_.reset();
  summary_.checksum = format_checksum(checksum_.get_value());
  return summary_;
}

}  // namespace epochgraph
