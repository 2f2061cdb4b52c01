#include "control/unknown_name.hpp"

#include <gtest/gtest.h>

namespace corvane::control {
namespace {

TEST(UnknownName, IsReadBackFromItsReasonWhateverTheName) {
  for (const UnknownName::Kind kind : {UnknownName::Kind::device, UnknownName::Kind::stream}) {
    for (const char* name : {"wedge-9", "", "the show has no device named \"x\""}) {
      const UnknownName read = UnknownName::in("amp-1: " + UnknownName{kind, name}.reason()).value();
      EXPECT_EQ(read.kind, kind);
      EXPECT_EQ(read.name, name);
    }
  }
}

TEST(UnknownName, KeepsTheWordsThatReceiptsHaveStored) {
  EXPECT_EQ(UnknownName::in("the show has no stream named \"vox\"").value().name, "vox");
  EXPECT_FALSE(UnknownName::in("there is no scene named \"encore\""));
}

}  // namespace
}  // namespace corvane::control
