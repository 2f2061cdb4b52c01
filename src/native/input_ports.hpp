// Which of a sound system's input ports feeds each channel of a device's streams, as the show changes.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace corvane::native {

/// The crew wires a port, so it stays with its stream through a rename, and for a while after a removal. Only as new
/// streams come are the longest unused ones given up. Those are used again once they have been parted from their sound.
class InputPorts {
 public:
  struct Stream {
    Uid uid = 0;
    std::string name;
    int channels = 0;
    std::vector<std::uint16_t> card_inputs{};  ///< empty if the streams take them in order
  };

  /// Returns the ports of each stream's channels. `after_file` says that the last streams came from a file, whose uids
  /// may have been wrong.
  std::vector<std::vector<std::size_t>> assign(std::span<const Stream> streams, bool after_file);

  /// How many times assign() has been called.
  std::uint64_t serial() const { return serial_; }

  /// The ports that must be joined to nothing.
  std::vector<std::size_t> given_up() const;

  /// Those that had been given up by then now carry silence.
  void note_parted(std::uint64_t serial) { parted_ = serial; }

  /// Of every port, in order. No two are the same.
  std::vector<std::string> names() const;

  /// The input of the sound card that each port is to be joined to. It does not depend on the order of the ports.
  std::vector<std::optional<std::size_t>> card_inputs() const;

 private:
  struct Port {
    Uid stream = 0;
    std::string name;  ///< of that stream
    int channel = 0;
    bool in_use = false;
    std::size_t card_input = 0;
    std::uint64_t last_used = 0;
    std::optional<std::uint64_t> given_up_at{};
  };

  std::size_t take_port(std::size_t from);
  void give_up(std::size_t most);

  std::vector<Port> ports_;
  std::uint64_t serial_ = 0;
  std::uint64_t parted_ = 0;
};

}  // namespace corvane::native
