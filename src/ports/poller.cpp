#include "ports/poller.hpp"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/assert.hpp"

namespace corvane::ports {

Poller::Watch::Watch(Poller& poller, int descriptor, std::function<void()> on_ready)
    : poller_(poller), descriptor_(descriptor), on_ready_(std::move(on_ready)) {
  poller_.control(EPOLL_CTL_ADD, *this);
}

Poller::Watch::~Watch() { poller_.control(EPOLL_CTL_DEL, *this); }

void Poller::Watch::resume() {
  if (std::exchange(has_fired_, false)) poller_.control(EPOLL_CTL_MOD, *this);
}

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)) { CORVANE_ASSERT(static_cast<bool>(epoll_)); }

void Poller::control(int operation, Watch& watch) {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.ptr = &watch}};
  CORVANE_ASSERT(epoll_ctl(epoll_.number(), operation, watch.descriptor_, &event) == 0);
}

bool Poller::take_wake_up(TrueTime now) {
  constexpr int kMostInATurn = 8;
  if (std::exchange(turn_, now) != now) wake_ups_ = 0;
  return wake_ups_++ < kMostInATurn;
}

// epoll_wait() itself counts only whole milliseconds.
void Poller::wait(Duration longest) {
  longest = std::max(0ns, longest);
  const timespec timeout{longest / 1s, (longest % 1s).count()};
  pollfd all{.fd = epoll_.number(), .events = POLLIN};
  if (ppoll(&all, 1, &timeout, nullptr) <= 0) return;
  std::array<epoll_event, 8> events{};
  const int count = epoll_wait(epoll_.number(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    Watch& watch = *static_cast<Watch*>(event.data.ptr);
    watch.has_fired_ = true;
    watch.on_ready_();
  }
}

}  // namespace corvane::ports
