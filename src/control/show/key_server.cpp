#include "control/show/key_server.hpp"

#include <algorithm>

#include "control/codec.hpp"

namespace corvane::control {
namespace {

constexpr Duration kReviewInterval = 250ms;

/// Another controller that has missed three status reports does not hold up a change.
constexpr Duration kSilence = 3 * kStatusReportInterval + 100ms;

/// A node keeps its old keys for this long beside the new, so that its neighbours have time to get the new ones too.
constexpr Duration kOverlap = 6 * kStatusReportInterval;

std::uint64_t mark_of(const KeyGeneration& generation) { return control::mark_of(generation.secret, "retirement"); }

}  // namespace

// A datagram from the holder itself would be a box that asks for a place.
Uid uid_of_machine_switch(const std::string& name) { return holder_of("switch " + name); }

KeyServer::KeyServer(KeyStore& keys, ControlTransport& courier, LocalTime now,
                     const std::vector<std::string>& machine_switches)
    : keys_(keys), transport_(courier), in_use_(keys.ring().oldest().number), started_(now), review_at_(now) {
  for (const std::string& name : machine_switches) {
    machine_switches_[uid_of_machine_switch(name)] = name;
    peers_[uid_of_machine_switch(name)] = {.member = {{holder_of(name)}}, .signer = {holder_of(name)}};
  }
}

void KeyServer::set_members(const CompiledShow& show, Uid own, bool has_foreign_switches) {
  show_ = show.uid;
  recall_retirements();
  std::map<Uid, Peer> before = std::exchange(peers_, {});
  for (const auto& [uid, name] : machine_switches_) peers_[uid] = before[uid];
  for (const Member& member : show.members) {
    const bool controls = member.role == Member::Role::controller;
    if (member.uid == own || (controls ? member.removed : member.boxes.empty())) continue;
    Speaker speaker{.is_optional = member.may_never_speak,
                    .may_be_foreign =
                        has_foreign_switches && member.role == Member::Role::network_switch && !member.may_never_speak,
                    .is_removed = member.removed && !show.switch_behind(member),
                    .is_device = member.role == Member::Role::device};
    std::ranges::transform(member.boxes, std::back_inserter(speaker.holders), holder_of);
    if (controls) speaker.holders = {kControllers};
    Peer& peer = peers_[member.uid] = before[member.uid];
    if (!peer.heard || std::ranges::count(speaker.holders, peer.signer.holder) == 0)
      peer = {.signer = {speaker.holders.front()}};
    peer.member = std::move(speaker);
  }
}

void KeyServer::serve(Generations committed) {
  serving_ = true;
  // The key file may have been made afresh.
  const KeyGeneration* key = keys_.ring().find(committed.in_use);
  const bool is_known = key && (committed.mark == 0 || committed.mark == mark_of(*key));
  in_use_ = is_known ? committed.in_use : keys_.ring().oldest().number;
  if (is_known) retire_before(committed.oldest_accepted);
  for (const auto& [node, peer] : peers_) {
    if (peer.heard && peer.signer.generation < in_use_) update(node, peer, {peer.signer.generation, in_use_});
  }
}

KeyServer::Standing KeyServer::hear(Leg leg, const ControlTransport::Delivery& delivery, bool is_stale, LocalTime now) {
  const auto found = peers_.find(delivery.from);
  if (found == peers_.end() || std::ranges::count(found->second.member.holders, delivery.signer.holder) == 0) {
    return Standing::stranger;
  }
  Peer& peer = found->second;
  peer.signer = delivery.signer;
  peer.leg = leg;
  peer.heard = now;
  if (peer.member.may_be_foreign) own_switches_.insert(delivery.from);
  if (!peer.member.is_controller()) heard_in_use_ = std::max(heard_in_use_, peer.signer.generation);
  const StatusReport* report = delivery.message ? std::get_if<StatusReport>(&*delivery.message) : nullptr;
  const Status* status = delivery.message ? std::get_if<Status>(&*delivery.message) : nullptr;
  if (status) peer.life = status->device;
  if (report && !peer.member.is_device) peer.life = report->life;
  if (is_stale) report = nullptr;
  if (report && report->keys.newest != peer.reported.newest) peer.newest_since = now;
  if (report) peer.reported = report->keys;

  // The boxes remember a retirement that the store has lost.
  if (report && !peer.member.is_removed) retire_before(std::min(peer.reported.retired_before, peer.signer.generation));
  const bool may_drop = report && peer.reported.newest >= oldest_accepted_ && now - peer.newest_since >= kOverlap;
  if (peer.signer.generation < in_use_) {
    update(delivery.from, peer, {peer.signer.generation, in_use_});
  } else if (may_drop && peer.reported.oldest < oldest_accepted_) {
    update(delivery.from, peer, {peer.signer.generation, oldest_accepted_, oldest_accepted_});
  } else if (report && should_be_given_oldest(peer)) {
    update(delivery.from, peer, {peer.reported.oldest, oldest_accepted_});
  }
  if (peer.signer.generation >= oldest_accepted_) return Standing::member;
  // An update must name the life in a device's status, which goes only to the controller that last asked for one.
  const bool is_report = delivery.message && std::holds_alternative<StatusReport>(*delivery.message);
  if (serving_ && is_report && peer.member.is_device && !peer.member.is_removed)
    transport_.send(delivery.from, Poll{}, peer.signer, leg);
  return Standing::retired;
}

/// A new key file has only the newest generations, and a box that is away may have none of those. The store and the
/// boxes that knew of a retirement may all have lost it, so only a generation that most boxes still hold is given out.
bool KeyServer::should_be_given_oldest(const Peer& peer) const {
  if (peer.reported.oldest <= std::max(oldest_accepted_, keys_.ring().oldest().number)) return false;
  int margin = 0;
  for (const auto& [node, each] : peers_) {
    if (each.member.is_controller() || !is_known_to_have_keys(node, each)) continue;
    margin += each.reported.oldest == oldest_accepted_ ? 1 : -1;
  }
  return margin > 0;
}

void KeyServer::update(Uid node, const Peer& peer, const Offer& offer) {
  const Keyring& ring = keys_.ring();
  const Generation given = ring.find(offer.given) ? offer.given : in_use_;
  const std::optional<Key> present = ring.key_of(peer.signer.holder, offer.signed_with);
  const std::optional<Key> next = ring.key_of(peer.signer.holder, given);
  if (!serving_ || given > in_use_ || peer.member.is_removed || peer.member.is_controller() || !present || !next ||
      peer.life == 0)
    return;
  const Blob fields = encode(KeyGeneration{given, *next, ring.find(given)->plant});
  transport_.send(node, KeyUpdate{encrypt(fields, *present), offer.oldest, peer.life},
                  {peer.signer.holder, offer.signed_with}, peer.leg);
}

std::size_t KeyServer::send(Uid to, const Message& message) {
  if (!ControlTransport::is_multicast(to)) {
    // A node that only a lost version of the show had is nobody now.
    const auto peer = peers_.find(to);
    if (peer == peers_.end()) return 0;
    // A node's new key may have been lost on the way, so the one that it last used serves until that is retired.
    const auto [holder, last] = peer->second.signer;
    const bool keeps_last = peer->second.heard && last >= oldest_accepted_ && keys_.ring().find(last);
    return transport_.send(to, message, {holder, keeps_last ? last : in_use_});
  }
  // A box from the shelf must find the controllers before it can be given a newer key.
  std::size_t sent = 0;
  for (const KeyGeneration& each : keys_.ring().generations) {
    sent += transport_.send(to, message, {kControllers, each.number});
  }
  return sent;
}

/// A standby that lacked the generation in use could not take over.
Generation KeyServer::common_to_controllers(LocalTime now) const {
  Generation common = keys_.ring().newest().number;
  for (const auto& [node, peer] : peers_) {
    if (!peer.member.is_controller() || now - peer.heard.value_or(started_) > kSilence) continue;
    common = std::min(common, peer.reported.newest);
  }
  return common;
}

void KeyServer::run(LocalTime now) {
  if (now < review_at_) return;
  review_at_ = now + kReviewInterval;
  trouble_ = keys_.reload(std::exchange(heard_in_use_, 0));
  if (!keys_.ring().find(in_use_)) {
    in_use_ = keys_.ring().oldest().number;
    oldest_accepted_ = 0;
  }
  recall_retirements();
}

void KeyServer::recall_retirements() {
  for (const auto [before, mark, show] : keys_.retirements()) {
    const KeyGeneration* key = keys_.ring().find(before);
    if (show == show_ && key && mark_of(*key) == mark) retire_before(before);
  }
}

bool KeyServer::is_known_to_have_keys(Uid node, const Peer& peer) const {
  const Speaker& member = peer.member;
  return !member.is_removed &&
         (member.may_be_foreign ? own_switches_.contains(node) : peer.heard || !member.is_optional);
}

/// Nothing tells a switch of ours that has always been off from another maker's. So where any is ours, all may be.
std::vector<Uid> KeyServer::switches_in_doubt() const {
  std::vector<Uid> unheard;
  bool has_own = false;
  for (const auto& [node, peer] : peers_) {
    if (!peer.member.may_be_foreign || peer.member.is_removed) continue;
    own_switches_.contains(node) ? void(has_own = true) : unheard.push_back(node);
  }
  return has_own ? unheard : std::vector<Uid>();
}

bool KeyServer::have_all_saved(Generation generation, LocalTime now) const {
  // If the others have reported it for so long, a switch that is ours and is running has been heard too.
  const bool awaits_switches = std::ranges::any_of(peers_, [&](const auto& each) {
    return each.second.member.may_be_foreign && !own_switches_.contains(each.first);
  });
  return switches_in_doubt().empty() && std::ranges::all_of(peers_, [&](const auto& each) {
           const Peer& peer = each.second;
           if (peer.member.is_controller() || !is_known_to_have_keys(each.first, peer)) return true;
           return peer.reported.saved >= generation && (!awaits_switches || now - peer.newest_since >= kSilence);
         });
}

std::optional<KeyServer::Generations> KeyServer::wanted(LocalTime now) const {
  const Keyring& ring = keys_.ring();
  // A standby that signs with a retired key is not believed, so it must not hold up the way out of that generation.
  const Generation common = std::max(common_to_controllers(now), oldest_accepted_);
  const Generation next = common > in_use_ && ring.find(common) ? common : in_use_;
  const auto first_kept = std::ranges::find(ring.generations, false, &KeyGeneration::retired);
  const Generation in_file = first_kept == ring.generations.end() ? next : std::min(first_kept->number, next);
  const Generation oldest = in_file == next || have_all_saved(next, now) ? next : in_file;
  if (!ring.find(next)) return std::nullopt;
  if (next == in_use_ && oldest <= std::max(oldest_accepted_, ring.oldest().number)) return std::nullopt;
  return Generations{next, std::max(oldest, oldest_accepted_), mark_of(*ring.find(next))};
}

Generation KeyServer::oldest_accepted() const {
  Generation oldest = oldest_accepted_;
  for (const KeyGeneration& each : keys_.ring().generations) {
    if (each.retired) oldest = std::max(oldest, each.number + 1);
  }
  return oldest;
}

void KeyServer::retire_before(Generation oldest) {
  if (oldest <= oldest_accepted_ || !keys_.ring().find(oldest)) return;
  oldest_accepted_ = oldest;
  if (oldest == keys_.ring().oldest().number) return;
  has_retired_ = true;
  keys_.keep({oldest, mark_of(*keys_.ring().find(oldest)), show_});
}

KeyProgress KeyServer::progress() const {
  KeyProgress progress{keys_.ring().newest().number,
                       in_use_,
                       std::max(oldest_accepted_, keys_.ring().oldest().number),
                       {},
                       trouble_,
                       plant_id()};
  for (const auto& [node, peer] : peers_) {
    if (peer.member.is_controller()) progress.newest = std::max(progress.newest, peer.reported.newest);
  }
  for (const auto& [node, peer] : peers_) {
    const bool lacks = peer.reported.saved < progress.newest;
    const bool keeps_retired = !peer.member.is_controller() && peer.reported.oldest < oldest_accepted_;
    if (!is_known_to_have_keys(node, peer) || !(lacks || keeps_retired)) continue;
    is_machine_switch(node) ? progress.waiting_for_switches.push_back(machine_switches_.at(node))
                            : progress.waiting_for.push_back(node);
  }
  if (progress.oldest_accepted < progress.newest)
    std::ranges::copy(switches_in_doubt(), std::back_inserter(progress.waiting_for));
  return progress;
}

}  // namespace corvane::control
