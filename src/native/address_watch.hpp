// Follows the addresses of a node's two interfaces, which DHCP may give late or change, on a thread of its own.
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
  AddressWatch(PerLeg<std::string> interfaces, PerLeg<wire::Ipv4> first, PerLeg<wire::Ipv4> fixed)
      : interfaces_(std::move(interfaces)),
        addresses_{first.red, first.blue},
        fixed_{fixed.red, fixed.blue},
        thread_([this](const std::stop_token& stop) {
          const std::stop_callback waker(stop, [this] { woken_.raise(); });
          for (; !stop.stop_requested(); await_change()) look();
        }) {}

  /// Safe in real time.
  wire::Ipv4 address(Leg leg) const { return addresses_[leg]; }

  /// Receivers take the node's streams only from this address, so it is used whenever the interface has it.
  void set_fixed(Leg leg, wire::Ipv4 address) {
    if (fixed_[leg].exchange(address) != address) woken_.raise();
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
    for (const Leg leg : kLegs) {
      check_path_filter(leg);
      const wire::Ipv4 fixed = fixed_[leg];
      const bool has_fixed = fixed != wire::Ipv4{} && Interface::choose_address(interfaces_[leg], fixed) == fixed;
      const wire::Ipv4 present = has_fixed ? fixed : Interface::choose_address(interfaces_[leg], addresses_[leg]);
      if (addresses_[leg].exchange(present) == present) continue;
      spdlog::info("{} now has {}", name(leg), present == wire::Ipv4{} ? "no address" : dotted(present));
    }
  }

  /// Again and again, since an interface that is plugged in afresh gets the machine's default.
  void check_path_filter(Leg leg) {
    const std::string& interface = interfaces_[leg];
    const auto index = static_cast<int>(if_nametoindex(interface.c_str()));
    if (index == 0 || interface == "lo") return;
    const Result<bool> loosened = loosen_path_filter(index);
    if (loosened.value_or(false)) spdlog::info("rp_filter on {} was strict, and is now loose", interface);
    if (!std::exchange(has_strict_filter_[leg], !loosened) && !loosened) {
      spdlog::warn(
          "a strict rp_filter may drop what comes in on {0}, and cannot be changed ({1}); run: sysctl "
          "net/ipv4/conf/{0}/rp_filter=2",
          interface, loosened.error().message);
    }
  }

  PerLeg<std::string> interfaces_;
  PerLeg<bool> has_strict_filter_{};
  PerLeg<std::atomic<wire::Ipv4>> addresses_;
  PerLeg<std::atomic<wire::Ipv4>> fixed_;
  Descriptor changes_ = watch_interfaces();
  WakeEvent woken_;
  std::jthread thread_;
};

}  // namespace corvane::native
