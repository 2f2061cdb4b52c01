// Which user of this machine is behind a TCP socket, and whether that user is to be trusted.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>

namespace corvane::os {

/// Of the socket at `address` that is connected to `peer`. Empty if no program has such a socket open.
std::optional<uid_t> user_of_socket(const sockaddr* address, const sockaddr* peer);

/// Of the socket that takes connections to this port of 127.0.0.1.
std::optional<uid_t> user_of_listener(std::uint16_t port);

/// True for this program's user, for root, and for the user who started this program with sudo.
bool owns_this_program(uid_t user);

/// True for the accounts that only root can start a program as: the system's, and systemd's dynamic users.
bool is_service_account(uid_t user);

}  // namespace corvane::os
