#include "native/stream_inputs.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

namespace corvane::native {
namespace {

using testing::ElementsAre;

TEST(InputFiles, ABoxWithNoShowFileAlsoLooksWhereDeployPutsThem) {
  const auto places = [](const char* name) { return places_of({.wav = "/laptop/a.wav", .wav_name = name}, {}); };
  EXPECT_THAT(places("audio/a.wav"), ElementsAre("/laptop/a.wav", "/etc/corvane/audio/a.wav"));
  EXPECT_THAT(places("../a.wav"), ElementsAre("/laptop/a.wav", "/etc/corvane/wavs/_up/a.wav"));
  EXPECT_THAT(places("/laptop/a.wav"), ElementsAre("/laptop/a.wav", "/etc/corvane/wavs/laptop/a.wav"));
}

/// They capture any stream, as the laboratory's do with its test signal and a rack's with silence.
struct EagerConverters : platform::Converters {
  bool capture(const media::Stream& /*stream*/, media::PacketNumber /*packet*/, MutableBytes /*content*/) override {
    return true;
  }
  bool play(const media::Block& /*block*/) override { return true; }
  std::optional<ShowTime> read_clock() override { return now; }

  ShowTime now;
};

TEST(StreamInputs, AStreamThatTheSettingsLackHasNoSourceThoughItsSenderStillRuns) {
  const media::Stream mic{.format = media::AudioFormat{1, 48}, .uid = 1};
  const media::Stream track{.format = media::AudioFormat{1, 48}, .uid = 2};
  EagerConverters rest;
  InputFiles files({}, {}, {.card = true});
  StreamInputs inputs(rest, files);
  files.follow({.inputs = {{{"mic", mic}}, {{"track", track}, "/missing.wav"}}});
  files.follow({.inputs = {{{"mic", mic}}}});
  inputs.update();
  EXPECT_TRUE(inputs.has_source(mic));
  EXPECT_FALSE(inputs.has_source(track));
}

/// A file that is loud throughout, and commands that were given at about 1,000 s.
class OldCommands : public testing::Test {
 protected:
  using Mode = media::Playback::Mode;

  ~OldCommands() override { std::filesystem::remove(path_); }

  void command(Duration at, Mode mode) {
    const std::vector<std::int16_t> samples(media::samples_in(5s), 0x1234);
    if (transport_.playback.empty()) {
      SndfileHandle(path_, SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, media::kSampleRate)
          .write(samples.data(), std::ssize(samples));
    }
    transport_.playback.push_back({{media::samples_in(at)}, mode});
    files_.follow({.inputs = {{{"track", track_}, path_}}, .transport = transport_});
    while (files_.is_opening()) std::this_thread::sleep_for(1ms);
  }

  void renumber(Duration by) { files_.set_map({media::samples_in(by)}); }

  /// For how long the file sounds while the sample count runs on so.
  Duration sound_in(Duration from, Duration until) {
    Duration sound{};
    for (rest_.now = ShowTime{} + from; rest_.now < ShowTime{} + until; rest_.now += 1ms) {
      inputs_.update();
      std::array<std::uint8_t, 144> content{};
      EXPECT_TRUE(inputs_.capture(track_, (rest_.now - ShowTime{}) / 1ms, content));
      sound += content[0] != 0 ? 1ms : 0ms;
    }
    return sound;
  }

 private:
  const std::string path_ = testing::TempDir() + "corvane-loud-" + std::to_string(getpid());
  const media::Stream track_{.format = media::AudioFormat{1, 48}};
  media::Transport transport_;
  EagerConverters rest_;
  InputFiles files_{{}, {}, {}};
  StreamInputs inputs_{rest_, files_};
};

TEST_F(OldCommands, AreNotFollowedAgainAfterTimeHasGoneBack) {
  command(999s, Mode::play);
  EXPECT_EQ(sound_in(998s, 1000s), 2s);
  command(1001s, Mode::stop);
  EXPECT_EQ(sound_in(1000s, 1002s), 1s);
  EXPECT_EQ(sound_in(990s, 1002s), 0s);
  command(1003s, Mode::play);
  EXPECT_EQ(sound_in(1002s, 1004s), 1s);
  EXPECT_EQ(sound_in(990s, 1004s), 0s);
}

TEST_F(OldCommands, DoNotSoundAtADeviceThatStartsJustBeforeAStop) {
  command(1000s, Mode::stop);
  EXPECT_EQ(sound_in(999s, 1001s), 0s);
}

TEST_F(OldCommands, HoldAgainOnceAWrongTimeHasBeenPutRight) {
  command(1000s, Mode::play);
  EXPECT_EQ(sound_in(10s, 11s), 0s);
  EXPECT_EQ(sound_in(1001s, 1002s), 1s);
}

TEST_F(OldCommands, GoByShowTimeAtADeviceThatWasRenumbered) {
  renumber(900s);
  command(998s, Mode::stop);
  command(1000s, Mode::play);
  EXPECT_EQ(sound_in(99s, 100s), 0s);
  EXPECT_EQ(sound_in(100s, 110s), 5s);
}

TEST_F(OldCommands, PlayOnThroughAJumpOfShowTime) {
  command(1s, Mode::loop);
  EXPECT_EQ(sound_in(999s, 1000s), 1s);
  command(1000s, Mode::play);
  renumber(900s);
  EXPECT_EQ(sound_in(1000s, 1001s), 1s);
  renumber(3s);
  EXPECT_EQ(sound_in(1001s, 1010s), 4s);
}

TEST_F(OldCommands, ThatCameWhileTheDeviceHadAnotherTimeTakeTheirPlaceAsItIsRenumbered) {
  command(1s, Mode::loop);
  EXPECT_EQ(sound_in(99s, 100s), 1s);
  command(1000s, Mode::play);
  EXPECT_EQ(sound_in(100s, 101s), 0s);
  renumber(900s);
  EXPECT_EQ(sound_in(101s, 110s), 4s);
}

TEST_F(OldCommands, ThatWereSavedPlayOnThroughAJumpJustAfterARestart) {
  command(1000s, Mode::play);
  renumber(0s);
  EXPECT_EQ(sound_in(1002s, 1003s), 1s);
  renumber(-37s);
  EXPECT_EQ(sound_in(1003s, 1004s), 1s);
  renumber(10s);
  EXPECT_EQ(sound_in(1004s, 1010s), 1s);
}

TEST_F(OldCommands, ThatWereMissedTakeTheirPlaceAsTheDeviceRejoins) {
  command(1s, Mode::loop);
  renumber(0s);
  EXPECT_EQ(sound_in(1099s, 1100s), 1s);
  command(1000s, Mode::play);
  EXPECT_EQ(sound_in(1100s, 1101s), 0s);
  renumber(-100s);
  EXPECT_EQ(sound_in(1101s, 1110s), 4s);
}

TEST(Playback, ALoopThatWasStoppedGoesOnFromThere) {
  const media::Playback first = media::Playback{}.stopped_at({1000}).stopped_at({1200}).resumed_at({1500});
  EXPECT_EQ(first.mode, media::Playback::Mode::loop);
  EXPECT_EQ(first.loop_time_at({1500}).n, 1000);
  EXPECT_EQ(first.stopped_at({1600}).resumed_at({4000}).loop_time_at({4010}).n, 1110);
}

class LongFile : public testing::Test {
 protected:
  ~LongFile() override { std::filesystem::remove(path_); }

  /// Half a minute of noise, in which every whole second begins with 0x1234.
  void write(int format, int channels = 1) const {
    std::vector<std::int16_t> samples(channels * media::samples_in(30s));
    std::ranges::generate(samples, std::minstd_rand(channels));
    for (std::size_t at = 0; at < samples.size(); at += media::kSampleRate) samples[at] = 0x1234;
    SndfileHandle(path_.string(), SFM_WRITE, format, channels, media::kSampleRate)
        .write(samples.data(), std::ssize(samples));
  }

  /// Empty for a gap.
  static std::vector<std::uint8_t> play(FilePlayer& player, Duration position) {
    const media::SampleTime now{media::samples_in(position)};
    std::vector<std::uint8_t> sample(3);
    return player.read_ahead({}, now) && player.render({}, now, sample) ? sample : std::vector<std::uint8_t>();
  }

  const std::filesystem::path path_ = testing::TempDir() + "corvane-long-" + std::to_string(getpid());
};

TEST_F(LongFile, ThatIsWrittenOverIsNeverReadByItsOldHeader) {
  write(SF_FORMAT_WAV | SF_FORMAT_PCM_24);
  FilePlayer player = FilePlayer::open(path_, 1).value();
  EXPECT_THAT(play(player, 1s), ElementsAre(0x12, 0x34, 0));
  write(SF_FORMAT_WAV | SF_FORMAT_PCM_16);
  EXPECT_THAT(play(player, 9s), ElementsAre()) << "nothing says that its unread part is the same";
  write(SF_FORMAT_WAV | SF_FORMAT_PCM_16, 2);
  EXPECT_THAT(play(player, 17s), ElementsAre());
}

}  // namespace
}  // namespace corvane::native
