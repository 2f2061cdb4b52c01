#include "report/report.hpp"

#include <algorithm>
#include <bit>

#include "control/status_report.hpp"
#include "report/explain.hpp"
#include "report/locate.hpp"

namespace corvane::report {
namespace {

using Reason = Finding::Reason;
using State = Observation::State;

/// A node that has not been heard for this long has missed five bulletins.
constexpr Duration kUnheard = 6 * control::kStatusReportInterval;

/// Of the faults that one event causes together, as a power cut does.
enum class Family : std::uint8_t { none, power, network, clock, table, mute, delay };

struct Rule {
  Family family = Family::none;
  Duration together{};  ///< two of one family that begin within this are one event
  Duration pause = 2s;  ///< one culprit's breaks that are no further apart are one fault
};

Rule rule_for(const Finding& finding) {
  const auto has_restarted = [](const Place& it) { return it.fault == Place::Fault::restarted; };
  switch (finding.reason) {
    case Reason::restart:
      return {Family::power, 600ms};
    case Reason::network:
      if (has_restarted(finding.places.red) && has_restarted(finding.places.blue)) return {Family::power, 600ms, 2s};
      return {Family::network, 100ms, 10s};
    case Reason::lost:
    case Reason::late:
      return {Family::none, {}, 10s};
    case Reason::no_time:
    case Reason::unlocked_mute:
    case Reason::times_differ:
      return {Family::clock, 2s};
    case Reason::no_table:
      return {Family::table, 2s};
    case Reason::mute:
      return {Family::mute, 300ms, Duration::min()};
    case Reason::delay:
      return {Family::delay, 300ms, Duration::min()};
    default:
      return {};
  }
}

class Collector {
 public:
  Collector(const Account& account, const control::BreakSnapshot& log, Duration now,
            std::span<const StoredRoute> routes)
      : account_(account), log_(log), now_(now), routes_(routes) {}

  std::vector<Break> breaks;
  std::vector<Untold> untold;

  void add(Uid uid, const Account::Node& node, Duration kept_from) {
    for (const auto& [kind, series] : node.observations) {
      if (kind == Kind::muted) add_mutes(uid, series.all);
      for (const Observation& what : series.all) {
        if (what.is_gap()) add_gap(uid, what);
        if (kind == Kind::delayed) add_outputs(uid, what.subject, what.mask, stretch_of(what), {Reason::delay}, false);
      }
    }
    const NodeLayout* present = node.layouts.empty() ? nullptr : &node.layouts.back();
    const bool is_in_show = present && present->until >= now_;
    add_restarts(uid, node);
    if (is_in_show && log_.listened > kUnheard) add_absence(uid, node);
    const auto is_its = [&](const StoredRoute& it) { return it.receiver == uid; };
    // What a rack played is forgotten when it leaves the show.
    const bool has_left = present && !is_in_show && present->role == NodeLayout::Role::device && !node.lives.empty();
    if (has_left || node.observations.contains(Kind::resumed) || std::ranges::any_of(routes_, is_its))
      add_untold(uid, node, kept_from, is_in_show);
  }

 private:
  /// Whether it still goes on, and was not merely going on when its life ended.
  bool goes_on(Uid node, const Observation& what) const {
    const Life* life = account_.life_at(node, what.until());
    return what.state == State::ongoing && life && !account_.life_after(node, life->started) &&
           now_ - life->heard < kUnheard;
  }

  void add_gap(Uid receiver, const Observation& gap) {
    for (Explained& part : explain(account_, receiver, gap)) {
      const bool is_ongoing = part.when.until == gap.until() && goes_on(receiver, gap);
      breaks.push_back({receiver,
                        gap.subject,
                        static_cast<std::uint16_t>(gap.mask),
                        gap.stream,
                        {part.when.from + gap.lag, part.when.until + gap.lag},
                        gap.lag,
                        part.lost,
                        part.count,
                        std::move(part.finding),
                        is_ongoing});
    }
  }

  void add_outputs(Uid receiver, std::uint32_t block, std::uint64_t mask, Stretch when, const Finding& finding,
                   bool is_ongoing) {
    for (std::uint32_t bit = 0; mask != 0;) {
      const auto skipped = static_cast<std::uint32_t>(std::countr_zero(mask));
      const auto channels = static_cast<std::uint32_t>(std::countr_one(mask >>= skipped));
      const auto output = static_cast<std::uint32_t>(block * Observation::kMaskBits + bit + skipped);
      breaks.push_back({receiver, output, channels, {}, when, {}, when.length(), 1, finding, is_ongoing});
      bit += skipped + channels;
      mask = channels == Observation::kMaskBits ? 0 : mask >> channels;
    }
  }

  /// A receiver tells its whole set of mutes at each change, and again in each life.
  void add_mutes(Uid receiver, const std::vector<Observation>& sets) {
    struct Muting {
      std::uint64_t mask = 0;
      Stretch when;
      bool is_ongoing = false;
    };
    std::map<std::uint32_t, std::vector<Muting>> by_block;
    for (const Observation& set : sets) {
      std::vector<Muting>& mutings = by_block[set.subject];
      std::uint64_t fresh = set.mask;
      for (std::size_t each = 0, count = mutings.size(); each < count; ++each) {
        const std::uint64_t kept = mutings[each].mask & set.mask;
        if (kept == 0 || (mutings[each].when.until + kDating < set.from && !mutings[each].is_ongoing)) continue;
        fresh &= ~kept;
        mutings[each].mask &= ~kept;
        mutings.push_back({kept, {mutings[each].when.from, set.until()}, set.state == State::ongoing});
      }
      mutings.push_back({fresh, stretch_of(set), set.state == State::ongoing});
      std::erase_if(mutings, [&](Muting& it) {
        if (it.when.until >= set.until() && it.mask != 0) return false;
        add_outputs(receiver, set.subject, it.mask, it.when, {Reason::mute}, false);
        return true;
      });
    }
    for (const auto& [block, mutings] : by_block) {
      for (const Muting& it : mutings) {
        const Observation last{.state = it.is_ongoing ? State::ongoing : State::ended, .from = it.when.until};
        add_outputs(receiver, block, it.mask, it.when, {Reason::mute}, goes_on(receiver, last));
      }
    }
  }

  /// A rack is silent from the end of one life until its routes begin in a later one.
  void add_restarts(Uid uid, const Account::Node& node) {
    const Life* first_restart = nullptr;
    for (std::size_t each = 1; each < node.lives.size(); ++each) {
      const Life& life = node.lives[each];
      if (!first_restart) first_restart = &life;
      const Life& before = first_restart[-1];
      const Stretch running{life.started, each + 1 < node.lives.size() ? node.lives[each + 1].started : now_};
      const std::optional<Duration> off = power_lost(account_, uid, *first_restart);
      const Duration from = std::min(off.value_or(before.heard), first_restart->started);
      const std::size_t count = breaks.size();
      account_.for_each(uid, Kind::resumed, running, [&](const Observation& it) {
        const Stretch when{from, it.from + it.lag};
        breaks.push_back({uid,
                          it.subject,
                          static_cast<std::uint16_t>(it.mask),
                          it.stream,
                          when,
                          {},
                          when.length(),
                          1,
                          start_of(account_, uid, *first_restart),
                          false,
                          !off});
      });
      if (breaks.size() > count || life.heard > life.started + kUnheard + kUnheard) first_restart = nullptr;
    }
    const Life* last = node.lives.empty() ? nullptr : &node.lives.back();
    if (last && first_restart &&
        account_.find(uid, Kind::no_time, {last->heard - kUnheard, now_},
                      [](const Observation& it) { return it.state == State::ongoing; }))
      add_stored(uid, first_restart[-1].heard, start_of(account_, uid, *first_restart));
  }

  /// For a rack that is not heard now.
  void add_absence(Uid uid, const Account::Node& node) {
    if (node.lives.empty() || now_ - node.lives.back().heard < kUnheard) return;
    const Duration heard = node.lives.back().heard;
    Finding finding{Reason::network};
    for (const Leg leg : kLegs) {
      const std::vector<Uid> path = account_.path(log_.controller, uid, leg, heard);
      finding.places[leg] = locate(account_, {path, leg, 0, heard + 2 * control::kStatusReportInterval}).place;
    }
    const auto is_elsewhere = [&](const Place& it) { return it.is_named() && it.node != uid; };
    if (!is_elsewhere(finding.places.red) || !is_elsewhere(finding.places.blue)) finding = {Reason::unheard, uid};
    add_stored(uid, heard, finding);
  }

  void add_stored(Uid uid, Duration from, const Finding& finding) {
    for (const StoredRoute& it : routes_) {
      if (it.receiver == uid)
        breaks.push_back(
            {uid, it.output, it.channels, it.stream, {from, now_}, {}, now_ - from, 1, finding, true, true});
    }
  }

  void add_untold(Uid uid, const Account::Node& node, Duration kept_from, bool is_in_show) {
    if (node.lives.empty()) untold.push_back({uid, {kept_from, now_}, true});
    for (const Life& life : node.lives) {
      const bool is_last = &life == &node.lives.back();
      // Its earlier lives are not known, unless the log is as old as this one.
      Duration from = &life == node.lives.data() ? std::min(kept_from, life.started) : life.started;
      if (life.started - from < kUnheard + kUnheard) from = life.started;
      for (const Stretch told : life.told) {
        if (told.from > from + kDating) untold.push_back({uid, {from, told.from}});
        from = told.until;
      }
      const Duration next =
          is_last ? is_in_show || node.layouts.empty() ? now_ : node.layouts.back().until : (&life)[1].started;
      const std::optional<Duration> off = is_last ? std::nullopt : power_lost(account_, uid, (&life)[1]);
      const Duration until = off.value_or(next);
      if (until - from > kUnheard) untold.push_back({uid, {from, until}, is_last && is_in_show});
    }
  }

  const Account& account_;
  const control::BreakSnapshot& log_;
  Duration now_;
  std::span<const StoredRoute> routes_;
};

/// When the fault itself began, which an output with a long delay shows later.
Duration onset_of(const Break& it) { return it.when.from - it.lag; }

/// The same for a whole entry. A rack that could not tell may have been last heard well before.
Duration onset_of(const Entry& entry) {
  const auto told = std::ranges::find(entry.breaks, false, &Break::is_estimate);
  return onset_of(told == entry.breaks.end() ? entry.breaks.front() : *told);
}

std::vector<Entry> by_culprit(std::vector<Break> breaks) {
  std::ranges::stable_sort(breaks, {}, [](const Break& it) { return onset_of(it); });
  std::vector<Entry> entries;
  std::map<decltype(Finding{}.culprit()), std::pair<std::size_t, Duration>> latest;
  for (Break& it : breaks) {
    const Duration pause = rule_for(it.finding).pause;
    auto [place, is_new] = latest.try_emplace(it.finding.culprit());
    auto& [index, until] = place->second;
    if (is_new || pause < 0ns || onset_of(it) > until + pause) {
      index = entries.size();
      entries.emplace_back();
      until = onset_of(it);
    }
    until = std::max(until, it.when.until - it.lag);
    entries[index].breaks.push_back(std::move(it));
  }
  return entries;
}

std::vector<Entry> by_event(std::vector<Entry> faults) {
  std::ranges::stable_sort(faults, {}, [](const Entry& it) { return onset_of(it); });
  std::vector<Entry> entries;
  std::map<Family, std::pair<std::size_t, Duration>> latest;
  for (Entry& fault : faults) {
    const Rule rule = rule_for(fault.breaks.front().finding);
    const auto earlier = latest.find(rule.family);
    if (rule.family == Family::none || earlier == latest.end() ||
        onset_of(fault) - earlier->second.second > rule.together) {
      latest[rule.family] = {entries.size(), onset_of(fault)};
      entries.push_back(std::move(fault));
    } else {
      std::ranges::move(fault.breaks, std::back_inserter(entries[earlier->second.first].breaks));
    }
  }
  return entries;
}

}  // namespace

std::vector<StoredRoute> stored_routes(const std::vector<control::ListedDevice>& devices) {
  std::vector<StoredRoute> routes;
  for (const control::ListedDevice& device : devices) {
    for (const control::ListedRoute& listed : device.routes) {
      const media::Stream& stream = listed.route.selected();
      const bool is_foreign = media::is_foreign(stream.id);
      routes.push_back({device.uid,
                        listed.route.output,
                        listed.route.channels,
                        {is_foreign ? stream.id : stream.uid, is_foreign ? 0 : stream.sender}});
    }
  }
  return routes;
}

Report make_report(const Account& account, const control::BreakSnapshot& log, std::span<const StoredRoute> routes,
                   Stretch range) {
  const control::BreakLogHead& head = log.head;
  const Duration now = log.now.value_or(account.latest());
  Report report{now, now, {}, {}};
  for (const auto& [uid, node] : account.nodes()) {
    if (uid != 0 && !node.lives.empty()) report.kept_from = std::min(report.kept_from, node.lives.front().started);
  }
  report.kept_from = std::max(report.kept_from, head.kept_from.value_or(report.kept_from));

  Collector collector(account, log, now, routes);
  for (const auto& [uid, node] : account.nodes()) collector.add(uid, node, report.kept_from);
  std::erase_if(collector.breaks, [&](const Break& it) { return head.kept_from && it.when.until < *head.kept_from; });
  for (Break& it : collector.breaks) {
    // What would have explained its beginning is gone.
    if (head.kept_from && onset_of(it) < *head.kept_from && it.finding.reason == Reason::network) it.finding = {};
  }

  const auto is_outside = [&](Stretch when) { return when.until < range.from || when.from > range.until; };
  report.entries = by_event(by_culprit(std::move(collector.breaks)));
  for (Entry& entry : report.entries) {
    std::ranges::stable_sort(entry.breaks, {}, [](const Break& it) { return it.when.from; });
    entry.when = entry.breaks.front().when;
    for (const Break& it : entry.breaks) entry.when.until = std::max(entry.when.until, it.when.until);
    entry.is_ongoing = std::ranges::any_of(entry.breaks, &Break::is_ongoing);
  }
  std::erase_if(report.entries, [&](const Entry& it) {
    return is_outside({it.when.from, it.is_ongoing ? now : it.when.until});
  });
  std::ranges::stable_sort(report.entries, {}, [](const Entry& it) { return it.when.from; });
  for (Entry& entry : report.entries) describe(account, entry);
  report.untold = std::move(collector.untold);
  std::erase_if(report.untold,
                [&](const Untold& it) { return is_outside(it.when) || it.when.until < report.kept_from; });
  return report;
}

}  // namespace corvane::report
