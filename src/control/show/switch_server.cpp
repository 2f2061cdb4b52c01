#include "control/show/switch_server.hpp"

#include <algorithm>
#include <utility>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr Duration kRepeat = 200ms;
constexpr Duration kSilence = 3 * kStatusReportInterval + 100ms;

}  // namespace

void SwitchServer::follow(ShowVersion version) {
  if (std::exchange(version_, version) == version) return;
  std::map<Uid, Entry> before = std::exchange(switches_, {});
  for (const Member& member : show_.members) {
    const Member* present = show_.switch_behind(member);
    if (!present || !show_.switch_settings_of) continue;
    Entry& entry = switches_[member.uid] = std::move(before[member.uid]);
    entry.name = present->name;
    entry.starts_with = present->differs_from_its_file ? 0 : kFirstShowVersion;
    entry.settings = show_.switch_settings_of(present->node);
    const std::uint64_t digest = digest_of(encode(entry.settings));
    if (std::exchange(entry.digest, digest) != digest) entry.changed_in = version;
    entry.settings.version = version;
    if (entry.heard) send_at_ = std::min(send_at_, *entry.heard);
  }
}

void SwitchServer::hear(Uid node, ShowVersion saved, LocalTime now) {
  const auto found = switches_.find(node);
  if (found == switches_.end()) return;
  found->second.saved = saved;
  found->second.heard = now;
  if (send_at_ == LocalTime::never() && lacks(found->second, version_, now)) send_at_ = now;
}

bool SwitchServer::lacks(const Entry& entry, ShowVersion version, LocalTime now) const {
  const bool is_in_reach = entry.heard && now - *entry.heard < kSilence;
  return is_in_reach && !entry.settings.neighbours.empty() && version > std::max(entry.saved, entry.starts_with);
}

LocalTime SwitchServer::send(LocalTime now) {
  if (now < send_at_) return send_at_;
  send_at_ = LocalTime::never();
  for (const auto& [node, entry] : switches_) {
    if (!lacks(entry, version_, now)) continue;
    sender_.send(node, entry.settings);
    send_at_ = now + kRepeat;
  }
  return send_at_;
}

std::string SwitchServer::waits_for(LocalTime now) const {
  for (const auto& [node, entry] : switches_) {
    if (lacks(entry, entry.changed_in, now)) return entry.name + " has not saved it yet";
  }
  return {};
}

}  // namespace corvane::control
