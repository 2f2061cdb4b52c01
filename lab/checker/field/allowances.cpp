#include "checker/field/allowances.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "scenario/load.hpp"

namespace corvane::checker::field {
namespace {

using Kind = show::MachineFault::Kind;

/// From show time until all that a node sends and plays is owed.
constexpr Duration kReturn = kStartUp + kTableWait + kRelearning;

/// A life that ends with neither a clean stop nor a recorded power cut excuses nothing until the next begins.
Spans off_or_starting(const Account& account, const std::vector<TrueTime>& power_cuts) {
  Spans times;
  TrueTime off{-kForever};
  for (auto life = account.lives.begin(); life != account.lives.end(); ++life) {
    const TrueTime had_time = std::min(life->had_time.value_or(TrueTime::never()), life->booted + kLockLimit);
    times += between(std::min(off, life->booted), had_time + kReturn);
    const TrueTime next = life + 1 == account.lives.end() ? TrueTime::never() : (life + 1)->booted;
    off = life->stopped ? *life->stopped - account.header.latency : next;
    for (const TrueTime cut : power_cuts) {
      if (cut > life->booted && cut < next) off = std::min(off, cut - kOutsideDating);
    }
  }
  return account.lives.empty() ? times : times + between(off, TrueTime::never());
}

/// A machine's switches leave no evidence, and start with its nodes. If those have left none, it may be back at once.
TrueTime next_start(const FaultRecord& record, std::span<const Account> accounts, show::MachineId machine,
                    TrueTime after) {
  std::optional<TrueTime> start;
  for (const Account& account : accounts) {
    const auto home = record.homes.find(account.name());
    if (home == record.homes.end() || home->second != machine) continue;
    for (const Life& life : account.lives) {
      const TrueTime back = life.booted > after ? life.booted + kReturn : TrueTime::never();
      start = std::min(start.value_or(back), back);
    }
  }
  return start.value_or(after);
}

/// The machines on the way, with both ends. With no hubs the way is direct.
std::vector<show::MachineId> way_between(show::MachineId from, show::MachineId to,
                                         const std::map<show::MachineId, show::MachineId>& hubs) {
  const auto to_root = [&](show::MachineId machine) {
    std::vector<show::MachineId> way{machine};
    while (hubs.contains(way.back()) && way.size() <= hubs.size()) way.push_back(hubs.at(way.back()));
    return way;
  };
  std::vector<show::MachineId> up = to_root(from);
  const std::vector<show::MachineId> down = to_root(to);
  const auto turn = std::find_first_of(up.begin(), up.end(), down.begin(), down.end());
  if (turn == up.end()) return {from, to};
  const auto rest = std::find(down.rbegin(), down.rend(), *turn);
  up.erase(turn, up.end());
  up.insert(up.end(), rest, down.rend());
  return up;
}

}  // namespace

Result<Allowances> Allowances::load(const FaultRecord& record, std::span<const Account> accounts, TrueTime began) {
  const std::chrono::system_clock::time_point since{Duration{began.ns} - kUtcOffset};
  const auto faults = show::load_faults_of_a_real_show(record.file, record.machines, since);
  if (!faults) return tl::unexpected(faults.error());
  const auto span_of = [&](const show::MachineFault& fault) {
    const TrueTime end = fault.length ? began + fault.at + *fault.length + kOutsideDating : TrueTime::never();
    return between(began + fault.at - kOutsideDating, end);
  };
  Allowances made;
  made.hubs_ = record.hubs;
  for (const show::MachineFault& fault : *faults) {
    if (fault.kind == Kind::partition) made.partitions_.push_back({span_of(fault), fault.machines});
    for (const show::MachineId machine : fault.machines) {
      if (fault.kind == Kind::pause) made.stopped_[machine] += span_of(fault);
      if (fault.kind != Kind::power_off) continue;
      made.stopped_[machine] +=
          between(began + fault.at - kOutsideDating, next_start(record, accounts, machine, began + fault.at));
    }
  }
  for (const Account& account : accounts) {
    const auto home = record.homes.find(account.name());
    if (home == record.homes.end())
      return fail("the deployment has no node {}; name the folder that this show ran from", account.name());
    Node& node = made.nodes_[&account];
    node.home = home->second;
    std::vector<TrueTime> power_cuts;
    for (const show::MachineFault& fault : *faults) {
      const bool is_hit = std::ranges::count(fault.machines, home->second) > 0;
      if (fault.kind == Kind::pause && is_hit) node.absent += span_of(fault);
      if (fault.kind == Kind::power_off && is_hit) power_cuts.push_back(began + fault.at);
    }
    node.absent += off_or_starting(account, power_cuts);
    for (const auto& [stream, packets] : account.captured) made.senders_[stream] = &account;
  }
  return made;
}

Spans Allowances::severed(show::MachineId from, show::MachineId to, Leg leg) const {
  const std::vector<show::MachineId> way = way_between(from, to, hubs_[leg]);
  Spans times;
  for (const Partition& partition : partitions_) {
    const auto is_beyond = [&](show::MachineId machine) { return std::ranges::count(partition.beyond, machine) > 0; };
    if (std::ranges::any_of(way, is_beyond) && !std::ranges::all_of(way, is_beyond)) times += partition.time;
  }
  for (std::size_t n = 1; n + 1 < way.size(); ++n) {
    if (const auto hub = stopped_.find(way[n]); hub != stopped_.end()) times += hub->second;
  }
  return times;
}

Spans Allowances::excused(const Account& receiver, const RouteAccount& route) const {
  if (route.running.empty()) return {};
  const Node& near = nodes_.at(&receiver);
  Spans times = near.absent;
  if (const auto sender = senders_.find(route.stream); sender != senders_.end()) {
    const Node& far = nodes_.at(sender->second);
    times += far.absent;
    times += severed(far.home, near.home, Leg::red) & severed(far.home, near.home, Leg::blue);
  }
  const auto day_time_of = [&](media::PacketNumber packet) { return route.time_of(packet) - route.ahead_of_calendar; };
  const auto packet_at = [&](TrueTime at) {
    return route.cadence.first_from(media::sample_at(ShowTime{at.ns} + route.ahead_of_calendar - route.renumbering));
  };
  const Span all = hull(route.running);
  times &= between(day_time_of(all.lower()) - 1s, day_time_of(all.upper()) + 1s);
  return mapped(times, [&](Span span) { return Span{packet_at(start_of(span)), packet_at(end_of(span))}; });
}

}  // namespace corvane::checker::field
