#include "control/term.hpp"

#include <algorithm>
#include <limits>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr char kEpochKey[] = "epoch";

/// Beyond this, one status raises the epoch by one step at most, so that no box can make it wrap. A store that has lost
/// such an epoch still climbs back to it.
constexpr std::uint64_t kHighestHonestEpoch = std::uint64_t{1} << 62;
constexpr std::uint64_t kLongestEpochStep = 1 << 20;

/// To reach every receiver despite some loss, join the streams, and arm the switch.
constexpr Duration kSceneLead = 200ms;
/// From then on, no edit before a scene waits for another's proof, or the scene would miss the others' release.
constexpr Duration kLeastLeadInQueue = 160ms;
/// From then on, a scene that one receiver still cannot take is given to the others.
constexpr Duration kLeastLeadHeld = 130ms;
/// One receiver's outcome can be proved again after a crash, so it can wait for the others'.
constexpr Duration kOutcomeSaveDelay = 200ms;
constexpr Duration kSaveRetry = 500ms;
constexpr Duration kQueuePoll = 10ms;
/// The bound on show time gives way by half a millisecond meanwhile.
constexpr Duration kBetweenTimeChecks = 5s;
/// In characters, of the routes that an alarm names.
constexpr std::size_t kLongestList = 400;
/// With more requests pending, a receiver that is away would soon hold up the scenes of all the others.
constexpr std::size_t kCrowded = kMostWaiting * 9 / 10;

/// A scene's tables are paced, and do not leave in one burst that no buffer would hold.
constexpr Duration kLongestBurst = 1ms;

/// The streams of the show that a patch has named, in the sense that the store gave to their names.
std::vector<StreamId> named_streams(const Operation& operation) {
  std::vector<StreamId> streams;
  const auto* steps = std::get_if<Steps>(&operation.deed);
  if (!steps || operation.ticket.show > 0) return streams;
  for (const Step& step : steps->list) {
    if (step.names_stream() && !media::is_foreign(step.feed.stream)) streams.push_back(step.feed.stream);
  }
  return streams;
}

bool is_imminent(const Operation& operation) { return operation.ticket.at && !operation.ticket.scheduled; }

/// Whether its queue has a scene for several receivers, whose sample is less than `within` ahead.
bool has_scene_queued(const Station& station, Duration within, LocalTime now) {
  const std::optional<ShowTime> time = station.session.device_time(now);
  return time && std::ranges::any_of(station.ledger.queued(), [&](const Operation& it) {
           if (!is_imminent(it) || it.ticket.parts < 2) return false;
           const Duration lead = media::time_of(*it.ticket.at) - *time;
           return lead > 0ns && lead < within;
         });
}

/// The scenes that some receiver in reach has in its queue behind an edit, or behind another such scene. All scenes
/// share one release, so an earlier one's would arm the other receivers without that one.
std::set<RequestKey> scenes_behind_edits(const std::vector<Station>& stations, LocalTime now) {
  std::set<RequestKey> held;
  for (std::size_t before = SIZE_MAX; std::exchange(before, held.size()) != held.size();) {
    for (const Station& station : stations) {
      if (station.ledger.queued().size() < 2 || !station.reconciled() || !station.session.reachable(now)) continue;
      const std::optional<ShowTime> time = station.session.device_time(now);
      if (!time) continue;
      bool is_behind = false;
      for (const Operation& it : station.ledger.queued()) {
        const Duration lead = is_imminent(it) ? media::time_of(*it.ticket.at) - *time : 0ns;
        if (is_behind && it.ticket.parts > 1 && lead > kLeastLeadHeld && lead < kLongestLead)
          held.insert(it.ticket.request);
        is_behind |= !it.ticket.at || held.contains(it.ticket.request);
      }
    }
  }
  return held;
}

/// Adds the first request in the queue that came after an armed change fell due, if the receiver's time has not reached
/// that yet. Its time is known only by its reports, which may be slow, or may have waited out a pause of the
/// controller.
std::set<RequestKey> with_request_behind_cue(std::set<RequestKey> held, const Ledger& ledger, ShowTime device_time,
                                             ShowTime time) {
  ShowTime first = ShowTime::never();
  const auto consider = [&](media::SampleTime at) {
    if (at > media::sample_at(device_time)) first = std::min(first, media::time_of(at));
  };
  for (const Cue& cue : ledger.table().cues) {
    if (cue.scheduled) consider(cue.at);
  }
  for (const Operation& it : ledger.queued()) {
    if (it.ticket.scheduled && it.ticket.at) {
      consider(*it.ticket.at);
    } else if (it.accepted && first <= *it.accepted && first <= time && time < *it.accepted + kLongestLead) {
      // The wait has an end, since the receiver may be on another show time.
      held.insert(it.ticket.request);
      break;
    }
  }
  return held;
}

/// The outputs that a request names. A retry sets none where its first try was taken.
std::vector<ReceiverOutputs> outputs_patched(const Operations& operations, const std::vector<Station>& stations) {
  constexpr std::size_t kMostListed = 16;
  std::vector<ReceiverOutputs> patched;
  for (const auto& [device, operation] : operations) {
    const Ledger& ledger = stations[device].ledger;
    if (ledger.took(operation.ticket.request)) continue;
    const auto* recall = std::get_if<RecallScene>(&operation.deed);
    const auto* steps = std::get_if<Steps>(&operation.deed);
    if ((recall && ledger.table().share(recall->name)) || (steps && steps->list.size() > kMostListed)) {
      patched.push_back({ledger.device().uid, kAllOutputs});
    } else if (steps) {
      for (const Step& step : steps->list) {
        const auto [first, count] = step.feed.outputs;
        patched.push_back({ledger.device().uid, {first, std::max<std::uint16_t>(count, 1)}});
      }
    }
  }
  return patched;
}

/// Whether this is a retry for the earliest safe sample, whose first try has had its sample at that receiver.
bool has_switched_before(const Operation& operation, const Ledger& ledger) {
  const RequestKey request = operation.ticket.request;
  const auto* recall = std::get_if<RecallScene>(&operation.deed);
  return is_imminent(operation) && !operation.inherited && ledger.took(request) && !ledger.table().cue(request) &&
         (!recall || ledger.table().share(recall->name));
}

bool has_only_first_table(const std::vector<Station>& stations, Uid device) {
  return std::ranges::any_of(stations, [&](const Station& it) {
    return it.ledger.device().uid == device && it.session.status() && it.session.status()->table.version == 0;
  });
}

/// Not its author, so that a colleague's retry is still a retry.
std::uint64_t digest_of_request(Request request) {
  request.who.clear();
  if (request.offset) request.at.reset();
  const auto forget_what_may_differ = [](Edit& edit) {
    if (edit.announced) edit.foreign.reset();
    if (edit.foreign) edit.foreign->uid = 0;
  };
  if (auto* patch = std::get_if<Patch>(&request.action)) std::ranges::for_each(patch->edits, forget_what_may_differ);
  if (auto* save = std::get_if<SaveScene>(&request.action); save && save->routes)
    std::ranges::for_each(*save->routes, forget_what_may_differ);
  if (auto* apply = std::get_if<ApplyShow>(&request.action); apply && !apply->purpose.empty()) {
    *apply = {.purpose = apply->purpose};
  }
  return digest_of(encode(request));
}

/// The same, or the digest of the request's `first_try` if that was this very request, as an earlier build sent or read
/// it.
std::uint64_t digest_of_retry(const Request& request, const History::Entry* first_try, const ShowCompiler& compiler,
                              const Plant& plant) {
  const std::uint64_t digest = digest_of_request(request);
  if (!first_try || first_try->digest == digest) return digest;
  Request earlier = request;
  earlier.offset.reset();
  const auto is_first_try = [&] { return digest_of_request(earlier) == first_try->digest; };
  if (is_first_try()) return first_try->digest;
  if (auto* apply = std::get_if<ApplyShow>(&earlier.action); apply && compiler.as_earlier_builds_read) {
    for (Blob& file : compiler.as_earlier_builds_read(apply->file)) {
      apply->file = std::move(file);
      if (is_first_try()) return first_try->digest;
    }
  }
  // It sent a route by SAP as the SDP of that moment, which may not be announced now.
  auto* patch = std::get_if<Patch>(&earlier.action);
  if (!patch || patch->edits.size() != 1 || !patch->edits.front().announced) return digest;
  Edit& edit = patch->edits.front();
  edit.announced = false;
  if (edit.foreign && is_first_try()) return first_try->digest;
  for (const auto& [id, known] : plant.foreign) {
    if (known.source.name != edit.stream) continue;
    edit.foreign = known.source.stream;
    edit.foreign->id = 0;
    if (is_first_try()) return first_try->digest;
  }
  return digest;
}

}  // namespace

Term::Term(const Context& context, StoredShow stored, ShowServer::Origin origin, Life life, const Contents& store,
           LocalTime now)
    : show_(context.show),
      compiler_(context.compiler),
      plant_(show_.plant),
      sender_(context.sender),
      outlet_(context.outlet),
      events_(context.events),
      own_uid_(context.own_uid),
      show_server_(show_, std::move(stored), origin, context.courier, outlet_.keys(), now),
      apply_due_(now),
      admission_(plant_),
      intake_(plant_, stations_, admission_),
      leader_{1, life},
      asked_time_(now),
      opened_(now),
      line_free_(now),
      save_at_(now),
      retry_at_(now) {
  has_crowded_trunk_ = plant_.has_crowded_trunk();
  add_stations();
  load(store);
  follow_removals(now);
  abandon_orphans();
  show_server_.set_unacknowledged(!applying_.empty());
  if (const std::vector<RequestKey>& applies = show_server_.stored()->recent; applying_.empty() && !applies.empty()) {
    if (history_.find(applies.back())) show_server_.note_acknowledged();
  }
  settle_show(now);
  roll_call_.open();
  epoch_wanted_ = leader_.epoch;
  for (std::size_t device = 0; device < stations_.size(); ++device) stirred_.insert(device);
}

void Term::add_stations() {
  stations_.reserve(plant_.devices.size());
  for (std::size_t device = stations_.size(); device < plant_.devices.size(); ++device) {
    stations_.emplace_back(plant_, plant_.devices[device], show_server_, stations_, leader_.life);
  }
  scheduled_.resize(stations_.size(), LocalTime::never());
  in_outbox_.resize(stations_.size());
}

Leadership Term::leadership() const {
  const std::string trouble = failure_.empty() ? show_server_.lag() : failure_;
  return {true, leader_.epoch, trouble.empty() ? damage_ : trouble};
}

void Term::load(const Contents& store) {
  std::size_t damaged = 0;
  for (const auto& [key, value] : store) {
    if (key == kEpochKey) {
      leader_.epoch = from_stored<std::uint64_t>(value).value_or(0) + 1;
    } else if (key == ShowServer::kStoreKey) {
      damaged += !format_of(value);
    } else if (key == ShowServer::kSeatsKey) {
      damaged += !show_server_.load_added_seats(value);
    } else if (key.starts_with(Memos::kPrefix)) {
      damaged += !memos_.load(key, value);
    } else if (key.starts_with(History::kPrefix)) {
      damaged += !history_.load(value);
    } else if (key.starts_with(Refusals::kPrefix)) {
      damaged += !refusals_.load(value);
    }
  }
  for (const auto& [key, value] : store) damaged += key.starts_with(UnsaidWord::kPrefix) && !load_word(value);
  for (Station& station : stations_) {
    damaged += station.ledger.load(store);
    has_served_ |= station.ledger.has_served();
  }
  if (damaged > 0) {
    damage_ = fmt::format("{} of the store's records were corrupt: routes and scenes come from the devices", damaged);
  }
}

/// Empty if no receiver of that name has a part of the request. One that has been removed may have.
std::optional<Progress> Term::judge_at(const std::string& receiver, RequestKey request, LocalTime now) const {
  const auto device = intake_.device_named(receiver);
  std::optional<Progress> progress = device ? stations_[*device].judge(request, now) : std::nullopt;
  for (auto it = stations_.begin(); !progress && it != stations_.end(); ++it) {
    if (it->ledger.device().removed && it->ledger.device().name == receiver) progress = it->judge(request, now);
  }
  return progress;
}

/// A damaged record, or another show file, can leave a request with no operation to complete it.
void Term::abandon_orphans() {
  for (const auto& [order, entry] : history_.entries()) {
    const RequestKey request = key_of(entry.reply.id);
    for (std::uint32_t part = 0; part < entry.reply.receivers.size(); ++part) {
      const Progress& progress = entry.reply.receivers[part];
      if (progress.outcome != Outcome::pending || is_removal(entry.reply, part)) continue;
      const std::vector<RequestKey>& applied = show_server_.stored()->recent;
      if (progress.receiver == Progress::kTheShow && std::ranges::count(applied, request) > 0) {
        applying_.push_back({request, part});
        continue;
      }
      if (judge_at(progress.receiver, request, {})) continue;
      const auto device = intake_.device_named(progress.receiver);
      if (device && entry.reply.receivers.front().receiver != Progress::kTheShow) {
        const auto parts = static_cast<std::uint32_t>(entry.reply.receivers.size());
        stations_[*device].ledger.enqueue(
            {Lost{}, {.request = request, .part = part, .digest = entry.digest, .parts = parts}});
        unsaved_.insert(*device);
        continue;
      }
      history_.complete({request, part}, {progress.receiver, Outcome::superseded, "the store lost track of it"});
    }
  }
}

void Term::hear(Leg leg, std::size_t device, Status&& status, LocalTime arrived, LocalTime now) {
  Station& station = stations_[device];
  const Session::News news = station.hear(leg, std::move(status), arrived, now);
  stirred_.insert(device);
  if (news == Session::News::doubtful || news == Session::News::old) return;

  const Status& latest = *station.session.status();
  time_.hear(latest, arrived);
  if (const auto asked = station.session.take_answered()) {
    time_.hear_answer(latest, *asked);
    if (time_.heeds_answer(latest)) asked_time_ = now;
  }
  ask_time(station, now);
  if (latest.time) history_.date_patches(*latest.time);
  batch_.hear(device, latest);
  show_server_.note(latest.show, plant_.devices[device].name, arrived);
  for (Incident& incident : station.session.take_incidents()) {
    if (!plant_.devices[device].removed) events_.emplace_back(DeviceIncident{plant_.devices[device].node, incident});
  }
  if (latest.leader.life != leader_.life) note_earlier_leader(latest.leader.life, now);
  // Either another controller leads, or this store is old. The next commit shows which.
  const bool outranked = latest.leader.life != leader_.life && latest.leader.epoch >= epoch_wanted_;
  if (outranked)
    epoch_wanted_ = std::min(latest.leader.epoch, std::max(epoch_wanted_, kHighestHonestEpoch) + kLongestEpochStep) + 1;
  const bool obeyed_another = latest.confirmed_under != 0 && latest.confirmed_under != leader_.life;
  if (outranked || (obeyed_another && !has_served_)) note_old_store(now);
  if (news == Session::News::new_life) unsaved_.insert(device);
  if (news == Session::News::new_life || outranked) save_at_ = std::min(save_at_, arrived);
}

/// Only an answer tells a request that comes after an armed change from one before it, if the links have turned slow.
void Term::ask_time(Station& station, LocalTime now) {
  if (now - asked_time_ < kBetweenTimeChecks || !time_.heeds_answer(*station.session.status())) return;
  asked_time_ = now;
  const auto is_armed = [](const Station& it) {
    return std::ranges::any_of(it.ledger.table().cues, &Cue::scheduled) ||
           std::ranges::any_of(it.ledger.queued(), [](const Operation& each) { return each.ticket.scheduled; });
  };
  if (std::ranges::any_of(stations_, is_armed)) station.session.challenge();
}

void Term::note_earlier_leader(Life life, LocalTime now) {
  if (life == 0 || std::exchange(earlier_leader_, life) == life) return;
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    if (stations_[device].ledger.note_earlier_leader(life)) save_now({device}, now);
  }
}

/// The doubt is saved, since the next leader will find a store that agrees with every device that it can hear.
void Term::note_old_store(LocalTime now) {
  if (std::exchange(knows_store_is_old_, true)) return;
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    if (stations_[device].reconciled() || plant_.devices[device].outputs == 0) continue;
    stations_[device].ledger.set_may_be_old(true);
    save_now({device}, now);
  }
}

void Term::hear(std::size_t device, Handover&& handover, LocalTime now) {
  if (!stations_[device].hear(std::move(handover), last_leader())) return;
  if (stations_[device].ledger.was_behind()) note_old_store(now);
  note_misfit(stations_[device]);
  note_fork(stations_[device]);
  compare_receipts(device, now);
  std::set<RequestKey> removing;
  for (const std::size_t leaver : leaving_) removing.insert(stations_[leaver].removal->batch());
  read_removal_marks(stations_[device], removing);
  stirred_.insert(device);
  unsaved_.insert(device);
  save_at_ = retry_at_;
}

Ledger::LastLeader Term::last_leader() const {
  std::map<Life, std::size_t> named;
  std::size_t devices = 0;
  std::size_t unheard = 0;
  for (const Station& station : stations_) {
    if (station.ledger.device().removed) continue;
    ++devices;
    const std::optional<Life> leader = station.first_confirmed_under();
    unheard += !leader;
    if (leader.value_or(0) != 0) ++named[*leader];
  }
  bool is_open = 2 * unheard > devices;
  for (const auto& [life, count] : named) {
    if (2 * count > devices) return {life, false};
    is_open |= 2 * (count + unheard) > devices;
  }
  return {0, is_open};
}

void Term::note_fork(Station& station) {
  const std::optional<Table> lost = station.ledger.take_fork();
  if (!lost) return;
  std::string routes;
  for (const Feed& feed : lost->feeds) {
    if (routes.size() > kLongestList) break;
    routes += fmt::format(", {} on output {}", lost->source(feed.stream).name, feed.outputs.first + 1);
  }
  damage_ = fmt::format("the store and the disk of {} had different histories: check the patch. One was set aside{}",
                        station.ledger.device().name, routes.empty() ? "" : ", with" + routes.substr(1));
}

void Term::note_pieces(std::size_t device, bool lacking) {
  if (stations_[device].session.note_pieces(lacking)) stirred_.insert(device);
}

Duration Term::scene_lead() const { return kSceneLead + 2 * commit_took_; }

Reply Term::submit(const Request& request, LocalTime now) {
  const RequestKey key = key_of(request.id);
  const std::uint64_t digest = digest_of_retry(request, history_.find(key), compiler_, plant_);
  if (auto answer = earlier_answer(request, digest, now)) return *answer;
  if (!failure_.empty()) return {request.id, Outcome::unavailable, {}, "the controller cannot save: " + failure_};
  if (show_server_.may_be_another_show()) return {request.id, Outcome::unavailable, {}, show_server_.lag()};
  if (std::holds_alternative<ApplyShow>(request.action)) return apply(request, digest, now);
  if (std::string wait = show_server_.names_wait_for(now);
      !wait.empty() && !std::holds_alternative<Withdraw>(request.action))
    return {request.id, Outcome::unavailable, {}, std::move(wait)};

  auto plan = check(request, now);
  // A store that had lost such an apply might grant a late copy of what was refused because of it.
  if (!plan && !applying_.empty() && !show_server_.has_quorum())
    return {request.id, Outcome::unavailable, {}, plan.error().reason + ", but an apply is pending"};
  if (!plan) return reject(request, digest, plan.error(), now);
  Operations& operations = plan->operations;
  if (operations.empty()) return answer_without_receivers(request, digest, plan->is_cut_short, now);
  if (std::string wait = names_wait_for(operations, now); !wait.empty())
    return {request.id, Outcome::unavailable, {}, std::move(wait)};
  Reply accepted{.id = request.id, .at = operations.begin()->second.ticket.at};
  std::vector<std::size_t> devices;
  for (const auto& [device, operation] : operations) devices.push_back(device);
  pencil_.add(operations.begin()->second.ticket, {devices.begin(), devices.end()});
  if (const auto* save = std::get_if<SaveScene>(&request.action)) tell_newcomers(save->name, operations, now);
  std::vector<ReceiverOutputs> patched = outputs_patched(operations, stations_);
  for (auto& [device, operation] : operations) {
    operation.ticket.part = static_cast<std::uint32_t>(accepted.receivers.size());
    operation.ticket.parts = static_cast<std::uint32_t>(operations.size()) + plan->is_cut_short;
    operation.ticket.digest = digest;
    accepted.receivers.push_back({.receiver = plant_.devices[device].name});
    enqueue(device, std::move(operation), now);
  }
  if (plan->is_cut_short) {
    accepted.receivers.push_back({std::string(Progress::kTheShow), Outcome::superseded,
                                  "it was changed before the request had reached every receiver"});
  }
  save_at_ = now;
  history_.add({std::move(accepted), show_time(now), request.who, describe(request), digest, std::move(patched),
                request.at ? request.at : show_time(now)});
  mark_scene_request(request, operations, now);
  return std::get<Reply>(events_.emplace_back(*reply(key, now)));
}

void Term::enqueue(std::size_t device, Operation operation, LocalTime now) {
  Ledger& ledger = stations_[device].ledger;
  operation.accepted = time_.time_despite_slow_reports(now);
  if (!operation.accepted) undated_.try_emplace(operation.ticket.request, now);
  ledger.enqueue(std::move(operation));
  if (ledger.queued().size() + ledger.awaited().size() > kCrowded) ledger.make_room();
  admission_.claim(device, stations_[device].streams(now));
  stirred_.insert(device);
  unsaved_.insert(device);
}

/// Counts back to when it was accepted. Of one that was found in the store, only that it was before this term is known.
ShowTime Term::date_of(const Operation& undated, LocalTime now) const {
  const auto found = undated_.find(undated.ticket.request);
  const LocalTime accepted = found != undated_.end() ? found->second : undated.inherited ? opened_ : now;
  return std::max(*show_time(accepted), ShowTime{});
}

std::optional<Reply> Term::reply(RequestKey request, LocalTime now) const {
  const History::Entry* entry = history_.find(request);
  std::optional<Reply> reply = entry ? history_.as_told(*entry) : refusals_.find(request);
  for (const Refusing& each : refusing_) {
    const Reply& unsaid = each.word.reply;
    if (key_of(unsaid.id) != request || each.is_refusal() == (entry != nullptr)) continue;
    if (!entry) reply = Reply{.id = unsaid.id, .reason = "the controller is saving its refusal: " + unsaid.reason};
    if (each.waits_for.empty()) continue;
    reply->reason = entry ? "too few devices have saved its answer; " + each.waits_for + " has not"
                          : fmt::format("{} {} has saved that: {}", kAboutToBeRefused, each.waits_for, unsaid.reason);
  }
  if (!reply || reply->outcome != Outcome::pending) return reply;
  if (entry && entry->reply.outcome == Outcome::pending) explain_wait(*reply, now);
  if (!failure_.empty()) reply->reason = "the controller cannot save: " + failure_;
  return reply;
}

void Term::explain_wait(Reply& reply, LocalTime now) const {
  const RequestKey request = key_of(reply.id);
  for (Progress& progress : reply.receivers) {
    if (progress.outcome != Outcome::pending) continue;
    if (progress.receiver == Progress::kTheShow) progress.reason = acknowledgement_waits_for(now);
    if (is_removal(reply, &progress - reply.receivers.data())) {
      progress.reason = fmt::format(
          "it may play on until it is reached; if it is off, run `corvane show apply FILE --switched-off {}`",
          progress.receiver);
    } else {
      progress = judge_at(progress.receiver, request, now).value_or(progress);
    }
    // Only attend() ends a wait, so that what is said here is never taken back.
    progress.outcome = Outcome::pending;
  }
  sum_up(reply);
}

void Term::keep_memo(const std::string& name, std::optional<std::string> text, LocalTime now) {
  memos_.keep(name, std::move(text));
  save_at_ = now;
}

LocalTime Term::run(LocalTime now) {
  show_server_.review_claim(sender_.oldest_accepted(), now);
  show_server_.give_up_uncopied_file([this](Uid device) { return has_only_first_table(stations_, device); }, now);
  if (show_server_.run(now)) {
    for (std::size_t device = 0; device < stations_.size(); ++device) stirred_.insert(device);
    if (show_server_.has_unsaved_changes()) save_at_ = std::min(save_at_, now);
  }
  keep_own_version_latest(now);
  call_the_roll(now);
  while (!agenda_.empty() && agenda_.begin()->first <= now) {
    stirred_.insert(agenda_.begin()->second);
    schedule(agenda_.begin()->second, LocalTime::never());
  }
  const LocalTime next_refusal = attend_refusals(now);
  for (const std::size_t device : std::exchange(stirred_, {})) attend(device, now);
  const LocalTime next_switch = serve_switches(now);
  attend_removals(now);
  const LocalTime next_apply = attend_apply(now);
  const LocalTime next_save = save(now);
  const LocalTime next_send = send(now);
  return std::min({next_switch, next_refusal, next_apply, next_save, next_send, roll_call_.due(), batch_.due(),
                   show_server_.poll_ends(), agenda_.empty() ? LocalTime::never() : agenda_.begin()->first});
}

void Term::call_the_roll(LocalTime now) {
  if (!roll_call_.is_open() || !show_time(now)) return;
  stirred_.merge(roll_call_.begin(now));
  const std::set<std::size_t> finished = roll_call_.run(leader_, *show_time(now), scene_lead(), now);
  stirred_.insert(finished.begin(), finished.end());
  save_now(finished, now);
}

Session::Wish Term::wish_for(std::size_t device) const {
  const Session::Wish wish = stations_[device].wish(leader_);
  return roll_call_.withholds(device) && !wish.wants_table ? Session::Wish{leader_} : wish;
}

void Term::schedule(std::size_t device, LocalTime when) {
  agenda_.erase({std::exchange(scheduled_[device], when), device});
  if (when != LocalTime::never()) agenda_.insert({when, device});
}

void Term::attend(std::size_t device, LocalTime now) {
  Station& station = stations_[device];
  const bool may_give_up = station.ledger.ends_with_removal() && !station.removal;
  const bool is_gone =
      may_give_up && !station.session.reachable(now) && !show_server_.is_in_reach(station.ledger.device().uid, now);
  if (station.ledger.device().removed && (station.reconciled() || is_gone) && station.ledger.end_by_receipts())
    save_now({device}, now);
  if (station.reconciled()) station.ledger.set_may_be_old(false);
  if (station.note_outgoing()) save_now({device}, now);
  if (station.note_proofs(now)) save_now({device}, now);
  station.ledger.retire([&](const Awaited& awaited) {
    Progress progress = station.judge(awaited, now);
    if (progress.outcome == Outcome::pending || may_have_been_acknowledged(awaited)) return false;
    if (awaited.ticket.parts > 0) station.ledger.note(awaited.ticket.receipt(progress.outcome));
    const bool last = complete(awaited.ticket, std::move(progress), now);
    unsaved_.insert(device);
    save_at_ = std::min(save_at_, last ? now : now + kOutcomeSaveDelay);
    return true;
  });
  if (station.ledger.has_orphans() && station.has_proved_table()) station.ledger.acknowledge_orphans();
  if (show_time(now)) station.ledger.date_queue([&](const Operation& it) { return date_of(it, now); });
  if (station.give_up_overtaken(now)) save_now({device}, now);
  if (station.take_news()) admission_.claim(device, station.streams(now));

  LocalTime next = station.session.due(wish_for(device), now);
  if (station.ledger.device().removed && !station.session.reachable(now) && !station.session.is_prompted()) {
    next = LocalTime::never();
  } else if (next <= now) {
    if (!in_outbox_[device]) outbox_.push_back(device);
    in_outbox_[device] = true;
    is_outbox_sorted_ &= !unsent_cues_.contains(device);
    next = LocalTime::never();
  }
  schedule(device, may_give_up ? std::min(next, now + kQueuePoll) : next);
  if (station.ledger.has_work(station.session.device_time(now))) issuable_.insert(device);
}

/// A few nodes may all have missed a rename. So until most are heard, a stream's name counts only once its sender is.
std::string Term::unheard_sender(const Operation& operation) const {
  const auto is_heard = [](const Station& it) { return it.session.status().has_value(); };
  if (has_heard_most() || (!show_server_.has_heard_any() && std::ranges::none_of(stations_, is_heard))) return {};
  for (const StreamId stream : named_streams(operation)) {
    const std::optional<std::size_t> sender = plant_.stream(stream).sender;
    if (!sender) continue;
    const std::optional<Status>& status = stations_[*sender].session.status();
    const Plant::Device& device = plant_.devices[*sender];
    if (!status || !show_server_.vouches_for_names(device.uid, status->show)) return device.name;
  }
  return {};
}

/// An apply that too few nodes have saved is lost with the store, and so would be a route that only it made possible.
std::string Term::unsettled_name(std::size_t device, const Operation& operation) const {
  if (show_server_.has_quorum() || operation.ticket.emergency) return {};
  std::vector<StreamId> streams = named_streams(operation);
  const auto* save = std::get_if<SaveShare>(&operation.deed);
  if (save && save->feeds) std::ranges::transform(*save->feeds, std::back_inserter(streams), &Feed::stream);
  for (const StreamId stream : streams) {
    const Source& source = plant_.stream(stream).source;
    if (show_server_.is_unsettled(source.stream.uid)) return source.name;
  }
  const bool names_it = !streams.empty() || std::holds_alternative<Steps>(operation.deed);
  return names_it && show_server_.is_unsettled(plant_.devices[device].uid) ? plant_.devices[device].name : "";
}

/// In the queue, such a patch would miss its sample, or hold up a receiver that can take other changes.
std::string Term::names_wait_for(const Operations& operations, LocalTime now) const {
  for (const auto& [device, operation] : operations) {
    if (stations_[device].ledger.took(operation.ticket.request)) continue;
    if (show_server_.poll_ends() != LocalTime::never() && is_imminent(operation) && !named_streams(operation).empty())
      return "the controller has not heard from the nodes yet";
    if (const std::string name = unsettled_name(device, operation); !name.empty())
      return fmt::format("{} rests on an apply that is pending: {}", name, show_server_.quorum_waits_for());
    if (const std::string sender = unheard_sender(operation);
        !sender.empty() && stations_[device].session.reachable(now))
      return fmt::format("the controller has heard neither {} nor most nodes, so its names may be old", sender);
  }
  return {};
}

/// A receiver that missed an apply agrees with an old store about names that the crew has since given to others.
/// A scene would miss its sample while the first nodes report, so it waits only for a store that is known to be old.
bool Term::queue_awaits_show(const Ledger& ledger) const {
  const std::vector<Operation>& queued = ledger.queued();
  const auto lacks_sender = [&](const Operation& it) {
    return !ledger.took(it.ticket.request) && !unheard_sender(it).empty();
  };
  const auto is_emergency = [](const Operation& it) { return it.ticket.emergency; };
  if (std::ranges::any_of(queued, lacks_sender) && std::ranges::none_of(queued, is_emergency)) return true;
  if (!show_server_.is_in_doubt() || queued.empty()) return false;
  const auto has_new_names = [&](const Operation& it) {
    return !it.inherited && !ledger.took(it.ticket.request) && !named_streams(it).empty();
  };
  return !show_server_.lag().empty() || std::ranges::none_of(queued, is_imminent) ||
         std::ranges::any_of(queued, has_new_names);
}

/// A scene that was held goes into all its tables in the commit that takes the edit before it.
void Term::issue_all(LocalTime now) {
  if (issuable_.empty()) return;
  std::set<RequestKey> held = scenes_behind_edits(stations_, now);
  for (const std::size_t device : std::exchange(issuable_, {})) issue(device, held, now);
  while (!held.empty()) {
    const std::set<RequestKey> before = std::exchange(held, scenes_behind_edits(stations_, now));
    const auto is_freed = [&](const Operation& it) {
      return before.contains(it.ticket.request) && !held.contains(it.ticket.request);
    };
    if (held == before) return;
    for (std::size_t device = 0; device < stations_.size(); ++device) {
      if (std::ranges::any_of(stations_[device].ledger.queued(), is_freed)) issue(device, held, now);
    }
  }
}

void Term::issue(std::size_t device, const std::set<RequestKey>& held, LocalTime now) {
  Station& station = stations_[device];
  const auto time = station.session.device_time(now);
  if (!station.reconciled() || !time || roll_call_.waits_for(device)) return;
  if (queue_awaits_show(station.ledger)) return;
  drop_late_copies(device, now);
  for (const Operation& operation : station.ledger.queued()) {
    if (has_switched_before(operation, station.ledger)) history_.note_earlier_switch(operation.ticket.request);
  }

  const bool patient = station.session.reachable(Leg::red, now) && station.session.reachable(Leg::blue, now) &&
                       !has_scene_queued(station, kLeastLeadInQueue, now);
  Streams admitted;
  const auto admit = [&](const Operation& operation, const Change& change) -> std::optional<Result<>> {
    Streams streams = admitted;
    for (const Feed& feed : change.added) streams.insert(feed.stream);
    Result<> room = admission_.admit({{device, streams}});
    if (room && !operation.ticket.emergency) {
      const std::vector<std::size_t> unheard = receivers_in_doubt(stations_);
      room = admission_.admit_beside(unheard, {{device, streams}});
      // It waits for them to be heard, but it does not hold up later requests for a receiver that is away.
      const auto is_near = [&](std::size_t each) { return stations_[each].session.reachable(now); };
      const bool is_last = &operation == &station.ledger.queued().back();
      if (!room && (is_last || show_server_.has_just_opened(now) || std::ranges::any_of(unheard, is_near)))
        return std::nullopt;
    }
    return room.map([&] { admitted = streams; });
  };
  Feeds playing;
  for (const Playing& each : station.session.status()->playing) playing.push_back(each.feed);
  const std::set<RequestKey> waiting =
      with_request_behind_cue(held, station.ledger, *time, time_.time_despite_slow_reports(now).value_or(*time));
  if (station.ledger.issue(*time, patient, admit, playing, waiting)) {
    admission_.claim(device, station.streams(now));
    save_now({device}, now);
  } else {
    schedule(device, std::min(scheduled_[device], now + kQueuePoll));
  }
}

void Term::save_now(const std::set<std::size_t>& devices, LocalTime now) {
  unsaved_.insert(devices.begin(), devices.end());
  if (!devices.empty()) save_at_ = now;
}

/// One commit at a time, which takes in all that happened during the last.
LocalTime Term::save(LocalTime now) {
  if (commit_) return LocalTime::never();
  if (now < retry_at_) return retry_at_;
  if (const auto time = show_time(now)) save_now(pencil_.postpone(*time, scene_lead()), now);
  issue_all(now);
  if (now < save_at_) return save_at_;
  renew_removal_marks(now);

  commit_ = {std::exchange(unsaved_, {}), epoch_wanted_, now};
  save_at_ = LocalTime::never();
  Transaction transaction{{kEpochKey, to_stored(epoch_wanted_)}};
  show_server_.begin_save(transaction);
  memos_.begin_save(transaction);
  for (const std::size_t device : commit_->devices) stations_[device].ledger.begin_save(transaction, leader_.life);
  pencil_.begin_save();
  history_.begin_save(transaction);
  refusals_.begin_save(transaction);
  outlet_.commit(std::move(transaction));
  return LocalTime::never();
}

void Term::on_committed(LocalTime now) {
  const Commit done = *std::exchange(commit_, std::nullopt);
  commit_took_ = std::min<Duration>(std::max(now - done.began, commit_took_ * 3 / 4), 200ms);
  const std::set<std::size_t> held_back = pencil_.end_save(show_time(now).value_or(ShowTime{}), scene_lead());
  save_now(held_back, now);
  for (Reply& reply : history_.end_save()) events_.emplace_back(std::move(reply));
  for (Reply& reply : refusals_.end_save()) events_.emplace_back(std::move(reply));
  std::map<std::size_t, media::SampleTime> cued;
  for (const std::size_t device : done.devices) {
    if (held_back.contains(device)) continue;
    Ledger& ledger = stations_[device].ledger;
    const TableId before = ledger.saved_id();
    const auto at = first_near_cue(ledger.saved_table(), ledger.saving_table(), show_time(now).value_or(ShowTime{}));
    if (at) {
      cued[device] = *at;
      media::SampleTime& first = unsent_cues_.try_emplace(device, *at).first->second;
      first = std::min(first, *at);
    }
    ledger.end_save();
    if (ledger.saved_id() != before && !ledger.device().removed)
      events_.emplace_back(TableChanged{ledger.device().node, ledger.saved_id().version});
    stirred_.insert(device);
  }
  show_server_.end_save(now);
  memos_.end_save();
  add_to_batch(cued, now);
  failure_.clear();
  if (std::exchange(leader_.epoch, done.epoch) == done.epoch) return;
  for (std::size_t device = 0; device < stations_.size(); ++device) stirred_.insert(device);
}

void Term::add_to_batch(const std::map<std::size_t, media::SampleTime>& cued, LocalTime now) {
  if (cued.empty() && !batch_.is_open()) return;
  const bool is_incomplete = std::ranges::any_of(stations_, [&](const Station& it) {
    return it.reconciled() && it.session.reachable(now) && has_scene_queued(it, kLongestLead, now);
  });
  if (cued.size() < 2 && !batch_.is_open() && !is_incomplete) return;
  batch_.set_incomplete(is_incomplete);
  for (const auto& [device, at] : cued) {
    batch_.add(device, media::time_of(at) - *show_time(now), now);
    const std::optional<TableId> offered = wish_for(device).offered;
    if (offered && stations_[device].session.reachable(now)) batch_.await(device, offered->version);
  }
}

void Term::on_failed(std::string why, LocalTime now) {
  if (commit_) unsaved_.merge(commit_->devices);
  commit_.reset();
  failure_ = std::move(why);
  save_at_ = retry_at_ = now + kSaveRetry;
}

/// A scene's lead allows only for its own tables. So those with the soonest cue leave first, and those with none last.
void Term::sort_outbox() {
  std::ranges::stable_sort(outbox_, {}, [this](std::size_t device) {
    const auto cue = unsent_cues_.find(device);
    return cue == unsent_cues_.end() ? std::numeric_limits<std::int64_t>::max() : cue->second.n;
  });
}

LocalTime Term::send(LocalTime now) {
  if (!std::exchange(is_outbox_sorted_, true)) sort_outbox();
  line_free_ = std::max(line_free_, now);
  // Settings go first, so that a sender has them by the time that its receivers look for its new stream.
  Duration byte_time = Plant::kLeastByteTime;
  if (show_server_.due() <= now) {
    for (const Plant::Device& device : plant_.devices) {
      if (!device.removed) byte_time = std::max(byte_time, plant_.byte_time_to(device));
    }
  }
  while (show_server_.due() <= now && line_free_ < now + kLongestBurst) {
    line_free_ += byte_time * static_cast<std::int64_t>(show_server_.send_next(now));
  }
  for (; !outbox_.empty() && line_free_ < now + kLongestBurst; outbox_.pop_front()) {
    const std::size_t device = outbox_.front();
    Station& station = stations_[device];
    const Session::Wish wish = wish_for(device);
    Directive directive = station.session.direct(wish, now);
    directive.is_crowded = has_crowded_trunk_;
    if (wish.offered) directive.batch = batch_.number_for(device);
    const bool has_it = directive.batch > 0 && station.session.status()->held_aside == wish.offered->version;
    if (wish.offered && !has_it) directive.table = station.ledger.saved_table();
    if (directive.table && (show_server_.may_have_missed_an_apply() || show_server_.is_in_doubt()))
      directive.edits = station.ledger.saved_edits();
    station.add_outgoing(directive);
    if (wish.offered_pages) directive.pages = station.ledger.archive().pages(*wish.offered_pages, wish.pages_end);
    const std::size_t bytes = sender_.send(plant_.devices[device].uid, std::move(directive));
    line_free_ += plant_.byte_time_to(plant_.devices[device]) * static_cast<std::int64_t>(bytes);
    if (wish.offered) batch_.note_sent(device, bytes == 0, now);
    in_outbox_[device] = false;
    unsent_cues_.erase(device);
    schedule(device, std::min(scheduled_[device], station.session.due(wish, now)));
  }
  if (batch_.due() <= now) sender_.send(ControlTransport::kEveryone, Release{leader_.life, batch_.release()});
  return outbox_.empty() ? std::max(show_server_.due(), line_free_) : line_free_;
}

}  // namespace corvane::control
