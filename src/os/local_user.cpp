#include "os/local_user.hpp"

#include <netinet/in.h>
//
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <unistd.h>

#include <cstring>

#include "base/text.hpp"
#include "os/descriptor.hpp"

namespace corvane::os {
namespace {

// https://systemd.io/UIDS-GIDS
constexpr uid_t kFirstPerson = 1000;
constexpr uid_t kFirstDynamicUser = 61184;
constexpr uid_t kLastDynamicUser = 65519;

void copy_end(const sockaddr* end, __be16& port, __be32 (&address)[4]) {
  if (end->sa_family == AF_INET) {
    const auto* four = reinterpret_cast<const sockaddr_in*>(end);
    port = four->sin_port;
    address[0] = four->sin_addr.s_addr;
  } else {
    const auto* six = reinterpret_cast<const sockaddr_in6*>(end);
    port = six->sin6_port;
    std::memcpy(address, &six->sin6_addr, sizeof address);
  }
}

}  // namespace

std::optional<uid_t> user_of_socket(const sockaddr* address, const sockaddr* peer) {
  struct {
    nlmsghdr head;
    inet_diag_req_v2 body;
  } question{};
  question.head = {sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST};
  question.body = {static_cast<__u8>(address->sa_family), IPPROTO_TCP};
  inet_diag_sockid& id = question.body.id;
  copy_end(address, id.idiag_sport, id.idiag_src);
  copy_end(peer, id.idiag_dport, id.idiag_dst);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  struct {
    nlmsghdr head;
    inet_diag_msg body;
  } answer{};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  if (send(kernel.number(), &question, sizeof question, 0) < 0 ||
      recv(kernel.number(), &answer, sizeof answer, 0) < 0 || answer.head.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  // A closed socket has no inode, and reads as root's. For want of a connection the kernel gives a listener.
  if (answer.body.idiag_inode == 0 || answer.body.id.idiag_dport != id.idiag_dport) return std::nullopt;
  return answer.body.idiag_uid;
}

std::optional<uid_t> user_of_listener(std::uint16_t port) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const sockaddr_in nobody{AF_INET};
  return user_of_socket(reinterpret_cast<const sockaddr*>(&address), reinterpret_cast<const sockaddr*>(&nobody));
}

bool owns_this_program(uid_t user) {
  const char* starter = std::getenv("SUDO_UID");
  return user == 0 || user == geteuid() || (starter && whole_number<uid_t>(starter) == user);
}

bool is_service_account(uid_t user) {
  return user < kFirstPerson || (user >= kFirstDynamicUser && user <= kLastDynamicUser);
}

}  // namespace corvane::os
