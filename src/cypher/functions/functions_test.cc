// Operators and scalar functions, on constant expressions.
#include <gtest/gtest.h>

#include "cypher/functions/test_expressions.h"

namespace epochgraph::test {
namespace {

TEST(FunctionsTest, Literals) {
  expect_outcomes({
      {"[-9223372036854775808, 0x7FFFFFFFFFFFFFFF, -0o17, 1_000]",
       "[-9223372036854775808,9223372036854775807,-15,1000]"},
      {"[.5, 1e3, -1.5E-1] /* comment */", "[0.5,1000.0,-0.15]"},
      {R"('a\'\u00e9\uD83D\uDE00\\' + "\"")", R"("a'é😀\\\"")"},
      {"{`a b`: 1, null: 2, `x``y`: 3}", R"({"a b":1,"null":2,"x`y":3})"},
      {"9223372036854775808", "INVALID_QUERY"},
      {"0x", "INVALID_QUERY"},
      {"0x1A2b3j4", "INVALID_QUERY"},
      {"1.34E999", "INVALID_QUERY"},
      {R"('\uH')", "INVALID_QUERY"},
      {R"('\uD83D')", "INVALID_QUERY"},
      {"{1B2c3e67: 1}", "INVALID_QUERY"},
      {"[1, , 2]", "INVALID_QUERY"},
      {"42 — 41", "INVALID_QUERY"},
  });
}

TEST(FunctionsTest, Arithmetic) {
  expect_outcomes({
      {"[7 / 2, -7 % 3, 7 / 2.0, 2 ^ 3 ^ 2, -3 ^ 2, 1 + 2 * 3, -(3) + 2]",
       "[3,-1,3.5,64.0,9.0,7,-1]"},
      {"[1.0 / 0, 0.0 / 0, 1 + null, -9223372036854775808 % -1]", R"(["Infinity","NaN",null,0])"},
      {"['a' + 1, 1.0 + 'a', [1] + 2, 0 + [1], [1] + [[2]]]",
       R"(["a1","1.0a",[1,2],[0,1],[1,[2]]])"},
      {"1 / 0", "EVALUATION_ERROR"},
      {"1 % 0", "EVALUATION_ERROR"},
      {"9223372036854775807 + 1", "EVALUATION_ERROR"},
      {"-9223372036854775808 / -1", "EVALUATION_ERROR"},
      {"abs(-9223372036854775808)", "EVALUATION_ERROR"},
      {"'a' * 2", "INVALID_QUERY"},
  });
}

TEST(FunctionsTest, Predicates) {
  expect_outcomes({
      {"[1 IN [1.0], 2 IN [1, null], null IN [], [1] IN [[1]]]", "[true,null,false,true]"},
      {"[1 < 'a', 1 < 0.0 / 0, [1, 0] >= [1], [1, 2] >= [1, null]]", "[null,false,true,null]"},
      {"[1 < 1 + 1 <= 2, 1 < 1 + 1 < 2, 1 < 1 + 1 < null]", "[true,false,null]"},
      {"[NOT 1 = 2, true XOR null, false = true IS NULL]", "[true,null,true]"},
      {"['ab' STARTS WITH 'a', 'ab' ENDS WITH '', 1 CONTAINS 'a']", "[true,true,null]"},
      {"['aé' =~ 'a.', 'ab' =~ 'a', 'AB' =~ '(?i)ab']", "[true,false,true]"},
      {"'a' =~ '('", "EVALUATION_ERROR"},
  });
}

TEST(FunctionsTest, Lists) {
  expect_outcomes({
      {"[[1, 2, 3][-1], [1][5], [1, 2, 3][1..], [1, 2, 3][-5..-1], [1][null..]]",
       "[3,null,[2,3],[1,2],null]"},
      {"[range(0, 7, 3), range(1, 0), range(0, -1, 2), range(2, 0, -1)]",
       "[[0,3,6],[],[],[2,1,0]]"},
      {"range(9223372036854775806, 9223372036854775807, 5)", "[9223372036854775806]"},
      {"[head([]), last([1, 2]), tail([]), reverse([1, 2]), isEmpty({})]",
       "[null,2,[],[2,1],true]"},
      {"[coalesce(null, 1, 2), nullIf(1, 1.0), keys({b: null, a: 1})]", R"([1,null,["a","b"]])"},
      {"range(0, 9223372036854775807)", "LIMIT_EXCEEDED"},
      {"range(0, 1, 0)", "EVALUATION_ERROR"},
      {"[1][0.0]", "INVALID_QUERY"},
  });
}

TEST(FunctionsTest, StringsCountCharacters) {
  expect_outcomes({
      {"[size('aé😀'), reverse('aé😀'), substring('aé😀b', 1, 2)]", R"([3,"😀éa","é😀"])"},
      {"[left('éa', 1), right('aé', 1), right('a', 5), substring('a', 9)]", R"(["é","é","a",""])"},
      {"[toUpper('éa'), toLower('ÉA'), trim(' \\u2003a b\\t'), ltrim('xxa', 'x'), rtrim('  ')]",
       R"(["ÉA","éa","a b","a",""])"},
      {"[toUpper('Straße ﬁ ς ẞ')]", R"(["STRASSE FI Σ ẞ"])"},
      {"[split('a,,b,', ','), split('aé', ''), split('', ',')]",
       R"([["a","","b",""],["a","é"],[""]])"},
      {"[replace('aXbX', 'X', '--'), replace('ab', '', '-')]", R"(["a--b--","-a-b-"])"},
      {"left('a', -1)", "EVALUATION_ERROR"},
  });
}

TEST(FunctionsTest, Conversions) {
  expect_outcomes({
      {"[toInteger('2.9'), toInteger(-2.9), toInteger('x'), toInteger(true)]", "[2,-2,null,1]"},
      {"[toFloat('1e3'), toFloat('0x1'), toBoolean(' TRUE'), toBoolean('t')]",
       "[1000.0,null,true,null]"},
      {"toStringList([1.0, 1e7, 0.0001, 0.001, [1]])", R"(["1.0","1.0E7","1.0E-4","0.001",null])"},
      {"toInteger(1e19)", "EVALUATION_ERROR"},
      {"toIntegerOrNull(1e19)", "null"},
  });
}

TEST(FunctionsTest, Rounding) {
  expect_outcomes({
      {"[round(2.5), round(-2.5), round(3), ceil(1.2), floor(-1.2), sign(-0.5)]",
       "[3.0,-2.0,3.0,2.0,-2.0,-1]"},
      {"[round(1.005, 2), round(-9.99, 1), round(1.5, 3), round(100.0, 2)]",
       "[1.01,-10.0,1.5,100.0]"},
      {"[round(2.5, 0, 'HALF_EVEN'), round(0.35, 1, 'HALF_EVEN'), round(-1.21, 1, 'FLOOR')]",
       "[2.0,0.4,-1.3]"},
      {"round(1.0, 0, 'NEAREST')", "EVALUATION_ERROR"},
  });
}

TEST(FunctionsTest, CurrentTimeIsTheEpochs) {
  expect_outcomes({
      {"datetime() - duration('PT1H')", R"("2027-01-06T08:30:00.120Z")"},
      {"[timestamp(), epochgraph.epoch(), epochgraph.age_ms()]", "[1799227800120,815,31]"},
      {"toString(datetime({timezone: '+01:00'}))", R"("2027-01-06T10:30:00.120+01:00")"},
  });
}

TEST(FunctionsTest, DateTimes) {
  expect_outcomes({
      {"datetime('2015-W30-2T214032.1429+0100')", R"("2015-07-21T20:40:32.142Z")"},
      {"datetime('2015-202') = datetime({year: 2015, month: 7, day: 21})", "true"},
      {"datetime('2027-01-06T01:00+01:00') = datetime('2027-01-06T00:00:00Z')", "true"},
      {"datetime({epochMillis: -1})", R"("1969-12-31T23:59:59.999Z")"},
      {"datetime('2024-01-31T00:00Z') + duration('P1M')", R"("2024-02-29T00:00:00.000Z")"},
      {"[datetime('2027-01-01T23:30-02:00').hour, datetime('2027-01-01').week, "
       "datetime('2027-01-01').weekYear, datetime('2027-01-01').dayOfWeek]",
       "[23,53,2026,5]"},
      {"datetime.truncate('week', datetime())", R"("2027-01-04T00:00:00.000Z")"},
      {"duration.between(datetime('2024-03-15'), datetime('2024-01-10T12:00'))",
       R"("P-2M-4DT-12H")"},
      {"duration.inSeconds(datetime('2024-01-01'), datetime('2024-01-03')).hours", "48"},
      {"datetime('2027-02-30T00:00:00Z')", "EVALUATION_ERROR"},
      {"datetime() + duration('P8000Y')", "EVALUATION_ERROR"},
  });
}

TEST(FunctionsTest, Durations) {
  expect_outcomes({
      {"[duration('P0.75M'), duration('P2.5W'), duration('-PT1.5S'), duration('PT0S')]",
       R"(["P22DT19H51M49.5S","P17DT12H","PT-1.5S","PT0S"])"},
      {"duration('P2012-02-02T14:37:21.545')", R"("P2012Y2M2DT14H37M21.545S")"},
      {"[duration({minutes: 1.5}) * 2, duration('P1D') / 3]", R"(["PT3M","PT8H"])"},
      {"[duration('PT90M').minutes, duration('PT90M').minutesOfHour]", "[90,30]"},
      {"duration('1 hour')", "EVALUATION_ERROR"},
      {"duration('PT')", "EVALUATION_ERROR"},
      {"duration({hour: 1})", "EVALUATION_ERROR"},
      {"duration('P9223372036854775807D') * 2", "EVALUATION_ERROR"},
  });
}

TEST(FunctionsTest, NoIntermediateRounding) {
  expect_outcomes({
      {"[(duration('PT1H') * 0.3).minutes, (duration('P10D') * 0.3).days]", "[18,3]"},
      {"[duration('P3D') * (1.0 / 3), duration('P1000D') / 0.1, duration('PT2S') / 3]",
       R"(["P1D","P10000D","PT0.666666666S"])"},
      {"[duration({seconds: 1799227800.12}).millisecondsOfSecond, duration({days: 1000.1})]",
       R"([120,"P1000DT2H24M"])"},
      {"duration('P9007199254740993D') / 9007199254740993", R"("P1D")"},
      {"duration('PT1S') * 1e300", "EVALUATION_ERROR"},
      {"duration({hours: 1e300, seconds: -1e300})", "EVALUATION_ERROR"},
      {"toInteger('9007199254740993.5')", "9007199254740993"},
      {"toInteger('-9223372036854775809')", "EVALUATION_ERROR"},
  });
}

TEST(FunctionsTest, EdgeCasesAgreeWithNeo4j) {
  expect_outcomes({
      {"['a' || 'b', [1] || [2], null || 'a']", R"(["ab",[1,2],null])"},
      {"1 || 5", "INVALID_QUERY"},
      {"'a' || [1]", "EVALUATION_ERROR"},
      {R"([round(-0.0, 2), size(trim('\u00a0a\u001f')), size(toLower('İ')), toLower('ΣΟΦΟΣ')])",
       R"([0.0,2,2,"σοφος"])"},
      {"[round(-0.0), round(-0.0, 0), round(-0.4)]", "[0.0,0.0,0.0]"},
      {"toInteger('1e400')", "EVALUATION_ERROR"},
  });
}

}  // namespace
}  // namespace epochgraph::test
