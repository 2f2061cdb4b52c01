#include <gtest/gtest.h>

#include "api/json.hpp"

namespace corvane::api {
namespace {

TEST(Times, SurviveTheirTextToTheNanosecond) {
  const ShowTime time{1'815'339'465'000'020'834};
  EXPECT_EQ(format_time(time), "2027-07-11T20:57:45.000020834Z");
  EXPECT_EQ(parse_time(format_time(time)), time);
  EXPECT_EQ(parse_time("2027-07-11T20:57:45.5Z"), ShowTime{1'815'339'465'500'000'000});
  EXPECT_EQ(parse_time("2027-07-11T20:57:45Z"), ShowTime{1'815'339'465'000'000'000});
}

TEST(Times, AreRefusedWhenTheyCouldBeMisread) {
  for (const char* text :
       {"", "21:30:00", "2027-07-11T20:57:45", "2027-07-11T20:57:45+02:00", "2027-07-11T20:57:45.-5Z",
        "2027-07-11T20:57:45.1234567891Z", "9999-01-01T00:00:00Z", "1969-12-31T00:00:00Z"}) {
    EXPECT_FALSE(parse_time(text)) << text;
  }
}

TEST(Addresses, AreLoopbackOnlyWhenNobodyElseCanReachThem) {
  for (const char* text : {"127.0.0.1:1", "http://127.9.9.9:1/api", "https://localhost:1", "[::1]:1"}) {
    EXPECT_TRUE(http::Address::parse(text)->is_loopback()) << text;
  }
  for (const char* text : {"0.0.0.0:1", "[::]:1", "10.0.0.1:1", "127.0.0.1.example:1"}) {
    EXPECT_FALSE(http::Address::parse(text)->is_loopback()) << text;
  }
  for (const char* text : {"", ":80", "host", "host:65536", "host:-1"})
    EXPECT_FALSE(http::Address::parse(text)) << text;
}

TEST(Queries, GiveBackAnyName) {
  const std::string name = "act 1/2 & 50%+ é";
  EXPECT_EQ(http::query_of("/path?flag&name=" + http::percent_encoded(name)),
            (http::Fields{{"flag", ""}, {"name", name}}));
  EXPECT_EQ(http::percent_decoded("%zz%4"), "%zz%4");
}

}  // namespace
}  // namespace corvane::api
