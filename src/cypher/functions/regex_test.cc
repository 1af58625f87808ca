#include "cypher/functions/regex.h"

#include <gtest/gtest.h>

#include <re2/re2.h>

#include <array>
#include <random>
#include <thread>

#include "cypher/functions/regex_translator.h"
#include "cypher/value/test_values.h"

namespace epochgraph::test {
namespace {

std::string describe_match(std::string_view text, std::string_view pattern) {
  return describe_outcome([&] { return Value::make_bool(match_regex(text, pattern)); });
}

TEST(RegexTest, HasTheMeaningOfJava) {
  struct Case {
    std::string_view pattern;
    std::string_view matching_text;
    std::string_view other_text;
  };
  for (const auto& [pattern, matching_text, other_text] : std::initializer_list<Case>{
           {"[a-z&&[^aeiou]]", "b", "e"},
           {"[a-d[m-p]]", "n", "a]"},
           {"[^a[b]]", "c", "b"},
           {"[]a-]+", "]-a", "b"},
           {"a.b", "aéb", "a\rb"},
           {"(?d).(?s).", "\r\n", "\n\n"},
           {R"(\s\v\h)", "\v\n\u00a0", "\v\n\n"},
           {R"(a\Rb)", "a\r\nb", "a\n\rb"},
           {R"(\0101\cA\e\u00e9\x{1F600}\uD83D\uDE00)", "A\x01\x1bé😀😀", ""},
           {R"(\Qa.\E+)", "a..", "ab"},
           {R"(\p{Alpha}\p{IsGreek}\P{L})", "aβ1", "éβ1"},
           {R"([^\p{Lu}\d])", "é", "É"},
           {"(?i)k[^a]", "Kb", "\u212ab"},
           {"(?iu)müller[^é]", "MÜLLERe", "müllerÉ"},
           {"(a(?i)b)c", "aBc", "aBC"},
           {"(?x) a b+ # comment\n [c d]", "abbd", "ab "},
           {"(?<name>a){2,}?", "aaa", "a"},
           {R"(^a(\s|$).*\Z)", "a b", "ab\n"},
           {"(?ms).*^b$.*", "a\nb\n", "ab\n"},
       }) {
    EXPECT_EQ(describe_match(matching_text, pattern), "true") << pattern;
    EXPECT_EQ(describe_match(other_text, pattern), "false") << pattern;
  }
}

TEST(RegexTest, AlternativeOfOneLetterMatchesExactlyItsTwoCases) {
  for (const std::string_view pattern : {"k|[kK]", "[a-z]|(?i:k)", "(?i)k|x", R"((?i)\d|k)",
                                         "[a-z]|(k|K)", "(k|K)|x", R"(\p{Nd}|k|[kK])"}) {
    for (const std::string_view text : {"k", "K"})
      EXPECT_EQ(describe_match(text, pattern), "true") << pattern << " on " << text;
    EXPECT_EQ(describe_match("\u212a", pattern), "false") << pattern;
  }
  EXPECT_EQ(describe_match("CASH", R"((?i)ca(\W|s)h)"), "true");
  EXPECT_EQ(describe_match("a\u017f", "(?i)as|ax"), "false");
}

TEST(RegexTest, RepeatedListOfCodesCompiles) {
  std::vector<std::string> codes;
  for (char first = 'A'; first < 'K'; ++first) {
    for (char second = 'A'; second <= 'Z'; ++second) codes.push_back({first, second});
  }
  for (const char* flags : {"", "(?i)"}) {
    const std::string pattern = fmt::format("{}(({}),?){{1,260}}", flags, fmt::join(codes, "|"));
    EXPECT_EQ(describe_match("AD,JZ", pattern), "true") << flags;
  }
}

TEST(RegexTest, ReducedAlphabetMatchesLikeTheOriginalPattern) {
  const std::vector<std::string> atoms = {R"(\p{L})",
                                          R"(\P{L})",
                                          R"(\p{Lu})",
                                          R"([^\p{Ll}\d])",
                                          R"([\p{IsGreek}é-ü])",
                                          R"(\p{Nd})",
                                          R"([^\P{Han}a])",
                                          R"([\p{So}\P{Latin}])",
                                          R"((?iu:é))",
                                          R"([a-\x{80}])",
                                          R"([^\x{81}-β])",
                                          ".",
                                          R"(\h)",
                                          R"(\W)",
                                          R"((?:\b))",
                                          "😀",
                                          "a",
                                          R"([β-\x{10ffff}])"};
  const std::vector<std::string> quantifiers = {"", "", "*", "?", "{1,2}", "|"};
  const std::vector<std::string> characters = {
      "a",      "Z",  "7",      " ",  "\n", "\x7f",       "\u0080", "\u0081", "\u0085",
      "\u00a0", "è",  "é",      "É",  "ü",  "ý",          "β",      "γ",      "Ω",
      "٣",      "中", "\u2028", "😀", "𐐀",  "\U0010ffff", "\xff"};
  std::mt19937 random(1);
  const auto pick_element = [&](const auto& list) { return list[random() % list.size()]; };
  int match_count = 0;
  for (int pattern_index = 0; pattern_index < 150; ++pattern_index) {
    std::string pattern;
    for (int index = 0; index < 3; ++index) {
      pattern += pick_element(atoms);
      pattern += pick_element(quantifiers);
    }
    const RE2 original(translate_regex(pattern).pattern);
    for (int text_index = 0; text_index < 200; ++text_index) {
      std::string text;
      for (int index = 0; index <= text_index % 4; ++index) text += pick_element(characters);
      const bool is_match = RE2::FullMatch(text, original);
      ASSERT_EQ(match_regex(text, pattern), is_match) << pattern << " on " << text;
      match_count += is_match ? 1 : 0;
    }
  }
  EXPECT_GT(match_count, 1000);
}

TEST(RegexTest, ListOfPatternsWithUnicodeClassesStaysCompiled) {
  // A new thread has an empty cache.
  std::jthread([] {
    std::array<WorkBudget, 2> work_by_round{};
    for (WorkBudget& work : work_by_round) {
      for (int index = 0; index < 100; ++index) {
        prepare_regex_match("", fmt::format(R"(\p{{Lu}}\p{{Ll}}+ spam{})", index), false,
                            [&](WorkBudget cost) { work += cost; });
      }
    }
    EXPECT_GT(work_by_round[0], 0);
    EXPECT_EQ(work_by_round[1], 0);
  }).join();
}

TEST(RegexTest, EarlierPropertiesDoNotKeepAListOfPatternsFromTheCache) {
  std::jthread([] {
    for (const char* script : {"Arabic", "Armenian", "Bengali", "Cyrillic", "Devanagari",
                               "Ethiopic", "Georgian", "Greek", "Gujarati", "Han", "Hangul",
                               "Hebrew", "Hiragana", "Katakana", "Khmer", "Lao", "Tamil", "Thai"}) {
      match_regex("", fmt::format(R"(.*\p{{Is{}}}.*)", script));
    }
    WorkBudget work = 0;
    for (int round = 0; round < 2; ++round) {
      work = 0;
      for (int index = 0; index < 100; ++index) {
        prepare_regex_match("", fmt::format(R"(\p{{Lu}}\p{{Ll}}+ spam{})", index), false,
                            [&](WorkBudget cost) { work += cost; });
      }
    }
    EXPECT_EQ(work, 0);
  }).join();
}

TEST(RegexTest, RefusesInvalidAndUntranslatableSyntax) {
  for (const std::string_view pattern : {"a++",
                                         "(?>a)",
                                         "(?=a)a",
                                         R"((a)\1)",
                                         R"((?U)\w)",
                                         "(?i)é",
                                         "[[:alpha:]]",
                                         R"([\p{L}&&[^a]])",
                                         R"(\p{InGreek})",
                                         R"(\pC)",
                                         R"(\b{g})",
                                         R"(\C)",
                                         "a{,2}",
                                         "a{1001}",
                                         "a{99999999999}",
                                         "a**",
                                         "[b-a]",
                                         "[a",
                                         "(a",
                                         "a)",
                                         "\\"}) {
    EXPECT_EQ(describe_match("a", pattern), "EVALUATION_ERROR") << pattern;
  }
  EXPECT_EQ(describe_match("a", std::string(10'000, '(')), "LIMIT_EXCEEDED");
  EXPECT_EQ(describe_match("a", std::string(10'000, '[')), "LIMIT_EXCEEDED");
}

TEST(RegexTest, RefusesTextOnWhichAnAnchorWouldDiffer) {
  EXPECT_EQ(describe_match("a\n", R"(a$\s)"), "EVALUATION_ERROR");
  EXPECT_EQ(describe_match("a\r\nb", R"((?m)a$\s+b)"), "EVALUATION_ERROR");
  EXPECT_EQ(describe_match("a\n", R"((?m)a\n^)"), "EVALUATION_ERROR");
}

}  // namespace
}  // namespace epochgraph::test
