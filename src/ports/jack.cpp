#include "ports/jack.hpp"

#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>

#include "os/local_user.hpp"
#include "ports/greeting.hpp"

namespace corvane::ports {
namespace {

constexpr int kBacklog = 4;

Result<> remove_if_dead(const std::filesystem::path& path, const SocketPath& name) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return {};
  if (!S_ISSOCK(status.st_mode)) return fail("{} is in the way: it is not a socket", path.string());
  if (connect(open_stream_socket().number(), name.get(), sizeof name.address) == 0 || errno != ECONNREFUSED)
    return fail("another switch is listening on {}", path.string());
  if (unlink(path.c_str()) != 0) return refused("replace " + path.string());
  return {};
}

/// Both are empty if the kernel refuses.
std::pair<Descriptor, Descriptor> open_socket_pair() {
  std::array<int, 2> pair{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair.data()) != 0) return {};
  return {Descriptor(pair[0]), Descriptor(pair[1])};
}

}  // namespace

Result<std::unique_ptr<Jack>> Jack::open(const std::filesystem::path& path, JackOptions options) {
  const Result<SocketPath> name = SocketPath::of(path);
  if (!name) return tl::unexpected(name.error());
  if (const Result<> removed = remove_if_dead(path, *name); !removed) return tl::unexpected(removed.error());
  Descriptor listener = open_stream_socket();
  // Every user may connect, so that one who is not allowed is told why.
  if (!listener || bind(listener.number(), name->get(), sizeof name->address) != 0 || chmod(path.c_str(), 0666) != 0 ||
      listen(listener.number(), kBacklog) != 0) {
    return refused("listen on " + path.string());
  }
  // A switch that has not restarted may still have a former name for another node.
  std::erase_if(options.aliases, [&](const std::filesystem::path& alias) {
    const Result<SocketPath> other = SocketPath::of(alias);
    return !other || !remove_if_dead(alias, *other) || link(path.c_str(), alias.c_str()) != 0;
  });
  return std::unique_ptr<Jack>(new Jack(path, std::move(options), std::move(listener)));
}

Jack::~Jack() {
  unlink(path_.c_str());
  for (const std::filesystem::path& alias : options_.aliases) unlink(alias.c_str());
}

Descriptor Jack::next_plug() const {
  return Descriptor(accept4(listener_.number(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

bool Jack::allows(const Descriptor& plug) const {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(plug.number(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         (os::owns_this_program(peer.uid) || std::ranges::count(options_.users, peer.uid) > 0 ||
          peer.gid == options_.group);
}

Result<std::shared_ptr<MemoryLink>> Jack::accept(bool enabled, Duration latency) {
  Descriptor plug = next_plug();
  if (!plug && (errno == EMFILE || errno == ENFILE)) return refused("take a plug at " + path_.string());
  if (!plug) return nullptr;
  const int socket = plug.number();
  if (!allows(plug)) {
    send_greeting(socket, {.answer = Answer::user_not_allowed});
    return nullptr;
  }
  const std::uint32_t blocks = options_.blocks;
  Result<SharedMemory> memory = SharedMemory::create(MemoryLink::footprint(blocks));
  if (!memory) return tl::unexpected(memory.error());
  auto [media_bell, plugs_media_bell] = open_socket_pair();
  auto [alarm, plugs_alarm] = open_socket_pair();
  if (!media_bell || !alarm) return refused("take a plug at " + path_.string());
  auto link = std::make_shared<MemoryLink>(MemoryLink::End::jack, std::move(*memory), blocks, std::move(plug),
                                           std::move(media_bell), std::move(alarm));
  link->set_latency(latency);
  link->set_time_of_greeting(read_raw_clock());
  link->set_enabled(enabled);
  const Greeting greeting{.address = options_.address, .blocks = blocks};
  return send_greeting(socket, greeting, {link->memory_descriptor(), plugs_media_bell.number(), plugs_alarm.number()})
             ? link
             : nullptr;
}

void Jack::refuse() {
  if (const Descriptor plug = next_plug())
    send_greeting(plug.number(), {.answer = allows(plug) ? Answer::taken : Answer::user_not_allowed});
}

}  // namespace corvane::ports
