#include "report/locate.hpp"

#include <algorithm>

namespace corvane::report {
namespace {

using Fault = Place::Fault;
using Role = NodeLayout::Role;

/// A switch that has started has learned what its neighbours want by then.
constexpr Duration kRelearning = 600ms;
/// A switch finds a stream silent only after this long.
constexpr Duration kLongRun = 300ms;
/// Its neighbours may see a node's links come up this long before its program starts.
constexpr Duration kLinksBeforeStart = 1s;
/// A node that loses its power was last heard within this before.
constexpr Duration kLastHeard = 1100ms;
/// And they may see them go down this late.
constexpr Duration kLinkNotice = 20ms;
/// A node that stalls for longer may lose packets, whatever the latency.
constexpr Duration kLongestQueue = 200ms;
constexpr Duration kLongestCardDelay = 60ms;

/// For each neighbour that has told of that moment: its observation that the link to `node` was down, or null.
std::vector<const Observation*> dark_links(const Account& account, Uid node, Duration at) {
  std::vector<const Observation*> links;
  const auto ask = [&](Uid neighbour, std::uint32_t subject) {
    if (!account.has_told(neighbour, at)) return;
    links.push_back(account.find(neighbour, Kind::no_carrier, {at - kDating, at + kLinkNotice},
                                 [&](const Observation& it) { return it.subject == subject; }));
  };
  const NodeLayout* own = account.layout(node, at);
  if (!own) return links;
  for (const Leg leg : kLegs) ask(own->above[leg], node);
  for (const Uid uid : account.node(node).ever_below) {
    const NodeLayout* it = account.layout(uid, at);
    for (const Leg leg : kLegs) {
      if (it->above[leg] == node) ask(uid, it->role == Role::network_switch ? node : port_of(leg));
    }
  }
  return links;
}

class Search {
 public:
  Search(const Account& account, const Loss& loss) : account_(account), loss_(loss), path_(loss.path) {}

  Located run() const {
    if (path_.size() < 2) return {.is_at_sender = true};
    for (std::size_t hop = 1; hop < path_.size(); ++hop) {
      if (has_no_link(hop)) return at_dark_cable(hop);
    }
    if (loss_.group == 0) return {};
    for (std::size_t hop = 1; hop + 1 < path_.size(); ++hop) {
      if (lacks(hop, Kind::silent)) return before(hop, Fault::carried_nothing, true);
      // A few lost packets do not explain a long silence.
      if (loss_.run < kLongRun && !loss_.is_late && lacks(hop, Kind::lossy))
        return before(hop, Fault::lost_packets, true);
    }
    if (!loss_.is_late)
      return before(path_.size() - 1, loss_.run >= kLongRun ? Fault::carried_nothing : Fault::lost_packets, false);
    for (std::size_t hop = 1; hop + 1 < path_.size(); ++hop) {
      if (has_stalled(path_[hop])) return {{Fault::stalled, path_[hop]}, true, true};
    }
    return {};
  }

 private:
  Stretch moment() const {
    return Stretch{loss_.at, loss_.at}.widened(kDating, kDating + std::min(loss_.latency, kLongestCardDelay));
  }
  bool is_switch(std::size_t hop) const { return hop > 0 && hop + 1 < path_.size(); }

  /// The lower end of the cable before that node of the path.
  Uid cable_before(std::size_t hop) const {
    const NodeLayout* here = account_.layout(path_[hop], loss_.at);
    return here && here->above[loss_.leg] == path_[hop - 1] ? path_[hop] : path_[hop - 1];
  }

  const Observation* no_link_at(std::size_t end, std::size_t other) const {
    const std::uint32_t subject = is_switch(end) ? path_[other] : port_of(loss_.leg);
    return account_.find(path_[end], Kind::no_carrier, moment(),
                         [&](const Observation& it) { return it.subject == subject; });
  }
  bool has_no_link(std::size_t hop) const { return no_link_at(hop, hop - 1) || no_link_at(hop - 1, hop); }

  bool lacks(std::size_t hop, Kind kind) const {
    return account_.find(path_[hop], kind, moment(), [&](const Observation& it) {
      if (it.asker == path_[hop - 1] || (kind == Kind::silent && it.until() < loss_.at && it.length > kLongRun))
        return false;
      return it.subject == loss_.group / Observation::kMaskBits &&
             (it.mask >> loss_.group % Observation::kMaskBits & 1) != 0;
    });
  }

  bool has_stalled(Uid node) const {
    return account_.find(node, Kind::stalled, moment(),
                         [&](const Observation& it) { return is_harmful(it, loss_.latency); });
  }

  /// Whether the switch was off, or had only just started.
  bool has_restarted(Uid node, bool has_lost_a_link) const {
    const Life* life = account_.life_at(node, loss_.at + kDating);
    if (life && loss_.at < life->started + kRelearning) return true;
    const Life* next = account_.life_after(node, loss_.at);
    if (!next || (life && loss_.at + kDating < life->heard)) return false;
    return was_off(account_, node, loss_.at, *next)
        .value_or(has_lost_a_link && life && loss_.at < life->heard + kLastHeard);
  }

  /// Another maker's switch says nothing, but its neighbours all lose their links as it loses its power.
  bool has_lost_all_links(Uid node) const {
    const std::vector<const Observation*> links = dark_links(account_, node, loss_.at);
    return std::ranges::count(links, nullptr) == 0 && links.size() >= (account_.node(node).lives.empty() ? 2 : 1);
  }

  Located at_dark_cable(std::size_t hop) const {
    for (const std::size_t end : {hop, hop - 1}) {
      const NodeLayout* it = is_switch(end) ? account_.layout(path_[end], loss_.at) : nullptr;
      if (!it || it->role != Role::network_switch) continue;
      if (has_restarted(path_[end], true)) return {{Fault::restarted, path_[end]}, true};
      if (account_.has_told(path_[end], loss_.at)) continue;
      // It has not been heard since, so nothing tells its failure from that of the cable.
      if (has_lost_all_links(path_[end])) return {{Fault::no_links, path_[end]}, true};
    }
    // A sender that has lost its power has no link on either network.
    const std::vector<const Observation*> links = dark_links(account_, path_[0], loss_.at);
    return {{Fault::no_link, cable_before(hop)},
            true,
            hop == 1 && !no_link_at(0, 1) && std::ranges::count(links, nullptr) == 0};
  }

  /// The fault is between that node and the last before it that had nothing to complain of.
  Located before(std::size_t hop, Fault fault, bool is_observed) const {
    std::size_t first = hop;
    while (first > 1 && !account_.has_told(path_[first - 1], loss_.at)) --first;
    for (std::size_t each = 1; each <= hop && is_switch(each); ++each) {
      // One that stalls finds no hole afterwards, since the frames have waited for it.
      if (has_stalled(path_[each])) return {{Fault::stalled, path_[each]}, true, first == 1};
      if (each + 1 >= first && has_restarted(path_[each], false)) return {{Fault::restarted, path_[each]}, true};
    }
    Located found{{}, is_observed, first == 1};
    for (std::size_t each = first; each <= hop; ++each) found.place.suspects.push_back(cable_before(each));
    if (first == hop) return {{fault, cable_before(hop)}, is_observed, first == 1};
    for (std::size_t each = first; each < hop; ++each) {
      const auto names_it = [&](const Observation& it) { return it.subject == path_[each] && it.mask == 0; };
      if (account_.find(0, Kind::alarm, moment(), names_it)) return {{Fault::no_links, path_[each]}, true, first == 1};
    }
    for (const Uid cable : found.place.suspects) {
      const auto names_it = [&](const Observation& it) {
        return it.subject == cable && it.mask == 1U << port_of(loss_.leg);
      };
      if (account_.find(0, Kind::alarm, moment(), names_it)) return {{Fault::had_an_alarm, cable}, true, first == 1};
    }
    return found;
  }

  const Account& account_;
  const Loss& loss_;
  std::span<const Uid> path_;
};

}  // namespace

bool is_harmful(const Observation& stall, Duration latency) {
  return (stall.length - stall.between) / (stall.repeats + 1) > std::min(latency, kLongestQueue) / 2;
}

Located locate(const Account& account, const Loss& loss) { return Search(account, loss).run(); }

std::optional<Duration> power_lost(const Account& account, Uid node, const Life& life) {
  for (const Duration before : {2 * kDating, kLinksBeforeStart}) {
    const std::vector<const Observation*> links = dark_links(account, node, life.started - before);
    std::optional<Duration> latest;
    for (const Observation* link : links) {
      // A neighbour that started later did not see the link go.
      if (link && link->from < life.started && !link->is_from_start)
        latest = std::max(latest.value_or(link->from), link->from);
    }
    const Life* last = account.life_at(node, life.started - 1ns);
    if (latest && std::ranges::count(links, nullptr) == 0 && (!last || last->heard < *latest + kDating)) return latest;
  }
  return std::nullopt;
}

std::optional<bool> was_off(const Account& account, Uid node, Duration at, const Life& next) {
  const std::vector<const Observation*> links = dark_links(account, node, at);
  if (links.empty()) return std::nullopt;
  if (std::ranges::count(links, nullptr) == 0) {
    // It may have started in between, unheard. Then its links must have gone together, just as it fell silent.
    const auto lasts = [&](const Observation* it) { return it->until() > next.started - kLinksBeforeStart; };
    const Life* last = account.life_at(node, at);
    const auto goes_with_it = [&](const Observation* it) {
      return abs(it->from - links.front()->from) < kLinkNotice && last && it->from < last->heard + kLastHeard;
    };
    return std::ranges::all_of(links, lasts) || (links.size() > 1 && std::ranges::all_of(links, goes_with_it));
  }
  // A program may restart on a box whose links stay up.
  const std::vector<const Observation*> later = dark_links(account, node, next.started - kLinkNotice / 2);
  return std::ranges::count(later, nullptr) < std::ssize(later) ? std::optional(false) : std::nullopt;
}

}  // namespace corvane::report
