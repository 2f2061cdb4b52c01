// The part of a Term that keeps a last word true: a request is looked up by its id, in the store and at the receivers,
// and a refusal or a withdrawal is kept where the request could take effect.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "routing/sense.hpp"
#include "routing/term.hpp"

namespace corvane::routing {
namespace {

/// The devices that keep a refusal which names no receiver that can.
constexpr std::size_t kWitnesses = 2;

/// A device counts as reachable for a while after it has gone, and the crew is not kept waiting for that.
constexpr Duration kLongestRefusing = 1s;

/// If none of them has saved it by then, they may all have just gone, and others are asked too.
constexpr Duration kBetweenWitnesses = 250ms;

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

Tries tries_of(RequestKey request, const std::vector<Station>& stations) {
  Tries tries;
  bool is_over = false;
  for (std::size_t device = 0; device < stations.size(); ++device) {
    const Ledger& ledger = stations[device].ledger;
    const std::optional<Receipt> receipt = ledger.receipt(request);
    if (!receipt && !ledger.took(request)) continue;
    tries.devices.push_back(device);
    if (receipt) tries.parts = std::max(tries.parts, receipt->parts);
    // This is the receipt of a newcomer to the scene, which is given only for a request that has ended.
    is_over |= receipt && receipt->is_final() && receipt->parts == 0;
  }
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
  bool any = false;
  for (const Station& station : stations) {
    const std::optional<Receipt> receipt = station.ledger.receipt(request);
    if (receipt && receipt->digest != Receipt::kOfAnotherId) return false;
    any |= receipt.has_value();
  }
  return any;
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

/// Whether a retry does no harm at a receiver that its first try was not meant for. After its time, a withdrawal is
/// refused by one that had nothing to switch.
bool can_go_to_anyone(const Request& request, const Operations& operations, std::optional<ShowTime> time) {
  const auto* withdrawal = operations.empty() ? nullptr : std::get_if<Withdrawal>(&operations.begin()->second.deed);
  return withdrawal ? media::time_of(withdrawal->at) > time : std::holds_alternative<Patch>(request.action);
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
    return Reply{request.id, Outcome::refused, Refusal::id_reused, "another request had that id: " + earlier->what};
  }
  if (auto refusal = refusals_.find(key, digest)) return refusal;
  if (std::ranges::count(refusing_, digest, &Refusing::digest) > 0) return reply(key, now);
  if (const History::Entry* other = mistaken_for(key, history_, stations_)) {
    return Reply{request.id, Outcome::refused, Refusal::id_reused,
                 fmt::format("by rare chance that id cannot be told from \"{}\"; give it another", other->reply.id)};
  }
  for (const Station& station : stations_) {
    if (const auto refused = station.ledger.receipt(refusal_key(key, digest))) {
      const auto refusal = static_cast<Refusal>(refused->parts);
      refusing_.push_back(
          {{request.id, Outcome::refused, makes_sense(refusal) ? refusal : Refusal::invalid, kRefusedBefore},
           digest,
           {},
           now});
      return reply(key, now);
    }
    const std::optional<Receipt> receipt = station.ledger.receipt(key);
    if (receipt && receipt->digest != 0 && receipt->digest != short_digest(digest))
      return Reply{request.id, Outcome::refused, Refusal::id_reused, "another request had that id"};
  }
  return std::nullopt;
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

  Plan plan{operations.value_or(Operations{}), is_short && !operations};
  if (tries.reached_all)
    std::erase_if(plan.operations,
                  [&](const auto& each) { return std::ranges::count(tries.devices, each.first) == 0; });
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

/// Every receiver that took the first try has since been removed from the show.
Reply Term::answer_without_receivers(const Request& request, std::uint64_t digest, bool is_cut_short, LocalTime now) {
  const RequestKey key = key_of(request.id);
  Reply told{.id = request.id, .receivers = {{std::string(Progress::kTheShow)}}};
  history_.add({std::move(told), show_time(now), request.who, describe(request), digest});
  end_apply({key}, is_cut_short ? Outcome::superseded : Outcome::acknowledged,
            is_cut_short ? "its receivers have been removed from the show" : "", now);
  return std::get<Reply>(events_.emplace_back(*reply(key, now)));
}

/// A refusal is said only once the devices hold it too, so that no late copy takes effect after the store is lost.
Reply Term::reject(const Request& request, std::uint64_t digest, const Rejection& rejection, LocalTime now) {
  if (rejection.refusal == Refusal::none) return {request.id, Outcome::unavailable, {}, rejection.reason};
  Reply refusal{request.id, Outcome::refused, rejection.refusal, rejection.reason};
  refusal.losses = rejection.losses;
  if (rejection.for_ever) return refusal;

  Refusing refusing{std::move(refusal), digest, {}, now + kLongestRefusing, now + kBetweenWitnesses};
  refusing.receipt = receipt_of(refusing.reply, digest);
  bool can_save = false;
  for (const auto& each : intake_.receivers_of(request)) {
    refusing.keepers[each.first] = 0;
    note(each.first, refusing.receipt, now);
    can_save |= stations_[each.first].can_save(now);
  }
  // An apply concerns every device, and a new leader may hear any of them first. But a receiver that still has the
  // file's table must go on following the show, while that could be the wrong one.
  const bool is_apply = std::holds_alternative<ApplyShow>(request.action);
  const bool is_show_sure = is_apply && has_heard_most();
  for (std::size_t device = 0; is_apply && device < stations_.size(); ++device) {
    const Ledger& ledger = stations_[device].ledger;
    if (ledger.device().removed || (!is_show_sure && ledger.device().outputs > 0 && ledger.id().version == 0)) continue;
    refusing.keepers[device] = 0;
    note(device, refusing.receipt, now);
    can_save |= stations_[device].can_save(now);
  }
  if (!can_save) add_witnesses(refusing, now);
  refusing_.push_back(std::move(refusing));
  return *reply(key_of(request.id), now);
}

/// As History::complete(). A version of the show lists the applies that were acknowledged when it was made. That one
/// may still have been pending, or lost with the store, so each gets a mark before its word is said. So does a
/// request whose failure only a removed receiver could show.
bool Term::complete(const Ticket& ticket, Progress progress, LocalTime now) {
  // An old store finds an apply's part overwritten, though the apply had been acknowledged before that.
  if (progress.outcome == Outcome::superseded && progress.receiver != Progress::kTheShow &&
      std::ranges::count(show_server_.stored()->recent, ticket.request) > 0 &&
      was_apply_acknowledged(ticket.request).value_or(false))
    progress = {std::move(progress.receiver), Outcome::acknowledged};
  if (!history_.complete(ticket, std::move(progress))) return false;
  const Reply& reply = history_.find(ticket.request)->reply;
  const StoredShow& show = *show_server_.stored();
  const auto failed_and_left = [&](const Progress& it) {
    return it.outcome == Outcome::superseded && it.receiver != Progress::kTheShow && !intake_.device_named(it.receiver);
  };
  if (reply.receivers.front().receiver != Progress::kTheShow && std::ranges::any_of(reply.receivers, failed_and_left)) {
    Refusing marking{reply, 0, {}, now + kLongestRefusing, now + kBetweenWitnesses, cut_short_mark(ticket.request)};
    for (const std::size_t device : tries_of(ticket.request, stations_).devices) {
      if (plant_.devices[device].removed) continue;
      marking.keepers[device] = 0;
      note(device, marking.receipt, now);
    }
    if (marking.keepers.empty()) return true;
    refusing_.push_back(std::move(marking));
    history_.withhold(ticket.request, true);
    return true;
  }
  if (reply.outcome != Outcome::acknowledged || std::ranges::count(show.recent, ticket.request) == 0 ||
      std::ranges::count(show.acknowledged, ticket.request) > 0)
    return true;
  Refusing marking{reply, 0, {}, now + kLongestRefusing, now + kBetweenWitnesses, mark_of(ticket.request)};
  const std::vector<std::size_t> keepers = keepers_of(plant_);
  for (const std::size_t device : in_order_for_marks(plant_)) {
    const Ledger& ledger = stations_[device].ledger;
    // An old store judges the apply's part again as soon as it hears that receiver, so the receiver needs the mark too.
    if (std::ranges::count(keepers, device) == 0 && !ledger.took(ticket.request)) continue;
    // A receiver that still has the file's table goes on following the show.
    if (plant_.devices[device].outputs > 0 && ledger.id().version == 0) continue;
    marking.keepers[device] = 0;
    note(device, marking.receipt, now);
  }
  refusing_.push_back(std::move(marking));
  history_.withhold(ticket.request, true);
  return true;
}

/// Of an apply that another has followed, and that the log has lost. Empty while an unheard device may have its mark.
std::optional<bool> Term::was_apply_acknowledged(RequestKey apply) const {
  if (std::ranges::count(show_server_.stored()->acknowledged, apply) > 0 || any_has(mark_of(apply), stations_))
    return true;
  const auto is_heard = [](const Station& it) { return it.reconciled() || it.ledger.device().removed; };
  return std::ranges::all_of(stations_, is_heard) ? std::optional(false) : std::nullopt;
}

/// False if there are no more.
bool Term::add_witnesses(Refusing& refusing, LocalTime now) {
  const std::size_t before = refusing.keepers.size();
  const std::size_t enough = before + kWitnesses;
  for (const bool has_outputs : {false, true}) {
    for (std::size_t device = 0; device < stations_.size() && refusing.keepers.size() < enough; ++device) {
      if ((plant_.devices[device].outputs > 0) != has_outputs || !stations_[device].can_save(now)) continue;
      if (refusing.keepers.emplace(device, 0).second) note(device, refusing.receipt, now);
    }
  }
  return refusing.keepers.size() > before;
}

/// Whether it must still wait. A device that is away or cannot save holds up no refusal: its receipt waits in the
/// store.
bool Term::must_wait(Refusing& refusing, LocalTime now) {
  if (now >= refusing.until) return false;
  const RequestKey receipt = refusing.receipt.request;
  bool is_saved = false;
  bool is_awaited = false;
  for (auto& [device, version] : refusing.keepers) {
    const Station& station = stations_[device];
    if (!station.reconciled() || !station.ledger.took(receipt)) {
      version = 0;
    } else if (version == 0) {
      version = station.ledger.id().version;
    }
    const bool has_it = version > 0 && station.session.status()->synced >= version;
    is_saved |= has_it;
    is_awaited |= !has_it && station.can_save(now);
  }
  if (is_awaited && now < refusing.next_witnesses) return true;
  refusing.next_witnesses = now + kBetweenWitnesses;
  const bool has_more = !is_saved && !refusing.keepers.empty() && add_witnesses(refusing, now);
  return is_awaited || has_more;
}

LocalTime Term::attend_refusals(LocalTime now) {
  LocalTime next = LocalTime::never();
  for (auto each = refusing_.begin(); each != refusing_.end();) {
    if (must_wait(*each, now)) {
      next = std::min({next, each->next_witnesses, each->until});
      ++each;
      continue;
    }
    if (each->reply.outcome == Outcome::refused) {
      refusals_.add(each->reply, each->digest);
    } else {
      history_.withhold(key_of(each->reply.id), false);
    }
    save_at_ = std::min(save_at_, now);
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
/// request. While most keepers cannot save, others stand in for them.
void Term::mark_scene_request(const Request& request, const Operations& operations, LocalTime now) {
  const std::string* scene = scene_of(request);
  if (!scene) return;
  const std::vector<std::size_t> devices = in_order_for_marks(plant_);
  std::size_t saving = 0;
  for (std::size_t rank = 0; rank < devices.size(); ++rank) {
    const std::size_t device = devices[rank];
    const bool can_save = stations_[device].can_save(now);
    if (rank >= kMarkKeepers && (!can_save || 2 * saving > kMarkKeepers)) continue;
    saving += can_save;
    note(device, used_mark(*scene), now);
    if (!operations.contains(device)) note(device, mark_of(key_of(request.id)), now);
  }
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

}  // namespace corvane::routing
