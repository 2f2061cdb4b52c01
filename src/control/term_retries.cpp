// The part of a Term that keeps a last word true: a request is looked up by its id, in the store and at the receivers,
// and a refusal or a withdrawal is kept where the request could take effect.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "control/term.hpp"
#include "control/validate.hpp"

namespace corvane::control {
namespace {

/// The devices that keep a refusal which names no receiver that can.
constexpr std::size_t kWitnesses = 2;

/// A device counts as reachable for a while after it has gone. The crew waits no longer for one that no quorum needs.
constexpr Duration kLongestRefusing = 1s;

/// If none of them has saved it by then, they may all have just gone, and others are asked too.
constexpr Duration kBetweenWitnesses = 250ms;

/// Of the refusals that wait for devices which are away. Any more are `unavailable`.
constexpr std::ptrdiff_t kMostUnsaidRefusals = 1000;

/// A receiver keeps only so many marks, so no more scene requests can wait for it.
constexpr std::ptrdiff_t kMostUnsaidScenes = 64;

/// Of the refusals of reused ids that wait. One that is forgotten starts again with its retry.
constexpr std::size_t kMostReused = 64;

/// The devices that keep a mark of every request for a scene.
constexpr std::size_t kMarkKeepers = 5;

/// Of a scene's earlier requests, those that a receiver is told of when it joins the scene.
constexpr std::size_t kMostTold = 64;

/// What the receivers know of a request's earlier tries.
struct Tries {
  std::vector<std::size_t> devices;  ///< that have met one
  std::uint32_t parts = 0;           ///< how many they went to, if that is known
  bool reached_all = false;
};

/// Says that a retry went to only so many receivers, since the others of the first try had merely been unheard.
Receipt narrowed_mark(RequestKey request, std::uint32_t parts = 0) {
  return {mark_of(request ^ key_of("narrowed\n")).request, Outcome::refused, 1, parts};
}

Tries tries_of(RequestKey request, const std::vector<Station>& stations) {
  Tries tries;
  bool is_over = false;
  std::optional<Receipt> narrowed;
  for (std::size_t device = 0; device < stations.size(); ++device) {
    const Ledger& ledger = stations[device].ledger;
    const std::optional<Receipt> receipt = ledger.receipt(request);
    if (!receipt && !ledger.took(request)) continue;
    tries.devices.push_back(device);
    if (receipt) tries.parts = std::max(tries.parts, receipt->parts);
    if (!narrowed) narrowed = ledger.receipt(narrowed_mark(request).request);
    // This is the receipt of a newcomer to the scene, which is given only for a request that has ended.
    is_over |= receipt && receipt->is_final() && receipt->parts == 0;
  }
  if (narrowed) tries.parts = narrowed->parts;
  tries.reached_all = is_over || (tries.parts > 0 && tries.devices.size() >= tries.parts);
  return tries;
}

/// How a try of `request` ended, if all its receivers have their receipts. One that has not ended counts as
/// acknowledged.
std::optional<Outcome> outcome_of_whole_try(RequestKey request, const std::vector<Station>& stations) {
  std::map<std::uint32_t, std::vector<Receipt>> by_parts;
  for (const Station& station : stations) {
    if (const auto receipt = station.ledger.receipt(request); receipt && receipt->parts > 0)
      by_parts[receipt->parts].push_back(*receipt);
  }
  for (const auto& [parts, receipts] : by_parts) {
    if (receipts.size() < parts) continue;
    return std::ranges::any_of(receipts, &Receipt::has_failed) ? Outcome::superseded : Outcome::acknowledged;
  }
  return std::nullopt;
}

/// A receipt keeps only part of a key, so a new request could be answered from another's. The log has the whole id.
const History::Entry* mistaken_for(RequestKey request, const History& history, const std::vector<Station>& stations) {
  if (std::ranges::none_of(stations, [&](const Station& it) { return it.ledger.took(request); })) return nullptr;
  for (const auto& [order, entry] : history.entries()) {
    if (is_same_request(key_of(entry.reply.id), request)) return &entry;
  }
  return nullptr;
}

bool has_only_others_receipts(RequestKey request, const std::vector<Station>& stations) {
  // Not every receipt has a seal, so one that proves it speaks for the rest of that request's.
  std::set<std::uint32_t> doubtful;
  std::set<std::uint32_t> others;
  for (const Station& station : stations) {
    if (const std::optional<Receipt> receipt = station.ledger.receipt(request))
      (station.ledger.took_another_id(request) ? others : doubtful).insert(receipt->digest);
  }
  return !others.empty() && std::ranges::includes(others, doubtful);
}

/// A refusal has no parts, so that member says which kind it was.
Receipt receipt_of(const Reply& refusal, std::uint64_t digest) {
  return {refusal_key(key_of(refusal.id), digest), Outcome::refused, 0, static_cast<std::uint32_t>(refusal.refusal)};
}

/// As mark_of(), but with a digest, so that a receiver keeps it for as long as a receipt. No id has a line feed.
Receipt scene_mark(const char* kind, const std::string& scene) {
  return {key_of(fmt::format("{}\n{}", kind, scene)), Outcome::refused, 1};
}

/// Says that the scene has had a request.
Receipt used_mark(const std::string& scene) { return scene_mark("used", scene); }

/// Says that its keeper joined the scene after requests that it may know nothing of.
Receipt joined_mark(const std::string& scene) { return scene_mark("joined", scene); }

/// Says that the request was superseded at a receiver which has left the show, and so keeps no receipt of that.
Receipt cut_short_mark(RequestKey request) { return {mark_of(~request).request, Outcome::refused, 1}; }

/// Says that an apply ended as `unprotected`.
Receipt unprotected_mark(RequestKey apply) { return mark_of(apply ^ key_of("unprotected\n")); }

/// Says that all the receivers which an apply removed have fallen silent.
Receipt removed_mark(RequestKey batch) { return mark_of(batch ^ key_of("removed\n")); }

bool any_has(const Receipt& mark, const std::vector<Station>& stations) {
  return std::ranges::any_of(stations, [&](const Station& it) { return it.ledger.receipt(mark.request).has_value(); });
}

/// Null unless it saves, recalls or deletes one.
const std::string* scene_of(const Request& request) {
  if (const auto* save = std::get_if<SaveScene>(&request.action)) return &save->name;
  if (const auto* recall = std::get_if<RecallScene>(&request.action)) return &recall->name;
  if (const auto* deletion = std::get_if<DeleteScene>(&request.action)) return &deletion->name;
  return nullptr;
}

/// Receivers come last, since marks crowd their own receipts out of their archives.
std::vector<std::size_t> in_order_for_marks(const Plant& plant) {
  std::vector<std::size_t> devices;
  for (const bool has_outputs : {false, true}) {
    for (std::size_t device = 0; device < plant.devices.size(); ++device) {
      if (!plant.devices[device].removed && (plant.devices[device].outputs > 0) == has_outputs)
        devices.push_back(device);
    }
  }
  return devices;
}

std::vector<std::size_t> keepers_of(const Plant& plant) {
  std::vector<std::size_t> keepers = in_order_for_marks(plant);
  keepers.resize(std::min(keepers.size(), kMarkKeepers));
  return keepers;
}

std::vector<std::size_t> all_receivers(const Plant& plant) {
  std::vector<std::size_t> receivers = in_order_for_marks(plant);
  std::erase_if(receivers, [&](std::size_t it) { return plant.devices[it].outputs == 0; });
  return receivers;
}

/// `needed` of `devices`, or all. Those that are `counted` have saved something that does as well as the receipt.
Quorum quorum_of(const Plant& plant, const std::vector<std::size_t>& devices, std::size_t needed = SIZE_MAX,
                 const Operations& counted = {}) {
  Quorum quorum{.needed = static_cast<std::uint32_t>(std::min(needed, devices.size()))};
  for (const std::size_t device : devices) {
    if (!counted.contains(device)) {
      quorum.nodes.push_back(plant.devices[device].uid);
    } else if (quorum.needed > 0) {
      --quorum.needed;
    }
  }
  std::ranges::sort(quorum.nodes);
  return quorum;
}

Quorum half_the_keepers(const Plant& plant, const Operations& counted = {}) {
  const std::vector<std::size_t> keepers = keepers_of(plant);
  return quorum_of(plant, keepers, (keepers.size() + 1) / 2, counted);
}

bool is_in(const Quorum& quorum, const Plant::Device& device) {
  return !device.removed && std::ranges::binary_search(quorum.nodes, device.uid);
}

/// A device that one of `quorums` lacks, or null if all are met. A device that has left the show is not needed.
const Plant::Device* lacked_by(const std::vector<Quorum>& quorums, const std::set<std::size_t>& saved,
                               const std::vector<Station>& stations, LocalTime now) {
  for (const Quorum& quorum : quorums) {
    const Plant::Device* lacked = nullptr;
    std::size_t count = 0;
    for (std::size_t device = 0; device < stations.size(); ++device) {
      if (!is_in(quorum, stations[device].ledger.device())) continue;
      count += saved.contains(device);
      if (!saved.contains(device) && (!lacked || !stations[device].can_save(now)))
        lacked = &stations[device].ledger.device();
    }
    if (lacked && count < quorum.needed) return lacked;
  }
  return nullptr;
}

/// Whether a receiver has taken in a request with this id and these contents, and has not refused it.
bool has_taken(const Station& station, RequestKey request, std::uint64_t digest) {
  const std::optional<Receipt> receipt = station.ledger.receipt(request);
  return receipt && receipt->digest != 0 && receipt->outcome != Outcome::refused &&
         !station.ledger.took_another(request, digest);
}

/// The keepers follow from the show alone, so a majority of them includes one of any half that saved a mark.
bool has_heard_keepers(const Plant& plant, const std::vector<Station>& stations) {
  const std::vector<std::size_t> keepers = keepers_of(plant);
  return keepers.empty() || 2 * std::ranges::count_if(keepers, [&](std::size_t it) {
                              return stations[it].reconciled();
                            }) > std::ssize(keepers);
}

/// Whether a request that no heard receiver remembers may yet be a late copy, from when its scene had other receivers.
bool may_be_late_copy(const Request& request, const Plant& plant, const std::vector<Station>& stations) {
  const std::string* scene = scene_of(request);
  if (!scene) return false;
  const RequestKey mark = mark_of(key_of(request.id)).request;
  return std::ranges::any_of(stations, [&](const Station& it) { return it.ledger.took(mark); }) ||
         (any_has(joined_mark(*scene), stations) && !has_heard_keepers(plant, stations));
}

/// Only a device that was no receiver of a try has its mark. That holds though a lost disk has left the receipts short.
bool was_left_out(const Station& station, RequestKey request) { return station.ledger.took(mark_of(request).request); }

/// Whether a retry does no harm at a receiver that its first try was not meant for. After its time, a withdrawal is
/// refused by one that had nothing to switch.
bool can_go_to_anyone(const Request& request, const Operations& operations, std::optional<ShowTime> time) {
  const auto* withdrawal = operations.empty() ? nullptr : std::get_if<Withdrawal>(&operations.begin()->second.deed);
  return withdrawal ? media::time_of(withdrawal->at) > time : std::holds_alternative<Patch>(request.action);
}

/// A receiver that still has the file's table must go on following the show, while that could be the wrong one.
bool follows_file(const Station& station) {
  return station.ledger.device().outputs > 0 && station.ledger.id().version == 0;
}

Rejection until_heard(const Station& unheard) {
  return {Refusal::none,
          fmt::format("{} may have taken an earlier try, and has not been heard yet", unheard.ledger.device().name)};
}

}  // namespace

std::string Term::inner_id(std::string_view id) const {
  if (history_.find(key_of(id))) return std::string(id);
  const std::string alias = std::string(id) + kAliasSuffix;
  const RequestKey key = key_of(alias);
  const bool is_known =
      history_.find(key) || std::ranges::any_of(stations_, [&](const Station& it) { return it.ledger.took(key); });
  const bool is_taken =
      mistaken_for(key_of(id), history_, stations_) || has_only_others_receipts(key_of(id), stations_);
  return is_known || is_taken ? alias : std::string(id);
}

std::optional<Reply> Term::earlier_answer(const Request& request, std::uint64_t digest, LocalTime now) {
  const RequestKey key = key_of(request.id);
  if (const History::Entry* earlier = history_.find(key)) {
    if (earlier->digest == digest) return reply(key, now);
    return refuse_reused_id(request, digest, "another request had that id: " + earlier->what, now);
  }
  if (auto refusal = refusals_.find(key, digest)) return refusal;
  for (const Refusing& each : refusing_) {
    if (each.word.digest == digest) return reply(key, now);
    if (each.word.reply.id == request.id && !each.waits_for.empty())
      return refuse_reused_id(request, digest, "another request has that id", now);
  }
  if (const History::Entry* other = mistaken_for(key, history_, stations_)) {
    return refuse_reused_id(
        request, digest,
        fmt::format("by rare chance that id cannot be told from \"{}\"; give it another", other->reply.id), now);
  }
  if (auto refusal = earlier_refusal(request, digest, now)) return refusal;
  if (std::ranges::any_of(stations_, [&](const Station& it) { return it.ledger.took_another(key, digest); }))
    return refuse_reused_id(request, digest, "another request had that id", now);
  return std::nullopt;
}

/// What the id stands for is the other request, so this one cannot be `pending`. That request may be lost with the
/// store, so this one is `unavailable` until the devices that could take it have saved that request or this refusal.
Reply Term::refuse_reused_id(const Request& request, std::uint64_t digest, std::string reason, LocalTime now) {
  Reply refusal{request.id, Outcome::refused, Refusal::id_reused, std::move(reason)};
  const Receipt receipt = receipt_of(refusal, digest);
  const auto has_saved_other = [&](const auto& each) {
    const Station& it = stations_[each.first];
    return it.reconciled() && it.ledger.took(key_of(request.id)) &&
           it.ledger.took_another(key_of(request.id), digest) && it.session.status()->synced >= it.ledger.id().version;
  };
  const Operations named = intake_.receivers_of(request);
  if (std::holds_alternative<Patch>(request.action) && !intake_.may_gain_receivers(request) && !named.empty() &&
      std::ranges::all_of(named, has_saved_other))
    return refusal;

  auto refusing = std::ranges::find(reused_, digest, [](const Refusing& it) { return it.word.digest; });
  if (refusing == reused_.end()) {
    if (reused_.size() == kMostReused) reused_.pop_front();
    reused_.push_back({{.digest = digest, .receipt = receipt}, {}, now + kLongestRefusing, now + kBetweenWitnesses});
    refusing = std::prev(reused_.end());
    give_to_keepers(request, *refusing, now);
  }
  if (!must_wait(*refusing, now)) return refusal;
  const std::string keepers = refusing->waits_for.empty() ? "its devices have" : refusing->waits_for + " has";
  return {request.id,
          Outcome::unavailable,
          {},
          fmt::format("{} {} saved that: {}", kAboutToBeRefused, keepers, refusal.reason)};
}

/// A refusal that a device keeps may never have been said, and another store may have granted the request since.
std::optional<Reply> Term::earlier_refusal(const Request& request, std::uint64_t digest, LocalTime now) {
  const RequestKey key = key_of(request.id);
  const RequestKey kept = refusal_key(key, digest);
  const auto keeper =
      std::ranges::find_if(stations_, [&](const Station& it) { return it.ledger.receipt(kept).has_value(); });
  const std::optional<Receipt> receipt =
      keeper == stations_.end() ? find_receipt(show_server_.stored()->refused, kept) : keeper->ledger.receipt(kept);
  if (!receipt || std::ranges::count(show_server_.stored()->recent, key) > 0 ||
      std::ranges::any_of(stations_, [&](const Station& it) { return has_taken(it, key, digest); }))
    return std::nullopt;
  const auto kind = static_cast<Refusal>(receipt->parts);
  if (kind == Refusal::id_reused) return refuse_reused_id(request, digest, "another request had that id", now);
  const Rejection rejection{makes_sense(kind) ? kind : Refusal::invalid, kRefusedBefore, false};
  if (any_has(mark_of(kept), stations_)) {
    refusals_.add({request.id, Outcome::refused, rejection.refusal, rejection.reason}, digest);
    save_at_ = std::min(save_at_, now);
    return reply(key, now);
  }
  for (const auto& each : intake_.receivers_of(request)) {
    if (!stations_[each.first].reconciled()) return reject(request, digest, until_heard(stations_[each.first]), now);
  }
  return reject(request, digest, rejection, now);
}

/// A retry's names and its scene may have changed since the first try, so what its receivers remember comes first.
tl::expected<Term::Plan, Rejection> Term::check(const Request& request, LocalTime now) const {
  const RequestKey key = key_of(request.id);
  const std::optional<ShowTime> time = roll_call_.is_open() ? std::nullopt : show_time(now);
  const Tries tries = tries_of(key, stations_);
  auto operations = intake_.check(request, time, scene_lead());
  const bool lacks_name = !operations && operations.error().refusal == Refusal::unknown_name;
  if (lacks_name && !tries.reached_all && may_know_name(now))
    return tl::unexpected(
        Rejection{Refusal::none, operations.error().reason + ", unless the controller's store is old"});
  // Until all have been heard, a receiver that has not met the request may be one that it was never meant for.
  const auto unheard = std::ranges::find_if(
      stations_, [](const Station& it) { return it.ledger.device().outputs > 0 && !it.reconciled(); });
  // The name may be one that an unheard receiver had when it took the first try.
  if (lacks_name && tries.devices.empty() && unheard != stations_.end() && is_store_old(stations_))
    return tl::unexpected(Rejection{Refusal::none, operations.error().reason + "; " + until_heard(*unheard).reason});
  if (tries.devices.empty() && unheard != stations_.end() && may_be_late_copy(request, plant_, stations_))
    return tl::unexpected(until_heard(*unheard));
  if (tries.devices.empty()) return operations.map([](const Operations& all) { return Plan{all}; });

  if (!operations) {
    auto renamed = intake_.check(intake_.with_present_names(request), time, scene_lead());
    const auto took_it = [&](const auto& each) { return std::ranges::count(tries.devices, each.first) > 0; };
    if (renamed && (tries.parts > 0 || std::ranges::all_of(*renamed, took_it))) operations = std::move(renamed);
  }
  if (!operations && operations.error().refusal == Refusal::none && (!time || !tries.reached_all))
    return tl::unexpected(operations.error());

  const bool is_short = !tries.reached_all && tries.parts > 0;
  if (is_short && unheard != stations_.end() && !(operations && can_go_to_anyone(request, *operations, time)))
    return tl::unexpected(until_heard(*unheard));

  // An older build did not count a request's receivers, so one that has not met it may have come since.
  const auto is_untouched = [&](const auto& each) { return std::ranges::count(tries.devices, each.first) == 0; };
  const auto is_armed = [&](std::size_t device) { return stations_[device].ledger.table().cue(key) != nullptr; };
  if (scene_of(request) && !tries.reached_all && tries.parts == 0 && operations &&
      std::ranges::any_of(*operations, is_untouched) && std::ranges::none_of(tries.devices, is_armed)) {
    if (unheard != stations_.end()) return tl::unexpected(until_heard(*unheard));
    return Plan{{}, true};
  }

  Plan plan{operations.value_or(Operations{}), is_short && !operations};
  const auto is_left_out = [&](const auto& it) { return tries.reached_all || was_left_out(stations_[it.first], key); };
  std::erase_if(plan.operations, [&](const auto& each) { return is_untouched(each) && is_left_out(each); });
  std::erase_if(plan.operations, [&](const auto& each) { return plant_.devices[each.first].removed; });
  for (const std::size_t device : tries.devices) {
    if (plant_.devices[device].removed) continue;
    Operation lost{Lost{}, {.request = key, .emergency = request.emergency}};
    if (const Cue* cue = stations_[device].ledger.table().cue(key); cue && cue->scheduled) {
      lost.ticket.at = cue->at;
      lost.ticket.scheduled = true;
    }
    plan.operations.try_emplace(device, std::move(lost));
  }
  // The sample on which it switched is not known any more, and a new one would not be true.
  const auto has_switched = [&](std::size_t device) {
    return stations_[device].reconciled() && !stations_[device].ledger.table().cue(key);
  };
  if (tries.reached_all && std::ranges::all_of(tries.devices, has_switched)) {
    for (auto& [device, operation] : plan.operations)
      operation.ticket = {.request = key, .emergency = request.emergency};
  }
  const auto took_effect = [&](std::size_t device) {
    const std::optional<Receipt> receipt = stations_[device].ledger.receipt(key);
    return receipt && receipt->outcome == Outcome::acknowledged;
  };
  if (plan.operations.empty())
    plan.is_cut_short = !tries.reached_all || !std::ranges::all_of(tries.devices, took_effect);
  plan.is_cut_short |= any_has(cut_short_mark(key), stations_);
  return plan;
}

/// Every receiver that took the first try has since been removed from the show, or nobody knows which it was meant for.
Reply Term::answer_without_receivers(const Request& request, std::uint64_t digest, bool is_cut_short, LocalTime now) {
  const RequestKey key = key_of(request.id);
  Reply told{.id = request.id, .receivers = {{std::string(Progress::kTheShow)}}};
  history_.add({std::move(told), show_time(now), request.who, describe(request), digest});
  const auto has_left = [&](std::size_t device) { return plant_.devices[device].removed; };
  const char* why = std::ranges::all_of(tries_of(key, stations_).devices, has_left)
                        ? "its receivers have been removed from the show"
                        : "some receivers have taken it, and it is not known whether it was meant for the others";
  end_apply({key}, is_cut_short ? Outcome::superseded : Outcome::acknowledged, is_cut_short ? why : "", now);
  return std::get<Reply>(events_.emplace_back(*reply(key, now)));
}

/// A refusal is said only once the devices hold it too, so that no late copy takes effect after the store is lost.
Reply Term::reject(const Request& request, std::uint64_t digest, const Rejection& rejection, LocalTime now) {
  if (rejection.refusal == Refusal::none) return {request.id, Outcome::unavailable, {}, rejection.reason};
  if (rejection.refusal == Refusal::overload && may_hear_removal_mark(now))
    return {request.id, Outcome::unavailable, {}, rejection.reason + ", unless the controller's store is old"};
  Reply refusal{request.id, Outcome::refused, rejection.refusal, rejection.reason};
  refusal.losses = rejection.losses;
  if (rejection.for_ever) return refusal;

  if (std::ranges::count_if(refusing_, &Refusing::is_refusal) >= kMostUnsaidRefusals)
    return {request.id, Outcome::unavailable, {}, rejection.reason + ", and too many refusals wait for devices"};

  const Receipt receipt = receipt_of(refusal, digest);
  Refusing refusing{{std::move(refusal), digest, receipt}, {}, now + kLongestRefusing, now + kBetweenWitnesses};
  give_to_keepers(request, refusing, now);
  hold_word(std::move(refusing));
  return *reply(key_of(request.id), now);
}

void Term::give_to_keepers(const Request& request, Refusing& refusing, LocalTime now) {
  if (const auto* apply = std::get_if<ApplyShow>(&request.action)) {
    choose_keepers(*apply, refusing, now);
  } else {
    choose_keepers(request, refusing, now);
  }
  if (std::ranges::none_of(refusing.keepers, [&](const auto& it) { return stations_[it.first].can_save(now); }))
    add_witnesses(refusing, now);
}

/// A store cannot tell that it is old, and grants a request as soon as it hears the receiver. So only the receiver's
/// own disk can stop a late copy there. A scene may also gain receivers, and those wait as may_be_late_copy() says.
void Term::choose_keepers(const Request& request, Refusing& refusing, LocalTime now) {
  const Operations named = intake_.receivers_of(request);
  const std::string* scene = scene_of(request);
  const auto* save = std::get_if<SaveScene>(&request.action);
  const bool saves_all = save && !save->routes && save->receivers.empty();
  const std::vector<std::size_t> receivers = all_receivers(plant_);
  std::vector<std::size_t> own;
  for (const std::size_t device : receivers) {
    if (!saves_all && !named.contains(device) && !(scene && stations_[device].ledger.outlook({}).share(*scene)))
      continue;
    own.push_back(device);
    add_keeper(refusing, device, now);
  }
  refusing.word.quorums = {quorum_of(plant_, own)};
  // Any device may be given the name, or be armed for the request, and then be the only one that a new store hears.
  if (intake_.may_gain_receivers(request) && has_heard_most()) {
    for (const std::size_t device : in_order_for_marks(plant_)) add_keeper(refusing, device, now);
  }
  if (!scene) return;

  for (const std::size_t device : keepers_of(plant_)) {
    note(device, used_mark(*scene), now);
    add_keeper(refusing, device, now);
  }
  const auto any = std::ranges::find_if(receivers, [&](std::size_t it) { return stations_[it].can_save(now); });
  if (own.empty() && any != receivers.end()) add_keeper(refusing, *any, now);
  refusing.word.quorums.push_back(half_the_keepers(plant_));
  refusing.word.quorums.push_back(quorum_of(plant_, receivers, 1));
  refusing.word.or_else = {quorum_of(plant_, receivers)};
}

/// A leader grants an apply once it has heard most nodes, or all receivers, and only devices keep receipts. Like the
/// apply's acknowledgement, its refusal waits for no device that the crew has named as off.
void Term::choose_keepers(const ApplyShow& apply, Refusing& refusing, LocalTime now) {
  const auto is_named = [&](std::string_view name) { return std::ranges::count(apply.switched_off, name) > 0; };
  const auto awaited = [&](std::vector<std::size_t> devices) {
    std::erase_if(
        devices, [&](std::size_t it) { return is_named(ApplyShow::kEverything) || is_named(plant_.devices[it].name); });
    return devices;
  };
  const std::size_t nodes =
      std::ranges::count_if(show_.members, [](const Member& it) { return it.has_settings() && !it.removed; });
  refusing.word.quorums = {quorum_of(plant_, awaited(in_order_for_marks(plant_)), (nodes + 1) / 2),
                           quorum_of(plant_, awaited(all_receivers(plant_)), 1)};
  refusing.is_of_apply = true;
  const bool is_show_sure = has_heard_most();
  for (const std::size_t device : in_order_for_marks(plant_)) {
    if (is_show_sure || !follows_file(stations_[device])) add_keeper(refusing, device, now);
  }
}

void Term::add_keeper(Refusing& refusing, std::size_t device, LocalTime now) {
  if (refusing.keepers.emplace(device, 0).second) note(device, refusing.word.receipt, now);
}

/// Asks every device that could complete a quorum. False if all have been asked.
bool Term::add_all_keepers(Refusing& refusing, LocalTime now) {
  const std::size_t before = refusing.keepers.size();
  const auto is_heard = [](const Station& it) { return it.ledger.device().outputs == 0 || it.reconciled(); };
  const bool is_show_sure = has_heard_most() || std::ranges::all_of(stations_, is_heard);
  for (std::size_t device = 0; device < stations_.size(); ++device) {
    const auto has_it = [&](const Quorum& it) { return is_in(it, plant_.devices[device]); };
    if (std::ranges::none_of(refusing.word.quorums, has_it) && std::ranges::none_of(refusing.word.or_else, has_it))
      continue;
    const Station& station = stations_[device];
    if (is_show_sure || !follows_file(station) || station.ledger.receipt(refusing.word.receipt.request))
      add_keeper(refusing, device, now);
  }
  return refusing.keepers.size() > before;
}

void Term::hold_word(Refusing refusing) {
  if (!refusing.is_refusal()) history_.withhold(key_of(refusing.word.reply.id), true);
  if (!refusing.word.quorums.empty()) refusals_.keep(refusing.word);
  refusing_.push_back(std::move(refusing));
}

/// False if the record is damaged. The log has been read.
bool Term::load_word(Bytes stored) {
  std::optional<UnsaidWord> word = from_stored<UnsaidWord>(stored);
  if (!word) return false;
  if (word->reply.outcome == Outcome::refused || history_.find(key_of(word->reply.id))) {
    hold_word({std::move(*word)});
  } else {
    refusals_.forget(*word);
  }
  return true;
}

/// As History::complete(). A version of the show lists the applies that were acknowledged when it was made. That one
/// may still have been pending, or lost with the store, so each gets a mark before its word is said. So does a
/// request whose failure only a removed receiver could show.
bool Term::complete(const Ticket& ticket, Progress progress, LocalTime now) {
  // An old store finds an apply's part overwritten, though the apply had been acknowledged before that.
  if (progress.outcome == Outcome::superseded && progress.receiver != Progress::kTheShow &&
      std::ranges::count(show_server_.stored()->recent, ticket.request) > 0) {
    const Outcome earlier = outcome_of_apply(ticket.request).value_or(Outcome::superseded);
    if (earlier != Outcome::superseded) progress = {std::move(progress.receiver), earlier};
  }
  if (!history_.complete(ticket, std::move(progress))) return false;
  const Reply& reply = history_.find(ticket.request)->reply;
  const StoredShow& show = *show_server_.stored();
  const auto failed_and_left = [&](const Progress& it) {
    return it.outcome == Outcome::superseded && it.receiver != Progress::kTheShow && !intake_.device_named(it.receiver);
  };
  if (std::ranges::any_of(reply.receivers, failed_and_left) && reply.receivers.front().receiver != Progress::kTheShow) {
    Refusing marking{
        {{reply.id}, 0, cut_short_mark(ticket.request)}, {}, now + kLongestRefusing, now + kBetweenWitnesses};
    for (const std::size_t device : tries_of(ticket.request, stations_).devices) {
      if (!plant_.devices[device].removed) add_keeper(marking, device, now);
    }
    if (!marking.keepers.empty()) hold_word(std::move(marking));
    return true;
  }
  if (std::ranges::count(show.recent, ticket.request) == 0) return true;
  const bool is_unprotected = reply.outcome == Outcome::unprotected;
  if (!is_unprotected &&
      (reply.outcome != Outcome::acknowledged || std::ranges::count(show.acknowledged, ticket.request) > 0))
    return true;
  const Receipt mark = is_unprotected ? unprotected_mark(ticket.request) : mark_of(ticket.request);
  Refusing marking{{{reply.id}, 0, mark}, {}, now + kLongestRefusing, now + kBetweenWitnesses};
  const std::vector<std::size_t> keepers = keepers_of(plant_);
  for (const std::size_t device : in_order_for_marks(plant_)) {
    const Ledger& ledger = stations_[device].ledger;
    // An old store judges the apply's part again as soon as it hears that receiver, so the receiver needs the mark too.
    if (std::ranges::count(keepers, device) == 0 && !ledger.took(ticket.request)) continue;
    if (!follows_file(stations_[device])) add_keeper(marking, device, now);
  }
  hold_word(std::move(marking));
  return true;
}

/// The show lists a removal until the next apply, and a store that is lost must not wait again for a box that has gone.
void Term::mark_removals_ended(const Removal& last, LocalTime now) {
  if (!ended_removals_.insert(last.batch()).second) return;
  save_at_ = std::min(save_at_, now);
  const History::Entry* entry = history_.find(last.request);
  if (!entry || entry->reply.outcome != Outcome::pending) return;
  Refusing marking{
      {{entry->reply.id}, 0, removed_mark(last.batch())}, {}, now + kLongestRefusing, now + kBetweenWitnesses};
  for (const std::size_t device : keepers_of(plant_)) {
    if (has_heard_most() || !follows_file(stations_[device])) add_keeper(marking, device, now);
  }
  hold_word(std::move(marking));
}

void Term::read_removal_marks(const Station& station, const std::set<RequestKey>& batches) {
  for (const RequestKey batch : batches) {
    if (station.ledger.receipt(removed_mark(batch).request)) ended_removals_.insert(batch);
  }
}

/// Whether a keeper that is about to be heard may show that a removed receiver needs no room any more.
bool Term::may_hear_removal_mark(LocalTime now) const {
  return !leaving_.empty() && std::ranges::any_of(keepers_of(plant_), [&](std::size_t device) {
    const Station& keeper = stations_[device];
    return !keeper.reconciled() && (keeper.session.reachable(now) || show_server_.has_just_opened(now));
  });
}

/// A keeper may have been away, and its archive forgets the oldest marks.
void Term::renew_removal_marks(LocalTime now) {
  if (ended_removals_.empty()) return;
  for (const std::size_t device : keepers_of(plant_)) {
    const Station& station = stations_[device];
    if (!station.reconciled() || (follows_file(station) && !has_heard_most())) continue;
    for (const RequestKey batch : ended_removals_) {
      if (!station.ledger.receipt(removed_mark(batch).request)) note(device, removed_mark(batch), now);
    }
  }
}

/// Of an apply that another has followed, and that the log has lost. Empty while an unheard device may have its mark.
std::optional<Outcome> Term::outcome_of_apply(RequestKey apply) const {
  if (any_has(unprotected_mark(apply), stations_)) return Outcome::unprotected;
  if (std::ranges::count(show_server_.stored()->acknowledged, apply) > 0 || any_has(mark_of(apply), stations_))
    return Outcome::acknowledged;
  const auto is_heard = [](const Station& it) { return it.reconciled() || it.ledger.device().removed; };
  return std::ranges::all_of(stations_, is_heard) ? std::optional(Outcome::superseded) : std::nullopt;
}

/// An old store gives up the parts that it still had of an apply, but only the devices know how that apply ended.
bool Term::may_have_been_acknowledged(const Awaited& part) const {
  const RequestKey apply = part.ticket.request;
  return part.verdict == Outcome::superseded && part.reason == kOutOfDate &&
         std::ranges::count(show_server_.stored()->recent, apply) > 0 && !outcome_of_apply(apply);
}

/// False if there are no more.
bool Term::add_witnesses(Refusing& refusing, LocalTime now) {
  const std::size_t before = refusing.keepers.size();
  const std::size_t enough = before + kWitnesses;
  for (const bool has_outputs : {false, true}) {
    for (std::size_t device = 0; device < stations_.size() && refusing.keepers.size() < enough; ++device) {
      if ((plant_.devices[device].outputs > 0) != has_outputs || !stations_[device].can_save(now)) continue;
      add_keeper(refusing, device, now);
    }
  }
  return refusing.keepers.size() > before;
}

/// Whether it must still wait. A device that no quorum needs holds up no word for long: its receipt waits in the store.
bool Term::must_wait(Refusing& refusing, LocalTime now) {
  if (!refusing.waits_for.empty() && now < refusing.next_witnesses) return true;
  const UnsaidWord& word = refusing.word;
  std::set<std::size_t> saved;
  bool is_awaited = false;
  for (auto& [device, version] : refusing.keepers) {
    const Station& station = stations_[device];
    // The ledger holds only so many receipts for a device that is away.
    if (station.can_save(now) && !station.ledger.receipt(word.receipt.request)) note(device, word.receipt, now);
    if (!station.reconciled() || !station.ledger.took(word.receipt.request)) {
      version = 0;
    } else if (version == 0) {
      version = station.ledger.id().version;
    }
    const bool has_it = version > 0 && station.session.status()->synced >= version;
    if (has_it) saved.insert(device);
    is_awaited |= !has_it && station.can_save(now);
  }
  const Plant::Device* lacked = lacked_by(word.quorums, saved, stations_, now);
  if (lacked && !word.or_else.empty() && !lacked_by(word.or_else, saved, stations_, now)) lacked = nullptr;
  const bool is_patient = now < refusing.until;
  if (!lacked && (!is_patient || !word.or_else.empty())) return false;
  if (is_awaited && now < refusing.next_witnesses) return true;
  refusing.next_witnesses = now + kBetweenWitnesses;
  bool has_more = lacked && add_all_keepers(refusing, now);
  has_more |= is_patient && saved.empty() && !refusing.keepers.empty() && add_witnesses(refusing, now);
  refusing.waits_for = lacked && !has_more ? lacked->name : "";
  return lacked || is_awaited || has_more;
}

void Term::say_word(const Refusing& refusing, LocalTime now) {
  const UnsaidWord& word = refusing.word;
  const RequestKey request = key_of(word.reply.id);
  if (!word.quorums.empty()) refusals_.forget(word);
  if (!refusing.is_refusal()) {
    const auto is_another = [&](const Refusing& it) {
      return &it != &refusing && !it.is_refusal() && it.word.reply.id == word.reply.id;
    };
    if (std::ranges::any_of(refusing_, is_another)) return;
    history_.withhold(request, false);
    if (history_.find(request)->reply.outcome == Outcome::pending) return;
  } else if (std::ranges::none_of(stations_, [&](const Station& it) { return has_taken(it, request, word.digest); })) {
    // Else this store is old, and a later one granted the request. A retry gets that word.
    refusals_.add(word.reply, word.digest);
    // With this mark, any one device can tell a new store that the refusal was said.
    for (const auto& each : refusing.keepers) {
      if (refusing.is_of_apply) note(each.first, mark_of(word.receipt.request), now);
    }
  }
  save_at_ = std::min(save_at_, now);
}

LocalTime Term::attend_refusals(LocalTime now) {
  LocalTime next = LocalTime::never();
  const auto is_of_scene = [](const Refusing& it) { return !it.is_refusal() && !it.word.quorums.empty(); };
  std::ptrdiff_t excess = std::ranges::count_if(refusing_, is_of_scene) - kMostUnsaidScenes;
  for (auto each = refusing_.begin(); each != refusing_.end();) {
    const bool makes_room = is_of_scene(*each) && excess-- > 0;
    if (!makes_room && must_wait(*each, now)) {
      next = std::min(next, each->next_witnesses);
      if (now < each->until) next = std::min(next, each->until);
      ++each;
      continue;
    }
    say_word(*each, now);
    each = refusing_.erase(each);
  }
  return next;
}

void Term::note(std::size_t device, const Receipt& receipt, LocalTime now) {
  stations_[device].ledger.note(receipt);
  stirred_.insert(device);
  save_now({device}, now);
}

/// A late copy of a request for this scene may come while the receivers that remember it cannot be heard.
void Term::tell_newcomers(const std::string& scene, const Operations& operations, LocalTime now) {
  std::vector<std::size_t> newcomers;
  for (const auto& [device, operation] : operations) {
    const bool joins =
        std::holds_alternative<SaveShare>(operation.deed) && !stations_[device].ledger.table().share(scene);
    if (joins) newcomers.push_back(device);
  }
  if (newcomers.empty()) return;
  if (any_has(used_mark(scene), stations_) || !has_heard_keepers(plant_, stations_)) {
    for (const std::size_t device : newcomers) note(device, joined_mark(scene), now);
  }
  const std::string kinds[] = {describe({.action = RecallScene{scene}}), describe({.action = SaveScene{scene}}),
                               describe({.action = DeleteScene{scene}})};
  std::size_t told = 0;
  for (auto each = history_.entries().rbegin(); each != history_.entries().rend() && told < kMostTold; ++each) {
    const History::Entry& entry = each->second;
    const auto is_its = [&](const std::string& kind) { return entry.what.ends_with(kind); };
    if (entry.reply.outcome == Outcome::pending || std::ranges::none_of(kinds, is_its)) continue;
    ++told;
    const RequestKey request = key_of(entry.reply.id);
    for (const std::size_t device : newcomers) {
      if (!stations_[device].ledger.receipt(request))
        note(device, {request, entry.reply.outcome, short_digest(entry.digest)}, now);
    }
  }
}

/// If the store is lost and all of a request's receivers are away, only other devices can tell its late copy from a new
/// request. So its last word waits for half the keepers, or else for every receiver that could join the scene.
void Term::mark_scene_request(const Request& request, const Operations& operations, LocalTime now) {
  const std::string* scene = scene_of(request);
  if (!scene) return;
  const Tries tries = tries_of(key_of(request.id), stations_);
  const auto has_met_it = [&](const auto& each) {
    return std::ranges::count(tries.devices, each.first) > 0 && each.second.ticket.parts == operations.size();
  };
  const auto is_heard = [](const Station& it) { return it.ledger.device().outputs == 0 || it.reconciled(); };
  if (tries.parts > 0 && !tries.reached_all && std::ranges::all_of(operations, has_met_it) &&
      std::ranges::all_of(stations_, is_heard)) {
    for (const auto& [device, operation] : operations)
      note(device, narrowed_mark(key_of(request.id), operation.ticket.parts), now);
  }
  // The request's own receivers have saved their receipts by the time that it has a last word.
  Refusing marking{{.reply = {request.id},
                    .receipt = mark_of(key_of(request.id)),
                    .quorums = {half_the_keepers(plant_, operations)},
                    .or_else = {quorum_of(plant_, all_receivers(plant_), SIZE_MAX, operations)}}};
  marking.next_witnesses = now + kBetweenWitnesses;
  std::size_t saving = 0;
  const std::vector<std::size_t> devices = in_order_for_marks(plant_);
  for (std::size_t rank = 0; rank < devices.size(); ++rank) {
    const std::size_t device = devices[rank];
    const bool can_save = stations_[device].can_save(now);
    // While most keepers cannot save, others stand in for them.
    if (rank >= kMarkKeepers && (!can_save || 2 * saving > kMarkKeepers)) continue;
    saving += can_save;
    note(device, used_mark(*scene), now);
    if (!operations.contains(device)) add_keeper(marking, device, now);
  }
  hold_word(std::move(marking));
}

/// A late copy passes for a new request while nobody who remembers it is heard. If it is still queued for a receiver
/// that is only now to join the scene, the tables that have been fetched since may show that it was never meant for it.
void Term::drop_late_copies(std::size_t device, LocalTime now) {
  const Ledger& ledger = stations_[device].ledger;
  for (const Operation& operation : ledger.queued()) {
    const auto* recall = std::get_if<RecallScene>(&operation.deed);
    const auto* deletion = std::get_if<DeleteScene>(&operation.deed);
    if ((!recall && !deletion) || ledger.table().share(recall ? recall->name : deletion->name)) continue;
    const Ticket& ticket = operation.ticket;
    if (!is_store_old(stations_) || ledger.receipt(ticket.request)) continue;
    const std::optional<Outcome> earlier = outcome_of_whole_try(ticket.request, stations_);
    // Only a device that is no receiver of a request gets its mark. The parts of the receivers then give the word.
    if (earlier || ledger.receipt(mark_of(ticket.request).request))
      note(device, {ticket.request, earlier.value_or(Outcome::acknowledged), short_digest(ticket.digest)}, now);
  }
}

/// The ledger of `device` has caught up. It may know that a request which others hold was refused or withdrawn, and
/// they may know the same of its own cues.
void Term::compare_receipts(std::size_t device, LocalTime now) {
  const auto pass_on = [&](const Withdrawal* withdrawal, std::size_t to) {
    if (!withdrawal || !stations_[to].ledger.is_armed(withdrawal->request)) return;
    enqueue(to, {*withdrawal, {.request = ~withdrawal->request}}, now);
    save_now({to}, now);
  };
  const Ledger& news = stations_[device].ledger;
  for (std::size_t other = 0; other < stations_.size(); ++other) {
    if (other == device || plant_.devices[other].removed) continue;
    const Ledger& ledger = stations_[other].ledger;
    for (const Cue& cue : news.table().cues) pass_on(ledger.table().withdrawal(cue.request), device);
    std::vector<RequestKey> waiting;
    for (const Cue& cue : ledger.table().cues) waiting.push_back(cue.request);
    for (const Operation& operation : ledger.queued()) {
      const Ticket& ticket = operation.ticket;
      if (ticket.scheduled) waiting.push_back(ticket.request);
      if (ticket.parts == 0) continue;
      if (const auto refused = news.receipt(refusal_key(ticket.request, ticket.digest))) note(other, *refused, now);
    }
    for (const RequestKey request : waiting) pass_on(news.table().withdrawal(request), other);
  }
}

}  // namespace corvane::control
