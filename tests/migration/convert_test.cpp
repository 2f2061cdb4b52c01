// What cannot be converted is refused or skipped. blackbox/test_migration.py has whole plants.
#include "migration/convert.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "control/leader/request_log.hpp"
#include "control/stored.hpp"
#include "control/table/route_client.hpp"
#include "migration/format3.pb.h"
#include "platform/disk_log.hpp"

#include <fstream>

namespace corvane::migration {
namespace {

Blob in_format_3(Bytes fields) {
  Blob bytes = control::wrap_stored(fields);
  bytes.front() = control::kConvertibleFormat;
  const std::size_t body = bytes.size() - sizeof(std::uint64_t);
  store_be(&bytes[body], control::digest_of(Bytes(bytes).first(body)));
  return bytes;
}

Contents recorded_disk() {
  std::ifstream file(CORVANE_SOURCE_DIR "/tests/samples/format-3/amp.disk");
  return platform::replay_log(Blob{std::istreambuf_iterator<char>(file), {}}).contents;
}

TEST(Converting, AStoreWhoseApplyIsPendingIsRefusedWithTheRemedy) {
  control::RequestLog::Entry entry{{.id = "apply", .order = 1, .receivers = {{"the show"}}}};
  const Result<Contents> pending = converted({{"log/000000000001", in_format_3(control::encode(entry))}});
  ASSERT_FALSE(pending);
  EXPECT_THAT(pending.error().message, testing::HasSubstr("Run that build until the apply has ended"));

  entry.reply.outcome = entry.reply.receivers[0].outcome = control::Outcome::acknowledged;
  EXPECT_TRUE(converted({{"log/000000000001", in_format_3(control::encode(entry))}}));
}

TEST(Converting, ASecondTimeChangesNothing) {
  ASSERT_TRUE(needs_converting(recorded_disk()));
  const Contents once = converted(recorded_disk()).value();
  EXPECT_FALSE(needs_converting(once));
  EXPECT_EQ(converted(once).value(), once);
}

TEST(Converting, ATableOutlivesDamageToItsBoxsSettings) {
  Contents disk = recorded_disk();
  const auto table = std::ranges::find_if(disk, [](const auto& it) { return it.first.ends_with("/table"); });
  const std::string prefix = table->first.substr(0, table->first.rfind('/') + 1);
  disk.at("node/settings")[5] ^= 1;
  const std::optional<control::Table> kept = control::RouteClient::stored_table(converted(disk).value(), prefix);
  ASSERT_TRUE(kept);
  EXPECT_EQ(kept->routes(kept->outputs()).size(), 2);
  EXPECT_TRUE(kept->share("house"));
}

TEST(Converting, RecordsWithRightChecksumsAndRandomlyChangedFieldsAreRefusedOrLeaveNothingInTheOldFormat) {
  Random random(1);
  const Contents recorded = recorded_disk();
  int taken = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    Contents disk = recorded;
    for (auto& [key, value] : disk) {
      const Bytes sound = control::fields_of(value);
      Blob fields(sound.begin(), sound.end());
      if (!fields.empty()) fields[random.below(fields.size())] = static_cast<std::uint8_t>(random.next());
      value = in_format_3(fields);
    }
    const Result<Contents> result = converted(disk);
    taken += result ? 1 : 0;
    EXPECT_TRUE(result ? !needs_converting(*result)
                       : result.error().message.find("left as it is") != std::string::npos);
  }
  EXPECT_GT(taken, 1000);
}

constexpr char kPrefix[] = "00000001/00000002/";

Contents disk_with(const format3::Table& table) {
  return {{std::string(kPrefix) + "table", in_format_3(control::encode(table))}};
}

format3::Table recorded_table() {
  const Contents disk = recorded_disk();
  const auto table = std::ranges::find_if(disk, [](const auto& it) { return it.first.ends_with("/table"); });
  return control::decode<format3::Table>(control::fields_of(table->second)).value();
}

TEST(Converting, ATableWithARouteThatWouldBeLostIsRefused) {
  ASSERT_TRUE(converted(disk_with(recorded_table())));
  std::vector<format3::Table> tables(3, recorded_table());
  tables[0].mutable_feeds(0)->set_stream(999);
  tables[1].mutable_feeds(0)->set_first_channel(60);
  tables[2].mutable_shares(0)->mutable_feeds(0)->set_stream(999);
  for (const format3::Table& table : tables) {
    const Result<Contents> result = converted(disk_with(table));
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("cannot be converted, so it has been left as it is"));
  }
}

TEST(Converting, RandomTablesOfAudioAndVideoKeepEveryRoute) {
  Random random(1);
  format3::Table blank;
  const control::mapped::Source& audio = *blank.add_sources() = recorded_table().sources(0);
  control::Source camera = control::from_mapped<control::Source>(audio).value();
  ++camera.stream.id;
  ++camera.stream.uid;
  camera.stream.format = media::VideoFormat{32, 18};
  *blank.add_sources() = control::to_mapped<control::mapped::Source>(camera);
  for (int trial = 0; trial < 500; ++trial) {
    format3::Table old = blank;
    control::Feeds wanted;
    const std::uint64_t first_display = random.below(40);
    const std::uint64_t displays_end = first_display + random.below(6);
    for (media::OutputId output = 0; output < 40; ++output) {
      if (random.below(2) == 0) continue;
      const bool is_display = output >= first_display && output < displays_end;
      format3::Feed& feed = *old.add_feeds();
      feed.mutable_outputs()->set_first(output);
      feed.mutable_outputs()->set_count(1);
      feed.set_stream(is_display ? camera.stream.id : audio.stream().id());
      feed.set_delay_samples(static_cast<std::int32_t>(random.below(500)));
      wanted.push_back({{output, 1}, feed.stream(), 0, feed.delay_samples()});
    }
    const control::Table table = control::RouteClient::stored_table(converted(disk_with(old)).value(), kPrefix).value();
    ASSERT_EQ(table.feeds(table.outputs()), wanted) << trial;
  }
}

}  // namespace
}  // namespace corvane::migration
