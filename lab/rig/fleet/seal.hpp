// The envelope of every datagram between machines. It proves that the sender has the show's key, and hides nothing.
//
//   from (2)  counter (6)  sender's life (8)  recipient's life (8)  to (2)  by way of (2)  content  tag (16)
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/bytes.hpp"
#include "scenario/machines.hpp"

namespace corvane::fleet {

/// Drawn each time that a machine starts. A datagram that names the recipient's cannot be from an earlier run.
using Life = std::uint64_t;

inline constexpr std::size_t kEnvelopeBytes = 28;
inline constexpr std::size_t kTagBytes = 16;

struct Address {
  show::MachineId machine = 0;
  Life life = 0;
  std::optional<show::MachineId> care_of;  ///< a third machine, which passes the datagram on as it is
};

struct Letter {
  show::MachineId from = 0;
  std::uint64_t counter = 0;  ///< rises through the sender's life
  Life sender = 0;
  Address to;
  Bytes content;
};

class Seal {
 public:
  Seal(std::string_view key, show::MachineId here);

  Life life() const { return life_; }

  /// The datagram, which lasts until the next call.
  Bytes close(const Address& to, Bytes content);

  /// Nothing, unless it was closed with the same key and has not been changed.
  std::optional<Letter> open(Bytes datagram) const;

 private:
  std::array<std::uint8_t, 32> key_{};
  show::MachineId here_;
  Life life_ = 0;
  std::uint64_t counter_ = 0;
  std::vector<std::uint8_t> datagram_;
};

}  // namespace corvane::fleet
