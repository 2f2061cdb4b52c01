// What each machine tells every other several times a second: that it is there, its time, and what it knows.
#pragma once

#include <array>
#include <optional>

#include "base/byte_cursor.hpp"
#include "base/ids.hpp"
#include "evidence/true_time.hpp"

namespace corvane::fleet {

/// One machine's own clock, which nothing here steers.
using MachineTime = Instant<struct MachineBase>;

inline constexpr Duration kBetweenNotes = 50ms;

/// The part that comes from the launcher.
struct Word {
  /// How many of this machine's nodes follow one grandmaster.
  struct Following {
    NodeId grandmaster = 0;
    std::uint32_t nodes = 0;
    bool leads = false;  ///< it is on this machine, and says so itself
  };

  std::uint64_t minutes = 0;  ///< their digest
  std::array<Following, 8> followings;
};

struct Note {
  std::uint64_t fingerprint = 0;
  std::uint64_t run = 0;  ///< zero until it has rig time
  TrueTime rig_time;
  MachineTime sent;
  MachineTime echo;  ///< `sent` of the latest note from the recipient, plus the time since it came. Zero for none
  std::uint64_t pieces = 0;  ///< that it has sent to the recipient
  Word word;
};

/// For ByteReader and ByteWriter.
template <class Cursor, class AnyNote>
void lay_out(Cursor& cursor, AnyNote& note) {
  cursor(note.fingerprint, note.run, note.rig_time, note.sent, note.echo, note.pieces, note.word.minutes);
  for (auto& following : note.word.followings) cursor(following.grandmaster, following.nodes, following.leads);
}

}  // namespace corvane::fleet
