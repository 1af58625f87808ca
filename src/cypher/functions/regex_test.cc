#include "cypher/functions/regex.h"

#include <gtest/gtest.h>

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
