// The show as it reaches a node's process.
#include "rig/snapshot.hpp"

#include <gtest/gtest.h>

#include "scenario/load.hpp"
#include "show/export.hpp"

namespace corvane::rig {
namespace {

TEST(Snapshot, AShowComesBackTheSame) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  EXPECT_EQ(show::to_toml(restore<show::Show>(snapshot_of(show)).value()), show::to_toml(show));
}

struct Before {
  std::string name;
  std::vector<std::uint64_t> ports;
};

struct After {
  std::string name;
  bool added = false;
  std::vector<std::uint64_t> ports;
};

TEST(Snapshot, OneFromABuildWithOtherFieldsIsRefused) {
  EXPECT_FALSE(restore<After>(snapshot_of(Before{"amp", {255, 2}})));
  EXPECT_FALSE(restore<Before>(snapshot_of(After{"amp", true, {1, 2}})));
  EXPECT_FALSE(restore<std::string>(snapshot_of(Before{"amp", {}})));
}

}  // namespace
}  // namespace corvane::rig
