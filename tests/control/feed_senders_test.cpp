// What a plant knows of its feeds' senders, and what it takes from a box.
#include "control/show/feed_senders.hpp"

#include <gtest/gtest.h>

#include "control/show/version.hpp"

namespace corvane::control {
namespace {

using Addresses = PerLeg<wire::Ipv4>;

constexpr Uid kDevice = 11;
constexpr wire::Ipv4 kRed = wire::Ipv4::of(10, 1, 0, 99);
constexpr wire::Ipv4 kBlue = wire::Ipv4::of(10, 2, 0, 99);
constexpr wire::Ipv4 kOther = wire::Ipv4::of(10, 1, 0, 98);

class FeedSendersOfAPlant : public testing::Test {
 protected:
  /// What a spare is told, once the leader has heard a box that is bound so.
  Addresses after_hearing(Addresses bound, const std::string& feed = feed_key({})) {
    proto::ShowReport report;
    report.set_life(1);
    report.set_sequence(++sequence);
    report.set_box("box");
    *report.mutable_feed_senders() = list_of({{feed, bound}});
    boxes.hear({holder_of("box")}, std::move(report), 0, {});
    if (const auto learnt = newly_learnt_senders(version, show, boxes))
      *version.mutable_feed_senders() = list_of(*learnt);
    EXPECT_FALSE(newly_learnt_senders(version, show, boxes)) << "it would make versions for ever";
    NodeSettings settings{.inputs = {{.feed = media::ForeignFeed{}}}};
    name_senders(version, show, settings);
    return settings.inputs[0].feed.value_or(media::ForeignFeed{}).senders;
  }

  void apply_naming(Addresses named) {
    *version.mutable_feed_senders() = list_of(known_senders(version, show));
    show.feeds[0].named = named;
  }

  CompiledShow show{.members = {{kDevice, 0, Member::Role::device, "box", {"box"}}},
                    .feeds = {{feed_key({}), kDevice, {}}}};
  BoxDirectory boxes{show, {}};
  proto::ShowVersion version;
  std::uint64_t sequence = 0;
};

TEST_F(FeedSendersOfAPlant, TheFirstBindingStandsAgainstAnEmptyDiskAndAStranger) {
  EXPECT_EQ(after_hearing({kOther, {}}, "an earlier feed"), Addresses{});
  EXPECT_EQ(after_hearing({kRed, {}}), (Addresses{kRed, {}}));
  for (const Addresses bound : {Addresses{}, Addresses{kOther, kBlue}, Addresses{{}, kBlue}})
    EXPECT_EQ(after_hearing(bound), (Addresses{kRed, {}}));
}

TEST_F(FeedSendersOfAPlant, TheLegThatWasCutWhenTheSenderWasNamedIsLearntLater) {
  apply_naming({kRed, {}});
  EXPECT_EQ(after_hearing({kRed, kBlue}), (Addresses{kRed, kBlue}));
  EXPECT_EQ(after_hearing({kRed, {}}), (Addresses{kRed, kBlue}));
}

TEST_F(FeedSendersOfAPlant, TheCrewsLastWordStandsThoughALaterFileNamesNobody) {
  after_hearing({kRed, kBlue});
  apply_naming({kOther, {}});
  EXPECT_EQ(after_hearing({kRed, kBlue}), (Addresses{kOther, {}}));
  apply_naming({});
  EXPECT_EQ(after_hearing({kRed, kBlue}), (Addresses{kOther, {}}));
}

TEST_F(FeedSendersOfAPlant, AResetKeepsTheSenderOfEachFeedThatComesFromTheSamePlace) {
  after_hearing({kRed, kBlue});
  const CompiledShow next{.feeds = {{"reborn", kDevice, {}}, {"moved", kDevice, {}, "elsewhere"}}};
  EXPECT_EQ(senders_after_reset(version, show, next), (FeedSenders{{"reborn", {kRed, kBlue}}}));
}

TEST(LeadersOwnVersion, SpoilsNoApplyThatWasComparedSinceTheLastEdit) {
  proto::ShowVersion learnt = child_of({}, 5, {}, 0);
  learnt.set_unedited_for(2);
  for (ShowVersion base = 1; base < 8; ++base) EXPECT_EQ(has_document_of(learnt, base), base >= 3 && base <= 5);
  EXPECT_FALSE(has_document_of(child_of(learnt, 6, {}, 0), 5));
}

}  // namespace
}  // namespace corvane::control
