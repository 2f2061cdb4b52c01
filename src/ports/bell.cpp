#include "ports/bell.hpp"

#include <sys/socket.h>

#include <array>

namespace corvane::ports {

// With the fence in arm(), either the peer sees the frames or this side sees the flag.
void Bell::ring() const {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (peers_->load(std::memory_order_relaxed) == 0 || peers_->exchange(0, std::memory_order_relaxed) == 0) return;
  const char byte = 0;
  send(socket_.number(), &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void Bell::arm() {
  if (own_->load(std::memory_order_relaxed) == 0) own_->store(1, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

void Bell::clear() {
  std::array<char, 256> bytes{};
  const ssize_t count = recv(socket_.number(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  has_hung_up_ |= count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR);
}

}  // namespace corvane::ports
