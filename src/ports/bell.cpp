#include "ports/bell.hpp"

#include <sys/socket.h>

#include <array>

namespace corvane::ports {

// With the fence in arm(), either the peer sees the frames or this side sees the flag.
void Bell::ring(News news) const {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::uint32_t least = peers_->load(std::memory_order_relaxed);
  if (least == 0 || least > static_cast<std::uint32_t>(news) || peers_->exchange(0, std::memory_order_relaxed) == 0)
    return;
  const char byte = 0;
  send(socket_.number(), &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void Bell::arm(News least) {
  const auto flag = static_cast<std::uint32_t>(least);
  if (own_->load(std::memory_order_relaxed) != flag) own_->store(flag, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

void Bell::clear() {
  std::array<char, 256> bytes{};
  const ssize_t count = recv(socket_.number(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  has_hung_up_ |= count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR);
}

}  // namespace corvane::ports
