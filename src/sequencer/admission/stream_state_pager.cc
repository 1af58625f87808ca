#include "sequencer/admission/stream_state_pager.h"

#include "base/codec.h"
#include "rpc/metadata/query_set_keys.h"

namespace epochgraph {
namespace {

// Bounds the memory that abandoned backups hold.
constexpr std::size_t kMaxHeldStateCount = 2;

}  // namespace

std::optional<StreamStatePage> StreamStatePager::read_page(const ReplicatedState& current,
                                                           const StreamStateCursor& cursor) {
  const auto held = held_states_.find(cursor.epoch);
  if (cursor.last_stream ? held == held_states_.end() : current.position.epoch < cursor.epoch) {
    return std::nullopt;
  }
  const ReplicatedState& state = cursor.last_stream ? held->second : current;
  StreamStatePage page{state.position.epoch, state.timestamp};
  if (!cursor.last_stream) page.schema = state.catalog->schema;

  // Appending a zero byte gives the smallest greater name.
  const std::string first_name = cursor.last_stream ? *cursor.last_stream + '\0' : "";
  std::size_t byte_count = 0;
  page.is_last = state.streams.visit_entries_from(
      first_name, [&](const std::string& name, const StreamState& stream) {
        if (byte_count >= kStreamStatePageBytes) return false;
        page.streams.push_back({name, stream.get_position(),
                                stream.encode_for_version(state.catalog->cluster_version)});
        byte_count += name.size() + page.streams.back().state.size();
        return true;
      });
  if (const std::optional<std::string>& last_key = cursor.last_source_key.value) {
    std::vector<MetadataUpdate>& entries = page.source_metadata.value.emplace();
    if (last_key->empty()) {
      if (std::optional<MetadataUpdate> entry = state.make_backup_request_time())
        entries.push_back(*std::move(entry));
    }
    bool is_page_full = false;
    static_assert(kBackupRequestTimeKey < kQuerySetPrefix &&
                  kQuerySetPrefix < kSourceMetadataPrefix);
    for (const std::string_view prefix : {kQuerySetPrefix, kSourceMetadataPrefix}) {
      state.metadata.visit_entries_from(
          std::max(*last_key + '\0', std::string(prefix)),
          [&](const std::string& key, const raft::SharedBytes& value) {
            if (!key.starts_with(prefix)) return false;
            is_page_full = byte_count >= kStreamStatePageBytes;
            if (is_page_full) return false;
            entries.push_back({key, std::string(value.get_view())});
            byte_count += key.size() + value.get_view().size();
            return true;
          });
    }
    page.is_last = page.is_last && !is_page_full;
  }

  if (cursor.last_stream && page.is_last) {
    held_states_.erase(held);
  } else if (!cursor.last_stream && !page.is_last) {
    held_states_.try_emplace(page.epoch, current);
    if (held_states_.size() > kMaxHeldStateCount) held_states_.erase(held_states_.begin());
  }
  return page;
}

}  // namespace epochgraph
