#include "wire/igmp.hpp"

#include <gmock/gmock.h>

#include <vector>

#include "wire/checksum.hpp"

namespace corvane::wire {
namespace {

using testing::ElementsAre;
using Mention = std::pair<Membership, bool>;
using Says = ReportBuilder::Says;

constexpr Membership kStream{Ipv4::of(239, 1, 0, 3), Ipv4::of(10, 1, 0, 7)};
constexpr Membership kAnySource{kStream.group, {}};

std::vector<Mention> mentions(Bytes bytes) {
  std::vector<Mention> all;
  IgmpMessage::parse(bytes).value().for_each([&](Membership about, bool wanted) { all.emplace_back(about, wanted); });
  return all;
}

TEST(Igmp, AReportCarriesJoinsLeavesAndItsAnswer) {
  ReportBuilder report;
  for (const Membership membership : {kStream, kAnySource}) {
    for (const Says says : {Says::still_wanted, Says::joined, Says::left}) report.add(membership, says);
  }
  const Bytes bytes = report.finish(77);
  EXPECT_EQ(internet_checksum(bytes), 0);
  EXPECT_EQ(IgmpMessage::parse(bytes)->challenge(), 77);
  EXPECT_THAT(mentions(bytes),
              ElementsAre(Mention{kStream, true}, Mention{kStream, true}, Mention{kStream, false},
                          Mention{kAnySource, true}, Mention{kAnySource, true}, Mention{kAnySource, false}));
}

TEST(Igmp, AQueryCarriesItsSubjectAndItsChallenge) {
  QueryBuffer buffer;
  for (const Membership about : {kStream, kAnySource}) {
    const Bytes bytes = build_query(buffer, about, 5);
    EXPECT_EQ(IgmpMessage::parse(bytes)->challenge(), 5);
    EXPECT_THAT(mentions(bytes), ElementsAre(Mention{about, true}));
  }
  EXPECT_EQ(IgmpMessage::parse(build_query(buffer, {}, 0))->kind(), IgmpMessage::Kind::general_query);
}

TEST(Igmp, StockReportsOfEitherVersionAreUnderstoodAndKnownForAGuests) {
  const std::uint8_t allow[] = {0x22, 0, 0, 0, 0, 0, 0, 1, 5, 0, 0, 1, 239, 1, 0, 3, 10, 1, 0, 7};
  const std::uint8_t join[] = {0x16, 0, 0, 0, 239, 1, 0, 3};
  const std::uint8_t leave[] = {0x17, 0, 0, 0, 239, 1, 0, 3};
  EXPECT_THAT(mentions(allow), ElementsAre(Mention{kStream, true}));
  EXPECT_THAT(mentions(join), ElementsAre(Mention{kAnySource, true}));
  EXPECT_THAT(mentions(leave), ElementsAre(Mention{kAnySource, false}));
  EXPECT_FALSE(IgmpMessage::parse(allow)->challenge());
}

TEST(Igmp, AReportThatOverrunsItselfIsMalformed) {
  ReportBuilder report;
  report.add(kStream, Says::joined);
  report.add(kStream, Says::left);
  const Bytes bytes = report.finish(0);
  for (std::size_t size = 0; size < 8 + 2 * 12; ++size) EXPECT_FALSE(IgmpMessage::parse(bytes.first(size))) << size;
}

}  // namespace
}  // namespace corvane::wire
