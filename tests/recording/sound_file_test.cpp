// blackbox/test_sound_files.py has the files that other programs write.
#include "recording/sound_file.hpp"

#include <gmock/gmock.h>

#include <cmath>

namespace corvane::recording {
namespace {

struct ASoundFile : testing::Test {
  ~ASoundFile() override { std::filesystem::remove(path); }

  void write(std::size_t frames, std::int16_t level = 1) const {
    const std::vector<std::int16_t> samples(frames, level);
    SndfileHandle(path, SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, 48'000)
        .write(samples.data(), std::ssize(samples));
  }

  const std::string path = testing::TempDir() + "corvane-sound-" + std::to_string(getpid());
};

TEST_F(ASoundFile, ThatIsWrittenOverIsNotPlayedAtItsOldLength) {
  write(10'000);
  const std::unique_ptr<SoundFile> file = SoundFile::open(path, 1).value();
  ASSERT_TRUE(file->keep_only({0}) && file->keep_only({}));
  write(20'000);
  const Result<> loaded = file->keep_only({0});
  ASSERT_FALSE(loaded);
  EXPECT_THAT(loaded.error().message, testing::HasSubstr("written over with another length"));
  write(10'000);
  EXPECT_TRUE(file->keep_only({0}));
}

TEST_F(ASoundFile, ThatIsWrittenOverAtTheSameLengthPlaysOnOnlyIfItsSoundIsTheSame) {
  write(20'000);
  const std::unique_ptr<SoundFile> file = SoundFile::open(path, 1).value();
  ASSERT_TRUE(file->keep_only({10'000}) && file->keep_only({0}));
  const auto opened = std::filesystem::last_write_time(path);
  write(20'000, 2);
  std::filesystem::last_write_time(path, opened + std::chrono::seconds(1));
  for (int tries = 0; tries < 2; ++tries) {
    const Result<> loaded = file->keep_only({10'000});
    ASSERT_FALSE(loaded);
    EXPECT_THAT(loaded.error().message, testing::HasSubstr("written over with another sound"));
  }
  write(20'000);
  EXPECT_TRUE(file->keep_only({10'000}));
}

struct AnEditedSoundFile : ASoundFile {
  static constexpr std::int64_t kBlocks = 64;

  AnEditedSoundFile() {
    write(kBlocks * SoundFile::kBlockFrames);
    file = SoundFile::open(path, 1).value();
  }

  bool loads(std::int64_t block) const { return file->keep_only({block * SoundFile::kBlockFrames}).has_value(); }

  void set_first_sample(std::int64_t block, std::int16_t level) const {
    const auto before = std::filesystem::last_write_time(path);
    {
      SndfileHandle sound(path, SFM_RDWR);
      sound.seek(block * SoundFile::kBlockFrames, SEEK_SET);
      ASSERT_EQ(sound.write(&level, 1), 1);
    }
    std::filesystem::last_write_time(path, before + std::chrono::seconds(1));
  }

  std::unique_ptr<SoundFile> file;
};

TEST_F(AnEditedSoundFile, StopsAtOneChangedSampleThatItHasPlayedBeforeUntilThatIsPutBack) {
  for (std::int64_t block = 0; block < kBlocks; ++block) ASSERT_TRUE(loads(block));
  set_first_sample(7, 2);
  EXPECT_FALSE(loads(7));
  EXPECT_FALSE(loads(8));
  set_first_sample(7, 1);
  EXPECT_TRUE(loads(8));
  EXPECT_TRUE(loads(7));
}

TEST_F(AnEditedSoundFile, StopsAtAChangeInAPartThatItHasYetToRead) {
  ASSERT_TRUE(loads(0));
  set_first_sample(7, 2);
  EXPECT_FALSE(loads(7));
  EXPECT_FALSE(loads(7)) << "the first try must not count as a reading";
}

TEST_F(AnEditedSoundFile, PlaysItsOwnSoundToTheEndIfANewFileTakesItsName) {
  ASSERT_TRUE(loads(0));
  std::filesystem::remove(path);
  write(kBlocks * SoundFile::kBlockFrames, 2);
  std::array<std::uint8_t, 3> sample{};
  ASSERT_TRUE(loads(7) && file->read(7 * SoundFile::kBlockFrames, sample));
  EXPECT_THAT(sample, testing::ElementsAre(0, 1, 0));
}

TEST_F(ASoundFile, WhoseHeaderCountsOnlyAPartOfItIsRefusedByItsSenderToo) {
  write(10'000);
  std::filesystem::resize_file(path, 1 << 20);
  EXPECT_FALSE(SoundFile::open(path, 1));
}

TEST_F(ASoundFile, ThatIsAnMp3SoundsTheSameInWhateverOrderItsBlocksAreLoaded) {
  constexpr std::int64_t kBlock = SoundFile::kBlockFrames;
  std::vector<double> sweep(40 * kBlock);
  for (std::size_t at = 0; at < sweep.size(); ++at) sweep[at] = 0.5 * std::sin(1e-6 * static_cast<double>(at * at));
  SndfileHandle(path, SFM_WRITE, SF_FORMAT_MPEG | SF_FORMAT_MPEG_LAYER_III, 1, 48'000)
      .write(sweep.data(), std::ssize(sweep));
  ASSERT_EQ(SndfileHandle(path).read(sweep.data(), std::ssize(sweep)), std::ssize(sweep));

  const std::unique_ptr<SoundFile> file = SoundFile::open(path, 1).value();
  for (const std::int64_t block : {0, 1, 2, 3, 30, 31, 12, 13, 39, 2, 20, 0}) {
    std::vector<std::uint8_t> content(3 * kBlock);
    ASSERT_TRUE(file->keep_only({block * kBlock}) && file->read(block * kBlock, content));
    double worst = 0;
    for (std::int64_t at = 0; at < kBlock; ++at) {
      const auto heard = static_cast<std::int16_t>(content[3 * at] << 8 | content[3 * at + 1]);
      worst = std::max(worst, std::abs(heard / 32768.0 - sweep[block * kBlock + at]));
    }
    EXPECT_LT(worst, 1e-4) << "block " << block;
  }
}

}  // namespace
}  // namespace corvane::recording
