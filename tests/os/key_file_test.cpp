// What a node keeps of its keys from one life to the next.
#include "os/key_file.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include <thread>

#include "worlds/scratch.hpp"

namespace corvane::os {
namespace {

control::Keyring file_with(control::Generation number) {
  const control::Key secret{static_cast<std::uint8_t>(number)};
  return control::Keyring{"", {control::KeyGeneration::of_show(number, secret)}}.for_box("amp");
}

TEST(BoxKeys, ARetirementIsKeptUntilTheBoxIsGivenAnotherKeyFile) {
  const evidence::Scratch folder;
  const auto disk = folder.path() / "disk.keys";
  {
    const auto keys = keep_box_keys(disk, file_with(1));
    keys->note_retired_before(2);
    keys->replace(file_with(2));
    while (!keys->is_saved()) std::this_thread::yield();
  }
  EXPECT_EQ(keep_box_keys(disk, file_with(1))->retired_before(), 2);
  EXPECT_EQ(keep_box_keys(disk, file_with(3))->retired_before(), 0);
}

class DeployedKeys : public testing::Test {
 protected:
  using Generations = std::vector<control::KeyGeneration>;

  void copy_in(const Generations& generations, std::uint32_t plant = 7) const {
    ASSERT_TRUE(write_secret_file(file, text_of({"", generations, plant})));
  }
  auto start() const { return watch_key_file(file, read_key_file(file).value(), folder.path() / "used.key"); }

  const evidence::Scratch folder;
  const std::filesystem::path file = folder.path() / "show.key";
  const control::KeyGeneration first = control::KeyGeneration::of_show(1, random_key());
  const control::KeyGeneration retired{1, first.secret, first.plant, true};
  const control::KeyGeneration second = control::KeyGeneration::of_show(2, random_key());
  const control::KeyGeneration other_second = control::KeyGeneration::of_show(2, random_key());
  const std::vector<Generations> steps{{first}, {first, second}, {retired, second}, {second}};
};

TEST_F(DeployedKeys, NoEarlierFileUndoesAChangeWhereItWasMade) {
  create_directory(folder.path() / "nodes");
  for (std::size_t step = 1; step < steps.size(); ++step) {
    ASSERT_TRUE(write_key_file(file, {"", steps[step], 7}));
    for (const Generations& earlier : std::span(steps).first(step)) {
      copy_in(earlier);
      EXPECT_EQ(read_key_file(file)->generations, steps[step]);
    }
  }
}

TEST_F(DeployedKeys, AFileThatHasNotChangedDoesNotUndoARehearsalsChange) {
  copy_in({first});
  const auto running = watch_key_file(file, read_key_file(file).value());
  running->replace({"", {first, second}, 7});
  EXPECT_EQ(running->reload(1), "");
  EXPECT_EQ(running->ring().generations, (Generations{first, second}));
  copy_in({first, other_second});
  EXPECT_EQ(running->reload(1), "");
  EXPECT_EQ(running->ring().generations, (Generations{first, other_second}));
}

TEST_F(DeployedKeys, NoEarlierFileUndoesAChangeThatWasCopiedIn) {
  for (std::size_t step = 1; step < steps.size(); ++step) {
    copy_in(steps[step]);
    for (const Generations& earlier : std::span(steps).first(step)) {
      auto running = start();
      copy_in(earlier);
      EXPECT_EQ(running->reload(2), "");
      EXPECT_EQ(running->ring().generations, steps[step]);
      running.reset();
      EXPECT_EQ(start()->ring().generations, steps[step]);
    }
  }
}

TEST_F(DeployedKeys, AGenerationCanBeReplacedOnlyUntilABoxHasUsedIt) {
  copy_in({first, other_second});
  auto running = start();
  copy_in({first, second});
  EXPECT_EQ(running->reload(1), "");
  copy_in({first, other_second});
  EXPECT_NE(running->reload(2).find("another generation 2"), std::string::npos);
  EXPECT_EQ(running->ring().newest(), second);
  running.reset();
  EXPECT_EQ(start()->ring().newest(), second);
}

TEST_F(DeployedKeys, TheCopyIsNotWrittenByTheThreadThatTakesMutes) {
  const auto writes_of_this_thread = [] {
    std::ifstream counts("/proc/thread-self/io");
    std::string line;
    while (std::getline(counts, line) && !line.starts_with("syscw")) continue;
    return line;
  };
  copy_in({first, second});
  auto running = start();
  const std::string before = writes_of_this_thread();
  if (before.empty()) GTEST_SKIP() << "this kernel does not count a thread's writes";
  running->reload(2);
  running.reset();
  EXPECT_EQ(writes_of_this_thread(), before);
  EXPECT_EQ(read_key_file(folder.path() / "used.key")->generations, (Generations{first, second}));
}

TEST_F(DeployedKeys, ARetirementIsKeptWhereverItCanBeWritten) {
  copy_in({first, second});
  const std::vector notes{folder.path() / "absent/note", folder.path() / "note"};
  const control::Keyring ring = read_key_file(file).value();
  const control::Retirement retirement{2, ~std::uint64_t{1}, 7};
  watch_key_file(file, ring, {}, notes)->keep(retirement);
  EXPECT_EQ(watch_key_file(file, ring, {}, notes)->retirements(), std::vector{retirement});

  const control::Retirement of_another_show{2, 5, 8};
  const control::Retirement later{3, 6, 7};
  for (const control::Retirement each : {of_another_show, later}) watch_key_file(file, ring, {}, notes)->keep(each);
  EXPECT_EQ(watch_key_file(file, ring, {}, notes)->retirements(), (std::vector{of_another_show, later}));
}

TEST_F(DeployedKeys, AWhollyNewFileReplacesThem) {
  const Generations fresh{control::KeyGeneration::of_show(1, random_key())};
  for (const auto& [before, after] : {std::pair(7, 9), std::pair(0, 0)}) {
    copy_in({second}, before);
    start()->reload(2);
    copy_in(fresh, after);
    EXPECT_EQ(start()->ring().generations, fresh);
  }
}

}  // namespace
}  // namespace corvane::os
