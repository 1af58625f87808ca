#include "tools/recovery/recovery_notes.h"

#include <fmt/ranges.h>

#include <map>

#include "base/text.h"
#include "rpc/metadata/recovery_record.h"

namespace epochgraph {

std::string format_recovery_notes(const BackupManifest& manifest) {
  std::map<std::string_view, std::string> records;
  for (const auto& [key, value] : manifest.extension.source_metadata) {
    if (key.starts_with(kRecoveryPrefix)) records[key] = value.value_or("");
  }
  std::string text;
  if (manifest.extension.stream_epoch) {
    text += fmt::format(
        "The graph is of epoch {}, but the streams and sources are of epoch {}, except for the "
        "positions from the replicas' WALs and from --position. Repeat later changes of sources; "
        "the restored cluster refuses a first \"latest\". See docs/backup.md.\n",
        manifest.epoch, *manifest.extension.stream_epoch);
  }
  if (records.contains(kUnprovenPositionsKey)) {
    std::vector<std::string> names{"any unlisted stream"};
    for (const BackupStream& saved : manifest.streams) {
      if (!records.contains(make_proven_stream_key(saved.stream)))
        names.push_back(quote_text(saved.stream));
    }
    text += fmt::format(
        "The graph may have later events of {}. A repetition would overwrite later writes and "
        "count "
        "twice in a sum, so such a stream accepts no events after a restore; {}.\n",
        fmt::join(names, ", "), kConfirmationRemedy);
  }
  if (records.contains(kLossCausesKey))
    text += fmt::format("This backup may lack acknowledged events: {}.\n", records[kLossCausesKey]);
  return text;
}

}  // namespace epochgraph
