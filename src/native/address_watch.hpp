// Follows an interface's address, which DHCP may give late or change, on a thread of its own.
#pragma once

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "native/interface.hpp"
#include "native/netlink.hpp"
#include "native/wake_event.hpp"
#include "wire/address_text.hpp"

namespace corvane::native {

class AddressWatch {
 public:
  AddressWatch(Leg leg, std::string interface, wire::Ipv4 first, wire::Ipv4 fixed)
      : leg_(leg),
        interface_(std::move(interface)),
        address_(first),
        fixed_(fixed),
        thread_([this](const std::stop_token& stop) {
          const std::stop_callback waker(stop, [this] { woken_.raise(); });
          for (; !stop.stop_requested(); await_change()) look();
        }) {}

  /// Safe in real time.
  wire::Ipv4 address() const { return address_; }

  /// This address is used whenever the interface has it.
  void set_fixed(wire::Ipv4 address) {
    if (fixed_.exchange(address) != address) woken_.raise();
  }

 private:
  /// It also looks now and then, in case the last look failed.
  void await_change() {
    std::array watched{woken_.to_watch(), pollfd{.fd = changes_.number(), .events = POLLIN}};
    wait_for(watched, changes_ ? 2000ms : 100ms);
    woken_.clear();
    for (char unread = 0; recv(changes_.number(), &unread, 1, 0) >= 0 || errno == ENOBUFS;) {
    }
  }

  void look() {
    check_path_filter();
    const wire::Ipv4 fixed = fixed_;
    const bool has_fixed = fixed != wire::Ipv4{} && Interface::choose_address(interface_, fixed) == fixed;
    const wire::Ipv4 present = has_fixed ? fixed : Interface::choose_address(interface_, address_);
    if (address_.exchange(present) == present) return;
    spdlog::info("{} now has {}", name(leg_), present == wire::Ipv4{} ? "no address" : dotted(present));
  }

  /// Again and again, since an interface that is plugged in afresh gets the machine's default.
  void check_path_filter() {
    const auto index = static_cast<int>(if_nametoindex(interface_.c_str()));
    if (index == 0 || interface_ == "lo") return;
    const Result<bool> loosened = loosen_path_filter(index);
    if (loosened.value_or(false)) spdlog::info("rp_filter on {} was strict, and is now loose", interface_);
    if (!std::exchange(has_strict_filter_, !loosened) && !loosened) {
      spdlog::warn(
          "a strict rp_filter may drop what comes in on {0}, and cannot be changed ({1}); run: sysctl "
          "net/ipv4/conf/{0}/rp_filter=2",
          interface_, loosened.error().message);
    }
  }

  Leg leg_;
  std::string interface_;
  bool has_strict_filter_ = false;
  std::atomic<wire::Ipv4> address_;
  std::atomic<wire::Ipv4> fixed_;
  Descriptor changes_ = watch_interfaces();
  WakeEvent woken_;
  std::jthread thread_;
};

}  // namespace corvane::native
