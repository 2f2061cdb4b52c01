// Gives our own boundary switches their part of each version of the show. Their reports say which version they have.
#pragma once

#include <map>
#include <string>

#include "control/show/compiled_show.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control {

/// A switch that sends no status reports is another maker's, and is neither sent anything nor waited for.
class SwitchServer {
 public:
  SwitchServer(const CompiledShow& show, KeyServer& sender) : show_(show), sender_(sender) {}

  /// To be called before the rest. Cheap while the version stays the same.
  void follow(ShowVersion version);

  void hear(Uid node, ShowVersion saved, LocalTime now);

  /// Only while the version is in the store and not in doubt. Returns when it should next be called.
  LocalTime send(LocalTime now);

  /// Names a switch in reach that lacks a change which concerns it. Empty if none does.
  std::string waits_for(LocalTime now) const;

 private:
  struct Entry {
    std::string name;
    SwitchSettings settings;
    std::uint64_t digest = 0;     ///< of the settings, without their version
    ShowVersion changed_in = 0;   ///< the last version that changed the digest
    ShowVersion starts_with = 0;  ///< the version that its file stands for
    ShowVersion saved = 0;
    std::optional<LocalTime> heard;
  };

  bool lacks(const Entry& entry, ShowVersion version, LocalTime now) const;

  const CompiledShow& show_;
  KeyServer& sender_;
  ShowVersion version_ = 0;
  std::map<Uid, Entry> switches_;
  LocalTime send_at_ = LocalTime::never();
};

}  // namespace corvane::control
