#include "tools/import/import_streams.h"

#include "base/text.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr std::string_view kStreamPrefix = "import-";
constexpr std::size_t kFingerprintSize = 16;
constexpr std::string_view kStreamSuffix = "-v2";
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
bool is_record_stream(const std::string& name) {
  return name.starts_with("import-rows-v1-") || name.starts_with("import-rows-file-v1-") ||
         name.starts_with("import-rows-period-v1-");
}

}  // namespace

bool is_import_stream(const std::string& name) {
  return find_import_suffix(name) || is_record_stream(name);
}

ImportStreams::ImportStreams(ApiClient& client, Duration retry_duration)
    : client_(client), retry_duration_(retry_duration) {
  fetch_streams();
}

void ImportStreams::fetch_streams() {
  std::string last_name;
  for (bool has_more = true; has_more;) {
    const Result<std::string> reply = client_.send_with_retries(
        {"GET", "/v1/streams?after=" + encode_percent_escapes(last_name)}, retry_duration_);
    if (!reply && reply.get_error().message.starts_with("NOT_FOUND")) {
      throw_error(reply.get_error().code, "{}; import needs a gateway of version 0.2.1 or later",
                  reply.get_error().message);
    }
    const JsonDocument page(get_or_throw(reply));
    for (const JsonElement stream : get_array(page["streams"])) {
      last_name = get_text(stream["name"]);
      const std::uint64_t accepted_seq = stream["accepted_seq"].get_uint64();
      if (accepted_seq > 0) accepted_seqs_[last_name] = accepted_seq;
    }
    has_more = page["has_more"].get_bool();
  }
}

std::optional<std::string> ImportStreams::find_live_stream() const {
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    if (!is_import_stream(name)) return name;
  }
  return std::nullopt;
}

void ImportStreams::refuse_live_streams() const {
  const std::optional<std::string> name = find_live_stream();
  if (!name) return;
  throw_error(ErrorCode::kInvalidRequest,
              "the graph is fed by the live stream {} (at seq {}), and the files could "
              "overwrite its newer values; pass --force to import anyway",
              quote_text(*name), get_accepted_seq(*name));
}

void ImportStreams::refuse_earlier_releases() const {
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    const bool is_earlier_import =
        is_import_stream(name) && find_import_suffix(name) != kStreamSuffix;
    if (!is_earlier_import && !name.starts_with(kRecoveredStreamPrefix)) continue;
    throw_error(ErrorCode::kInvalidRequest,
                "version 0.2.1 or earlier {} imported into this graph (stream {}), and --id-from "
                "would store the rows that it numbered a second time; delete the edges of any such "
                "rows of these files, then pass --new-rows",
                is_earlier_import ? "has" : "may have", quote_text(name));
  }
}

// Positions only increase, so their sum is unchanged exactly if no stream has written. Unlike times
// and epochs, they are the same on every gateway and after a restore.
std::string ImportStreams::choose_stream(const ImportFiles& files) const {
  const std::string prefix = fmt::format("{}{}-run", kStreamPrefix, files.compute_fingerprint());
  const auto make_name = [&](std::uint64_t other_event_count) {
    return fmt::format("{}{}{}", prefix, other_event_count + 1, kStreamSuffix);
  };
  std::uint64_t event_count = 0;
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    if (!is_record_stream(name)) event_count += accepted_seq;
  }
  for (const auto& [name, accepted_seq] : accepted_seqs_) {
    if (name.starts_with(prefix) && name == make_name(event_count - accepted_seq)) return name;
  }
  return make_name(event_count);
}

std::uint64_t ImportStreams::get_accepted_seq(const std::string& stream) const {
  const auto entry = accepted_seqs_.find(stream);
  return entry == accepted_seqs_.end() ? 0 : entry->second;
}

}  // namespace epochgraph
