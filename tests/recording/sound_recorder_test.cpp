#include "recording/sound_recorder.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace corvane::recording {
namespace {

constexpr int kBytesPerSecond = 48'000 * 3;

class SoundRecorderTest : public testing::Test {
 protected:
  SoundRecorderTest() { std::filesystem::create_directories(folder_); }
  ~SoundRecorderTest() override { std::filesystem::remove_all(folder_); }

  static void record(SoundRecorder& recorder, Duration length) {
    // The first millisecond is not whole, and the last is not over.
    recorder.fire({TrueTime{}, ShowTime{}, TrueTime{} + length + 1ms, ShowTime{} + length + 1ms});
  }

  /// As the header says. libsndfile would correct that by the file's size.
  std::uint32_t bytes_in(const char* name) const {
    std::array<unsigned char, 44> header{};
    std::ifstream(folder_ / name, std::ios::binary).read(reinterpret_cast<char*>(header.data()), header.size());
    return header[40] | header[41] << 8 | header[42] << 16;
  }

  const std::filesystem::path folder_ = testing::TempDir() + "corvane-recorder-" + std::to_string(getpid());
};

TEST_F(SoundRecorderTest, GoesOnInAnotherFileWhenOneIsFull) {
  {
    SoundRecorder recorder = *SoundRecorder::open(folder_ / "amp", 1, kBytesPerSecond);
    record(recorder, 2500ms);
  }
  EXPECT_EQ(bytes_in("amp.wav"), kBytesPerSecond);
  EXPECT_EQ(bytes_in("amp.2.wav"), kBytesPerSecond);
  EXPECT_EQ(bytes_in("amp.3.wav"), kBytesPerSecond / 2);
}

TEST_F(SoundRecorderTest, KeepsBothFilesWholeBeforeItIsClosed) {
  SoundRecorder recorder = *SoundRecorder::open(folder_ / "amp", 1);
  record(recorder, 2500ms);
  EXPECT_EQ(bytes_in("amp.wav"), 5 * kBytesPerSecond / 2);
  std::ifstream table(folder_ / "amp.csv");
  const std::string rows(std::istreambuf_iterator<char>(table), {});
  EXPECT_TRUE(rows.ends_with("\n119952,2500000000\n"));
}

TEST_F(SoundRecorderTest, HasNoToneWhereItsDeviceWasMutedForWantOfLock) {
  SoundRecorder recorder = *SoundRecorder::open(folder_ / "amp", 1);
  recorder.load(evidence::ToneSet{0, media::kUsualTone, {}});
  recorder.drop({{1048}, {2048}});
  record(recorder, 100ms);
  std::vector<int> heard(3000);  // from sample 48 on
  ASSERT_EQ(SndfileHandle(folder_ / "amp.wav").read(heard.data(), std::ssize(heard)), 3000);
  EXPECT_EQ(std::count(&heard[1000], &heard[2000], 0), 1000);
  EXPECT_TRUE(heard[999] != 0 && heard[2000] != 0);
}

}  // namespace
}  // namespace corvane::recording
