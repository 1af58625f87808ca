#include "tools/import/validated_import.h"

#include <algorithm>

namespace epochgraph {

ValidatedImport::Reading::Reading(const ValidatedImport& import, CsvOptions csv_options)
    : options(std::move(csv_options)),
      files(import.sources_, import.schema_, options, import.thread_count_) {
  files.validate_rows();
}

ValidatedImport::ValidatedImport(std::vector<ImportSource> sources, const Schema& schema,
                                 CsvOptions options, std::size_t thread_count)
    : sources_(std::move(sources)),
      schema_(schema),
      thread_count_(thread_count),
      reading_(std::make_unique<Reading>(*this, std::move(options))) {}

ImportIdentity ValidatedImport::get_identity() const {
  const ImportFiles& files = get_files();
  return {files.compute_fingerprint(), files.get_row_count(), schema_.destructive_change_count,
          files.find_summed_property(),
          std::ranges::any_of(files.summarize_files(), &FileSummary::has_changed_value)};
}

void ValidatedImport::match_earlier_ids(const ImportStreams& streams, const ImportRecords& records,
                                        bool has_new_rows) {
  CsvOptions options = reading_->options;
  options.key_types = records.resolve_key_types(get_files().summarize_files());
  if (!options.key_types.empty()) {
    const Status status =
        catch_error([&] { reading_ = std::make_unique<Reading>(*this, std::move(options)); });
    if (!status) {
      throw_error(status.get_error().code,
                  "{}\nA column of --id-from is read with the type that it had in earlier imports. "
                  "Pass --new-ids if the graph has none of these rows.",
                  status.get_error().message);
    }
  }
  if (records.may_have_legacy_ids()) match_legacy_ids(streams, has_new_rows);
}

void ValidatedImport::match_legacy_ids(const ImportStreams& streams, bool has_new_rows) {
  const auto has_run = [&](const ImportFiles& files) {
    return !streams.list_run_streams(files.compute_fingerprint()).empty();
  };
  const std::vector<FileSummary> files = get_files().summarize_files();
  const auto file = std::ranges::find_if(
      files, [](const FileSummary& summary) { return summary.changed_id_column.has_value(); });
  if (file == files.end() || has_run(get_files())) return;
  CsvOptions options = reading_->options;
  options.has_legacy_ids = true;
  // Release 0.3.0 has not loaded files that are invalid under its rules.
  std::unique_ptr<Reading> legacy;
  const Status status =
      catch_error([&] { legacy = std::make_unique<Reading>(*this, std::move(options)); });
  if (!status && status.get_error().code != ErrorCode::kInvalidRequest) get_or_throw(status);
  if (legacy && has_run(legacy->files)) {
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
