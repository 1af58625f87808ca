// What the cluster's streams record of earlier imports. Errors are thrown as ErrorException.
//
// An import loads its events as the stream import-FINGERPRINT-runN-IDS. N is 1 plus the number of
// events that all other streams had at its start, and IDS encodes the ranges of its edge ids. Other
// records are kept in the names of streams too, which needs only the role `ingest` and is part of
// every backup.
#pragma once

#include <absl/strings/escaping.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/codec.h"
#include "tools/api_client.h"
#include "tools/import/import_files.h"

namespace epochgraph {

inline constexpr std::string_view kReservationPrefix = "import-rows-v1-";
inline constexpr std::string_view kNumberedFilePrefix = "import-rows-file-v1-";
inline constexpr std::string_view kFilePeriodPrefix = "import-rows-period-v1-";
// A reservation's first event announces it. The second says that no concurrent one overlaps it.
inline constexpr std::uint64_t kAnnouncedSeq = 1;
inline constexpr std::uint64_t kConfirmedSeq = 2;
// A third says that it may be of version 0.2.0, although a later run has recorded its files.
inline constexpr std::uint64_t kAdoptedSeq = 3;

template <typename Record>
std::string encode_stream_name(std::string_view prefix, const Record& record) {
  return std::string(prefix) + absl::WebSafeBase64Escape(encode_to_string(record));
}

template <typename Record>
std::optional<Record> decode_stream_name(std::string_view prefix, const std::string& name) {
  std::string bytes;
  if (!name.starts_with(prefix) || !absl::WebSafeBase64Unescape(name.substr(prefix.size()), &bytes))
    return std::nullopt;
  const Result<Record> record = decode_from_string<Record>(bytes);
  return record ? std::optional(*record) : std::nullopt;
}

// Row numbers of one import.
struct Reservation {
  std::int64_t first_number = 0;
  std::int64_t number_count = 0;
  std::uint64_t content_hash = 0;
  std::vector<std::uint32_t> type_hashes;  // Empty if there are too many, which stands for all.
  std::vector<std::uint32_t> row_hashes;   // The outer rows of its first files.

  // True if `backup recover` derived it from the edges' ids, without knowing their files.
  bool is_recovered() const { return row_hashes.empty(); }
  std::int64_t get_end_number() const { return first_number + number_count; }
  std::string format_stream_name() const { return encode_stream_name(kReservationPrefix, *this); }
};

// One file of a confirmed Reservation.
struct NumberedFileRecord {
  std::uint64_t content_hash = 0;  // The reservation's.
  EdgeIdRange numbers;
  std::uint32_t first_row_hash = 0;
  std::uint32_t last_row_hash = 0;
  std::uint64_t name_and_endpoint_hash = 0;
  std::vector<std::uint64_t> cell_hashes;
  std::vector<std::uint64_t> event_hashes;
  std::vector<std::uint64_t> head_hashes;
  std::vector<std::uint64_t> tail_hashes;
};

// Accompanies the NumberedFileRecord of a file with timestamp columns.
struct FilePeriodRecord {
  EdgeIdRange numbers;
  std::vector<TimestampRange> timestamp_ranges;
};

// True for the streams of an import's events and of its records.
bool is_import_stream(const std::string& name);

class ImportStreams {
 public:
  // Fetches the streams. `client` outlives this object.
  ImportStreams(ApiClient& client, Duration retry_duration);

  // Afterwards this object knows every event that was accepted before the call.
  void fetch_streams();
  // Returns once the event is accepted.
  void append_noop(const std::string& stream, std::uint64_t seq);

  // A stream that is no import and has events.
  std::optional<std::string> find_live_stream() const;
  // Fails if there is one.
  void refuse_live_streams() const;
  // Continues an import of the same contents if no other stream has written since it began.
  // Otherwise its rows may have been changed, so they are loaded again as a new stream.
  std::string choose_stream(const ImportFiles& files) const;
  std::uint64_t get_accepted_seq(const std::string& stream) const;

  // The ids that imports have loaded from id columns.
  std::vector<EdgeIdRange> list_id_ranges() const;
  // An import by version 0.1.0 or 0.2.0, which did not record those ids.
  std::optional<std::string> find_import_without_id_ranges() const;

  template <typename Record>
  std::vector<Record> list_records(std::string_view prefix) const {
    std::vector<Record> records;
    for (const auto& [name, accepted_seq] : accepted_seqs_) {
      if (auto record = decode_stream_name<Record>(prefix, name)) records.push_back(*record);
    }
    return records;
  }

 private:
  ApiClient& client_;
  const Duration retry_duration_;
  std::map<std::string, std::uint64_t> accepted_seqs_;  // By stream; none is 0.
};

}  // namespace epochgraph
