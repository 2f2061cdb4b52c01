// What cannot be converted is refused or skipped. blackbox/test_migration.py has whole plants.
#include "migration/convert.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "control/leader/request_log.hpp"
#include "control/stored.hpp"
#include "control/table/route_client.hpp"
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

TEST(Converting, RecordsWithRightChecksumsAndRandomlyChangedFieldsLeaveNothingInTheOldFormat) {
  Random random(1);
  const Contents recorded = recorded_disk();
  for (int trial = 0; trial < 2000; ++trial) {
    Contents disk = recorded;
    for (auto& [key, value] : disk) {
      const Bytes sound = control::fields_of(value);
      Blob fields(sound.begin(), sound.end());
      if (!fields.empty()) fields[random.below(fields.size())] = static_cast<std::uint8_t>(random.next());
      value = in_format_3(fields);
    }
    EXPECT_FALSE(needs_converting(converted(disk).value()));
  }
}

}  // namespace
}  // namespace corvane::migration
