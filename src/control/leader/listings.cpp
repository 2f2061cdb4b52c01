#include "control/leader/listings.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/outgoing.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

/// A report that seems to have been on its way for longer is dated in another show time.
constexpr Duration kLongestJourney = 30s;

/// In the show's order, without those that have been removed.
std::vector<const Mirror*> present(const Receivers& receivers) {
  std::vector<const Mirror*> mirrors;
  for (const auto& [uid, mirror] : receivers.mirrors()) {
    if (!mirror.device().removed) mirrors.push_back(&mirror);
  }
  std::ranges::sort(mirrors, {}, [](const Mirror* it) { return it->device().node; });
  return mirrors;
}

bool has_entry(const Mirror& mirror, auto chosen) {
  return std::ranges::any_of(mirror.mailbox().entries(), [&](const auto& each) { return chosen(each.second); });
}

/// The receipts of the changes that have been made and not carried through.
std::vector<const proto::Receipt*> under_way(const Table& table) {
  std::vector<const proto::Receipt*> receipts;
  for (const std::uint64_t id : table.open_receipts()) {
    const proto::Receipt& receipt = table.find(Table::Kind::kReceipt, id)->receipt();
    const proto::Cue* cue = table.cue(id);
    if (!receipt.outputs().empty() && !(cue && cue->scheduled() && cue->fired() == 0)) receipts.push_back(&receipt);
  }
  return receipts;
}

/// How the routes of one receiver stand.
class RouteLister {
 public:
  RouteLister(const Receivers& receivers, const Mirror& mirror, LocalTime now)
      : receivers_(receivers),
        mirror_(mirror),
        now_(now),
        taken_(mirror.table().feeds(mirror.table().outputs())),
        under_way_(under_way(mirror.table())) {}

  bool has_changes_under_way() const { return !under_way_.empty(); }

  /// A request that has been overtaken in part has ended, while its other outputs may still wait for their stream.
  bool may_play_other_routes() const {
    return has_changes_under_way() || mirror_.table().has_rows(Table::Kind::kOutgoing);
  }

  /// After power-up its outputs are silent for a moment, which no change of its patch explains.
  bool is_starting() const {
    const auto is_settled = [&](const Feed& feed) { return !change_of(feed); };
    return mirror_.link().status()->playing.empty() && std::ranges::any_of(taken_, is_settled);
  }

  ListedRoute list(const Feed& feed, const Source& first, const Source* backup) const {
    const Source& source = backup && feed.is_on_backup() ? *backup : first;
    auto [standing, reason] = judge(feed, source);
    if (source.stream.dialect && source.stream.dialect->is_presumed()) {
      reason += (reason.empty() ? "" : "; ") + source.name + " came without an SDP, so its format is only presumed";
    } else if (source.stream.dialect && !source.stream.dialect->clock_offset) {
      reason += (reason.empty() ? "" : "; ") + source.name + " has its own clock, so it will slip now and then";
    }
    ListedRoute listed{route_of(feed, first.stream), first.name, standing, std::move(reason)};
    listed.is_untaken = standing == Standing::unconfirmed && is_untaken(feed);
    if (standing != Standing::unconfirmed) {
      const std::vector<Playing>& all = mirror_.link().status()->playing;
      const auto playing = std::ranges::find(all, feed, &Playing::feed);
      listed.is_arriving =
          playing != all.end() && (playing->arriving.red || playing->arriving.blue || playing->wrong_stream);
    }
    if (backup) add_backup(feed, *backup, listed);
    return listed;
  }

 private:
  void add_backup(const Feed& feed, const Source& backup, ListedRoute& listed) const {
    listed.route.backup = {backup.stream, feed.backup->first_channel, feed.backup->is_selected};
    listed.backup = backup.name;
    if (listed.standing == Standing::unconfirmed) return;
    const std::vector<Playing>& all = mirror_.link().status()->playing;
    const auto playing = std::ranges::find(all, feed, &Playing::feed);
    if (playing == all.end()) return;
    listed.unselected_arriving = playing->unselected_arriving;
    listed.unselected_lacks_input = playing->unselected_lacks_input;
  }

  bool is_untaken(const Feed& feed) const {
    return !mirror_.mailbox().empty() && within(taken_, feed.outputs) != Feeds{feed};
  }

  const proto::Receipt* change_of(const Feed& feed) const {
    const auto overlaps = [&](const proto::OutputRange& it) {
      return std::cmp_less(it.first(), feed.outputs.end()) && feed.outputs.first < it.first() + it.count();
    };
    const auto found =
        std::ranges::find_if(under_way_, [&](const auto* it) { return std::ranges::any_of(it->outputs(), overlaps); });
    return found == under_way_.end() ? nullptr : *found;
  }

  std::pair<Standing, std::string> judge(const Feed& feed, const Source& source) const {
    if (!mirror_.is_live() || !mirror_.link().reachable(now_))
      return {Standing::unconfirmed, receivers_.gate().waits_for(mirror_, now_)};
    const Status& status = *mirror_.link().status();
    if (is_untaken(feed)) return {Standing::pending, receivers_.gate().waits_for(mirror_, now_)};
    const auto playing = std::ranges::find(status.playing, feed, &Playing::feed);
    const bool is_proved = playing != status.playing.end() && playing->proved_on_both > 0;
    // A receipt from a disk of format 3 lists every routed output, whether or not its request set it.
    if (const proto::Receipt* receipt = change_of(feed); receipt && !(receipt->has_legacy_parts() && is_proved))
      return {Standing::pending, waits_for(mirror_.table(), *receipt, status, other(mirror_.link().last_leg()))};
    if (playing == status.playing.end())
      return {Standing::pending, status.time ? "it is switching" : "it has no show time yet"};
    const PerLeg<bool> arriving = playing->arriving;
    if (!arriving.red && !arriving.blue && status.health.is_off_time(source.stream.id))
      return {Standing::silent, source.name + kOffTime};
    if (source.stream.dialect && !source.stream.has_two_legs()) {
      if (arriving.red || arriving.blue) return {Standing::unprotected, source.name + " has only one leg"};
      return {Standing::silent, source.name + " is not arriving"};
    }
    if (arriving.red && arriving.blue) {
      if (playing->proved_on_both > 0) return {Standing::acknowledged, {}};
      return {Standing::unprotected, source.name + " has not been seen on both networks at once"};
    }
    if (arriving.red || arriving.blue)
      return {Standing::unprotected,
              fmt::format("{} is not arriving on {}", source.name, name(arriving.red ? Leg::blue : Leg::red))};
    return {Standing::silent,
            playing->wrong_stream ? wrong_stream_text(source) : source.name + " is arriving on neither network"};
  }

  const Receivers& receivers_;
  const Mirror& mirror_;
  LocalTime now_;
  Feeds taken_;
  std::vector<const proto::Receipt*> under_way_;
};

const Source* backup_of(const Table& table, const media::Route& route) {
  return route.backup ? table.source(stream_key(route.backup->stream)) : nullptr;
}

/// Adds what the receiver plays, where that is not what is listed.
void list_playing(const Plant& plant, const Mirror& mirror, const RouteLister& lister, ListedDevice& listed,
                  LocalTime now) {
  const Status& status = *mirror.link().status();
  const auto feed_in = [](const ListedRoute& it) { return feed_of(it.route); };
  if (!listed.has_queue && !lister.may_play_other_routes()) return;
  // Unlike the last status, the mirror is never older than an acknowledged change.
  const Feeds playing = sounding_feeds(mirror.table());
  listed.has_pending_routes = !std::ranges::equal(playing, listed.routes, {}, {}, feed_in) ||
                              !std::ranges::equal(status.playing, playing, {}, &Playing::feed);
  // An apply may have removed or narrowed what it still plays.
  const auto fits = [&](const Feed& it) {
    const auto has = [&](StreamId stream, std::uint16_t channel) {
      return plant.knows(stream) && check_fit({it.outputs, stream, channel}, mirror.device(), plant);
    };
    return has(it.stream, it.first_channel) && (!it.backup || has(it.backup->stream, it.backup->first_channel));
  };
  if (listed.has_pending_routes && status.confirmed && status.time && mirror.link().reachable(now) &&
      !lister.is_starting() && std::ranges::all_of(playing, fits))
    listed.live.emplace();
  if (listed.has_queue) listed.plays_instead.emplace();
  for (const Feed& each : playing) {
    if (!plant.knows(each.stream)) continue;
    const Source& source = plant.stream(each.stream).source;
    const std::optional<FeedBackup>& named = each.backup;
    const Source* backup = named && plant.knows(named->stream) ? &plant.stream(named->stream).source : nullptr;
    if (listed.live) listed.live->push_back(lister.list(each, source, backup));
    if (listed.plays_instead) listed.plays_instead->push_back(route_of(each, source.stream));
  }
}

/// `heard` has the settings that the receiver last reported as sounding. An output that it lacks has confirmed no mute.
std::vector<ListedOutput> list_settings(const Outputs& outputs, const Outputs& heard) {
  std::vector<ListedOutput> listed;
  listed.reserve(outputs.size());
  for (const OutputState& output : outputs) {
    const OutputSettings settings = settings_of(output);
    OutputSettings reported = settings;
    if (listed.size() >= heard.size()) {
      reported[Setting::mute] = 0;
    } else if (&heard != &outputs) {
      reported = settings_of(heard[listed.size()]);
    }
    listed.push_back({settings, static_cast<std::int32_t>(output.delay()), reported != settings, output.patched_by(),
                      settings[Setting::mute] > reported[Setting::mute], has_named_delay(output),
                      no_louder(settings, reported)});
  }
  return listed;
}

/// These may be sounding whether or not the receiver is heard.
void list_outgoing(const Plant& plant, const Mirror& mirror, const RouteLister& lister, ListedDevice& listed) {
  if (!listed.has_queue && !lister.may_play_other_routes()) return;
  const auto source_of = [&](StreamId stream) {
    return plant.knows(stream) && !plant.stream(stream).removed ? &plant.stream(stream).source : nullptr;
  };
  for (const Feed& feed : sounding_feeds(mirror.table())) {
    const Source* first = source_of(feed.stream);
    if (!first) continue;
    ListedRoute playing = lister.list(feed, *first, feed.backup ? source_of(feed.backup->stream) : nullptr);
    const auto is_it = [&](const ListedRoute& it) {
      return it.route.output == playing.route.output && it.route.selected().id == playing.route.selected().id;
    };
    if (std::ranges::none_of(listed.routes, is_it)) listed.outgoing.push_back(std::move(playing));
  }
}

void list_held_mutes(const Status& status, std::vector<ListedOutput>& listed) {
  for (const media::OutputId output : status.held_mutes) {
    if (output >= listed.size()) continue;
    listed[output].settings[Setting::mute] = listed[output].sounding[Setting::mute] = 1;
    listed[output].is_pending = listed[output].is_mute_pending = true;
  }
}

ListedDevice list_device(const Receivers& receivers, const Mirror& mirror, LocalTime now) {
  const StatusLink& link = mirror.link();
  const RouteLister lister(receivers, mirror, now);
  const std::optional<Table> draft = mirror.routes_at(link.device_time(now));
  const Table& table = draft ? *draft : mirror.outlook_of_routes();

  ListedDevice listed{mirror.device().node, mirror.device().name, mirror.is_live() && !mirror.may_have_changed_leader(),
                      mirror.table().head().version()};
  const Outputs outputs = table.outputs();
  const Table& reported = mirror.table();
  const bool is_heard = &table == &reported && !reported.has_rows(Table::Kind::kOutgoing);
  listed.outputs = is_heard ? list_settings(outputs, outputs)
                            : list_settings(outputs, sounding(reported.outputs(), reported.outgoing()));
  for (const media::Route& route : table.routes(outputs))
    listed.routes.push_back(
        lister.list(feed_of(route), *table.source(stream_key(route.stream)), backup_of(table, route)));
  for (auto& [cue, change] : armed_changes(table))
    listed.cues.push_back({cue->id(), {cue->at()}, std::move(change), cue->scene()});
  listed.uid = mirror.device().uid;
  listed.same_routes_since = mirror.table().head().routes_version();
  listed.has_queue = has_entry(mirror, [](const Mailbox::Entry& it) { return !it.op.has_close(); });
  for (const Leg leg : kLegs) listed.reachable[leg] = link.reachable(leg, now);
  if (link.status()) {
    list_held_mutes(*link.status(), listed.outputs);
    listed.show_version = link.status()->show.version;
    listed.health = link.status()->health;
    listed.health_age = link.status_age(now);
  }
  list_outgoing(receivers.plant(), mirror, lister, listed);
  listed.is_in_doubt = mirror.is_in_doubt();
  listed.may_have_more = receivers.freshness().may_have_more(mirror);
  if (mirror.is_live()) {
    listed.held = listed.version;
    list_playing(receivers.plant(), mirror, lister, listed, now);
  } else {
    listed.may_lack_edits = lister.has_changes_under_way() || mirror.mailbox().has_changes();
  }
  return listed;
}

/// What a list of scenes needs of one receiver.
struct SceneHolder {
  std::string name;
  std::function<Table()> outlook;
  std::optional<std::set<std::string>> settled;  ///< see settled_scenes()
};

/// The scenes of which the receiver can have no share that the store has lost. No value if that is true of all.
/// A save goes to every receiver that has not been heard, and so settles its share whatever it had.
std::optional<std::set<std::string>> settled_scenes(const Receivers& receivers, const Mirror& mirror) {
  if (!receivers.freshness().may_have_more(mirror)) return std::nullopt;
  std::set<std::string> scenes;
  for (const auto& [number, entry] : mirror.mailbox().entries()) {
    if (entry.inherited && mirror.is_in_doubt()) continue;
    if (entry.op.patch().restores()) return std::nullopt;
    scenes.insert(entry.op.has_save() ? entry.op.save().scene() : entry.op.erase());
  }
  return scenes;
}

void list_shares(const Table& table, const std::string& receiver, std::map<std::string, ListedScene>& by_name) {
  for (const proto::Share* share : table.shares()) {
    ListedScene& scene = by_name.try_emplace(share->scene(), ListedScene{share->scene()}).first->second;
    scene.receivers.push_back(receiver);
    for (const media::Route& route : table.routes(outputs_of(table, *share))) {
      scene.routes.push_back({Verb::add, receiver, route.output, table.source(stream_key(route.stream))->name,
                              route.first_channel, route.channels, route.delay_samples});
      if (route.stream.dialect) scene.routes.back().foreign = route.stream;
      const auto is_its_own = [&](const proto::Route& it) { return it.output() == route.output && it.has_delay(); };
      if (std::ranges::none_of(share->routes(), is_its_own)) scene.without_delay.push_back(scene.routes.size() - 1);
      const Source* backup = backup_of(table, route);
      if (!backup) continue;
      scene.routes.push_back(
          {Verb::backup, receiver, route.output, backup->name, route.backup->first_channel, route.channels});
      if (backup->stream.dialect) scene.routes.back().foreign = backup->stream;
    }
  }
}

std::vector<ListedScene> list_scenes(const std::vector<SceneHolder>& holders) {
  std::map<std::string, ListedScene> by_name;
  for (const SceneHolder& holder : holders) list_shares(holder.outlook(), holder.name, by_name);
  std::vector<ListedScene> listed;
  for (auto& each : by_name) {
    ListedScene& scene = listed.emplace_back(std::move(each.second));
    const auto unheard = std::ranges::find_if(
        holders, [&](const SceneHolder& it) { return it.settled && !it.settled->contains(scene.name); });
    if (unheard != holders.end()) scene.unheard = unheard->name;
  }
  return listed;
}

}  // namespace

std::vector<ListedDevice> list_devices(const Receivers& receivers, const std::vector<std::string>& unheard_keepers,
                                       const Outlet& outlet, LocalTime now) {
  std::optional<ShowTime> time = receivers.time().time_despite_slow_reports(now);
  // That estimate may rest on a slow report for a moment, though quicker ones are at hand.
  for (const auto& [uid, mirror] : receivers.mirrors()) {
    const StatusLink& link = mirror.link();
    if (link.reachable(now) && link.status()->health.clock.state == timing::LockState::locked)
      time = std::max(time, link.device_time(now));
  }
  std::vector<ListedDevice> listed;
  for (const Mirror* mirror : present(receivers)) {
    ListedDevice& device = listed.emplace_back(list_device(receivers, *mirror, now));
    for (ListedRoute& route : device.routes) {
      if (unheard_keepers.empty() || route.standing != Standing::acknowledged) continue;
      route.standing = Standing::unconfirmed;
      route.reason = fmt::format("its names may have changed, and the keepers {} have not been heard",
                                 fmt::join(unheard_keepers, ", "));
    }
    device.addresses = outlet.addresses_of(mirror->device().uid);
    const std::optional<Status>& status = mirror->link().status();
    if (!status) continue;
    // A report is as old as its own date says, which counts its journey too. One with no date may have taken as long
    // as the last round trip.
    const Duration journey =
        time && status->time ? *time - *status->time - device.health_age : mirror->link().round_trip();
    if (journey > 0ns && journey < kLongestJourney) device.health_age += journey;
  }
  return listed;
}

SceneSnapshot snapshot_scenes(const Receivers& receivers) {
  const auto holders = std::make_shared<std::vector<SceneHolder>>();
  std::size_t routes = 0;
  for (const Mirror* mirror : present(receivers)) {
    holders->push_back({mirror->device().name, mirror->deferred_outlook(), settled_scenes(receivers, *mirror)});
    for (const proto::Share* share : mirror->table().shares()) routes += share->routes_size();
    for (const auto& [number, entry] : mirror->mailbox().entries()) {
      for (const proto::Op::Save& scene : entry.op.patch().scenes()) routes += scene.routes().routes_size();
    }
  }
  return {routes, [holders] { return list_scenes(*holders); }};
}

namespace {

/// For people: what the locks will do to each armed cue that they touch, if nothing changes until its time.
std::map<RequestKey, std::string> obstacles_in(const Table& table) {
  std::map<RequestKey, std::string> obstacles;
  std::vector<const proto::Cue*> armed = table.cues();
  std::erase_if(armed, [](const proto::Cue* cue) { return cue->fired() > 0; });
  Outputs outputs = armed.empty() ? Outputs{} : table.outputs();
  if (std::ranges::none_of(outputs, is_locked)) return obstacles;
  for (const proto::Cue* cue : armed) {
    const EditResult result = run_edits(cue->edits(), table, outputs);
    if (result.met_a_lock) {
      obstacles[cue->request()] = result.trouble;
    } else if (!result.left_out.empty()) {
      obstacles[cue->request()] =
          fmt::format("it would change locked outputs of {}, and will leave them out", table.show().name());
    }
  }
  return obstacles;
}

}  // namespace

std::vector<ArmedChange> list_armed(const Receivers& receivers, const RequestLog& log, LocalTime now) {
  const std::optional<ShowTime> time = receivers.time().show_time(now);
  std::map<std::pair<std::int64_t, RequestKey>, ArmedChange> by_time;
  const auto change_for = [&](RequestKey request, std::int64_t at, const proto::Cue* cue) -> ArmedChange& {
    const auto [found, is_new] = by_time.try_emplace({at, request}, ArmedChange{.what = "a patch", .at = {at}});
    if (const RequestLog::Entry* entry = is_new ? log.find(request) : nullptr) {
      found->second = {entry->reply.id, entry->who, entry->what, {at}};
    } else if (cue && found->second.id.empty()) {
      found->second.id = cue->id();
      if (!cue->scene().empty()) found->second.what = "recall scene " + cue->scene();
    }
    return found->second;
  };
  for (const Mirror* mirror : present(receivers)) {
    const std::string& name = mirror->device().name;
    const std::map<RequestKey, std::string> obstacles = obstacles_in(mirror->table());
    for (const proto::Cue* cue : mirror->outlook_of_routes().cues()) {
      // The outlook fires a cue ahead of its time if an entry waits behind it.
      const proto::Cue* known = time && cue->scheduled() ? mirror->table().cue(cue->request()) : cue;
      if ((known && known->fired() > 0) || (time && cue->at() <= media::sample_at(*time).n)) continue;
      const proto::Receipt* receipt = mirror->table().receipt(cue->request());
      ArmedChange& change = change_for(cue->request(), cue->at(), cue);
      (mirror->is_live() && receipt && !receipt->unsaved() ? change.armed : change.unconfirmed).push_back(name);
      if (obstacles.contains(cue->request())) change.obstacles.push_back(obstacles.at(cue->request()));
    }
    for (const auto& [number, entry] : mirror->mailbox().entries()) {
      const RequestKey target = entry.op.withdraw().request();
      const proto::Cue* cue = mirror->table().cue(target);
      if (cue || entry.op.withdraw().has_at())
        change_for(target, cue ? cue->at() : entry.op.withdraw().at(), cue).withdrawing.push_back(name);
    }
  }
  std::vector<ArmedChange> listed;
  listed.reserve(by_time.size());
  for (auto& each : by_time) listed.push_back(std::move(each.second));
  return listed;
}

}  // namespace corvane::control
