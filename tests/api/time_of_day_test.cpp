#include "api/time_of_day.hpp"

#include <gtest/gtest.h>

#include "api/json.hpp"

namespace corvane::api {
namespace {

/// In Newfoundland, at 23:50 on 11 July.
std::optional<ShowTime> read(const char* text) {
  return TimeZone{-150min}.parse(text, *parse_time("2027-07-12T02:20:37Z"));
}

TEST(TimesOfDay, AreWrittenInUtcAndTheTimeZone) {
  const ShowTime time = *parse_time("2027-07-12T02:20:37.25Z");
  EXPECT_EQ(TimeZone{}.format(time), "2027-07-12T02:20:00.250+00:00");
  EXPECT_EQ(TimeZone{-150min}.format(time), "2027-07-11T23:50:00.250-02:30");
}

TEST(TimesOfDay, AreReadInTheShowsTimeZoneUnlessTheyNameAnother) {
  for (const char* text : {"23:55", "23:55:00", "23:55:00.0", "2027-07-11T23:55", "2027-07-11 23:55:00.000", "2:25Z",
                           "2027-07-12T02:25:00Z", "2027-07-12T04:25:00+02:00", "2027-07-11T23:55:00.000-02:30"}) {
    EXPECT_EQ(read(text), parse_time("2027-07-12T02:25:37Z")) << text;
  }
}

TEST(TimesOfDay, WithNoDateAreTheNearest) {
  EXPECT_EQ(read("00:10"), parse_time("2027-07-12T02:40:37Z"));
  EXPECT_EQ(read("23:49:59.5"), parse_time("2027-07-12T02:20:36.5Z"));
}

TEST(TimesOfDay, AreRefusedWhenTheyCouldBeMisread) {
  for (const char* text : {"", "soon", "21", "24:00", "21:60", "21:30:60", "9:30pm", "21:30+2", "2027-02-30T21:30"})
    EXPECT_FALSE(read(text)) << text;
}

}  // namespace
}  // namespace corvane::api
