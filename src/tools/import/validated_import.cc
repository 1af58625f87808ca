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
          reading_->schema.destructive_change_count, files.find_summed_property()};
}

bool ValidatedImport::has_changed_value() const {
  return std::ranges::any_of(get_files().summarize_files(), &FileSummary::has_changed_value);
}

void ValidatedImport::match_legacy_run(const ImportStreams& streams) {
  const auto is_legacy = [](const auto& entry) { return may_be_legacy_import(entry.first); };
  if (!has_changed_value() || has_run(streams, get_files()) ||
      std::ranges::none_of(streams.get_accepted_seqs(), is_legacy)) {
    return;
  }
  CsvOptions options = reading_->options;
  options.has_legacy_values = true;
  if (auto legacy = find_loaded_reading(streams, reading_->schema, std::move(options)))
    reading_ = std::move(legacy);
}

void ValidatedImport::match_earlier_ids(const ImportStreams& streams, const ImportRecords& records,
                                        bool has_new_ids) {
  CsvOptions options = reading_->options;
  options.key_types = records.resolve_key_types(get_files().summarize_files());
  if (records.get_unrecorded_run() && records.lacks_key_record(get_files().summarize_files()))
    recover_key_types(streams, options);
  if (!options.key_types.empty()) {
    const Status status = catch_error(
        [&] { reading_ = std::make_unique<Reading>(*this, reading_->schema, std::move(options)); });
    if (!status && (!has_new_ids || status.get_error().code != ErrorCode::kInvalidRequest)) {
      throw_error(status.get_error().code,
                  "{}\nA column of --id-from is read with the type that it had in earlier imports. "
                  "To replace that type for all later files, pass --new-ids.",
                  status.get_error().message);
    }
  }
  // The corrected values would be another run, which adds to the sum again.
  if (get_files().find_summed_property()) match_legacy_run(streams);
  if (!reading_->options.has_legacy_ids.has_value()) match_id_formats(streams, records);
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
  legacy_options.has_legacy_values = true;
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

void ValidatedImport::match_id_formats(const ImportStreams& streams, const ImportRecords& records) {
  CsvOptions options = reading_->options;
  Status choice_status;
  std::set<std::uint64_t> unknown_owners;
  const bool is_ambiguous = records.get_unrecorded_run() && !has_run(streams, get_files());
  for (const FileSummary& file : get_files().summarize_files()) {
    for (const IdColumn& column : file.id_columns) {
      if ((column.formats & kExactIds) == 0) continue;
      const std::uint8_t formats = records.get_id_formats(column) & kChosenIdFormats;
      if (formats == kLegacyIds) options.legacy_id_owners.insert(column.owner_hash);
      if (formats != 0 || !is_ambiguous) continue;
      unknown_owners.insert(column.owner_hash);
      choice_status = catch_error([&] {
        file.header->throw_at(
            0, column.column_index,
            "version 0.3.0 may have imported into this graph, and made other ids of these "
            "decimals or timestamps; pass --legacy-ids to match what it stored, or --exact-ids "
            "if it stored no such id of this label or edge type. The cluster keeps the choice");
      });
    }
  }
  if (!choice_status) {
    CsvOptions legacy_options = options;
    legacy_options.has_legacy_values = true;
    if (!find_loaded_reading(streams, reading_->schema, std::move(legacy_options)))
      get_or_throw(choice_status);
    options.legacy_id_owners.merge(unknown_owners);
  }
  if (!options.legacy_id_owners.empty())
    reading_ = std::make_unique<Reading>(*this, reading_->schema, std::move(options));
}

}  // namespace epochgraph
