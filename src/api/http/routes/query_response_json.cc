#include "api/http/routes/query_response_json.h"

#include "api/http/http_message.h"
#include "base/query_isolation.h"
#include "cypher/value/value_json.h"
#include "gateway/scorer/query_set.h"

namespace epochgraph {
namespace {

// Consecutive replies nearly always have the same epoch.
std::string_view format_epoch_time(TimestampMs timestamp) {
  thread_local std::optional<TimestampMs> cached_timestamp;
  thread_local std::string cached_text;
  if (std::exchange(cached_timestamp, timestamp) != timestamp) {
    cached_text = format_timestamp(timestamp);
  }
  return cached_text;
}

// Grows a large `output` for `row`, or throws if the process's memory cannot hold it.
void reserve_row_text(std::string& output, std::span<const Value> row) {
  constexpr std::size_t kMinCheckedBytes = 1 << 20;
  std::size_t byte_count = output.size();
  for (const Value& value : row) byte_count += 2 * value.get_byte_size();
  if (byte_count < kMinCheckedBytes || byte_count + kMinCheckedBytes <= output.capacity()) return;
  const std::size_t capacity = std::max(byte_count + kMinCheckedBytes, 2 * output.capacity());
  require_spare_memory(capacity);
  output.reserve(capacity);
}

}  // namespace

QueryResponseWriter::QueryResponseWriter(const QueryResponse& response, const ReplyFormat& format,
                                         std::string& output)
    : response_(response), format_(format), output_(output), writer_(output) {
  writer_.begin_object();
  if (format_.is_batch) writer_.write_key("results").begin_array();
}

bool QueryResponseWriter::write_next_part(std::size_t byte_budget) {
  const std::size_t size_limit = output_.size() + byte_budget;
  for (; result_index_ < response_.results.size(); ++result_index_) {
    const Result<StatementResult>& result = response_.results[result_index_];
    if (!result) {
      begin_batch_result();
      write_error_field(writer_, result.get_error()).end_object();
    } else if (!write_result(*result, size_limit)) {
      return false;
    }
  }
  if (format_.is_batch) writer_.end_array();
  write_label();
  if (response_.receipt) write_receipt(*response_.receipt);
  writer_.end_object();
  return true;
}

void QueryResponseWriter::begin_batch_result() {
  std::string_view name;
  if (response_.query_set) name = response_.query_set->queries[result_index_].name;
  if (!format_.names.empty()) name = format_.names[result_index_];
  writer_.begin_object();
  if (!name.empty()) writer_.write_key("name").write_string(name);
}

void QueryResponseWriter::write_receipt(const EventReceipt& receipt) {
  writer_.write_key("stream").write_string(kRequestStream);
  writer_.write_key("acknowledged_seq").write_unsigned(receipt.position);
  writer_.write_key("skipped_count").write_unsigned(receipt.skipped_count);
  writer_.write_key("suppressed_count");
  receipt.suppressed_count ? writer_.write_unsigned(*receipt.suppressed_count)
                           : writer_.write_null();
}

bool QueryResponseWriter::write_result(const StatementResult& result, std::size_t size_limit) {
  if (row_index_ == 0) {
    if (format_.is_batch) begin_batch_result();
    writer_.write_key("columns").begin_array();
    for (const std::string& column : result.columns) writer_.write_string(column);
    writer_.end_array().write_key("rows").begin_array();
  }
  const Schema& schema = response_.label.catalog->schema;
  for (const std::size_t row_count = result.get_row_count(); row_index_ < row_count;) {
    reserve_row_text(output_, result.get_row(row_index_));
    writer_.begin_array();
    for (const Value& value : result.get_row(row_index_)) write_value_json(writer_, value, schema);
    writer_.end_array();
    if (++row_index_ < row_count && output_.size() > size_limit) return false;
  }
  row_index_ = 0;
  writer_.end_array();
  if (!result.profile.is_null()) {
    write_value_json(writer_.write_key("profile"), result.profile, schema);
  }
  if (format_.is_batch) writer_.end_object();
  return true;
}

void QueryResponseWriter::write_label() {
  const SnapshotLabel& label = response_.label;
  writer_.write_key("epoch").write_unsigned(label.epoch.value);
  writer_.write_key("epoch_time").write_string(format_epoch_time(label.epoch_time));
  if (label.time_offset_ms > 0)
    writer_.write_key("unconfirmed_time").write_string(format_timestamp(label.get_read_time()));
  writer_.write_key("age_ms").write_integer(label.age_ms);
  writer_.write_key("closed").write_bool(label.is_closed);
  if (!label.fresh_sources.empty()) {
    writer_.write_key("fresh_sources").begin_array();
    for (const std::string& name : label.fresh_sources) writer_.write_string(name);
    writer_.end_array();
  }
  if (!format_.includes_positions) return;
  writer_.write_key("positions").begin_object();
  for (const StreamSeq& position : label.positions) {
    writer_.write_key(position.stream).write_unsigned(position.seq);
  }
  writer_.end_object();
}

}  // namespace epochgraph
