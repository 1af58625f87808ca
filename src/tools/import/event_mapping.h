// Turns the rows of a file into events. A subclass reads the rows of one format.
// Failures throw an ErrorException that names the file, the line or row, and the column.
// Threads: a mapping is immutable, so blocks can be converted concurrently.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "tools/csv/csv_header.h"
#include "tools/import/derived_edge_key.h"

namespace epochgraph {

// Part of the fingerprint: an import that was interrupted under another block size starts over.
inline constexpr std::size_t kImportBlockBytes = 1 << 20;
inline constexpr std::size_t kMaxImportRowBytes = 16 << 20;

// Whole rows of a file, after its header.
struct RowBlock {
  std::string bytes;
  std::uint64_t first_line = 1;  // In a file without lines, the number of the first row.
};

struct BlockTask {
  std::size_t index = 0;
  std::size_t file_index = 0;
  std::uint64_t stored_bytes = 0;  // Its share of the file's size.
  RowBlock block;
};

// What can only be judged together with other blocks. Each line is that of the first such record.
struct CsvBlockObservations {
  std::uint64_t double_backslash_line = 0;     // In a quoted cell, read as two backslashes.
  bool contradicts_backslash_escapes = false;  // A writer with them would escape a quoted cell.
  bool starts_with_header = false;
  std::uint64_t skipped_title_line = 0;  // A repeated title that no header follows in the block.
  std::uint64_t final_title_line = 0;    // The last row, if CsvHeader::may_be_title.
  bool has_changed_value = false;        // CsvOptions::has_legacy_values would change a value.
  std::array<std::uint8_t, 3> id_formats{};     // Sets of IdFormat, as list_id_columns orders them.
  std::vector<KeySpellings> key_spellings;      // Of each column of --id-from.
  std::vector<std::uint64_t> key_value_counts;  // Likewise; see KeyColumn::value_count.
};

// A column of --id-from.
struct KeyColumn {
  std::uint64_t name_hash = 0;  // Of the edge type and the header, which no schema change alters.
  std::size_t column_index = 0;
  ScalarType type = ScalarType::kString;
  KeySpellings spellings;
  std::uint64_t property_hash = 0;  // Of its property's name instead, if it has a property.
  std::uint64_t value_count = 0;    // The rows in which it is neither null nor empty.
};

// The id of a file's node or edge, or an endpoint.
struct IdColumn {
  std::uint64_t owner_hash = 0;             // Of the label or edge type that has these ids.
  std::optional<std::size_t> column_index;  // Absent for a derived id.
  std::uint8_t formats = 0;                 // A set of IdFormat.
};

// Receives each row with a derived id. `offset` identifies the row for count_lines.
using EdgeDigestVisitor = std::function<void(const EdgeDigest& digest, std::size_t offset)>;

class EventMapping {
 public:
  virtual ~EventMapping() = default;

  const CsvHeader& get_header() const { return header_; }

  // Appends one JSON line per data row to `events`, and returns their number. The first one has
  // `first_seq`. `visitor` and `observations` may be null.
  virtual std::uint64_t convert_block(const RowBlock& block, std::uint64_t first_seq,
                                      std::string& events, const EdgeDigestVisitor& visitor,
                                      CsvBlockObservations* observations) const = 0;
  // Between two rows of `block`. Its first row has the offset 0.
  virtual std::uint64_t count_lines(const RowBlock& block, std::size_t begin_offset,
                                    std::size_t end_offset) const = 0;
  [[noreturn]] void refuse_title(std::uint64_t line) const;
  // Without their spellings and value counts.
  std::vector<KeyColumn> list_key_columns() const;
  // Without their formats.
  std::vector<IdColumn> list_id_columns() const;

 protected:
  // One value of an event, and the JSON text before it.
  struct EventField {
    std::string prefix;
    std::optional<std::size_t> column_index;  // Absent for a derived id.
    ScalarType type = ScalarType::kNull;
    bool is_key = false;
    std::size_t max_text_bytes = 0;
    CsvValueFormat format;
    bool is_order_property = false;
    bool is_id_text = false;
    // In list_id_columns. Set for a key, and for one of `id_fields_`.
    std::optional<std::size_t> id_index;
    bool is_legacy = false;                // A Parquet value is read as in release 0.3.0.
    std::optional<std::size_t> key_index;  // In `id_fields_`.
    bool is_ttl = false;
    // Both are set only with CsvOptions::omits_null_properties. The second is that of latest_by.
    bool is_null_omitted = false;
    std::optional<std::size_t> order_column_index;
  };
  // Returns a field's value in the current row. The values of two columns can be used together.
  using ValueReader = absl::FunctionRef<Result<Scalar>(const EventField& field)>;

  // The arguments are those of CsvHeader. `schema` and `options` outlive the mapping.
  template <typename HeaderInput>
  EventMapping(const ImportSource& source, const Schema& schema, const CsvOptions& options,
               const HeaderInput& header_input)
      : options_(options), header_(source, schema, options, header_input) {
    plan_event_fields();
    plan_id_fields();
    check_partition_cells();
  }

  CsvBlockObservations create_observations() const;
  // `observed` is null or from create_observations, and outlives the key.
  DerivedEdgeKey create_edge_key(CsvBlockObservations* observed) const;
  // On failure, sets `column_index`.
  Status append_event(std::uint64_t seq, ValueReader read_value, DerivedEdgeKey& key,
                      CsvBlockObservations& observed, std::string& events,
                      std::size_t& column_index) const;
  Result<Scalar> parse_field(const EventField& field, CsvCell cell) const;

  const CsvOptions& options_;
  const CsvHeader header_;
  std::vector<EventField> fields_;     // The keys, then the properties that have a column.
  std::vector<EventField> id_fields_;  // Of CsvHeader::get_id_columns.

 private:
  void plan_event_fields();
  void plan_id_fields();
  std::uint64_t hash_column_name(std::size_t column_index, const std::string& name) const;
  std::uint64_t hash_id_owner(std::size_t id_index) const;
  void check_partition_cells() const;
  CsvValueFormat select_value_format(std::size_t column_index) const;
  Status check_suspect_text(const CsvCell& cell, bool is_id) const;
  Status read_edge_key(ValueReader read_value, DerivedEdgeKey& key, CsvBlockObservations& observed,
                       std::size_t& column_index) const;
  Status append_properties(ValueReader read_value, std::string& events,
                           std::size_t& column_index) const;

  std::string key_suffix_;
};

}  // namespace epochgraph
