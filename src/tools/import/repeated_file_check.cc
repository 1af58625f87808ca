#include "tools/import/repeated_file_check.h"

#include "base/text.h"
#include "tools/import/import_records.h"

namespace epochgraph {
namespace {

[[noreturn]] void refuse_repeated_file(const FileSummary& file, const FileSummary& other_file,
                                       std::string_view relation) {
  file.header->throw_at(
      0, std::nullopt,
      fmt::format("the file {} {}, which this command also loads, so those rows would add to the "
                  "sum {} twice; leave out one of the files, or pass --allow-equal-files if they "
                  "are different rows",
                  relation, other_file.header->get_source().path,
                  quote_text(file.summed_properties.front())));
}

void compare_files(std::vector<RecordedFile>& files, std::size_t thread_count) {
  compute_file_hashes(files, {}, thread_count);
  std::map<std::uint64_t, const FileSummary*> files_by_hash;
  std::set<std::uint64_t> sizes;
  for (const RecordedFile& file : files) {
    sizes.insert(file.byte_count);
    for (const std::uint64_t hash : file.sum_hashes) {
      if (const auto [entry, is_new] = files_by_hash.emplace(hash, &file.summary); !is_new)
        refuse_repeated_file(file.summary, *entry->second, "has the same contents as");
    }
  }
  if (sizes.size() == 1) return;
  compute_file_hashes(files, sizes, thread_count);
  for (const RecordedFile& file : files) {
    for (const std::uint64_t hash : file.prefix_sum_hashes) {
      if (const auto entry = files_by_hash.find(hash); entry != files_by_hash.end())
        refuse_repeated_file(file.summary, *entry->second, "starts with all lines of");
    }
  }
}

}  // namespace

void refuse_repeated_summed_files(const ImportFiles& files) {
  std::map<std::pair<std::string, std::uint64_t>, std::vector<RecordedFile>> groups;
  for (const FileSummary& file : files.summarize_files()) {
    if (!file.summed_properties.empty())
      groups[{format_target(file), file.first_line_hash}].push_back({file});
  }
  for (auto& [key, group] : groups) {
    if (group.size() > 1) compare_files(group, files.get_thread_count());
  }
}

}  // namespace epochgraph
