#include "native/card_offer.hpp"

#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <array>

#include "native/system.hpp"

namespace corvane::native {
namespace {

constexpr std::array<int, 3> kFilters{HWTSTAMP_FILTER_PTP_V2_EVENT, HWTSTAMP_FILTER_PTP_V2_L4_EVENT,
                                      HWTSTAMP_FILTER_ALL};

struct Driver {
  const std::string& interface;
  Descriptor control{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};

  bool call(unsigned long command, void* data) const {
    ifreq request = request_for(interface, data);
    return ioctl(control.number(), command, &request) == 0;
  }
};

bool is_virtual_cable(const Driver& driver) {
  ethtool_drvinfo about{.cmd = ETHTOOL_GDRVINFO};
  return driver.call(SIOCETHTOOL, &about) && std::string_view(about.driver) == "veth";
}

std::optional<int> clock_number(const Driver& driver) {
  constexpr unsigned kNeeded = SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE;
  ethtool_ts_info abilities{.cmd = ETHTOOL_GET_TS_INFO};
  const bool can_stamp = driver.call(SIOCETHTOOL, &abilities) && (abilities.so_timestamping & kNeeded) == kNeeded;
  return can_stamp && abilities.phc_index >= 0 ? std::optional(abilities.phc_index) : std::nullopt;
}

/// False, too, of a driver that will not say.
bool is_off(const Driver& driver) {
  hwtstamp_config present{};
  if (!driver.call(SIOCGHWTSTAMP, &present)) return false;
  const bool takes_ptp =
      present.rx_filter == HWTSTAMP_FILTER_SOME || std::ranges::count(kFilters, present.rx_filter) > 0;
  return present.tx_type == HWTSTAMP_TX_OFF || !takes_ptp;
}

Result<> turn_on(const Driver& driver) {
  for (const int filter : kFilters) {
    hwtstamp_config wanted{.tx_type = HWTSTAMP_TX_ON, .rx_filter = filter};
    if (driver.call(SIOCSHWTSTAMP, &wanted)) return {};
  }
  if (errno != EPERM) return refused("turn on the card's stamps");
  return fail(
      "turning on the card's stamps needs a privilege; grant it with: setcap "
      "cap_net_bind_service,cap_net_admin,cap_net_raw+ep corvane");
}

CardOffer offer_of(const std::string& interface, CardSetup setup) {
  const Driver driver{interface};
  const std::optional<int> number = clock_number(driver);
  if (!number) return {.clock = number, .is_virtual_cable = is_virtual_cable(driver)};
  if (setup == CardSetup::if_off && !is_off(driver)) return {number};
  return {turn_on(driver).map([&] { return number; })};
}

}  // namespace

std::future<CardOffer> ask_for_card(const std::string& interface, CardSetup setup) {
  return std::async(std::launch::async, offer_of, interface, setup);
}

}  // namespace corvane::native
