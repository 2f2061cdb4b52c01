// The etcd that a rig starts for itself.
#include "rig/local_etcd.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "rig/held_port.hpp"
#include "store/etcd.hpp"
#include "store/etcd_gateway.hpp"

namespace corvane::store {
namespace {

Json insist(const std::vector<http::Address>& members, const Json& operation) {
  EtcdGateway gateway(members, "test");
  for (int tries = 0; tries < 1200; ++tries) {
    if (const auto reply = gateway.call("kv/txn", {{"success", Json::array({operation})}})) return *reply;
    std::this_thread::sleep_for(50ms);
  }
  throw std::runtime_error("etcd never answered");
}

TEST(LocalEtcd, AClusterThatAnEarlierBuildRanOnLoopbackKeepsItsDataOnUnixSockets) {
  const evidence::Scratch folder;
  std::vector<rig::HeldPort> ports;
  for (int i = 0; i < 6; ++i) {
    ports.push_back(rig::HeldPort::hold("127.0.0.1", 0).value());
    std::ofstream(folder.path() / "ports", std::ios::app) << ports.back().number << '\n';
  }
  const auto url = [&](int port) { return fmt::format("http://127.0.0.1:{}", ports[port].number); };
  std::vector<rig::Child> members;
  for (int i = 0; i < 3; ++i) {
    const std::string place = folder.path() / fmt::format("m{}", i + 1);
    members.push_back(
        rig::Child::start(
            {fmt::format("--name=m{}", i + 1), "--data-dir=" + place, "--logger=zap", "--log-outputs=" + place + ".log",
             fmt::format("--initial-cluster=m1={},m2={},m3={}", url(3), url(4), url(5)),
             "--listen-client-urls=" + url(i), "--advertise-client-urls=" + url(i), "--listen-peer-urls=" + url(3 + i),
             "--initial-advertise-peer-urls=" + url(3 + i)},
            {}, rig::Child::Layout::random, "/usr/bin/etcd")
            .value());
  }
  for (int i = 0; i < 3; ++i) insist({http::Address::parse(url(i)).value()}, put("key", "value"));
  members.clear();

  for (int start = 0; start < 2; ++start) {
    const Result<LocalEtcd> etcd = LocalEtcd::start(folder.path());
    ASSERT_TRUE(etcd) << etcd.error().message;
    const EtcdSettings settings = EtcdSettings::parse(etcd->url()).value();
    for (const http::Address& member : settings.members) {
      EXPECT_TRUE(member.host.starts_with('/'));
      EXPECT_EQ(bytes_in(found_by(insist({member}, get("key")), 0).at(0), "value"), "value");
    }
  }
}

}  // namespace
}  // namespace corvane::store
