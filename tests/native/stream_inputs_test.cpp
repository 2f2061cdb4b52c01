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

class LongFile : public testing::Test {
 protected:
  ~LongFile() override { std::filesystem::remove(path_); }

  /// Half a minute of noise, in which every whole second begins with 0x1234.
  void write(int format, int channels = 1) const {
    std::vector<std::int16_t> samples(channels * media::samples_in(30s));
    std::ranges::generate(samples, std::minstd_rand(format));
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
  EXPECT_THAT(play(player, 9s), ElementsAre(0x12, 0x34, 0));
  write(SF_FORMAT_WAV | SF_FORMAT_PCM_16, 2);
  EXPECT_THAT(play(player, 17s), ElementsAre());
}

TEST_F(LongFile, ThatIsCutShortPlaysWhatItHasOnEveryLoop) {
  write(SF_FORMAT_FLAC | SF_FORMAT_PCM_16);
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) / 2);
  FilePlayer player = FilePlayer::open(path_, 1).value();
  EXPECT_THAT(play(player, 1s), ElementsAre(0x12, 0x34, 0));
  EXPECT_THAT(play(player, 20s), ElementsAre());
  EXPECT_THAT(play(player, 35s), ElementsAre(0x12, 0x34, 0));
}

}  // namespace
}  // namespace corvane::native
