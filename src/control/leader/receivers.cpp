#include "control/leader/receivers.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "control/codec.hpp"
#include "control/leader/late_retry.hpp"
#include "control/table/edit.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

/// The bound on show time gives way by half a millisecond meanwhile.
constexpr Duration kBetweenTimeChecks = 5s;
/// A scene's parts are paced, and do not leave in one burst that no buffer would hold.
constexpr Duration kLongestBurst = 1ms;
/// For an entry that waits for room on a link.
constexpr Duration kBetweenAdmissions = 20ms;
/// By then every receiver that is running has been heard.
constexpr Duration kTimeToBeHeard = 1200ms;
/// A table that is further ahead of show time than this was changed before that went back.
constexpr Duration kLeastJump = 5s;
/// For the leader's own work, and the receiver's answer.
constexpr Duration kLeadForEachReceiver = 200us;
constexpr std::int64_t kBytesOfAPart = 200;

void end(proto::Op& op, const proto::Op::End& end) {
  *op.mutable_end() = end;
  op.clear_at();
  op.clear_scheduled();
  op.clear_sources();
}

/// Another store may have refused an entry that this leader has found in its own, and a receiver that has lost its disk
/// has no receipt to stop that. A mute waits for nobody, and nor does a scene that others are about to play.
bool may_be_refused(const Mailbox::Entry& entry) {
  const proto::Op& op = entry.op;
  return entry.inherited && !entry.is_armed_elsewhere &&
         ((op.has_patch() && !is_of_mutes(op)) || op.has_recall() || op.has_save() || op.has_erase());
}

/// A version cuts out every stream that it does not name. The outlook may be wrong about which those will be, so this
/// names all that the table has, and all that any queued entry can bring it.
void name_sources(proto::Op& version, const Mirror& mirror, const Plant& plant) {
  Streams streams;
  for (const auto& [key, source] : mirror.table().sources()) streams.insert(key);
  for (const auto& [number, entry] : mirror.mailbox().entries()) {
    if (&entry.op == &version) break;
    for (const mapped::Source& each : entry.op.sources()) {
      if (const std::optional<Source> source = from_mapped<Source>(each)) streams.insert(stream_key(source->stream));
    }
  }
  for (const StreamKey key : streams) {
    const Plant::Stream* stream = is_foreign_key(key) ? nullptr : plant.find(key);
    if (stream) name_source(version, stream->source);
  }
}

std::map<StreamKey, Source> sources_of(const Plant& plant) {
  std::map<StreamKey, Source> sources;
  for (const Plant::Stream& each : plant.streams) {
    if (!each.removed) sources.emplace(stream_key(each.source.stream), each.source);
  }
  return sources;
}

/// Those of the `former` sources that have other channels in `next`, or have changed between sound and pictures. Any
/// other change leaves the same routes whichever version brings it.
std::vector<Source> reshaped(const std::map<StreamKey, Source>& former, const std::map<StreamKey, Source>& next) {
  const auto shape = [](const Source& it) { return std::pair(channels_of(it.stream), it.stream.format.index()); };
  std::vector<Source> found;
  for (const auto& [key, source] : former) {
    if (next.contains(key) && shape(next.at(key)) != shape(source)) found.push_back(source);
  }
  return found;
}

bool brings_foreign_source(const Mailbox& mailbox) {
  return std::ranges::any_of(mailbox.entries(), [](const auto& each) {
    return std::ranges::any_of(each.second.op.sources(),
                               [](const auto& it) { return media::is_foreign(it.stream().id()); });
  });
}

bool ends_on_version(const Mailbox& mailbox, const ShowId& version) {
  const Mailbox::Entries& entries = mailbox.entries();
  const auto last =
      std::find_if(entries.rbegin(), entries.rend(), [](const auto& it) { return it.second.op.has_show(); });
  return last != entries.rend() && last->second.op.show().id() == version.digest;
}

}  // namespace

Receivers::Receivers(const Plant& plant, KeyServer& sender, std::vector<Event>& events, Listener& listener, Life life)
    : plant_(plant),
      sender_(sender),
      events_(events),
      listener_(listener),
      life_(life),
      random_(life),
      admission_(plant) {}

Result<std::size_t> Receivers::load(const Contents& store, LocalTime now) {
  opened_ = asked_time_ = line_free_ = now;
  std::size_t damaged = 0;
  std::set<std::string, std::less<>> prefixes;
  for (const Plant::Device& device : plant_.devices) {
    Mirror& mirror = mirrors_.try_emplace(device.uid, device, life_, Random(random_.next())).first->second;
    Result<std::size_t> loaded = mirror.load(store, now);
    if (!loaded) return loaded;
    damaged += *loaded;
    requests_.add(mirror);
    prefixes.insert(Mirror::prefix_of(device.uid));
    for (const auto& [number, entry] : mirror.mailbox().entries()) {
      if (entry.awaits_timer) timer_.add(device.uid, entry.op, true);
    }
  }
  const std::string first = Mirror::prefix_of(0);
  for (auto each = store.lower_bound(first); each != store.lower_bound(Mirror::prefix_of(~Uid{}) + '~'); ++each) {
    if (!prefixes.contains(std::string_view(each->first).substr(0, first.size()))) unclaimed_.insert(*each);
  }
  return damaged;
}

void Receivers::follow(const StoredShow& show, bool is_founded, bool is_from_nodes, LocalTime now) {
  const auto is_another_side = [&](std::uint64_t it) { return it != show_.digest && !ancestors_.contains(it); };
  const bool ends_a_fork = is_founded_ && std::ranges::any_of(show.ancestors, is_another_side);
  ancestors_ = {show.ancestors.begin(), show.ancestors.end()};
  show_ = show.id();
  show_accepted_ = show.accepted;
  is_founded_ = is_founded;
  has_fetched_show_ |= is_from_nodes;
  file_ = is_founded ? 0 : key_of(std::string(show.document.begin(), show.document.end()));
  is_crowded_ = plant_.has_crowded_trunk();
  bool has_forgotten = false;
  std::map<Uid, std::vector<Mailbox::Entry>> to_queue_again;
  for (const Plant::Device& device : plant_.devices) {
    const auto [place, is_new] = mirrors_.try_emplace(device.uid, device, life_, Random(random_.next()));
    Mirror& mirror = place->second;
    if (is_new) {
      std::ignore = mirror.load(unclaimed_, now);
      requests_.add(mirror);
    }
    // An earlier life may have queued requests by another file, before it had founded any show.
    const bool is_of_another_file = !is_founded && std::ranges::any_of(mirror.mailbox().entries(), [&](const auto& it) {
      return it.second.op.has_show() && it.second.op.file() != file_;
    });
    // A table from the other side of a fork would pass over the versions by which these entries were read.
    const bool may_have_forked = ends_a_fork && !mirror.is_live();
    const bool is_stale = is_new || is_from_nodes || is_of_another_file;
    if (may_have_forked && !is_stale)
      to_queue_again[device.uid] = mirror.mailbox().entries_for_any_show(mirror.table().outputs());
    if (is_stale || may_have_forked) has_forgotten |= mirror.forget_all();
    if (device.removed) leaving_.try_emplace(device.uid, mirror.streams());
    if (!device.removed) leaving_.erase(device.uid);
    mirror.follow(device);
    // The other side's leader may have patched it.
    if (is_from_nodes || (may_have_forked && mirror.has_served())) mirror.note_old_store();
    if (is_new && !is_from_nodes) mirror.note_new();
    learn_sources(mirror);
  }
  admission_.reset();
  unsettle_all();
  // A receiver's table may prove to have streams that its mirror lacks, and its queued versions then name those as the
  // plant has them. So each must name now what the plant no longer has as it did.
  const std::map<StreamKey, Source> before = std::exchange(sources_, sources_of(plant_));
  const std::vector<Source> former = reshaped(before, sources_);
  for (auto& [uid, mirror] : mirrors_) {
    if (!former.empty()) mirror.name_in_versions(former);
    queue_version(mirror, now);
    for (Mailbox::Entry& entry : to_queue_again[uid]) mirror.push(std::move(entry));
    requests_.note_mail(mirror);
    claim(mirror);
    touch(uid);
  }
  if (has_forgotten) listener_.on_forgotten();
}

void Receivers::touch(Uid receiver) {
  stirred_.insert(receiver);
  touched_.insert(receiver);
}

void Receivers::learn_sources(const Mirror& mirror) const {
  for (const Table* table :
       {&mirror.table(), brings_foreign_source(mirror.mailbox()) ? &mirror.outlook() : &mirror.table()}) {
    for (auto each = table->sources().rbegin(); each != table->sources().rend() && is_foreign_key(each->first); ++each)
      plant_.learn({*each->second});
  }
}

/// A removal frees no room until the receiver has said that it plays the stream no more.
void Receivers::claim(const Mirror& mirror) {
  const Uid uid = mirror.device().uid;
  if (mirror.device().removed) return admission_.claim(uid, leaving_.contains(uid) ? leaving_.at(uid) : Streams{});
  Streams streams = mirror.streams();
  for (std::size_t i = 0; mirror.link().status() && i < mirror.link().status()->playing.size(); ++i) {
    const Feed& feed = mirror.link().status()->playing[i].feed;
    for (const StreamId id : {feed.stream, feed.backup ? feed.backup->stream : feed.stream}) {
      if (runs_the_show(mirror) && plant_.knows(id)) streams.insert(stream_key(plant_.stream(id).source.stream));
    }
  }
  admission_.claim(uid, streams);
}

/// It costs a pass over every route, so it is done only so often.
LocalTime Receivers::update_catch_up(LocalTime now) {
  constexpr Duration kInterval = 500ms;
  constexpr double kHeavyBitsPerSecond = 12e6;  // at its top speed a lighter sender adds about what admission leaves
  if (catch_up_revision_ == admission_.revision()) return LocalTime::never();
  if (now < catch_up_due_) return catch_up_due_;
  catch_up_revision_ = admission_.revision();
  catch_up_ = admission_.catch_up_limits(kHeavyBitsPerSecond);
  catch_up_due_ = catch_up_.empty() ? now : now + kInterval;
  for (const auto& [sender, limits] : catch_up_) stirred_.insert(sender);
  return LocalTime::never();
}

media::CatchUpLimits Receivers::catch_up_of(const Mirror& mirror) const {
  const auto found = catch_up_.find(mirror.device().uid);
  return found == catch_up_.end() ? media::CatchUpLimits{} : found->second;
}

void Receivers::keep_room_of(const std::function<std::map<Uid, Streams>()>& leaving) {
  if (leaving_.empty()) return;
  std::map<Uid, Streams> left = leaving();
  for (auto& [uid, streams] : std::exchange(leaving_, {})) {
    if (left.contains(uid)) (leaving_[uid] = std::move(streams)).merge(left[uid]);
    claim(at(uid));
  }
}

/// To be called whenever a receiver may have ceased to count as heard, or have come into doubt.
void Receivers::unsettle_all() {
  unsettled_.clear();
  for (const auto& [uid, mirror] : mirrors_) unsettled_.push_back(&mirror);
}

const std::vector<const Mirror*>& Receivers::unsettled() const {
  std::erase_if(unsettled_, [](const Mirror* it) {
    return it->device().outputs == 0 || (it->has_been_live() && !it->is_in_doubt());
  });
  return unsettled_;
}

const Mirror* Receivers::unheard() const {
  for (const Mirror* mirror : unsettled()) {
    if (!mirror->has_been_live()) return mirror;
  }
  return nullptr;
}

std::vector<const Mirror*> Receivers::those_that_may_have_more() const {
  std::vector<const Mirror*> found;
  if (is_cut_off_) {
    for (const auto& [uid, mirror] : mirrors_) found.push_back(&mirror);
  } else {
    found = unsettled();
  }
  std::erase_if(found, [this](const Mirror* it) { return !may_have_more(*it); });
  return found;
}

void Receivers::note_cut_off(bool is_cut_off, LocalTime now) {
  std::erase_if(beyond_a_split_,
                [this](Uid uid) { return !at(uid).may_have_changed_leader() || at(uid).device().removed; });
  is_cut_off_ = is_cut_off || !beyond_a_split_.empty();
  if (is_cut_off) doubt_the_silent(now);
}

void Receivers::note_lost_rival(LocalTime now) { beyond_a_split_.merge(doubt_the_silent(now)); }

std::set<Uid> Receivers::doubt_the_silent(LocalTime now) {
  constexpr Duration kBetweenReviews = 100ms;
  constexpr Duration kSoonestTakeover = 1700ms;
  std::set<Uid> silent;
  if (now < contact_review_at_) return silent;
  contact_review_at_ = now + kBetweenReviews;
  for (auto& [uid, mirror] : mirrors_) {
    if (mirror.link().heard_since(contact_review_at_ - kSoonestTakeover)) continue;
    mirror.note_lost_contact();
    if (mirror.mailbox().has_changes()) awaited_while_cut_off_.insert(uid);
    has_lost_contact_ |= mirror.may_have_changed_leader();
    silent.insert(uid);
  }
  return silent;
}

Receivers::Room Receivers::room_for(const std::map<Uid, Streams>& more) const {
  std::vector<Uid> in_doubt;
  for (const Mirror* mirror : unsettled()) {
    if (mirror->is_in_doubt() && !more.contains(mirror->device().uid)) in_doubt.push_back(mirror->device().uid);
  }
  return {admission_.admit(more), admission_.admit_beside(in_doubt, more)};
}

Duration Receivers::sending_time(const std::vector<Uid>& receivers) const {
  proto::Op listing;
  pack_receivers(listing, receivers, plant_);
  const std::int64_t bytes_of_list =
      (listing.list().receivers_size() + listing.list().runs_size()) * std::int64_t{sizeof(Uid)};
  Duration time{};
  for (const Uid receiver : receivers) {
    const Mirror& mirror = at(receiver);
    // A list is not sent again to a table that has it, as from the scene's save.
    const bool has_list = mirror.table().find(Table::Kind::kReceivers, listing.receivers()) != nullptr;
    const std::int64_t bytes = kBytesOfAPart + (has_list ? 0 : bytes_of_list);
    time += std::max(kLeadForEachReceiver, 2 * bytes * plant_.byte_time_to(mirror.device()));
  }
  return std::min(time, kLongestLead / 3);
}

// ---- Mailboxes

void Receivers::enqueue(Uid receiver, proto::Op op, bool admitted, LocalTime now, Version first_tried) {
  const std::optional<ShowTime> time = time_.time_despite_slow_reports(now);
  if (time) op.set_accepted(media::sample_at(*time).n);
  if (time && op.has_show() && show_accepted_) op.set_accepted(std::min(op.accepted(), show_accepted_->n));
  const bool is_timed = Mailbox::is_timed(op);
  if (is_timed) timer_.add(receiver, op, false);
  if (is_of_mutes(op)) early_mutes_.review(receiver);
  const bool may_join = (op.has_patch() && !is_of_mutes(op)) || op.has_recall();
  Mirror& mirror = mirrors_.at(receiver);
  mirror.push(
      {std::move(op), admitted || !may_join, is_timed, false, time ? std::nullopt : std::optional(now), first_tried});
  requests_.note_mail(mirror);
  if (may_join) claim(mirror);
  touch(receiver);
}

void Receivers::cancel(Uid receiver, RequestKey request, std::uint64_t digest, const proto::Op::End& ending) {
  Mirror& mirror = mirrors_.at(receiver);
  if (Mailbox::Entry* entry = mirror.edit_unsent(request, digest)) {
    end(entry->op, ending);
    mirror.save_entry(request, digest);
  }
  claim(mirror);
  touch(receiver);
}

bool Receivers::forget_needless(Uid receiver) {
  if (!mirrors_.at(receiver).forget_needless()) return false;
  claim(at(receiver));
  touch(receiver);
  listener_.on_forgotten();
  return true;
}

/// A version reaches a table through its mailbox, ahead of any edit that is read by it.
void Receivers::queue_version(Mirror& mirror, LocalTime now) {
  // An outlook is dear, and as a plant starts every receiver has this version waiting.
  if (is_founded_ && ends_on_version(mirror.mailbox(), show_)) return;
  const Table& outlook = mirror.outlook();
  if ((is_founded_ && outlook.show().id() == show_.digest) ||
      (mirror.device().removed && outlook.show().outputs() == 0))
    return;
  proto::Op op;
  set_show(op, show_.digest, show_.version, plant_, mirror.device(), {});
  // Only now does the plant have the streams as this version has them.
  name_sources(op, mirror, plant_);
  op.set_file(file_);
  add_precedences_(mirror.device().uid, outlook.show().number(), op);
  if (!has_run(outlook, op)) enqueue(mirror.device().uid, std::move(op), true, now);
}

/// Through the mailbox, and so behind any withdrawal.
void Receivers::queue_closings(Mirror& mirror, LocalTime now) {
  if (awaits_apply_(mirror.device().uid)) return;
  for (const std::uint64_t id : mirror.table().open_receipts()) {
    const proto::Receipt& receipt = mirror.table().find(Table::Kind::kReceipt, id)->receipt();
    const proto::Cue* cue = receipt.revocable() ? mirror.table().cue(id) : nullptr;
    if (!receipt.revocable() || (cue && cue->fired() == 0) || mirror.mailbox().is_closing(receipt.request())) continue;
    if (receipt.withdrawn_by() != 0) continue;
    proto::Op op;
    op.set_request(receipt.request());
    op.set_digest(receipt.digest());
    op.set_close(true);
    enqueue(mirror.device().uid, std::move(op), true, now);
  }
}

bool Receivers::runs_the_show(const Mirror& mirror) const {
  return is_founded_ && mirror.link().status() && mirror.link().status()->show == show_;
}

/// A session costs a sync of the store and one of the device's disk. On a first night the leader must listen for a
/// second before it founds the show, so blank devices are given their sessions meanwhile. Such a device is not live,
/// and is sent no entry, until it runs the show and has reported.
bool Receivers::may_attach(const Mirror& mirror) const {
  const std::optional<Status>& status = mirror.link().status();
  return runs_the_show(mirror) || (is_first_night_ && mirror.table().head().ByteSizeLong() == 0 && status &&
                                   status->show.uid == show_.uid && status->show.version == 0);
}

/// Empty if the entry must wait for the answer.
std::optional<Result<>> Receivers::admit(const Mirror& mirror, const Mailbox::Entry& entry, LocalTime now) const {
  const Room room = room_for({{mirror.device().uid, mirror.streams_of(entry.op)}});
  const Mailbox::Entries& entries = mirror.mailbox().entries();
  // The keepers may be about to show that a removed receiver has given up its room.
  if (!room.known && !leaving_.empty() && now - opened_ < kTimeToBeHeard) return std::nullopt;
  // The entries before it may be about to make room.
  if (!room.known) return &entry == &entries.begin()->second ? std::optional(room.known) : std::nullopt;
  if (room.unheard) return room.unheard;
  // It waits for those receivers to be heard, but holds up no later request for one that is away.
  const auto is_near = [&](const auto& each) { return each.second.is_in_doubt() && each.second.link().reachable(now); };
  const bool may_wait =
      &entry == &entries.rbegin()->second || now - opened_ < kTimeToBeHeard || std::ranges::any_of(mirrors_, is_near);
  return may_wait ? std::nullopt : std::optional(room.unheard);
}

std::string Receivers::doubt_of_names(const proto::Op& op) const {
  for (const mapped::Source& source : op.sources()) {
    if (!op.has_patch() || source.stream().has_dialect() || vouches_for_names_(source.stream().sender())) continue;
    const auto sender = mirrors_.find(source.stream().sender());
    if (sender != mirrors_.end() && runs_the_show(sender->second)) continue;
    return fmt::format("the name {} may have changed, and neither its sender nor most keepers have been heard",
                       source.name());
  }
  return {};
}

void Receivers::clear_entries(Mirror& mirror, LocalTime now) {
  while (const Mailbox::Entry* next = mirror.next_to_clear()) {
    if (next->awaits_timer) return;
    const auto is_urgent = [](const auto& each) { return each.second.op.emergency(); };
    if (!doubt_of_names(next->op).empty() && std::ranges::none_of(mirror.mailbox().entries(), is_urgent)) return;
    // Its place among the armed changes must be known first.
    if (next->undated && !time_.show_time(now) && mirror.table().has_rows(Table::Kind::kCue)) return;
    if (may_be_refused(*next) && listener_.is_asking_keepers(now)) return;
    const bool was_admitted = next->admitted;
    const std::optional<Result<>> room = was_admitted ? Result<>() : admit(mirror, *next, now);
    if (!room) return;
    const auto complete = [&](Mailbox::Entry& entry) {
      entry.admitted = true;
      if (const auto time = entry.undated ? time_.show_time(*entry.undated) : std::nullopt)
        entry.op.set_accepted(media::sample_at(std::max(*time, ShowTime{})).n);
      if (!*room) end(entry.op, refusal_of(Refusal::overload, room->error().message));
      if (entry.first_tried != 0 && is_overtaken(entry, mirror, mirrors_, plant_))
        end(entry.op, ending_of(proto::Receipt::SUPERSEDED, "a later request reached it first"));
      if (const auto refusal = may_be_refused(entry) ? listener_.recorded_refusal(entry.op, now) : std::nullopt)
        end(entry.op, *refusal);
    };
    mirror.clear_next(complete, now);
    if (!was_admitted) claim(mirror);
  }
}

std::string Receivers::mailbox_waits_for(const Mirror& mirror, LocalTime now) const {
  if (!mirror.link().reachable(now)) return kUnreachable;
  const Status& status = *mirror.link().status();
  if (!is_founded_) return "the controller is catching up with the show";
  if (!runs_the_show(mirror)) return "it runs another version of the show than the controller";
  if (!mirror.is_live()) return "the controller is catching up with its table";
  if (!status.disk_trouble.empty()) return "it cannot save: " + status.disk_trouble;
  if (!status.time) return "it has no show time yet";
  if (mirror.mailbox().has_unsaved()) return "the controller has not saved it yet";
  const Mailbox::Entry* next = mirror.next_to_clear();
  if (std::string doubt = next ? doubt_of_names(next->op) : ""; !doubt.empty()) return doubt;
  if (next && !next->admitted) {
    const Room room = room_for({{mirror.device().uid, mirror.streams_of(next->op)}});
    if (!room.unheard) return room.unheard.error().message;
  }
  return mirror.table().open_receipts().empty() ? "it has not received the change yet"
                                                : "an earlier change is under way";
}

std::string Receivers::trouble() const {
  constexpr std::ptrdiff_t kMostNamed = 8;
  if (lost_.empty()) return fork_;
  const auto end = std::next(lost_.begin(), std::min(kMostNamed, std::ssize(lost_)));
  return fmt::format(
      "the store has gone back, and no table was found for {}{}: any routes, mutes and gains that were set there are "
      "lost. Check the patch, or restore a backup{}{}",
      fmt::join(lost_.begin(), end, ", "), end == lost_.end() ? "" : " and others", fork_.empty() ? "" : ". Also, ",
      fork_);
}

// ---- Hearing

bool Receivers::has_status(Uid receiver, std::uint64_t digest) const {
  const auto found = mirrors_.find(receiver);
  return found != mirrors_.end() && found->second.link().has_digest(digest);
}

void Receivers::hear_status_again(Leg leg, Uid receiver, LocalTime arrived) {
  mirrors_.at(receiver).link().hear_again(leg, arrived);
}

void Receivers::hear(Leg leg, Uid receiver, Message&& message, std::uint64_t digest, LocalTime arrived, LocalTime now) {
  Mirror& mirror = mirrors_.at(receiver);
  touch(receiver);
  if (auto* status = std::get_if<Status>(&message)) return hear(leg, mirror, std::move(*status), digest, arrived, now);
  if (const auto* report = std::get_if<proto::TableReport>(&message)) return hear(leg, mirror, *report, arrived, now);
  const auto* hello = std::get_if<proto::Hello>(&message);
  if (!hello || !may_attach(mirror) || !mirror.has_invited(*hello)) return;
  if (!runs_the_show(mirror) && hello->head().ByteSizeLong() > 0) return;
  // A fork goes by whether the store is old, which only the other devices can show.
  const auto has_shown = [](const auto& each) { return each.second.has_been_live(); };
  const bool is_fork = mirror.table().stamp().epoch() > 0 && may_have_forked(hello->head(), mirror.table().head());
  if (is_fork && now - opened_ < kTimeToBeHeard && !knows_store_is_old_ && std::ranges::none_of(mirrors_, has_shown)) {
    forked_.insert(receiver);
    if (forked_.size() == 1) return;
    note_old_store();
  }
  const bool is_old = mirror.hear(*hello, now);
  if (is_old && !is_fork) note_old_store();
  if (!is_old && !is_fork) return;
  // Times say nothing across a jump back. An empty store then takes its entry for the later, unless another leader
  // may have worked since. A store that has served this receiver knows that one has.
  const std::optional<ShowTime> present = time_.time_despite_slow_reports(now);
  const bool predates_a_jump = present &&
                               version_at(media::sample_at(*present + kLeastJump)) < hello->head().version() &&
                               !mirror.has_served() && mirror.first_reported_version() == ~Version{} &&
                               !awaited_while_cut_off_.contains(receiver);
  // What an old store has queued may have run long ago, or come before what another leader has done since.
  const auto is_earlier = [&](const Mailbox::Entry& entry) {
    if (!entry.undated)
      return is_old && !predates_a_jump && version_at({entry.op.accepted()}) < hello->head().version();
    const std::optional<ShowTime> time = time_.show_time(*entry.undated);
    return is_old && time && version_at(media::sample_at(*time)) < hello->head().version();
  };
  const bool has_forgotten = mirror.forget_stale(is_earlier);
  claim(mirror);
  if (has_forgotten) listener_.on_forgotten();
}

/// The doubt is saved, since the next leader will find a store that agrees with every device that it can hear.
void Receivers::note_old_store() {
  if (std::exchange(knows_store_is_old_, true) && !has_lost_contact_) return;
  has_lost_contact_ = false;
  lost_.merge(found_blank_);
  for (auto& [uid, mirror] : mirrors_) {
    mirror.note_other_leader();
    mirror.note_old_store();
    touch(uid);
  }
  unsettle_all();
}

void Receivers::hear(Leg leg, Mirror& mirror, Status&& status, std::uint64_t digest, LocalTime arrived, LocalTime now) {
  const std::optional<Status>& last = mirror.link().status();
  const bool plays_the_same = last && last->show == status.show &&
                              std::ranges::equal(last->playing, status.playing, {}, &Playing::feed, &Playing::feed);
  const StatusLink::News news = mirror.hear(leg, std::move(status), arrived, now);
  if (news == StatusLink::News::doubtful || news == StatusLink::News::old) return;
  if (!mirror.is_live() && mirror.mailbox().has_changes()) early_mutes_.review(mirror.device().uid);
  StatusLink& link = mirror.link();
  link.set_digest(digest);
  const Status& latest = *link.status();
  time_.hear(latest, arrived);
  if (const auto asked = link.take_answered()) {
    time_.hear_answer(latest, *asked);
    if (time_.heeds_answer(latest)) asked_time_ = now;
  }
  // Only an answer shows that all reports have turned slow, which dates requests and the reports themselves.
  if (now - asked_time_ >= kBetweenTimeChecks && time_.heeds_answer(latest)) {
    asked_time_ = now;
    link.challenge();
  }
  tell(mirror, link.take_incidents(), now);
  admission_.set_sound_system(mirror.device().uid, latest.health.sound_system);
  if (!plays_the_same) claim(mirror);
}

void Receivers::tell(const Mirror& mirror, const std::vector<Incident>& incidents, LocalTime now) {
  for (const Incident& incident : incidents) {
    if (std::holds_alternative<media::Gap>(incident.what)) gap_pace_.note_gap(mirror.device().uid, now);
    if (!mirror.device().removed) events_.emplace_back(DeviceIncident{mirror.device().node, incident});
  }
}

void Receivers::hear(Leg leg, Mirror& mirror, const proto::TableReport& report, LocalTime arrived, LocalTime now) {
  // See may_attach(). A device of an earlier build reports at once.
  if (!mirror.is_live() && (!mirror.link().status() || mirror.link().status()->show.version == 0)) return;
  const bool was_in_doubt = mirror.is_in_doubt();
  const Mirror::Reported reported = mirror.hear(leg, report, arrived);
  if (report.session() == mirror.table().stamp().session()) timer_.note_held(mirror.device().uid, report.held());
  if (reported == Mirror::Reported::nothing) return;
  requests_.follow(mirror, report.delta());
  const auto& rows = report.delta().rows();
  if (std::ranges::any_of(rows, &proto::Row::has_source)) learn_sources(mirror);
  if (reported == Mirror::Reported::first) {
    if (mirror.device().outputs > 0 && !mirror.table().has_rows(Table::Kind::kShow))
      (was_in_doubt ? lost_ : found_blank_).insert(mirror.device().name);
    mirror.edit_versions([&](proto::Op& version) { name_sources(version, mirror, plant_); });
    queue_version(mirror, now);
    listener_.on_live(mirror);
    if (mirror.mailbox().has_changes()) early_mutes_.review(mirror.device().uid);
    if (!report.set_aside().empty()) {
      fork_ = fmt::format(
          "the store and the disk of {} had different histories. The copy with {} lost, and is set aside on that disk: "
          "check its patch",
          mirror.device().name, report.set_aside());
    }
  } else {
    for (const proto::Row& row : rows) {
      if (row.has_receipt()) listener_.on_receipt(mirror, row.receipt());
    }
  }
  queue_closings(mirror, now);
  claim(mirror);
}

void Receivers::note_missing_pieces(Uid receiver) {
  mirrors_.at(receiver).link().note_missing_pieces();
  stirred_.insert(receiver);
}

// ---- Sending

LocalTime Receivers::run(bool may_lead, LocalTime now) {
  if (std::exchange(may_lead_, may_lead) != may_lead) {
    for (const auto& [uid, mirror] : mirrors_) stirred_.insert(uid);
  }
  const auto sending = [this](const std::vector<Uid>& receivers) { return sending_time(receivers); };
  const auto is_held_up = [&](Uid receiver) {
    return listener_.is_asking_keepers(now) &&
           std::ranges::any_of(at(receiver).mailbox().entries(), may_be_refused, &Mailbox::Entries::value_type::second);
  };
  for (const SceneTimer::Started& scene :
       timer_.run(is_founded_ && may_lead ? time_.show_time(now) : std::nullopt, now, sending, is_held_up)) {
    for (const Uid receiver : scene.receivers) touch(receiver);
    if (scene.moved_to) listener_.on_moved(scene.request, scene.digest, *scene.moved_to);
  }
  while (!agenda_.empty() && agenda_.begin()->first <= now) {
    stirred_.insert(agenda_.begin()->second);
    schedule(agenda_.begin()->second, LocalTime::never());
  }
  const LocalTime next_catch_up = update_catch_up(now);
  for (const Uid receiver : std::exchange(stirred_, {})) attend(receiver, now);
  const LocalTime next_mute =
      may_lead ? early_mutes_.run(mirrors_, plant_, sender_, line_free_, now) : LocalTime::never();
  const LocalTime next_send = std::min(next_mute, send(now));
  const LocalTime roll_call = timer_.roll_call_ends();
  return std::min({next_send, next_catch_up, timer_.release_due(), roll_call > now ? roll_call : LocalTime::never(),
                   agenda_.empty() ? LocalTime::never() : agenda_.begin()->first});
}

void Receivers::schedule(Uid receiver, LocalTime when) {
  agenda_.erase({std::exchange(scheduled_[receiver], when), receiver});
  if (when != LocalTime::never()) agenda_.insert({when, receiver});
}

/// The status that tells of a new session or version may have been lost. A removed device may have receipts that the
/// store lacks, and reports only to the controller that asked last. Once it has been heard, it is only answered.
LocalTime Receivers::poll_due(const Mirror& mirror, LocalTime now) const {
  const StatusLink& link = mirror.link();
  if (mirror.device().removed && mirror.has_been_live() && !link.is_prompted()) return LocalTime::never();
  return link.due(!mirror.is_live() || !runs_the_show(mirror) ||
                  (link.reachable(now) && link.status()->catch_up != catch_up_of(mirror)));
}

LocalTime Receivers::due(const Mirror& mirror, LocalTime now) const {
  return may_lead_ && may_attach(mirror) ? mirror.due(now) : LocalTime::never();
}

void Receivers::attend(Uid receiver, LocalTime now) {
  Mirror& mirror = mirrors_.at(receiver);
  if (runs_the_show(mirror)) clear_entries(mirror, now);
  LocalTime next = std::min(due(mirror, now), poll_due(mirror, now));
  if (next <= now) {
    if (in_outbox_.insert(receiver).second) outbox_.push_back(receiver);
    next = LocalTime::never();
  }
  if (mirror.link().open_gaps_due() <= now) tell(mirror, mirror.link().take_open_gaps(), now);
  next = std::min(next, mirror.link().open_gaps_due());
  schedule(receiver, mirror.next_to_clear() ? std::min(next, now + kBetweenAdmissions) : next);
}

LocalTime Receivers::send(LocalTime now) {
  line_free_ = std::max(line_free_, now);
  // A scene's lead allows only for its own parts, so those leave first.
  if (timer_.release_due() != LocalTime::never())
    std::stable_partition(outbox_.begin(), outbox_.end(), [this](Uid receiver) { return timer_.awaits(receiver); });
  while (!outbox_.empty() && line_free_ < now + kLongestBurst) {
    const Uid receiver = outbox_.front();
    outbox_.pop_front();
    in_outbox_.erase(receiver);
    Mirror& mirror = mirrors_.at(receiver);
    std::size_t bytes = 0;
    if (poll_due(mirror, now) <= now) {
      Poll poll = mirror.link().poll(now, lag_);
      poll.is_crowded = is_crowded_;
      poll.gap_interval = is_crowded_ ? 0ns : gap_pace_.interval();
      poll.catch_up = catch_up_of(mirror);
      bytes += sender_.send(receiver, poll);
    }
    if (due(mirror, now) <= now) {
      Message message = mirror.next_message(timer_.released(), now, lag_);
      const Mailbox::Entry* next = mirror.next_to_clear();
      if (auto* ops = std::get_if<proto::Ops>(&message); ops && next && next->inherited) {
        if (next->awaits_timer) ops->set_has_more(timer_.awaits_only_time());
        if (!next->awaits_timer && may_be_refused(*next) && listener_.is_asking_keepers(now)) ops->set_has_more(true);
      }
      const std::size_t sent = sender_.send(receiver, message);
      // A long message is paced, and has only begun to leave.
      if (const auto* ops = std::get_if<proto::Ops>(&message); ops && sent > 0) timer_.note_sent(receiver, *ops, now);
      bytes += sent;
    }
    line_free_ += plant_.byte_time_to(mirror.device()) * static_cast<std::int64_t>(bytes);
    attend(receiver, now);
  }
  if (timer_.release_due() <= now) {
    for (const Uid receiver : timer_.release()) {
      mirrors_.at(receiver).repeat_soon(now);
      attend(receiver, now);
    }
    proto::Release release;
    release.set_leader(life_);
    release.set_batch(timer_.released());
    sender_.send(ControlTransport::kEveryone, release);
  }
  return outbox_.empty() ? LocalTime::never() : line_free_;
}

// ---- Saving

bool Receivers::has_unsaved() const {
  while (!touched_.empty() && !at(*touched_.begin()).has_unsaved()) touched_.erase(touched_.begin());
  return !touched_.empty() || !saving_.empty();
}

void Receivers::begin_save(Transaction& transaction) {
  saving_.merge(touched_);
  touched_.clear();
  for (const Uid receiver : saving_) mirrors_.at(receiver).begin_save(transaction);
}

void Receivers::end_save() {
  for (const Uid receiver : std::exchange(saving_, {})) {
    Mirror& mirror = mirrors_.at(receiver);
    const std::optional<Version> version = mirror.end_save();
    if (version && !mirror.device().removed) events_.emplace_back(TableChanged{mirror.device().node, *version});
    stirred_.insert(receiver);
  }
}

}  // namespace corvane::control
