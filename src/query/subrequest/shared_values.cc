#include "query/subrequest/shared_values.h"

#include <sodium.h>

#include "base/check.h"
#include "base/codec.h"
#include "base/work_budget.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMinRemovedBytes = 1 << 20;
// Encoding and hashing a value costs about as much as copying it this many times.
constexpr std::size_t kDigestCostFactor = 8;

}  // namespace

ValueDigest compute_digest(std::string_view bytes) {
  ValueDigest digest{};
  crypto_generichash(reinterpret_cast<unsigned char*>(digest.data()), sizeof(digest),
                     get_unsigned_data(bytes), bytes.size(), nullptr, 0);
  return digest;
}

void SharedValueTable::clear() {
  if (is_empty()) return;
  DefinedValues().swap(defined_values);
  std::string().swap(reply_definitions);
  decltype(entries_)().swap(entries_);
  decltype(addresses_)().swap(addresses_);
  referenced_bytes_ = added_bytes_ = 0;
}

ValueDigest SharedValueTable::find_or_add_digest(const Value& value, WorkBudget& budget) {
  if (const auto entry = entries_.find(value.get_address()); entry != entries_.end()) {
    return entry->second.digest;
  }
  const std::string bytes = encode_to_string(value);
  charge_bytes(budget, bytes.size() * kDigestCostFactor);
  const ValueDigest digest = compute_digest(bytes);
  add_value(digest, value);
  return digest;
}

const Value* SharedValueTable::find_value(const ValueDigest& digest) const {
  const auto address = addresses_.find(digest);
  return address != addresses_.end() ? &entries_.at(address->second).value : nullptr;
}

void SharedValueTable::add_value(const ValueDigest& digest, const Value& value) {
  GRAPH_CHECK(value.get_byte_size() > sizeof(Value), "an inline {} cannot be shared",
              get_type_name(value.get_type()));
  if (added_bytes_ > referenced_bytes_ + settings_.scale_threshold(kMinRemovedBytes)) {
    remove_unreferenced_values();
  }
  added_bytes_ += value.get_byte_size();
  entries_.try_emplace(value.get_address(), Entry{value, digest});
  addresses_.try_emplace(digest, value.get_address());
}

void SharedValueTable::remove_unreferenced_values() {
  record_work(std::ssize(entries_) * 4);
  referenced_bytes_ = added_bytes_ = 0;
  addresses_.clear();
  std::vector<Value> removed_values;  // Freed last, so the order of the visits has no effect.
  absl::erase_if(entries_, [&](auto& element) {
    auto& [address, entry] = element;
    if (entry.value.get_reference_count() == 1) {
      removed_values.push_back(entry.value);
      return true;
    }
    addresses_.try_emplace(entry.digest, address);
    referenced_bytes_ += entry.value.get_byte_size();
    return false;
  });
}

}  // namespace epochgraph
