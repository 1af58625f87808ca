#include "tools/import/import_streams.h"

#include <algorithm>
#include <charconv>

#include "base/text.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr std::string_view kStreamPrefix = "import-";
constexpr std::size_t kFingerprintSize = 16;
constexpr std::string_view kStreamSuffix = "-v3";
constexpr std::string_view kLegacyStreamSuffix = "-v2";
constexpr std::string_view kShardedLoadInfix = "-shards-run1";
constexpr std::string_view kShardInfix = "-shard";
constexpr std::string_view kSumSuffix = "-sum";
// `backup recover` adds such a stream in place of those whose names are lost.
constexpr std::string_view kRecoveredStreamPrefix = "recovered-epoch-";

// Returns the text after the run's number, or nullopt if `name` is not that of an import's events.
// Version 0.1.0 wrote import-FINGERPRINT-N, 0.2.0 import-FINGERPRINT-runN, and 0.2.1
// import-FINGERPRINT-runN-IDS.
std::optional<std::string> find_import_suffix(std::string_view name) {
  if (!name.starts_with(kStreamPrefix)) return std::nullopt;
  name.remove_prefix(kStreamPrefix.size());
  if (name.find_first_not_of("0123456789abcdef") != kFingerprintSize ||
      name[kFingerprintSize] != '-') {
    return std::nullopt;
  }
  name.remove_prefix(kFingerprintSize + 1);
  if (name.starts_with("run")) name.remove_prefix(3);
  const std::size_t digit_count = std::min(name.find_first_not_of("0123456789"), name.size());
  if (digit_count == 0 || (digit_count < name.size() && name[digit_count] != '-'))
    return std::nullopt;
  return std::string(name.substr(digit_count));
}

// Versions 0.2.0 and 0.2.1 recorded row numbers in the names of these streams.
bool is_row_number_stream(const std::string& name) {
  return name.starts_with("import-rows-v1-") || name.starts_with("import-rows-file-v1-") ||
         name.starts_with("import-rows-period-v1-");
}

bool is_record_stream(const std::string& name) {
  return is_row_number_stream(name) ||
         (find_import_suffix(name) &&
          name.find(kRecordInfix) == kStreamPrefix.size() + kFingerprintSize);
}

bool has_known_suffix(std::string_view suffix) {
  return suffix.starts_with(kStreamSuffix) || suffix.starts_with(kLegacyStreamSuffix);
}

bool is_sharded_load_stream(std::string_view name) {
  const std::size_t count_end = name.find_first_not_of("0123456789", kStreamPrefix.size());
  if (!name.starts_with(kStreamPrefix) || count_end == std::string_view::npos) return false;
  name.remove_prefix(count_end);
  return name.substr(0, name.find("-c")) == kShardedLoadInfix;
}

bool is_import_of_earlier_release(const std::string& name) {
  const std::optional<std::string> suffix = find_import_suffix(name);
  return suffix ? !has_known_suffix(*suffix) : is_row_number_stream(name);
}

std::string format_change_suffix(std::uint64_t change_count) {
  return change_count == 0 ? "" : fmt::format("-c{}", change_count);
}

}  // namespace

std::string ImportIdentity::format_run_stream(std::uint64_t number) const {
  return fmt::format("{}{}-run{}{}{}{}", kStreamPrefix, fingerprint, number, kStreamSuffix,
                     format_change_suffix(destructive_change_count),
                     summed_property ? kSumSuffix : "");
}

std::string ImportIdentity::format_bulk_load_stream() const {
  return fmt::format("{}{}-run1{}{}", kStreamPrefix, fingerprint, kLegacyStreamSuffix,
                     format_change_suffix(destructive_change_count));
}

std::string ImportIdentity::format_sharded_load_stream(std::uint32_t shard_count) const {
  return fmt::format("{}{}{}{}", kStreamPrefix, shard_count, kShardedLoadInfix,
                     format_change_suffix(destructive_change_count));
}

std::string ImportIdentity::format_shard_record(std::uint32_t shard_index) const {
  return fmt::format("{}{}{}", format_bulk_load_stream(), kShardInfix, shard_index);
}

bool is_shard_record(const std::string& name) {
  const std::string suffix = find_import_suffix(name).value_or("");
  return has_known_suffix(suffix) && suffix.find(kShardInfix) != std::string::npos;
}

bool is_import_stream(const std::string& name) {
  return find_import_suffix(name) || is_record_stream(name) || is_sharded_load_stream(name);
}

bool may_be_legacy_import(const std::string& name) {
  return find_import_suffix(name).value_or("").starts_with(kLegacyStreamSuffix) ||
         name.starts_with(kRecoveredStreamPrefix);
}

bool is_summed_run(const std::string& name) {
  return find_import_suffix(name).value_or("").ends_with(kSumSuffix);
}

bool has_change_count(const std::string& name, std::uint64_t destructive_change_count) {
  const std::string suffix = find_import_suffix(name).value_or("");
  return has_known_suffix(suffix) &&
         suffix.substr(0, std::min(suffix.find(kShardInfix), suffix.find(kSumSuffix)))
                 .substr(kStreamSuffix.size()) == format_change_suffix(destructive_change_count);
}

ImportStreams fetch_import_streams(ApiClient& client, Duration retry_duration) {
  AcceptedSeqs accepted_seqs;
  bool has_suppressions = false;
  std::string last_name;
  for (bool has_more = true; has_more;) {
    const Result<std::string> reply = client.send_with_retries(
        {"GET", "/v1/streams?after=" + encode_percent_escapes(last_name)}, retry_duration);
    if (!reply && reply.get_error().message.starts_with("NOT_FOUND")) {
      throw_error(reply.get_error().code, "{}; import needs a gateway of version 0.2.1 or later",
                  reply.get_error().message);
    }
    const JsonDocument page(get_or_throw(reply));
    for (const JsonElement stream : get_array(page["streams"])) {
      last_name = get_text(stream["name"]);
      const std::uint64_t accepted_seq = stream["accepted_seq"].get_uint64();
      if (accepted_seq > 0) accepted_seqs[last_name] = accepted_seq;
    }
    has_more = page["has_more"].get_bool();
    has_suppressions = has_suppressions || !page["has_suppressions"].error();
  }
  return ImportStreams(std::move(accepted_seqs), has_suppressions);
}

void ImportStreams::refuse_live_streams() const {
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    if (is_import_stream(name)) continue;
    throw_error(ErrorCode::kInvalidRequest,
                "the graph is fed by the live stream {} (at seq {}), and the files could "
                "overwrite its newer values; pass --force to import anyway",
                quote_text(name), accepted_seq);
  }
}

void ImportStreams::refuse_earlier_releases() const {
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    const bool is_earlier_import = is_import_of_earlier_release(name);
    if (!is_earlier_import && !name.starts_with(kRecoveredStreamPrefix)) continue;
    throw_error(ErrorCode::kInvalidRequest,
                "version 0.2.1 or earlier {} imported into this graph (stream {}), and --id-from "
                "would store the rows that it numbered a second time; delete the edges of any such "
                "rows of these files, then pass --new-rows",
                is_earlier_import ? "has" : "may have", quote_text(name));
  }
}

void ImportStreams::refuse_writes_after_shards() const {
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    if (is_sharded_load_stream(name) || is_shard_record(name) || is_record_stream(name)) continue;
    throw_error(ErrorCode::kInvalidRequest,
                "the sharded import is complete, and the stream {} has written since, so "
                "--shard-count loads nothing; omit it to import through the log",
                quote_text(name));
  }
}

std::vector<ImportStreams::Run> ImportStreams::list_runs(const ImportIdentity& import) const {
  const std::string prefix = fmt::format("{}{}-run", kStreamPrefix, import.fingerprint);
  std::vector<Run> runs;
  for (auto entry = accepted_seqs_.lower_bound(prefix);
       entry != accepted_seqs_.end() && entry->first.starts_with(prefix); ++entry) {
    const auto& [name, accepted_seq] = *entry;
    if (is_import_of_earlier_release(name)) continue;
    Run& run = runs.emplace_back(Run{.stream = name});
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), run.number);
    run.is_complete = is_shard_record(name) || accepted_seq >= import.row_count;
    run.has_current_schema = has_change_count(name, import.destructive_change_count);
  }
  std::ranges::stable_sort(runs, {}, &Run::number);
  return runs;
}

std::vector<std::string> ImportStreams::list_run_streams(const std::string& fingerprint) const {
  std::vector<std::string> streams;
  for (const Run& run : list_runs({fingerprint})) streams.push_back(run.stream);
  return streams;
}

std::optional<std::string> ImportStreams::find_unidentified_import() const {
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    if (is_import_of_earlier_release(name) || name.starts_with(kRecoveredStreamPrefix)) return name;
  }
  return std::nullopt;
}

std::size_t ImportStreams::choose_summed_run(const ImportIdentity& import,
                                             const std::vector<Run>& runs) const {
  const std::string property = quote_text(import.summed_property.value());
  if (!runs.empty() && !runs.back().has_current_schema) {
    throw_error(ErrorCode::kInvalidRequest,
                "the files add to the sum {0}, and a drop or a ttl change may have deleted rows of "
                "their run {1}; pass --run {2} to add all rows again, or --run {1} to load only "
                "those that it has not sent",
                property, runs.size(), runs.size() + 1);
  }
  if (!runs.empty() && runs.back().is_complete) return runs.size();
  const std::size_t run = std::max<std::size_t>(runs.size(), 1);
  if (const std::optional<std::string> name = find_unidentified_import()) {
    throw_error(ErrorCode::kInvalidRequest,
                "the files add to the sum {}, and the stream {} does not record whether it has "
                "loaded them; pass --run {} if it has not",
                property, quote_text(*name), run);
  }
  return run;
}

ImportStreams::Choice ImportStreams::choose_run(const ImportIdentity& import,
                                                std::optional<std::size_t> requested_run) const {
  const std::vector<Run> runs = list_runs(import);
  if (!requested_run && import.summed_property) requested_run = choose_summed_run(import, runs);
  if (requested_run) {
    const bool is_interrupted =
        !runs.empty() && !runs.back().is_complete && runs.back().has_current_schema;
    if (const std::size_t max_run = runs.size() + (is_interrupted ? 0 : 1);
        *requested_run > max_run) {
      throw_error(ErrorCode::kInvalidRequest,
                  "--run is {}, but run {} of these files is not complete", *requested_run,
                  max_run);
    }
    if (*requested_run <= runs.size()) return {runs[*requested_run - 1].stream, *requested_run};
    return {format_next_run_stream(import), *requested_run};
  }
  // Positions only increase, so their sum is unchanged exactly if no stream has written. Unlike
  // times and epochs, they are the same on every gateway and after a restore.
  std::uint64_t event_count = 0;
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    if (!is_record_stream(name)) event_count += accepted_seq;
  }
  for (const Run& run : runs) {
    if (run.has_current_schema && !is_shard_record(run.stream) &&
        !(run.is_complete && has_suppressions_) &&
        run.number == event_count - get_accepted_seq(run.stream) + 1)
      return {run.stream, runs.size()};
  }
  return {import.format_run_stream(event_count + 1), runs.size() + 1};
}

// The name does not depend on other streams, so concurrent commands agree on it.
std::string ImportStreams::format_next_run_stream(const ImportIdentity& import) const {
  const std::vector<Run> runs = list_runs(import);
  return import.format_run_stream(runs.empty() ? 1 : runs.back().number + 1);
}

std::uint64_t ImportStreams::get_accepted_seq(const std::string& stream) const {
  const auto entry = accepted_seqs_.find(stream);
  return entry == accepted_seqs_.end() ? 0 : entry->second;
}

}  // namespace epochgraph
