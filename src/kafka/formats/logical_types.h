// Converts the dates, times and decimals of Avro, Protobuf, Kafka Connect and Debezium.
// Errors are thrown as ErrorException.
#pragma once

#include <optional>
#include <string_view>

#include "cypher/value/value.h"

namespace epochgraph {

inline constexpr std::string_view kConnectDecimalName = "org.apache.kafka.connect.data.Decimal";
// A record of the fields "scale" and "value".
inline constexpr std::string_view kVariableScaleDecimalName =
    "io.debezium.data.VariableScaleDecimal";

struct TemporalEncoding;

// `name` is an Avro logicalType or the name of a Connect schema. Returns nullptr if it is no time.
const TemporalEncoding* find_temporal_encoding(std::string_view name);
Value convert_temporal(const TemporalEncoding& encoding, const Value& value);
// Gives `temporal` the digits of `nanoseconds` below a millisecond, if the ValuePrecision is
// kExact.
Value add_extra_nanoseconds(const Value& temporal, std::int64_t nanoseconds);

// `bytes` are the unscaled integer in big-endian two's complement.
Value convert_decimal(std::string_view bytes, std::optional<std::int64_t> scale);
Value convert_base64_decimal(std::string_view base64, std::optional<std::int64_t> scale);
// For a decimal that the JSON parser has rounded to `number`.
Value convert_json_decimal(double number);
// The float that the shortest decimal text of `number` denotes, as in JSON.
Value convert_single_precision(float number);
// Bytes become base64 text, as in JSON.
Value convert_bytes(std::string_view bytes);
// Fails unless `text` is UTF-8.
Value convert_text(std::string_view text);

}  // namespace epochgraph
