#include "store/local_etcd.hpp"

#include <fstream>
#include <thread>

#include "store/etcd.hpp"
#include "store/etcd_gateway.hpp"

namespace corvane::store {
namespace {

constexpr std::size_t kMembers = 3;
constexpr char kProgram[] = "/usr/bin/etcd";
constexpr char kHost[] = "127.0.0.1";
constexpr Duration kLongestStart = 30s;

}  // namespace

Result<LocalEtcd> LocalEtcd::start(const std::filesystem::path& folder) {
  if (access(kProgram, X_OK) != 0) return fail("there is no {}: install etcd-server, or name a cluster", kProgram);
  std::error_code shown_by_etcd;
  std::filesystem::create_directories(folder, shown_by_etcd);
  LocalEtcd etcd;
  if (const Result<> held = etcd.hold_ports(folder / "ports"); !held) return tl::unexpected(held.error());

  const auto url = [&](std::size_t port) { return fmt::format("http://{}:{}", kHost, etcd.ports_[port].number); };
  std::string cluster = "--initial-cluster";
  for (std::size_t i = 0; i < kMembers; ++i)
    cluster += fmt::format("{}m{}={}", i ? ',' : '=', i + 1, url(kMembers + i));
  for (std::size_t i = 0; i < kMembers; ++i) {
    const std::string name = fmt::format("m{}", i + 1);
    const std::string place = folder / name;
    Result<rig::Child> member =
        rig::Child::start({"--name=" + name, "--data-dir=" + place, "--logger=zap", "--log-outputs=" + place + ".log",
                           "--pre-vote", "--auto-compaction-retention=1m", cluster, "--listen-client-urls=" + url(i),
                           "--advertise-client-urls=" + url(i), "--listen-peer-urls=" + url(kMembers + i),
                           "--initial-advertise-peer-urls=" + url(kMembers + i)},
                          {}, rig::Child::Layout::random, kProgram);
    if (!member) return tl::unexpected(member.error());
    etcd.members_.push_back(std::move(*member));
  }
  return etcd.await_quorum(folder).map([&] { return std::move(etcd); });
}

/// A member remembers its peers' addresses, so a cluster that starts again needs the same ones.
Result<> LocalEtcd::hold_ports(const std::filesystem::path& record) {
  std::ifstream earlier(record);
  std::string numbers;
  while (ports_.size() < 2 * kMembers) {
    std::uint16_t number = 0;
    earlier >> number;
    Result<rig::HeldPort> port = rig::HeldPort::hold(kHost, number);
    if (!port) return fail("etcd: {}", port.error().message);
    numbers += fmt::format("{}\n", port->number);
    ports_.push_back(std::move(*port));
  }
  std::ofstream(record) << numbers;
  return {};
}

Result<> LocalEtcd::await_quorum(const std::filesystem::path& folder) {
  EtcdGateway gateway(EtcdSettings::parse(url())->members, "launcher");
  const auto deadline = std::chrono::steady_clock::now() + kLongestStart;
  while (!gateway.call("kv/range", {{"key", base64("corvane")}})) {
    for (rig::Child& member : members_) {
      if (const auto how = member.reap()) return fail("etcd ended ({}); its logs are in {}", *how, folder.string());
    }
    if (std::chrono::steady_clock::now() > deadline)
      return fail("etcd did not start; its logs are in {}", folder.string());
    std::this_thread::sleep_for(50ms);
  }
  return {};
}

std::string LocalEtcd::url() const {
  std::string url(EtcdSettings::kScheme);
  for (std::size_t i = 0; i < kMembers; ++i) url += fmt::format("{}{}:{}", i ? "," : "", kHost, ports_[i].number);
  return url;
}

}  // namespace corvane::store
