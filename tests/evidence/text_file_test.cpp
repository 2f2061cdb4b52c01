#include "evidence/text_file.hpp"

#include <gmock/gmock.h>

#include <fstream>

namespace corvane::evidence {
namespace {

namespace fs = std::filesystem;

constexpr int kReadings = 5000;

/// It is sealed after each thousand readings, as on a machine that may lose its power.
class APackedFile : public testing::Test {
 protected:
  APackedFile() {
    FileSink sink(file);
    for (int n = 1; n <= kReadings; ++n) {
      sink.write({TrueTime{} + n * 125ms, ClockReading{ShowTime{1'800'000'000'000'000'000} + n * 125'000'007ns}});
      if (n % 1000 == 0) sink.seal();
    }
    EXPECT_TRUE(sink.close());
  }
  ~APackedFile() override { fs::remove(file); }

  int readings() {
    int count = 0;
    while (const auto record = reader.next_before(TrueTime::never()))
      EXPECT_EQ(record->at, TrueTime{} + ++count * 125ms);
    return count;
  }

  const fs::path file = fs::temp_directory_path() / fmt::format("corvane-evidence-{}.txt.gz", getpid());
  FileReader reader{file};
};

TEST_F(APackedFile, GivesBackEveryRecordFromAThirdOfTheRoom) {
  EXPECT_EQ(readings(), kReadings);
  EXPECT_FALSE(reader.damage());
  EXPECT_LT(fs::file_size(file), kReadings * sizeof "125000000000 clock 1800000125000007000" / 3);
}

TEST_F(APackedFile, IsDamagedByOneWrongByte) {
  std::fstream bytes(file, std::ios::in | std::ios::out | std::ios::binary);
  const auto middle = static_cast<std::streamoff>(fs::file_size(file) / 2);
  const int was = bytes.seekg(middle).get();
  bytes.seekp(middle).put(static_cast<char>(~was)).flush();
  EXPECT_LT(readings(), kReadings);
  EXPECT_THAT(reader.damage(), testing::Optional(testing::HasSubstr("cannot be unpacked")));
}

TEST_F(APackedFile, ThatAPowerCutToreCountsUpToItsLastSeal) {
  fs::resize_file(file, fs::file_size(file) - 10);
  EXPECT_EQ(reader.stop_at_last_seal(), TrueTime{} + 4000 * 125ms);
  EXPECT_EQ(readings(), 4000);
  EXPECT_FALSE(reader.damage());
}

}  // namespace
}  // namespace corvane::evidence
