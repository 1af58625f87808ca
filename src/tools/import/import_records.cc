#include "tools/import/import_records.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <array>
#include <charconv>
#include <filesystem>

#include "base/text.h"
#include "tools/csv/csv_columns.h"
#include "tools/file_checksum.h"
#include "tools/import/content_checksums.h"
#include "tools/location.h"
#include "tools/parallel_tasks.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
// A stream's name has at most 512 bytes. The number is even, because `ids` holds pairs.
constexpr std::size_t kMaxHashesPerRecord = 24;

struct Record {
  std::uint64_t subject = 0;
  std::string kind;
  std::vector<std::uint64_t> fields;
};

std::uint64_t hash_text(std::string_view text, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

std::uint64_t parse_hexadecimal(std::string_view text) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, 16);
  return number;
}

// The first field of the name of a record or a run.
std::uint64_t parse_subject(std::string_view name) {
  return parse_hexadecimal(name.substr(name.find('-') + 1));
}

std::string format_record(const Record& record) {
  std::string name = fmt::format("import-{:016x}{}{}", record.subject, kRecordInfix, record.kind);
  for (const std::uint64_t field : record.fields) name += fmt::format("-{:x}", field);
  return name;
}

// The kind is empty for any other stream.
Record parse_record(const std::string& name) {
  const std::size_t infix_offset = name.find(kRecordInfix);
  if (infix_offset == std::string::npos || !is_import_stream(name)) return {};
  const std::vector<std::string> parts =
      absl::StrSplit(name.substr(infix_offset + kRecordInfix.size()), '-');
  Record record{parse_subject(name), parts[0]};
  for (const std::string& part : std::span(parts).subspan(1))
    record.fields.push_back(parse_hexadecimal(part));
  return record;
}

// Each record has the fields of `common`, and then some of `hashes`.
void add_hash_records(const Record& common, std::span<const std::uint64_t> hashes,
                      std::set<std::string>& names) {
  while (!hashes.empty()) {
    const auto part = hashes.first(std::min(hashes.size(), kMaxHashesPerRecord));
    Record record = common;
    record.fields.insert(record.fields.end(), part.begin(), part.end());
    names.insert(format_record(record));
    hashes = hashes.subspan(part.size());
  }
}

std::map<std::uint64_t, std::string> index_by_hash(const AcceptedSeqs& streams) {
  std::map<std::uint64_t, std::string> names;
  for (const auto& [name, seq] : streams) names.emplace(hash_text(name), name);
  return names;
}

bool is_sum_of_a_run(const Record& record, const std::map<std::uint64_t, std::string>& streams) {
  return record.kind == "sum" && record.fields.size() > 2 &&
         (record.fields[1] == 0 || streams.contains(record.fields[1]));
}

bool lacks_records(const std::string& name, const ImportStreams& streams) {
  if (!may_be_legacy_import(name)) return parse_record(name).kind == "legacy";
  return !is_import_stream(name) ||
         streams.get_accepted_seq(format_record({parse_subject(name), "complete"})) == 0;
}

std::string format_dropped_record(std::string_view edge_type, std::string_view property_name) {
  return format_record({hash_text(normalize_name(property_name), hash_text(edge_type)), "dropped"});
}

std::string format_partitions(const ImportSource& source) {
  const std::filesystem::path path =
      is_s3_location(source.path) ? std::filesystem::path(source.path)
                                  : std::filesystem::absolute(source.path).lexically_normal();
  std::string partitions;
  for (const std::filesystem::path& part : path.parent_path()) {
    if (part.string().find('=') != std::string::npos) partitions += '/' + part.string();
  }
  return partitions;
}

// Of the COLUMN=VALUE directories of the summed files. 0 if they have none.
std::uint64_t hash_partitions(const std::vector<RecordedFile>& files) {
  std::uint64_t hash = 0;
  for (const RecordedFile& file : files) {
    const std::string partitions = format_partitions(file.summary.header->get_source());
    if (!file.sum_hashes.empty() && !partitions.empty()) hash = hash_text(partitions, hash);
  }
  return hash;
}

// Whether the file has a column that its events do not depend on.
bool has_unused_column(const FileSummary& file) {
  const std::span<const CsvColumn> columns = file.header->get_stored_columns();
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].is_skipped && !columns[index].has_source_name &&
        std::ranges::count(file.key_columns, index, &KeyColumn::column_index) == 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

// Equal bytes in two partitions are different rows, whichever directory a command names.
// So are those that take their ids or endpoints from other columns.
std::string format_target(const FileSummary& file) {
  const ImportSource& source = file.header->get_source();
  std::string target = fmt::format("{}:{}:{}", source.name, source.from_label, source.to_label);
  for (const IdColumn& column : file.id_columns) {
    const std::size_t index = column.column_index.value_or(0);
    target += ':' + (index < file.header->get_stored_columns().size()
                         ? std::to_string(index)
                         : file.header->get_columns()[index].header);
  }
  return target + format_partitions(source);
}

void compute_file_hashes(std::vector<RecordedFile>& files,
                         const std::set<std::uint64_t>& prefix_sizes, std::size_t thread_count) {
  std::atomic<std::size_t> next_index = 0;
  run_parallel_steps(thread_count, [&](std::size_t /*thread_index*/) {
    const std::size_t index = next_index++;
    if (index >= files.size()) return false;
    RecordedFile& file = files[index];
    const FileSummary& summary = file.summary;
    if (!summary.header->has_derived_ids() && summary.summed_properties.empty()) return true;
    const std::string target = format_target(summary);
    const ContentChecksums contents =
        compute_content_checksums(summary.header->get_source().path, prefix_sizes);
    file.hash = hash_text(target, contents.checksum);
    file.byte_count = contents.byte_count;
    file.sum_hashes.clear();
    file.prefix_sum_hashes.clear();
    for (const std::string& name : summary.summed_properties) {
      file.sum_hashes.push_back(hash_text(name, file.hash));
      for (const std::uint64_t checksum : contents.prefix_checksums)
        file.prefix_sum_hashes.push_back(hash_text(name, hash_text(target, checksum)));
    }
    return true;
  });
}

std::vector<RecordedFile> ImportRecords::identify_files(const ImportFiles& files) const {
  std::vector<RecordedFile> result;
  for (FileSummary& summary : files.summarize_files()) result.push_back({std::move(summary)});
  compute_file_hashes(result, summed_file_sizes_, files.get_thread_count());
  return result;
}

std::set<std::string> select_exported_records(const std::vector<std::string>& stream_names) {
  AcceptedSeqs seqs;
  for (const std::string& name : stream_names) seqs[name] = 1;
  const std::map<std::uint64_t, std::string> names = index_by_hash(seqs);
  const ImportStreams streams(std::move(seqs));
  std::set<std::string> records;
  for (const std::string& name : stream_names) {
    Record record = parse_record(name);
    if (record.kind == "key" || record.kind == "ids" || record.kind == "format" ||
        record.kind == "size" || record.kind == "dropped" || record.kind == "assumed")
      records.insert(name);
    if (lacks_records(name, streams)) records.insert(format_record({0, "legacy"}));
    if (is_sum_of_a_run(record, names)) {
      record.fields[1] = 0;
      records.insert(format_record(record));
    }
  }
  return records;
}

std::set<std::string> format_dropped_records(const Schema& schema,
                                             const std::vector<std::string>& stream_names) {
  AcceptedSeqs seqs;
  for (const std::string& name : stream_names) seqs[name] = 1;
  const ImportStreams streams(std::move(seqs));
  std::set<std::string> records;
  if (!ImportRecords(streams, false).has_unrecorded_run_before_drop(schema)) return records;
  for (const EdgeTypeDefinition& type : schema.edge_types) {
    for (const PropertyDefinition& property : type.properties) {
      if (!type.is_dropped && property.is_dropped && property.type != ScalarType::kString)
        records.insert(format_dropped_record(type.name, property.former_name.name));
    }
  }
  return records;
}

ImportRecords::ImportRecords(const ImportStreams& streams, bool has_new_ids)
    : streams_(streams), has_new_ids_(has_new_ids) {
  const std::map<std::uint64_t, std::string> names = index_by_hash(streams.get_accepted_seqs());
  for (const auto& [name, seq] : streams.get_accepted_seqs()) add_record(name, names);
}

void ImportRecords::add_record(const std::string& name,
                               const std::map<std::uint64_t, std::string>& streams) {
  const Record record = parse_record(name);
  const auto& [subject, kind, fields] = record;
  if (lacks_records(name, streams_)) unrecorded_run_ = name;
  if (kind == "key" && fields.size() == 4 && fields[1] > 0 &&
      fields[1] <= static_cast<std::uint64_t>(ScalarType::kTimestamp)) {
    KeyRecord& key = keys_[subject];
    if (fields[0] > key.generation) key = {fields[0]};
    if (fields[0] < key.generation) return;
    key.types.insert(static_cast<ScalarType>(fields[1]));
    key.spellings.add_spellings(
        {static_cast<std::uint8_t>(fields[2]), static_cast<std::uint8_t>(fields[3])});
  } else if (kind == "ids") {
    id_generation_ = std::max(id_generation_, subject);
    for (std::size_t index = 0; index + 1 < fields.size(); index += 2) {
      IdRecord& ids = ids_[fields[index]];
      if (subject > ids.generation) ids = {subject};
      if (subject == ids.generation) ids.checksums.insert(fields[index + 1]);
    }
  } else if (kind == "format" && fields.size() == 2) {
    FormatRecord& format = formats_[subject];
    if (fields[0] > format.generation) format = {fields[0]};
    if (fields[0] == format.generation) format.formats |= fields[1];
  } else if (kind == "partitions" && fields.size() == 1) {
    partition_hashes_[subject].insert(fields[0]);
  } else if (kind == "size") {
    summed_file_sizes_.insert(fields.begin(), fields.end());
  } else if (is_sum_of_a_run(record, streams)) {
    for (const std::uint64_t hash : std::span(fields).subspan(2))
      sums_.emplace(hash, SumRecord{fields[1] == 0 ? name : streams.at(fields[1]), fields[0]});
  }
}

bool ImportRecords::has_unrecorded_run_before_drop(const Schema& schema) const {
  return std::ranges::any_of(streams_.get_accepted_seqs(), [&](const auto& entry) {
    return lacks_records(entry.first, streams_) &&
           !has_change_count(entry.first, schema.destructive_change_count);
  });
}

bool ImportRecords::has_dropped_record(std::string_view edge_type,
                                       std::string_view property_name) const {
  return streams_.get_accepted_seq(format_dropped_record(edge_type, property_name)) > 0;
}

bool ImportRecords::has_legacy_record() const {
  return streams_.get_accepted_seq(format_record({0, "legacy"})) > 0;
}

std::set<std::string> ImportRecords::format_assumed_records(const KeyColumn& column) {
  return {format_record({column.name_hash, "assumed"}),
          format_record({column.property_hash, "assumed"})};
}

bool ImportRecords::has_assumed_record(const KeyColumn& column) const {
  return std::ranges::any_of(
      std::array{column.name_hash, column.property_hash}, [&](std::uint64_t hash) {
        return streams_.get_accepted_seq(format_record({hash, "assumed"})) > 0;
      });
}

std::uint8_t ImportRecords::get_id_formats(const IdColumn& column) const {
  const auto stored = formats_.find(column.owner_hash);
  return stored != formats_.end() ? stored->second.formats : 0;
}

const ImportRecords::KeyRecord* ImportRecords::find_key_record(const KeyColumn& column) const {
  for (const std::uint64_t hash : {column.name_hash, column.property_hash}) {
    if (const auto key = keys_.find(hash); key != keys_.end()) return &key->second;
  }
  return nullptr;
}

bool ImportRecords::lacks_key_record(const std::vector<FileSummary>& files) const {
  const auto is_recorded = [&](const KeyColumn& key) { return has_key_record(key); };
  return !has_new_ids_ && std::ranges::any_of(files, [&](const FileSummary& file) {
    return !std::ranges::all_of(file.key_columns, is_recorded);
  });
}

std::map<std::uint64_t, ScalarType> ImportRecords::resolve_key_types(
    const std::vector<FileSummary>& files) const {
  std::map<std::uint64_t, ScalarType> types;
  for (const FileSummary& file : files) {
    for (const KeyColumn& column : file.key_columns) {
      const KeyRecord* key = find_key_record(column);
      if (key != nullptr && !key->types.contains(column.type))
        types[column.name_hash] = *key->types.begin();
    }
  }
  return types;
}

std::set<std::string> ImportRecords::check_id_formats(const std::vector<RecordedFile>& files,
                                                      bool accepts_conflicts) const {
  constexpr std::uint8_t kDecimalFormats = kTrimmedDecimalIds | kPaddedDecimalIds;
  std::map<std::uint64_t, FormatRecord> records = formats_;
  for (const RecordedFile& file : files) {
    for (const auto& [owner_hash, column_index, formats] : file.summary.id_columns) {
      if (formats == 0) continue;
      FormatRecord& record = records[owner_hash];
      const auto adds_conflict = [&, added = formats](std::uint8_t pair) {
        return (record.formats & pair) != pair && ((record.formats | added) & pair) == pair;
      };
      if (adds_conflict(kChosenIdFormats)) {
        if (!accepts_conflicts) {
          file.summary.header->throw_at(
              0, column_index,
              "earlier imports made other ids of such decimals or timestamps; omit --legacy-ids "
              "and --exact-ids to match them, or delete their rows and pass --new-ids");
        }
        if (!has_new_ids_) continue;  // A repeated run does not replace the choice.
        record = {record.generation + 1};
      }
      if (adds_conflict(kDecimalFormats) && !accepts_conflicts) {
        file.summary.header->throw_at(
            0, column_index,
            "of this file and an earlier one, one has text ids such as 12.50, and the other "
            "Parquet decimals, whose ids are spelled 12.5; pass --legacy-ids with their first "
            "import to keep their scale, spell the texts alike, or pass --new-ids if no id is in "
            "both");
      }
      record.formats |= formats;
    }
  }
  std::set<std::string> names;
  for (const auto& [owner_hash, record] : records)
    names.insert(format_record({owner_hash, "format", {record.generation, record.formats}}));
  return names;
}

std::set<std::string> ImportRecords::check_key_columns(const std::vector<RecordedFile>& files,
                                                       bool accepts_conflicts) const {
  std::map<std::uint64_t, KeyRecord> keys;
  std::set<std::string> names;
  for (const RecordedFile& file : files) {
    for (const KeyColumn& column : file.summary.key_columns) {
      if (has_assumed_record(column)) names.merge(format_assumed_records(column));
      const KeyRecord* stored = find_key_record(column);
      KeyRecord initial = stored != nullptr ? *stored : KeyRecord();
      if (has_new_ids_) initial = {initial.generation + 1};
      KeyRecord& key = keys.emplace(column.name_hash, initial).first->second;
      const std::uint8_t accepted_conflicts = key.spellings.get_conflicts();
      // The repeat of a run of 0.3.0 keeps its type, which must not apply to other files.
      if (stored == nullptr || has_new_ids_) key.types.insert(column.type);
      key.spellings.add_spellings(column.spellings);
      const std::uint8_t conflicts = key.spellings.get_conflicts() & ~accepted_conflicts;
      // A later file may have the property's name as its header.
      if (column.property_hash != column.name_hash && !keys_.contains(column.property_hash))
        keys.emplace(column.property_hash, key);
      if (conflicts == 0 || accepts_conflicts) continue;
      file.summary.header->throw_at(
          0, column.column_index,
          fmt::format("this column of --id-from is hashed as text. Of this file and an earlier "
                      "one, one has Parquet {}, and the other has another spelling, so a row of "
                      "both would be two edges; spell them alike, or pass --new-ids if no row is "
                      "in both",
                      describe_spelling(conflicts)));
    }
  }
  for (const auto& [name_hash, key] : keys) {
    for (const ScalarType type : key.types) {
      names.insert(
          format_record({name_hash,
                         "key",
                         {key.generation, static_cast<std::uint64_t>(type),
                          key.spellings.typed_spellings, key.spellings.contradicted_spellings}}));
    }
  }
  return names;
}

std::set<std::string> ImportRecords::check_ids(const std::vector<RecordedFile>& files,
                                               bool is_repeated) const {
  std::vector<std::uint64_t> hashes;
  for (const RecordedFile& file : files) {
    const FileSummary& summary = file.summary;
    const auto stored = ids_.find(file.hash);
    if (!summary.header->has_derived_ids() ||
        (stored != ids_.end() && stored->second.checksums.contains(summary.id_checksum))) {
      continue;
    }
    if (stored != ids_.end() && !has_new_ids_) {
      summary.header->throw_at(
          0, std::nullopt,
          "an earlier import of this file gave its rows other ids, so they would be stored twice: "
          "the columns of --id-from, or an option such as --timezone or --null that changes their "
          "values, differ; pass the earlier options, or delete those edges and pass --new-ids");
    }
    hashes.insert(hashes.end(), {file.hash, summary.id_checksum});
  }
  std::set<std::string> names = check_key_columns(files, has_new_ids_ || is_repeated);
  names.merge(check_id_formats(files, has_new_ids_ || is_repeated));
  add_hash_records({id_generation_ + (has_new_ids_ ? 1 : 0), "ids"}, hashes, names);
  return names;
}

std::string ImportRecords::format_completion_record(const ImportIdentity& import) {
  return format_record({parse_hexadecimal(import.fingerprint), "complete"});
}

std::vector<ImportRecords::SumRecord> ImportRecords::list_loads(
    const std::vector<RecordedFile>& files) const {
  std::vector<SumRecord> loads;
  for (const RecordedFile& file : files) {
    for (const auto* sum_hashes : {&file.sum_hashes, &file.prefix_sum_hashes}) {
      for (const std::uint64_t sum_hash : *sum_hashes) {
        for (auto [entry, end] = sums_.equal_range(sum_hash); entry != end; ++entry)
          loads.push_back({entry->second.stream, entry->second.number, &file.summary});
      }
    }
  }
  // A -v2 run may have loaded one of the files, or the first ones. Its records may be those of a
  // repeat with other bytes, such as another delimiter. So may a run from before the property had
  // the rule `sum`.
  const FileSummary* summed_file = nullptr;
  const auto add_runs = [&](const std::string& fingerprint) {
    std::uint64_t number = 0;
    for (const std::string& stream : streams_.list_run_streams(fingerprint)) {
      ++number;
      if (!is_summed_run(stream)) loads.push_back({stream, number, summed_file});
    }
  };
  for (const RecordedFile& file : files) {
    if (!file.sum_hashes.empty()) {
      summed_file = &file.summary;
      add_runs(file.summary.fingerprint);
    }
    if (summed_file != nullptr) add_runs(file.summary.prefix_fingerprint);
  }
  return loads;
}

ImportRecords::RunsByFiles ImportRecords::classify_runs(
    const ImportIdentity& import, const std::vector<RecordedFile>& files) const {
  RunsByFiles result{streams_.get_accepted_seqs()};
  const std::vector<std::string> runs = streams_.list_run_streams(import.fingerprint);
  std::map<std::string, std::uint64_t> numbers;  // Of each run's load, if it is recorded.
  for (const std::string& stream : runs) numbers[stream] = 1;
  // The runs that are not is_summed_run share one entry, because only their last gets records.
  std::map<std::string, std::set<std::uint64_t>> loaded_hashes;
  const auto get_key = [](const std::string& run) { return is_summed_run(run) ? run : ""; };
  const std::uint64_t partitions_hash = hash_partitions(files);
  std::map<std::string, std::set<std::uint64_t>> loaded_partitions;
  for (const auto& [hash, load] : sums_) {
    const auto number = numbers.find(load.stream);
    if (number == numbers.end()) continue;
    number->second = load.number;
    loaded_hashes[get_key(load.stream)].insert(hash);
    if (const auto entry = partition_hashes_.find(hash_text(load.stream));
        entry != partition_hashes_.end())
      loaded_partitions[get_key(load.stream)] = entry->second;
  }
  for (const std::string& stream : runs) {
    const auto loaded = loaded_hashes.find(get_key(stream));
    if (loaded == loaded_hashes.end() || lacks_records(stream, streams_)) continue;
    const std::set<std::uint64_t>& partitions = loaded_partitions[get_key(stream)];
    const bool has_same_partitions =
        partitions.empty() ? partitions_hash == 0 : partitions.contains(partitions_hash);
    // A file without an unused column has no value that the run lacks, so it is a repeat.
    const auto other_file = std::ranges::find_if(files, [&](const RecordedFile& file) {
      return !std::ranges::all_of(file.sum_hashes, [&](std::uint64_t hash) {
        return loaded->second.contains(hash);
      }) && (!has_same_partitions || has_unused_column(file.summary));
    });
    if (other_file == files.end()) continue;
    result.own_streams.erase(stream);
    result.ambiguous_loads.push_back({stream, numbers.at(stream), &other_file->summary});
  }
  return result;
}

ImportRecords::Load ImportRecords::choose_load(const ImportIdentity& import,
                                               const std::vector<RecordedFile>& files,
                                               std::optional<std::size_t> requested_run) const {
  if (!import.summed_property) {
    const ImportStreams::Choice choice = streams_.choose_run(import, requested_run);
    return {choice.stream, choice.run, choice.run + 1};
  }
  const RunsByFiles runs = classify_runs(import, files);
  const ImportStreams streams(runs.own_streams);
  const std::vector<std::string> own_streams = streams.list_run_streams(import.fingerprint);
  std::vector<SumRecord> loads = list_loads(files);
  loads.insert(loads.end(), runs.ambiguous_loads.begin(), runs.ambiguous_loads.end());
  const auto other_load = std::ranges::find_if(loads, [&](const SumRecord& load) {
    return std::ranges::count(own_streams, load.stream) == 0;
  });
  if (other_load == loads.end()) {
    if (own_streams.empty() && !requested_run && unrecorded_run_) {
      throw_error(kInvalid,
                  "the files add to the sum {}, and the stream {} does not record whether it has "
                  "loaded any of them; pass --run 1 if it has not",
                  quote_text(*import.summed_property), quote_text(*unrecorded_run_));
    }
    const ImportStreams::Choice choice = streams.choose_run(import, requested_run);
    return {choice.stream, choice.run, choice.run + 1};
  }
  const std::uint64_t next_number = std::ranges::max(loads, {}, &SumRecord::number).number + 1;
  if (requested_run == next_number) {
    streams.choose_run(import, own_streams.size() + 1);  // Fails if their last run is incomplete.
    return {streams_.format_next_run_stream(import), next_number, next_number + 1};
  }
  if (!requested_run && !own_streams.empty()) {
    const ImportStreams::Choice choice = streams.choose_run(import, std::nullopt);
    const auto load = std::ranges::find(loads, choice.stream, &SumRecord::stream);
    return {choice.stream, load != loads.end() ? load->number : choice.run, next_number};
  }
  for (const SumRecord& load : loads) {
    if (requested_run == load.number && std::ranges::count(own_streams, load.stream) > 0)
      return {load.stream, load.number, next_number};
  }
  if (std::ranges::count(runs.ambiguous_loads, other_load->stream, &SumRecord::stream) > 0) {
    // The number of a complete run is refused, because --run 1 also states that files are new.
    std::string remedy = "they are loaded, so leave them out";
    for (const SumRecord& load : runs.ambiguous_loads) {
      if (is_shard_record(load.stream) ||
          streams_.get_accepted_seq(load.stream) >= import.row_count)
        continue;
      if (requested_run == load.number) return {load.stream, load.number, next_number};
      remedy = fmt::format("pass --run {} to complete their interrupted import", load.number);
    }
    other_load->file->header->throw_at(
        0, std::nullopt,
        fmt::format("an import (stream {}) has added equal rows to the sum {} from a file with "
                    "other bytes or in another directory. If these are the same rows, {}; if they "
                    "are new rows, pass --run {}",
                    quote_text(other_load->stream),
                    quote_text(other_load->file->summed_properties.front()), remedy, next_number));
  }
  other_load->file->header->throw_at(
      0, std::nullopt,
      fmt::format("an import with other files or options (stream {}) has added this file or its "
                  "first rows to the "
                  "sum {}; leave out those rows or that column, or pass --run {} to add all files "
                  "again. If that import was interrupted, repeat its command",
                  quote_text(other_load->stream),
                  quote_text(other_load->file->summed_properties.front()), next_number));
}

std::set<std::string> ImportRecords::format_sum_records(const ImportIdentity& import,
                                                        const std::vector<RecordedFile>& files,
                                                        const Load& load) {
  std::vector<std::uint64_t> hashes;
  std::vector<std::uint64_t> sizes;
  for (const RecordedFile& file : files) {
    hashes.insert(hashes.end(), file.sum_hashes.begin(), file.sum_hashes.end());
    if (!file.sum_hashes.empty()) sizes.push_back(file.byte_count);
  }
  std::set<std::string> names;
  add_hash_records({parse_hexadecimal(import.fingerprint), "size"}, sizes, names);
  add_hash_records(
      {parse_hexadecimal(import.fingerprint), "sum", {load.number, hash_text(load.stream)}}, hashes,
      names);
  if (const std::uint64_t partitions_hash = hash_partitions(files); partitions_hash != 0)
    names.insert(format_record({hash_text(load.stream), "partitions", {partitions_hash}}));
  return names;
}

}  // namespace epochgraph
