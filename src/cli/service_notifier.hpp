// Tells systemd that a node is ready, and feeds its watchdog for as long as the node notes progress.
#pragma once

#include <systemd/sd-daemon.h>

#include <cstdlib>
#include <thread>

#include "base/progress.hpp"
#include "base/time.hpp"

namespace corvane::cli {

/// sd_notify() allocates and may wait, so it has a thread of its own. Outside a service it does nothing.
class ServiceNotifier {
 public:
  ServiceNotifier() {
    if (!std::getenv("NOTIFY_SOCKET")) return;
    thread_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(200ms)) {
        if (has_progressed.exchange(false)) sd_notify(0, "READY=1\nWATCHDOG=1");
      }
      sd_notify(0, "STOPPING=1");
    });
  }

 private:
  std::jthread thread_;
};

}  // namespace corvane::cli
