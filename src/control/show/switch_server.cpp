#include "control/show/switch_server.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr Duration kRepeat = 200ms;
constexpr Duration kSilence = 3 * kStatusReportInterval + 100ms;

constexpr std::uint32_t kLeastMtu = 576;

bool is_recent(std::optional<LocalTime> heard, LocalTime now) { return heard && now - *heard < kSilence; }

}  // namespace

void SwitchServer::follow(ShowVersion version) {
  if (std::exchange(version_, version) == version || !show_.switch_settings_of) return;
  cables_.reset();
  std::map<Uid, Entry> before = std::exchange(switches_, {});
  const auto renew = [&](Uid uid, const std::string& name, std::optional<NodeId> node) -> Entry& {
    Entry& entry = switches_[uid] = std::move(before[uid]);
    entry.name = name;
    entry.node = node;
    entry.settings = show_.switch_settings_of(node);
    complete(entry);
    if (entry.heard) send_at_ = std::min(send_at_, *entry.heard);
    return entry;
  };
  for (const auto& [uid, name] : sender_.machine_switches()) renew(uid, name, std::nullopt);
  for (const Member& member : show_.members) {
    const Member* present = show_.switch_behind(member);
    if (!present) continue;
    Entry& entry = renew(member.uid, present->name, present->node);
    entry.ptp = present->ptp;
    entry.starts_with = present->differs_from_its_file ? 0 : kFirstShowVersion;
  }
  map_machines();
}

// A machine's switches are NAME.red and NAME.blue, and each names the switches below it among its lines. A machine that
// has not been heard is left out, so that one that is off lifts no other's limit.
void SwitchServer::map_machines() {
  show_.plant.machines = nullptr;
  const auto is_known = [&](const auto& each) {
    const std::optional<SwitchHardware>& hardware = switches_.at(each.first).hardware;
    return hardware && hardware->bandwidth > 0 && hardware->mtu >= kLeastMtu;
  };
  const std::map<Uid, std::string>& names = sender_.machine_switches();
  std::vector<std::pair<Uid, std::string>> known;
  std::ranges::copy_if(names, std::back_inserter(known), is_known);
  if (known.empty()) return;
  const auto machine_of = [](const std::string& name) { return name.substr(0, name.rfind('.')); };
  auto map = std::make_shared<MachineMap>();
  std::map<std::string, std::size_t> positions;
  std::map<Uid, std::size_t> by_line;
  for (const auto& [uid, name] : known) {
    const Entry& entry = switches_.at(uid);
    const auto [at, is_new] = positions.try_emplace(machine_of(name), positions.size());
    if (is_new) map->machines.push_back({at->first, static_cast<double>(entry.hardware->bandwidth)});
    map->mtu = entry.hardware->mtu;
    map->shortest_latency = entry.settings.forwarding->latency.shortest;
  }
  for (const auto& [uid, name] : names) {
    if (const auto at = positions.find(machine_of(name)); at != positions.end()) by_line[holder_of(name)] = at->second;
  }
  for (const auto& [uid, name] : known) {
    const Entry& entry = switches_.at(uid);
    const std::size_t own = by_line.at(holder_of(name));
    const auto& by_name = cables().by_name[entry.network];
    for (const Uid line : entry.hardware->lines) {
      if (const auto cable = by_name.find(line); cable != by_name.end()) {
        map->homes[cables().all[cable->second].lower] = own;
      } else if (const auto lower = by_line.find(line); lower != by_line.end() && lower->second != own) {
        map->machines[lower->second].parents[entry.network] = own;
      }
    }
  }
  show_.plant.machines = std::move(map);
}

const SwitchServer::Cables& SwitchServer::cables() const {
  if (cables_) return *cables_;
  cables_ = {show_.cables(), {}};
  for (std::size_t position = 0; const Cable& cable : cables_->all) {
    for (const Uid name : cable.names) cables_->by_name[cable.network][name] = position;
    ++position;
  }
  return *cables_;
}

void SwitchServer::complete(Entry& entry) {
  shortfalls_.reset();
  std::vector<SwitchLine>& lines = entry.settings.forwarding->lines;
  lines.clear();
  for (const Uid name : entry.hardware.value_or(SwitchHardware{}).lines) {
    const auto& by_name = cables().by_name[entry.network];
    const auto found = by_name.find(name);
    if (found != by_name.end()) lines.emplace_back(cables().all[found->second].line).name = name;
  }
  entry.settings.version = 0;
  const std::uint64_t digest = digest_of(encode(entry.settings));
  if (std::exchange(entry.digest, digest) != digest) entry.changed_in = version_;
  entry.settings.version = version_;
}

void SwitchServer::hear(Uid node, Leg leg, const StatusReport& report, LocalTime now) {
  const auto found = switches_.find(node);
  if (found == switches_.end()) return;
  Entry& entry = found->second;
  entry.saved = report.saved_settings;
  entry.heard = now;
  if (entry.hardware != report.hardware) {
    entry.network = leg;
    entry.hardware = report.hardware;
    complete(entry);
    if (!entry.node) map_machines();
  }
  if (send_at_ == LocalTime::never() && lacks(entry, version_, now)) send_at_ = now;
}

bool SwitchServer::lacks(const Entry& entry, ShowVersion version, LocalTime now) const {
  // A real switch may have begun with another file, or with an old disk.
  return is_recent(entry.heard, now) && version > std::max(entry.saved, entry.hardware ? 0 : entry.starts_with);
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

SwitchServer::Shortfalls SwitchServer::find_shortfalls() const {
  Shortfalls found;
  if (std::ranges::none_of(switches_, [](const auto& each) { return each.second.hardware.has_value(); })) return found;
  const std::vector<Cable>& all = cables().all;
  std::vector<bool> has_port(all.size());
  std::map<NodeId, Uid> speaking;
  bool knows_all_machines = true;
  PerLeg<bool> has_machines{};
  for (const auto& [uid, entry] : switches_) {
    knows_all_machines &= entry.node || entry.hardware;
    if (!entry.hardware) continue;
    entry.node ? void(speaking[*entry.node] = uid) : void(has_machines[entry.network] = true);
    if (entry.node && entry.hardware->ptp != entry.ptp) found[uid] = entry.name + " has another `ptp`";
    for (const SwitchLine& line : entry.settings.forwarding->lines) {
      const std::size_t cable = cables().by_name[entry.network].at(line.name);
      if (entry.node.value_or(all[cable].upper) == all[cable].upper) has_port[cable] = true;
    }
  }
  for (std::size_t cable = 0; cable < all.size(); ++cable) {
    if (has_port[cable]) continue;
    if (const auto upper = speaking.find(all[cable].upper); upper != speaking.end()) {
      found.try_emplace(upper->second,
                        fmt::format("{} has no port for {}", switches_.at(upper->second).name, all[cable].lower_name));
    } else if (knows_all_machines && has_machines[all[cable].network] && all[cable].is_of_host) {
      found.try_emplace(
          0, fmt::format("no machine's {} switch has a port for {}", name(all[cable].network), all[cable].lower_name));
    }
  }
  return found;
}

std::string SwitchServer::needs_restart(LocalTime now) const {
  constexpr std::size_t kMostTold = 2;
  if (!shortfalls_) shortfalls_ = find_shortfalls();
  std::vector<std::string_view> told;
  for (const auto& [uid, words] : *shortfalls_) {
    if (told.size() < kMostTold && (uid == 0 || is_recent(switches_.at(uid).heard, now))) told.push_back(words);
  }
  return fmt::to_string(fmt::join(told, ", and "));
}

}  // namespace corvane::control
