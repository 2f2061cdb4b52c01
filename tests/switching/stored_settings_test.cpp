// What a real switch saved of its settings is read back, but only for its own show. See tests/samples.
#include <gtest/gtest.h>

#include "control/keyring.hpp"
#include "fabric/switch_store.hpp"
#include "os/file_disk.hpp"
#include "show/load.hpp"
#include "worlds/scratch.hpp"

namespace corvane::switching {
namespace {

std::optional<control::SwitchSettings> read_for(const std::string& show_name) {
  const evidence::Scratch folder;
  std::filesystem::copy_file(CORVANE_SOURCE_DIR "/tests/samples/remembered/lines.disk", folder.path() / "disk");
  os::FileDisk disk(folder.path() / "disk");
  const std::string file = "name = '" + show_name + "'\ngrandmaster = [{ name = 'gm' }]";
  nodes::SwitchStore store(disk, show::parse_show(file).value().uid, true);
  while (store.run({}) != LocalTime::never()) {
  }
  const control::SwitchSettings* settings = store.take_news();
  return settings != nullptr ? std::optional(*settings) : std::nullopt;
}

TEST(StoredSettings, HaveAllThatAnApplyCanChange) {
  const control::Forwarding it = read_for("Sample").value().forwarding.value();
  EXPECT_EQ(it.latency, (media::LatencyRange{200ms, 400ms}));
  EXPECT_EQ(it.marks, (wire::Marks{.timing = 56, .audio = 46}));
  EXPECT_TRUE(it.timing_priority);
  EXPECT_EQ(it.refused_clocks.size(), 1);
  EXPECT_EQ(it.unicast_feeds.at(0), (wire::Endpoint{wire::Ipv4::of(10, 1, 0, 5), 5006}));
  const auto desk = std::ranges::find(it.lines, control::holder_of("desk"), &control::SwitchLine::name);
  ASSERT_NE(desk, it.lines.end());
  EXPECT_EQ(std::pair(desk->bits_per_second, desk->buffer_bytes), std::pair(std::uint64_t{100'000'000}, 65'536U));
  EXPECT_NEAR(desk->streams.at(0).bits_per_second, 3.5e6, 0.4e6);
}

TEST(StoredSettings, OfAnotherShowAreIgnored) { EXPECT_FALSE(read_for("Next week")); }

}  // namespace
}  // namespace corvane::switching
