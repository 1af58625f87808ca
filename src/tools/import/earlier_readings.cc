#include "tools/import/earlier_readings.h"

#include "tools/file_checksum.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxCombinationCount = 1 << 14;  // For each reading.

}  // namespace

void EarlierReadings::add_reading(const std::string& edge_type, const ImportFiles& files) {
  Reading reading{files.list_event_hashes()};
  for (const FileSummary& file : files.summarize_files()) {
    for (const KeyColumn& column : file.key_columns)
      reading.key_types[file.header->get_source().name][column.name_hash] = column.type;
  }
  edge_types_.resize(reading.event_hashes.size());
  for (std::size_t index = 0; index < edge_types_.size(); ++index) {
    const ImportSource& source = files.get_header(index).get_source();
    if (source.is_edge_file()) edge_types_[index] = source.name;
  }
  readings_[edge_type].push_back(std::move(reading));
  last_edge_type_ = edge_type;
}

std::optional<EarlierReadings::KeyTypes> EarlierReadings::find_loaded_key_types(
    const ImportStreams& streams) const {
  // It has the current state of every other type.
  const Reading& last = readings_.at(last_edge_type_).back();
  for (std::size_t combination = 0; combination < kMaxCombinationCount; ++combination) {
    // Each other type is one digit of `combination`, and 0 is its current state.
    std::map<std::string_view, const Reading*> earlier_states;
    std::size_t digits = combination;
    for (const auto& [edge_type, readings] : readings_) {
      if (edge_type == last_edge_type_) continue;
      if (const std::size_t digit = digits % (readings.size() + 1); digit > 0)
        earlier_states[edge_type] = &readings[digit - 1];
      digits /= readings.size() + 1;
    }
    if (digits > 0) break;
    const auto get_reading = [&](const std::string& edge_type) -> const Reading& {
      const auto state = earlier_states.find(edge_type);
      return state != earlier_states.end() ? *state->second : last;
    };
    FileChecksum checksum;
    for (std::size_t index = 0; index < edge_types_.size(); ++index) {
      for (const std::uint64_t hash : get_reading(edge_types_[index]).event_hashes.at(index))
        checksum.add_word(hash);
    }
    if (streams.list_run_streams(format_checksum(checksum.get_value())).empty()) continue;
    KeyTypes key_types;
    for (const auto& [edge_type, last_types] : last.key_types)
      key_types.merge(KeyTypes(get_reading(edge_type).key_types.at(edge_type)));
    return key_types;
  }
  return std::nullopt;
}

}  // namespace epochgraph
