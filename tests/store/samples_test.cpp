// Files that real builds wrote are read, or else refused with the reason and left as they are. See tests/samples/.
#include <gmock/gmock.h>

#include <fstream>

#include "os/file_disk.hpp"
#include "rig/local_etcd.hpp"
#include "store/await.hpp"
#include "store/etcd.hpp"
#include "store/etcd_gateway.hpp"
#include "worlds/scratch.hpp"

namespace corvane::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string bytes_of(const fs::path& file) {
  std::ifstream in(file);
  return {std::istreambuf_iterator<char>(in), {}};
}

class PositionalFormat : public testing::Test {
 protected:
  static constexpr char kWhy[] = "it is in stored format 2, and this corvane reads only formats 3 and 4";

  fs::path copy_of(const char* name) {
    fs::copy_file(samples / name, folder.path() / name);
    return folder.path() / name;
  }

  const fs::path samples = fs::path(CORVANE_SOURCE_DIR) / "tests" / "samples" / "format-2";
  evidence::Scratch folder;
};

TEST_F(PositionalFormat, ADevicesDiskIsRefusedAndLeftAsItIs) {
  const fs::path file = copy_of("amp.disk");
  os::FileDisk disk(file);
  EXPECT_THAT(await<platform::DiskFailed>(disk).why, HasSubstr(kWhy));
  EXPECT_EQ(bytes_of(file), bytes_of(samples / "amp.disk"));
}

TEST_F(PositionalFormat, AnEtcdStoreIsRefusedAndLeftAsItIs) {
  const Result<LocalEtcd> etcd = LocalEtcd::start(folder.path());
  ASSERT_TRUE(etcd) << etcd.error().message;
  EtcdSettings settings = *EtcdSettings::parse(etcd->url() + "/show");
  settings.controller = settings.address = "controller";
  EtcdGateway gateway(settings.members, "test");
  const std::string key = "corvane/show/log/00000000000000000000";
  const std::string log = bytes_of(samples / "etcd-log");
  ASSERT_TRUE(gateway.call("kv/txn", {{"success", Json::array({put(key, log)})}}, 10s));

  EXPECT_THAT(await<platform::DiskFailed>(*open_etcd(settings)).why, HasSubstr(kWhy));
  const auto reply = gateway.call("kv/txn", {{"success", Json::array({get(key, "corvane/show/log/~")})}}, 10s);
  ASSERT_EQ(found_by(reply.value(), 0).size(), 1);
  EXPECT_EQ(bytes_in(found_by(*reply, 0)[0], "value"), log);
}

}  // namespace
}  // namespace corvane::store
