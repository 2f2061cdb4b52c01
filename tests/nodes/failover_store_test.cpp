// How long a failover lasts in a show with no controller, when the backup's sender is never switched off.
#include "nodes/failover_store.hpp"

#include <gtest/gtest.h>

namespace corvane::nodes {
namespace {

struct MemoryDisk final : platform::Disk {
  void commit(Transaction transaction, LocalTime /*now*/) override {
    for (auto& [key, value] : transaction) value ? void(contents[key] = *value) : void(contents.erase(key));
    event = platform::DiskCommitted{};
  }
  std::optional<platform::DiskEvent> poll(LocalTime /*now*/) override { return std::exchange(event, {}); }
  LocalTime next_poll(LocalTime /*now*/) const override { return LocalTime::never(); }

  Contents contents;
  std::optional<platform::DiskEvent> event;
};

TEST(AFailoverStore, KeepsAFailoverThroughARestartButNotOvernightThoughTheSpareDeskStaysOn) {
  const media::Stream spare{.format = {}, .flows = {}, .uid = 2};
  const media::Route route{.stream = {.format = {}, .flows = {}, .uid = 1}, .backup = media::Backup{spare}};
  MemoryDisk desks_disk;
  MemoryDisk racks_disk;
  FailoverStore desk(desks_disk, {}, 1);
  desk.set_routes({}, std::array{spare});
  const auto is_on_backup_after_a_start_at = [&](Duration boot) {
    racks_disk.event = platform::DiskOpened{racks_disk.contents};
    FailoverStore rack(racks_disk, LocalTime{} + boot, 2);
    rack.set_routes({route}, {});
    if (boot == 1h) rack.note_failovers(std::array{route});
    for (LocalTime now = LocalTime{} + boot; now < LocalTime{} + boot + 200ms; now = now + 1ms) {
      rack.run(now);
      for (const Notice& notice : rack.take_notices()) desk.hear(notice, now);
      for (const Notice& notice : desk.take_notices()) rack.hear(notice, now);
    }
    return rack.take_routes().value().front().is_on_backup();
  };
  EXPECT_TRUE(is_on_backup_after_a_start_at(1h));
  EXPECT_TRUE(is_on_backup_after_a_start_at(1h + 20min));
  EXPECT_TRUE(is_on_backup_after_a_start_at(1h + 40min));
  EXPECT_FALSE(is_on_backup_after_a_start_at(12h));
  EXPECT_TRUE(racks_disk.contents.empty());
}

}  // namespace
}  // namespace corvane::nodes
