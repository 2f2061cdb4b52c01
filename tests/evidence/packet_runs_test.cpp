// A lane's runs say all that its records of packets said, in a few records, whenever the lane is killed.
#include "evidence/packet_runs.hpp"

#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <random>

#include "evidence/condenser.hpp"
#include "evidence/record_ring.hpp"

namespace corvane::evidence {
namespace {

struct Records final : Sink {
  void write(const Record& record) override { all.push_back(record); }

  template <class Kind>
  std::vector<Kind> of() const {
    std::vector<Kind> facts;
    for (const Record& record : all) {
      if (const auto* fact = std::get_if<Kind>(&record.fact)) facts.push_back(*fact);
    }
    return facts;
  }

  std::vector<Record> all;
};

/// What records say of each single packet, and how often.
struct Account final : Sink {
  void write(const Record& record) override {
    if (const auto* it = std::get_if<Played>(&record.fact)) {
      add({0, it->output, it->stream, static_cast<int>(it->outcome)}, it->stamp.n / 48, it->samples / 48);
    } else if (const auto* shown = std::get_if<Shown>(&record.fact)) {
      add({1, shown->output, shown->stream, static_cast<int>(shown->outcome)}, shown->first, shown->packets);
    } else if (const auto* captured = std::get_if<Captured>(&record.fact)) {
      add({2, 0, captured->stream, 0}, captured->first, captured->packets);
    } else if (const auto* gap = std::get_if<media::Gap>(&record.fact)) {
      add({3, gap->output, gap->stream, 0}, gap->first, gap->packets);
    } else if (const auto* tally = std::get_if<ReadyTally>(&record.fact)) {
      packets[{{4, 0, 0, 0}, tally->ready.count()}] += static_cast<std::int64_t>(tally->packets);
    }
  }

  using Kind = std::array<std::int64_t, 4>;
  void add(const Kind& kind, std::int64_t first, std::int64_t count) {
    for (std::int64_t packet = first; packet < first + count; ++packet) ++packets[{kind, packet}];
  }

  std::map<std::pair<Kind, std::int64_t>, std::int64_t> packets;
};

/// What a node's file comes to.
Account condensed(const std::vector<Record>& records) {
  const show::Show show;
  Account account;
  const Doubt doubt(account);
  Condenser condenser(show, doubt, account);
  for (const Record& record : records) condenser.write(record);
  condenser.flush();
  return account;
}

Record played(std::int64_t packet, Duration ready, media::OutputId output = 0, StreamId stream = 1) {
  return {TrueTime{} + packet * 1ms, Played{.output = output,
                                            .channels = 1,
                                            .stream = stream,
                                            .outcome = ready < 30ms ? Outcome::intact : Outcome::late,
                                            .samples = 48,
                                            .stamp = {48 * packet},
                                            .fire = {48 * packet + 1440},
                                            .ready = ready}};
}

/// Four outputs, a display and two streams, with stalls, losses and changes of stream.
std::vector<Record> rough_night(std::int64_t packets) {
  std::mt19937 random(7);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same night each time
  std::vector<Record> records;
  Duration behind{};
  for (std::int64_t packet = 0; packet < packets; ++packet) {
    const TrueTime at = TrueTime{} + packet * 1ms;
    behind = random() % 50 == 0 ? behind + 40ms : std::max<Duration>(behind - 900us, 0ns);
    const auto stream = static_cast<StreamId>(1 + packet / 70 % 2);
    for (media::OutputId output = 0; output < 4; ++output) {
      const media::Gap gap{output, stream, packet, 1};
      if (packet / 5 % 11 == output) {
        records.push_back({at, Missed{gap}});
        records.push_back({at, gap});
      } else {
        records.push_back(played(packet, 2ms + behind + random() % 1000 * 100ns, output, stream));
      }
    }
    records.push_back({at, Shown{.output = 5, .stream = stream, .first = packet + packet / 33}});
    for (const StreamId sent : {7U, 263U, 9U}) records.push_back({at, Captured{sent, packet}});
  }
  return records;
}

class Lane : public testing::Test {
 protected:
  void write(const Record& record) { runs_->write(record, {out_}); }

  std::unique_ptr<PacketRuns> runs_ = std::make_unique<PacketRuns>();
  Records out_;
};

TEST_F(Lane, GivesAFileTheSamePacketsAndTalliesAsItsSingleRecordsWould) {
  const std::vector<Record> night = rough_night(3000);
  for (const Record& record : night) {
    write(record);
    if ((&record - night.data()) % 1000 == 0) runs_->close_runs({out_});
  }
  runs_->finish({out_});
  EXPECT_EQ(condensed(out_.all).packets, condensed(night).packets);
  EXPECT_TRUE(std::ranges::is_sorted(out_.all, {}, &Record::at));
}

TEST_F(Lane, WritesOneRecordForAnOutputsPacketsInTimeAndOneForEachStall) {
  for (std::int64_t packet = 0; packet < 400; ++packet) {
    const Duration behind = packet < 100 ? 0ns : std::max<Duration>(200ms - (packet - 100) * 1ms, 0ns);
    for (media::OutputId output = 0; output < 64; ++output) write(played(packet, 2ms + behind, output));
  }
  runs_->close_runs({out_});
  EXPECT_EQ(out_.of<Played>().size(), 64 * 4) << "the first packet, those in time, the late ones, and the rest";
}

TEST_F(Lane, WritesTwoRecordsForAnOutageThatEachTurnReports) {
  for (std::int64_t packet = 0; packet < 100; ++packet) {
    write({TrueTime{} + packet * 1ms, Missed{{0, 1, packet, 1}}});
    if (packet >= 10) write({TrueTime{} + packet * 1ms, media::Gap{0, 1, packet - 10, 1}});
  }
  runs_->finish({out_});
  EXPECT_LE(out_.all.size(), 6);
  EXPECT_EQ(condensed(out_.all).packets.size(), 100) << "those that were only noticed become gaps";
  for (const auto& [packet, times] : condensed(out_.all).packets) EXPECT_EQ(times, 1);
}

TEST_F(Lane, KeepsHowLateEachPacketOfABacklogWas) {
  const auto ready = [](std::int64_t packet) { return 300ms - packet * 900us; };
  for (std::int64_t packet = 0; packet < 250; ++packet) write(played(packet, ready(packet)));
  runs_->close_runs({out_});
  Records file;
  const show::Show show;
  const Doubt doubt(file);
  Condenser condenser(show, doubt, file);
  for (const Record& record : out_.all) condenser.write(record);
  condenser.flush();
  ASSERT_GT(file.of<Played>().size(), 50);
  for (const Played& line : file.of<Played>()) {
    EXPECT_TRUE(line.singled_out);
    EXPECT_EQ(line.ready, ready(line.stamp.n / 48));
    EXPECT_LE(line.ready - ready((line.stamp.n + line.samples) / 48 - 1), line.ready / 64);
  }
}

TEST_F(Lane, KeepsApartAPacketInDoubtThatIsSlowerThanAnyOther) {
  runs_->set_doubt(TrueTime{});
  write(played(0, 5ms));
  runs_->set_doubt(TrueTime::never());
  for (const std::int64_t packet : {1, 2, 3}) write(played(packet, packet == 2 ? 20ms : 4ms));
  runs_->finish({out_});
  for (const Played& run : out_.of<Played>()) EXPECT_EQ(run.is_tallied, run.ready != 20ms);
  for (const ReadyTally& tally : out_.of<ReadyTally>()) EXPECT_LE(tally.ready, 5ms);
}

TEST_F(Lane, ClosesItsRunsBeforeARouteChangesAndDatesThemBeforeAFreeze) {
  for (const std::int64_t packet : {0, 1, 2}) write(played(packet, 2ms));
  write({TrueTime{} + 3ms, RouteRenumbered{}});
  ASSERT_EQ(out_.all.size(), 3);
  EXPECT_TRUE(std::holds_alternative<RouteRenumbered>(out_.all.back().fact));

  write(played(4, 2ms));
  write(played(9000, 2ms));
  EXPECT_EQ(out_.all.back().at, TrueTime{} + 4ms);
}

TEST(PacketRuns, OfTwoLanesThatTakeTurnsComeToOneLine) {
  const show::Show show;
  Records file;
  const Doubt doubt(file);
  Condenser condenser(show, doubt, file);
  const std::array lanes{std::make_unique<PacketRuns>(), std::make_unique<PacketRuns>()};
  Records of_standby;
  for (std::int64_t packet = 0; packet < 3000; ++packet) {
    packet % 8 < 5 ? lanes[0]->write(played(packet, 2ms), {condenser})
                   : lanes[1]->write(played(packet, 2ms), {of_standby});
    if (packet % 100 != 99) continue;
    lanes[0]->close_runs({condenser});
    lanes[1]->close_runs({of_standby});
    for (const Record& record : std::exchange(of_standby.all, {}))
      condenser.write({TrueTime{} + packet * 1ms, record.fact});
  }
  condenser.flush();
  EXPECT_EQ(file.of<Played>().size(), 2) << "the first packet, and the rest";
  EXPECT_EQ(file.of<Played>().back().samples, 2999 * 48);
}

/// What a kill would leave, just before and just after each record reaches the ring, is finished as a launcher does.
TEST(PacketRuns, LosesNoRunAndRepeatsNoneWhereverItIsKilled) {
  struct alignas(64) Memory {
    PacketRuns runs;
    alignas(64) std::array<std::uint8_t, 1 << 17> ring;
  };
  struct Killer final : Sink {
    void write(const Record& record) override {
      kill();
      writer.write(record);
      kill();
    }

    void kill() {
      std::memcpy(static_cast<void*>(left.get()), memory.get(), sizeof(Memory));
      RecordWriter launcher(MessageRing(left->ring));
      left->runs.finish({launcher, &launcher.ring()});
      Account found;
      read_records(launcher.ring(), found);
      for (const auto& [packet, times] : found.packets) ASSERT_TRUE(times == 1 || packet.first[0] == 4);
      for (const auto& [packet, times] : written.packets) ASSERT_TRUE(found.packets.contains(packet));
    }

    std::unique_ptr<Memory> memory = std::make_unique<Memory>();
    std::unique_ptr<Memory> left = std::make_unique<Memory>();
    RecordWriter writer{MessageRing(memory->ring)};
    Account written;
  } killer;
  const PacketRuns::Output output{killer, &killer.writer.ring()};
  for (const Record& record : rough_night(80)) {
    killer.memory->runs.write(record, output);
    killer.written.write(record);
  }
  killer.memory->runs.close_runs(output);
  EXPECT_EQ(killer.writer.ring().lost(), 0);
}

}  // namespace
}  // namespace corvane::evidence
