// A box keeps its number, and so its vote, through what a crew does to one box, and no other box gets that number.
#include "native/box_serial.hpp"

#include <gtest/gtest.h>

#include "worlds/scratch.hpp"

namespace corvane::native {
namespace {

class ABoxSerial : public testing::Test {
 protected:
  evidence::Scratch folder_;
  const std::filesystem::path file_ = folder_.path() / "routes.box";
  const std::uint64_t first_ = box_serial(1, {0xa, 0xb}, file_);
};

TEST_F(ABoxSerial, OutlivesTheDisk) { EXPECT_EQ(box_serial(1, {0xa, 0xb}, std::nullopt), first_); }

TEST_F(ABoxSerial, OutlivesAMissingInterfaceANewNameAndOneNewCardAtATime) {
  EXPECT_EQ(box_serial(1, {0xa, 0}, file_), first_);
  EXPECT_EQ(box_serial(1, {0, 0xb}, file_), first_);
  EXPECT_EQ(box_serial(2, {0xb, 0xa}, file_), first_);
  EXPECT_EQ(box_serial(2, {0xc, 0xa}, file_), first_);
  EXPECT_EQ(box_serial(2, {0xc, 0xd}, file_), first_);
}

TEST_F(ABoxSerial, DoesNotGoWithACopyOfTheDisk) { EXPECT_NE(box_serial(1, {0xc, 0xd}, file_), first_); }

}  // namespace
}  // namespace corvane::native
