#include "tools/import/import_streams.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <sodium.h>

#include <thread>

#include "base/codec.h"
#include "base/text.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;
constexpr std::string_view kStreamPrefix = "import-";
constexpr std::string_view kRunInfix = "-run";
constexpr std::string_view kReservationPrefix = "import-rows-v1-";
// A status lists at most this many streams.
constexpr std::size_t kMaxStatusStreamCount = 1000;
// Two lists of this length fit in a stream's name.
constexpr std::size_t kMaxHashCount = 32;
// A reservation's first event announces it. The second says that no concurrent one overlaps it.
constexpr std::uint64_t kAnnouncedSeq = 1;
constexpr std::uint64_t kConfirmedSeq = 2;

bool is_legacy_import(std::string_view stream) {
  return stream.starts_with(kStreamPrefix) && !stream.starts_with(kReservationPrefix) &&
         stream.find(kRunInfix) == std::string_view::npos;
}

std::string format_shard_stream(const ImportFiles& files) {
  return format_import_stream(files.compute_fingerprint() + "-shard", 1);
}

bool have_common_hash(const std::vector<std::uint32_t>& left,
                      const std::vector<std::uint32_t>& right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

}  // namespace

// Stored in a stream's name.
struct ImportStreams::Reservation {
  std::int64_t first_number = 0;
  std::int64_t number_count = 0;
  std::uint64_t content_hash = 0;
  std::vector<std::uint32_t> type_hashes;  // Empty if there are too many, which stands for all.
  std::vector<std::uint32_t> row_hashes;

  std::int64_t get_end_number() const { return first_number + number_count; }

  bool has_common_type(const Reservation& other) const {
    return type_hashes.empty() || other.type_hashes.empty() ||
           have_common_hash(type_hashes, other.type_hashes);
  }

  std::string format_stream_name() const {
    return std::string(kReservationPrefix) + absl::WebSafeBase64Escape(encode_to_string(*this));
  }
};

std::string format_import_stream(std::string_view fingerprint, int run) {
  return fmt::format("{}{}{}{}", kStreamPrefix, fingerprint, kRunInfix, run);
}

ImportStreams::Reservation ImportStreams::make_reservation(const NumberedRows& rows,
                                                           std::int64_t first_number) {
  Reservation reservation{first_number, rows.number_count, rows.content_hash, rows.type_hashes};
  if (reservation.type_hashes.size() > kMaxHashCount) reservation.type_hashes.clear();
  for (const NumberedRows::SampledRow& row : rows.sampled_rows) {
    if (reservation.row_hashes.size() < kMaxHashCount) reservation.row_hashes.push_back(row.hash);
  }
  return reservation;
}

StreamPosition ImportStreams::make_confirmed_reservation(const NumberedRows& rows,
                                                         std::int64_t first_number) {
  return {make_reservation(rows, first_number).format_stream_name(), kConfirmedSeq};
}

ImportStreams::ImportStreams(ApiClient& client, Duration retry_duration)
    : client_(client), retry_duration_(retry_duration) {
  fetch_streams();
}

// Of the other streams, the most recently active ones suffice.
void ImportStreams::fetch_streams() {
  fetch_recent_streams("");
  fetch_all_streams(std::string(kStreamPrefix));
}

void ImportStreams::fetch_all_streams(const std::string& prefix) {
  if (fetch_recent_streams(prefix) < kMaxStatusStreamCount) return;
  for (char next = '-'; next <= 'z'; ++next) {
    if (absl::ascii_isalnum(next) || next == '-' || next == '_') fetch_all_streams(prefix + next);
  }
}

// A gateway that has no leader lists no streams, which must not pass for an unused graph.
std::size_t ImportStreams::fetch_recent_streams(const std::string& prefix) {
  const auto deadline = std::chrono::steady_clock::now() + retry_duration_;
  while (true) {
    const JsonDocument status(get_or_throw(
        client_.send_with_retries({"GET", "/v1/status?stream_prefix=" + prefix}, retry_duration_)));
    if (status["leader"].is_string()) {
      for (const JsonElement stream : get_array(status["streams"])) {
        const StreamState state{stream["accepted_seq"].get_uint64(), stream["idle_ms"].get_int64()};
        if (state.accepted_seq > 0) streams_[get_text(stream["name"])] = state;
      }
      return get_array(status["streams"]).size();
    }
    if (std::chrono::steady_clock::now() > deadline) {
      throw_error(ErrorCode::kUnavailable, "the cluster has no leader");
    }
    std::this_thread::sleep_for(200ms);
  }
}

void ImportStreams::refuse_live_streams() const {
  for (const auto& [name, state] : streams_) {
    if (name.starts_with(kStreamPrefix)) continue;
    throw_error(kInvalid,
                "the graph is fed by the live stream {} (last event {} s ago), and the files could "
                "overwrite its newer values; pass --force to import anyway",
                quote_text(name), state.idle_ms / 1000);
  }
}

std::string ImportStreams::find_run_stream(const ImportFiles& files, int run) const {
  if (run == 1 && streams_.contains(format_shard_stream(files))) return format_shard_stream(files);
  if (const std::optional<std::string> fingerprint = files.compute_legacy_fingerprint()) {
    std::string stream = fmt::format("{}{}-{}", kStreamPrefix, *fingerprint, run);
    if (streams_.contains(stream)) return stream;
  }
  return format_import_stream(files.compute_fingerprint(), run);
}

bool ImportStreams::has_later_write(const std::string& stream) const {
  return std::ranges::any_of(streams_, [&](const auto& other) {
    return other.first != stream && !other.first.starts_with(kReservationPrefix) &&
           other.second.idle_ms <= streams_.at(stream).idle_ms;
  });
}

// That version may have made other events of the same files.
void ImportStreams::refuse_legacy_imports(const std::string& summed_property) const {
  for (const auto& [name, state] : streams_) {
    if (!is_legacy_import(name)) continue;
    throw_error(kInvalid,
                "the files add to the sum {}, and the import {} of version 0.1.0 may have loaded "
                "them; pass --run 1 if it has not",
                quote_text(summed_property), quote_text(name));
  }
}

std::optional<std::string> ImportStreams::choose_stream(const ImportFiles& files,
                                                        std::optional<int> requested_run) const {
  int last_run = 0;
  while (streams_.contains(find_run_stream(files, last_run + 1))) ++last_run;
  const std::string last_stream = find_run_stream(files, last_run);
  const bool is_interrupted = last_run > 0 && last_stream != format_shard_stream(files) &&
                              get_accepted_seq(last_stream) < files.get_row_count();
  const int max_run = is_interrupted ? last_run : last_run + 1;
  const std::optional<std::string> summed_property = files.find_summed_property();
  int run = requested_run.value_or(max_run);
  if (run > max_run)
    throw_error(kInvalid, "--run is {}, but run {} of these files is not complete", run, max_run);
  if (!requested_run && last_run == 0) {
    if (summed_property) refuse_legacy_imports(*summed_property);
  } else if (!requested_run && !is_interrupted) {
    if (summed_property) {
      fmt::print(
          stderr,
          "note: these files are already imported; pass --run {} to add them to the sum {} again\n",
          max_run, quote_text(*summed_property));
    }
    if (summed_property || !has_later_write(last_stream)) run = last_run;
  }
  std::string stream = find_run_stream(files, run);
  if (stream == format_shard_stream(files)) return std::nullopt;
  return stream;
}

void ImportStreams::record_shard_files(const ImportFiles& files) {
  if (files.find_summed_property()) append_noop(format_shard_stream(files), 1);
}

std::uint64_t ImportStreams::get_accepted_seq(const std::string& stream) const {
  const auto entry = streams_.find(stream);
  return entry == streams_.end() ? 0 : entry->second.accepted_seq;
}

void ImportStreams::append_noop(const std::string& stream, std::uint64_t seq) {
  get_or_throw(client_.send_with_retries({"POST", fmt::format("/v1/streams/{}/events", stream),
                                          fmt::format(R"({{"seq":{},"op":"noop"}})", seq)},
                                         retry_duration_));
}

std::vector<ImportStreams::Reservation> ImportStreams::list_reservations() const {
  std::vector<Reservation> reservations;
  for (const auto& [name, state] : streams_) {
    std::string bytes;
    if (name.starts_with(kReservationPrefix) &&
        absl::WebSafeBase64Unescape(name.substr(kReservationPrefix.size()), &bytes)) {
      if (auto decoded = decode_from_string<Reservation>(bytes)) reservations.push_back(*decoded);
    }
  }
  return reservations;
}

std::int64_t ImportStreams::choose_first_number(const NumberedRows& rows,
                                                const Reservation& own) const {
  std::int64_t next_number = 1;
  std::vector<Reservation> confirmed;
  for (const Reservation& other : list_reservations()) {
    if (!own.has_common_type(other)) continue;
    next_number = std::max(next_number, other.get_end_number());
    if (get_accepted_seq(other.format_stream_name()) < kConfirmedSeq) continue;
    if (other.content_hash == own.content_hash) return other.first_number;
    confirmed.push_back(other);
  }
  // A corrected or extended file would otherwise add its unchanged rows a second time.
  for (const Reservation& other : confirmed) {
    for (const NumberedRows::SampledRow& row : rows.sampled_rows) {
      if (std::ranges::count(other.row_hashes, row.hash) == 0) continue;
      throw_error(kInvalid,
                  "{} equals that of an earlier import, whose rows have the numbers {} to {}; pass "
                  "--first-row-number {} if these files repeat those rows in the same order, or "
                  "--first-row-number {} if all their rows are new edges",
                  row.location, other.first_number, other.get_end_number() - 1, other.first_number,
                  next_number);
    }
  }
  for (const auto& [name, state] : streams_) {
    if (confirmed.empty() && is_legacy_import(name)) {
      throw_error(kInvalid,
                  "the earlier import {} did not record its row numbers; pass a --first-row-number "
                  "above the ids that the edges already have",
                  quote_text(name));
    }
  }
  return next_number;
}

std::int64_t ImportStreams::reserve_row_numbers(const NumberedRows& rows,
                                                std::optional<std::int64_t> requested_number) {
  Reservation own = make_reservation(rows, 0);
  const auto is_overlapping = [&](const Reservation& other) {
    return other.content_hash != own.content_hash && own.has_common_type(other) &&
           other.first_number < own.get_end_number() && own.first_number < other.get_end_number();
  };
  // Of two concurrent imports, the one that announces later sees the other.
  for (std::uint32_t max_delay_ms = 100;; max_delay_ms = std::min(2 * max_delay_ms, 5000U)) {
    own.first_number = requested_number ? *requested_number : choose_first_number(rows, own);
    const std::string stream = own.format_stream_name();
    if (get_accepted_seq(stream) >= kConfirmedSeq) return own.first_number;
    append_noop(stream, kAnnouncedSeq);
    do {
      fetch_streams();
    } while (!streams_.contains(stream));
    if (requested_number || std::ranges::none_of(list_reservations(), is_overlapping)) {
      append_noop(stream, kConfirmedSeq);
      return own.first_number;
    }
    std::this_thread::sleep_for(randombytes_uniform(max_delay_ms) * 1ms);
    fetch_streams();
  }
}

}  // namespace epochgraph
