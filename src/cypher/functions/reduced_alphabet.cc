#include "cypher/functions/reduced_alphabet.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "base/query_isolation.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxPropertyCount = 6;
constexpr std::int64_t kPropertyMemoryBytes = 512 << 10;
constexpr std::int64_t kUnchargedPropertyCount = 16;  // In each thread.
constexpr std::size_t kMaxSymbolCount = 0xd000;       // The symbols stay below the surrogates.
// Of the ranges of all classes, times the combinations of properties. It bounds the rewriting.
constexpr std::size_t kMaxMappedRangeCount = 1 << 14;
constexpr std::size_t kMaxCachedSymbolCount = 4096;
constexpr std::int32_t kMaxCodePoint = 0x10ffff;

thread_local std::map<std::string, std::shared_ptr<const RE2>, std::less<>> shared_matchers;

// Removes the matchers that no pattern uses, while there are more than kUnchargedPropertyCount.
void remove_unused_matchers() {
  for (auto entry = shared_matchers.begin();
       entry != shared_matchers.end() && std::ssize(shared_matchers) > kUnchargedPropertyCount;) {
    entry = entry->second.use_count() == 1 ? shared_matchers.erase(entry) : std::next(entry);
  }
}

}  // namespace

std::unique_ptr<ReducedAlphabet> ReducedAlphabet::try_create(const TranslatedRegex& regex) {
  const auto has_property = [](const TranslatedClass& entry) {
    return !entry.set.properties.empty();
  };
  if (std::ranges::none_of(regex.classes, has_property)) return nullptr;
  auto alphabet = std::make_unique<ReducedAlphabet>();
  std::size_t range_count = 0;
  for (const TranslatedClass& entry : regex.classes) {
    if (!alphabet->try_add_class(entry.set)) return nullptr;
    range_count += 1 + entry.set.ranges.size();
  }
  std::vector<std::int32_t>& starts = alphabet->interval_starts_;
  std::ranges::sort(starts);
  starts.erase(std::unique(starts.begin(), starts.end()), starts.end());
  if (starts.size() << alphabet->properties_.size() > kMaxSymbolCount ||
      range_count << alphabet->properties_.size() > kMaxMappedRangeCount) {
    return nullptr;
  }
  std::size_t offset = 0;
  for (const TranslatedClass& entry : regex.classes) {
    alphabet->pattern_.append(regex.pattern, offset, entry.begin_offset - offset);
    alphabet->pattern_ += alphabet->map_class(entry.set).format_class(entry.is_negated);
    offset = entry.end_offset;
  }
  alphabet->pattern_.append(regex.pattern, offset);
  return alphabet;
}

std::int64_t ReducedAlphabet::count_excess_matcher_bytes() {
  remove_unused_matchers();
  return std::max<std::int64_t>(std::ssize(shared_matchers) - kUnchargedPropertyCount, 0) *
         kPropertyMemoryBytes;
}

std::shared_ptr<const RE2> ReducedAlphabet::compile_property(std::string_view name) {
  remove_unused_matchers();
  if (const auto entry = shared_matchers.find(name); entry != shared_matchers.end()) {
    return entry->second;
  }
  RE2::Options options(RE2::Quiet);
  options.set_max_mem(kPropertyMemoryBytes);
  auto matcher = std::make_shared<const RE2>(name, options);
  if (matcher->ok()) shared_matchers.emplace(name, matcher);
  return matcher;
}

bool ReducedAlphabet::try_add_class(const CharacterSet& set) {
  for (const auto& [first, last] : set.ranges) {
    if (first > kFirstSymbol) interval_starts_.push_back(first);
    if (last >= kFirstSymbol && last < kMaxCodePoint) interval_starts_.push_back(last + 1);
  }
  for (std::string_view names = set.properties; !names.empty();) {
    const std::string_view name = names.substr(0, names.find('}') + 1);
    names.remove_prefix(name.size());
    if (std::ranges::count(properties_, name, &Property::name) > 0) continue;
    if (properties_.size() == kMaxPropertyCount) return false;
    Property& property =
        properties_.emplace_back(Property{std::string(name), compile_property(name)});
    if (!property.matcher->ok()) return false;
    for (std::size_t code = 0; code < property.ascii_members.size(); ++code) {
      property.ascii_members[code] =
          RE2::FullMatch(std::string(1, static_cast<char>(code)), *property.matcher);
    }
  }
  return true;
}

std::int32_t ReducedAlphabet::compute_symbol(std::int32_t property_mask,
                                             std::int32_t code_point) const {
  const auto interval_index =
      std::ranges::upper_bound(interval_starts_, code_point) - interval_starts_.begin() - 1;
  return static_cast<std::int32_t>(kFirstSymbol + property_mask * std::ssize(interval_starts_) +
                                   interval_index);
}

CharacterSet ReducedAlphabet::map_class(const CharacterSet& set) const {
  CharacterSet mapped;
  std::int32_t class_mask = 0;
  for (std::size_t index = 0; index < properties_.size(); ++index) {
    if (set.properties.find(properties_[index].name) == std::string::npos) continue;
    class_mask |= 1 << index;
    for (std::int32_t code = 0; code < kFirstSymbol; ++code) {
      if (properties_[index].ascii_members[code]) mapped.ranges.push_back({code});
    }
  }
  for (const auto& [first, last] : set.ranges) {
    if (first < kFirstSymbol) mapped.ranges.push_back({first, std::min(last, kFirstSymbol - 1)});
  }
  for (std::int32_t mask = 0; mask < 1 << properties_.size(); ++mask) {
    const auto add_range = [&](std::int32_t first, std::int32_t last) {
      if (last < kFirstSymbol) return;
      mapped.ranges.push_back(
          {compute_symbol(mask, std::max(first, kFirstSymbol)), compute_symbol(mask, last)});
    };
    if ((mask & class_mask) != 0) add_range(kFirstSymbol, kMaxCodePoint);
    for (const auto& [first, last] : set.ranges) add_range(first, last);
  }
  return mapped;
}

std::string_view ReducedAlphabet::map_text(std::string_view text, std::string& buffer) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return text;
  // A character of two bytes may get a symbol of three.
  const std::size_t max_byte_count = text.size() + text.size() / 2;
  require_spare_memory(max_byte_count);
  buffer.reserve(max_byte_count);
  while (!text.empty()) {
    const auto [code_point, byte_count] = decode_character(text);
    if (code_point < kFirstSymbol) {
      buffer += code_point < 0 ? '\xff' : text[0];  // No class matches an invalid byte.
    } else {
      if (cached_symbols_.size() == kMaxCachedSymbolCount) cached_symbols_.clear();
      auto entry = cached_symbols_.find(code_point);
      if (entry == cached_symbols_.end()) {
        std::int32_t mask = 0;
        for (std::size_t index = 0; index < properties_.size(); ++index) {
          if (RE2::FullMatch(text.substr(0, byte_count), *properties_[index].matcher)) {
            mask |= 1 << index;
          }
        }
        entry = cached_symbols_.emplace(code_point, compute_symbol(mask, code_point)).first;
      }
      append_character(buffer, entry->second);
    }
    text.remove_prefix(byte_count);
  }
  return buffer;
}

}  // namespace epochgraph
