// blackbox/test_sound_files.py has the files that other programs write.
#include "recording/sound_file.hpp"

#include <gmock/gmock.h>

namespace corvane::recording {
namespace {

struct ASoundFile : testing::Test {
  ~ASoundFile() override { std::filesystem::remove(path); }

  void write(std::size_t frames) const {
    const std::vector<std::int16_t> samples(frames, 1);
    SndfileHandle(path, SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, 48'000)
        .write(samples.data(), std::ssize(samples));
  }

  const std::string path = testing::TempDir() + "corvane-sound-" + std::to_string(getpid());
};

TEST_F(ASoundFile, ThatIsWrittenOverIsNotPlayedAtItsOldLength) {
  write(10'000);
  const std::unique_ptr<SoundFile> file = SoundFile::open(path, 1).value();
  write(20'000);
  const Result<> loaded = file->keep_only({0});
  ASSERT_FALSE(loaded);
  EXPECT_THAT(loaded.error().message, testing::HasSubstr("written over with another length"));
  write(10'000);
  EXPECT_TRUE(file->keep_only({0}));
}

TEST_F(ASoundFile, WhoseHeaderCountsOnlyAPartOfItIsRefusedByItsSenderToo) {
  write(10'000);
  std::filesystem::resize_file(path, 1 << 20);
  EXPECT_FALSE(SoundFile::open(path, 1));
}

}  // namespace
}  // namespace corvane::recording
