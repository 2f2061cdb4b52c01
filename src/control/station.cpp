#include "control/station.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

constexpr char kUnreachable[] = "it cannot be reached on either network";
constexpr char kCatchingUp[] = "the controller is catching up with its table";
constexpr char kUnsaved[] = "the controller has not saved it yet";
constexpr char kNoShowTime[] = "it has no show time yet";
constexpr char kHasOneLeg[] = " has only one leg";
constexpr char kWrongStream[] =
    "'s group carries another stream or format; its sender may have missed an edit of the show";
constexpr char kWithdrawnLate[] = "the withdrawal reached it too late, so it may have switched, and then switched back";
constexpr char kSwitching[] = "it is switching";

/// For a stream that is being sent to reach a receiver that has joined it, and for every other receiver to be heard.
constexpr Duration kLongestJoin = 3s;

std::string_view missing_legs(PerLeg<bool> arriving) {
  return arriving.red == arriving.blue ? "red and blue" : name(arriving.red ? Leg::blue : Leg::red);
}

std::string lacks_save(const std::optional<Status>& status, std::string_view what) {
  if (status && !status->disk_trouble.empty()) return "it cannot save: " + status->disk_trouble;
  return fmt::format("it has not saved the {} yet", what);
}

/// The part of `change` that a switch left for later, if any.
const Feed* defers(const Switch& made, const Change& change) {
  const auto feed = std::ranges::find_if(made.deferred, [&](const Feed& it) { return change.touches(it.outputs); });
  return feed == made.deferred.end() ? nullptr : &*feed;
}

}  // namespace

Session::News Station::hear(Leg leg, Status&& status, LocalTime arrived, LocalTime now) {
  const Session::News news = session.hear(leg, std::move(status), arrived, now);
  if (news != Session::News::fresh && news != Session::News::new_life) return news;
  if (news == Session::News::new_life) {
    confirming_ = ledger.touch();
    fetched_.clear();
    plays_confirmed_ = false;
    missing_.clear();
  }
  note_missing(arrived);

  const Status& latest = *session.status();
  if (!first_confirmed_under_) first_confirmed_under_ = latest.confirmed_under;
  Streams playing;
  for (const Playing& each : latest.playing) playing.insert(each.feed.stream);
  ledger.note_held(latest.table, std::move(playing));
  ledger.note_fired(latest.fired);
  news_ |= std::exchange(last_table_, latest.table) != latest.table;
  plays_confirmed_ |=
      latest.confirmed && !latest.switches.empty() && latest.switches.back().version == latest.table.version;
  const Serial last_switch = latest.switches.empty() ? 0 : latest.switches.back().serial;
  news_ |= std::exchange(last_switch_, last_switch) != last_switch || news == Session::News::new_life;
  return news;
}

bool Station::hear(Handover&& handover, const Ledger::LastLeader& last_leader) {
  const auto& status = session.status();
  if (!status || handover.controller != controller_ || handover.device != status->device) return false;
  if (reconciled() || awaits_show() || handover.table.id() != status->table) return false;
  for (const Page& page : handover.pages) {
    if (page.number >= next_page()) fetched_.push_back(page);
  }
  if (!handover.pages.empty() && next_page() < status->pages) return true;
  if (has_unknown_table()) {
    if (!ledger.meet(handover.table, fetched_, status->confirmed_under, last_leader, handover.edits)) return false;
    fetched_.clear();
  } else {
    ledger.adopt(std::exchange(fetched_, {}));
  }
  news_ = true;
  confirming_ = ledger.touch();
  return true;
}

Session::Wish Station::wish(Leader leader) const {
  Session::Wish wish{.leader = leader};
  if (!session.status() || awaits_show()) return wish;
  if (!reconciled()) return {.leader = leader, .wants_table = true, .wants_pages = next_page()};

  const TableId theirs = session.status()->table;
  const TableId saved = ledger.saved_id();
  // Settings come first. They bring the latency, and they tell an old store that this table is of a later show.
  // Until the store has that show, the saved table is of the show before.
  if (session.status()->show == show_.id() && show_.is_saved() && ledger.has_saved_choice()) {
    // Until it obeys this leader, it may take a table from a controller with another store, which this would overwrite.
    const bool obeys = session.status()->leader == leader;
    if (obeys && theirs != saved && (theirs.version < saved.version || theirs.version == 0)) wish.offered = saved;
    if (ledger.saved(confirming_)) wish.current = saved;
  }
  wish.pages_end = ledger.archive().saved_end();
  if (session.status()->pages < wish.pages_end) wish.offered_pages = session.status()->pages;
  wish.wants_news = std::ranges::any_of(ledger.awaited(), [&](const Awaited& it) { return ledger.saved(it.revision); });
  return wish;
}

Streams Station::streams(LocalTime now) const {
  if (!ledger.device().removed) return ledger.streams(session.device_time(now));
  Streams streams = removal ? Streams(removal->streams.begin(), removal->streams.end()) : Streams{};
  std::erase_if(streams, [&](StreamId stream) { return !plant_.knows(stream); });
  return streams;
}

const char* Station::queue_waits_for(LocalTime now) const {
  if (!session.reachable(now)) return kUnreachable;
  if (session.status() && has_later_show()) return "it has a later version of the show than the controller's store";
  if (!reconciled()) return kCatchingUp;
  if (show_.is_in_doubt()) return "the controller is catching up with the show";
  if (!session.device_time(now)) return kNoShowTime;
  return ledger.awaited().empty() ? kUnsaved : "an earlier change is under way";
}

std::optional<Progress> Station::judge(RequestKey request, LocalTime now) const {
  const auto is_its = [&](const auto& each) { return each.ticket.request == request; };
  if (const auto awaited = std::ranges::find_if(ledger.awaited(), is_its); awaited != ledger.awaited().end()) {
    return judge(*awaited, now);
  }
  if (std::ranges::none_of(ledger.queued(), is_its)) return std::nullopt;
  return Progress{ledger.device().name, Outcome::pending, queue_waits_for(now)};
}

Progress Station::judge(const Awaited& awaited, LocalTime now) const {
  Progress progress{.receiver = ledger.device().name, .version = awaited.version};
  if (!ledger.saved(awaited.revision)) {
    progress.reason = kUnsaved;
    return progress;
  }
  if (may_still_fire(awaited)) {
    progress.reason = session.reachable(now) ? "it is being withdrawn" : kUnreachable;
    return progress;
  }
  // Until the device has the receipt, a loss of the store would let a late copy take effect, or get another word.
  const bool has_outcome = awaited.verdict != Outcome::pending || awaited.proved;
  if (has_outcome && awaited.ticket.parts > 0 && !ledger.device().removed && !has_saved_receipt(awaited)) {
    progress.reason = session.reachable(now) ? lacks_save(session.status(), "answer") : kUnreachable;
    return progress;
  }
  if (awaited.verdict != Outcome::pending) return {progress.receiver, awaited.verdict, awaited.reason};
  if (const auto& proved = awaited.proved)
    return {progress.receiver, proved->outcome, proved->reason, proved->version, proved->from, proved->late};

  progress.reason = reconciled() ? lacks(awaited, progress) : kCatchingUp;
  if (progress.reason.empty() && awaited.ticket.show > 0 && awaited.change.cleared.empty())
    progress.reason = spare_lacks(awaited.ticket, now);
  if (progress.reason.empty()) {
    const Source* one_legged = one_legged_in(awaited.change.added);
    if (one_legged) progress.reason = one_legged->name + kHasOneLeg;
    if (progress.late && awaited.deadline) progress.reason = kWithdrawnLate;
    progress.outcome = awaited.ticket.emergency || one_legged ? Outcome::unprotected : Outcome::acknowledged;
    return progress;
  }
  if (!session.reachable(now)) progress.reason = kUnreachable;
  return progress;
}

bool Station::has_saved_receipt(const Awaited& awaited) const {
  return reconciled() && awaited.settled > 0 && session.status()->synced >= awaited.settled;
}

bool Station::note_outgoing() {
  if (!reconciled() || !session.status()->confirmed || session.status()->switches.empty()) return false;
  Feeds playing;
  for (const Playing& each : session.status()->playing) playing.push_back(each.feed);
  return ledger.note_outgoing(playing, session.status()->switches.back());
}

void Station::add_outgoing(Directive& directive) const {
  if (plays_confirmed_ || (!directive.table && !directive.current)) return;
  directive.outgoing = ledger.outgoing();
  directive.has_all_outgoing = ledger.has_all_outgoing();
}

bool Station::note_proofs(LocalTime now) {
  return ledger.note_proofs([&](const Awaited& awaited) {
    Progress progress = judge(awaited, now);
    return progress.outcome == Outcome::pending ? std::nullopt : std::optional(std::move(progress));
  });
}

/// A withdrawn request gets its outcome only when the receiver's disk and outputs are both rid of the cue.
bool Station::may_still_fire(const Awaited& awaited) const {
  if (ledger.device().removed || !ledger.table().withdrawal(awaited.ticket.request)) return false;
  if (!reconciled() || awaited.verdict == Outcome::pending) return true;
  const Status& status = *session.status();
  return status.synced < awaited.version || status.switches.empty() || status.switches.back().version < awaited.version;
}

bool Station::has_saved(RequestKey request) const {
  if (!reconciled() || !ledger.table().took(request)) return false;
  const auto awaited =
      std::ranges::find(ledger.awaited(), request, [](const Awaited& it) { return it.ticket.request; });
  return session.status()->synced >= (awaited == ledger.awaited().end() ? ledger.id().version : awaited->version);
}

bool Station::can_save(LocalTime now) const {
  return reconciled() && !ledger.device().removed && session.reachable(now) && session.device_time(now) &&
         session.status()->disk_trouble.empty();
}

bool Station::has_proved_table() const {
  if (!reconciled()) return false;
  const Status& status = *session.status();
  const Version version = ledger.id().version;
  if (status.synced != version || status.switches.empty()) return false;
  const Switch& last = status.switches.back();
  const auto is_proved = [&](const Playing& it) { return it.proved_on_both >= last.serial; };
  return last.version == version && session.heard_on_both() >= last.serial && last.deferred.empty() &&
         std::ranges::all_of(status.playing, is_proved) &&
         std::ranges::equal(status.playing, ledger.table().feeds, {}, &Playing::feed);
}

const Source* Station::one_legged_in(const Feeds& feeds) const {
  for (const Feed& feed : feeds) {
    if (!media::is_foreign(feed.stream) || !plant_.knows(feed.stream)) continue;
    if (const Source& source = plant_.stream(feed.stream).source; !source.stream.has_two_legs()) return &source;
  }
  return nullptr;
}

bool Station::give_up_overtaken(LocalTime now) {
  const media::SampleTime stamp = media::sample_at(session.device_time(now).value_or(ShowTime{}));
  return reconciled() && ledger.supersede([&](const Awaited& awaited) {
    return awaited.settled > 0 && ledger.saved(awaited.revision) &&
           !holds(awaited.change, ledger.saved_table().feeds_at(stamp));
  });
}

/// What stands between it and its acknowledgement. Empty if nothing does.
std::string Station::lacks(const Awaited& awaited, Progress& progress) const {
  const Status& status = *session.status();
  if (status.table.version < awaited.version) return "it has not received the change yet";

  const auto made = std::ranges::find_if(status.switches, [&](const Switch& each) {
    const bool settled = awaited.settled > 0 && each.version >= awaited.settled;
    return each.version >= awaited.version && !defers(each, awaited.change) &&
           (!awaited.ticket.at || each.cues_until >= *awaited.ticket.at || settled);
  });
  const bool switches = !awaited.change.cleared.empty() || awaited.ticket.show > 0 || awaited.deadline;
  if (switches && made != status.switches.end()) {
    progress.from = made->from;
    // A receiver that had lost show time cannot say when it took a withdrawal, and may have switched before that.
    const bool is_undated = made->from == media::SampleTime{} && status.time;
    const media::SampleTime taken = is_undated ? media::sample_at(*status.time) : made->from;
    // Nor does that time tell, if show time has gone back since the cue switched.
    const auto has_fired = [&](const Withdrawal& it) {
      return it.at == awaited.deadline && ledger.has_fired(it.request);
    };
    progress.late = awaited.deadline
                        ? taken >= *awaited.deadline || std::ranges::any_of(ledger.table().withdrawn, has_fired)
                        : awaited.ticket.at && made->from != *awaited.ticket.at;
  }

  if (status.synced < std::max(awaited.version, awaited.settled)) return lacks_save(session.status(), "change");
  if (status.saved_show < awaited.ticket.show) return "it has not saved its new settings yet";
  if (!status.confirmed) return "its table has not been confirmed since it powered up";
  if (!switches) return awaited.settled > 0 ? "" : kUnsaved;
  if (!status.time) return kNoShowTime;
  if (made == status.switches.end()) return lacks_switch(awaited);
  if (awaited.deadline && progress.late && !status.switches.back().deferred.empty()) return "it is switching back";
  return awaited.settled > 0 ? lacks_proof(awaited, *made) : kUnsaved;
}

/// A replacement changes no route, so nothing can overtake it. The spare proves whatever routes the node has by then.
std::string Station::spare_lacks(const Ticket& ticket, LocalTime now) const {
  if (!show_.has_spare(ledger.device().uid)) return {};
  const ShowReport* spare = show_.report_of(ledger.device().uid);
  if (!spare || spare->show.version < ticket.show) return "it has not reported on its new settings yet";
  const std::vector<Playing>& playing = session.status()->playing;
  for (const Feed& feed : ledger.table().feeds) {
    const Plant::Stream& stream = plant_.stream(feed.stream);
    const bool has_one_leg = one_legged_in({feed}) != nullptr;
    const auto it = std::ranges::find(playing, feed, &Playing::feed);
    if (it != playing.end() && (ticket.emergency || has_one_leg ? it->proved_on_one : it->proved_on_both) > 0) continue;
    if (is_off(stream, now)) continue;
    if (has_one_leg) return fmt::format("waiting for {} to arrive", stream.source.name);
    return fmt::format("waiting for {} to arrive on {}", stream.source.name,
                       missing_legs(it == playing.end() ? PerLeg<bool>{} : it->arriving));
  }
  return spare->input_trouble;
}

/// Whether its sender is out of reach. A foreign sender does not report, so it is when no receiver gets its stream.
bool Station::is_off(const Plant::Stream& stream, LocalTime now) const {
  if (stream.sender) return show_.is_absent(plant_.devices[*stream.sender].uid, ledger.device().uid, now);
  const StreamId id = stream.source.stream.id;
  const auto missing = missing_.find(id);
  if (missing == missing_.end() || missing->second.until - missing->second.since < kLongestJoin) return false;
  const auto arrives = [&](const Playing& it) { return it.feed.stream == id && (it.arriving.red || it.arriving.blue); };
  return std::ranges::none_of(all_, [&](const Station& it) {
    return it.session.status() && it.session.reachable(now) &&
           std::ranges::any_of(it.session.status()->playing, arrives);
  });
}

void Station::note_missing(LocalTime arrived) {
  const std::map<StreamId, Missing> before = std::exchange(missing_, {});
  for (const Playing& it : session.status()->playing) {
    if (!media::is_foreign(it.feed.stream) || it.arriving.red || it.arriving.blue || it.wrong_stream) continue;
    const auto earlier = before.find(it.feed.stream);
    missing_[it.feed.stream] = {earlier == before.end() ? arrived : earlier->second.since, arrived};
  }
}

std::string Station::lacks_switch(const Awaited& awaited) const {
  const std::vector<Switch>& switches = session.status()->switches;
  if (const Feed* feed = switches.empty() ? nullptr : defers(switches.back(), awaited.change);
      feed && plant_.knows(feed->stream)) {
    return fmt::format("waiting for {} to arrive on red and blue; the old route plays on",
                       plant_.stream(feed->stream).source.name);
  }
  return awaited.ticket.at ? "it is armed, and waits for its sample" : kSwitching;
}

std::string Station::lacks_proof(const Awaited& awaited, const Switch& made) const {
  Feeds feeds;
  for (const Playing& playing : session.status()->playing) feeds.push_back(playing.feed);
  if (!holds(awaited.change, feeds)) return kSwitching;

  for (const Playing& playing : session.status()->playing) {
    const Source* one_legged = one_legged_in({playing.feed});
    const Serial proved = awaited.ticket.emergency || one_legged ? playing.proved_on_one : playing.proved_on_both;
    if (proved >= made.serial || !awaited.change.touches(playing.feed.outputs)) continue;
    if (!plant_.knows(playing.feed.stream)) return kSwitching;
    if (playing.wrong_stream && !playing.arriving.red && !playing.arriving.blue) {
      return plant_.stream(playing.feed.stream).source.name + kWrongStream;
    }
    if (one_legged) return fmt::format("waiting for {} to arrive", one_legged->name);
    return fmt::format("waiting for {} to arrive on {}", plant_.stream(playing.feed.stream).source.name,
                       missing_legs(playing.arriving));
  }
  // A removal has no stream to show that a leg is alive. The report that followed its leave down each cable does.
  if (awaited.change.added.empty() && !awaited.ticket.emergency && session.heard_on_both() < made.serial) {
    return fmt::format("waiting to hear from it on {}", name(other(session.last_leg())));
  }
  return {};
}

ListedRoute Station::list(const Feed& feed, LocalTime now) const {
  const Source& source = plant_.stream(feed.stream).source;
  const auto listed = [&](Standing standing, std::string reason) {
    if (source.stream.dialect && source.stream.dialect->is_presumed()) {
      reason += (reason.empty() ? "" : "; ") + source.name + " came without an SDP, so its format is only presumed";
    } else if (source.stream.dialect && !source.stream.dialect->clock_offset) {
      reason += (reason.empty() ? "" : "; ") + source.name + " has its own clock, so it will slip now and then";
    }
    return ListedRoute{route_of(feed, source.stream), source.name, standing, std::move(reason)};
  };
  if (!reconciled() || !session.reachable(now)) return listed(Standing::unconfirmed, queue_waits_for(now));
  for (const Awaited& awaited : ledger.awaited()) {
    if (awaited.ticket.scheduled || !awaited.change.touches(feed.outputs)) continue;
    return listed(Standing::pending, judge(awaited, now).reason);
  }

  const Status& status = *session.status();
  const auto playing = std::ranges::find(status.playing, feed, &Playing::feed);
  if (playing == status.playing.end()) return listed(Standing::pending, status.time ? kSwitching : kNoShowTime);
  if (ledger.awaited().empty() &&
      (status.synced < ledger.oldest_with_same_routes() || status.synced > ledger.id().version)) {
    return listed(Standing::pending,
                  status.disk_trouble.empty() ? "it has not saved its table yet" : status.disk_trouble);
  }
  if (one_legged_in({feed})) {
    if (playing->arriving.red || playing->arriving.blue) return listed(Standing::unprotected, source.name + kHasOneLeg);
    return listed(Standing::silent, source.name + " is not arriving");
  }
  if (playing->arriving.red && playing->arriving.blue) {
    if (playing->proved_on_both > 0) return listed(Standing::acknowledged, {});
    return listed(Standing::unprotected, source.name + " has not been seen on both networks at once");
  }
  if (!playing->arriving.red && !playing->arriving.blue)
    return listed(Standing::silent,
                  source.name + (playing->wrong_stream ? kWrongStream : " is arriving on neither network"));
  return listed(Standing::unprotected,
                fmt::format("{} is not arriving on {}", source.name, missing_legs(playing->arriving)));
}

void Station::list_live(const Feeds& outlook, ListedDevice& listed, LocalTime now) const {
  const std::vector<Playing>& playing = session.status()->playing;
  const auto is_under_way = [&](const Awaited& it) {
    const Cue* cue = ledger.table().cue(it.ticket.request);
    return !it.change.cleared.empty() && !(cue && cue->scheduled && outlook == ledger.table().feeds);
  };
  listed.has_pending_routes = !std::ranges::equal(playing, outlook, {}, &Playing::feed) &&
                              (listed.has_queue || std::ranges::any_of(ledger.awaited(), is_under_way));
  // An apply may have removed or narrowed what it still plays.
  const auto fits = [&](const Playing& it) {
    const StreamId stream = it.feed.stream;
    return plant_.knows(stream) && !plant_.stream(stream).removed && check_fit(it.feed, ledger.device(), plant_);
  };
  if (!listed.has_pending_routes || !plays_confirmed_ || !session.reachable(now) || !std::ranges::all_of(playing, fits))
    return;
  listed.live.emplace();
  for (const Playing& each : playing) listed.live->push_back(list(each.feed, now));
}

ListedDevice Station::list(LocalTime now) const {
  ListedDevice listed{ledger.device().node, ledger.device().name, reconciled(), ledger.id().version};
  const Table table = ledger.outlook(session.device_time(now));
  const Feeds& outlook = table.feeds;
  for (const Feed& feed : outlook) listed.routes.push_back(list(feed, now));
  for (const Cue& cue : table.cues) listed.cues.push_back({cue.id, cue.at, cue.change});
  listed.same_routes_since = ledger.oldest_with_same_routes();
  listed.has_queue = !ledger.queued().empty();
  for (const Leg leg : kLegs) listed.reachable[leg] = session.reachable(leg, now);
  if (session.status()) {
    listed.health = session.status()->health;
    listed.health_age = session.status_age(now);
  }
  listed.is_in_doubt = is_in_doubt();
  listed.may_have_more =
      listed.is_in_doubt || (!listed.reconciled && ledger.device().outputs > 0 && !ledger.is_in_service() && !is_new);
  const auto is_due = [](const Awaited& it) { return !it.ticket.scheduled && it.change.touches(kAllOutputs); };
  const auto patches = [](const Operation& it) {
    return std::holds_alternative<Steps>(it.deed) || std::holds_alternative<RecallScene>(it.deed);
  };
  listed.may_lack_edits = !listed.reconciled && (std::ranges::any_of(ledger.queued(), patches) ||
                                                 std::ranges::any_of(ledger.awaited(), is_due));
  if (!listed.reconciled) return listed;
  list_live(outlook, listed, now);
  listed.held = session.status()->table.version;
  if (!listed.has_queue && listed.held >= listed.same_routes_since) return listed;
  listed.plays_instead.emplace();
  for (const Playing& playing : session.status()->playing) {
    if (!plant_.knows(playing.feed.stream)) continue;
    listed.plays_instead->push_back(route_of(playing.feed, plant_.stream(playing.feed.stream).source.stream));
  }
  return listed;
}

std::vector<std::size_t> receivers_in_doubt(const std::vector<Station>& stations) {
  std::vector<std::size_t> devices;
  for (std::size_t device = 0; device < stations.size(); ++device) {
    if (stations[device].is_in_doubt()) devices.push_back(device);
  }
  return devices;
}

bool is_store_old(const std::vector<Station>& stations) {
  return std::ranges::any_of(stations, [](const Station& it) { return it.ledger.was_behind(); });
}

}  // namespace corvane::control
