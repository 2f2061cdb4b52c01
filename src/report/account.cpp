#include "report/account.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace corvane::report {
namespace {

using State = Observation::State;

/// No tree of switches is so deep. Layouts from two versions of the show could make a ring.
constexpr std::size_t kDeepest = 256;

struct Gathered {
  Uid node = 0;
  Life life;
  std::map<std::uint32_t, Observation> observations;
};

/// Of two tellings of one observation.
bool is_later(const Observation& one, const Observation& other) {
  return std::pair(one.state == State::ended, one.length) > std::pair(other.state == State::ended, other.length);
}

std::map<std::uint64_t, Gathered> gather(const std::vector<control::ObservedLife>& parts) {
  std::map<std::uint64_t, Gathered> lives;
  for (auto each = parts.rbegin(); each != parts.rend(); ++each) {
    control::ObservedLife part = *each;
    Gathered& all =
        lives.try_emplace(part.life, Gathered{part.node, {part.life, part.started, part.heard}}).first->second;
    if (part.node != 0) part.move_by(all.life.started - part.started);
    all.life.heard = std::max(all.life.heard, part.heard);
    if (part.told_from < part.told_until) all.life.told.push_back({part.told_from, part.told_until});
    for (const Observation& what : part.observations) {
      Observation& known = all.observations.try_emplace(what.number, what).first->second;
      if (is_later(what, known)) known = what;
      all.life.is_by_show |= what.kind == Kind::new_place;
    }
  }
  return lives;
}

std::vector<Stretch> joined(std::vector<Stretch> told) {
  std::ranges::sort(told, {}, &Stretch::from);
  std::vector<Stretch> joined;
  for (const Stretch& each : told) {
    if (joined.empty() || each.from > joined.back().until) joined.push_back(each);
    joined.back().until = std::max(joined.back().until, each.until);
  }
  return joined;
}

/// What to add to the times of a saved log. A life that both logs have says best. Otherwise their dates hold, unless
/// those would have a node run twice at once, as when show time has begun again.
Duration distance(const std::map<std::uint64_t, Gathered>& saved, const std::map<std::uint64_t, Gathered>& present,
                  Duration by_dates) {
  std::optional<Duration> end;
  std::optional<Duration> start;
  for (const auto& [id, it] : saved) {
    if (it.node == 0) continue;
    if (present.contains(id)) return present.at(id).life.started - it.life.started;
    end = std::max(end.value_or(it.life.heard), it.life.heard);
  }
  for (const auto& [id, it] : present) {
    if (it.node != 0) start = std::min(start.value_or(it.life.started), it.life.started);
  }
  const auto overlaps = [&](const auto& one) {
    return one.second.node != 0 && std::ranges::any_of(present, [&](const auto& other) {
             return other.second.node == one.second.node &&
                    one.second.life.started + by_dates < other.second.life.heard &&
                    other.second.life.started < one.second.life.heard + by_dates;
           });
  };
  const auto is_before_end = [&](const auto& each) { return each.second.life.heard < *end + by_dates; };
  const bool is_ahead = end && std::ranges::all_of(present, is_before_end);
  return end && start && (is_ahead || std::ranges::any_of(saved, overlaps)) ? *start - *end : by_dates;
}

}  // namespace

Account::Account(const control::BreakArchive& archive) {
  for (auto& [id, all] : gather(archive.all.lives)) {
    Node& node = nodes_[all.node];
    all.life.told = joined(std::move(all.life.told));
    for (auto& [number, what] : all.observations) {
      // A life's account may begin in the middle of something that was going on.
      if (what.state == State::ongoing && !all.life.told.empty())
        what.length = std::max(what.length, all.life.told.back().until - what.from);
      what.is_from_start |= what.kind == Kind::no_carrier && what.from < all.life.started + 1ms;
      node.observations[what.kind].all.push_back(what);
    }
    node.lives.push_back(std::move(all.life));
  }
  for (const control::ObservedLife& part : archive.all.lives) {
    for (const control::StreamName& each : part.foreign_names) stream_names_[each.uid][part.heard] = each.name;
    if (part.node != 0) latest_ = std::max(latest_, part.heard);
  }
  for (const NodeLayout& layout : archive.all.layouts) {
    nodes_[layout.uid].layouts.push_back(layout);
    for (const Leg leg : kLegs) {
      if (layout.above[leg] != 0) nodes_[layout.above[leg]].ever_below.insert(layout.uid);
    }
    for (const control::StreamName& each : layout.streams) stream_names_[each.uid][layout.until] = each.name;
  }
  for (auto& [uid, node] : nodes_) {
    std::ranges::sort(node.lives, {}, &Life::started);
    std::ranges::stable_sort(node.layouts, {}, &NodeLayout::until);
    for (auto& [kind, series] : node.observations) {
      std::ranges::stable_sort(series.all, {}, &Observation::from);
      for (const Observation& what : series.all)
        series.latest_until.push_back(
            std::max(what.until(), series.latest_until.empty() ? what.until() : series.latest_until.back()));
    }
  }
}

const Account::Node& Account::node(Uid uid) const {
  static const Node kNobody;
  const auto found = nodes_.find(uid);
  return found == nodes_.end() ? kNobody : found->second;
}

const NodeLayout* Account::layout(Uid uid, Duration at) const {
  const std::vector<NodeLayout>& layouts = node(uid).layouts;
  const auto then = std::ranges::upper_bound(layouts, at, {}, &NodeLayout::until);
  return layouts.empty() ? nullptr : then == layouts.end() ? &layouts.back() : &*then;
}

std::string Account::name(Uid uid, Duration at) const {
  const NodeLayout* it = layout(uid, at);
  return it ? it->name : fmt::format("node {:08x}", uid);
}

std::string Account::stream_name(Uid stream, Duration at) const {
  const auto names = stream_names_.find(stream);
  if (names == stream_names_.end()) return fmt::format("stream {:08x}", stream);
  const auto then = names->second.upper_bound(at);
  return then == names->second.end() ? names->second.rbegin()->second : then->second;
}

bool Account::has_told(Uid uid, Duration at) const {
  const Life* life = life_at(uid, at);
  return life && std::ranges::any_of(life->told, [&](Stretch told) { return told.has(at); });
}

const Life* Account::life_at(Uid uid, Duration at) const {
  const std::vector<Life>& lives = node(uid).lives;
  const auto next = std::ranges::upper_bound(lives, at, {}, &Life::started);
  return next == lives.begin() ? nullptr : &next[-1];
}

const Life* Account::life_after(Uid uid, Duration at) const {
  const std::vector<Life>& lives = node(uid).lives;
  const auto next = std::ranges::upper_bound(lives, at, {}, &Life::started);
  return next == lives.end() ? nullptr : &*next;
}

std::vector<Uid> Account::path(Uid from, Uid to, Leg leg, Duration at) const {
  const auto climb = [&](Uid uid) {
    std::vector<Uid> nodes;
    for (const NodeLayout* it = layout(uid, at); it && nodes.size() < kDeepest; it = layout(it->above[leg], at))
      nodes.push_back(it->uid);
    return nodes;
  };
  std::vector<Uid> up = climb(from);
  std::vector<Uid> down = climb(to);
  if (up.size() < 2 || down.size() < 2 || up.back() != down.back()) return {};
  // A device hears its own streams through its switch.
  while (up.size() > 2 && down.size() > 2 && up[up.size() - 2] == down[down.size() - 2]) {
    up.pop_back();
    down.pop_back();
  }
  up.insert(up.end(), down.rbegin() + 1, down.rend());
  return up;
}

control::BreakArchive lacking(control::BreakArchive saved, const control::BreakArchive& present) {
  const std::map<std::uint64_t, Gathered> known = gather(present.all.lives);
  const Duration later = distance(gather(saved.all.lives), known, saved.head.origin - present.head.origin);
  saved.head.origin = present.head.origin + later;
  bool has_news = false;
  std::erase_if(saved.all.lives, [&](control::ObservedLife& part) {
    const auto life = known.find(part.life);
    if (life == known.end()) return !(has_news = true);
    std::erase_if(part.observations, [&](const Observation& what) {
      const auto same = life->second.observations.find(what.number);
      const bool was_dropped = present.head.kept_from && what.until() + later < *present.head.kept_from;
      return was_dropped || (same != life->second.observations.end() && !is_later(what, same->second));
    });
    has_news |= !part.observations.empty();
    return part.observations.empty();
  });
  if (!has_news) saved.all.layouts.clear();
  return saved;
}

}  // namespace corvane::report
