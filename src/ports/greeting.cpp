#include "ports/greeting.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <cstring>

namespace corvane::ports {
namespace {

using Numbers = std::array<int, 3>;

/// One greeting, and room for its descriptors.
struct Message {
  explicit Message(Greeting& greeting) : content{&greeting, sizeof greeting} {}
  Message(const Message&) = delete;

  iovec content;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Numbers))> control{};
  msghdr header{.msg_iov = &content, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Result<SocketPath> SocketPath::of(const std::filesystem::path& path) {
  const std::filesystem::path folder = path.has_parent_path() ? path.parent_path() : ".";
  SocketPath found{Descriptor(open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)), {AF_UNIX}};
  if (!found.folder) return refused("open the folder " + folder.string());
  const std::string name = fmt::format("/proc/self/fd/{}/{}", found.folder.number(), path.filename().string());
  if (name.size() >= sizeof found.address.sun_path) return fail("{} is too long a name for a socket", path.string());
  name.copy(found.address.sun_path, name.size());
  return found;
}

TrueTime read_raw_clock() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return TrueTime{} + now.tv_sec * 1s + now.tv_nsec * 1ns;
}

Descriptor open_stream_socket() { return Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

bool send_greeting(int socket, const Greeting& greeting, Numbers descriptors) {
  Greeting copy = greeting;
  Message message(copy);
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  *rights = {.cmsg_len = CMSG_LEN(sizeof descriptors), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), descriptors.data(), sizeof descriptors);
  if (descriptors.front() < 0) message.header.msg_controllen = 0;
  return sendmsg(socket, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL) == sizeof greeting;
}

HeardGreeting receive_greeting(int socket) {
  HeardGreeting heard;
  Message message(heard.greeting);
  const ssize_t size = recvmsg(socket, &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return heard;
  heard.state = size == sizeof heard.greeting ? HeardGreeting::State::heard : HeardGreeting::State::hung_up;
  const cmsghdr* rights = size > 0 ? CMSG_FIRSTHDR(&message.header) : nullptr;
  if (rights == nullptr || rights->cmsg_level != SOL_SOCKET || rights->cmsg_type != SCM_RIGHTS) return heard;
  // The control message's padding has room for one more than is wanted, which must be closed too.
  for (std::size_t each = 0; each < (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int); ++each) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(rights) + each * sizeof number, sizeof number);
    if (Descriptor given(number); each < heard.descriptors.size()) heard.descriptors[each] = std::move(given);
  }
  return heard;
}

}  // namespace corvane::ports
