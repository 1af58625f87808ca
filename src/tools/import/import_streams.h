// What the cluster's streams record of earlier imports. Errors are thrown as ErrorException.
//
// An import loads its events as the stream import-FINGERPRINT-runN-v2. N is 1 plus the number of
// events that all other streams had at its start. Releases up to 0.2.1 wrote other suffixes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "tools/api_client.h"
#include "tools/import/import_files.h"

namespace epochgraph {

// True for the streams of an import's events and for the records of versions 0.2.0 and 0.2.1.
bool is_import_stream(const std::string& name);

class ImportStreams {
 public:
  // Fetches the streams. `client` outlives this object.
  ImportStreams(ApiClient& client, Duration retry_duration);

  // Afterwards this object knows every event that was accepted before the call.
  void fetch_streams();

  // A stream that is no import and has events.
  std::optional<std::string> find_live_stream() const;
  // Fails if there is one.
  void refuse_live_streams() const;
  // Fails if a release that could number rows may have imported into the cluster.
  void refuse_earlier_releases() const;
  // Continues an import of the same contents if no other stream has written since it began.
  // Otherwise its rows may have been changed, so they are loaded again as a new stream.
  std::string choose_stream(const ImportFiles& files) const;
  std::uint64_t get_accepted_seq(const std::string& stream) const;

 private:
  ApiClient& client_;
  const Duration retry_duration_;
  std::map<std::string, std::uint64_t> accepted_seqs_;  // By stream; none is 0.
};

}  // namespace epochgraph
