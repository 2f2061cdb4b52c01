#include "report/explain.hpp"

#include <algorithm>

#include "report/locate.hpp"

namespace corvane::report {
namespace {

using Reason = Finding::Reason;

/// A box that has started has its time, its show and its table by then, if nothing else is wrong.
constexpr Duration kStarting = 5s;
/// When a fault ends, the switches take up to this long to pass the stream on again.
constexpr Duration kRecovery = 700ms;
/// And when it begins, they may take this long to notice.
constexpr Duration kOnset = 150ms;
/// A version of the show reaches a sender and its receivers within this of each other.
constexpr Duration kRollOut = 2s;
constexpr Duration kBetweenBulletins = 1100ms;
/// A stream that has been asked for comes within this, and a switch finds it missing within the next.
constexpr Duration kJoin = 20ms;
constexpr Duration kSlowJoin = 300ms;
/// A gap with more turns than this is explained in equal parts.
constexpr std::size_t kMostTurns = 64;

bool is_inferred(const Finding& finding) {
  return finding.reason == Reason::network || finding.reason <= Reason::unheard;
}

class Inquiry {
 public:
  Inquiry(const Account& account, Uid receiver, const Observation& gap)
      : account_(account), receiver_(receiver), gap_(gap), stream_(gap.stream.value_or(control::ObservedStream{})) {
    for (const Leg leg : kLegs) {
      paths_[leg] = account.path(stream_.sender, receiver, leg, gap.from);
      // Of a foreign stream's way, only its receiver's own cable and switch are known.
      const NodeLayout* own = stream_.sender == 0 ? account.layout(receiver, gap.from) : nullptr;
      if (own) paths_[leg] = {0, own->above[leg], receiver};
    }
  }

  std::vector<Explained> run() const { return gap_.repeats == 0 ? of_one_run() : of_crackle(); }

 private:
  Duration lost() const { return gap_.length - gap_.between; }
  static Stretch around(Duration at) { return {at - kDating, at + kDating}; }

  /// The moments at which the explanation may change.
  std::vector<Duration> turns() const {
    std::vector<Duration> times{gap_.from, gap_.until()};
    const auto add = [&](Duration time) {
      if (time > gap_.from && time < gap_.until()) times.push_back(time);
    };
    for (const Leg leg : kLegs) {
      for (const Uid node : gap_.length > kOnset ? paths_[leg] : std::vector<Uid>{}) {
        for (const Kind kind :
             {Kind::silent, Kind::no_carrier, Kind::stalled, Kind::unsent, Kind::sending, Kind::no_time}) {
          account_.for_each(node, kind, stretch_of(gap_), [&](const Observation& it) {
            const bool is_of_stream = kind == Kind::silent ? it.subject == stream_.groups[leg] / Observation::kMaskBits
                                      : kind == Kind::unsent || kind == Kind::sending ? it.subject == stream_.ssrc
                                                                                      : true;
            for (const Duration time : {it.from, it.until()}) add(is_of_stream ? time : gap_.from);
          });
        }
        for (const Life& life : account_.node(node).lives) {
          add(life.started);
          if (node == stream_.sender) add(life.started + kStarting);
        }
      }
    }
    std::ranges::sort(times);
    times.erase(std::unique(times.begin(), times.end()), times.end());
    if (times.size() < 2) return {gap_.from, gap_.until()};
    if (times.size() <= kMostTurns) return times;
    std::vector<Duration> fewer;
    for (std::size_t each = 0; each < kMostTurns; ++each)
      fewer.push_back(times[each * (times.size() - 1) / (kMostTurns - 1)]);
    return fewer;
  }

  static void join(std::vector<Explained>& parts, Explained next) {
    if (parts.empty() || parts.back().finding.culprit() != next.finding.culprit())
      return parts.push_back(std::move(next));
    parts.back().when.until = next.when.until;
  }

  std::vector<Explained> of_one_run() const {
    const std::vector<Duration> times = turns();
    std::vector<Explained> parts;
    for (std::size_t each = 1; each < times.size(); ++each) {
      const Stretch when{times[each - 1], times[each]};
      join(parts, {when, {}, 1, at(when.from + when.length() / 2, gap_.length)});
    }
    // What the switches saw just as a fault began or ended is of the fault itself.
    while (parts.size() > 1 && parts[1].when.from - gap_.from < kOnset && is_inferred(parts[0].finding)) {
      parts.erase(parts.begin());
      parts[0].when.from = gap_.from;
    }
    std::vector<Explained> settled;
    for (Explained& part : parts) {
      const Duration least = is_inferred(part.finding) ? kRecovery : 2 * kDating;
      if (!settled.empty() && part.when.length() < least) part.finding = settled.back().finding;
      join(settled, std::move(part));
    }
    for (Explained& part : settled) part.lost = part.when.length();
    return settled;
  }

  /// Only its first and its last moment are known to have had gaps, and those that its sender knows of.
  std::vector<Explained> of_crackle() const {
    const Duration run = lost() / (gap_.repeats + 1);
    const Duration inset = std::min(run / 2, kDating);
    const Finding first = at(gap_.from + inset, run);
    const Finding last = at(gap_.until() - inset, run);
    std::vector<Explained> parts{{stretch_of(gap_), lost(), gap_.repeats + 1, first}};
    if (first.culprit() != last.culprit()) {
      // The side that some node saw for itself ends where that node says.
      const bool is_first_seen = !is_inferred(first);
      const Observation* seen = shortfall(is_first_seen ? gap_.from + inset : gap_.until() - inset, run);
      const Duration turn = std::clamp(!seen           ? gap_.until() - run
                                       : is_first_seen ? seen->until()
                                                       : seen->from,
                                       gap_.from + run, std::max(gap_.from + run, gap_.until() - run));
      const Duration seen_lost =
          seen ? std::clamp(seen->length - seen->between, run, std::max(run, lost() - run)) : run;
      const std::uint32_t seen_count = seen ? std::min(seen->repeats + 1, gap_.repeats) : 1;
      parts = {{{gap_.from, turn}, lost() - seen_lost, gap_.repeats + 1 - seen_count, first},
               {{turn, gap_.until()}, seen_lost, seen_count, last}};
      if (seen && is_first_seen) {
        std::swap(parts[0].lost, parts[1].lost);
        std::swap(parts[0].count, parts[1].count);
      }
    } else if (is_inferred(first) && gap_.kind == Kind::lost) {
      account_.for_each(stream_.sender, Kind::unsent, stretch_of(gap_), [&](const Observation& it) {
        if (it.subject != stream_.ssrc || it.from < gap_.from || it.until() > gap_.until()) return;
        parts.push_back({stretch_of(it), it.length - it.between, it.repeats + 1, {Reason::unsent, stream_.sender}});
        parts[0].lost = std::max(run, parts[0].lost - parts.back().lost);
        parts[0].count -= std::min(parts[0].count - 1, parts.back().count);
      });
    }
    return parts;
  }

  /// What the sender itself says that it missed. `run` is for how long the receiver lacked everything.
  const Observation* shortfall(Duration time, Duration run) const {
    for (const Kind kind : {Kind::unsent, Kind::sent_late}) {
      const Observation* found = account_.find(stream_.sender, kind, around(time), [&](const Observation& it) {
        const bool is_enough = it.repeats == 0 || 2 * (it.length - it.between) >= run;
        return it.subject == stream_.ssrc && is_enough && (kind == Kind::unsent || gap_.kind == Kind::late);
      });
      if (found) return found;
    }
    return nullptr;
  }

  Finding at(Duration time, Duration run) const {
    switch (gap_.kind) {
      case Kind::overrun:
        return {account_.find(receiver_, Kind::stalled, stall_around(time)) ? Reason::stalled : Reason::overrun,
                receiver_};
      case Kind::unlocked_mute:
        return {Reason::unlocked_mute};
      case Kind::realigned:
      case Kind::early:
        return {Reason::times_differ};
      case Kind::no_table:
        return without_table();
      default:
        break;
    }
    if (const std::optional<Finding> senders = at_sender(time, run)) return *senders;
    if (gap_.kind == Kind::wrong_stream && was_changed()) return {Reason::show_change};
    return on_the_way(time, gap_.kind == Kind::wrong_stream ? std::max(run, kSlowJoin) : run);
  }

  Stretch stall_around(Duration time) const { return {time - kOnset, time + gap_.lag + kOnset}; }

  Finding without_table() const {
    const Life* life = account_.life_at(receiver_, gap_.from + kOnset);
    const bool is_at_start = life && gap_.from < life->started + kStarting;
    return is_at_start && life != account_.node(receiver_).lives.data() ? start_of(account_, receiver_, *life)
                                                                        : Finding{Reason::no_table, receiver_};
  }

  /// Whether an apply reached either end as the gap began. A box that starts takes a version too.
  bool was_changed() const {
    return std::ranges::any_of(std::array{stream_.sender, receiver_}, [&](Uid node) {
      return account_.find(node, Kind::new_version, {gap_.from - kRollOut, gap_.from + kOnset},
                           [&](const Observation& it) {
                             const Life* life = account_.life_at(node, it.from);
                             return life && (it.from > life->started + kStarting ||
                                             account_.find(node, Kind::new_version, {life->started, it.from}) != &it);
                           });
    });
  }

  /// Empty unless the sender has told of that moment, and was at fault.
  std::optional<Finding> at_sender(Duration time, Duration run) const {
    const Uid sender = stream_.sender;
    if (const Observation* missed = shortfall(time, run))
      return Finding{missed->kind == Kind::unsent ? Reason::unsent : Reason::sent_late, sender};
    if (!account_.has_told(sender, time)) return std::nullopt;
    const auto is_of_stream = [&](const Observation& it) { return it.subject == stream_.ssrc; };
    const Life& life = *account_.life_at(sender, time);
    const Observation* sending = account_.find(sender, Kind::sending, {time + kDating, time + kDating}, is_of_stream);
    if (sending && sending->from + kDating < time) return std::nullopt;
    if (account_.find(sender, Kind::no_time, {time - 2 * kDating, time + kDating}))
      return time < life.started + kStarting ? start_of(account_, sender, life) : Finding{Reason::no_time, sender};
    if (was_changed()) return Finding{Reason::show_change};
    // The two ends have different versions of the show, and a box that has just started is the one with the old.
    const auto has_just_started = [&](Uid node) {
      const Life* its = account_.life_at(node, gap_.from + kOnset);
      return its && gap_.from < its->started + kStarting;
    };
    if (has_just_started(sender) == has_just_started(receiver_)) return Finding{Reason::wrong_stream};
    return Finding{Reason::not_in_its_show, has_just_started(sender) ? sender : receiver_};
  }

  /// For a sender that has not told of that moment, and whose stream no switch is known to have had.
  Finding of_silent_sender(Duration time) const {
    const Uid sender = stream_.sender;
    const Life* life = account_.life_at(sender, time);
    const Life* next = account_.life_after(sender, time);
    if (sender == 0 || (life && time + kDating < life->heard)) return {Reason::lost};
    if (!next) return {Reason::unheard, sender};
    // If no link shows it, it must have fallen silent with its stream, and that must have stayed so until it started.
    const bool fell_silent = life ? abs(gap_.from - life->heard) < kBetweenBulletins : time > 0ns;
    const bool stayed_silent = gap_.until() + kDating > next->started || gap_.state != Observation::State::ended;
    const bool is_likely = fell_silent && stayed_silent && std::ranges::all_of(kLegs, [&](Leg leg) {
                             const Uid first = paths_[leg].size() > 1 ? paths_[leg][1] : 0;
                             return account_.node(first).lives.empty() ||
                                    (life && account_.has_told(first, time) && account_.has_told(first, next->started));
                           });
    // It may have started in between, and lost its power again before it was heard.
    const Duration began = std::max(gap_.from, life ? life->heard : gap_.from) + kDating;
    const bool has_been_off = (stayed_silent || time < began + kRollOut) && began < time &&
                              was_off(account_, sender, began, *next).value_or(false);
    return has_been_off || was_off(account_, sender, time, *next).value_or(is_likely)
               ? start_of(account_, sender, *next)
               : Finding{Reason::unheard, sender};
  }

  bool at_either_end(Kind kind, Stretch when) const {
    return account_.find(stream_.sender, kind, when) || account_.find(receiver_, kind, when);
  }

  Finding on_the_way(Duration time, Duration run) const {
    Finding found{Reason::network};
    bool is_observed = true;
    bool may_be_sender = false;
    for (const Leg leg : kLegs) {
      found.places[leg].fault = Place::Fault::unused;
      if (stream_.groups[leg] == 0) continue;
      const Located located = locate(account_, {paths_[leg], leg, gap_.lacks_witnesses ? 0 : stream_.groups[leg], time,
                                                gap_.lag, run, gap_.kind == Kind::late});
      found.places[leg] = located.place;
      is_observed &= located.is_observed;
      may_be_sender |= located.is_at_sender || !located.place.is_named();
    }
    if (may_be_sender && !account_.has_told(stream_.sender, time)) return of_silent_sender(time);
    if (!is_observed) {
      if (gap_.kind == Kind::wrong_stream) return {Reason::wrong_stream};
      const Life* life = account_.life_at(receiver_, time);
      if (account_.find(receiver_, Kind::stalled, stall_around(time), [&](const Observation& it) {
            return it.repeats == 0 && 2 * it.length >= run && is_harmful(it, gap_.lag);
          }))
        return {Reason::stalled, receiver_};
      // Two ends that were on different times have met since.
      if (gap_.kind == Kind::late)
        return {stream_.sender != receiver_ &&
                        at_either_end(Kind::renumbered, {gap_.from - kRollOut, gap_.until() + kOnset})
                    ? Reason::times_differ
                    : Reason::late};
      if (gap_.is_from_start && time < gap_.from + std::max(kSlowJoin, run)) {
        const bool is_starting = life && time < life->started + kStarting &&
                                 account_.find(receiver_, Kind::resumed, {gap_.from - kOnset, gap_.from + kOnset});
        return run > kJoin   ? Finding{Reason::lost}
               : is_starting ? start_of(account_, receiver_, *life)
                             : Finding{Reason::patch};
      }
      // A few packets can go as a stream or a clock changes, and no cable is to be blamed for those.
      if (run <= kJoin && at_either_end(Kind::new_version, {time - kSlowJoin, time + kDating}))
        return {Reason::show_change};
      if (run <= kJoin && (at_either_end(Kind::renumbered, {time - kRollOut, time + kOnset}) ||
                           at_either_end(Kind::unlocked, around(time))))
        return {Reason::lost};
    }
    if (!found.places.red.is_named() && !found.places.blue.is_named()) found.reason = Reason::lost;
    return found;
  }

  const Account& account_;
  Uid receiver_;
  const Observation& gap_;
  control::ObservedStream stream_;
  PerLeg<std::vector<Uid>> paths_;
};

}  // namespace

std::vector<Explained> explain(const Account& account, Uid receiver, const Observation& gap) {
  return Inquiry(account, receiver, gap).run();
}

Finding start_of(const Account& account, Uid node, const Life& life) {
  if (!life.is_by_show || power_lost(account, node, life)) return {Reason::restart, node, life.id};
  // A spare takes the place of a box that has died, as a rule.
  const Life* former = account.life_at(node, life.started - 1ns);
  if (!former) return {Reason::new_box, node, life.id};
  const Duration silent_at = std::min(former->heard + kBetweenBulletins / 2, life.started - 2 * kDating);
  if (was_off(account, node, silent_at, life).value_or(false)) return {Reason::restart, node, life.id};
  return life.started - former->heard < kBetweenBulletins ? Finding{Reason::new_box, node, life.id}
                                                          : Finding{Reason::unheard, node};
}

}  // namespace corvane::report
