#include "rig/local_etcd.hpp"

#include <fcntl.h>

#include <fstream>
#include <span>
#include <thread>

#include "os/descriptor.hpp"
#include "store/etcd.hpp"
#include "store/etcd_gateway.hpp"

namespace corvane::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMembers = 3;
constexpr char kProgram[] = "/usr/bin/etcd";
constexpr Duration kLongestStart = 30s;

/// The path of a Unix socket holds 107 bytes.
constexpr std::size_t kLongestTemporaryFolder = 80;

/// Earlier builds listened on loopback, and kept each member's port for clients and then each one's for peers here.
constexpr char kPortsFile[] = "ports";

/// etcd makes a socket with the name that follows the scheme, in its working folder.
std::string socket_url(std::string_view purpose, std::size_t member) {
  return fmt::format("unix://{}:{}", purpose, member + 1);
}

/// Repeats a call until it succeeds.
Result<Json> insist(EtcdGateway& gateway, std::string_view method, const Json& request, std::span<rig::Child> members,
                    const fs::path& folder) {
  const auto deadline = std::chrono::steady_clock::now() + kLongestStart;
  for (;;) {
    if (const auto reply = gateway.call(method, request)) return *reply;
    for (rig::Child& member : members) {
      if (const auto how = member.reap()) return fail("etcd ended ({}); its logs are in {}", *how, folder.string());
    }
    if (std::chrono::steady_clock::now() > deadline)
      return fail("etcd did not start; its logs are in {}", folder.string());
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

Result<LocalEtcd> LocalEtcd::start(const fs::path& folder) {
  if (access(kProgram, X_OK) != 0) return fail("there is no {}: install etcd-server, or name a cluster", kProgram);
  std::error_code shown_by_etcd;
  fs::create_directories(folder, shown_by_etcd);
  LocalEtcd etcd;
  return (fs::exists(folder / kPortsFile, shown_by_etcd) ? etcd.leave_loopback(folder) : Result<>())
      .and_then([&] { return etcd.start_members(folder, {}); })
      .map([&] { return std::move(etcd); });
}

Result<> LocalEtcd::start_members(const fs::path& folder, const std::vector<std::string>& old_peer_urls) {
  // A member that was killed leaves its sockets behind, so each start has a new folder.
  std::error_code unusable;
  const fs::path temporary = fs::absolute(fs::temp_directory_path(unusable), unusable);
  const bool fits = !temporary.empty() && temporary.native().size() <= kLongestTemporaryFolder;
  sockets_ = std::make_unique<evidence::Scratch>(fits ? temporary : "/tmp");
  const Descriptor sockets(open(sockets_->path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!sockets) return refused("make a folder for etcd's sockets");
  std::string cluster = "--initial-cluster";
  for (std::size_t i = 0; i < kMembers; ++i)
    cluster += fmt::format("{}m{}={}", i ? ',' : '=', i + 1, socket_url("peer", i));
  for (std::size_t i = 0; i < kMembers; ++i) {
    const std::string name = fmt::format("m{}", i + 1);
    const std::string place = fs::absolute(folder / name);
    const std::string client = socket_url("client", i);
    const std::string peer = socket_url("peer", i);
    Result<rig::Child> member =
        rig::Child::start({"--name=" + name, "--data-dir=" + place, "--logger=zap", "--log-outputs=" + place + ".log",
                           "--pre-vote", "--auto-compaction-retention=1m", "--snapshot-count=1000", cluster,
                           "--listen-client-urls=" + client, "--advertise-client-urls=" + client,
                           "--listen-peer-urls=" + peer + (old_peer_urls.empty() ? "" : "," + old_peer_urls[i]),
                           "--initial-advertise-peer-urls=" + peer},
                          {}, rig::Child::Layout::random, kProgram, {.folder = sockets.number()});
    if (!member) return tl::unexpected(member.error());
    members_.push_back(std::move(*member));
  }
  EtcdGateway gateway(EtcdSettings::parse(url())->members, "launcher");
  return insist(gateway, "kv/range", {{"key", base64("corvane")}}, members_, folder).map([](const Json&) {});
}

/// A member remembers its peers' addresses, so an earlier build's cluster runs once more on those, to be told the new.
Result<> LocalEtcd::leave_loopback(const fs::path& folder) {
  std::ifstream ports(folder / kPortsFile);
  std::vector<std::string> old_urls;
  for (std::uint16_t port = 0; ports >> port;) old_urls.push_back(fmt::format("http://127.0.0.1:{}", port));
  if (old_urls.size() != 2 * kMembers) return {};
  old_urls.erase(old_urls.begin(), old_urls.begin() + kMembers);
  if (Result<> started = start_members(folder, old_urls); !started) return started;

  const std::vector<http::Address> addresses = EtcdSettings::parse(url())->members;
  const auto ask = [&](std::size_t member, std::string_view method, const Json& request) {
    EtcdGateway gateway({addresses[member]}, "launcher");
    return insist(gateway, method, request, members_, folder);
  };
  for (std::size_t i = 0; i < kMembers; ++i) {
    const Result<Json> moved = ask(i, "maintenance/status", Json::object()).and_then([&](const Json& status) {
      const Json id = status.value("header", Json::object()).value("member_id", Json());
      return ask(i, "cluster/member/update", {{"ID", id}, {"peerURLs", Json::array({socket_url("peer", i)})}});
    });
    if (!moved) return tl::unexpected(moved.error());
  }
  // A member that has synced a later entry has also synced that the changes above are committed.
  for (std::size_t i = 0; i < kMembers; ++i) {
    const Result<Json> synced = ask(i, "kv/deleterange", {{"key", base64("corvane")}});
    if (!synced) return tl::unexpected(synced.error());
  }
  members_.clear();
  std::error_code tried_again_at_next_start;
  fs::remove(folder / kPortsFile, tried_again_at_next_start);
  return {};
}

std::string LocalEtcd::url() const {
  std::string url(EtcdSettings::kScheme);
  const std::string path = http::percent_encoded((sockets_->path() / "client").native());
  for (std::size_t i = 0; i < kMembers; ++i) url += fmt::format("{}{}:{}", i ? "," : "", path, i + 1);
  return url;
}

}  // namespace corvane::store
