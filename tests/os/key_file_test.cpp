// What a box keeps of its keys from one life to the next.
#include "os/key_file.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace corvane::os
