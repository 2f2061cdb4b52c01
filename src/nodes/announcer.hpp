// Tells other people's gear of a device's streams, by SAP on both networks.
#pragma once

#include <vector>

#include "control/table/table.hpp"
#include "platform/network.hpp"
#include "timing/status.hpp"

namespace corvane::nodes {

/// Each stream is announced with both legs, and then on each network with that leg alone.
/// It allocates only when the grandmaster changes, which every SDP names.
class Announcer {
 public:
  Announcer(std::vector<control::Source> streams, std::uint8_t ptp_domain, platform::Network& network)
      : streams_(std::move(streams)), ptp_domain_(ptp_domain), network_(network) {}

  const std::vector<control::Source>& streams() const { return streams_; }
  std::uint8_t ptp_domain() const { return ptp_domain_; }

  /// Only while the device has show time, and so is sending. Says when it next needs to run.
  LocalTime run(LocalTime now, ShowTime time, timing::ClockIdentity grandmaster);

 private:
  void rewrite(ShowTime time);

  std::vector<control::Source> streams_;
  std::uint8_t ptp_domain_;
  platform::Network& network_;
  timing::ClockIdentity grandmaster_ = 0;
  std::vector<PerLeg<std::vector<std::uint8_t>>> packets_;
  std::size_t next_packet_ = 0;
  Duration pause_{};
  LocalTime due_ = LocalTime::never();
};

}  // namespace corvane::nodes
