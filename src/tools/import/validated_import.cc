#include "tools/import/validated_import.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"
#include "tools/import/earlier_readings.h"
#include "tools/import/key_type_lookup.h"

namespace epochgraph {
namespace {

bool has_run(const ImportStreams& streams, const ImportFiles& files) {
  return !streams.list_run_streams(files.compute_fingerprint()).empty();
}

bool has_live_stream(const ImportStreams& streams) {
  return !std::ranges::all_of(streams.get_accepted_seqs(),
                              [](const auto& entry) { return is_import_stream(entry.first); });
}

bool is_column_of(const CsvColumn& column, const std::string& property_name) {
  return !property_name.empty() &&
         (column.name == property_name ||
          (column.name.empty() && are_names_similar(column.header, property_name)));
}

// The earlier schemas that differ in which key columns of `file` are properties. New properties
// are appended, and a dropped one keeps its type and former name.
std::vector<Schema> list_earlier_schemas(const Schema& schema, const FileSummary& file) {
  const std::size_t type_index =
      schema.find_edge_type(file.header->get_source().name).value().value;
  const auto is_key_column = [&](const std::string& name) {
    return std::ranges::any_of(file.key_columns, [&](const KeyColumn& key) {
      return is_column_of(file.header->get_columns()[key.column_index], name);
    });
  };
  // Each state of the drops is combined with every state of the additions.
  std::vector<Schema> schemas{schema};
  const std::vector<PropertyDefinition>& properties = schema.edge_types[type_index].properties;
  for (std::size_t index = properties.size(); index-- > 0;) {
    if (!is_key_column(properties[index].name)) continue;
    Schema earlier = schemas.back();
    earlier.edge_types[type_index].properties[index].name.clear();
    schemas.push_back(std::move(earlier));
  }
  const std::size_t addition_state_count = schemas.size();
  for (std::size_t index = properties.size(); index-- > 0;) {
    const PropertyDefinition& dropped = properties[index];
    if (!dropped.is_dropped || !is_key_column(dropped.former_name.name)) continue;
    for (std::size_t state = 0; state < addition_state_count; ++state) {
      Schema earlier = schemas[schemas.size() - addition_state_count];
      earlier.edge_types[type_index].properties[index] = {.name = dropped.former_name.name,
                                                          .type = dropped.type};
      schemas.push_back(std::move(earlier));
    }
  }
  schemas.erase(schemas.begin());
  return schemas;
}

// By KeyColumn::name_hash.
std::map<std::uint64_t, std::uint64_t> count_key_values(const std::vector<FileSummary>& files) {
  std::map<std::uint64_t, std::uint64_t> counts;
  for (const FileSummary& file : files) {
    for (const KeyColumn& key : file.key_columns) counts[key.name_hash] += key.value_count;
  }
  return counts;
}

// `index` is that of FileSummary::id_columns.
const std::string& get_id_owner(const ImportSource& source, std::size_t index) {
  if (!source.is_edge_file() || index > 1) return source.name;
  return index == 0 ? source.from_label : source.to_label;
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
                                        EdgeProbe& edges, bool has_new_ids) {
  CsvOptions options = reading_->options;
  // 0.3.0 may have hashed a column with two types, of which only one is recorded.
  if (std::ranges::none_of(streams.list_run_streams(get_files().compute_fingerprint()),
                           may_be_legacy_import))
    options.key_types = records.resolve_key_types(get_files().summarize_files());
  if (!options.key_types.empty() && records.get_unrecorded_run() && has_changed_value()) {
    // Such a run has the fingerprint of the values that 0.3.0 read.
    CsvOptions legacy_options = reading_->options;
    legacy_options.has_legacy_values = true;
    if (find_loaded_reading(streams, reading_->schema, legacy_options)) options.key_types.clear();
  }
  if (records.get_unrecorded_run() && records.lacks_key_record(get_files().summarize_files()) &&
      !recover_key_types(streams, options)) {
    assumed_records_ = infer_key_types(streams, records, edges, options);
  }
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
  if (get_files().find_summed_property()) {
    match_legacy_run(streams);
  } else if (records.get_unrecorded_run() && has_changed_value() &&
             !has_run(streams, get_files())) {
    CsvOptions legacy_options = reading_->options;
    legacy_options.has_legacy_values = true;
    if (const auto legacy = find_loaded_reading(streams, reading_->schema, legacy_options))
      legacy_fingerprint_ = legacy->files.compute_fingerprint();
  }
  if (!reading_->options.has_legacy_ids.has_value()) match_id_formats(streams, records);
  if (legacy_fingerprint_ && !has_new_ids) {
    refuse_id_format(kExactIds,
                     "an earlier import of this file made other ids than --exact-ids, which this "
                     "command or an earlier one chose, so its rows would be stored twice; pass "
                     "--legacy-ids. To replace the cluster's choice, delete the rows with exact "
                     "ids and add --new-ids");
  }
  if (!has_new_ids && !has_run(streams, get_files()))
    check_assumed_key_types(get_files(), reading_->schema, reading_->options, records, edges);
}

void ValidatedImport::require_id_choice_for_shards() const {
  if (reading_->options.has_legacy_ids.has_value()) return;
  refuse_id_format(kTrimmedDecimalIds,
                   "another shard may spell a decimal id of this column as 12.50 or as 12.5; pass "
                   "--legacy-ids to all shards for the first, or --exact-ids for the second");
}

void ValidatedImport::refuse_id_format(IdFormat format, std::string_view message) const {
  for (const FileSummary& file : get_files().summarize_files()) {
    for (const IdColumn& column : file.id_columns) {
      if ((column.formats & format) != 0)
        file.header->throw_at(0, column.column_index, std::string(message));
    }
  }
}

std::unique_ptr<ValidatedImport::Reading> ValidatedImport::read_valid_files(
    Schema schema, CsvOptions options) const {
  std::unique_ptr<Reading> reading;
  const Status status = catch_error(
      [&] { reading = std::make_unique<Reading>(*this, std::move(schema), std::move(options)); });
  if (!status && status.get_error().code != ErrorCode::kInvalidRequest) get_or_throw(status);
  return reading;
}

std::unique_ptr<ValidatedImport::Reading> ValidatedImport::find_loaded_reading(
    const ImportStreams& streams, Schema schema, CsvOptions options) const {
  std::unique_ptr<Reading> reading = read_valid_files(std::move(schema), std::move(options));
  return reading && has_run(streams, reading->files) ? std::move(reading) : nullptr;
}

bool ValidatedImport::recover_key_types(const ImportStreams& streams, CsvOptions& options) const {
  if (has_run(streams, get_files())) return true;
  CsvOptions legacy_options = options;
  legacy_options.has_legacy_values = true;
  std::set<std::string> edge_types;
  EarlierReadings readings;
  const std::vector<FileSummary> files = get_files().summarize_files();
  for (const FileSummary& file : files) {
    if (file.key_columns.empty() || !edge_types.insert(file.header->get_source().name).second)
      continue;
    for (Schema& schema : list_earlier_schemas(reading_->schema, file)) {
      const auto earlier = read_valid_files(std::move(schema), legacy_options);
      if (!earlier) continue;
      readings.add_reading(file.header->get_source().name, earlier->files);
      const auto key_types = readings.find_loaded_key_types(streams);
      if (!key_types) continue;
      for (const auto& [name_hash, type] : *key_types) options.key_types[name_hash] = type;
      options.has_legacy_ids = true;
      return true;
    }
  }
  return false;
}

std::set<std::string> ValidatedImport::infer_key_types(const ImportStreams& streams,
                                                       const ImportRecords& records,
                                                       EdgeProbe& edges,
                                                       CsvOptions& options) const {
  const Schema& schema = reading_->schema;
  const bool has_run_before_drop = records.has_unrecorded_run_before_drop(schema);
  const std::vector<FileSummary> files = get_files().summarize_files();
  const std::map<std::uint64_t, std::uint64_t> value_counts = count_key_values(files);
  const std::map<std::uint64_t, ScalarType> stored_types =
      look_up_key_types(get_files(), schema, options, records, edges);
  // The first key column whose property no edge has, and the other properties that may be new.
  const FileSummary* ambiguous_file = nullptr;
  const KeyColumn* ambiguous_key = nullptr;
  std::set<std::string> other_names;
  std::set<std::string> assumed_records;
  const bool has_live_writer = has_live_stream(streams);
  for (const FileSummary& file : files) {
    const std::string& type = file.header->get_source().name;
    for (const KeyColumn& key : file.key_columns) {
      if (records.has_key_record(key)) continue;
      const CsvColumn& column = file.header->get_columns()[key.column_index];
      const auto& properties = schema.get_edge_type(schema.find_edge_type(type).value()).properties;
      const auto dropped = std::ranges::find_if(properties, [&](const PropertyDefinition& entry) {
        return has_run_before_drop && entry.is_dropped && entry.type != ScalarType::kString &&
               is_column_of(column, entry.former_name.name);
      });
      const std::string& name = column.name.empty() ? column.header : column.name;
      const bool is_dropped_in_origin = records.has_dropped_record(type, name);
      if (const auto stored = stored_types.find(key.name_hash); stored != stored_types.end()) {
        if (stored->second == key.type) continue;
        // The type is not adopted, because it would merge rows that differ as text, as 7 and 007
        // do.
        if (stored->second != ScalarType::kString) {
          file.header->throw_at(
              0, key.column_index,
              fmt::format("the graph has rows of these files under the ids that this column of "
                          "--id-from gives with the type {}, so version 0.3.0 hashed it as a "
                          "dropped property {}, and text would store those rows twice; add that "
                          "property again and load the column, or pass --new-ids once if they are "
                          "other rows",
                          get_type_name(stored->second), quote_text(name)));
        }
        if (find_property(properties, column.name) && edges.has_edge(type, column.name) == true) {
          file.header->throw_at(
              0, key.column_index,
              fmt::format("version 0.3.0 hashed this column of --id-from as text in rows of these "
                          "files, but edges have its property {}, so it may have hashed other "
                          "rows as that property; first repeat the last command that it ran for "
                          "this edge type. If none of its imports loaded the property, you can "
                          "instead skip the column once with --column",
                          quote_text(name)));
        }
        options.key_types[key.name_hash] = ScalarType::kString;
        other_names.insert(quote_text(name));
        continue;
      }
      const bool is_text = key.type == ScalarType::kString;
      const bool has_only_nulls = value_counts.at(key.name_hash) == 0;
      // In these cases, the checks below may miss a drop or an addition of the property.
      const bool is_assumed =
          is_text ? column.name.empty() && records.has_legacy_record()
                  : has_only_nulls || has_live_writer || !edges.has_edge(type).has_value();
      if (is_assumed && edges.has_edge(type) != false)
        assumed_records.merge(ImportRecords::format_assumed_records(key));
      // A column of nulls stores no value, so the edges cannot contradict its property's type.
      if (dropped == properties.end() && !is_dropped_in_origin && (is_text || has_only_nulls)) {
        continue;
      }
      // An import that hashed the column as its property's type also stored its values.
      std::optional<bool> has_value = false;
      if (find_property(properties, column.name) && !column.name.empty())
        has_value = edges.has_edge(type, column.name);
      if (has_value == true || edges.has_edge(type) == false) continue;
      if (dropped != properties.end()) {
        file.header->throw_at(
            0, key.column_index,
            fmt::format("version 0.3.0 may have hashed this column of --id-from as the dropped "
                        "property {} or as text, and another type would store its rows twice; "
                        "first repeat a command that it ran for this edge type, or pass --new-ids "
                        "if none of its rows will be imported again",
                        quote_text(dropped->former_name.name)));
      }
      if (is_dropped_in_origin) {
        file.header->throw_at(
            0, key.column_index,
            fmt::format("before this graph was exported, version 0.3.0 may have hashed this column "
                        "of --id-from as the dropped property {} or as text, and another type "
                        "would store its rows twice; add that property with its former type if it "
                        "existed at those imports, and in either case pass --new-ids once",
                        quote_text(name)));
      }
      if (!has_value.has_value()) continue;
      if (ambiguous_file == nullptr) {
        ambiguous_file = &file;
        ambiguous_key = &key;
      } else if (key.name_hash != ambiguous_key->name_hash) {
        other_names.insert(quote_text(column.name));
      }
    }
  }
  // This refusal is the last, because --new-ids also overrides the checks of the other columns.
  if (ambiguous_file == nullptr) return assumed_records;
  std::string message = fmt::format(
      "no edge has the property {} of this column of --id-from, so version 0.3.0 may have hashed "
      "it as nulls of that property or as text. If the property existed at its imports, pass "
      "--new-ids once; otherwise, first import these files without the property, by skipping it "
      "with --column",
      quote_text(ambiguous_file->header->get_columns()[ambiguous_key->column_index].name));
  if (!other_names.empty()) {
    message += fmt::format(
        ". In either case, also skip {} with --column if added after those imports, or the rows "
        "of 0.3.0 are stored twice",
        fmt::join(other_names, " and "));
  }
  ambiguous_file->header->throw_at(0, ambiguous_key->column_index, message);
}

void ValidatedImport::match_id_formats(const ImportStreams& streams, const ImportRecords& records) {
  CsvOptions options = reading_->options;
  std::set<std::string> ambiguous_owners;
  // The ids that these writers stored have no record.
  const bool has_unrecorded_run = records.get_unrecorded_run() && !has_run(streams, get_files());
  const bool has_live_writer = has_live_stream(streams);
  for (const FileSummary& file : get_files().summarize_files()) {
    for (std::size_t index = 0; index < file.id_columns.size(); ++index) {
      const IdColumn& column = file.id_columns[index];
      if ((column.formats & kExactIds) == 0) continue;
      const std::uint8_t formats = records.get_id_formats(column) & kChosenIdFormats;
      if (formats == kLegacyIds || (formats == 0 && legacy_fingerprint_)) {
        options.legacy_id_owners.insert(column.owner_hash);
      } else if (formats == 0 &&
                 (has_unrecorded_run ||
                  (has_live_writer && (column.formats & kTrimmedDecimalIds) != 0))) {
        ambiguous_owners.insert(quote_text(get_id_owner(file.header->get_source(), index)));
      }
    }
  }
  if (!ambiguous_owners.empty()) {
    throw_error(ErrorCode::kInvalidRequest,
                "Parquet decimals or timestamps make the ids of {}, and version 0.3.0 or a stream "
                "may have stored such ids in another spelling. Pass --legacy-ids if any of these "
                "has ids such as 12.50 or ids that 0.3.0 made of such values, and otherwise "
                "--exact-ids. The option applies to all of them, and the cluster keeps the choice",
                fmt::format("{}", fmt::join(ambiguous_owners, " and ")));
  }
  if (!options.legacy_id_owners.empty())
    reading_ = std::make_unique<Reading>(*this, reading_->schema, std::move(options));
}

}  // namespace epochgraph
