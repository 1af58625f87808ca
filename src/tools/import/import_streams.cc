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

std::string ImportStreams::choose_stream(const ImportFiles& files) const {
  const auto make_name = [fingerprint = files.compute_fingerprint()](int run) {
    return fmt::format("{}{}{}{}", kStreamPrefix, fingerprint, kRunInfix, run);
  };
  int run = 1;
  while (streams_.contains(make_name(run + 1))) ++run;
  const auto previous = streams_.find(make_name(run));
  const bool is_superseded =
      previous != streams_.end() && previous->second.accepted_seq == files.get_row_count() &&
      std::ranges::any_of(streams_, [&](const auto& stream) {
        return stream.first != previous->first && !stream.first.starts_with(kReservationPrefix) &&
               stream.second.idle_ms <= previous->second.idle_ms;
      });
  return make_name(is_superseded ? run + 1 : run);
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
    if (confirmed.empty() && name.starts_with(kStreamPrefix) &&
        !name.starts_with(kReservationPrefix) && name.find(kRunInfix) == std::string::npos) {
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
  Reservation own{0, rows.number_count, rows.content_hash, rows.type_hashes};
  if (own.type_hashes.size() > kMaxHashCount) own.type_hashes.clear();
  for (const NumberedRows::SampledRow& row : rows.sampled_rows) {
    if (own.row_hashes.size() < kMaxHashCount) own.row_hashes.push_back(row.hash);
  }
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
