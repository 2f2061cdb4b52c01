// All that a machine keeps about one other: which of its lives it talks to, the tie lines each way, and its last note.
#pragma once

#include <set>

#include "evidence/histogram.hpp"
#include "rig/fleet/detours.hpp"
#include "rig/fleet/parcel.hpp"
#include "rig/fleet/rig_time.hpp"
#include "rig/fleet/seal.hpp"
#include "worlds/machine_log.hpp"

namespace corvane::fleet {

class Peer {
 public:
  struct Services {
    std::function<void(const Address&, Bytes)> post;             ///< seals and sends
    trunk::Post deliver;                                         ///< gets the parcels that come from it
    std::function<std::optional<show::MachineId>()> go_between;  ///< a third machine, for the next detour
  };

  Peer(show::MachineId id, const TunnelSpec& out, const TunnelSpec& in, RigTime& time, Services services);
  Peer(Peer&&) = delete;

  show::MachineId id() const { return log_.from; }

  /// For a letter to this life of this machine. Frames are let in only from the same `run`.
  void hear(const Letter& letter, MachineTime arrived, std::uint64_t run);

  /// Adds to `note` what is for this peer alone. Only an answer to a stranger names another `life`.
  void send_note(Note note, std::optional<Life> life = {});

  void send_frame(LinkId link, Bytes frame, TrueTime arrival);
  void send_parcel(Bytes parcel);
  std::size_t parcel_bytes() const { return parcel_bytes_; }

  /// At the end of each turn: ships its frames, and asks again for what has not come.
  void flush(MachineTime now);

  /// Nothing while it is silent.
  const Note* note(MachineTime now) const { return heard_ && now - *heard_ < kSilence && note_ ? &*note_ : nullptr; }

  /// Whether its notes are coming when they should, so that it may serve for a detour.
  bool is_prompt(MachineTime now) const;

  /// Takes in the present disagreement.
  void compare_time(MachineTime now);
  evidence::PathLog log(MachineTime now) const;

 private:
  void hear_note(Bytes content, MachineTime arrived, std::uint64_t run);
  void post(Bytes content, std::optional<show::MachineId> care_of);
  void note_presence(MachineTime arrived);

  /// Both ends of the tunnels keep rig time.
  LocalTime tunnel_time(MachineTime at) const { return {time_.at(at).ns}; }

  RigTime& time_;
  Services services_;
  std::size_t parcel_bytes_;
  DetourSender sender_;
  DetourReceiver receiver_;
  std::optional<Packer> packer_;  ///< only where cables cross
  Life life_ = 0;
  std::optional<show::MachineId> asked_through_;  ///< in the latest want that took a detour
  std::uint64_t next_counter_ = 0;                ///< a letter with less may be a replay
  std::set<Life> past_lives_;
  std::optional<Note> note_;
  MachineTime note_came_;
  std::optional<MachineTime> heard_;
  MachineTime now_;
  Duration quickest_ = 1h;  ///< of the round trips
  bool sluggish_ = false;
  bool in_this_run_ = false;
  evidence::PathLog log_;
  evidence::Histogram delays_;
};

}  // namespace corvane::fleet
