// What a real plant remembered of its switches, sockets, feeds and keys is read back. See tests/samples.
#include <gtest/gtest.h>

#include <fstream>

#include "control/show/feed_senders.hpp"
#include "control/show/version.hpp"
#include "control/stored.hpp"
#include "os/file_disk.hpp"
#include "os/key_file.hpp"
#include "show/document.hpp"
#include "show/guest_clocks.hpp"
#include "worlds/scratch.hpp"

namespace corvane::os {
namespace {

std::filesystem::path sample(const char* name) {
  return std::filesystem::path(CORVANE_SOURCE_DIR "/tests/samples/remembered") / name;
}

control::proto::RegisterRecord record_in(const char* name) {
  std::ifstream file(sample(name));
  const Blob stored{std::istreambuf_iterator<char>(file), {}};
  return control::from_stored<control::proto::RegisterRecord>(stored).value_or(control::proto::RegisterRecord{});
}

TEST(Remembered, IsAFeedsSender) {
  const control::proto::ShowVersion version = record_in("feed-sender.register").running().version();
  const show::Show show = show::from_document(control::bytes_in(version.document())).value();
  const control::FeedSenders senders{
      {control::feed_key(show.streams.back().media), {wire::Ipv4::of(10, 1, 0, 99), {}}}};
  EXPECT_EQ(control::senders_in(version.feed_senders()), senders);
  EXPECT_EQ(version.unedited_for(), 1);
}

TEST(Remembered, AreOurSwitchesAndWhichSocketMayLead) {
  const control::proto::RegisterRecord record = record_in("own-switches.register");
  EXPECT_EQ(record.own_switches_size(), 2);
  const show::Show show = show::from_document(control::bytes_in(record.running().version().document())).value();
  const auto guest = std::ranges::find(show.nodes, "guest", &show::Node::name);
  EXPECT_TRUE(refuses_clock_with_keys(show, *guest));
  EXPECT_EQ(std::ranges::find(show.nodes, "house", &show::Node::name)->guest_clock, show::GuestClock::welcome);

  const evidence::Scratch folder;
  copy_file(sample("core-red.disk"), folder.path() / "disk");
  const platform::DiskEvent opened = FileDisk(folder.path() / "disk").poll({}).value_or(platform::DiskFailed{});
  const Blob& stored = std::get<platform::DiskOpened>(opened).contents.at("switch-settings");
  EXPECT_EQ(control::from_stored<control::SwitchSettings>(stored).value_or(control::SwitchSettings{}).refused_with_keys,
            std::vector{guest->uid});
}

TEST(Remembered, IsARetirement) {
  const auto keys = watch_key_file({}, control::Keyring::none(), {}, {sample("show.key.retired")});
  EXPECT_EQ(keys->retirements(), (std::vector<control::Retirement>{{2, 10811934543062177998U, 2621106637U}}));
}

}  // namespace
}  // namespace corvane::os
