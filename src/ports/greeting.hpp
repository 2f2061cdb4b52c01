// What a jack and a plug share: how the socket is found, and the one message that the jack sends on it.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <filesystem>

#include "evidence/true_time.hpp"
#include "os/descriptor.hpp"
#include "wire/datagram.hpp"

namespace corvane::ports {

/// A Unix socket's address holds 107 bytes, so the folder is named by a descriptor, and may lie at any depth.
struct SocketPath {
  static Result<SocketPath> of(const std::filesystem::path& path);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }

  Descriptor folder;
  sockaddr_un address;
};

/// It never waits.
Descriptor open_stream_socket();

/// The clock by which both ends stamp their frames. A time namespace moves it.
TrueTime read_raw_clock();

enum class Answer : std::uint32_t { welcome, user_not_allowed, taken };

struct Greeting {
  /// Of this message, and of the shared memory's layout.
  static constexpr std::uint32_t kVersion = 3;

  std::uint32_t version = kVersion;
  Answer answer = Answer::welcome;
  wire::Ipv4 address{};
  std::uint32_t blocks = 0;  ///< in each ring
};

/// A welcome comes with three descriptors: the shared memory, the media bell's socket, and the alarm's.
bool send_greeting(int socket, const Greeting& greeting, std::array<int, 3> descriptors = {-1, -1, -1});

struct HeardGreeting {
  enum class State : std::uint8_t { not_yet, hung_up, heard };

  State state = State::not_yet;
  Greeting greeting{};
  std::array<Descriptor, 3> descriptors{};
};

HeardGreeting receive_greeting(int socket);

}  // namespace corvane::ports
