#include "tools/backup/backup_sources.h"

#include "base/json_writer.h"
#include "tools/json_document.h"

namespace epochgraph {
namespace {

// "latest" would skip the messages since the backup, so it is replaced by the source's offsets.
void write_resuming_start(JsonWriter& writer, JsonElement source) {
  const simdjson::dom::array partitions = get_array(source["partitions"]);
  if (get_text(source["start"]) == "earliest" || partitions.size() == 0) {
    writer.write_string("earliest");
    return;
  }
  writer.begin_object();
  for (const JsonElement partition : partitions) {
    writer.write_key(simdjson::minify(partition["partition"].value()));
    writer.write_integer(partition["next_offset"].get_int64());
  }
  writer.end_object();
}

std::string format_definition(JsonElement source) {
  std::string json;
  JsonWriter writer(json);
  writer.begin_object();
  for (const char* key : {"brokers", "topic", "cluster_id", "topic_id", "anchors", "on_invalid",
                          "counts_toward_age", "allow_compaction", "mapping", "properties"}) {
    writer.write_key(key).write_raw(simdjson::minify(source[key].value()));
  }
  write_resuming_start(writer.write_key("start"), source);
  writer.end_object();
  return json;
}

}  // namespace

std::vector<SavedSource> fetch_sources(ApiClient& client, Duration retry_duration) {
  const JsonDocument reply(
      get_or_throw(client.send_with_retries({"GET", "/v1/sources"}, retry_duration)));
  std::vector<SavedSource> sources;
  for (const JsonElement source : get_array(reply["sources"])) {
    sources.push_back({get_text(source["name"]), format_definition(source)});
  }
  return sources;
}

}  // namespace epochgraph
