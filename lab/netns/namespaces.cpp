#include "netns/namespaces.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <future>

#include "rig/child.hpp"

namespace corvane::netns {
namespace {

bool write_file(const std::string& path, const std::string& text) {
  return static_cast<bool>(std::ofstream(path) << text << std::flush);
}

/// Each is absent from some kernels, and is then not needed.
void turn_off_extras() {
  write_file("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
  write_file("/proc/sys/net/ipv4/conf/all/rp_filter", "0");
  write_file("/proc/sys/net/ipv4/conf/default/rp_filter", "0");
  write_file("/proc/sys/net/bridge/bridge-nf-call-iptables", "0");
  write_file("/proc/sys/net/bridge/bridge-nf-call-arptables", "0");
}

std::string read_all(const Descriptor& file) {
  std::string text(static_cast<std::size_t>(lseek(file.number(), 0, SEEK_END)), ' ');
  if (pread(file.number(), text.data(), text.size(), 0) < 0) return {};
  std::ranges::replace(text, '\n', ' ');
  return text;
}

}  // namespace

Result<> prepare_for_namespaces() {
  const uid_t user = getuid();
  const gid_t group = getgid();
  const bool entered = unshare(CLONE_NEWUSER) == 0 && write_file("/proc/self/setgroups", "deny") &&
                       write_file("/proc/self/uid_map", fmt::format("0 {} 1", user)) &&
                       write_file("/proc/self/gid_map", fmt::format("0 {} 1", group));
  if (!entered) return refused("make a user namespace, which --native needs (try `unshare --user --map-root-user`)");
  return {};
}

Result<std::string> find_program(const std::string& name, std::string_view package) {
  for (const char* folder : {"/usr/local/sbin/", "/usr/sbin/", "/sbin/", "/usr/bin/", "/bin/"}) {
    if (access((folder + name).c_str(), X_OK) == 0) return folder + name;
  }
  return fail("there is no program `{}`; install {}", name, package);
}

Result<Namespace> Namespace::create() {
  const auto make = []() -> Result<Namespace> {
    if (unshare(CLONE_NEWNET) != 0) return refused("make a network namespace");
    turn_off_extras();
    Descriptor descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    if (!descriptor) return refused("open a network namespace");
    return Namespace(std::move(descriptor));
  };
  return std::async(std::launch::async, make).get();
}

Result<> Namespace::enter(const std::function<Result<>()>& work) const {
  const auto inside = [&]() -> Result<> {
    if (setns(descriptor(), CLONE_NEWNET) != 0) return refused("enter a network namespace");
    return work();
  };
  return std::async(std::launch::async, inside).get();
}

Result<> Namespace::run_batch(const std::string& program, const std::string& commands,
                              std::span<const int> inherited) const {
  if (commands.empty()) return {};
  const Result<std::string> path = find_program(program, "iproute2");
  if (!path) return tl::unexpected(path.error());
  const Descriptor input(memfd_create("commands", MFD_CLOEXEC));
  const Descriptor output(memfd_create("complaints", MFD_CLOEXEC));
  if (!output || pwrite(input.number(), commands.data(), commands.size(), 0) != std::ssize(commands)) {
    return refused("pass commands to " + program);
  }
  Result<rig::Child> child =
      rig::Child::start({"-batch", "-"}, inherited, rig::Child::Layout::random, path->c_str(),
                        {.input = input.number(), .output = output.number(), .network = descriptor()});
  if (!child) return tl::unexpected(child.error());
  if (child->wait()) return {};
  return fail("`{}` failed in a network namespace: {}", program, read_all(output));
}

}  // namespace corvane::netns
