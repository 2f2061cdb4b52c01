// The part of a Term that changes the show: by a request to apply a file, or by catching up with the nodes' copy.
#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "control/term.hpp"
#include "media/description.hpp"

namespace corvane::control {
namespace {

constexpr Duration kApplyPoll = 5ms;
/// For every device of a large plant to get its settings, with a few repeats.
constexpr Duration kLatencyLead = 600ms;
/// The controller has the time only from devices' reports.
constexpr Duration kTimeDoubt = 200ms;
constexpr Duration kLongestRetry = 60s;
constexpr std::size_t kMostReceiversTold = 10;
constexpr std::size_t kMostRecentApplies = 256;
constexpr std::size_t kMostAncestors = 64;
constexpr std::size_t kMostLossesTold = 1000;
constexpr std::size_t kMostRefused = 1000;

tl::unexpected<Rejection> unavailable(std::string reason) {
  return tl::unexpected(Rejection{Refusal::none, std::move(reason)});
}

/// Another moment might grant it, so the refusal is remembered.
tl::unexpected<Rejection> refused(Refusal refusal, std::string reason, std::vector<Loss> losses = {}) {
  return tl::unexpected(Rejection{refusal, std::move(reason), false, std::move(losses)});
}

Result<> check_heard(const std::string& box, const std::vector<Stranger>& heard) {
  if (box.empty() || std::ranges::count(heard, box, &Stranger::name) > 0) return {};
  return fail(
      "no free box \"{:.64}\" can be heard; {}", box,
      heard.empty() ? "none is waiting" : heard.front().name + (heard.size() == 1 ? " can" : " and others can"));
}

template <class T>
void append(std::vector<T>& list, T item, std::size_t most) {
  if (list.size() >= most) list.erase(list.begin());
  list.push_back(std::move(item));
}

bool changes_a_route(const Operation& operation) {
  const auto* steps = std::get_if<Steps>(&operation.deed);
  return steps && std::ranges::any_of(steps->list, [](const Step& step) { return step.feed.outputs != kAllOutputs; });
}

/// The parts in `show` that add or drop routes, oldest first, each with the position of its receiver.
std::vector<std::pair<std::size_t, const AppliedPart*>> route_changes_in(const StoredShow& show, const Plant& plant) {
  std::unordered_map<Uid, std::size_t> positions;
  for (std::size_t device = 0; device < plant.devices.size(); ++device) positions[plant.devices[device].uid] = device;
  std::vector<std::pair<std::size_t, const AppliedPart*>> found;
  for (const auto* parts : {&show.earlier_parts, &show.parts}) {
    for (const AppliedPart& part : *parts) {
      // An earlier build left the ticket empty.
      if (part.operation.ticket.show == 0 || !positions.contains(part.receiver)) continue;
      if (changes_a_route(part.operation)) found.emplace_back(positions.at(part.receiver), &part);
    }
  }
  return found;
}

/// See StoredShow::spares.
bool gives_way(const StoredShow& show, const ShowId& other) {
  return !show.spares.empty() && other.version > show.builds_on.front().version && show.lacks(other);
}

/// Whether `other` began from another file than `show`, which has had no apply.
bool began_otherwise(const StoredShow& other, const StoredShow& show) {
  const std::uint64_t digest = show.id().digest;
  return show.recent.empty() && other.id().digest != digest &&
         std::ranges::count(other.ancestors, digest, &ShowId::digest) == 0;
}

bool has_node(const CompiledShow& show, Uid uid) {
  return std::ranges::any_of(show.members, [&](const Member& member) { return member.uid == uid && !member.removed; });
}

/// The part of an apply that waits for a removed receiver. It comes after that of any other receiver of that name.
std::optional<std::uint32_t> part_named(const Reply& reply, const std::string& name) {
  const auto last = std::ranges::find(reply.receivers.rbegin(), reply.receivers.rend(), name, &Progress::receiver);
  if (last == reply.receivers.rend() || last->outcome != Outcome::pending) return std::nullopt;
  return static_cast<std::uint32_t>(reply.receivers.rend() - last - 1);
}

/// Whether some name of `current` means another stream or device in `next`.
bool gives_a_name_away(const Plant& current, const Plant& next) {
  std::map<std::string_view, Uid> streams;
  std::map<std::string_view, Uid> devices;
  bool given = false;
  for (const Plant* plant : {&current, &next}) {
    for (const Plant::Stream& it : plant->streams) {
      const Uid uid = it.source.stream.uid;
      given |= !it.removed && streams.try_emplace(it.source.name, uid).first->second != uid;
    }
    for (const Plant::Device& it : plant->devices)
      given |= !it.removed && devices.try_emplace(it.name, it.uid).first->second != it.uid;
  }
  return given;
}

bool names_a_new_receiver(const Plant& current, const Plant& next) {
  std::set<std::string_view> known;
  for (const Plant::Device& it : current.devices) {
    if (!it.removed && it.outputs > 0) known.insert(it.name);
  }
  return std::ranges::any_of(
      next.devices, [&](const Plant::Device& it) { return !it.removed && it.outputs > 0 && !known.contains(it.name); });
}

/// See StoredShow::refused. The devices remember those that the store has lost.
std::vector<RequestKey> refused_names(const std::vector<Station>& stations, const std::vector<RequestKey>& earlier) {
  std::vector<RequestKey> all;
  std::set<RequestKey> seen;
  const auto add = [&](const std::vector<RequestKey>& entries) {
    for (const RequestKey entry : entries) {
      if (all.size() < kMostRefused && seen.insert(entry).second) all.push_back(entry);
    }
  };
  for (const Station& station : stations) add(station.ledger.refusals(Refusal::unknown_name));
  add(earlier);
  return all;
}

/// A patch of a foreign stream is refused for the same clash, and an export that had one would not load.
Result<> check_foreign_streams(const Plant& current, const Plant& next, const std::vector<Station>& stations) {
  const auto clashes = [](const Source& foreign, const Plant::Stream& own) {
    return !own.removed &&
           (own.source.name == foreign.name || media::shares_a_group(foreign.stream, own.source.stream));
  };
  for (const Station& station : stations) {
    const Plant::Device& device = station.ledger.device();
    const auto later = std::ranges::find(next.devices, device.uid, &Plant::Device::uid);
    if (later == next.devices.end() || later->removed) continue;
    std::vector<Source> sources = station.ledger.table().sources;
    for (const Operation& operation : station.ledger.queued())
      sources.insert(sources.end(), operation.foreign.begin(), operation.foreign.end());
    for (const Source& source : sources) {
      // The last file's own foreign routes go with that file.
      if (!media::is_foreign(source.stream.id) || std::ranges::count(device.feeds, source.stream.id, &Feed::stream) > 0)
        continue;
      const auto is_rival = [&](const Plant::Stream& own) { return clashes(source, own); };
      const auto rival = std::ranges::find_if(next.streams, is_rival);
      if (rival == next.streams.end() || std::ranges::any_of(current.streams, is_rival)) continue;
      return fail(
          "the stream \"{}\" has the name or a group of the foreign stream \"{}\" on {}; change it, or first remove "
          "that stream's routes, in scenes too",
          rival->source.name, source.name, device.name);
    }
  }
  return {};
}

/// A rehearsal's stand-ins know what a stream carries by its SSRC, from the first file that has the stream.
Result<> check_rehearsed_content(const CompiledShow& current, const CompiledShow& next) {
  std::map<Uid, Input> before;
  for (const Plant::Device& device : current.plant.devices) {
    if (device.removed) continue;
    for (Input& input : current.settings_of(device.node).inputs) before[input.source.stream.uid] = std::move(input);
  }
  for (const Plant::Device& device : next.plant.devices) {
    for (const Input& input : next.settings_of(device.node).inputs) {
      const auto old = before.find(input.source.stream.uid);
      if (old == before.end() || old->second.source.stream != input.source.stream) continue;
      if (old->second.wav == input.wav || (!input.wav_name.empty() && old->second.wav_name == input.wav_name)) continue;
      return fail("in a rehearsal \"{}\" keeps the `wav` that it was started with; start it again from this file",
                  input.source.name);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<Loss>> Term::losses(const ApplyShow& apply, LocalTime now) const {
  return compiler_.revise(show_.document, apply.file, {}).map([&](const CompiledShow& next) {
    return not_allowed(plan_change(show_, next, stations_, now, time_.time_despite_slow_reports(now)).losses,
                       apply.may_remove);
  });
}

/// The list of losses is only as good as the tables that it is made from, and the next version as the present one.
tl::expected<void, Rejection> Term::check_ready(const ApplyShow& apply, LocalTime now) const {
  if (!show_server_.has_listened(now)) return unavailable("the controller has not heard from the nodes yet");
  if (show_server_.awaits_most_nodes(now)) return unavailable("the controller has not heard from most nodes yet");
  if (const std::string lag = show_server_.lag(); !lag.empty()) {
    if (show_server_.can_catch_up(now)) return unavailable(lag + ", which is catching up");
    if (std::ranges::count(apply.may_remove, ApplyShow::kEverything) > 0) return {};
    return unavailable(lag + ", and no node that has a copy can be reached; switch more on, or allow every removal");
  }
  for (const Station& station : stations_) {
    if (station.reconciled() || station.ledger.device().removed) continue;
    if (!station.session.reachable(now) && !show_server_.has_just_opened(now)) continue;
    return unavailable("the controller is catching up with " + station.ledger.device().name);
  }
  return {};
}

/// Whether a node may yet show that the store lacks an edit of the show.
bool Term::may_lack_names(LocalTime now) const {
  if (!show_server_.lag().empty()) return true;
  const bool first_are_reporting = show_server_.poll_ends() != LocalTime::never();
  const bool is_listening =
      !show_server_.has_listened(now) || first_are_reporting || !show_server_.names_wait_for(now).empty();
  return is_listening && !std::ranges::all_of(stations_, &Station::reconciled);
}

bool Term::has_heard_most() const {
  if (show_server_.has_heard_any()) return show_server_.has_heard_most();
  return std::cmp_greater(2 * std::ranges::count_if(stations_, &Station::reconciled), stations_.size());
}

/// Whether a node that is about to be heard may know a name that the store does not, or a request that used it.
bool Term::may_know_name(LocalTime now) const {
  const bool may_be_old = show_server_.may_have_missed_an_apply();
  const auto is_awaited = [&](const Station& station) {
    if (station.reconciled() || station.ledger.device().outputs == 0) return false;
    return show_server_.has_just_opened(now) || station.session.reachable(now) || may_be_old;
  };
  return may_lack_names(now) || std::ranges::any_of(stations_, is_awaited);
}

/// A receiver that this leader has not heard may hold routes that the store has lost, from any stream.
tl::expected<void, Rejection> Term::check_unheard(const Plant& next, const ApplyShow& apply, bool is_for_spares) const {
  const auto allows = [&](std::string_view name) { return std::ranges::count(apply.may_remove, name) > 0; };
  const auto is_unheard = [&](const Station& station) {
    return station.ledger.device().outputs > 0 && !station.reconciled() && !allows(station.ledger.device().name);
  };
  const auto unheard = std::ranges::find_if(stations_, is_unheard);
  if (unheard == stations_.end() || allows(ApplyShow::kEverything)) return {};
  // A spare need not wait for the rest of the plant, since it will undo no later version.
  if (!show_server_.has_heard_most() && !is_for_spares) {
    return unavailable(
        fmt::format("most nodes have not been heard, and {} may have routes from a later version of the show; switch "
                    "them on, or allow the removal of its routes",
                    unheard->ledger.device().name));
  }
  for (const Station& station : stations_) {
    if (!is_unheard(station)) continue;
    const Plant::Device& old = station.ledger.device();
    const auto later = std::ranges::find(next.devices, old.uid, &Plant::Device::uid);
    const auto is_new = [&](const Feed& feed) { return std::ranges::count(old.feeds, feed) == 0; };
    const bool keeps_outputs =
        later != next.devices.end() && later->outputs >= old.outputs && later->displays == old.displays;
    if (keeps_outputs && std::ranges::none_of(later->feeds, is_new)) continue;
    return unavailable(
        fmt::format("{} has not been heard, and may have routes on the outputs that {}; switch it on, or allow their "
                    "removal",
                    old.name, keeps_outputs ? "the file patches" : "it loses"));
  }
  const auto width = [](const Plant::Stream& stream) {
    const auto* audio = std::get_if<media::AudioFormat>(&stream.source.stream.format);
    return stream.removed ? 0 : audio ? audio->channels : 1;
  };
  for (const Plant::Stream& old : plant_.streams) {
    const Plant::Stream& later = next.stream(old.source.stream.id);
    const bool same_kind = later.source.stream.format.index() == old.source.stream.format.index();
    if ((same_kind && width(later) >= width(old)) || allows(old.source.name)) continue;
    return unavailable(
        fmt::format("{0} has not been heard, and may have routes from {1}; switch it on, or allow their removal",
                    unheard->ledger.device().name, old.source.name));
  }
  return {};
}

bool Term::latency_is_changing(LocalTime now) const {
  const std::optional<ShowTime> time = show_time(now);
  const ShowTime from = show_.latency_change.from;
  // A controller that has just started cannot tell the time, and may have made the change a moment before.
  if (!time) return from > ShowTime{} && show_server_.has_just_opened(now);
  return *time < from + kTimeDoubt && from < *time + 2 * kLatencyLead;
}

LocalTime Term::first_asked(const Request& request, LocalTime now) {
  std::erase_if(first_asked_, [&](const auto& each) { return now - each.second > kLongestRetry; });
  return first_asked_.try_emplace(key_of(request.id), now).first->second;
}

/// A running box loses its place only to one that can be heard. But it may have died just before the crew asked.
tl::expected<void, Rejection> Term::check_boxes(const CompiledShow& next, const Request& request, LocalTime now) {
  const std::optional<ShowServer::Displaced> old = show_server_.displaced_by(next, now);
  if (!old) return {};
  if (old->heard <= first_asked(request, now)) {
    return unavailable(fmt::format("no box \"{:.64}\" can be heard, and {} may still be running; send it again",
                                   old->successor, old->box));
  }
  return refused(Refusal::unknown_name,
                 fmt::format("no box \"{:.64}\" can be heard to take the place of {}, which is running; switch it on, "
                             "or delete that `box` line",
                             old->successor, old->box));
}

/// A receiver that plays on at the old latency echoes the rest, so each must have been heard since the crew asked.
tl::expected<void, Rejection> Term::check_latency(const CompiledShow& next, const Request& request, LocalTime now) {
  if (stations_.empty()) return {};
  const NodeId any = plant_.devices.front().node;
  if (show_.settings_of(any).latency == next.settings_of(any).latency) return {};
  if (latency_is_changing(now)) return unavailable("the last change of latency waits for its sample; send it again");
  const LocalTime asked = first_asked(request, now);

  const std::vector<std::string>& off = std::get<ApplyShow>(request.action).switched_off;
  if (std::ranges::count(off, ApplyShow::kEverything) > 0) return {};
  std::vector<std::string> away;
  bool all_heard = true;
  for (const Station& station : stations_) {
    const Plant::Device& device = station.ledger.device();
    const bool may_play = !station.reconciled() || !station.streams(now).empty();
    if (device.outputs == 0 || !may_play || std::ranges::count(off, device.name) > 0) continue;
    if (!station.session.reachable(now)) away.push_back(device.name);
    all_heard &= station.session.heard_since(asked);
  }
  if (away.empty()) {
    if (all_heard) return {};
    return unavailable("a change of latency waits a second to hear from every receiver; send it again");
  }
  if (away.size() > kMostReceiversTold) {
    away[kMostReceiversTold] = fmt::format("and {} more", away.size() - kMostReceiversTold);
    away.resize(kMostReceiversTold + 1);
  }
  return refused(Refusal::invalid, fmt::format("{} cannot be heard, and would echo at the old latency; restore "
                                               "contact, or name what is off with --switched-off",
                                               fmt::join(away, ", ")));
}

/// Clocks that all start again at once leave no time to play by, so that is for between shows.
tl::expected<void, Rejection> Term::check_clocks(const CompiledShow& next, const ApplyShow& apply,
                                                 LocalTime now) const {
  if (next.marks != show_.marks && compiler_.is_rehearsal) {
    return refused(Refusal::invalid,
                   "a rehearsal's switches keep the `dscp` that they were started with; start it again from this file");
  }
  if (plant_.devices.empty()) return {};
  const NodeId any = plant_.devices.front().node;
  const auto keys =
      timing::keys_that_restart(show_.settings_of(any).timing.profile, next.settings_of(any).timing.profile);
  if (keys.empty()) return {};
  const auto is_named = [&](std::string_view name) { return std::ranges::count(apply.switched_off, name) > 0; };
  for (const Station& station : stations_) {
    const Plant::Device& device = station.ledger.device();
    if (device.outputs == 0 || (station.reconciled() && station.streams(now).empty())) continue;
    if (!station.session.reachable(now) && (is_named(device.name) || is_named(ApplyShow::kEverything))) continue;
    return refused(
        Refusal::invalid,
        fmt::format("a change of `{}` restarts every clock, and {} may be playing; between shows, switch off "
                    "every device, and apply this file with --switched-off '*'",
                    fmt::join(keys, "`, `"), device.name));
  }
  return {};
}

/// The nodes whose places `next` gives to spares, if it does nothing else and the store's show may be an old one.
std::vector<Uid> Term::only_given_to_spares(const CompiledShow& next, const media::LatencyChange& when) const {
  std::vector<Uid> nodes;
  for (const Member& member : next.members) {
    const auto old = std::ranges::find(show_.members, member.uid, &Member::uid);
    if (old != show_.members.end() && old->names.front() != member.names.front()) nodes.push_back(member.uid);
  }
  const Result<CompiledShow> alone =
      compiler_.with_boxes(show_.document, next.document, nodes).and_then([&](const Blob& file) {
        return compiler_.revise(show_.document, file, when);
      });
  return alone && alone->document == next.document ? nodes : std::vector<Uid>{};
}

tl::expected<Term::Proposal, Rejection> Term::propose(const Request& request, LocalTime now) {
  const ApplyShow& apply = std::get<ApplyShow>(request.action);
  if (const auto named = check_names(request); !named) return tl::unexpected(named.error());
  if (request.at) return tl::unexpected(Rejection{Refusal::invalid, "only a patch or a recall can be given a time"});
  if (const auto ready = check_ready(apply, now); !ready) return tl::unexpected(ready.error());
  if (!apply.mistake.empty()) return refused(Refusal::invalid, apply.mistake);
  if (apply.base != 0 && apply.base != show_server_.id().version) {
    return refused(Refusal::invalid, "the show has changed since the file was compared with it; compare it again");
  }
  if (const Result<> heard = check_heard(apply.needs_box, show_server_.strangers(now)); !heard) {
    return refused(Refusal::unknown_name, heard.error().message);
  }
  const std::optional<ShowTime> time = show_time(now);
  const ShowTime from = time ? media::time_of(whole_millisecond_after(*time + kLatencyLead)) : ShowTime{};
  const media::LatencyChange when{show_server_.next_version(time), from};
  Result<CompiledShow> next = compiler_.revise(show_.document, apply.file, when);
  if (!next) return refused(Refusal::invalid, next.error().message);
  if (has_node(show_, own_uid_) && !has_node(*next, own_uid_)) {
    return refused(Refusal::invalid,
                   "this file removes the controller that leads; add the new controller first, and remove this one "
                   "once the new one leads");
  }
  Result<> possible = check_foreign_streams(plant_, next->plant, stations_);
  if (possible && compiler_.is_rehearsal) possible = check_rehearsed_content(show_, *next);
  if (!possible) return refused(Refusal::invalid, possible.error().message);
  if (const auto quiet = check_clocks(*next, apply, now); !quiet) return tl::unexpected(quiet.error());

  std::vector<Removal> removals = plan_removals(*next, request, now);
  ShowChange change = plan_change(show_, *next, stations_, now, time_.time_despite_slow_reports(now), removals);
  if (!apply.if_removals.empty() && !change.losses.empty() && digest_of(change.losses) != apply.if_removals) {
    change.losses.resize(std::min(change.losses.size(), kMostLossesTold));
    return refused(Refusal::would_remove, "it would now remove other routes than were listed; compare the file again",
                   std::move(change.losses));
  }
  if (std::vector<Loss> losses = not_allowed(std::move(change.losses), apply.may_remove); !losses.empty()) {
    std::string reason = describe(losses);
    losses.resize(std::min(losses.size(), kMostLossesTold));
    return refused(Refusal::would_remove, std::move(reason), std::move(losses));
  }
  const bool may_be_stale = !show_server_.has_heard_most() && !show_server_.is_provisional();
  std::vector<Uid> spares = may_be_stale ? only_given_to_spares(*next, when) : std::vector<Uid>{};
  if (const auto heard = check_unheard(next->plant, apply, !spares.empty()); !heard)
    return tl::unexpected(heard.error());
  // An earlier build may have left a link too full, and a spare adds nothing to it.
  if (!change.room && only_given_to_spares(*next, when).empty())
    return refused(Refusal::overload, change.room.error().message);
  if (!change.room_beside_unheard && !request.emergency) return unavailable(change.room_beside_unheard.error().message);
  if (const auto heard = check_boxes(*next, request, now); !heard) return tl::unexpected(heard.error());
  if (const auto heard = check_latency(*next, request, now); !heard) return tl::unexpected(heard.error());
  return Proposal{std::move(*next), std::move(change.operations), std::move(spares), std::move(removals)};
}

/// An apply that waits only for the show to be saved counts, since it is acknowledged with the version that follows it.
/// The last apply, if the log has lost it, counts when all that its retry would wait for is so already.
bool Term::has_acknowledged_apply(RequestKey request, LocalTime now) const {
  const StoredShow& stored = *show_server_.stored();
  if (const auto known = outcome_of_apply(request); known && known != Outcome::superseded)
    return known == Outcome::acknowledged;
  if (const History::Entry* entry = history_.find(request)) {
    return std::ranges::all_of(entry->reply.receivers, [](const Progress& it) {
      return it.outcome == Outcome::acknowledged ||
             (it.outcome == Outcome::pending && it.receiver == Progress::kTheShow);
    });
  }
  if (stored.recent.empty() || stored.recent.back() != request || !apply_waits_for(now).empty()) return false;
  if (std::ranges::any_of(leaving_, [&](std::size_t it) { return stations_[it].removal->request == request; }))
    return false;
  return std::ranges::all_of(stored.parts, [&](const AppliedPart& part) {
    const auto is_its = [&](const Station& station) { return station.ledger.device().uid == part.receiver; };
    const auto station = std::ranges::find_if(stations_, is_its);
    return station != stations_.end() && station->ledger.took(request) && station->has_proved_table();
  });
}

StoredShow Term::next_stored(const Request& request, Proposal& proposal, LocalTime now) const {
  const StoredShow& present = *show_server_.stored();
  StoredShow stored{proposal.next.uid, show_server_.next_version(show_time(now)), proposal.next.document,
                    present.recent};
  append(stored.recent, key_of(request.id), kMostRecentApplies);
  for (const RequestKey earlier : stored.recent) {
    if (has_acknowledged_apply(earlier, now)) stored.acknowledged.push_back(earlier);
  }
  for (auto& [device, operation] : proposal.operations) {
    operation.ticket = {.request = key_of(request.id), .show = stored.version};
    operation.accepted = show_time(now);
    std::optional<Prelude> prelude;
    if (changes_a_route(operation)) prelude = stations_[device].ledger.prelude_to(key_of(request.id), show_time(now));
    stored.parts.push_back({plant_.devices[device].uid, std::move(operation), std::move(prelude)});
  }
  for (const auto& [device, part] : route_changes_in(present, plant_)) {
    const RequestKey earlier = part->operation.ticket.request;
    if (stations_[device].ledger.is_open(earlier) && !stations_[device].has_saved(earlier))
      stored.earlier_parts.push_back(*part);
  }
  const bool gives_a_name = names_a_new_receiver(plant_, proposal.next.plant);
  stored.refused = gives_a_name ? refused_names(stations_, present.refused) : present.refused;
  stored.removals = std::move(proposal.removals);
  for (Removal& removal : stored.removals) {
    if (removal.version == 0) removal.version = stored.version;
  }
  stored.ancestors = present.ancestors;
  append(stored.ancestors, show_server_.id(), kMostAncestors);

  // When spares are carried into a later version, every apply that this one builds on passes for acknowledged.
  const bool follows_pending = !applying_.empty() || !show_server_.has_quorum();
  if (!follows_pending || !present.spares.empty()) stored.spares = std::move(proposal.spares);
  const bool adds_spares = !stored.spares.empty() && !present.spares.empty();
  if (adds_spares) stored.spares.insert(stored.spares.end(), present.spares.begin(), present.spares.end());
  if (!applying_.empty() || adds_spares) stored.builds_on = present.builds_on;
  stored.builds_on.push_back(show_server_.id());
  // The crew has overruled a later version that could not be fetched.
  if (!show_server_.lag().empty()) stored.builds_on.clear();
  if (stored.builds_on.empty()) stored.spares.clear();

  if (!applying_.empty() && !show_server_.has_quorum()) {
    stored.quorums = present.quorums;
    stored.altered = present.altered;
  }
  const bool may_undo_later = !show_server_.has_heard_most() && stored.spares.empty();
  plan_quorums(show_, proposal.next, std::get<ApplyShow>(request.action).switched_off, may_undo_later, stored);
  return stored;
}

Reply Term::apply(const Request& request, std::uint64_t digest, LocalTime now) {
  const RequestKey key = key_of(request.id);
  const std::vector<RequestKey> recent = show_server_.stored()->recent;
  if (!recent.empty() && recent.back() == key) return await_apply(request, digest, now);
  if (std::ranges::count(recent, key) > 0) {
    const std::optional<Outcome> earlier = outcome_of_apply(key);
    if (!earlier)
      return {
          request.id, Outcome::unavailable, {}, "it was applied, and the devices that know its outcome are unheard"};
    Reply told{.id = request.id, .receivers = {{std::string(Progress::kTheShow)}}};
    history_.add({std::move(told), show_time(now), request.who, describe(request), digest});
    if (earlier == Outcome::acknowledged && !show_server_.has_quorum()) {
      applying_.push_back({key});
      apply_due_ = save_at_ = now;
    } else if (earlier != Outcome::superseded) {
      end_apply({key}, *earlier, {}, now);
    } else {
      end_apply({key}, Outcome::superseded, "it was applied once, and a later apply has followed it", now);
    }
    return std::get<Reply>(events_.emplace_back(*reply(key, now)));
  }
  auto proposal = propose(request, now);
  if (!proposal) return reject(request, digest, proposal.error(), now);

  StoredShow stored = next_stored(request, *proposal, now);
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    const Plant::Device& it = plant_.devices[device];
    if (!proposal->operations.contains(device) && (it.removed || has_node(proposal->next, it.uid))) continue;
    stations_[device].ledger.prepare_undo(key, stored.version);
    unsaved_.insert(device);
  }
  show_server_.set_own(true);
  follow(std::move(proposal->next), std::move(stored), now);
  show_server_.set_unacknowledged(true);
  for (Station& station : stations_) station.ledger.take_misfit();  // it was told to remove those
  own_version_ = {.has_time = show_time(now).has_value(), .acknowledged = own_version_ && own_version_->acknowledged};
  return await_apply(request, digest, now);
}

/// `request` made the present version of the show. A receiver that has taken its part already only proves it again.
Reply Term::await_apply(const Request& request, std::uint64_t digest, LocalTime now) {
  const RequestKey key = key_of(request.id);
  Reply accepted{.id = request.id, .receivers = {{std::string(Progress::kTheShow)}}};
  const ShowVersion version = show_server_.id().version;
  if (const media::LatencyChange& change = show_.latency_change; change.version == version && change.from > ShowTime{})
    accepted.at = media::sample_at(change.from);
  std::unordered_map<Uid, std::size_t> positions;
  for (std::size_t device = 0; device < stations_.size(); ++device) positions[plant_.devices[device].uid] = device;
  for (auto [receiver, operation, prelude] : show_server_.stored()->parts) {
    const std::size_t device = positions.at(receiver);
    const auto part = static_cast<std::uint32_t>(accepted.receivers.size());
    operation.ticket = {.request = key, .part = part, .emergency = request.emergency, .show = version};
    accepted.receivers.push_back({plant_.devices[device].name});
    plant_.learn(operation.foreign);
    enqueue(device, std::move(operation), now);
  }
  for (const std::size_t device : leaving_) {
    if (stations_[device].removal->request == key) accepted.receivers.push_back({plant_.devices[device].name});
  }
  applying_.push_back({key});
  apply_due_ = save_at_ = now;
  history_.add({std::move(accepted), show_time(now), request.who, describe(request), digest});
  return std::get<Reply>(events_.emplace_back(*reply(key, now)));
}

void Term::hear(ControlTransport::Signer signer, ShowReport&& report, LocalTime arrived) {
  // A retired key could be a stolen box's.
  if (signer.generation >= sender_.oldest_accepted() && show_server_.is_forgotten_spare(report, arrived))
    restore_spares(compiler_.with_box(show_.document, report.uid, report.box), arrived);
  if (std::optional<StoredShow> copy = show_server_.hear(signer, std::move(report), arrived))
    fetched_ = std::move(copy);
  if (!fetched_) return;
  if (show_server_.is_ahead(fetched_->id()) && !choose_history(*fetched_, arrived)) return;
  fetched_.reset();
  settle_show(arrived);
}

/// Decides between the store's show and a node's copy that is ahead of it. False if more nodes must be heard first.
bool Term::choose_history(StoredShow& other, LocalTime now) {
  const std::shared_ptr<const StoredShow> present = show_server_.stored();
  const ShowId ours = show_server_.id();
  if (own_version_ && own_version_->acknowledged && present->spares.empty()) {
    overrule(other, now);
    return true;
  }
  if (gives_way(other, ours) && !gives_way(*present, other.id())) {
    StoredShow kept = *present;
    keep_spares(kept, other, now) ? catch_up(std::move(kept), now) : number_show_again(now);
    return true;
  }
  if (gives_way(*present, other.id()) && keep_spares(other, *present, now)) {
    catch_up(std::move(other), now);
    return true;
  }
  if (show_server_.is_provisional() && other.version == kFirstShowVersion) {
    const std::optional<ShowId> in_service = show_server_.first_version_in_service(other.id());
    if (in_service == ours) show_server_.confirm_provisional();
    if (in_service != other.id()) return in_service.has_value();
  }
  const History::Entry* lacked = acknowledged_apply_lacked_by(other);
  const bool was_started_afresh = !show_server_.is_provisional() && began_otherwise(other, *present);
  const bool is_fork = lacked || lacks_unlogged_apply(other) || was_started_afresh;
  if (is_fork) damage_ = "the store and the nodes had different histories of the show: compare it with its file";
  // With no show time, or one that has gone back since, the later apply can have the lower number. And an old copy of
  // the store may not know that its apply went on to be acknowledged.
  const bool is_lower = other.version <= ours.version && !show_server_.is_provisional();
  if ((lacked && !lacked->time) || ((is_fork || is_lower) && show_server_.is_run_by_most())) {
    // The spares of an earlier plant take no place from a box of this one.
    was_started_afresh ? number_show_again(now) : overrule(other, now);
    return true;
  }
  if (is_fork && show_server_.may_be_run_by_most()) return false;
  if (is_lower) other.version = ours.version + 1;
  catch_up(std::move(other), now);
  return true;
}

/// Makes `winner` its own successor, in which the spares of `loser` keep their places. False if they cannot.
bool Term::keep_spares(StoredShow& winner, const StoredShow& loser, LocalTime now) const {
  const ShowVersion version = show_server_.next_version(show_time(now));
  const Result<CompiledShow> next =
      compiler_.with_boxes(winner.document, loser.document, loser.spares).and_then([&](const Blob& file) {
        return compiler_.revise(winner.document, file, {version});
      });
  if (!next) return false;
  append(winner.ancestors, winner.id(), kMostAncestors);
  append(winner.ancestors, loser.id(), kMostAncestors);
  if (!winner.spares.empty()) winner.spares.insert(winner.spares.end(), loser.spares.begin(), loser.spares.end());
  // The last request stays the last, since `parts` are its own.
  const std::optional<RequestKey> last = winner.recent.empty() ? std::nullopt : std::optional(winner.recent.back());
  if (last) winner.recent.pop_back();
  for (const RequestKey request : loser.recent) {
    if (request == last || std::ranges::count(winner.recent, request) > 0) continue;
    append(winner.recent, request, kMostRecentApplies - 1);
    winner.acknowledged.push_back(request);
  }
  if (last) winner.recent.push_back(*last);
  winner.version = version;
  winner.document = next->document;
  return true;
}

/// The crew can overrule a later version that is out of reach, but no file undoes a replacement.
bool Term::restore_spares(const Result<Blob>& file, LocalTime now) {
  StoredShow stored = *show_server_.stored();
  stored.version = show_server_.next_version(show_time(now));
  Result<CompiledShow> next =
      file.and_then([&](const Blob& it) { return compiler_.revise(stored.document, it, {stored.version}); });
  if (!next) return false;
  append(stored.ancestors, show_server_.id(), kMostAncestors);
  stored.document = next->document;
  follow(std::move(*next), std::move(stored), now);
  return true;
}

/// A rehearsal's addresses and latency must not reach real gear. Routes and scenes stay as they are.
void Term::settle_show(LocalTime now) {
  if (!show_.is_from_elsewhere) return;
  StoredShow stored = *show_server_.stored();
  stored.version = show_server_.next_version(std::nullopt);
  Result<CompiledShow> next = compiler_.settle(stored.document, {stored.version});
  if (!next) return;
  append(stored.ancestors, show_server_.id(), kMostAncestors);
  stored.document = next->document;
  follow(std::move(*next), std::move(stored), now);
}

/// Numbers the store's show above `other`, and gives it the spares that `other` has in places where it has none.
void Term::overrule(const StoredShow& other, LocalTime now) {
  std::vector<Uid> nodes;
  if (const Result<CompiledShow> theirs = compiler_.compile(other.document)) {
    for (const Member& member : theirs->members) {
      const auto own = std::ranges::find(show_.members, member.uid, &Member::uid);
      if (own == show_.members.end() || own->removed || member.removed) continue;
      if (own->replaced.empty() && !member.replaced.empty()) nodes.push_back(member.uid);
    }
  }
  if (nodes.empty() || !restore_spares(compiler_.with_boxes(show_.document, other.document, nodes), now))
    number_show_again(now);
}

void Term::catch_up(StoredShow later, LocalTime now) {
  const bool was_provisional = show_server_.is_provisional();
  Result<CompiledShow> next = compiler_.compile(later.document);
  if (!next) return;
  own_version_.reset();
  show_server_.set_own(false);
  // The requests that wait were read by the old store's names, and the crew meant the later ones.
  if (gives_a_name_away(plant_, next->plant)) {
    for (std::size_t device = 0; device < stations_.size(); ++device) {
      if (stations_[device].ledger.follow_plant(false, true)) unsaved_.insert(device);
    }
  }
  follow(std::move(*next), std::move(later), now, true);
  show_server_.count_nodes_again();
  const std::vector<RequestKey>& applies = show_server_.stored()->recent;
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    if (applies.size() < kMostRecentApplies && stations_[device].ledger.keep_only_parts_of(applies))
      unsaved_.insert(device);
    if (stations_[device].ledger.undo_all_but(applies)) unsaved_.insert(device);
    if (stations_[device].ledger.take_first_table(was_provisional)) unsaved_.insert(device);
    note_misfit(stations_[device]);
    for (const Operation& it : stations_[device].ledger.queued()) {
      const RequestKey kept = refusal_key(it.ticket.request, it.ticket.digest);
      if (const auto refusal = find_receipt(show_server_.stored()->refused, kept)) note(device, *refusal, now);
    }
  }
  for (const auto& [device, part] : route_changes_in(*show_server_.stored(), plant_)) {
    if (stations_[device].ledger.recover_part(part->operation, part->prelude)) unsaved_.insert(device);
  }
}

/// The last apply that this store has acknowledged, if `other` does not build on it.
const History::Entry* Term::acknowledged_apply_lacked_by(const StoredShow& other) const {
  if (other.recent.size() == kMostRecentApplies) return nullptr;
  const std::vector<RequestKey>& recent = show_server_.stored()->recent;
  for (auto request = recent.rbegin(); request != recent.rend(); ++request) {
    if (std::ranges::count(other.recent, *request) > 0) break;
    const History::Entry* entry = history_.find(*request);
    if (entry && !entry->reply.receivers.empty() && entry->reply.receivers.front().outcome == Outcome::acknowledged)
      return entry;
  }
  return nullptr;
}

/// Whether `other` lacks this show's last apply, which may have been acknowledged from a store that is lost.
bool Term::lacks_unlogged_apply(const StoredShow& other) const {
  const std::vector<RequestKey>& recent = show_server_.stored()->recent;
  return !recent.empty() && !history_.find(recent.back()) && other.recent.size() < kMostRecentApplies &&
         std::ranges::count(other.recent, recent.back()) == 0;
}

void Term::hear(Uid node, const StatusReport& bulletin, LocalTime arrived) {
  switch_server_.hear(node, bulletin.saved_settings, arrived);
}

LocalTime Term::serve_switches(LocalTime now) {
  switch_server_.follow(show_server_.id().version);
  return show_server_.is_saved() && !show_server_.is_in_doubt() ? switch_server_.send(now) : LocalTime::never();
}

/// The show and every table that it alters go into the store in one commit.
void Term::follow(CompiledShow next, StoredShow stored, LocalTime now, bool is_from_nodes) {
  // A version that builds on an apply answers for it.
  for (const Ticket& ticket : std::vector(applying_)) {
    if (std::ranges::count(stored.recent, ticket.request) == 0)
      end_apply(ticket, Outcome::superseded, "the nodes have a later version of the show, without it", now);
  }
  const std::vector<Plant::Device> before(plant_.devices.begin(), plant_.devices.end());
  const std::size_t streams = plant_.streams.size();
  const std::uint64_t fingerprint = plant_.fingerprint(streams);
  std::vector<bool> was_heard;
  for (const Station& station : stations_) was_heard.push_back(station.reconciled());
  const bool was_provisional = show_server_.is_provisional();

  show_.follow(std::move(next));
  show_server_.replace(std::move(stored));
  intake_.index_names();
  admission_.reset();
  has_crowded_trunk_ = plant_.has_crowded_trunk();

  const bool kept_positions = plant_.fingerprint(streams) == fingerprint;
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    const bool has_left = plant_.devices[device].removed && !before[device].removed;
    // One that only the controller's own file had has never had a place in the plant, and will not be heard.
    const bool was_never_there =
        has_left && was_provisional && std::ranges::count(show_.members, before[device].uid, &Member::uid) == 0;
    const bool is_earlier = (is_from_nodes && !was_never_there) || before[device].removed;
    if (has_left && !is_from_nodes && !was_heard[device]) {
      stations_[device].ledger.remove_unheard();
      unsaved_.insert(device);
    } else if (stations_[device].ledger.follow_plant(kept_positions, is_earlier)) {
      unsaved_.insert(device);
    }
    const std::string& name = plant_.devices[device].name;
    if (before[device].name == name) continue;
    for (const Operation& operation : stations_[device].ledger.queued()) history_.rename(operation.ticket, name);
    for (const Awaited& awaited : stations_[device].ledger.awaited()) history_.rename(awaited.ticket, name);
  }
  add_stations();
  follow_removals(now);
  for (std::size_t device = before.size(); device < stations_.size(); ++device) {
    stations_[device].is_new = !is_from_nodes;
    if (!is_from_nodes) continue;
    // The store did not even know of this receiver, so it may hold anything.
    stations_[device].ledger.set_may_be_old(true);
    unsaved_.insert(device);
  }
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    admission_.claim(device, stations_[device].streams(now));
    stirred_.insert(device);
  }
  save_at_ = now;
  events_.emplace_back(ShowChanged{show_server_.id().version});
}

void Term::note_misfit(Station& station) {
  if (!station.ledger.take_misfit()) return;
  damage_ = fmt::format("routes or scenes of {} did not fit the show, and were dropped: check the patch",
                        station.ledger.device().name);
}

std::string Term::apply_waits_for(LocalTime now) const {
  if (std::string reason = show_server_.waits_for(now); !reason.empty()) return reason;
  if (std::string reason = switch_server_.waits_for(now); !reason.empty()) return reason;
  if (latency_is_changing(now)) return "the change of latency waits for its sample";
  for (const Station& station : stations_) {
    if (!station.ledger.device().removed || !station.session.reachable(now)) continue;
    if (!station.session.status()->playing.empty()) return station.ledger.device().name + " has not fallen silent yet";
  }
  return {};
}

std::string Term::acknowledgement_waits_for(LocalTime now) const {
  if (std::string reason = apply_waits_for(now); !reason.empty()) return reason;
  // An apply that was found in the store may be from before a later one.
  const StoredShow& stored = *show_server_.stored();
  if (!own_version_ && !stored.quorums.empty() && stored.spares.empty() && !show_server_.has_heard_most())
    return "the controller has not heard from most nodes yet";
  return show_server_.quorum_waits_for();
}

/// An apply that this leader took is later than any version that a node brings back, whatever their numbers say. They
/// say otherwise if it was taken with no show time, or if show time has since been founded earlier.
void Term::keep_own_version_latest(LocalTime now) {
  if (!own_version_ || !own_version_->acknowledged || !show_server_.stored()->spares.empty()) return;
  const std::optional<ShowTime> time = show_time(now);
  if (show_server_.lag().empty() && (own_version_->has_time || !time)) return;
  // The other version is fetched first, for the sake of its spares.
  if (!show_server_.lag().empty() && show_server_.can_catch_up(now)) return;
  own_version_->has_time = time.has_value();
  number_show_again(now);
}

void Term::number_show_again(LocalTime now) {
  StoredShow stored = *show_server_.stored();
  stored.version = show_server_.next_version(show_time(now));
  show_server_.replace(std::move(stored));
  for (std::size_t device = 0; device < stations_.size(); ++device) stirred_.insert(device);
  save_at_ = now;
  events_.emplace_back(ShowChanged{show_server_.id().version});
}

/// The receivers that `next` lacks, and that may be playing. A new one has no version yet.
std::vector<Removal> Term::plan_removals(const CompiledShow& next, const Request& request, LocalTime now) const {
  const std::vector<std::string>& off = std::get<ApplyShow>(request.action).switched_off;
  const auto is_named = [&](std::string_view name) { return std::ranges::count(off, name) > 0; };
  std::vector<Removal> removals;
  for (const Station& station : stations_) {
    const Plant::Device& device = station.ledger.device();
    if (device.removed ? !station.removal : device.outputs == 0) continue;
    const Member& member = *std::ranges::lower_bound(next.members, device.node, {}, &Member::node);
    if (!member.removed) continue;
    if (is_named(ApplyShow::kEverything) || is_named(device.name) || std::ranges::any_of(member.names, is_named))
      continue;
    const Streams streams = station.streams(now);
    if (station.removal) {
      removals.push_back(*station.removal);
    } else if (!streams.empty() || station.is_in_doubt()) {
      removals.push_back(
          {device.uid, key_of(request.id), 0, {streams.begin(), streams.end()}, show_server_.boxes_of(device.uid)});
    }
  }
  return removals;
}

/// Gives the stations the removals of the present version, and ends those that it no longer has.
void Term::follow_removals(LocalTime now) {
  const StoredShow& stored = *show_server_.stored();
  std::erase_if(ended_removals_,
                [&](RequestKey it) { return std::ranges::count(stored.removals, it, &Removal::batch) == 0; });
  if (stored.removals.empty() && leaving_.empty()) return;
  std::set<RequestKey> listed;
  for (const Removal& removal : stored.removals) listed.insert(removal.batch());
  for (const Station& station : stations_) read_removal_marks(station, listed);
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    Station& station = stations_[device];
    const auto removal = std::ranges::find(stored.removals, plant_.devices[device].uid, &Removal::receiver);
    const bool is_listed = removal != stored.removals.end();
    if (station.removal && !(is_listed && removal->request == station.removal->request)) {
      if (std::ranges::count(stored.recent, station.removal->request) > 0) {
        end_removal(device, Outcome::acknowledged, {}, now);
      } else {
        end_removal(device, Outcome::superseded, "the nodes have a later version of the show, without it", now);
      }
    }
    if (!is_listed || !plant_.devices[device].removed) continue;
    if (!station.removal && ended_removals_.contains(removal->batch())) continue;
    // The log of a retry may have no part for it.
    const History::Entry* entry = history_.find(removal->request);
    const std::string& name = plant_.devices[device].name;
    if (entry && std::ranges::count(entry->reply.receivers, name, &Progress::receiver) > 0 &&
        !part_named(entry->reply, name))
      continue;
    station.removal = *removal;
    leaving_.insert(device);
    admission_.claim(device, station.streams(now));
  }
}

void Term::attend_removals(LocalTime now) {
  std::vector<std::size_t> silent;
  for (const std::size_t device : leaving_) {
    const Removal& removal = *stations_[device].removal;
    if (ended_removals_.contains(removal.batch())) {
      silent.push_back(device);
      continue;
    }
    const Session& session = stations_[device].session;
    // A device falls silent by its settings alone, and sends no status that counts once its key is retired.
    if (show_server_.has_saved(removal) && (!session.reachable(now) || session.status()->playing.empty())) {
      silent.push_back(device);
    } else if (!session.reachable(now) && !show_server_.is_in_reach(removal.receiver, now)) {
      if (outlet_.has_stopped(removal.receiver, show_server_.cards_of(removal.receiver))) silent.push_back(device);
    }
  }
  for (const std::size_t device : silent) end_removal(device, Outcome::acknowledged, {}, now);
}

void Term::end_removal(std::size_t device, Outcome outcome, std::string reason, LocalTime now) {
  const Removal removal = *std::exchange(stations_[device].removal, std::nullopt);
  const RequestKey request = removal.request;
  leaving_.erase(device);
  if (stations_[device].ledger.ends_with_removal()) schedule(device, now);
  admission_.claim(device, stations_[device].streams(now));
  const std::string& name = plant_.devices[device].name;
  const auto is_its = [&](std::size_t it) { return stations_[it].removal->request == request; };
  const bool is_listed = std::ranges::count(show_server_.stored()->removals, removal.batch(), &Removal::batch) > 0;
  if (is_listed && std::ranges::none_of(leaving_, is_its)) mark_removals_ended(removal, now);
  const History::Entry* entry = history_.find(request);
  if (const auto part = entry ? part_named(entry->reply, name) : std::nullopt) {
    complete({request, *part}, {name, outcome, std::move(reason)}, now);
    save_at_ = std::min(save_at_, now);
  }
}

bool Term::is_removal(const Reply& reply, std::size_t part) const {
  return std::ranges::any_of(leaving_, [&](std::size_t device) {
    return plant_.devices[device].name == reply.receivers[part].receiver &&
           stations_[device].removal->request == key_of(reply.id) &&
           part_named(reply, plant_.devices[device].name) == part;
  });
}

LocalTime Term::attend_apply(LocalTime now) {
  if (applying_.empty()) return LocalTime::never();
  if (now < apply_due_) return apply_due_;
  if (!acknowledgement_waits_for(now).empty()) return apply_due_ = now + kApplyPoll;
  for (const Ticket& ticket : std::vector(applying_)) end_apply(ticket, Outcome::acknowledged, {}, now);
  show_server_.set_unacknowledged(false);
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    if (stations_[device].ledger.forget_undos()) unsaved_.insert(device);
  }
  if (own_version_) {
    own_version_->acknowledged = true;
    show_server_.set_overrules();
    show_server_.note_own_acknowledged();
  }
  return LocalTime::never();
}

void Term::end_apply(Ticket ticket, Outcome outcome, std::string reason, LocalTime now) {
  complete(ticket, {std::string(Progress::kTheShow), outcome, std::move(reason), show_server_.id().version}, now);
  std::erase_if(applying_, [&](const Ticket& each) { return each.request == ticket.request; });
  save_at_ = std::min(save_at_, now);
}

}  // namespace corvane::control
