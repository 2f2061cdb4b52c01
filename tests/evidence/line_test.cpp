// Records survive the trip through text, and nothing else is taken for a record.
#include "evidence/line.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

namespace corvane::evidence {
namespace {

std::string text_of(const Record& record) {
  std::string text;
  append_line(text, record);
  text.pop_back();
  return text;
}

template <std::size_t... Index>
std::vector<Fact> one_of_each(std::index_sequence<Index...>) {
  return {Fact{std::in_place_index<Index>}...};
}

TEST(Line, EveryKindOfRecordComesBackAsItself) {
  for (const Fact& fact : one_of_each(std::make_index_sequence<std::variant_size_v<Fact>>())) {
    const std::string text = text_of({{12}, fact});
    const std::optional<Record> back = parse_line(text);
    ASSERT_TRUE(back) << text;
    EXPECT_EQ(back->fact.index(), fact.index()) << text;
    EXPECT_EQ(text_of(*back), text);
  }
}

TEST(Line, EveryKindOfRecordIsDocumented) {
  std::stringstream page;
  page << std::ifstream(CORVANE_SOURCE_DIR "/docs/reference/evidence.md").rdbuf();
  page << std::ifstream(CORVANE_SOURCE_DIR "/lab/checker/records.md").rdbuf();
  for (const Fact& fact : one_of_each(std::make_index_sequence<std::variant_size_v<Fact>>())) {
    if (std::holds_alternative<Tapped>(fact)) continue;
    std::string time;
    std::string word;
    std::istringstream(text_of({{}, fact})) >> time >> word;
    EXPECT_NE(page.str().find('`' + word + '`'), std::string::npos) << "add `" << word << "` to lab/checker/records.md";
  }
}

TEST(Line, NestedAndOptionalFieldsKeepTheirValues) {
  for (const char* text : {"5 link-fault 7 3 up 12 loss 0.02 8", "5 link-fault 7 3 - 255 flap 100 200 1",
                           "5 node-fault 8 2 power-on older -3000000", "0 clock 1815339502000000001",
                           "9 played 2 2 9 0 late 1 48 87136296096000 87136296096168 5100000 1"}) {
    const std::optional<Record> record = parse_line(text);
    ASSERT_TRUE(record) << text;
    EXPECT_EQ(text_of(*record), text);
  }
}

TEST(Line, ATimeBeyondAllReckoningIsRefused) {
  for (const char* text : {"5 clock 3539234717545412110", "5 stopped 0 9000000000000000", "9000000000000000000 end"}) {
    EXPECT_FALSE(parse_line(text)) << text;
  }
}

TEST(Line, AnythingElseIsRefused) {
  for (const char* text : {"", "5", "boot", "5 booted", "5 boot 1", "5 clock", "5 clock 1x", "5  boot", "x end",
                           "5 gap 70000 0 1 1 lost", "5 gap 0 0 1 1 stolen", "5 link-fault 7 3 up 12 snip 1"}) {
    EXPECT_FALSE(parse_line(text)) << text;
  }
}

}  // namespace
}  // namespace corvane::evidence
