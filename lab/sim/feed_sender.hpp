// Another maker's gear at a wall socket, which sends the show's feeds by a clock of its own.
#pragma once

#include <vector>

#include "platform/platform.hpp"
#include "platform/ports.hpp"
#include "show/show.hpp"

namespace corvane::worlds::sim {

/// At each power-up it draws new timestamps, a new SSRC and a rate within 50 ppm of its socket's crystal.
class FeedSender final : public platform::Node {
 public:
  FeedSender(const show::Show& show, NodeId socket, const platform::Platform& platform, platform::Ports& ports);

  void on_frame(PortId /*port*/, Bytes /*frame*/, LocalTime /*arrived*/) override {}
  void on_departure(PortId /*port*/, platform::StampTag /*tag*/, LocalTime /*departed*/) override {}
  void on_carrier(PortId /*port*/, bool /*up*/) override {}
  LocalTime run() override;

 private:
  struct Feed {
    media::FeedSource source;
    std::int64_t samples_per_packet = 0;
    double samples_per_second = 0;
    std::uint32_t ssrc = 0;
    std::uint32_t first_timestamp = 0;
    bool is_a_stranger = false;  ///< the feed is another socket's, and this one sends noise to its addresses
    std::int64_t next = 0;       ///< packet
  };

  LocalTime time_of_next(const Feed& feed) const;
  void send(const Feed& feed);

  const platform::Clock& clock_;
  platform::Ports& ports_;
  std::uint8_t dscp_;
  LocalTime began_ = clock_.now();
  std::vector<Feed> feeds_;
};

}  // namespace corvane::worlds::sim
