// Finding the user behind a socket on loopback.
#include "os/local_user.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "os/descriptor.hpp"

namespace corvane::os {
namespace {

struct Socket {
  Socket() {
    socklen_t size = sizeof address;
    EXPECT_EQ(bind(descriptor.number(), name(), size), 0);
    EXPECT_EQ(getsockname(descriptor.number(), name(), &size), 0);
  }

  sockaddr* name() { return reinterpret_cast<sockaddr*>(&address); }

  Descriptor descriptor{socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
};

TEST(LocalUser, AnOpenSocketIsItsMakersAndAClosedOneIsNobodys) {
  Socket server;
  Socket client;
  ASSERT_EQ(listen(server.descriptor.number(), 1), 0);
  ASSERT_EQ(connect(client.descriptor.number(), server.name(), sizeof server.address), 0);
  EXPECT_EQ(user_of_listener(ntohs(server.address.sin_port)), geteuid());
  EXPECT_EQ(user_of_socket(client.name(), server.name()), geteuid());

  client.descriptor = Descriptor();
  EXPECT_EQ(user_of_socket(client.name(), server.name()), std::nullopt);
}

TEST(LocalUser, AListenerDoesNotStandForAConnectionFromItsPort) {
  Socket listener;
  Socket other;
  ASSERT_EQ(listen(listener.descriptor.number(), 1), 0);
  EXPECT_EQ(user_of_socket(listener.name(), other.name()), std::nullopt);
}

}  // namespace
}  // namespace corvane::os
