#include "native/program_ports.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <fstream>
#include <map>

#include "media/cadence.hpp"
#include "native/host_clock.hpp"

namespace corvane::native {
namespace {

using Captured = ProgramInput::Captured;
using Written = ProgramInput::Written;
using testing::Each;

constexpr media::SampleTime kNow{48'000'000};
constexpr media::PacketNumber kPacket = kNow.n / 48;
constexpr media::Stream kMono{.format = media::AudioFormat{1, 48}};

TEST(ProgramInput, AwaitsWhatIsToComeAndLeavesOutWhatWasSkippedWhateverTheRingHeldBefore) {
  ProgramInput input({"mono", kMono});
  const std::vector<std::int32_t> samples(48, 0x01010100);
  std::array<std::uint8_t, 144> content{};
  EXPECT_EQ(input.capture(kPacket, content), Captured::awaited);
  ASSERT_EQ(input.write_audio(kNow, samples, kNow), Written::done);
  EXPECT_EQ(input.capture(kPacket, content), Captured::done);
  EXPECT_THAT(content, Each(1));
  EXPECT_EQ(input.write_audio(kNow, samples, kNow), Written::too_late);
  EXPECT_EQ(input.write_audio(kNow + 48'000, samples, kNow), Written::too_early);

  const media::SampleTime same_lap = kNow + (3 << 24);
  ASSERT_EQ(input.write_audio(same_lap + 48, samples, same_lap), Written::done);
  EXPECT_EQ(input.capture(same_lap.n / 48, content), Captured::lost);
}

class PartialPackets : public testing::Test {
 protected:
  Written write(media::SampleTime first, std::size_t frames, SampleMap map = {}) {
    return input.write_audio(first, std::vector<std::int32_t>(frames, 0x01010100), kNow, map);
  }

  /// How many frames of the packet have sound. Nothing if the packet is not sent.
  std::optional<std::int64_t> frames_in(media::PacketNumber packet) {
    std::array<std::uint8_t, 144> content;
    content.fill(1);
    return input.capture(packet, content) == Captured::done ? std::optional(std::ranges::count(content, 1) / 3)
                                                            : std::nullopt;
  }

  ProgramInput input{{"mono", kMono}};
};

TEST_F(PartialPackets, AtBothEndsOfASoundAreFilledWithSilence) {
  ASSERT_EQ(write(kNow + 40, 20), Written::done);
  EXPECT_EQ(frames_in(kPacket), 8);
  input.pad_if_overdue(kPacket + 1, kNow + 147, 100);
  EXPECT_EQ(frames_in(kPacket + 1), std::nullopt);
  input.pad_if_overdue(kPacket + 1, kNow + 148, 100);
  EXPECT_EQ(frames_in(kPacket + 1), 12);
  ASSERT_EQ(write(kNow + 96, 48), Written::done);
  EXPECT_EQ(frames_in(kPacket + 2), 48);
}

TEST_F(PartialPackets, ThatWereFilledInPlaceOfLateSoundAreFollowedByAGap) {
  ASSERT_EQ(write(kNow, 20), Written::done);
  input.pad_if_overdue(kPacket, kNow + 100, 100);
  EXPECT_EQ(frames_in(kPacket), 20);
  ASSERT_EQ(write(kNow + 20, 200), Written::done);
  EXPECT_EQ(frames_in(kPacket + 1), std::nullopt);
  EXPECT_EQ(frames_in(kPacket + 2), 48);
}

TEST_F(PartialPackets, AreSentBeforeTheDeviceCloses) {
  EXPECT_TRUE(input.finish(kNow));
  ASSERT_EQ(write(kNow, 20), Written::done);
  EXPECT_FALSE(input.finish(kNow));
  EXPECT_EQ(frames_in(kPacket), 20);
  EXPECT_TRUE(input.finish(kNow));
}

TEST_F(PartialPackets, AJumpOfShowTimeCostsOnlyTheFramesThatItSkips) {
  ASSERT_EQ(write(kNow, 96), Written::done);
  EXPECT_EQ(write(kNow + 48, 96), Written::too_late);
  EXPECT_EQ(write(kNow + 96, 96, {48}), Written::done);
  EXPECT_EQ(frames_in(kPacket + 2), 48);
  EXPECT_EQ(frames_in(kPacket + 3), std::nullopt);
}

TEST(DisplayRings, KeepEveryWaitingPictureThroughSwapsOfFormatAndChangesOfDelay) {
  const std::array<media::VideoFormat, 3> formats{{{64, 36}, {128, 72}, {96, 54}}};
  constexpr std::int64_t kPicture = 960;
  DisplayRings displays;
  displays.grow_for(1);
  std::map<media::SampleTime, std::uint8_t> waiting;
  std::vector<std::uint8_t> content;
  for (std::int64_t number = 0; number < 2000; ++number) {
    const media::SampleTime now = kNow + number * kPicture;
    const media::VideoFormat& format = formats.at(number / 20 % 3);
    const media::SampleTime fire = now + media::kSampleRate + number / 30 * kPicture;
    const media::Cadence cadence(format);
    waiting[fire] = static_cast<std::uint8_t>(number);
    for (int position = 0; position < cadence.packets_per_frame(); ++position) {
      content.assign(PictureRing::offset_and_size(format, position).second, waiting[fire]);
      ASSERT_TRUE(displays.put({{{.format = format}}, cadence.first_from(now) + position, now, fire, content}));
    }
    if (!waiting.contains(now)) continue;
    const auto [ring, picture] = displays.first_after(0, now - 1);
    ASSERT_EQ(picture.value().shown, now);
    for (int position = 0; position < media::Cadence(picture->format).packets_per_frame(); ++position) {
      content.resize(PictureRing::offset_and_size(picture->format, position).second);
      ASSERT_TRUE(ring->get(*picture, position, content)) << number;
      ASSERT_EQ(content.back(), waiting[now]);
    }
  }
}

TEST(DisplayRings, OfAWallAreNotUsedUpByRecallsInQuickSuccession) {
  constexpr media::OutputId kDisplays = 128;
  const std::array<media::VideoFormat, 5> formats{{{16, 2}, {32, 2}, {48, 2}, {64, 2}, {80, 2}}};
  DisplayRings displays;
  displays.grow_for(kDisplays);
  for (std::int64_t number = 0; number < 30; ++number) {
    const media::SampleTime now = kNow + number * 960;
    const media::VideoFormat& format = formats.at(number / 2 % formats.size());
    const std::vector<std::uint8_t> content(PictureRing::offset_and_size(format, 0).second, 7);
    for (media::OutputId output = 0; output < kDisplays; ++output) {
      const media::Route route{.stream = {.format = format, .uid = static_cast<Uid>(number + 1)}, .output = output};
      ASSERT_TRUE(displays.put({route, media::Cadence(format).first_from(now), now, now + 48'000, content})) << number;
    }
  }
  for (std::int64_t number = 0; number < 30; ++number) {
    const media::SampleTime shown = kNow + number * 960 + 48'000;
    const auto [ring, picture] = displays.first_after(kDisplays - 1, shown - 1);
    ASSERT_EQ(picture.value().shown, shown);
    std::vector<std::uint8_t> content(picture->bytes());
    EXPECT_TRUE(ring->get(*picture, 0, content));
  }
}

TEST(DisplayRings, AreNotUsedUpByAFaderOnTheDelay) {
  const media::VideoFormat format{64, 36};
  const std::vector<std::uint8_t> content(PictureRing::offset_and_size(format, 0).second);
  DisplayRings displays;
  displays.grow_for(1);
  for (std::int64_t number = 0; number < 100; ++number) {
    const media::SampleTime now = kNow + number * 960;
    ASSERT_TRUE(displays.put(
        {{{.format = format}}, media::Cadence(format).first_from(now), now, now + 24'000 - number * 48, content}));
  }
}

struct Rest : platform::Converters {
  bool capture(const media::Stream& /*stream*/, media::PacketNumber /*packet*/, MutableBytes /*content*/) override {
    return true;
  }
  bool play(const media::Block& /*block*/) override { return true; }
};

TEST(ProgramPorts, DISABLED_SendTheEndOfASoundInTimeForTheShortestLatency) {
  Rest rest;
  const auto ports = std::make_unique<ProgramPorts>(ProgramPorts::User::program);
  ports->follow({.latency = 1h, .own_latencies = {100ms, 100ms}, .inputs = {{{"mono", kMono}}}});
  ports->set_time({machine_now(), media::time_of(kNow) + 99ms});
  ASSERT_EQ(ports->inputs.at(0)->write_audio(kNow, std::vector<std::int32_t>(20), kNow), Written::done);
  std::array<std::uint8_t, 144> content{};
  EXPECT_TRUE(ProgramConverters(rest, ports.get()).capture(kMono, kPacket, content));
}

TEST(ProgramPorts, WaitForTheRestOfAPacketThatSomeReceiverCouldStillPlay) {
  Rest rest;
  const auto ports = std::make_unique<ProgramPorts>(ProgramPorts::User::program);
  ports->follow({.latency = 1ms, .own_latencies = {1h, 1h}, .inputs = {{{"mono", kMono}}}});
  ports->set_time({machine_now(), media::time_of(kNow + 4800)});
  ASSERT_EQ(ports->inputs.at(0)->write_audio(kNow, std::vector<std::int32_t>(20), kNow), Written::done);
  std::array<std::uint8_t, 144> content{};
  EXPECT_FALSE(ProgramConverters(rest, ports.get()).capture(kMono, kPacket, content));
}

TEST(ProgramOutputs, RefusesABlockThatTheProgramHasPassedAndAppliesAMute) {
  ProgramOutputs outputs;
  outputs.grow_to(1, false);
  const media::Route route{kMono};
  const std::vector<std::uint8_t> content(144, 1);
  std::array<std::int32_t, 48> taken{};
  EXPECT_EQ(outputs.take_audio(0, kNow, 48, taken.data(), 1), 48);
  EXPECT_FALSE(outputs.play({route, kPacket, kNow, kNow, content}));
  EXPECT_TRUE(outputs.play({route, kPacket, kNow, kNow + 48, content}));
  EXPECT_EQ(outputs.take_audio(0, kNow + 48, 48, taken.data(), 1), 0);
  EXPECT_THAT(taken, Each(0x01010100));

  outputs.set_level(0, {.muted = true}, false, kNow + 96);
  EXPECT_TRUE(outputs.play({route, kPacket, kNow, kNow + 96, content}));
  EXPECT_EQ(outputs.take_audio(0, kNow + 96, 48, taken.data(), 1), 0);
  EXPECT_THAT(taken, Each(0));
}

TEST(ProgramOutputs, ATakeBeginsWithNoToneOrRampThatIsLongOver) {
  ProgramOutputs outputs;
  outputs.grow_to(1, false);
  const media::Route route{kMono};
  const std::vector<std::uint8_t> content(144, 1);
  const auto take_at = [&](media::SampleTime first) {
    std::array<std::int32_t, 48> taken{};
    EXPECT_TRUE(outputs.play({route, kPacket, kNow, first, content}));
    EXPECT_EQ(outputs.take_audio(0, first, 48, taken.data(), 1), 0);
    return taken;
  };
  outputs.set_tone(0, {-2000, 1000, 5s}, kNow - media::samples_in(6s));
  EXPECT_THAT(take_at(kNow), Each(0x01010100));
  outputs.set_level(0, {.muted = true}, true, kNow + 48);
  EXPECT_THAT(take_at(kNow + media::samples_in(1h)), Each(0));
}

TEST(ProgramOutputs, GiveNoToneWhileTheirDeviceIsMutedForWantOfLock) {
  ProgramOutputs outputs;
  outputs.grow_to(1, false);
  outputs.set_tone(0, media::kUsualTone, kNow);
  outputs.set_muted(true, kNow + 1000);
  outputs.set_muted(false, kNow + 2000);
  std::vector<std::int32_t> taken(3000);
  outputs.take_audio(0, kNow, taken.size(), taken.data(), 1);
  EXPECT_EQ(std::count(&taken[1000], &taken[2000], 0), 1000);
  EXPECT_TRUE(taken[999] != 0 && taken[2000] != 0);
}

TEST(ProgramPorts, OfARecorderIgnoreAMuteForWantOfLock) {
  for (const ProgramPorts::User user : {ProgramPorts::User::recorder, ProgramPorts::User::program}) {
    ProgramPorts ports(user);
    ports.outputs.grow_to(1, false);
    ports.set_muted(true, kNow);
    EXPECT_TRUE(ports.outputs.play({{kMono}, kPacket, kNow, kNow, std::vector<std::uint8_t>(144, 1)}));
    std::int32_t sample = 0;
    ports.outputs.take_audio(0, kNow, 1, &sample, 1);
    EXPECT_EQ(sample != 0, user == ProgramPorts::User::recorder);
  }
}

TEST(ProgramPorts, OfARecorderIgnoreTheCrewsMuteAndMarkARestores) {
  constexpr std::int32_t kPlayed = 0x01010100;
  const auto taken_under = [](ProgramPorts::User user, media::OutputLevel level) {
    ProgramPorts ports(user);
    ports.outputs.grow_to(1, false);
    ports.set_level(0, level, false);
    EXPECT_TRUE(ports.outputs.play({{kMono}, kPacket, kNow, kNow, std::vector<std::uint8_t>(144, 1)}));
    std::pair<std::int32_t, std::uint8_t> sample_and_mark;
    ports.outputs.take_audio(0, kNow, 1, &sample_and_mark.first, 1, &sample_and_mark.second);
    return sample_and_mark;
  };
  EXPECT_EQ(taken_under(ProgramPorts::User::program, {.muted = true}).first, 0);
  EXPECT_THAT(taken_under(ProgramPorts::User::recorder, {.muted = true}), testing::Pair(kPlayed, 0));
}

TEST(ProgramOutputs, MarkEverySampleThatAMuteOrItsRampsHaveChanged) {
  ProgramOutputs outputs;
  outputs.grow_to(1, false);
  EXPECT_TRUE(outputs.play({{kMono}, kPacket, kNow, kNow, std::vector<std::uint8_t>(3 * 4000, 1)}));
  outputs.set_level(0, {.muted = true}, true, kNow + 1000);
  outputs.set_level(0, {}, true, kNow + 2000);
  std::vector<std::int32_t> taken(4000);
  std::vector<std::uint8_t> marks(4000);
  outputs.take_audio(0, kNow, taken.size(), taken.data(), 1, marks.data());
  for (std::size_t frame = 0; frame < taken.size(); ++frame) {
    ASSERT_EQ(marks[frame] != 0, frame >= 1000 && frame < 2480) << frame;
    ASSERT_EQ(taken[frame], marks[frame] != 0 ? 0 : 0x01010100) << frame;
  }
}

/// A second of one value has been played, and none of it taken.
class LateReader : public testing::Test {
 protected:
  static constexpr std::int32_t kPlayed = 0x01010100;

  LateReader() {
    outputs.grow_to(1, false);
    const media::Route route{kMono};
    const std::vector<std::uint8_t> content(3 * 48'000, 1);
    EXPECT_TRUE(outputs.play({route, kPacket, kNow, kNow, content}));
  }

  std::span<const std::int32_t> taken(std::size_t first, std::size_t end) {
    if (taken_.empty()) {
      taken_.resize(48'000);
      EXPECT_EQ(outputs.take_audio(0, kNow, taken_.size(), taken_.data(), 1), 0);
    }
    return std::span(taken_).subspan(first, end - first);
  }

  bool is_all(std::int32_t value, std::size_t first, std::size_t end) {
    return std::ranges::all_of(taken(first, end), [&](std::int32_t it) { return it == value; });
  }

  ProgramOutputs outputs;

 private:
  std::vector<std::int32_t> taken_;
};

TEST_F(LateReader, HearsEachMuteAndToneFromTheSampleAtWhichItWasSet) {
  outputs.set_level(0, {.muted = true}, true, kNow + 1000);
  outputs.set_level(0, {}, true, kNow + 5000);
  outputs.set_tone(0, {-2000, 1000, 100ms}, kNow + 10'000);
  EXPECT_TRUE(is_all(kPlayed, 0, 1000));
  EXPECT_THAT(taken(1000, 1001)[0], testing::AllOf(testing::Lt(kPlayed), testing::Gt(kPlayed / 2)));
  EXPECT_TRUE(is_all(0, 1480, 5000));
  EXPECT_TRUE(is_all(kPlayed, 5480, 10'000));
  EXPECT_LT(std::ranges::min(taken(14'700, 14'800)), -kPlayed);
  EXPECT_TRUE(is_all(kPlayed, 15'280, 48'000));
}

TEST_F(LateReader, HearsTheLastOfMoreChangesThanAreKept) {
  for (media::Millibels gain = 1; gain < 1000; ++gain) outputs.set_level(0, {.gain = gain}, true, kNow - 1000);
  outputs.set_level(0, {.muted = true}, true, kNow - 1000);
  EXPECT_TRUE(is_all(0, 0, 48'000));
}

TEST_F(LateReader, HearsAMuteFromBeforeTimeWentBack) {
  outputs.set_level(0, {.muted = true}, true, kNow + media::samples_in(5s));
  outputs.drop_untaken(kNow + 48'000);
  EXPECT_TRUE(is_all(0, 0, 48'000));
}

TEST_F(LateReader, HearsAToneThatBeganBeforeItDid) {
  outputs.set_tone(0, {-2000, 1000, 2500ms}, kNow - media::samples_in(2s));
  EXPECT_LT(std::ranges::min(taken(23'000, 24'000)), -kPlayed);
  EXPECT_TRUE(is_all(kPlayed, 24'480, 48'000));
}

TEST(ProgramOutputs, AReaderThatIsALapLateTakesNothingFromLaterSound) {
  ProgramOutputs outputs;
  outputs.grow_to(1, false);
  const media::Route route{kMono};
  const std::vector<std::uint8_t> content(144, 1);
  std::array<std::int32_t, 48> taken{};
  EXPECT_TRUE(outputs.play({route, kPacket, kNow, kNow, content}));
  EXPECT_EQ(outputs.take_audio(0, kNow - (1 << 19), 48, taken.data(), 1), 48);
  EXPECT_EQ(outputs.take_audio(0, kNow, 48, taken.data(), 1), 0);
}

TEST(ProgramInputs, AStreamKeepsItsNumberWhenItIsRenamedButNotWhenItsFormatChanges) {
  ProgramInputs inputs;
  inputs.follow({control::Input{{"mic", kMono}}});
  inputs.follow({control::Input{{"lead", kMono}}});
  EXPECT_NE(inputs.at(0), nullptr);
  EXPECT_EQ(inputs.number_of("lead"), 0);
  EXPECT_FALSE(inputs.number_of("mic"));
  inputs.follow({control::Input{{"lead", {.format = media::AudioFormat{2, 48}}}}});
  EXPECT_EQ(inputs.at(0), nullptr);
  EXPECT_EQ(inputs.number_of("lead"), 1);
}

TEST(PictureRing, IsNotLockedWithTheRestOfAProgramsMemory) {
  constexpr std::size_t kBytes = std::size_t{5} << 30;
  mlockall(MCL_FUTURE | MCL_ONFAULT);
  const bool may_lock = munmap(mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), kBytes) == 0;
  const auto ring = may_lock ? std::make_unique<PictureRing>() : nullptr;
  std::ifstream status("/proc/self/status");
  std::size_t locked_kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmLck:") status >> locked_kib;
  }
  munlockall();
  if (!may_lock) GTEST_SKIP() << "this process may not lock so much";
  EXPECT_LT(locked_kib, 1 << 20);
}

TEST(PictureRing, NeverGivesAPacketOfThePictureThatHadThePlaceBefore) {
  const media::VideoFormat format{64, 36};
  const media::Cadence cadence(format);
  const auto picture_at = [&](media::SampleTime at) {
    return PictureRing::picture_of(format, cadence.first_from(at), at).value();
  };
  const auto ring = std::make_unique<PictureRing>();
  std::vector<std::uint8_t> content(PictureRing::offset_and_size(format, 0).second, 7);
  ASSERT_TRUE(ring->put(picture_at(kNow), 0, content));
  EXPECT_TRUE(ring->get(picture_at(kNow), 0, content));
  EXPECT_EQ(ring->first_after(kNow - 1).value().shown, kNow);
  EXPECT_FALSE(ring->first_after(kNow));
  for (std::int64_t later = 1; later < 600; ++later)
    EXPECT_FALSE(ring->get(picture_at(kNow + later * 960), 0, content));
}

}  // namespace
}  // namespace corvane::native
