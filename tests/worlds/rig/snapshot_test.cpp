// The show as it reaches a node's process.
#include "worlds/rig/snapshot.hpp"

#include <gtest/gtest.h>

#include "show/export.hpp"
#include "show/load.hpp"

namespace corvane::rig {
namespace {

TEST(Snapshot, AShowComesBackTheSame) {
  const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  EXPECT_EQ(show::to_toml(restore<show::Show>(snapshot_of(show))), show::to_toml(show));
}

}  // namespace
}  // namespace corvane::rig
