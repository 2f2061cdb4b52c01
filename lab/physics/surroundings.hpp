// What a world gives a node's hardware: somewhere for frames to go, and true time.
#pragma once

#include <cstdint>

#include "control/keyring.hpp"
#include "evidence/records.hpp"
#include "fabric/frame.hpp"
#include "platform/disk.hpp"

namespace corvane::physics {

enum class Stamps : std::uint8_t {
  phy,              ///< frames leave at once, labelled with the true time at which they will arrive
  kernel,           ///< the sender holds each frame until it is due, and the world stamps the real datagrams
  modelled_kernel,  ///< as phy, with the noise that was measured in kernel stamps
};

/// A frame for the far end of a cable.
struct Departure {
  fabric::Frame frame;
  TrueTime arrives;       ///< of its first bit. Faults can put this far ahead, and out of order
  std::uint32_t tag = 0;  ///< only with kernel stamps: if not zero, the world owes the chassis a stamp_departure()
  Duration on_cable{};    ///< by its length and by faults. It comes off a kernel's departure stamp
};

/// Every call must be safe in real time.
class Surroundings {
 public:
  virtual ~Surroundings() = default;

  /// Asked once, at power-up.
  virtual platform::Disk& disk() = 0;
  virtual platform::Disk* link_disk() { return nullptr; }
  virtual control::KeyStore& keys() = 0;

  virtual void carry(PortId port, Departure&& departure) = 0;

  /// True time at this very moment, which in real time has moved on since the turn began. Only converters ask.
  virtual TrueTime fresh_time(TrueTime turn_began) = 0;

  /// A copy of each frame that a port named by --pcap carries. `frame` lasts only for this call.
  virtual void tap(PortId port, TrueTime arrives, Bytes frame) = 0;
};

}  // namespace corvane::physics
