// What a switch tells its ports, so that they can pass its streams on by themselves, as a switch's silicon does.
#pragma once

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace corvane::fabric {

class StreamTable {
 public:
  virtual ~StreamTable() = default;

  /// In place of Node::on_frame(), for a frame that is_stream(). Lists the ports that are to get it in `ports`, which
  /// has room for all, and returns the end of the list.
  virtual PortId* choose_ports(PortId ingress, Bytes frame, PortId* ports) = 0;

  /// About so many frames are to follow.
  virtual void expect(std::size_t frames) const = 0;

  /// Audio that has waited about this long goes to Node::on_frame(), which may drop it.
  virtual Duration audio_lifetime() const = 0;
};

}  // namespace corvane::fabric
