// Turns the rows of a Parquet file into events. A value that does not have its property's type is
// read like its text in a CSV cell, so both formats have one set of rules and options.
#pragma once

#include "tools/import/event_mapping.h"
#include "tools/parquet/parquet_file.h"

namespace epochgraph {

class ParquetEventMapping final : public EventMapping {
 public:
  // `schema` and `options` outlive the mapping.
  ParquetEventMapping(const ImportSource& source, const Schema& schema, const CsvOptions& options,
                      ParquetLayout layout);

  const ParquetLayout& get_layout() const { return layout_; }
  // Makes `reader`, which has the same file, return the rows that convert_block takes.
  void select_columns(ParquetReader& reader) const;
  std::uint64_t convert_block(const RowBlock& block, std::uint64_t first_seq, std::string& events,
                              const EdgeDigestVisitor& visitor,
                              CsvBlockObservations* observations) const override;
  std::uint64_t count_lines(const RowBlock& /*block*/, std::size_t begin_offset,
                            std::size_t end_offset) const override {
    return end_offset - begin_offset;
  }

 private:
  // The result may point into `buffer`.
  Result<Scalar> convert_value(const EventField& field, ParquetValue value, std::string& buffer,
                               CsvBlockObservations& observed) const;

  const ParquetLayout layout_;
  std::vector<std::size_t> selected_columns_;
  std::vector<std::size_t> value_indexes_;  // Of each selected column, in a row.
};

}  // namespace epochgraph
