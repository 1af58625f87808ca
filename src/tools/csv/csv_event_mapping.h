// Turns the records of a CSV file into events, and tells data from repeated headers and titles.
#pragma once

#include "tools/import/event_mapping.h"

namespace epochgraph {

class CsvEventMapping final : public EventMapping {
 public:
  // `schema` and `options` outlive the mapping.
  CsvEventMapping(const ImportSource& source, const Schema& schema, const CsvOptions& options,
                  const FileStart& start);

  // Throws unless `file_start` is that of the constructor, from which the header and dialect come.
  void verify_file_start(std::string_view file_start) const;
  std::uint64_t convert_block(const RowBlock& block, std::uint64_t first_seq, std::string& events,
                              const EdgeDigestVisitor& visitor,
                              CsvBlockObservations* observations) const override;
  std::uint64_t count_lines(const RowBlock& block, std::size_t begin_offset,
                            std::size_t end_offset) const override;

 private:
  // Whether skipping `cells` as a title could lose a row, and --skip-titles does not allow it.
  bool may_be_data(const std::vector<CsvCell>& cells) const;
  void check_titles(std::string_view text);
  // `cells` have passed check_cells. `index` is that of a loaded column.
  CsvCell get_cell(const std::vector<CsvCell>& cells, std::size_t index) const;
  // False also if `cells` do not fit the header's columns.
  bool has_valid_node_ids(const std::vector<CsvCell>& cells) const;
  // Whether a column of numbers or timestamps has a valid value, which a header's name is not.
  bool has_numeric_value(const std::vector<CsvCell>& cells) const;
  // On failure, these set `column_index`.
  Result<bool> is_data_row(const std::vector<CsvCell>& cells, std::size_t& column_index) const;
  Status check_cells(const std::vector<CsvCell>& cells, std::size_t& column_index) const;

  const std::size_t file_start_hash_;
  bool has_numeric_title_ = false;  // A title has_numeric_value.
};

}  // namespace epochgraph
