// Someone on one red cable who knows the show file, all but its key, and does their worst at 300,000 frames a second.
#pragma once

#include "assembly/assemble.hpp"
#include "base/random.hpp"
#include "timing/extensions.hpp"
#include "wire/frame.hpp"

namespace corvane::test {

enum class Attack : std::uint8_t {
  media,       ///< each live stream's next packet, under its sender's address, just ahead of the real one
  time,        ///< a leader that claims every vote and another time, and that answers as our own clocks do
  stock_time,  ///< the best clock that can be announced, with none of our extensions
  listening,   ///< joins for every live group
  membership,  ///< leaves for the live groups, and joins for more groups than a switch remembers
  control,     ///< under the controller's address: messages with wrong tags, and replays
  broadcast,   ///< in the most urgent class
};

/// It shares the cable with whatever the show has plugged in there.
class Intruder final : public platform::Node {
 public:
  static constexpr std::uint64_t kIdentity = 0x0066'66ff'fe66'6666;

  Intruder(const show::Show& show, NodeId place, std::vector<Attack> attacks, Duration wait,
           const platform::Platform& platform, platform::Ports& ports, std::unique_ptr<platform::Node> rightful);

  void on_frame(PortId port, Bytes frame, LocalTime arrived) override;
  void on_departure(PortId port, platform::StampTag tag, LocalTime at) override {
    rightful_->on_departure(port, tag, at);
  }
  void on_carrier(PortId port, bool up) override { rightful_->on_carrier(port, up); }
  LocalTime run() override;

 private:
  bool uses(Attack attack) const;
  void send(wire::Ipv4 from, wire::Endpoint to, wire::Traffic traffic, Bytes payload);
  void forestall(const wire::Datagram& heard);
  void speak_as_leader(wire::ptp::Message message, LocalTime at);
  void report(bool joins_nonsense);
  void forge_control();

  const show::Show& show_;
  std::vector<Attack> attacks_;
  platform::Clock& clock_;
  platform::Ports& ports_;
  std::unique_ptr<platform::Node> rightful_;
  wire::Ipv4 address_;
  LocalTime begins_;
  LocalTime due_;
  std::uint64_t rounds_ = 0;
  Random random_{1};
  Blob overheard_control_;
};

}  // namespace corvane::test
