// Whole Ethernet frames in and out of a real interface: a tap, one end of a veth pair, or a network card.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "native/system.hpp"
#include "wire/ethernet.hpp"

namespace corvane::native {

/// No call but open() waits.
class RawPort {
 public:
  static Result<RawPort> open(const std::string& interface, int index);

  /// False when the interface would not take it.
  bool send(Bytes frame) const;

  /// Lasts until the next call. A frame that is too long comes back empty.
  std::optional<Bytes> receive();

 private:
  explicit RawPort(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  Descriptor descriptor_;
  std::array<std::uint8_t, wire::kMaxFrameSize + 1> buffer_{};
};

}  // namespace corvane::native
