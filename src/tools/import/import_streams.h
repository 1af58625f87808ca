// What the cluster's streams record of earlier imports. Errors are thrown as ErrorException.
//
// An import loads its events as the stream import-FINGERPRINT-runN. If it numbers rows, it first
// reserves the numbers in the name of another stream, which needs only the role `ingest` and is
// part of every backup.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "tools/api_client.h"
#include "tools/import/import_files.h"

namespace epochgraph {

class ImportStreams {
 public:
  // Fetches the streams. `client` outlives this object.
  ImportStreams(ApiClient& client, Duration retry_duration);

  // Fails if a stream that is no import has events.
  void refuse_live_streams() const;
  // Returns the first of the numbers for `rows`: `requested_number`, or else the one that the same
  // rows had before, or else the next unused one.
  std::int64_t reserve_row_numbers(const NumberedRows& rows,
                                   std::optional<std::int64_t> requested_number);
  // Continues the last import of the same contents. If that one is complete and another stream has
  // written since, its rows may have been changed, so they are loaded again as a new stream.
  std::string choose_stream(const ImportFiles& files) const;
  std::uint64_t get_accepted_seq(const std::string& stream) const;

 private:
  struct StreamState {
    std::uint64_t accepted_seq = 0;
    std::int64_t idle_ms = 0;
  };
  struct Reservation;

  void fetch_streams();
  void fetch_all_streams(const std::string& prefix);
  // Returns the number of listed streams.
  std::size_t fetch_recent_streams(const std::string& prefix);
  void append_noop(const std::string& stream, std::uint64_t seq);
  std::vector<Reservation> list_reservations() const;
  std::int64_t choose_first_number(const NumberedRows& rows, const Reservation& own) const;

  ApiClient& client_;
  const Duration retry_duration_;
  std::map<std::string, StreamState> streams_;
};

}  // namespace epochgraph
