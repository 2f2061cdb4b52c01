// Gives our own switches their part of each version of the show. Their reports say which version they have, and what
// they cannot change while they run.
#pragma once

#include <map>
#include <string>
#include <unordered_map>

#include "control/show/compiled_show.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control {

/// A switch that sends no status reports is another maker's, and is neither sent anything nor waited for.
class SwitchServer {
 public:
  SwitchServer(const CompiledShow& show, KeyServer& sender) : show_(show), sender_(sender) {}

  /// To be called before the rest. Cheap while the version stays the same.
  void follow(ShowVersion version);

  void hear(Uid node, Leg leg, const StatusReport& report, LocalTime now);

  /// Only while the version is in the store and not in doubt. Returns when it should next be called.
  LocalTime send(LocalTime now);

  /// Names a switch in reach that lacks a change which concerns it. Empty if none does.
  std::string waits_for(LocalTime now) const;

  /// What the show asks of a switch that only a restart can give it, such as "core-red has no port for amp". Empty if
  /// there is nothing.
  std::string needs_restart(LocalTime now) const;

 private:
  struct Entry {
    std::string name;
    std::optional<NodeId> node;  ///< a machine's own switch has none
    timing::SwitchKind ptp = timing::SwitchKind::boundary;
    SwitchSettings settings;
    std::uint64_t digest = 0;     ///< of the settings, without their version
    ShowVersion changed_in = 0;   ///< the last version that changed the digest
    ShowVersion starts_with = 0;  ///< the version that its file stands for
    ShowVersion saved = 0;
    std::optional<LocalTime> heard;
    Leg network = Leg::red;
    std::optional<SwitchHardware> hardware;
  };

  struct Cables {
    std::vector<Cable> all;
    PerLeg<std::unordered_map<Uid, std::size_t>> by_name;
  };

  /// By switch. Zero stands for the machines' switches together.
  using Shortfalls = std::map<Uid, std::string>;

  const Cables& cables() const;
  void complete(Entry& entry);
  void map_machines();
  Shortfalls find_shortfalls() const;
  bool lacks(const Entry& entry, ShowVersion version, LocalTime now) const;

  const CompiledShow& show_;
  KeyServer& sender_;
  ShowVersion version_ = 0;
  std::map<Uid, Entry> switches_;
  LocalTime send_at_ = LocalTime::never();

  // Memos.
  mutable std::optional<Cables> cables_;
  mutable std::optional<Shortfalls> shortfalls_;
};

}  // namespace corvane::control
