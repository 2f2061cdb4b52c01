// A packet ring, in a network namespace of the test's own.
#include "native/packet_ring.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>

namespace corvane::native {
namespace {

enum Finding : std::uint8_t { ignores_outgoing, looks_at_outgoing, not_permitted, has_no_ring };

Finding stop_a_ring() {
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return not_permitted;
  if (socket(AF_PACKET, SOCK_RAW, 0) < 0) return not_permitted;
  const Result<PacketRing> ring = PacketRing::open(16);
  if (!ring) return has_no_ring;
  ring->stop_taking();
  int ignores = 0;
  socklen_t size = sizeof ignores;
  getsockopt(ring->number(), SOL_PACKET, PACKET_IGNORE_OUTGOING, &ignores, &size);
  return ignores != 0 ? ignores_outgoing : looks_at_outgoing;
}

TEST(APacketRing, IsGivenNoCopyOfOutgoingFramesOnceItIsOutgrown) {
  const pid_t child = fork();
  if (child == 0) _exit(stop_a_ring());
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFEXITED(status));
  if (WEXITSTATUS(status) == not_permitted) GTEST_SKIP() << "this user may not make a namespace with a packet socket";
  EXPECT_EQ(WEXITSTATUS(status), ignores_outgoing);
}

}  // namespace
}  // namespace corvane::native
