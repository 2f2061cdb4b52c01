#include "recording/takes.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <set>

namespace corvane::recording {
namespace {

using Names = std::set<std::string>;

class Takes : public testing::Test {
 protected:
  Takes() { std::filesystem::create_directories(folder_ / "amp"); }
  ~Takes() override { std::filesystem::remove_all(folder_); }

  /// All the files that there are after these have been written and the device has started again.
  Names restart_with(const Names& files, std::size_t bytes = 100) const {
    for (const std::string& name : files) std::ofstream(folder_ / name) << std::string(bytes, 'x');
    EXPECT_TRUE(keep_earlier_take(folder_, "amp"));
    Names found;
    for (const auto& each : std::filesystem::recursive_directory_iterator(folder_)) {
      if (each.is_regular_file()) found.insert(each.path().lexically_relative(folder_));
    }
    return found;
  }

  const std::filesystem::path folder_ = testing::TempDir() + "corvane-takes-" + std::to_string(getpid());
};

TEST_F(Takes, EachRecordingIsKeptWholeInAFolderOfItsOwn) {
  restart_with({"amp.wav", "amp.2.wav", "amp.csv", "amp/display1-000001.000s.png"});
  EXPECT_EQ(restart_with({"amp.wav"}), (Names{"amp.take-1/amp.wav", "amp.take-1/amp.2.wav", "amp.take-1/amp.csv",
                                              "amp.take-1/amp/display1-000001.000s.png", "amp.take-2/amp.wav"}));
}

TEST_F(Takes, OtherFilesStayWhereTheyAre) {
  const Names others{"amp.disk", "amp-2.wav", "amp.mix.wav", "amp/notes.png"};
  EXPECT_EQ(restart_with(others), others);
}

TEST_F(Takes, ADeviceThatRestartsBeforeItPlaysLeavesNone) {
  EXPECT_EQ(restart_with({"amp.wav"}, 44), Names{"amp.wav"});
}

}  // namespace
}  // namespace corvane::recording
