// What devices tell the controller of their health, and what that costs.
#include "control/desk_fixture.hpp"
#include "control/leader/gap_pace.hpp"

namespace corvane::control::test {
namespace {

class Telemetry : public AtTheDesk {
 protected:
  Telemetry() {
    model.on_event = [this](const Event& event) {
      const auto* told = std::get_if<DeviceIncident>(&event);
      if (!told) return;
      if (const auto* gap = std::get_if<media::Gap>(&told->incident.what)) {
        gaps.push_back(*gap);
        last_packets.push_back(told->incident.last_of_several.value_or(gap->first + gap->packets - 1));
      }
      if (const auto* more = std::get_if<IncidentsLost>(&told->incident.what)) lost += more->count;
    };
  }

  IncidentLog& incident_log() { return model.node(0).agent->incident_log(); }

  /// Without the reports of the boxes' settings.
  std::vector<Model::Datagram> overheard() const {
    std::vector<Model::Datagram> datagrams = model.wiretap;
    std::erase_if(datagrams, [](const auto& it) { return ControlTransport::sender_of(it.bytes) != uid_of(it.from); });
    return datagrams;
  }

  std::vector<media::Gap> gaps;
  std::vector<media::PacketNumber> last_packets;  ///< of each of those
  std::uint64_t lost = 0;
};

TEST_F(Telemetry, HealthReachesTheListWithinASecond) {
  incident_log().note_clock({.state = timing::LockState::holdover});
  incident_log().note_stats({.played = 1000, .skew = 2ms});
  model.run_for(1010ms);
  const Health health = desk().devices()[0].health.value();
  EXPECT_EQ(health.clock.state, timing::LockState::holdover);
  EXPECT_EQ(health.routes.at(0).skew, 2ms);
}

/// What the first few racks send takes 3 s, and everything else no time.
class SlowReports : public Telemetry, public testing::WithParamInterface<NodeId> {
 protected:
  SlowReports() {
    for (NodeId node = 0; node < 3; ++node)
      model.node(node).agent->incident_log().note_clock({.state = timing::LockState::locked});
    model.run_for(1s);
    model.wiretap.clear();
    model.loss = 1;
    model.on_tick = [this] {
      for (Model::Datagram& each : std::exchange(model.wiretap, {}))
        held_.emplace(model.show_time() + (each.from < GetParam() ? 3s : 0s), std::move(each));
      while (!held_.empty() && held_.begin()->first <= model.show_time())
        model.inject(held_.extract(held_.begin()).mapped());
    };
  }

 private:
  std::multimap<ShowTime, Model::Datagram> held_;
};

TEST_P(SlowReports, AreAsOldAsWhatTheySay) {
  model.run_for(8s);
  for (int look = 0; look < 10; ++look) {
    model.run_for(300ms);
    for (const ListedDevice& device : desk().devices()) {
      const double journey = device.node < GetParam() ? 3 : 0;
      EXPECT_NEAR(seconds(device.health_age), journey + 0.5, 0.52) << device.name;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(FromNoRackOneOrAll, SlowReports, testing::Values(0, 1, 3));

TEST_F(Telemetry, GapsWaitForAControllerAndArriveOnceAndInOrder) {
  model.controller().power_off();
  for (media::PacketNumber i = 0; i < 300; ++i) incident_log().note_gap({.first = 10 * i, .packets = 1});
  model.run_for(3s);
  model.loss = model.duplication = 0.3;
  model.controller().power_on();
  model.run_for(3s);
  ASSERT_EQ(gaps.size(), 300);
  for (std::size_t i = 0; i < gaps.size(); ++i) EXPECT_EQ(gaps[i].first, 10 * i);
}

TEST_F(Telemetry, GapsThatWaitForAControllerOutliveTheDevicesPowerAndArriveOnce) {
  model.controller().power_off();
  for (media::PacketNumber i = 0; i < 50; ++i) incident_log().note_gap({.first = 10 * i, .packets = 1});
  model.run_for(400ms);
  for (int restart = 0; restart < 3; ++restart) {
    model.node(0).power_off();
    model.node(0).power_on();
    if (restart == 1) model.controller().power_on();
    model.run_for(3s);
  }
  ASSERT_EQ(gaps.size(), 50);
  for (std::size_t i = 0; i < gaps.size(); ++i) EXPECT_EQ(gaps[i].first, 10 * i);
}

TEST_F(Telemetry, AFullBookOfGapsThatAnOlderDiskBringsBackArrivesOnce) {
  model.controller().power_off();
  for (media::PacketNumber i = 0; i < 500; ++i) incident_log().note_gap({.first = 10 * i, .packets = 1});
  model.run_for(400ms);
  const Contents older = model.node(0).disk.contents;
  model.controller().power_on();
  model.run_for(5s);
  ASSERT_EQ(gaps.size(), 500);
  model.node(0).power_off();
  model.node(0).disk.contents = older;
  model.node(0).power_on();
  model.run_for(5s);
  EXPECT_EQ(gaps.size(), 500);
}

TEST_F(Telemetry, AFullBookIsNotSavedAgainAndAgain) {
  model.controller().power_off();
  auto saves_after = [&, first = 0](int count) mutable {
    for (int n = 0; n < count; ++n) {
      incident_log().note_gap({.first = first += 10, .packets = 1});
      model.run_for(5ms);
    }
    model.run_for(1s);
    return model.node(0).disk.past.size();
  };
  const std::size_t saves = saves_after(600);
  EXPECT_EQ(saves_after(600), saves);
}

TEST_F(Telemetry, TheEndOfALongOutageReachesAControllerThatWasAwayAtThePowerCut) {
  model.controller().power_off();
  for (media::PacketNumber first = 0; first < 2000; first += 10) {
    incident_log().note_gap({.first = first, .packets = 10});
    model.run_for(10ms);
  }
  model.node(0).reboot();
  model.controller().power_on();
  model.run_for(3s);
  EXPECT_EQ(gaps.back().first + gaps.back().packets, 2000);
}

// An open bug: see journal/bugs/bug-gap-reports-died-with-the-power.md.
TEST_F(Telemetry, ALongOutageUntilAPowerCutIsLoggedButForItsLastQuarterOfASecond) {
  model.controller().power_off();
  for (media::PacketNumber first = 0; first < 60'100; first += 10) {
    incident_log().note_gap({.first = first, .packets = 10});
    model.run_for(10ms);
  }
  model.node(0).reboot();
  model.controller().power_on();
  model.run_for(3s);
  EXPECT_LE(gaps.back().first + gaps.back().packets, 60'100);
  EXPECT_GE(gaps.back().first + gaps.back().packets, 60'100 - 250);
}

TEST_F(Telemetry, ALongOutageThatEndsJustBeforeAPowerCutIsLoggedWhole) {
  media::PacketNumber next = 0;
  for (const bool is_away : {false, true}) {
    for (const int pieces : {1500, 1507, 1514}) {
      if (is_away) model.controller().power_off();
      for (int piece = 0; piece < pieces; ++piece, next += 10) {
        incident_log().note_gap({.first = next, .packets = 10});
        model.run_for(10ms);
      }
      model.run_for(40ms);
      model.node(0).reboot();
      if (is_away) model.controller().power_on();
      model.run_for(3s);
      EXPECT_EQ(gaps.back().first + gaps.back().packets, next) << is_away << ' ' << pieces;
    }
  }
}

TEST_F(Telemetry, AnOutageThatLastsUntilAPowerCutLacksAtMostItsLastTwoPieces) {
  media::PacketNumber next = 0;
  for (const Duration off : {100ms, 1000ms}) {
    for (const int pieces : {150, 157, 164}) {
      for (int piece = 0; piece < pieces; ++piece, next += 10) {
        incident_log().note_gap({.first = next, .packets = 10});
        model.run_for(10ms);
      }
      model.node(0).power_off();
      model.run_for(off);
      model.node(0).power_on();
      model.run_for(3s);
      EXPECT_GE(gaps.back().first + gaps.back().packets, next - 20) << pieces;
    }
  }
}

TEST_F(Telemetry, AGapThatWasOpenWhenItsDeviceWasCutOffIsToldOnceAndWhole) {
  for (media::PacketNumber first = 0; first < 3000; first += 10) {
    model.loss = first >= 1100 && first < 2000 ? 1 : 0;
    incident_log().note_gap({.first = first, .packets = 10});
    model.run_for(10ms);
  }
  model.run_for(2s);
  media::PacketNumber next = 0;
  for (const media::Gap& gap : gaps) EXPECT_EQ(gap.first, std::exchange(next, gap.first + gap.packets));
  EXPECT_EQ(next, 3000);
  EXPECT_LT(gaps.size(), 25);
}

TEST(GapPace, AsksLessOfEachDeviceTheMoreHaveGapsAndNothingOfHundreds) {
  GapPace pace;
  const auto interval_with = [&](Uid devices, Duration at) {
    for (Uid device = 0; device < devices; ++device) pace.note_gap(device, LocalTime{} + at);
    return pace.interval();
  };
  EXPECT_EQ(interval_with(10, 5s), 20ms);
  EXPECT_EQ(interval_with(40, 5s), 80ms);
  EXPECT_EQ(interval_with(600, 5s), kStormInterval);
  EXPECT_EQ(interval_with(1, 6s), kStormInterval);
  EXPECT_EQ(interval_with(1, 7s), 20ms);
}

TEST_F(Telemetry, AStormOfGapsIsToldWholeInAFewIncidentsASecondAndSeldomSaved) {
  constexpr media::OutputId kOutputs = 40;
  constexpr media::PacketNumber kPackets = 4000;
  std::size_t before = 0;
  std::size_t saves = 0;
  for (media::PacketNumber first = 0; first < kPackets; first += 10) {
    if (first == 1000) std::tie(before, saves) = std::pair(gaps.size(), model.node(0).disk.past.size());
    for (media::OutputId output = 0; output < kOutputs; ++output)
      incident_log().note_gap({.output = output, .first = first, .packets = 3});
    model.run_for(10ms);
  }
  // In those 3 s there were 12,000 gaps. GapPace calls it a storm at 2,000 in a second.
  EXPECT_LE(gaps.size() - before, 3 * 2000);
  EXPECT_LE(model.node(0).disk.past.size() - saves, 3 * 5);
  model.run_for(1s);
  EXPECT_EQ(lost, 0);
  std::vector<media::PacketNumber> next(kOutputs);
  for (std::size_t each = 0; each < gaps.size(); ++each) {
    const media::Gap& gap = gaps[each];
    EXPECT_EQ(gap.first, next[gap.output]);
    EXPECT_EQ(gap.packets, (last_packets[each] - gap.first) / 10 * 3 + 3);
    next[gap.output] = last_packets[each] + 8;
  }
  EXPECT_EQ(next, std::vector(kOutputs, kPackets));
}

TEST_F(Telemetry, AnOutageWithNoEndIsSavedOnlyAFewTimesASecond) {
  model.controller().power_off();
  std::size_t saves = 0;
  for (media::PacketNumber first = 0; first < 25'000; first += 10) {
    if (first == 15'000) saves = model.node(0).disk.past.size();
    incident_log().note_gap({.first = first, .packets = 10});
    model.run_for(10ms);
  }
  EXPECT_LE(model.node(0).disk.past.size() - saves, 55);
}

TEST_F(Telemetry, TheSavesOfAnOutageSendNoStatuses) {
  model.controller().power_off();
  for (media::PacketNumber first = 0; first < 3000; first += 10) {
    if (first == 1000) model.wiretap.clear();
    incident_log().note_gap({.first = first, .packets = 10});
    model.run_for(10ms);
  }
  // For 2 s on both legs: its five reminders a second, and each device's regular report.
  EXPECT_LE(overheard().size(), 2 * 2 * (5 + 4));
}

TEST_F(Telemetry, GapsThatAControllerTakesAreNeverSaved) {
  const std::size_t saves = model.node(0).disk.past.size();
  for (media::PacketNumber first = 0; first < 2000; first += 10) {
    incident_log().note_gap({.first = first, .packets = 10});
    model.run_for(10ms);
  }
  EXPECT_EQ(model.node(0).disk.past.size(), saves);
}

TEST_F(Telemetry, AControllerThatIsSlowToAnswerBringsNoMoreStatusesAndNoSaves) {
  model.jitter = 25ms;
  std::size_t saves = 0;
  for (media::PacketNumber first = 0; first < 5000; first += 10) {
    if (first == 1000) model.wiretap.clear();
    if (first == 2000) saves = model.node(0).disk.past.size();
    incident_log().note_gap({.first = first, .packets = 10});
    model.run_for(10ms);
  }
  // For 4 s on both legs: a Poll for each of its five reports a second, and for each regular one.
  const auto is_poll = [](const Model::Datagram& it) { return it.to == 0; };
  EXPECT_LE(std::ranges::count_if(overheard(), is_poll), 4 * 2 * 2 * (5 + 1));
  EXPECT_LE(model.node(0).disk.past.size() - saves, 3 * (5 + 1));
  model.run_for(1s);
  EXPECT_EQ(gaps.back().first + gaps.back().packets, 5000);
}

TEST_F(Telemetry, AGapFromJustBeforeAPowerCutReachesAControllerThatWasAway) {
  model.controller().power_off();
  incident_log().note_gap({.first = 10, .packets = 1});
  model.run_for(200ms);
  model.node(0).reboot();
  model.controller().power_on();
  model.run_for(3s);
  EXPECT_EQ(gaps.size(), 1);
}

TEST_F(Telemetry, AGapReachesTheControllerAtOnce) {
  for (media::PacketNumber i = 1; i <= 5; ++i) {
    incident_log().note_gap({.first = 10 * i, .packets = 1});
    model.run_for(10ms);
    EXPECT_EQ(gaps.size(), i);
    model.run_for(1130ms);
  }
}

TEST_F(Telemetry, OneCopyThatDiffersIsATrouble) {
  incident_log().note_differing_copy();
  model.run_for(1010ms);
  EXPECT_EQ(std::ranges::count(desk().troubles(), Trouble::Kind::forged, &Trouble::kind), 1);
}

TEST_F(Telemetry, ALongOutageIsOneIncidentAndAnOverflowIsCounted) {
  for (media::PacketNumber i = 0; i < 5000; ++i) incident_log().note_gap({.first = 40 * i, .packets = 40});
  for (media::OutputId output = 1; output <= 1000; ++output) incident_log().note_gap({.output = output, .packets = 1});
  model.run_for(2s);
  EXPECT_EQ(gaps.at(0).packets, 200'000);
  EXPECT_GT(lost, 0);
  EXPECT_EQ(gaps.size() + lost, 1001);
}

TEST_F(Telemetry, AQuietDeviceSendsOneSmallDatagramASecondOnEachLegAndGetsNone) {
  model.wiretap.clear();
  model.run_for(10s);
  EXPECT_EQ(overheard().size(), 4 * 2 * 10 + 2 * 4) << "one device of the plant is asked the time every 5 s";
  for (const Model::Datagram& datagram : overheard()) EXPECT_LT(datagram.bytes.size(), 200);
}

}  // namespace
}  // namespace corvane::control::test
