#include "os/control_socket.hpp"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <regex>

#include "os/local_user.hpp"

namespace corvane::os {
namespace {

constexpr std::size_t kLongestRequest = 64 * 1024;
constexpr std::size_t kLongestReply = 256 << 20;
constexpr timeval kClientPatience{10, 0};
constexpr timeval kServerPatience{1, 0};

/// Calls bind() or connect() with the plant's name.
int with_name(const PlantAddress& plant, const Descriptor& socket, int (*call)(int, const sockaddr*, socklen_t)) {
  const std::string name =
      fmt::format("corvane/{}/{}/{}", plant.launcher, plant.rehearsal ? "rehearse" : "up", plant.show);
  sockaddr_un address{AF_UNIX};
  const std::size_t size = name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  return call(socket.number(), reinterpret_cast<const sockaddr*>(&address),
              static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + size));
}

/// A call with a time limit is interrupted when its process is paused and resumed, so each must be made again.
void set_patience(const Descriptor& socket, timeval patience) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(socket.number(), SOL_SOCKET, option, &patience, sizeof patience);
  }
}

std::optional<ucred> peer_of(const Descriptor& connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(connection.number(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer;
}

bool is_trusted(const Descriptor& connection) {
  const std::optional<ucred> peer = peer_of(connection);
  return peer && (peer->uid == geteuid() || peer->uid == 0);
}

bool is_own(const ucred& launcher) {
  return launcher.uid == geteuid() || (geteuid() == 0 && is_service_account(launcher.uid));
}

/// Empty if the plant takes no connection just now.
std::optional<ucred> launcher_of(const PlantAddress& plant) {
  const Descriptor knock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  return with_name(plant, knock, connect) == 0 ? peer_of(knock) : std::nullopt;
}

/// A message ends where its side of the connection does.
void send_message(const Descriptor& socket, std::string_view text) {
  while (!text.empty()) {
    const ssize_t sent = TEMP_FAILURE_RETRY(send(socket.number(), text.data(), text.size(), MSG_NOSIGNAL));
    if (sent < 0) break;
    text.remove_prefix(static_cast<std::size_t>(sent));
  }
  shutdown(socket.number(), SHUT_WR);
}

std::optional<std::string> receive_message(const Descriptor& socket, std::size_t longest) {
  std::string text;
  for (std::array<char, 16 * 1024> chunk; text.size() <= longest;) {
    const ssize_t size = TEMP_FAILURE_RETRY(recv(socket.number(), chunk.data(), chunk.size(), 0));
    if (size == 0 && !text.empty()) return text;
    if (size <= 0) break;
    text.append(chunk.data(), static_cast<std::size_t>(size));
  }
  return std::nullopt;
}

std::string list(const std::vector<PlantAddress>& plants) {
  std::string lines;
  for (const PlantAddress& plant : plants) {
    lines += fmt::format("\n  --plant {:<8} {}{}", plant.launcher, plant.show, plant.rehearsal ? " (a rehearsal)" : "");
    if (plant.is_another_users) lines += " (another user's)";
  }
  return lines;
}

}  // namespace

Result<std::unique_ptr<ControlSocket>> ControlSocket::open(const PlantAddress& address, Answer answer) {
  Descriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!listener || with_name(address, listener, bind) != 0 || listen(listener.number(), SOMAXCONN) != 0) {
    return refused("open the control socket");
  }
  return std::unique_ptr<ControlSocket>(new ControlSocket(std::move(listener), std::move(answer)));
}

ControlSocket::ControlSocket(Descriptor listener, Answer answer)
    : listener_(std::move(listener)), answer_(std::move(answer)), thread_([this] { serve(); }) {}

ControlSocket::~ControlSocket() { shutdown(listener_.number(), SHUT_RDWR); }

void ControlSocket::serve() {
  for (;;) {
    const Descriptor client(accept4(listener_.number(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!client && errno == EINVAL) return;
    if (!client || !is_trusted(client)) continue;
    set_patience(client, kServerPatience);
    if (const auto request = receive_message(client, kLongestRequest)) send_message(client, answer_(*request));
  }
}

std::vector<PlantAddress> running_plants() {
  // The flags are those of a socket that listens.
  const std::regex listener(R"( 00010000 .* @corvane/(\d{1,9})/(up|rehearse)/(.*))");
  std::vector<PlantAddress> plants;
  std::ifstream sockets("/proc/net/unix");
  std::smatch match;
  for (std::string line; std::getline(sockets, line);) {
    if (!std::regex_search(line, match, listener)) continue;
    PlantAddress plant{std::stoi(match[1]), match[2] != "up", match[3]};
    const std::optional<ucred> launcher = launcher_of(plant);
    plant.is_another_users = !launcher || !is_own(*launcher);
    if (launcher && (geteuid() == 0 || !plant.is_another_users)) plants.push_back(std::move(plant));
  }
  std::ranges::sort(plants, {}, &PlantAddress::launcher);
  return plants;
}

bool has_own_plant() { return !std::ranges::all_of(running_plants(), &PlantAddress::is_another_users); }

Result<PlantAddress> choose_plant(std::vector<PlantAddress> plants, const std::string& wanted) {
  if (plants.empty()) {
    return fail("no plant is running on this machine{}. Start one with `corvane up SHOW`",
                geteuid() == 0 ? "" : " as this user");
  }
  const std::string all = list(plants);
  std::erase_if(plants, [&](const PlantAddress& plant) {
    if (wanted == std::to_string(plant.launcher)) return false;
    return plant.is_another_users || (!wanted.empty() && wanted != plant.show);
  });
  if (plants.empty() && wanted.empty())
    return fail("no plant is running as this user. To ask another's, name it:{}", all);
  if (plants.empty()) return fail("no running plant is called \"{}\". Choose one of these:{}", wanted, all);
  if (!std::ranges::all_of(plants, &PlantAddress::rehearsal)) {
    std::erase_if(plants, [](const PlantAddress& plant) { return plant.rehearsal; });
  }
  if (plants.size() > 1) return fail("more than one plant is running. Say which:{}", all);
  return plants.front();
}

Result<std::string> ask(const PlantAddress& plant, const std::string& request) {
  const Descriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  set_patience(connection, kClientPatience);
  if (with_name(plant, connection, connect) != 0) return refused(fmt::format("reach plant {}", plant.launcher));
  // Anyone can take such a name, and the answer says where the caller is to send its token.
  const std::optional<ucred> launcher = peer_of(connection);
  if (!launcher || !(plant.is_another_users ? launcher->pid == plant.launcher : is_own(*launcher)))
    return fail("plant {} is another user's", plant.launcher);
  send_message(connection, request);
  if (auto reply = receive_message(connection, kLongestReply)) return std::move(*reply);
  return fail("plant {} did not answer: it has ended, or it is another user's", plant.launcher);
}

}  // namespace corvane::os
