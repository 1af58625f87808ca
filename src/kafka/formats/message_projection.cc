#include "kafka/formats/message_projection.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "cypher/value/value_json.h"

namespace epochgraph {

MessageProjection& MessageProjection::add_field(std::string_view name) {
  auto field = std::ranges::lower_bound(fields_, name, std::less<>(), &MessageProjection::name_);
  if (field == fields_.end() || field->name_ != name) {
    field = fields_.emplace(field);
    field->name_ = name;
  }
  return *field;
}

const MessageProjection& MessageProjection::get_whole() {
  static const MessageProjection kWhole = [] {
    MessageProjection projection;
    projection.select_whole_value();
    return projection;
  }();
  return kWhole;
}

const MessageProjection* MessageProjection::find_field(std::string_view name) const {
  if (is_whole_) return this;
  const auto field =
      std::ranges::lower_bound(fields_, name, std::less<>(), &MessageProjection::name_);
  return field == fields_.end() || field->name_ != name ? nullptr : &*field;
}

void MapBuilder::add_entry(std::string_view name, Value value) {
  if (!simdjson::validate_utf8(name)) throw_error(ErrorCode::kInvalidEvent, "a name is not UTF-8");
  check_value_size(byte_count_ += name.size() + value.get_byte_size());
  entries_.push_back({std::string(name), std::move(value)});
}

Value MessageProjection::convert_json(simdjson::dom::element json) const {
  // Up to this count, a linear search is faster, since most names differ in length.
  constexpr std::size_t kMaxLinearFieldCount = 32;
  simdjson::dom::object object;
  if (is_whole_ || json.get(object) != simdjson::SUCCESS)
    return get_or_throw(convert_json_to_value(json));
  absl::InlinedVector<std::optional<Value>, kMaxLinearFieldCount> values(fields_.size());
  std::size_t byte_count = 0;
  for (const auto [name, value] : object) {
    const auto field =
        fields_.size() <= kMaxLinearFieldCount
            ? std::ranges::find(fields_, name, &MessageProjection::name_)
            : std::ranges::lower_bound(fields_, name, std::less<>(), &MessageProjection::name_);
    if (field == fields_.end() || field->name_ != name) continue;
    std::optional<Value>& converted = values[field - fields_.begin()];
    converted = field->convert_json(value);
    check_value_size(byte_count += converted->get_byte_size());
  }
  return build_selected_map([&](std::string_view, const MessageProjection& field) {
    return std::move(values[&field - fields_.data()]);
  });
}

}  // namespace epochgraph
