#include "cypher/functions/regex_translator.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include "base/result.h"
#include "base/text.h"
#include "cypher/functions/character_set.h"
#include "cypher/value/unicode.h"

namespace epochgraph {
namespace {

constexpr int kMaxNestingDepth = 200;
constexpr std::size_t kMaxTranslatedBytes = 1 << 20;

// Replaces each \Q...\E by its escaped characters.
std::string expand_quotations(std::string_view pattern) {
  std::string expanded;
  for (bool is_quoted = false; !pattern.empty();) {
    std::size_t size = 2;
    if (pattern.starts_with(is_quoted ? "\\E" : "\\Q")) {
      is_quoted = !is_quoted;
    } else {
      size = std::min<std::size_t>(!is_quoted && pattern[0] == '\\' ? 2 : 1, pattern.size());
      expanded += is_quoted && absl::ascii_isascii(pattern[0])
                      ? fmt::format("\\x{:02x}", static_cast<int>(pattern[0]))
                      : std::string(pattern.substr(0, size));
    }
    pattern.remove_prefix(size);
  }
  return expanded;
}

// The output has no flags: each character or class becomes an explicit class.
class RegexTranslator {
 public:
  explicit RegexTranslator(std::string_view pattern)
      : pattern_(pattern), expanded_(expand_quotations(pattern)), rest_(expanded_) {}

  TranslatedRegex translate_pattern() {
    translate_alternatives(0);
    if (!rest_.empty()) throw_syntax_error("a ) has no (");
    if ((anchors_ & kAtLineStart) != 0)
      output_.limits.excludes_empty_text = output_.limits.excludes_final_terminator = true;
    return std::move(output_);
  }

 private:
  // What may hold at the current position of the pattern. Java's $ also matches before a final line
  // terminator, and its multiline ^ does not match at the end of the text.
  enum Anchor : std::uint8_t { kAfterEnd = 1, kAtLineStart = 2 };

  [[noreturn]] void throw_syntax_error(std::string_view cause) const {
    throw_error(ErrorCode::kEvaluationError, "in the regular expression {}, {}",
                quote_text(pattern_), cause);
  }
  CharacterSet require_set(std::optional<CharacterSet> set) const {
    if (!set) throw_syntax_error(R"(this use of \p is unsupported)");
    return *std::move(set);
  }
  void check_limits(int depth) const {
    if (depth <= kMaxNestingDepth && output_.pattern.size() <= kMaxTranslatedBytes) return;
    throw_error(ErrorCode::kLimitExceeded,
                "a regular expression exceeds {} levels of nesting, or {} bytes once its classes "
                "are expanded",
                kMaxNestingDepth, kMaxTranslatedBytes);
  }

  bool has_flag(char flag) const { return flags_.find(flag) != std::string::npos; }
  bool accept_format(const RE2& format, auto*... groups) {
    re2::StringPiece input(rest_);
    if (!RE2::Consume(&input, format, groups...)) return false;
    rest_ = {input.data(), input.size()};
    return true;
  }
  void skip_comments() {
    static const RE2 kComments(R"((?:[\t-\r ]|#[^\n\r\x85\x{2028}\x{2029}]*)+)");
    static const RE2 kUnixComments(R"((?:[\t-\r ]|#[^\n]*)+)");
    if (has_flag('x')) accept_format(has_flag('d') ? kUnixComments : kComments);
  }
  bool is_at(std::string_view text) {
    skip_comments();
    return rest_.starts_with(text);
  }
  bool accept_text(std::string_view text) {
    if (!is_at(text)) return false;
    rest_.remove_prefix(text.size());
    return true;
  }
  std::int32_t take_character() {
    const Character character = rest_.empty() ? Character() : decode_character(rest_);
    if (character.code_point < 0) throw_syntax_error("a class or an escape is incomplete");
    rest_.remove_prefix(character.byte_count);
    return character.code_point;
  }

  void translate_alternatives(int depth) {
    const int initial_anchors = anchors_;
    int final_anchors = 0;
    while (!is_at(")") && !rest_.empty()) {
      check_limits(depth);
      if (accept_text("|")) {
        end_alternative();
        output_.pattern += '|';
        final_anchors |= std::exchange(anchors_, initial_anchors);
      } else {
        translate_repetition(depth);
      }
    }
    end_alternative();
    anchors_ |= final_anchors;
  }

  // RE2 reads [Kk] as a case-folded literal. When it merges alternatives of one character into a
  // class, it adds the Unicode variants of k and s, and omits the upper case of a letter whose
  // lower case the class has already. An empty group prevents the merge, but enlarges the program.
  void end_alternative() {
    if (output_.pattern.size() == unmergeable_end_offset_) output_.pattern += "(?:)";
  }

  // Call after appending the class that matches `matched`, which is absent if it is unknown.
  void track_case_folding(const std::optional<CharacterSet>& matched) {
    const bool has_ranges = matched && matched->properties.empty();
    has_lone_lower_case_ |= !has_ranges || matched->has_lower_case_without_upper_case();
    const std::optional<char> letter = has_ranges ? matched->find_case_pair() : std::nullopt;
    if (letter == 'k' || letter == 's' || (letter && has_lone_lower_case_))
      unmergeable_end_offset_ = output_.pattern.size();
  }

  void translate_repetition(int depth) {
    static const RE2 kFlags(R"(\(\?([a-zA-Z]*)(?:-([a-zA-Z]*))?\))");
    static const RE2 kQuantifier(R"(([?*+]|\{(?:0|[1-9]\d{0,3})(?:,(?:0|[1-9]\d{0,3})?)?\}))");
    if (accept_flags(kFlags)) return;
    const int initial_anchors = anchors_;
    const std::size_t initial_terminator_count = terminator_atom_count_;
    const std::size_t initial_line_break_count = line_break_count_;
    translate_atom(depth);
    skip_comments();
    std::string quantifier;
    if (!accept_format(kQuantifier, &quantifier)) return;
    if (is_at("+")) throw_syntax_error("a possessive quantifier is unsupported");
    // Java does not backtrack into a repeated \R.
    if (line_break_count_ != initial_line_break_count)
      throw_syntax_error(R"(a quantifier on \R is unsupported; use \v)");
    accept_text("?");  // Reluctance does not change whether the whole text matches.
    output_.pattern += quantifier;
    if (quantifier != "?" && terminator_atom_count_ != initial_terminator_count)
      count_terminator_atom();
    if (quantifier == "?" || quantifier == "*" || quantifier.starts_with("{0"))
      anchors_ |= initial_anchors;
  }

  void translate_atom(int depth) {
    static const RE2 kBoundary(R"((\\[AzbB]))");
    if (std::string boundary; accept_format(kBoundary, &boundary)) {
      output_.pattern += boundary;
    } else if (accept_text("(")) {
      translate_group(depth + 1);
    } else if (accept_text("[")) {
      const bool is_negated = accept_negation();
      append_set(parse_class(depth + 1), is_negated);
    } else if (accept_text(".")) {
      append_set(has_flag('s')   ? CharacterSet()
                 : has_flag('d') ? CharacterSet{{{'\n'}}}
                                 : get_line_terminators(),
                 true);
    } else if (accept_text("\\R")) {
      ++line_break_count_;
      output_.pattern += R"((?:\r\n|)";
      append_set(require_set(find_predefined_set('v')), false);
      output_.pattern += ')';
    } else if (has_flag('m') && (is_at("^") || is_at("$"))) {
      const bool is_start = take_character() == '^';
      output_.pattern += is_start ? "(?m:^)" : "(?m:$)";
      output_.limits.excludes_other_terminators |= !has_flag('d');
      anchors_ |= is_start ? kAtLineStart : 0;
    } else if (accept_text("^")) {
      output_.pattern += "\\A";
    } else if (accept_text("$") || accept_text("\\Z")) {
      output_.pattern += "\\z";
      anchors_ |= kAfterEnd;
    } else if (std::string_view("?*+{").find(rest_[0]) != std::string_view::npos) {
      throw_syntax_error(fmt::format("a {} starts no valid quantifier; escape it", rest_[0]));
    } else {
      append_set(parse_element(false), false);
    }
  }

  bool accept_flags(const RE2& format) {
    std::string added, removed;
    if (!accept_format(format, &added, &removed)) return false;
    for (const char flag : added + removed) {
      if (std::string_view("dimsux").find(flag) == std::string_view::npos)
        throw_syntax_error(fmt::format("the flag {} is unsupported", flag));
      std::erase(flags_, flag);
      if (removed.find(flag) == std::string::npos) flags_ += flag;
    }
    return true;
  }

  void translate_group(int depth) {
    static const RE2 kFlags(R"(\?([a-zA-Z]*)(?:-([a-zA-Z]*))?:)");
    static const RE2 kName(R"(\?P?<\w+>)");
    std::string outer_flags = flags_;
    if (is_at("?") && !accept_flags(kFlags) && !accept_format(kName)) {
      throw_syntax_error("lookaround and atomic groups are unsupported");
    }
    output_.pattern += "(?:";
    translate_alternatives(depth);
    if (!accept_text(")")) throw_syntax_error("a ( has no )");
    output_.pattern += ')';
    // A group such as (k|K) becomes such a literal too.
    if (has_lone_lower_case_) unmergeable_end_offset_ = output_.pattern.size();
    flags_ = std::move(outer_flags);
  }

  void count_terminator_atom() {
    ++terminator_atom_count_;
    output_.limits.excludes_final_terminator |= (anchors_ & kAfterEnd) != 0;
  }

  void append_set(const CharacterSet& set, bool is_negated) {
    const std::size_t begin_offset = output_.pattern.size();
    output_.pattern += set.format_class(is_negated);
    output_.classes.push_back({set, is_negated, begin_offset, output_.pattern.size()});
    const std::optional<CharacterSet> matched = is_negated ? set.compute_complement() : set;
    if (!matched || matched->may_contain_line_terminator()) count_terminator_atom();
    track_case_folding(matched);
    anchors_ &= ~kAtLineStart;
  }

  bool accept_negation() { return rest_.starts_with('^') && accept_text("^"); }

  // After the [ and its negation.
  CharacterSet parse_class(int depth) {
    static const RE2 kPosixClass(R"(\[:\^?[a-z]+:\])");
    check_limits(depth);
    std::optional<CharacterSet> intersection;
    CharacterSet operand;
    for (bool has_operand = false;;) {
      if (accept_format(kPosixClass))
        throw_syntax_error(R"([:name:] is unsupported; write \p{Alpha})");
      const bool is_end = (has_operand || intersection) && accept_text("]");
      if (is_end || accept_text("&&")) {
        if (!has_operand || (!is_end && is_at("&")))
          throw_syntax_error("an operand of && is missing");
        intersection =
            intersection ? require_set(intersection->compute_intersection(operand)) : operand;
        if (is_end) return *intersection;
        operand = {};
        has_operand = false;
        continue;
      }
      if (is_at("\\v-") || (intersection && is_at("&")))
        throw_syntax_error(R"(a - after \v, or a & after &&, is ambiguous; escape it)");
      has_operand = true;
      if (!accept_text("[")) {
        operand.add_set(parse_element(true));
      } else if (accept_negation()) {
        operand.add_set(require_set(parse_class(depth + 1).compute_complement()));
      } else {
        operand.add_set(parse_class(depth + 1));
      }
    }
  }

  // A predefined class, a character, or in a class a range of characters.
  CharacterSet parse_element(bool is_in_class) {
    static const RE2 kPredefined(R"(\\([dhsvwDHSVW])())");
    static const RE2 kProperty(R"(\\([pP])(\{[^}]*\}|\w))");
    if (std::string letter, name;
        accept_format(kPredefined, &letter, &name) || accept_format(kProperty, &letter, &name)) {
      const CharacterSet set =
          require_set(name.empty() ? find_predefined_set(absl::ascii_tolower(letter[0]))
                                   : find_property_set(
                                         name.size() == 1 ? name : name.substr(1, name.size() - 2),
                                         has_flag('i')));
      return absl::ascii_isupper(letter[0]) ? require_set(set.compute_complement()) : set;
    }
    CharacterRange range{parse_character()};
    if (is_in_class && !is_at("-]") && !is_at("-[") && accept_text("-")) {
      skip_comments();
      range.last = parse_character();
      if (range.last < range.first) throw_syntax_error("a range ends before its start");
    }
    CharacterSet set{{range}};
    if (!has_flag('i')) return set;
    std::string text;
    append_character(text, range.first);
    if (!has_flag('u') && text.size() > 1 &&
        convert_to_lower_case(text) != convert_to_upper_case(text)) {
      throw_syntax_error(fmt::format(
          "(?i) applies only to ASCII; write (?iu) to ignore the case of {}", quote_text(text)));
    }
    set.add_case_variants(range, has_flag('u'));
    return set;
  }

  std::int32_t parse_character() {
    static const RE2 kSurrogatePair(
        R"(u([dD][89abAB][[:xdigit:]]{2})\\u([dD][c-fC-F][[:xdigit:]]{2}))");
    static const RE2 kHexadecimal(
        R"(x([[:xdigit:]]{2})|u([[:xdigit:]]{4})|x\{0*(10[[:xdigit:]]{4}|[[:xdigit:]]{1,5})\})");
    static const RE2 kOctal("0([0-3][0-7][0-7]|[0-7][0-7]?)");
    if (const std::int32_t character = take_character(); character != '\\') return character;
    std::string first, second, third;
    if (accept_format(kSurrogatePair, &first, &second)) {
      return 0x10000 + (std::stoi(first, nullptr, 16) - 0xd800) * 0x400 +
             std::stoi(second, nullptr, 16) - 0xdc00;
    }
    if (accept_format(kHexadecimal, &first, &second, &third))
      return std::stoi(first + second + third, nullptr, 16);
    if (accept_format(kOctal, &first)) return std::stoi(first, nullptr, 8);
    const std::int32_t escaped = take_character();
    const auto letter = static_cast<char>(escaped);
    if (escaped > 0x7f || !absl::ascii_isalnum(letter)) return escaped;
    if (letter == 'c') return take_character() ^ 0x40;
    const std::size_t index = std::string_view("aefnrt").find(letter);
    if (index == std::string_view::npos)
      throw_syntax_error(fmt::format("\\{} is invalid or unsupported here", letter));
    return "\a\x1b\f\n\r\t"[index];
  }

  std::string_view pattern_;
  std::string expanded_;
  std::string_view rest_;  // Of `expanded_`.
  std::string flags_;
  int anchors_ = 0;
  std::size_t terminator_atom_count_ = 0;  // The atoms so far that may match a line terminator.
  std::size_t line_break_count_ = 0;       // The occurrences of \R so far.
  bool has_lone_lower_case_ = false;       // A class so far may have a letter only in lower case.
  std::size_t unmergeable_end_offset_ = std::string::npos;  // Of the last atom that may be folded.
  TranslatedRegex output_;
};

}  // namespace

TranslatedRegex translate_regex(std::string_view pattern) {
  return RegexTranslator(pattern).translate_pattern();
}

}  // namespace epochgraph
