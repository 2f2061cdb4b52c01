// Wakes the process at the other end of a memory link, if it has asked to be woken.
#pragma once

#include <poll.h>

#include <atomic>

#include "os/descriptor.hpp"

namespace corvane::ports {

/// One end of a pair. It is a socket, since a peer could make a write to a shared eventfd block. No call waits.
class Bell {
 public:
  using Flag = std::atomic<std::uint32_t>;

  /// In rising order. PTP's messages can wait for a reader's next turn, since their stamps are in the ring.
  enum class News : std::uint32_t { timing = 1, other };

  /// The flags are in the link's shared memory.
  Bell(Descriptor socket, Flag& own, Flag& peers) : socket_(std::move(socket)), own_(&own), peers_(&peers) {}

  /// After writing frames, from any thread. It makes a system call only if the peer has armed its bell for
  /// such news.
  void ring(News news = News::other) const;

  /// For a side that looks again and again, and so can do without the fence in ring().
  bool is_armed() const { return peers_->load(std::memory_order_relaxed) != 0; }

  /// For the one thread that waits. Look at the rings once more after this, and only then sleep on to_watch().
  void arm(News least = News::timing);

  /// Spares the peer a system call, if the sleep ended for another reason.
  void disarm() { own_->store(0, std::memory_order_relaxed); }

  /// Has no descriptor once clear() has found that the peer has gone.
  pollfd to_watch() const { return {.fd = has_hung_up_ ? -1 : socket_.number(), .events = POLLIN}; }

  /// After to_watch() was ready.
  void clear();
  bool has_hung_up() const { return has_hung_up_; }

 private:
  Descriptor socket_;
  Flag* own_;
  Flag* peers_;
  bool has_hung_up_ = false;
};

}  // namespace corvane::ports
