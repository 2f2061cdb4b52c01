#include "control/show_server.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr Duration kFirstRepeat = 20ms;
constexpr Duration kSlowestRepeat = 400ms;

/// Three reports missed.
constexpr Duration kSilence = 3200ms;

/// A beacon and a report.
constexpr Duration kListening = 1200ms;

/// From the first report. Long enough for switches that lost power with the controller to come back.
constexpr Duration kListeningForMost = 5s;

/// A node that has been asked for its copy, and has sent nothing for this long, gives way to another.
constexpr Duration kSlowestSource = 100ms;

/// From the first report until every node in reach has answered a beacon.
constexpr Duration kPoll = 150ms;

/// So many nodes are given a copy, and so many must have saved it before an apply is acknowledged.
constexpr std::size_t kKeepers = 16;
constexpr std::size_t kCopiesNeeded = 3;

constexpr std::size_t kMostStrangers = 1024;

/// Versions are microseconds of show time, so none is near this. A claim far beyond it could only make them wrap.
constexpr ShowVersion kLatestHonestVersion = ShowVersion{1} << 62;
constexpr ShowVersion kLongestStep = 1 << 20;

constexpr char kRemedy[] = "switch on what is off, or apply the show again with --switched-off '*'";

std::optional<Key> copy_key(const KeyStore& keys, Generation generation) {
  const std::optional<Key> key = keys.ring().key_of(kControllers, generation);
  return key ? std::optional(derive_key(*key, "show copy")) : std::nullopt;
}

/// By their network cards, where those are known.
bool is_one_machine(const ShowReport& one, const ShowReport& other) {
  const bool has_red = one.red_card != 0 && other.red_card != 0;
  const bool has_blue = one.blue_card != 0 && other.blue_card != 0;
  if (!has_red && !has_blue) return one.box == other.box;
  return (has_red && one.red_card == other.red_card) || (has_blue && one.blue_card == other.blue_card);
}

}  // namespace

std::optional<StoredShow> decrypt_copy(Bytes copy, const KeyStore& keys) {
  for (const KeyGeneration& generation : keys.ring().generations) {
    if (const auto plain = decrypt(copy, *copy_key(keys, generation.number))) return decode<StoredShow>(*plain);
  }
  return std::nullopt;
}

ShowId StoredShow::id() const { return {uid, version, digest_of(document)}; }

bool StoredShow::lacks(const ShowId& other) const {
  if (other.uid != uid || other.version < kFirstShowVersion) return false;
  // A first version may have been numbered again. The list of ancestors may have lost its start.
  const bool can_tell =
      ancestors.empty() ? recent.empty() && other.version <= version
                        : other.version > ancestors.front().version || ancestors.front().version == kFirstShowVersion;
  if (!can_tell) return false;
  return std::ranges::count(ancestors, other.digest, &ShowId::digest) == 0 && other.digest != digest_of(document);
}

ShowServer::ShowServer(const CompiledShow& show, StoredShow stored, Origin origin, ControlTransport& courier,
                       const KeyStore& keys, LocalTime now)
    : show_(show),
      transport_(courier),
      keys_(keys),
      opened_(now),
      store_was_empty_(origin == Origin::file),
      is_new_store_(origin != Origin::store) {
  replace(std::move(stored));
  provisional_ = origin != Origin::store;
  if (origin != Origin::file) saved_ = {id_, provisional_};
}

void ShowServer::replace(StoredShow stored) {
  const bool is_renumbered = stored_ && stored_->recent == stored.recent;
  has_quorum_ = stored.quorums.empty() || (is_renumbered && has_quorum_);
  id_ = stored.id();
  chosen_.reset();
  must_count_ = true;
  stored_ = std::make_shared<const StoredShow>(std::move(stored));
  provisional_ = unacknowledged_ = false;
  is_copied_ = false;
  if (newest_ && !is_ahead(newest_->first)) newest_.reset();
  source_.reset();
  copy_.clear();
  index_members();
  weigh_fork();
}

void ShowServer::count_nodes_again() {
  has_heard_most_ = has_final_members_ = has_heard_rest_ = false;
  heard_most_at_.reset();
  weigh_heard();
  weigh_fork();
}

void ShowServer::note_own_acknowledged() {
  has_final_members_ |= stored_->spares.empty();
  weigh_heard();
}

/// The show's nodes that some chosen box fills.
template <class Chosen>
std::size_t ShowServer::count_nodes(Chosen chosen) const {
  std::set<Uid> nodes;
  for (const auto& [holder, box] : boxes_) {
    if (box.member && !box.member->removed && chosen(box)) nodes.insert(box.member->uid);
  }
  return nodes.size();
}

/// After a loss of the store, a node that has lost its disk too may be one that had saved the last apply.
void ShowServer::weigh_heard() {
  if (has_heard_most_ || 2 * boxes_.size() <= expected_) return;
  const std::size_t heard = count_nodes([](const Box&) { return true; });
  const std::size_t sure = count_nodes([&](const Box& box) { return remembers(box); });
  has_heard_most_ = heard == expected_ || 2 * (is_new_store_ && sure > 0 ? sure : heard) > expected_;
}

bool ShowServer::may_have_missed_an_apply() const {
  return !has_heard_most_ && (!is_new_store_ || count_nodes([&](const Box& box) { return remembers(box); }) > 0);
}

bool ShowServer::vouches_for_names(Uid sender, const ShowId& runs) const {
  const auto came_empty = [&](const Box& box) { return box.member->uid == sender && !remembers(box); };
  if (runs.version > 0 && count_nodes(came_empty) == 0) return true;
  // The sender has a new disk, so the others must answer for it, unless the whole plant is new.
  return 2 * count_nodes([](const Box&) { return true; }) > expected_ ||
         count_nodes([&](const Box& box) { return remembers(box); }) == 0;
}

/// A controller that started on an empty store with a draft may have given that to a few nodes with empty disks.
std::optional<ShowId> ShowServer::first_version_in_service(const ShowId& other) const {
  const std::size_t ours = count_nodes([&](const Box& box) { return box.brought == id_; });
  const std::size_t theirs = count_nodes([&](const Box& box) { return box.brought == other; });
  if (provisional_ && ours == 0) return other;
  if (is_run_by_most()) return id_;
  if (!has_heard_most_) return std::nullopt;
  // The nodes that report first are a matter of chance, so the rest get their turn if they could tip the count.
  const std::size_t unheard = expected_ - count_nodes([](const Box&) { return true; });
  if (!has_heard_rest_ && theirs <= ours && theirs + unheard > ours) return std::nullopt;
  return theirs > ours ? other : id_;
}

/// A version's number is a show time, which can be missing or go back. So of two histories, the one that most nodes run
/// wins whatever its number: they would not run it if an apply of the other had been acknowledged since.
void ShowServer::weigh_fork() {
  contender_.reset();
  if (unacknowledged_) return;
  std::set<std::uint64_t> weighed;
  for (const auto& [holder, box] : boxes_) {
    const ShowId& theirs = box.report.show;
    if (!box.member || theirs == id_ || !weighed.insert(theirs.digest).second) continue;
    if (theirs.version == kFirstShowVersion && uncopied_.contains(theirs.digest)) continue;
    if (is_ahead(theirs) || !stored_->lacks(theirs) || !may_claim(box.signer)) continue;
    if (theirs.version == kFirstShowVersion && id_.version == kFirstShowVersion) {
      const std::optional<ShowId> in_service = first_version_in_service(theirs);
      if (in_service == theirs) chosen_ = theirs;
      if (!in_service) contender_ = holder;
    } else if (const bool prevails = is_run_by_most(theirs, false);
               !prevails && !is_own_ && is_run_by_most(theirs, true)) {
      contender_ = holder;
    } else if (prevails ||
               (overrules_ && strangers_ > 0 && stored_->spares.empty() && searched_.insert(theirs.digest).second)) {
      // A box that has no place may be a spare that has lost its disk, and whose place only that version knows.
      chosen_ = theirs;
    }
  }
}

/// A present name outranks a former one, and both outrank the names of what has been removed.
void ShowServer::index_members() {
  by_uid_.clear();
  by_name_.clear();
  renamed_.clear();
  expected_ = 0;
  for (const Member& member : show_.members) {
    if (!member.has_settings()) continue;
    by_uid_[member.uid] = &member;
    expected_ += !member.removed;
    if (!member.removed) by_name_[member.names.front()] = &member;
    if (!member.removed && member.names.size() > 1) renamed_.push_back(&member);
  }
  for (const bool removed : {false, true}) {
    for (const Member& member : show_.members) {
      if (!member.has_settings() || member.removed != removed) continue;
      for (const std::string& name : member.names) by_name_.try_emplace(name, &member);
    }
  }
  for (auto& [holder, box] : boxes_) box.member = member_for(box.report);
  strangers_ = std::ranges::count(boxes_, nullptr, [](const auto& each) { return each.second.member; });
}

/// A box keeps the place that a controller gave it, even if its name has since gone to another.
const Member* ShowServer::member_for(const ShowReport& report) const {
  const auto fits = [&](const Member& member) {
    return report.is_grandmaster == (member.role == Member::Role::grandmaster) &&
           std::ranges::count(member.names, report.box) > 0;
  };
  const auto own = by_uid_.find(report.uid);
  const bool was_given = report.show.uid == id_.uid && report.show.version > 0;
  const bool has_place = was_given && own != by_uid_.end() && fits(*own->second);
  if (has_place && !own->second->removed) return own->second;
  const auto named = by_name_.find(report.box);
  if (named == by_name_.end() || !fits(*named->second)) return nullptr;
  // A node that was renamed has its box already, so a removed box of that name stays removed.
  const auto was_another = [&](const std::string& name) { return std::ranges::count(own->second->names, name) == 0; };
  const std::vector<std::string>& names = named->second->names;
  if (has_place && names.size() > 1 &&
      (names.front() != own->second->names.front() || std::ranges::any_of(names, was_another)))
    return own->second;

  // Two nodes have had this name, and the box has lost the disk that said which it is, or has been given that name.
  const auto weight_of = [&](const Member& member) {
    LocalTime latest{};
    for (const auto& [holder, box] : boxes_) latest = std::max(latest, box.heard);
    int weight = 0;
    for (const auto& [holder, box] : boxes_) {
      if (box.place != member.uid) continue;
      if (is_one_machine(box.report, report)) {
        weight = std::max(weight, 1);
      } else if (box.report.box != report.box && is_reachable(box, latest)) {
        return -1;
      }
    }
    return weight;
  };
  const Member* best = named->second;
  for (const Member* other : renamed_) {
    if (other != best && fits(*other) && weight_of(*other) > weight_of(*best)) best = other;
  }
  return best;
}

std::optional<Uid> ShowServer::place_of(const ShowReport& report) const {
  const Member* member = member_for(report);
  if (!member || member->removed || provisional_ || is_ahead(report.show)) return std::nullopt;
  return member->uid;
}

/// Of those that fill the node, the one that was heard last.
const ShowServer::Box* ShowServer::box_of(Uid node) const {
  const Member* member = by_uid_.at(node);
  const Box* last = nullptr;
  for (const std::string& name : member->names) {
    const auto box = boxes_.find(holder_of(name));
    if (box == boxes_.end() || box->second.member != member) continue;
    if (!last || box->second.heard > last->heard) last = &box->second;
  }
  return last;
}

const ShowReport* ShowServer::report_of(Uid node) const {
  const Box* box = box_of(node);
  return box ? &box->report : nullptr;
}

bool ShowServer::is_in_reach(Uid node, LocalTime now) const {
  const Box* box = box_of(node);
  // A removed box gets no new key, and nothing but its reports is believed under a retired one.
  const bool is_shut_out = box && box->member->removed && box->signer.generation < oldest_accepted_;
  return box && is_reachable(*box, now) && !is_shut_out;
}

bool ShowServer::is_absent(Uid node, Uid witness, LocalTime now) const {
  const Box* box = box_of(witness);
  return box && now - box->heard < kListening && box->heard - box->steady_since >= kListening &&
         !is_in_reach(node, now);
}

std::vector<std::string> ShowServer::boxes_of(Uid node) const {
  std::vector<std::string> names = by_uid_.at(node)->names;
  std::erase_if(names, [&](const std::string& name) {
    const auto box = boxes_.find(holder_of(name));
    if (box != boxes_.end()) return box->second.member != by_uid_.at(node);
    return std::ranges::any_of(show_.members, [&](const Member& other) {
      return other.uid != node && !other.removed && std::ranges::count(other.names, name) > 0;
    });
  });
  return names;
}

bool ShowServer::has_saved(const Removal& removal) const {
  return std::ranges::any_of(by_uid_.at(removal.receiver)->names, [&](const std::string& name) {
    const auto box = boxes_.find(holder_of(name));
    if (box == boxes_.end()) return false;
    const ShowReport& report = box->second.report;
    // Its box may have taken another place since.
    if (report.uid != removal.receiver && std::ranges::count(removal.boxes, name) == 0) return false;
    return report.show.uid == id_.uid && report.show.version >= removal.version && !report.owes_save();
  });
}

PerLeg<std::uint64_t> ShowServer::cards_of(Uid node) const {
  const Box* last = box_of(node);
  return last ? PerLeg<std::uint64_t>{last->report.red_card, last->report.blue_card} : PerLeg<std::uint64_t>{};
}

std::optional<ShowServer::Displaced> ShowServer::displaced_by(const CompiledShow& next, LocalTime now) const {
  for (const auto& [holder, box] : boxes_) {
    if (!box.member || box.member->removed || !is_reachable(box, now)) continue;
    const auto place = std::ranges::lower_bound(next.members, box.member->node, {}, &Member::node);
    const auto can_fill = [&, is_grandmaster = box.report.is_grandmaster](const std::string& name) {
      const auto other = boxes_.find(holder_of(name));
      return other != boxes_.end() && is_reachable(other->second, now) &&
             other->second.report.is_grandmaster == is_grandmaster;
    };
    if (!place->removed && std::ranges::none_of(place->names, can_fill))
      return Displaced{box.report.box, box.heard, place->names.front()};
  }
  return std::nullopt;
}

bool ShowServer::is_forgotten_spare(const ShowReport& report, LocalTime now) const {
  if (member_for(report) || is_in_doubt() || unacknowledged_ || !has_listened(now)) return false;
  // Only an apply can have overruled a replacement, so until there is one the spare is from an earlier plant.
  if (stored_->recent.empty()) return false;
  const auto place = by_uid_.find(report.uid);
  if (place == by_uid_.end() || place->second->removed || !place->second->replaced.empty()) return false;
  return report.is_grandmaster == (place->second->role == Member::Role::grandmaster) && stored_->lacks(report.show) &&
         count_nodes([&](const Box& box) { return box.member == place->second; }) == 0;
}

bool ShowServer::is_replaced(const ShowReport& report) const {
  const auto own = by_uid_.find(report.uid);
  return own != by_uid_.end() && report.show.uid == id_.uid && report.show.version < id_.version &&
         std::ranges::count(own->second->replaced, report.box) > 0;
}

/// Its settings are from a history of the show that has lost, so it would play routes that nobody can list or remove.
bool ShowServer::runs_a_lost_place(const ShowReport& report, LocalTime now) const {
  if (report.show.uid != id_.uid || report.show.version == 0 || report.show == id_ || is_ahead(report.show))
    return false;
  return !is_in_doubt() && !provisional_ && !unacknowledged_ && has_listened(now) && is_run_by_most() &&
         !is_forgotten_spare(report, now);
}

bool ShowServer::is_reachable(const Box& box, LocalTime now) { return now - box.heard < kSilence; }

bool ShowServer::is_ahead(const ShowId& theirs) const {
  if (theirs.uid != id_.uid || theirs == id_) return false;
  if (theirs.version == kFirstShowVersion && uncopied_.contains(theirs.digest)) return false;
  const std::vector<ShowId>& line = stored_->builds_on;
  if (theirs == chosen_) return true;
  if (!line.empty() && theirs.version > line.front().version) {
    if (unacknowledged_) return std::ranges::count(line, theirs) == 0;
    if (!stored_->spares.empty() && stored_->lacks(theirs)) return true;
  }
  return theirs.version > id_.version || (provisional_ && theirs.version == id_.version);
}

bool ShowServer::is_run_by_most(const ShowId& show, bool with_unheard) const {
  const std::size_t unheard = with_unheard ? expected_ - count_nodes([](const Box&) { return true; }) : 0;
  return 2 * (count_nodes([&](const Box& box) { return box.report.show.digest == show.digest; }) + unheard) > expected_;
}

bool ShowServer::offers_newer_copy(const Box& box) const {
  return is_ahead(box.report.copy.show) && box.report.copy.digest != box.fetched && may_claim(box.signer);
}

/// A retired key counts only for a node of the show, which is about to be sent the new key.
bool ShowServer::may_claim(ControlTransport::Signer signer) const {
  if (!keys_.ring().find(signer.generation)) return false;
  const auto box = boxes_.find(signer.holder);
  return signer.generation >= oldest_accepted_ || box == boxes_.end() ||
         (box->second.member && !box->second.member->removed);
}

void ShowServer::review_claim(Generation oldest_accepted, LocalTime now) {
  oldest_accepted_ = oldest_accepted;
  if (!newest_ || may_claim(claimant_)) return;
  note_claims_again(now);
}

void ShowServer::give_up_uncopied_file(const std::function<bool(Uid)>& is_unedited, LocalTime now) {
  if (!newest_ || newest_->first.version != kFirstShowVersion || can_catch_up(now)) return;
  const ShowId first = newest_->first;
  // In a small plant every node with a disk is sent a copy at once. In a large one, the keepers may just be away.
  const bool all_keep_copies = std::max(expected_, boxes_.size()) <= kKeepers;
  const bool all_heard = has_heard_all();
  for (const auto& [holder, box] : boxes_) {
    if (box.report.copy.show == first) return;
    if (box.report.show != first) continue;
    if (!all_heard && !(all_keep_copies && box.report.has_disk)) return;
    if (box.member && !box.report.is_grandmaster && !is_unedited(box.member->uid)) return;
  }
  uncopied_.insert(first.digest);
  chosen_.reset();
  weigh_fork();
  note_claims_again(now);
}

/// A claim that is dropped may have hidden a true one.
void ShowServer::note_claims_again(LocalTime now) {
  newest_.reset();
  source_.reset();
  for (const auto& [holder, box] : boxes_) {
    note(box.report.show, box.report.box, now, holder);
    if (offers_newer_copy(box)) note(box.report.copy.show, box.report.box, now, holder);
  }
}

void ShowServer::note(const ShowId& theirs, std::string_view node, LocalTime now, std::optional<Holder> box) {
  poll_ends_ = std::min(poll_ends_, now + kPoll);
  if (!newest_) lagging_since_ = now;
  if (!is_ahead(theirs) || (newest_ && theirs.version <= newest_->first.version)) return;
  const ControlTransport::Signer signer =
      box ? boxes_.at(*box).signer : ControlTransport::Signer{kControllers, keys_.ring().newest().number};
  const ShowVersion base = std::max(id_.version, kLatestHonestVersion);
  if (!may_claim(signer) || (theirs.version > base && theirs.version - base > kLongestStep)) return;
  newest_ = {theirs, std::string(node)};
  claimant_ = signer;
}

void ShowServer::weigh_provisional(const Box& box) {
  if (!provisional_ || !box.member) return;
  if (rival_ == box.signer.holder) rival_.reset();
  const ShowReport& report = box.report;
  if (report.answered && report.show.uid != id_.uid && report.file_show != id_.uid) rival_ = box.signer.holder;
  if (box.report.show != id_) return;
  holders_.insert(box.signer.holder);
  if (2 * holders_.size() > by_uid_.size()) confirm_provisional();
}

void ShowServer::confirm_provisional() {
  provisional_ = false;
  if (newest_ && !is_ahead(newest_->first)) {
    newest_.reset();
    source_.reset();
  }
}

bool ShowServer::run(LocalTime now) {
  polling_ = polling_ && now < poll_ends_ && !has_heard_all();
  if (has_heard_most_ && !heard_most_at_) heard_most_at_ = now;
  if (heard_most_at_ && now - *heard_most_at_ >= kListening && !std::exchange(has_heard_rest_, true) && contender_)
    weigh_fork();
  if (rival_ && !(provisional_ && is_reachable(boxes_.at(*rival_), now))) rival_.reset();
  if (std::exchange(must_count_, false) && !has_quorum_) has_quorum_ = quorum_waits_for().empty();
  const std::tuple state(polling_, newest_ || rival_ || contender_, provisional_, has_heard_most_, has_quorum_,
                         seats_revision_);
  if (std::exchange(last_state_, state) == state) return false;
  schedule_all(now);
  return true;
}

std::optional<StoredShow> ShowServer::hear(ControlTransport::Signer signer, ShowReport&& report, LocalTime now) {
  const Member* member = member_for(report);
  const bool is_new = !boxes_.contains(signer.holder);
  if (is_new && !member && strangers_ >= kMostStrangers) return std::nullopt;
  Box& box = boxes_[signer.holder];
  if (report.life == box.report.life && report.sequence <= box.report.sequence) return std::nullopt;
  strangers_ += is_new && !member;

  // A report that shows no progress must not restart the back-off, or a node and the controller would never rest.
  const auto state_of = [](const ShowReport& it) {
    return std::tuple(it.life, it.uid, it.show, it.answered, it.stands_by, it.copy, it.receiving, it.received);
  };
  const std::optional<CopyChunk> chunk = std::exchange(report.chunk, std::nullopt);
  if (state_of(report) != state_of(box.report) || chunk) box.backoff = {};
  const bool has_changed = is_new || report.show != box.report.show;
  must_count_ |= has_changed || report.owes_save() != box.report.owes_save();
  if (is_new) box.brought = report.show;
  if (!is_one_machine(box.report, report)) box.place.reset();
  box.report = std::move(report);
  box.signer = signer;
  if (is_new || now - box.heard >= kListening) box.steady_since = now;
  box.heard = now;
  box.member = member;
  if (member && member->uid == box.report.uid && box.report.show.uid == id_.uid && box.report.show.version > 0)
    box.place = member->uid;
  if (box.backoff == 0ns || box.due == LocalTime::never()) schedule(signer.holder, box, now);

  if (is_new) weigh_heard();
  if (uncopied_.erase(box.report.copy.show.digest) > 0) weigh_fork();
  if (has_changed && (contender_ || (box.report.show != id_ && stored_->lacks(box.report.show)))) weigh_fork();
  weigh_provisional(box);
  if (member && !member->removed && box.report.show == id_)
    seats_revision_ += added_seats_.take(box.report.added_seats.voter_list, box.report.added_seats.seats);
  note(box.report.show, box.report.box, now, signer.holder);
  choose_keepers(box, now);
  if (!is_copied_ && has_enough_copies()) {
    is_copied_ = true;
    schedule_all(now);
  }
  if (offers_newer_copy(box)) {
    note(box.report.copy.show, box.report.box, now, signer.holder);
    if (!source_ || now - fetched_at_ > kSlowestSource || !offers_newer_copy(boxes_.at(*source_))) {
      source_ = signer.holder;
      fetched_at_ = now;
    }
  }
  if (!chunk || source_ != signer.holder) return std::nullopt;
  fetched_at_ = now;
  return take(box, *chunk);
}

bool ShowServer::has_enough_copies() const {
  const auto has_copy = [&](Holder holder) { return boxes_.at(holder).report.copy.show == id_; };
  return std::cmp_greater_equal(std::ranges::count_if(keepers_, has_copy), std::min(kCopiesNeeded, keepers_.size()));
}

void ShowServer::choose_keepers(Box& box, LocalTime now) {
  const auto can_keep = [&](const Box& it) {
    return it.member && !it.member->removed && it.report.has_disk && is_reachable(it, now);
  };
  std::erase_if(keepers_, [&](Holder holder) { return !(boxes_.at(holder).keeps_copy = can_keep(boxes_.at(holder))); });
  if (keepers_.size() < kKeepers && can_keep(box)) {
    keepers_.insert(box.signer.holder);
    box.keeps_copy = true;
  }
}

std::optional<StoredShow> ShowServer::take(Box& box, const CopyChunk& chunk) {
  if (std::exchange(fetching_, chunk.copy) != chunk.copy) fetched_.clear();
  if (chunk.offset == fetched_.size()) fetched_.insert(fetched_.end(), chunk.bytes.begin(), chunk.bytes.end());
  if (fetched_.size() < chunk.copy.size) return std::nullopt;
  std::optional<StoredShow> stored = decrypt_copy(std::exchange(fetched_, {}), keys_);
  source_.reset();
  // Whatever comes of it, this copy is not fetched again.
  box.fetched = box.report.copy.digest;
  return stored && is_ahead(stored->id()) ? stored : std::nullopt;
}

std::string ShowServer::lag() const {
  if (rival_) {
    return fmt::format("{} is in service in another show, so the controller may have the wrong file",
                       boxes_.at(*rival_).report.box);
  }
  if (!newest_ && contender_) {
    return fmt::format("{} has another history of the show than the controller's store, and most nodes may have it too",
                       boxes_.at(*contender_).report.box);
  }
  if (!newest_) return {};
  return fmt::format("{} has a later version of the show than the controller's store", newest_->second);
}

bool ShowServer::can_catch_up(LocalTime now) const {
  // A device's status can tell of a later version before any keeper has reported its copy.
  if (newest_ && now - lagging_since_ < kListening) return true;
  return std::ranges::any_of(
      boxes_, [&](const auto& each) { return is_reachable(each.second, now) && offers_newer_copy(each.second); });
}

std::string ShowServer::names_wait_for(LocalTime now) const {
  if (newest_ && can_catch_up(now)) return lag() + ", which is catching up";
  if (contender_) return lag();
  const bool has_only_a_file = store_was_empty_ && poll_ends_ == LocalTime::never();
  return has_only_a_file && now - opened_ < kListeningForMost ? "the controller has not heard from the nodes yet" : "";
}

bool ShowServer::has_heard_all() const {
  const auto is_missed = [&](const Member& member) {
    return member.has_settings() && !member.removed && !boxes_.contains(holder_of(member.names.front()));
  };
  return std::ranges::none_of(show_.members, is_missed);
}

bool ShowServer::has_listened(LocalTime now) const { return !has_just_opened(now) || has_heard_all(); }

bool ShowServer::hears_earlier_build(LocalTime now) const {
  return std::ranges::any_of(boxes_, [&](const auto& each) {
    const Box& box = each.second;
    return box.member && !box.member->removed && !box.report.is_grandmaster && !box.report.sends_tags &&
           is_reachable(box, now);
  });
}

bool ShowServer::awaits_most_nodes(LocalTime now) const {
  if (polling_) return true;
  return (provisional_ || !has_heard_most()) && has_heard_any() && now - poll_ends_ < kListeningForMost;
}

bool ShowServer::has_just_opened(LocalTime now) const { return now - opened_ < kListening; }

ShowVersion ShowServer::next_version(std::optional<ShowTime> time) const {
  const ShowVersion latest = newest_ ? std::max(id_.version, newest_->first.version) : id_.version;
  return std::max(latest + 1, static_cast<ShowVersion>(std::max<std::int64_t>(time ? time->ns : 0, 0) / 1000));
}

std::string ShowServer::waits_for(LocalTime now) const {
  if (saved_.id != id_) return "the controller has not saved it yet";
  if (!has_listened(now)) return "the controller has not heard from the nodes yet";
  if (newest_ || contender_) return lag();
  std::size_t copies = 0;
  for (const auto& [holder, box] : boxes_) {
    const ShowReport& report = box.report;
    if (!box.member || !is_reachable(box, now)) continue;
    if (report.show != id_) return box.member->names.front() + " has not received it yet";
    if (report.owes_save()) {
      return box.member->names.front() + (report.has_disk ? " has not saved it yet" : ": " + report.disk_trouble);
    }
    copies += report.copy.show == id_;
  }
  if (copies > 0 && copies >= std::min(kCopiesNeeded, keepers_.size())) return {};
  return keepers_.empty() ? "no node with a disk can be reached, to keep a second copy"
                          : "nodes are saving copies of it";
}

std::string ShowServer::quorum_waits_for() const {
  if (has_quorum_) return {};
  std::set<Uid> holders;
  for (const auto& [holder, box] : boxes_) {
    const ShowReport& report = box.report;
    if (box.member && report.show == id_ && !report.owes_save()) holders.insert(box.member->uid);
  }
  for (const Quorum& quorum : stored_->quorums) {
    std::vector<Uid> missing = quorum.nodes;
    const std::size_t saved = std::erase_if(missing, [&](Uid uid) { return holders.contains(uid); });
    if (saved >= quorum.needed || missing.empty() || !by_uid_.contains(missing.front())) continue;
    const std::string& first = by_uid_.at(missing.front())->names.front();
    if (quorum.nodes.size() == 1)
      return fmt::format("{} has not saved it yet, and must before it can outlive the store; {}", first, kRemedy);
    return fmt::format("{} of {} nodes have saved it, and {} must before it can outlive the store; {} has not; {}",
                       saved, quorum.nodes.size(), quorum.needed, first, kRemedy);
  }
  return {};
}

std::vector<Stranger> ShowServer::strangers(LocalTime now) const {
  std::vector<Stranger> listed;
  for (const auto& [holder, box] : boxes_) {
    if ((box.member && !box.member->removed) || !is_reachable(box, now) || is_replaced(box.report)) continue;
    listed.push_back({box.report.box, box.report.is_grandmaster, now - box.heard});
  }
  std::ranges::sort(listed, {}, &Stranger::name);
  return listed;
}

bool ShowServer::load_added_seats(Bytes record) {
  const std::optional<timing::AddedSeats> stored = from_stored<timing::AddedSeats>(record);
  if (stored) added_seats_.take(stored->voter_list, stored->seats);
  return stored.has_value();
}

void ShowServer::begin_save(Transaction& transaction) {
  saving_ = {id_, provisional_, seats_revision_};
  if (saved_.seats_revision != seats_revision_) transaction[kSeatsKey] = to_stored(added_seats_);
  if (saved_.id != id_) transaction[kStoreKey] = to_stored(*stored_);
  if (saved_.provisional != provisional_)
    transaction[kProvisionalKey] = provisional_ ? std::optional(to_stored(id_.digest)) : std::nullopt;
}

void ShowServer::end_save(LocalTime now) {
  if (std::exchange(saved_, saving_).id != saving_.id) schedule_all(now);
}

void ShowServer::schedule_all(LocalTime now) {
  for (auto& [holder, box] : boxes_) {
    box.backoff = {};
    if (is_reachable(box, now)) schedule(holder, box, now);
  }
}

void ShowServer::encrypt_copy(Generation generation) {
  if (!copy_.empty() && copy_generation_ == generation) return;
  copy_generation_ = generation;
  copy_ = encrypt(encode(*stored_), *copy_key(keys_, generation));
  copy_id_ = {id_, digest_of(copy_), static_cast<std::uint32_t>(copy_.size())};
}

std::optional<ShowDirective> ShowServer::directive_for(Holder holder, const Box& box, LocalTime now) const {
  const ShowReport& report = box.report;
  ShowDirective directive{.life = report.life, .show = id_, .sequence = report.sequence};
  if (source_ == holder && !polling_) {
    directive.wants_chunk = fetching_ == report.copy ? static_cast<std::uint32_t>(fetched_.size()) : 0;
    return directive;
  }
  // A show that is in doubt must not replace a file, nor its copy a later one.
  if (saved_.id != id_ || newest_ || rival_ || contender_) return std::nullopt;
  if (!box.member) {
    directive.release = true;
    return is_replaced(report) || runs_a_lost_place(report, now) ? std::optional(directive) : std::nullopt;
  }
  // A node that ran a version of which no copy survived would leave an old store waiting for ever.
  const bool gets_copy = box.keeps_copy || (report.has_disk && keepers_.size() < kKeepers);
  const bool may_run_it = (is_copied_ && !gets_copy) || report.copy.show == id_ || id_.version == kFirstShowVersion;
  if (may_run_it && (report.show != id_ || report.uid != box.member->uid || report.outdated)) {
    if (polling_) return std::nullopt;
    directive.settings = show_.settings_of(box.member->node);
    directive.settings->show = id_;
    return directive;
  }
  const std::uint32_t offset = report.receiving == copy_id_ ? report.received : 0;
  if (gets_copy && report.copy != copy_id_ && offset < copy_id_.size) {
    const Bytes bytes = Bytes(copy_).subspan(offset, std::min(CopyChunk::kLargest, copy_id_.size - offset));
    directive.chunk = {copy_id_, offset, {bytes.begin(), bytes.end()}};
  }
  const bool lacks_seats = report.show == id_ && !added_seats_.seats.empty() && report.added_seats != added_seats_;
  if (lacks_seats) directive.added_seats = added_seats_;
  return directive.chunk || lacks_seats || !report.answered || report.stands_by ? std::optional(directive)
                                                                                : std::nullopt;
}

std::size_t ShowServer::send_next(LocalTime now) {
  const Holder holder = agenda_.begin()->second;
  Box& box = boxes_.at(holder);
  encrypt_copy(keys_.ring().newest().number);
  std::optional<ShowDirective> directive = is_reachable(box, now) ? directive_for(holder, box, now) : std::nullopt;
  box.backoff = directive ? std::clamp<Duration>(2 * box.backoff, kFirstRepeat, kSlowestRepeat) : 0ns;
  schedule(holder, box, directive ? now + box.backoff : LocalTime::never());
  return directive ? transport_.send(holder, std::move(*directive), box.signer) : 0;
}

void ShowServer::schedule(Holder holder, Box& box, LocalTime when) {
  agenda_.erase({std::exchange(box.due, when), holder});
  if (when != LocalTime::never()) agenda_.insert({when, holder});
}

}  // namespace corvane::control
