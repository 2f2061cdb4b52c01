// The launcher's thread that joins this machine to the others: it agrees the start, keeps rig time, and carries the
// frames of every cable that crosses.
#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "base/random.hpp"
#include "rig/cables.hpp"
#include "rig/core_assignment.hpp"
#include "rig/fleet/peer.hpp"
#include "rig/fleet/tunnel_socket.hpp"

namespace corvane::fleet {

/// What the gateway knew a moment ago.
struct Outlook {
  std::optional<rig::HostTime> epoch;      ///< true time zero, once the start is agreed
  std::vector<std::optional<Note>> notes;  ///< by MachineId, of those that are heard
  evidence::MachineLog log;                ///< of the paths, up to a second old
};

class Gateway final : rig::FrameSink {
 public:
  /// Gives the cables, with a port for each crossing, once the epoch is known.
  using PlugIn = std::function<std::unique_ptr<rig::Cables>(rig::HostTime epoch)>;

  /// To be made once this machine's nodes stand by. It keeps `correction`, by
  /// which rig time is ahead of the host's clock counted from the epoch. The references outlive it.
  Gateway(const show::Show& show, const MachineSlot& slot, TunnelSocket socket, PlugIn plug_in,
          rig::Correction& correction, const rig::Seat& seat, Duration tick);

  // These are for any thread. None makes the gateway wait.
  Outlook outlook() const;
  void say(const Word& word);

  /// To one machine, or else to all. Each may be as long as a kilobyte or two.
  void send_minutes(const std::string& text, std::optional<MachineId> to = {});
  std::vector<std::string> take_minutes();

 private:
  struct Letterbox {
    Word word;
    std::vector<std::pair<std::string, std::optional<MachineId>>> out;
    std::vector<std::string> in;
    Outlook outlook;
  };

  void work(const std::stop_token& stop, const rig::Seat& seat);
  bool take_turn();
  bool empty_cables();
  bool receive();
  bool is_for_here(const Letter& letter) const;
  std::optional<MachineId> next_go_between(MachineId far);
  void hear(const Letter& letter, MachineTime arrived);
  void deliver(MachineId from, Bytes parcel);
  void arrive(PortId port, Bytes frame, TrueTime arrival) override;
  void send_notes(MachineTime now);
  void muster(MachineTime now);
  void publish_time(rig::HostTime host);
  void use_letterbox(MachineTime now);
  Note own_note() const;
  MachineTime own_time(rig::HostTime host) const;

  const show::Show& show_;
  const MachineSlot& slot_;
  TunnelSocket socket_;
  PlugIn plug_in_;
  std::unique_ptr<rig::Cables> cables_;
  rig::Correction& correction_;
  Duration tick_;
  std::vector<Crossing> crossings_;
  std::vector<PortId> port_of_link_;
  Seal seal_;
  RigTime time_;
  std::deque<Peer> peers_;  ///< by MachineId. This machine's own is idle
  Random losses_;
  rig::HostTime made_ = rig::host_now();
  std::optional<rig::HostTime> epoch_;
  std::uint64_t run_ = 0;
  std::uint64_t junk_ = 0;
  std::uint64_t notes_sent_ = 0;
  std::size_t go_betweens_ = 0;
  MachineTime steering_due_;
  MachineTime letterbox_due_;
  MachineTime log_due_;
  Word word_;
  std::vector<std::string> minutes_in_;

  mutable std::mutex mutex_;
  Letterbox letterbox_;
  std::jthread thread_;
};

}  // namespace corvane::fleet
