#include "bench/payments/csv_files.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <fstream>

#include "base/result.h"

namespace epochgraph::bench {
namespace {

// Indexed by Element.
constexpr std::array<std::string_view, kElementCount> kHeaders = {"id,flagged_at,country",
                                                                  "id",
                                                                  "id",
                                                                  "id,category",
                                                                  "from,to",
                                                                  "from,to,at",
                                                                  "from,to,at",
                                                                  "from,to,id,at,amount",
                                                                  "from,to,id,at,amount,declined"};

std::string format_header(Element element, const Profile& profile) {
  std::string header(kHeaders[static_cast<std::size_t>(element)]);
  if (profile.is_production && element == Element::kAccount) header += ",risk_score";
  if (profile.is_production && element == Element::kPaid) {
    header += fmt::format(",{}", fmt::join(kDetailNames, ","));
  }
  return header;
}

void append_row(const Event& event, fmt::memory_buffer& row) {
  const auto append_cell = [&](const auto& value) {
    fmt::format_to(fmt::appender(row), FMT_COMPILE(",{}"), value);
  };
  const ElementType& type = get_element_type(event.element);
  row.append(NodeId(type.from, event.from).get_text());
  if (type.to) append_cell(NodeId(*type.to, event.to).get_text());
  if (type.has_edge_id) append_cell(EdgeIdText(event).get_text());
  if (event.at) append_cell(*event.at);
  if (!event.at && event.element == Element::kAccount) row.push_back(',');
  if (event.amount) append_cell(*event.amount);
  if (event.declined) append_cell(*event.declined);
  if (!event.declined && event.element == Element::kPaid) row.push_back(',');
  if (event.attribute) append_cell(get_attribute_text(event));
  if (event.risk_score) append_cell(format_risk_score(*event.risk_score));
  for (std::size_t index = 0; event.details && index < kDetailNames.size(); ++index) {
    append_cell(get_detail_text(index, (*event.details)[index]));
  }
  row.push_back('\n');
}

}  // namespace

std::vector<std::string> write_csv_files(const GraphShape& shape, const LoadShard& shard,
                                         const std::filesystem::path& output_directory) {
  std::array<std::ofstream, kElementCount> files;
  std::vector<std::string> arguments;
  for (std::size_t index = 0; index < kElementCount; ++index) {
    const ElementType& type = get_element_type(static_cast<Element>(index));
    const std::string_view from_label = get_element_type(type.from).name;
    const std::string path =
        output_directory / (type.to ? fmt::format("{}-{}.csv", from_label, type.name)
                                    : fmt::format("{}.csv", type.name));
    files[index].open(path);
    files[index] << format_header(static_cast<Element>(index), shape.get_profile()) << '\n';
    arguments.push_back(type.to ? fmt::format("--edges={}:{}:{}={}", type.name, from_label,
                                              get_element_type(*type.to).name, path)
                                : fmt::format("--nodes={}={}", type.name, path));
  }
  fmt::memory_buffer row;
  const std::uint64_t row_count = shape.get_size().count_elements();
  for (std::uint64_t index = shard.index; index < row_count; index += shard.count) {
    const Event event = shape.make_initial_event(index, shard.load_end_time.value());
    row.clear();
    append_row(event, row);
    files[static_cast<std::size_t>(event.element)].write(row.data(), std::ssize(row));
  }
  for (std::ofstream& file : files) {
    if (!file.flush()) {
      throw_error(ErrorCode::kIoError, "cannot write the CSV files in {}",
                  output_directory.string());
    }
  }
  return arguments;
}

}  // namespace epochgraph::bench
