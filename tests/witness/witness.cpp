// Says when the machine itself stood still, for the real-time tests. It shares no code with the product.
//
// Sleepers on each core note whenever their alarm rang late, or the host made the core crawl, and a line is printed for
// each time: the core, the Unix times in nanoseconds from which and until which, and 1 for a crawl. No node's load can
// pass for a stall: a sleeper outranks every node, or else leaves out the time that it was queued, and a core on which
// the other sleeper ran was not standing still. The rig's watcher is its equal, and can delay it in a crawl.
// It ends when its standard input does.

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <thread>
#include <utility>

namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;
using std::chrono::steady_clock;
using Instant = steady_clock::time_point;

constexpr nanoseconds kPeriod = 4ms;
constexpr nanoseconds kWorthNoting = 1ms;

/// A virtual core calls on its host about four times to sleep and wake, which takes a few microseconds each. At this
/// price nothing can wake for each packet, and a sleeper that did not rest would keep the core to itself.
constexpr nanoseconds kDearCall = 250us;
constexpr nanoseconds kRestWhileDear = 8ms;

constexpr int kPrintEveryMs = 20;

/// For how long this thread has been ready to run while another ran, by the kernel's own count.
nanoseconds time_queued(int schedstat) {
  std::array<char, 96> text{};
  long long queued = 0;
  if (pread(schedstat, text.data(), text.size() - 1, 0) <= 0 || std::sscanf(text.data(), "%*s %lld", &queued) != 1) {
    std::fputs("witness: this kernel keeps no schedstat, so it can vouch for no stall\n", stderr);
    std::_Exit(1);
  }
  return nanoseconds{queued};
}

/// The least of two tries, so that no interruption can pass for it. The kernel has no part in this instruction.
bool calls_on_host_are_dear() {
#if defined(__x86_64__)
  const auto is_dear = [] {
    const Instant before = steady_clock::now();
    asm volatile("xor %%eax, %%eax; cpuid" : : : "rax", "rbx", "rcx", "rdx", "cc", "memory");
    return steady_clock::now() - before > kDearCall;
  };
  return is_dear() && is_dear();  // NOLINT(misc-redundant-expression)
#else
  return false;
#endif
}

void sit_on(int core) {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(core, &one);
  sched_setaffinity(0, sizeof one, &one);
}

bool take_top_priority() {
  const sched_param top{sched_get_priority_max(SCHED_FIFO)};
  return sched_setscheduler(0, SCHED_FIFO, &top) == 0;
}

/// One core's two sleepers. The second is an ordinary task, because the kernel lends a full core to ordinary tasks for
/// 50 ms a second, ahead of the first.
class Post {
 public:
  explicit Post(int core) : core_(core) {}

  void print(nanoseconds unix_ahead) {
    const auto in_unix = [&](Instant at) { return (at.time_since_epoch() + unix_ahead).count(); };
    for (Stalls& stalls : stalls_) {
      stalls.consume_all([&](Stall it) {
        std::printf("%d %ld %ld %d\n", core_, in_unix(it.from), in_unix(it.until), int{it.crawled});
      });
    }
  }

 private:
  struct Stall {
    Instant from;
    Instant until;
    bool crawled = false;
  };

  /// A sleeper must not print. It would wait for the file behind all the others, and sleep through the next stall.
  using Stalls = boost::lockfree::spsc_queue<Stall, boost::lockfree::capacity<1024>>;

  // A host often stops a core between the alarm and the sleeper's turn, which the kernel counts as queueing. So without
  // priority a sleeper sees only part of a stall.
  void watch(const std::stop_token& stop, bool first, Stalls& stalls) {
    sit_on(core_);
    const bool outranks_all = first && take_top_priority();
    setpriority(PRIO_PROCESS, gettid(), PRIO_MIN);  // or a crowd of ordinary tasks could use up all of those 50 ms
    const int schedstat = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
    const auto queued_so_far = [&] { return outranks_all ? 0ns : time_queued(schedstat); };
    nanoseconds queued = queued_so_far();
    for (Instant woke = steady_clock::now(); !stop.stop_requested();) {
      const Instant rested = steady_clock::now() + (crawling_ ? kRestWhileDear : 0ns);
      const Instant alarm = rested - rested.time_since_epoch() % kPeriod + kPeriod;  // so that both share an interrupt
      latest_alarm_ = alarm;
      std::this_thread::sleep_until(alarm);
      const Instant due = std::max(alarm, latest_alarm_.load());
      const Instant last_woke = std::exchange(woke, steady_clock::now());
      const nanoseconds before = std::exchange(queued, queued_so_far());
      const nanoseconds withheld = woke - due - (queued - before);
      if (withheld > kWorthNoting) stalls.push({due, due + withheld});
      if (!first) continue;
      crawling_ = woke - alarm > kDearCall && calls_on_host_are_dear();
      if (crawling_) stalls.push({last_woke, woke, true});
    }
    close(schedstat);
  }

  int core_;
  std::atomic<Instant> latest_alarm_;  ///< of whichever sleeper ran last
  std::atomic<bool> crawling_ = false;
  std::array<Stalls, 2> stalls_;
  std::jthread first_{[this](const std::stop_token& stop) { watch(stop, true, stalls_[0]); }};
  std::jthread second_{[this](const std::stop_token& stop) { watch(stop, false, stalls_[1]); }};
};

}  // namespace

int main() {
  const nanoseconds unix_ahead =
      std::chrono::system_clock::now().time_since_epoch() - steady_clock::now().time_since_epoch();
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::deque<Post> posts;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) posts.emplace_back(core);
  }
  for (pollfd input{.fd = STDIN_FILENO}; poll(&input, 1, kPrintEveryMs) <= 0;) {
    for (Post& post : posts) post.print(unix_ahead);
    std::fflush(stdout);
  }
}
