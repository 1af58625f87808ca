#include "tools/csv/csv_timestamps.h"

#include <gmock/gmock.h>

namespace epochgraph {
namespace {

using testing::HasSubstr;

struct TimestampCase {
  std::string text;
  std::vector<std::string> formats;
  std::string expected;  // Part of the timestamp's text or of the error's message.
};

void verify_cases(const std::string& zone, const std::vector<TimestampCase>& cases) {
  for (const TimestampCase& entry : cases) {
    const Result<std::string> result = catch_error([&] {
      TimestampOptions options;
      if (!zone.empty()) options.time_zone = get_or_throw(parse_time_zone(zone));
      for (const std::string& format : entry.formats) {
        options.formats.push_back(get_or_throw(TimestampFormat::parse_format(format)));
      }
      return format_timestamp(get_or_throw(parse_csv_timestamp(entry.text, options)));
    });
    EXPECT_THAT(result ? *result : result.get_error().message, HasSubstr(entry.expected))
        << entry.text;
  }
}

TEST(CsvTimestampsTest, RefusesIntegersThatMayHaveAnotherUnit) {
  for (const char* text : {"20240102", "45293", "2024", "240102", "2024010203", "202401020304",
                           "240102030405", "20240102030405", "946684799", "-86400", "45293.0",
                           "1704164645123456", "-9223372036854775808"}) {
    verify_cases("UTC", {{text, {}, "unlikely to be milliseconds"}});
  }
  verify_cases("", {{"1704164645123.0", {}, "2024-01-02T03:04:05.123Z"},
                    {"631152000000", {}, "1990-01-01T00:00:00.000Z"},
                    {"-631152000000", {}, "1950-01-01T00:00:00.000Z"},
                    {"253402300799000", {}, "9999-12-31T23:59:59.000Z"},
                    {"45293", {"%Q"}, "1970-01-01T00:00:45.293Z"},
                    {"1704164645.123", {"%s"}, "2024-01-02T03:04:05.123Z"},
                    {"nan", {"%s"}, "does not match"},
                    {"45293", {"excel"}, "--timezone"}});
}

TEST(CsvTimestampsTest, ReadsFormatsExactly) {
  verify_cases(
      "+01:00",
      {{"20240102", {"%Y%m%d"}, "2024-01-01T23:00:00.000Z"},
       {"20240102.0", {"%Y%m%d"}, "2024-01-01T23:00:00.000Z"},
       {"45293.54166667", {"excel"}, "2024-01-02T12:00:00.000Z"},
       {"2/1/2024 3:04:05.123456", {"%d/%m/%Y %T.%f"}, "2024-01-02T02:04:05.123Z"},
       {"2024-01-02 03:04:05.5 -0800", {"%F %H:%M:%E*S %z"}, "2024-01-02T11:04:05.500Z"},
       {"Tue, January 2 24 12:30 am", {"%a, %B %e %y %I:%M %p"}, "2024-01-01T23:30:00.000Z"},
       {"4 Mar 1990 10:30", {}, "1990-03-04T09:30:00.000Z"},
       {"2024-060", {"%Y-%j"}, "2024-02-28T23:00:00.000Z"},
       {"2024-01-02", {"%d/%m/%Y"}, "2024-01-01T23:00:00.000Z"},
       {"2024-01-02 10:30", {}, "2024-01-02T09:30:00.000Z"},
       {"02/01/24", {"%d/%m/%Y"}, "does not match"},
       {"2024112", {"%Y%m%d"}, "does not match"},
       {"infinite-future", {"%F"}, "does not match"},
       {"2024-01-13", {"%Y-%d-%m"}, "not a valid time"},
       {"2023-366", {"%Y-%j"}, "not a valid time"},
       {"Mon 2024-01-02", {"%a %F"}, "not a valid time"},
       {"02/01/2024", {"%d/%m/%Y", "%m/%d/%Y"}, "matches two formats"}});
}

TEST(CsvTimestampsTest, RefusesFormatsThatDetermineNoTime) {
  verify_cases("UTC", {{"", {"%d/%m"}, "lacks the year"},
                       {"", {"yyyy-MM-dd"}, "lacks the year"},
                       {"", {"%Y-%M-%d"}, "lacks the month"},
                       {"", {"%F %H:%m"}, "month (%m) twice"},
                       {"", {"%F %I:%M"}, "%I and %p"},
                       {"", {"%F %H:%M %p"}, "%I and %p"},
                       {"", {"%F %R:%s"}, "stand alone"},
                       {"", {"%Y %U"}, "%U is not supported"}});
}

TEST(CsvTimestampsTest, AppliesZoneNamesOrRefusesThem) {
  verify_cases("", {{"2024-01-02 03:00 PST", {"%F %R %Z"}, "not unique"},
                    {"2024-01-02 03:00 GMT+02:00", {"%F %R %Z"}, "2024-01-02T01:00:00.000Z"},
                    {"2024-01-02 03:00 -0800 PST", {"%F %R %z %Z"}, "2024-01-02T11:00:00.000Z"}});
  verify_cases("UTC", {{"2024-01-02 03:00 PST", {"%F %R %Z"}, "does not have at that time"}});
  if (!parse_time_zone("America/Los_Angeles")) GTEST_SKIP() << "the tz database is not installed";
  verify_cases("America/Los_Angeles",
               {{"2024-01-02 03:00 UTC", {"%F %R %Z"}, "2024-01-02T03:00:00.000Z"},
                {"2024-01-02 03:00 Asia/Tokyo", {"%F %R %Z"}, "2024-01-01T18:00:00.000Z"},
                {"2024-11-03 01:30 PDT", {"%F %R %Z"}, "2024-11-03T08:30:00.000Z"},
                {"2024-11-03 01:30 PST", {"%F %R %Z"}, "2024-11-03T09:30:00.000Z"},
                {"2024-07-01 12:00:00.5", {}, "2024-07-01T19:00:00.500Z"},
                {"2024-11-03 01:30:00", {}, "clock change"}});
}

TEST(CsvTimestampsTest, LiteralTextIsAppliedOrRefusedUnlessKnownToBeNoZone) {
  const auto verify_suffixes = [](const std::vector<std::string>& suffixes, const char* expected) {
    for (const std::string& suffix : suffixes) {
      const std::string text = "2024-01-02 09:30" + suffix;
      const std::string format = "%F %R" + suffix;
      verify_cases("Europe/Berlin", {{text.c_str(), {format.c_str()}, expected}});
    }
  };
  verify_suffixes({" UTC -05:00", " (gmt-05:00)", "_-0500", ":00.000-05", " America/New_York"},
                  "2024-01-02T14:30:00.000Z");
  verify_suffixes({"/UTC", "+00", "-00:00", " h Z", " +0000 UTC", "Z[UTC]"},
                  "2024-01-02T09:30:00.000Z");
  verify_suffixes({"", " cet", " Uhr", " HRS", ":00", ":00.000", "分"}, "2024-01-02T08:30:00.000Z");
  verify_suffixes({" ET", " AT", " pst", " Eastern Time", " −05:00", " - 05:00", " 0300", " 0000",
                   " UTC 3", " МСК", " PM", ":45"},
                  "may be a zone");
  verify_cases(
      "Europe/Berlin",
      {{"2024-01-02 09:30 local", {"%F %R %{local%}"}, "2024-01-02T08:30:00.000Z"},
       {"2024-02-01", {"%Y-%m-01"}, "2024-01-31T23:00:00.000Z"},
       {"2024-02-01T00:00:00", {"%FT00:00:00"}, "2024-01-31T23:00:00.000Z"},
       {"2024-02-01T00:00:00-01:00", {"%Y-%m-01T00:00:00-01:00"}, "2024-02-01T01:00:00.000Z"},
       {"00:00:00 01-01-2024", {"00:00:00 01-01-%Y"}, "2023-12-31T23:00:00.000Z"},
       {"2024:01-01", {"%Y:01-01"}, "2023-12-31T23:00:00.000Z"},
       {"2024-02-01-01:00", {"%Y-%m-01-01:00"}, "2024-02-01T01:00:00.000Z"},
       {"2024-02-01+03:00", {"%F+03:00"}, "2024-01-31T21:00:00.000Z"},
       {"2024-02-10", {"%Y-%m-10"}, "may be a zone"},
       {"2024-02-10 09-30-00", {"%F %H-%M-00"}, "may be a zone"},
       {"", {"%F %R %Z -05:00"}, "beside %Z"},
       {"", {"%F %R %{UTC"}, "need each other"}});
}

}  // namespace
}  // namespace epochgraph
