#include "cypher/value/datetime.h"
#include "base/codec.h"
#include "cypher/functions/temporal_construction.h"
#include "cypher/functions/test_expressions.h"

namespace epochgraph::test {
namespace {

TEST(DateTimeTest, NamedZonesInTextAndFields) {
  expect_outcomes({
      {"toString(datetime('2027-07-06T00:00[Europe/Paris]'))",
       R"("2027-07-06T00:00+02:00[Europe/Paris]")"},
      {"datetime({timezone: 'America/Los Angeles'}).hour", "1"},
      {"datetime({epochMillis: 0, timezone: 'Asia/Tokyo'}).timezone", R"("Asia/Tokyo")"},
      {"datetime({datetime: datetime(), timezone: 'Asia/Kolkata'}).offset", R"("+05:30")"},
      {"datetime('9000-07-01T00:00[Europe/Paris]').offsetMinutes", "120"},
      {"datetime('2027-01-06T00:00+05:00[Europe/Paris]')", "EVALUATION_ERROR"},
      {"datetime({timezone: 'Europe/Pariss'})", "EVALUATION_ERROR"},
      {"datetime({timezone: 'Europe'})", "EVALUATION_ERROR"},
      {"datetime({timezone: 'Europe/../Japan'})", "EVALUATION_ERROR"},
      {"datetime({timezone: 'localtime'})", "EVALUATION_ERROR"},
      {"datetime({timezone: '+18:30'})", "EVALUATION_ERROR"},
  });
}

TEST(DateTimeTest, SkippedAndRepeatedLocalTimes) {
  expect_outcomes({
      {"datetime('2027-03-28T01:30[Europe/London]').hour", "2"},
      {"datetime('2027-10-31T01:30[Europe/London]')", R"("2027-10-31T00:30:00.000Z")"},
      {"datetime('2027-10-31T01:30Z[Europe/London]')", R"("2027-10-31T01:30:00.000Z")"},
      {"datetime.truncate('hour', datetime('2027-10-31T01:30Z[Europe/London]')).offset", R"("Z")"},
      {"datetime.truncate('day', datetime('2027-10-31T09:00[Europe/London]')).offset",
       R"("+01:00")"},
  });
}

TEST(DateTimeTest, ARepeatedLocalTimeIsItsFirstOccurrence) {
  expect_outcomes({
      {"toString(datetime.truncate('day', datetime('2026-10-25T12:00[Atlantic/Azores]')))",
       R"("2026-10-25T00:00Z[Atlantic/Azores]")"},
      {"toString(datetime.truncate('day', datetime('2026-10-25T00:30-01:00[Atlantic/Azores]')))",
       R"("2026-10-25T00:00Z[Atlantic/Azores]")"},
      {"toString(datetime.truncate('month', datetime('2026-11-15T12:00[America/Havana]')))",
       R"("2026-11-01T00:00-04:00[America/Havana]")"},
      {"toString(datetime({datetime: datetime('2026-10-25T12:00[Europe/Paris]'), hour: 2}))",
       R"("2026-10-25T02:00+02:00[Europe/Paris]")"},
      {"toString(datetime({date: date('2026-10-25'), "
       "time: datetime('2026-12-25T02:30[Europe/Paris]')}))",
       R"("2026-10-25T02:30+02:00[Europe/Paris]")"},
      // The source is a second occurrence.
      {"toString(datetime.truncate('hour', datetime('2026-10-25T02:30+01:00[Europe/Paris]')))",
       R"("2026-10-25T02:00+01:00[Europe/Paris]")"},
  });
}

TEST(DateTimeTest, AnOverrideKeepsTheOtherFields) {
  expect_outcomes({
      {"date({date: date('2027-05-15'), quarter: 1})", R"("2027-02-15")"},
      {"date({date: date('2027-05-31'), quarter: 1})", R"("2027-02-28")"},
      {"date.truncate('month', date('2027-05-15'), {quarter: 1})", R"("2027-02-01")"},
      {"date({date: date('2027-01-01'), year: 2028, dayOfWeek: 2})", R"("2027-12-28")"},
      {"localtime.truncate('millisecond', localtime('09:30:15.250'), {microsecond: 0})",
       R"("09:30:15.250")"},
  });
}

TEST(DateTimeTest, DaysFollowTheCalendarAcrossTransitions) {
  expect_outcomes({
      {"(datetime('2027-03-27T12:00[Europe/Paris]') + duration('P1D')).hour", "12"},
      {"(datetime('2027-03-27T12:00[Europe/Paris]') + duration('PT24H')).hour", "13"},
      {"(datetime('2027-11-15T12:00[Europe/Paris]') - duration('P1M')).offset", R"("+02:00")"},
      {"duration.between(datetime('2027-03-27T12:00[Europe/Paris]'), "
       "datetime('2027-03-28T10:00Z'))",
       R"("P1D")"},
      {"duration.between(time('00:00-03:30'), time('22:00-08:00'))", R"("PT26H30M")"},
      {"duration.between(time('22:00-08:00'), time('00:00-03:30'))", R"("PT-26H-30M")"},
      {"duration.inDays(time('00:00-03:30'), time('22:00-08:00'))", R"("PT0S")"},
      {"duration.inSeconds(datetime('2027-10-31T00:00[Europe/Paris]'), date('2027-11-01'))",
       R"("PT25H")"},
      {"duration.inDays(datetime('2027-10-31T00:00[Europe/Paris]'), datetime('2027-10-31T22:30Z'))",
       R"("PT0S")"},
  });
}

TEST(DateTimeTest, DatesAndLocalTypes) {
  expect_outcomes({
      {"[date(), localdatetime(), time(), localtime()]",
       R"(["2027-01-06","2027-01-06T09:30:00.120","09:30:00.120Z","09:30:00.120"])"},
      {"[date({timezone: 'Pacific/Honolulu'}), date(datetime('1969-12-31T23:30-02:00'))]",
       R"(["2027-01-05","1969-12-31"])"},
      {"[date.truncate('month'), time.truncate('hour', time('10:59+01:00'))]",
       R"(["2027-01-01","10:00+01:00"])"},
      {"[date('2024-01-31') + duration('P1MT47H'), date('2024-01-31') - duration('PT1H')]",
       R"(["2024-03-01","2024-01-31"])"},
      {"[localtime('23:00') + duration('P1DT2H'), time({hour: 9, timezone: 'Europe/Paris'})]",
       R"(["01:00","09:00+01:00"])"},
      {"[time('00:30+01:00') < time('00:00Z'), date() = date(datetime())]", "[true,true]"},
      {"date().hour", "EVALUATION_ERROR"},
      {"localdatetime().epochMillis", "EVALUATION_ERROR"},
      {"date('2027-01-06T09:30')", "EVALUATION_ERROR"},
      {"localdatetime('2027-01-06T09:30Z')", "EVALUATION_ERROR"},
      {"date({year: 2027, hour: 1})", "EVALUATION_ERROR"},
      {"date.truncate('hour', date())", "EVALUATION_ERROR"},
      {"date(localtime())", "INVALID_QUERY"},
  });
}

TEST(DateTimeTest, DurationsAreOrderedByLength) {
  expect_outcomes({
      {"[duration('PT4M') < duration('PT5M'), duration('P1D') > duration('PT25H')]",
       "[true,false]"},
      {"[duration('P1D') <= duration('PT24H'), duration('-PT0.5S') < duration('PT0S')]",
       "[true,true]"},
      {"duration.between(datetime('2026-01-01'), datetime()) < duration('PT5M')", "false"},
      {"duration.between(datetime('2026-12-06'), datetime()) < duration('P30D')",
       "EVALUATION_ERROR"},
  });
}

TEST(DateTimeTest, WireFormatKeepsTypeAndZone) {
  using enum ValueType;
  for (const auto& [type, text] : {std::pair(kDateTime, "2027-10-31T02:30+01:00[Europe/Paris]"),
                                   {kLocalDateTime, "1969-01-06T09:30"},
                                   {kDate, "0001-01-01"},
                                   {kTime, "00:30+01:00"},
                                   {kLocalTime, "23:59:59.999"}}) {
    std::string bytes;
    ByteWriter writer(bytes);
    parse_temporal(type, text, 0).encode(writer);
    ByteReader reader(bytes);
    Value decoded;
    decoded.decode(reader);
    EXPECT_TRUE(reader.is_ok() && reader.is_at_end()) << text;
    EXPECT_EQ(format_temporal(decoded), text);
  }
}

}  // namespace
}  // namespace epochgraph::test
