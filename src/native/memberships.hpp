// The kernel's multicast memberships on one interface, however many.
#pragma once

#include <atomic>
#include <boost/container/static_vector.hpp>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <thread>
#include <vector>

#include "native/igmp_reporter.hpp"
#include "native/system.hpp"
#include "wire/igmp.hpp"

namespace corvane::native {

/// A socket may hold only `igmp_max_memberships` groups, but what an interface has joined reaches every socket on the
/// right port. So these sockets only hold memberships and are never read, and one other socket reads all the streams.
///
/// A join takes the kernel's one lock for all network configuration, which any other interface may hold for seconds.
/// So no call here waits: a thread of its own talks to the kernel, and logs what the kernel refuses.
class Memberships {
 public:
  explicit Memberships(std::string interface);
  ~Memberships();

  /// Joining what is held already changes nothing.
  void join(wire::Membership membership) { ask({Verb::join, membership}); }
  void leave(wire::Membership membership) { ask({Verb::leave, membership}); }

  /// Reports the membership again. By itself the kernel does that only when a querier asks, every 125 s.
  void report_again(wire::Membership membership) { ask({Verb::report_again, membership}); }

  /// Joins everything afresh on the interface `index`, which is zero while there is none.
  void move_to(int index) { ask({Verb::move, {}, index}); }

  /// True when every call so far has been taken up. To be called now and then, to pass on those that found no room.
  bool catch_up();

 private:
  enum class Verb : std::uint8_t { join, leave, report_again, move };
  struct Request {
    Verb verb;
    wire::Membership membership;
    int index = 0;
  };
  struct Holder {
    Descriptor socket;
    boost::container::static_vector<wire::Membership, 20> held;
    bool is_full = false;  ///< by the kernel's word, which a sysctl decides
  };

  static constexpr std::size_t kRoom = 1024;

  void ask(const Request& request);
  void wake_thread();

  // On the thread.
  void serve(const std::stop_token& stop);
  void carry_out(const Request& request);
  void add(wire::Membership membership);
  bool reports_directly();
  Holder* holder_of(wire::Membership membership);

  std::string interface_;
  std::deque<Request> overflow_;
  boost::lockfree::spsc_queue<Request> requests_{kRoom};
  std::atomic<std::uint32_t> wakes_ = 0;
  int index_ = 0;
  std::vector<Holder> holders_;
  IgmpReporter reporter_;
  std::optional<bool> reports_directly_;  ///< found once for each batch of requests
  std::jthread thread_;
};

}  // namespace corvane::native
