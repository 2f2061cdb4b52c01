// The descriptors of all the ports of one switch process, watched together at a cost that does not grow with them.
#pragma once

#include <functional>
#include <memory>

#include "base/time.hpp"
#include "evidence/true_time.hpp"
#include "os/descriptor.hpp"

namespace corvane::ports {

/// For one thread. It outlives its watches.
class Poller {
 public:
  /// Watches one descriptor, which must stay open for as long as this lasts.
  class Watch {
   public:
    /// `on_ready` is called within wait(), and must not destroy any watch. It is called once: see resume().
    Watch(Poller& poller, int descriptor, std::function<void()> on_ready);
    Watch(const Watch&) = delete;
    ~Watch();

    /// Watches again, once `on_ready` has been called. So a port decides how often its peer can wake the switch.
    void resume();
    bool has_fired() const { return has_fired_; }

   private:
    friend class Poller;

    Poller& poller_;
    int descriptor_;
    std::function<void()> on_ready_;
    bool has_fired_ = false;
  };

  Poller();

  /// Until a watch is ready, or for `longest`. It serves a few at most, so that hundreds of plugs cannot hold up a
  /// turn.
  void wait(Duration longest);

  /// Whether a port may wake its peer's control in the turn that began at `now`. To wake every node for a message to
  /// all would hold up the media for milliseconds, so only a few may in each turn.
  bool take_wake_up(TrueTime now);

 private:
  void control(int operation, Watch& watch);

  Descriptor epoll_;
  TrueTime turn_;
  int wake_ups_ = 0;  ///< in that turn
};

}  // namespace corvane::ports
