#include "tools/import/validated_import.h"

#include <algorithm>

namespace epochgraph {
namespace {

bool has_run(const ImportStreams& streams, const ImportFiles& files) {
  return !streams.list_run_streams(files.compute_fingerprint()).empty();
}

// The earlier schemas that differ in which key columns of `file` are properties. New properties
// are appended, and a dropped one keeps its type and former name.
std::vector<Schema> list_earlier_schemas(const Schema& schema, const FileSummary& file) {
  const std::size_t type_index =
      schema.find_edge_type(file.header->get_source().name).value().value;
  const auto is_key_column = [&](const std::string& name) {
    return !name.empty() && std::ranges::any_of(file.key_columns, [&](const KeyColumn& key) {
      const CsvColumn& column = file.header->get_columns()[key.column_index];
      return column.name == name || (column.name.empty() && are_names_similar(column.header, name));
    });
  };
  std::vector<Schema> schemas;
  Schema before_additions = schema;
  Schema before_drops = schema;
  for (std::size_t index = schema.edge_types[type_index].properties.size(); index-- > 0;) {
    PropertyDefinition& added = before_additions.edge_types[type_index].properties[index];
    PropertyDefinition& dropped = before_drops.edge_types[type_index].properties[index];
    if (is_key_column(added.name)) {
      added.name.clear();
      schemas.push_back(before_additions);
    } else if (dropped.is_dropped && is_key_column(dropped.former_name.name)) {
      dropped = {.name = dropped.former_name.name, .type = dropped.type};
      schemas.push_back(before_drops);
    }
  }
  return schemas;
}

}  // namespace

ValidatedImport::Reading::Reading(const ValidatedImport& import, Schema read_schema,
                                  CsvOptions csv_options)
    : schema(std::move(read_schema)),
      options(std::move(csv_options)),
      files(import.sources_, schema, options, import.thread_count_) {
  files.validate_rows();
}

ValidatedImport::ValidatedImport(std::vector<ImportSource> sources, const Schema& schema,
                                 CsvOptions options, std::size_t thread_count)
    : sources_(std::move(sources)),
      thread_count_(thread_count),
      reading_(std::make_unique<Reading>(*this, schema, std::move(options))) {}

ImportIdentity ValidatedImport::get_identity() const {
  const ImportFiles& files = get_files();
  return {files.compute_fingerprint(), files.get_row_count(),
          reading_->schema.destructive_change_count, files.find_summed_property(),
          std::ranges::any_of(files.summarize_files(), &FileSummary::has_changed_value)};
}

void ValidatedImport::match_earlier_ids(const ImportStreams& streams, const ImportRecords& records,
                                        bool has_new_rows) {
  CsvOptions options = reading_->options;
  options.key_types = records.resolve_key_types(get_files().summarize_files());
  if (records.may_have_legacy_ids() && records.lacks_key_record(get_files().summarize_files()))
    recover_key_types(streams, options);
  if (!options.key_types.empty()) {
    const Status status = catch_error(
        [&] { reading_ = std::make_unique<Reading>(*this, reading_->schema, std::move(options)); });
    if (!status) {
      throw_error(status.get_error().code,
                  "{}\nA column of --id-from is read with the type that it had in earlier imports. "
                  "Pass --new-ids if the graph has none of these rows.",
                  status.get_error().message);
    }
  }
  if (records.may_have_legacy_ids()) match_legacy_ids(streams, has_new_rows);
}

std::unique_ptr<ValidatedImport::Reading> ValidatedImport::find_loaded_reading(
    const ImportStreams& streams, Schema schema, CsvOptions options) const {
  std::unique_ptr<Reading> reading;
  const Status status = catch_error(
      [&] { reading = std::make_unique<Reading>(*this, std::move(schema), std::move(options)); });
  if (!status && status.get_error().code != ErrorCode::kInvalidRequest) get_or_throw(status);
  return reading && has_run(streams, reading->files) ? std::move(reading) : nullptr;
}

void ValidatedImport::recover_key_types(const ImportStreams& streams, CsvOptions& options) const {
  if (has_run(streams, get_files())) return;
  CsvOptions legacy_options = options;
  legacy_options.has_legacy_ids = true;
  std::set<std::string> edge_types;
  const std::vector<FileSummary> files = get_files().summarize_files();
  for (const FileSummary& file : files) {
    if (file.key_columns.empty() || !edge_types.insert(file.header->get_source().name).second)
      continue;
    for (Schema& schema : list_earlier_schemas(reading_->schema, file)) {
      const auto earlier = find_loaded_reading(streams, std::move(schema), legacy_options);
      if (!earlier) continue;
      for (const FileSummary& earlier_file : earlier->files.summarize_files()) {
        for (const KeyColumn& column : earlier_file.key_columns)
          options.key_types[column.name_hash] = column.type;
      }
      options.has_legacy_ids = true;
      return;
    }
  }
}

void ValidatedImport::match_legacy_ids(const ImportStreams& streams, bool has_new_rows) {
  const std::vector<FileSummary> files = get_files().summarize_files();
  const auto file = std::ranges::find_if(
      files, [](const FileSummary& summary) { return summary.changed_id_column.has_value(); });
  if (file == files.end() || has_run(streams, get_files())) return;
  CsvOptions options = reading_->options;
  options.has_legacy_ids = true;
  if (auto legacy = find_loaded_reading(streams, reading_->schema, std::move(options))) {
    reading_ = std::move(legacy);
  } else if (!has_new_rows) {
    file->header->throw_at(
        0, file->changed_id_column,
        "version 0.3.0 may have imported into this graph, and made other ids of this column's "
        "decimals or timestamps; pass --legacy-ids to match what it stored, or --new-rows if it "
        "stored none of these rows");
  }
}

}  // namespace epochgraph
