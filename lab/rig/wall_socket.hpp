// A socket in the wall: a node of the rig that joins a red and a blue switch port to real interfaces.
#pragma once

#include <optional>
#include <string>

#include "native/raw_socket.hpp"
#include "platform/platform.hpp"
#include "platform/ports.hpp"

namespace corvane::native {

/// Gear is plugged in for as long as an interface called NAME-red or NAME-blue exists.
class WallSocket final : public platform::Node {
 public:
  WallSocket(const std::string& name, const platform::Platform& platform, platform::Ports& ports);

  void on_frame(PortId port, Bytes frame, LocalTime arrived) override;
  void on_departure(PortId, platform::StampTag, LocalTime) override {}
  void on_carrier(PortId, bool) override {}
  LocalTime run() override;

 private:
  struct Plug {
    std::string interface;
    int index = 0;
    std::optional<RawSocket> port;
  };

  void look_for(Plug& plug);
  void take_frames(Leg leg);

  platform::Clock& clock_;
  platform::Reporter& reporter_;
  platform::Ports& ports_;
  PerLeg<Plug> plugs_;
  std::optional<LocalTime> looked_;
};

}  // namespace corvane::native
