#include "cypher/functions/regex.h"

#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>

#include "base/result.h"
#include "base/text.h"
#include "cypher/functions/regex_translator.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxCachedRegexCount = 32;
constexpr std::size_t kMaxRegexBytes = 16 << 10;
constexpr std::int64_t kMaxRegexMemoryBytes = 2 << 20;

struct CompiledRegex {
  std::unique_ptr<RE2> matcher;
  AnchorLimits limits;
};

// The cache is a memo: it changes no result.
const CompiledRegex& compile_regex(std::string_view pattern) {
  thread_local std::map<std::string, CompiledRegex, std::less<>> cache;
  if (const auto entry = cache.find(pattern); entry != cache.end()) return entry->second;
  if (pattern.size() > kMaxRegexBytes) {
    throw_error(ErrorCode::kLimitExceeded,
                "a regular expression of {} bytes exceeds the limit of {} bytes", pattern.size(),
                kMaxRegexBytes);
  }
  RE2::Options options(RE2::Quiet);
  options.set_never_capture(true);
  options.set_max_mem(kMaxRegexMemoryBytes);
  const TranslatedRegex translated = translate_regex(pattern);
  CompiledRegex regex{std::make_unique<RE2>(translated.pattern, options), translated.limits};
  if (!regex.matcher->ok()) {
    throw_error(ErrorCode::kEvaluationError,
                "the regular expression {} is invalid or unsupported: {}", quote_text(pattern),
                quote_text(regex.matcher->error()));
  }
  if (cache.size() >= kMaxCachedRegexCount) cache.clear();
  return cache.emplace(pattern, std::move(regex)).first->second;
}

bool exceeds_limits(std::string_view text, const AnchorLimits& limits) {
  static constexpr auto kTerminators =
      std::to_array<std::string_view>({"\n", "\r", "\u0085", "\u2028", "\u2029"});
  if (limits.excludes_empty_text && text.empty()) return true;
  return std::ranges::any_of(kTerminators, [&](std::string_view terminator) {
    return (limits.excludes_final_terminator && text.ends_with(terminator)) ||
           (limits.excludes_other_terminators && terminator != "\n" &&
            text.find(terminator) != std::string_view::npos);
  });
}

}  // namespace

bool match_regex(std::string_view text, std::string_view pattern) {
  const CompiledRegex& regex = compile_regex(pattern);
  if (exceeds_limits(text, regex.limits)) {
    throw_error(
        ErrorCode::kEvaluationError,
        R"(^ or $ in the regular expression {} is unsupported for the line breaks of {}; use \A, \z or \R)",
        quote_text(pattern), quote_text(text));
  }
  return RE2::FullMatch(text, *regex.matcher);
}

}  // namespace epochgraph
