// A file of any kind plays only once all of it is there.
#include <gmock/gmock.h>
#include <unistd.h>

#include "base/random.hpp"
#include "native/file_player.hpp"

namespace corvane::native {
namespace {

class ACopy : public testing::TestWithParam<int> {
 protected:
  ~ACopy() override { std::filesystem::remove(path); }

  const std::string path = testing::TempDir() + "corvane-copy-" + std::to_string(getpid());
};

TEST_P(ACopy, IsOpenedWhenItIsWholeAndNotBefore) {
  Random random(1);
  std::vector<std::int16_t> noise(media::samples_in(2s));
  for (std::int16_t& sample : noise) sample = static_cast<std::int16_t>(random.next() % 8192);
  SndfileHandle(path, SFM_WRITE, GetParam(), 1, media::kSampleRate).write(noise.data(), std::ssize(noise));
  const Result<FilePlayer> whole = FilePlayer::open(path, 1);
  EXPECT_TRUE(whole) << whole.error().message;
  const std::uintmax_t size = std::filesystem::file_size(path);
  for (const std::uintmax_t copied : {size - 512, size * 3 / 4, size / 2, size / 10, 60UL, 0UL}) {
    std::filesystem::resize_file(path, copied);
    EXPECT_FALSE(FilePlayer::open(path, 1)) << copied << " of " << size;
  }
}

INSTANTIATE_TEST_SUITE_P(OfEachKind, ACopy,
                         testing::Values(SF_FORMAT_WAV | SF_FORMAT_PCM_16, SF_FORMAT_WAVEX | SF_FORMAT_PCM_24,
                                         SF_FORMAT_WAV | SF_FORMAT_FLOAT, SF_FORMAT_RF64 | SF_FORMAT_PCM_24,
                                         SF_FORMAT_W64 | SF_FORMAT_PCM_24, SF_FORMAT_AIFF | SF_FORMAT_PCM_24,
                                         SF_FORMAT_CAF | SF_FORMAT_PCM_24, SF_FORMAT_FLAC | SF_FORMAT_PCM_16,
                                         SF_FORMAT_MPEG | SF_FORMAT_MPEG_LAYER_III));

}  // namespace
}  // namespace corvane::native
