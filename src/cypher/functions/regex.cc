#include "cypher/functions/regex.h"

#include <absl/cleanup/cleanup.h>
#include <re2/re2.h>
#include <re2/set.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "base/check.h"
#include "base/query_isolation.h"
#include "base/result.h"
#include "base/text.h"
#include "cypher/functions/reduced_alphabet.h"
#include "cypher/functions/regex_translator.h"
#include "cypher/limits.h"

namespace epochgraph {
namespace {

constexpr std::size_t kMaxRegexBytes = 16 << 10;
// RE2's limits on a program together with its automaton, and their sum in one thread's cache.
constexpr std::int64_t kMaxRegexMemoryBytes = 2 << 20;
constexpr std::int64_t kSmallRegexMemoryBytes = 512 << 10;
constexpr std::int64_t kMaxCacheBytes = 64 << 20;
// Under this limit RE2 abandons a compilation after about 4,000 instructions. Such a program is
// small.
constexpr std::int64_t kProbeMemoryBytes = 48 << 10;
constexpr WorkBudget kProbeCost = 20'000;
constexpr WorkBudget kInstructionCost = 16;
// The worst case of a match is the product of the text's bytes and the program's instructions.
constexpr std::int64_t kMatchProductPerUnit = 64;
constexpr std::int64_t kMaxMatchProduct = std::int64_t{1} << 34;
constexpr std::int64_t kLongMatchProduct = std::int64_t{1} << 28;
// Testing a character for one property counts as this many instructions.
constexpr std::int64_t kInstructionsPerProperty = 128;

// Of the automaton of an interruptible match, which must have room for a few of its largest states.
constexpr std::int64_t kSetMemoryBytes = 4 * kMaxRegexMemoryBytes;

std::atomic<bool> is_long_match_running = false;
constinit thread_local const std::atomic<bool>* cancellation_flag = nullptr;
constinit thread_local bool is_match_interruptible = false;

struct AutomatonFailure {};

struct CompiledRegex {
  std::unique_ptr<RE2> matcher;  // Null if the program is large, and only an event loop wanted it.
  AnchorLimits limits;
  std::int64_t byte_count = kSmallRegexMemoryBytes / 8;
  std::unique_ptr<ReducedAlphabet> alphabet;  // If set, `matcher` reads its symbols.

  std::int64_t get_instruction_count() const {
    return matcher->ProgramSize() +
           (alphabet ? alphabet->get_property_count() * kInstructionsPerProperty : 0);
  }
};

// A memo: it changes no result.
class RegexCache {
 public:
  const CompiledRegex* find_regex(std::string_view pattern) const {
    const auto entry = entries_.find(pattern);
    return entry == entries_.end() ? nullptr : &entry->second;
  }

  // Evicts the neighbors of `pattern`. Evicting the oldest entries would miss on every pattern of
  // a list that is slightly too long.
  const CompiledRegex& insert_regex(std::string_view pattern, CompiledRegex regex) {
    while (byte_count_ + regex.byte_count + ReducedAlphabet::count_excess_matcher_bytes() >
               kMaxCacheBytes ||
           entries_.contains(pattern)) {
      auto victim = entries_.lower_bound(pattern);
      if (victim == entries_.end()) victim = entries_.begin();
      byte_count_ -= victim->second.byte_count;
      entries_.erase(victim);
    }
    const CompiledRegex& inserted = entries_.emplace(pattern, std::move(regex)).first->second;
    byte_count_ += inserted.byte_count;
    return inserted;
  }

 private:
  std::map<std::string, CompiledRegex, std::less<>> entries_;
  std::int64_t byte_count_ = 0;
};

// Unicode classes, and case folding of ranges, dominate the translation and the parsing.
WorkBudget estimate_parsing_work(std::string_view pattern) {
  constexpr WorkBudget kBaseCost = 500;
  constexpr WorkBudget kByteCost = 16;
  constexpr WorkBudget kClassCost = 8000;
  const bool may_fold_case =
      pattern.find("(?") != std::string_view::npos && pattern.find('u') != std::string_view::npos;
  WorkBudget work = kBaseCost + std::ssize(pattern) * kByteCost;
  for (std::size_t index = 1; index < pattern.size(); ++index) {
    const bool is_class =
        pattern[index - 1] == '\\' && (pattern[index] == 'p' || pattern[index] == 'P');
    if (is_class || (may_fold_case && pattern[index] == '-')) work += kClassCost;
  }
  return work;
}

std::unique_ptr<RE2> build_matcher(const std::string& pattern, std::int64_t max_memory_bytes) {
  RE2::Options options(RE2::Quiet);
  options.set_never_capture(true);
  options.set_max_mem(max_memory_bytes);
  return std::make_unique<RE2>(pattern, options);
}

const CompiledRegex& compile_regex(std::string_view pattern, bool is_on_event_loop,
                                   absl::FunctionRef<void(WorkBudget)> charge_work) {
  thread_local RegexCache cache;
  if (const CompiledRegex* cached = cache.find_regex(pattern)) {
    if (cached->matcher) return *cached;
    if (is_on_event_loop) throw LongEvaluation();
  }
  if (pattern.size() > kMaxRegexBytes) {
    throw_error(ErrorCode::kLimitExceeded,
                "a regular expression of {} bytes exceeds the limit of {} bytes", pattern.size(),
                kMaxRegexBytes);
  }
  charge_work(estimate_parsing_work(pattern));
  const TranslatedRegex translated = translate_regex(pattern);
  std::unique_ptr<ReducedAlphabet> alphabet = ReducedAlphabet::try_create(translated);
  const std::string& final_pattern = alphabet ? alphabet->get_pattern() : translated.pattern;
  const bool is_large =
      build_matcher(final_pattern, kProbeMemoryBytes)->error_code() == RE2::ErrorPatternTooLarge;
  if (is_large && is_on_event_loop) {
    cache.insert_regex(pattern, {});
    charge_work(kProbeCost);
    throw LongEvaluation();
  }
  const std::int64_t byte_count = is_large ? kMaxRegexMemoryBytes : kSmallRegexMemoryBytes;
  CompiledRegex regex{build_matcher(final_pattern, byte_count), translated.limits, byte_count};
  regex.alphabet = std::move(alphabet);
  if (!regex.matcher->ok()) {
    throw_error(ErrorCode::kEvaluationError,
                "the regular expression {} is invalid or unsupported: {}", quote_text(pattern),
                quote_text(regex.matcher->error()));
  }
  const CompiledRegex& inserted = cache.insert_regex(pattern, std::move(regex));
  charge_work(inserted.matcher->ProgramSize() * kInstructionCost);
  return inserted;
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

// RE2 matches with a lazy DFA, and calls a hook whenever that has filled its memory. If that
// happens too often, it falls back to an NFA, which calls no hook and may run for a minute.
// RE2::Set has no such fallback. The hooks run before RE2 changes any state, so they can throw.
bool match_interruptibly(std::string_view text, const RE2& matcher) {
  static std::once_flag once;
  std::call_once(once, [] {
    re2::hooks::SetDFAStateCacheResetHook([](const re2::hooks::DFAStateCacheReset& /*event*/) {
      if (is_match_interruptible && cancellation_flag->load(std::memory_order_relaxed))
        throw_error(ErrorCode::kCancelled, "the query was cancelled");
    });
    re2::hooks::SetDFASearchFailureHook([](const re2::hooks::DFASearchFailure& /*event*/) {
      if (is_match_interruptible) throw AutomatonFailure();
    });
  });
  is_match_interruptible = true;
  const absl::Cleanup end_match = [] { is_match_interruptible = false; };
  try {
    return RE2::FullMatch(text, matcher);
  } catch (const AutomatonFailure&) {
    require_spare_memory(2 * kSetMemoryBytes);
  }
  RE2::Options options = matcher.options();
  options.set_max_mem(kSetMemoryBytes);
  RE2::Set set(options, RE2::ANCHOR_BOTH);
  try {
    if (set.Add(matcher.pattern(), nullptr) == 0 && set.Compile()) return set.Match(text, nullptr);
  } catch (const AutomatonFailure&) {
    // The NFA needs no memory for states.
  }
  is_match_interruptible = false;
  return RE2::FullMatch(text, matcher);
}

}  // namespace

MatchCancellationScope::MatchCancellationScope(const std::atomic<bool>& is_cancelled) {
  GRAPH_CHECK(cancellation_flag == nullptr, "the thread already has a MatchCancellationScope");
  cancellation_flag = &is_cancelled;
}

MatchCancellationScope::~MatchCancellationScope() { cancellation_flag = nullptr; }

LongMatchSlot::LongMatchSlot() {
  constexpr std::chrono::milliseconds kPollInterval(5);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  while (is_long_match_running.exchange(true)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      throw_error(ErrorCode::kThrottled,
                  "overloaded: another query is matching a long text with a regular expression");
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

LongMatchSlot::~LongMatchSlot() { is_long_match_running = false; }

void prepare_regex_match(std::string_view text, std::string_view pattern, bool is_on_event_loop,
                         absl::FunctionRef<void(WorkBudget)> charge_work) {
  const std::int64_t instruction_count =
      compile_regex(pattern, is_on_event_loop, charge_work).get_instruction_count();
  const std::int64_t product = std::ssize(text) * instruction_count;
  if (product > kMaxMatchProduct) {
    throw_error(ErrorCode::kLimitExceeded,
                "a text of {} bytes times the {} instructions of the regular expression {} exceeds "
                "the limit of {}",
                text.size(), instruction_count, quote_text(pattern), kMaxMatchProduct);
  }
  charge_work(product / kMatchProductPerUnit);
}

std::size_t measure_regex_compilation(std::string_view pattern) {
  const CompiledRegex& regex = compile_regex(pattern, false, [](WorkBudget /*cost*/) {});
  return regex.matcher->ProgramSize() + estimate_parsing_work(pattern) / kInstructionCost;
}

bool match_regex(std::string_view text, std::string_view pattern) {
  const CompiledRegex& regex = compile_regex(pattern, false, [](WorkBudget /*cost*/) {});
  if (exceeds_limits(text, regex.limits)) {
    throw_error(
        ErrorCode::kEvaluationError,
        R"(^ or $ in the regular expression {} is unsupported for the line breaks of {}; use \A, \z or \R)",
        quote_text(pattern), quote_text(text));
  }
  // A mapping is no query, and would take the error for an invalid message.
  std::optional<LongMatchSlot> slot;
  if (std::ssize(text) * regex.get_instruction_count() > kLongMatchProduct &&
      isolation_internal::scope_depth > 0) {
    slot.emplace();
  }
  std::string buffer;
  const std::string_view symbols = regex.alphabet ? regex.alphabet->map_text(text, buffer) : text;
  return slot && cancellation_flag != nullptr ? match_interruptibly(symbols, *regex.matcher)
                                              : RE2::FullMatch(symbols, *regex.matcher);
}

}  // namespace epochgraph
