#include "native/program_ports.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <fstream>

#include "media/cadence.hpp"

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

  outputs.levels().set_level(0, {.muted = true}, false);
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
  outputs.levels().set_tone(0, {-2000, 1000, 5s});
  EXPECT_THAT(take_at(kNow), Each(0x01010100));
  outputs.levels().set_level(0, {.muted = true}, true);
  EXPECT_THAT(take_at(kNow + media::samples_in(1h)), Each(0));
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
