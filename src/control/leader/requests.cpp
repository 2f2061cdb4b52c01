#include "control/leader/requests.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "control/leader/other_clocks.hpp"
#include "control/table/edit.hpp"
#include "control/table/settings.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

using proto::Receipt;

constexpr char kIdReused[] = "its id has been used for another request; give each request an id of its own";

Reply unavailable(std::string reason) { return {.outcome = Outcome::unavailable, .reason = std::move(reason)}; }

/// For a mute that has acted, and that the show no longer allows.
Reply overtaken_by(const std::string& reason) {
  return {.outcome = Outcome::superseded, .reason = "it has acted, but the show has changed since: " + reason};
}

Reply unless_taken(std::string_view reason, const Mirror& unheard, std::string_view deed = "took an earlier try") {
  return unavailable(
      fmt::format("{}, unless {} {}, and it has not been heard yet", reason, unheard.device().name, deed));
}

/// `removed` alone could say how an earlier try ended.
Reply lost_outcome(const Mirror& removed) {
  return {.outcome = Outcome::unavailable,
          .reason = fmt::format("{} {}, so its outcome cannot be known", removed.device().name, kRemovedUnheard),
          .wait = Wait::lost_outcome};
}

/// Any receiver may have a part in it, whatever the store knows.
bool is_for_all(const Request& request) {
  return !std::holds_alternative<Patch>(request.action) && !std::holds_alternative<ApplyShow>(request.action);
}

bool is_of_a_scene(const Request& request) {
  return is_for_all(request) && !std::holds_alternative<Withdraw>(request.action);
}

bool mutes_any(const Request& request) {
  return is_of_mutes(request) && std::ranges::any_of(std::get<Patch>(request.action).settings, &OutputEdit::value);
}

/// Saves copying the routes of a restore, which play no part in its digest.
std::uint64_t digest_of_try(const Request& it) {
  const auto* patch = std::get_if<Patch>(&it.action);
  if (!patch || patch->purpose.empty()) return digest_of_request(it);
  return digest_of_request({it.id, {}, Patch{.purpose = patch->purpose}, it.at, it.emergency, it.offset});
}

/// The outputs that a request names.
std::vector<ReceiverOutputs> outputs_patched(const Parts& parts, const Receivers& receivers) {
  constexpr int kMostListed = 16;
  std::vector<ReceiverOutputs> patched;
  for (const auto& [uid, op] : parts) {
    const auto edits =
        op.patch().edits_size() - std::ranges::count(op.patch().edits(), proto::Edit::SET, &proto::Edit::verb);
    if ((op.has_recall() && receivers.at(uid).outlook().share(op.recall())) || edits > kMostListed) {
      patched.push_back({uid, kAllOutputs});
      continue;
    }
    for (const proto::Edit& edit : op.patch().edits()) {
      if (edit.verb() == proto::Edit::SET) continue;
      const auto count = static_cast<std::uint16_t>(std::max(edit.route().count(), 1U));
      patched.push_back({uid, {static_cast<media::OutputId>(edit.route().output()), count}});
    }
  }
  return patched;
}

/// Whether `op` comes to the same before an apply that patches those outputs as after it.
bool leaves_alone(const proto::Op& op, const Mirror& mirror, const std::set<std::uint32_t>& outputs) {
  if (!op.has_patch() || op.patch().restores()) return false;
  proto::Op routing = op;
  routing.mutable_patch()->clear_edits();
  for (const proto::Edit& edit : op.patch().edits()) {
    if (edit.verb() == proto::Edit::SET && !sets(edit, Setting::lock)) continue;
    const auto next = outputs.lower_bound(edit.route().output());
    const bool names_one = next != outputs.end() && *next - edit.route().output() < std::max(edit.route().count(), 1U);
    // The file may also write down a backup source that the crew has set, on an output that it need not patch.
    const bool sets_backup =
        edit.verb() == proto::Edit::REMOVE_BACKUP || edit.verb() == proto::Edit::BACKUP || edit.route().backup() != 0;
    if (names_one || sets_backup || !mirror.has_been_live()) return false;
    *routing.mutable_patch()->add_edits() = edit;
  }
  const std::vector<bool> set = outputs_set_by(mirror.outlook_of_routes(), routing);
  return std::ranges::none_of(outputs, [&](std::uint32_t it) { return it < set.size() && set[it]; });
}

/// A tone's time runs from the crew's command, and its receiver counts only from here. False if none is left.
bool shorten_tones(proto::Op& op, Duration age) {
  for (int each = 0; each < op.patch().edits_size(); ++each) {
    const Duration length{op.patch().edits(each).tone().length()};
    if (length == 0s) continue;
    if (length <= age) return false;
    op.mutable_patch()->mutable_edits(each)->mutable_tone()->set_length((length - age).count());
  }
  return true;
}

}  // namespace

Reply Requests::submit(const Request& request, bool was_sent, const std::string& obstacle, LocalTime now) {
  if (!is_name(request.id) || !(request.who.empty() || is_name(request.who))) {
    return {{},
            Outcome::refused,
            Refusal::invalid,
            fmt::format("a request's id and its author have 1 to {} plain characters", kLongestName)};
  }
  const Try asked{request, key_of(request.id), digest_of_try(request), now, was_sent};
  const bool is_apply = std::holds_alternative<ApplyShow>(request.action);
  const bool is_stale = request.ticket && request.ticket != outcomes_.ticket();
  if (is_stale && request.ticket != Ticket{}) outcomes_.note_retry(asked.key);
  const std::optional<Reply> logged = outcomes_.reply(asked.key, asked.digest, now);
  const bool is_logged = logged && logged->outcome != Outcome::unavailable;
  // The retry of an apply renews the crew's word on who is switched off.
  const bool is_renewal = is_logged && is_apply && logged->outcome == Outcome::pending && logged->order > 0;
  if (is_renewal && !is_stale && obstacle.empty()) show_.applies().submit(request, asked.digest, now);
  if (is_logged && !is_stale) outcomes_.note_try(asked.key, asked.digest);
  if (is_logged) return *logged;
  if (!request.forbidden.empty()) return record(asked, overtaken_by(request.forbidden));
  if (!obstacle.empty() && !is_of_mutes(request)) return unavailable(obstacle);
  // The register does not say which receivers have a request that succeeded, so that goes the way of any retry.
  const Applies& applies = std::as_const(show_).applies();
  const bool may_be_lacking = !is_apply && applies.has_succeeded(asked.key, asked.digest) &&
                              (request.is_known_to_be_open() || trace(asked).is_found);
  const auto recorded = may_be_lacking ? std::nullopt : applies.lookup(asked.key, asked.digest, now);
  // The register outlives the log, and its answer starts nothing.
  const bool is_recorded = recorded && recorded->refusal != Refusal::id_reused;
  if (is_stale && !is_recorded) return unavailable("its ticket is stale: send it again with the ticket of this reply");

  const Traces traces = trace(asked);
  if (is_recorded) return outcomes_.add_recorded(entry_for(asked), *recorded, now);
  if (traces.is_found) return resume(asked, traces);
  if (!request.has_new_id && (!request.is_known_to_be_open() || outcomes_.is_retry(asked.key))) {
    if (std::optional<Reply> ended = outcomes_.evicted_outcome(asked.key, asked.digest)) return std::move(*ended);
  }
  if (recorded || traces.is_reused || outcomes_.is_taken(asked.key, asked.digest))
    return reject(asked, {Refusal::id_reused, kIdReused}, false);
  if (is_apply) return apply(asked);
  if (std::string why = show_.why_no_requests(now); !why.empty()) return unavailable(std::move(why));
  intake_.end_request(true);
  Reply reply = begin(asked);
  intake_.end_request(reply.outcome != Outcome::unavailable && reply.refusal == Refusal::none);
  return reply;
}

Requests::Traces Requests::trace(const Try& asked) const {
  Traces traces;
  std::set<Uid> by_receipts;
  std::set<Uid> by_entries;
  std::set<std::uint64_t> lists;
  std::size_t converted_parts = 0;
  bool is_carried_out = false;
  bool has_receipt = false;
  const auto add_list = [&](std::uint64_t id, const proto::ReceiverList& list, std::set<Uid>& to) {
    const std::vector<Uid> listed = unpack_receivers(id, list, receivers_.plant());
    traces.has_lost_list |= listed.empty() && !list.runs().empty();
    to.insert(listed.begin(), listed.end());
  };
  for (const Uid uid : receivers_.may_know(asked.key, asked.digest)) {
    const Mirror& mirror = receivers_.at(uid);
    const Receipt* receipt = mirror.receipt(asked.key, asked.digest);
    const Mailbox::Entry* entry = mirror.mailbox().find(asked.key, asked.digest);
    traces.is_found |= receipt || entry;
    traces.is_reused |= !receipt && mirror.table().receipt(asked.key);
    if (entry && by_entries.empty() && !traces.has_lost_list)
      add_list(entry->op.receivers(), entry->op.list(), by_entries);
    if (entry && entry->op.end().result() == Receipt::REFUSED && !traces.ending) traces.ending = entry->op.end();
    if (entry && entry->op.scheduled() && !traces.at) traces.at = entry->op.at();
    if (entry && entry->op.has_accepted())
      traces.accepted = std::min(traces.accepted, version_at({entry->op.accepted()}));
    if (!receipt) continue;

    has_receipt = true;
    if (receipt->is_inherited() && receipt->result() != Receipt::NO_PART) traces.inherited = reply_of(*receipt);
    traces.accepted = std::min(traces.accepted, receipt->version());
    if (lists.insert(receipt->receivers()).second)
      add_list(receipt->receivers(), mirror.table().receivers(*receipt), by_receipts);
    if (receipt->has_legacy_parts()) by_receipts.insert(uid);
    converted_parts = std::max<std::size_t>(converted_parts, receipt->legacy_parts());
    if (receipt->has_at()) traces.at = receipt->at();
    if (receipt->withdrawn_by() != 0) {
      traces.ending = ending_of(Receipt::SUPERSEDED, receipt->reason());
    } else if (receipt->result() != Receipt::REFUSED) {
      is_carried_out = true;
    } else if (!traces.ending) {
      traces.ending = refusal_of(refusal_in(*receipt), receipt->reason().empty() ? kRefusedBefore : receipt->reason());
    }
  }
  const std::set<Uid>& listed = has_receipt ? by_receipts : by_entries;
  traces.listed.assign(listed.begin(), listed.end());
  traces.is_converted = converted_parts > listed.size();
  if (is_carried_out && traces.ending && traces.ending->result() == Receipt::REFUSED) traces.ending.reset();
  return traces;
}

RequestLog::Entry Requests::entry_for(const Try& asked) const {
  const Request& request = asked.request;
  RequestLog::Entry entry{
      {.id = request.id}, receivers_.time().show_time(asked.now), request.who, describe(request), asked.digest};
  entry.is_half_done = request.is_half_done;
  const auto* patch = std::get_if<Patch>(&request.action);
  const auto* edit = std::get_if<ApplyShow>(&request.action);
  if ((patch && patch->restores) || (edit && edit->kind == ApplyShow::Kind::reset)) entry.recalls = kNoScene;
  return entry;
}

Reply Requests::apply(const Try& asked) {
  return outcomes_.add_recorded(entry_for(asked), show_.applies().submit(asked.request, asked.digest, asked.now),
                                asked.now);
}

Reply Requests::begin(const Try& asked) {
  const auto* patch = std::get_if<Patch>(&asked.request.action);
  // Only a sheet can be checked before its apply, as labels change nothing that a patch is checked against.
  const bool is_probe = patch && patch->is_probe;
  if (is_probe && (patch->restores || asked.request.is_half_done || receiver_names(asked.request).empty()))
    return unavailable(who_must_be_heard(asked, {}));
  if (patch && !intake_.read_ahead(*patch))
    return {.outcome = Outcome::unavailable, .reason = kBeingRead, .wait = Wait::being_read};
  Checked<Parts> parts = intake_.split(asked.request, asked.now);
  const bool has_names =
      std::holds_alternative<Patch>(asked.request.action) || std::holds_alternative<SaveScene>(asked.request.action);
  if (!parts) return reject(asked, parts.error(), has_names);
  if (const Result<> in_step = check_clocks(asked.request, receivers_, statuses_, asked.now); !in_step)
    return reject(asked, {Refusal::invalid, in_step.error().message}, has_names);
  for (auto& [uid, op] : *parts) {
    op.set_request(asked.key);
    op.set_digest(asked.digest);
    // In a mailbox it would hold up the edits behind it.
    const bool is_near = show_.is_founded() && !asked.request.emergency && receivers_.at(uid).is_responsive(asked.now);
    if (std::string doubt = is_near ? receivers_.gate().doubt_of_names(op) : ""; !doubt.empty())
      return unavailable(std::move(doubt));
  }
  if (std::string why = obstacle_to(*parts); !why.empty()) return unavailable(std::move(why));
  const Checked<> sound = intake_.set_time(asked.request, false, *parts, asked.now).and_then([&] {
    return intake_.vet(*parts, asked.now);
  });
  // The keepers may know that a removed receiver has given up its room.
  if (!sound)
    return reject(asked, sound.error(),
                  sound.error().refusal == Refusal::overload && !std::as_const(show_).applies().leaving().empty());
  if (std::string why = who_must_be_heard(asked, *parts); is_probe || !why.empty()) return unavailable(std::move(why));
  const std::vector<Uid> listed = receivers_in(*parts);
  return queue(asked, listed, std::move(*parts), true);
}

/// A store cannot tell that it is old. So a possible repeat waits for all who could remember it, and an edit of several
/// receivers for one that might refuse it. Empty if the request can start.
std::string Requests::who_must_be_heard(const Try& asked, const Parts& parts) const {
  if (mutes_any(asked.request)) return {};
  const bool may_be_a_copy = !asked.request.is_known_to_be_open();
  const bool may_have_ended = outcomes_.may_have_ended(asked.key);
  const char* if_new = asked.request.ticket
                           ? "if it is a new request, give it a new id, or run its command without --id"
                           : "if it is a new request, send it with a ticket, or with no id";
  const auto is_this_leaders = [](const auto& it) { return it.second.op.request() != 0 && !it.second.inherited; };
  // A restore's apply may have silenced outputs, and its patch replaces whatever has been asked since.
  const auto* patch = std::get_if<Patch>(&asked.request.action);
  const bool ends_a_restore = patch && patch->restores && asked.request.is_half_done;
  for (const Mirror* each : receivers_.freshness().those_that_may_have_more()) {
    const Mirror& mirror = *each;
    const Uid uid = mirror.device().uid;
    const bool has_a_part = parts.size() > 1 && parts.contains(uid) && !ends_a_restore;
    // The others would take a retry after what has been asked since, and this receiver may have taken it before.
    if (may_be_a_copy || (has_a_part && outcomes_.is_retry(asked.key) &&
                          (may_have_ended || std::ranges::any_of(mirror.mailbox().entries(), is_this_leaders)))) {
      const std::string advice = show_.advice(asked.now);
      return fmt::format("{} may have taken an earlier try, and has not been heard yet: {}; or, {}",
                         mirror.device().name, advice.empty() ? kIfItIsAbsent : advice, if_new);
    }
    if (has_a_part && std::ranges::any_of(parts.at(uid).patch().edits(), is_stopped_by_a_lock))
      return fmt::format(
          "{} has not been heard yet, and may have a lock on those outputs: switch it on, or leave it out",
          mirror.device().name);
  }
  if (!(may_be_a_copy || may_have_ended) || show_.has_read_keepers()) return {};
  const std::vector<std::string> keepers = show_.boxes().unheard_keepers();
  return fmt::format(
      "the show's keepers may have refused an earlier try, and {} not been heard yet: switch most of them on, or run "
      "`corvane show apply FILE --switched-off '*'`; or, {}",
      keepers.empty() ? "have" : fmt::format("{} {}", fmt::join(keepers, ", "), keepers.size() == 1 ? "has" : "have"),
      if_new);
}

/// While the write of an apply is open, nothing may come to use what it removes, or the outputs or room it needs.
std::string Requests::obstacle_to(const Parts& parts) const {
  const Applies& applies = std::as_const(show_).applies();
  const auto pending = [](const std::string& name) { return fmt::format("an apply that changes {} is pending", name); };
  std::map<Uid, Streams> wanted;
  for (const auto& [uid, op] : parts) {
    if (op.has_withdraw() || op.has_erase() || is_of_mutes(op)) continue;
    const Mirror& mirror = receivers_.at(uid);
    for (const mapped::Source& source : op.sources()) {
      if (!source.stream().has_dialect() && applies.is_being_removed(source.stream().uid()))
        return pending(source.name());
    }
    if (applies.is_being_removed(uid)) return pending(mirror.device().name);
    if (!applies.being_patched().contains(uid)) continue;
    const Applies::Patching& patching = applies.being_patched().at(uid);
    const Streams streams = mirror.streams_of(op);
    const bool takes_room = !std::ranges::includes(mirror.streams(), streams);
    if (!leaves_alone(op, mirror, patching.outputs) || (takes_room && !patching.is_weighed))
      return pending(mirror.device().name);
    if (takes_room) wanted[uid] = streams;
  }
  if (wanted.empty()) return {};
  const std::string& name = receivers_.at(wanted.begin()->first).device().name;
  for (const auto& [uid, patching] : applies.being_patched())
    wanted[uid].insert(patching.streams.begin(), patching.streams.end());
  return receivers_.links().room_for(wanted).known ? "" : pending(name);
}

/// A retry goes to the listed receivers that lack it, and to no others.
Reply Requests::resume(const Try& asked, const Traces& traces) {
  if (traces.has_lost_list)
    return unavailable("a fork has ended since its first try, so its receivers are not known; check the patch");
  std::vector<Uid> listed = traces.listed;
  std::erase_if(listed, [&](Uid uid) { return !receivers_.mirrors().contains(uid); });
  Parts known = intake_.split_retry(asked.request, asked.now);
  if (traces.is_converted) {
    if (const Mirror* unheard = receivers_.freshness().unheard())
      return unavailable(
          fmt::format("{} may have taken an earlier try, and has not been heard yet", unheard->device().name));
    for (const auto& [uid, op] : known) {
      if (!is_for_all(asked.request) && std::ranges::count(listed, uid) == 0) listed.push_back(uid);
    }
  }
  // A store that had lost the first try may have queued a second for other receivers, and some may have taken that.
  for (const auto& [uid, mirror] : receivers_.mirrors()) {
    const Mailbox::Entry* entry = mirror.mailbox().find(asked.key, asked.digest);
    if (!entry || entry->op.has_end() || std::ranges::count(listed, uid) > 0) continue;
    receivers_.cancel(uid, asked.key, asked.digest, traces.ending.value_or(ending_of(Receipt::NO_PART)));
    listed.push_back(uid);
  }
  Parts parts;
  Parts ended;
  const bool is_refusal = traces.ending && traces.ending->result() == Receipt::REFUSED;
  for (const Uid uid : listed) {
    const Mirror& mirror = receivers_.at(uid);
    const Receipt* receipt = mirror.receipt(asked.key, asked.digest);
    if (!receipt && listed.size() > 1) receipt = receivers_.inherited_receipt(mirror, asked.key, asked.digest);
    // Only a client that is still waiting can be told that its request is lost with a receiver that was never heard.
    const bool is_in_doubt =
        !asked.request.is_known_to_be_open() || (mirror.may_lack_receipts() && outcomes_.is_retry(asked.key));
    if (mirror.device().removed && !mirror.has_been_live() && is_in_doubt && !(receipt && is_closed(*receipt))) {
      if (listed.size() == 1 && traces.inherited) return *traces.inherited;
      if (!outcomes_.may_yet_be_heard(mirror, asked.now)) return lost_outcome(mirror);
      return unavailable(fmt::format("{} {}", mirror.device().name, kRemovedUnheard));
    }
    if (receipt || mirror.mailbox().find(asked.key, asked.digest)) continue;
    if (is_refusal && !mirror.has_been_live() && !mirror.device().removed)
      return unless_taken(traces.ending->reason(), mirror);
    if (traces.ending) {
      *ended[uid].mutable_end() = *traces.ending;
    } else if (const auto* withdraw = std::get_if<Withdraw>(&asked.request.action)) {
      parts[uid].mutable_withdraw()->set_request(key_of(withdraw->request));
    } else if (mirror.table().may_have_dropped_receipt(traces.accepted)) {
      *ended[uid].mutable_end() = ending_of(Receipt::SUPERSEDED, "it may have run there, thousands of changes ago");
    } else if (known.contains(uid)) {
      parts.insert(known.extract(uid));
    } else if (is_of_a_scene(asked.request) &&
               (!known.empty() || !std::holds_alternative<SaveScene>(asked.request.action))) {
      *ended[uid].mutable_end() = ending_of(Receipt::NO_PART);
    } else {
      *ended[uid].mutable_end() = ending_of(Receipt::SUPERSEDED, kShowChangedFirst);
    }
  }
  if (std::string why = parts.empty() ? "" : obstacle_to(parts) + show_.why_no_requests(asked.now); !why.empty())
    return unavailable(std::move(why));
  if (const Checked<> timed = intake_.set_time(asked.request, true, parts, asked.now); !timed && !parts.empty())
    return unavailable(timed.error().reason);
  for (auto& [uid, op] : parts) {
    if (op.scheduled() && traces.at) op.set_at(*traces.at);
  }
  parts.merge(ended);
  return queue(asked, listed, std::move(parts), false, is_refusal ? traces.ending : std::nullopt, traces.accepted);
}

/// A refusal says that nothing changed, and only its receivers know whether the store has lost an earlier try.
Reply Requests::reject(const Try& asked, const Rejection& rejection, bool is_by_the_show) {
  if (rejection.refusal == Refusal::none) return unavailable(rejection.reason);
  const auto wait_for = [&](const Mirror& mirror) {
    const bool may_have_it = rejection.refusal == Refusal::unknown_name && !is_by_the_show;
    return may_have_it ? unless_taken(rejection.reason, mirror, "has it") : unless_taken(rejection.reason, mirror);
  };
  if (const Mirror* unheard = is_for_all(asked.request) ? receivers_.freshness().unheard() : nullptr)
    return wait_for(*unheard);
  for (const auto& [uid, mirror] : receivers_.mirrors()) {
    if (is_for_all(asked.request) && receivers_.freshness().is_cut_off() && mirror.may_have_changed_leader() &&
        !mirror.device().removed)
      return wait_for(mirror);
  }
  const proto::Op::End refusal = refusal_of(rejection.refusal, rejection.reason);
  Parts parts;
  // A standby may have sent a mute on, and only a refusal that is logged ends that.
  bool is_known_to_all = rejection.refusal == Refusal::id_reused && !mutes_any(asked.request);
  const Mirror* gone = nullptr;
  for (const Uid uid : intake_.named_in(asked.request)) {
    const Mirror& mirror = receivers_.at(uid);
    const bool has_gone = mirror.device().removed && !outcomes_.may_yet_be_heard(mirror, asked.now);
    if (!mirror.has_been_live() && !(mirror.device().removed && asked.request.is_known_to_be_open()))
      return has_gone ? lost_outcome(mirror) : wait_for(mirror);
    if (!mirror.has_been_live() && outcomes_.is_retry(asked.key) && rejection.refusal != Refusal::id_reused) {
      if (!has_gone) return wait_for(mirror);
      gone = &mirror;
    }
    if (!mirror.device().removed) *parts[uid].mutable_end() = refusal;
    const Receipt* other = mirror.table().receipt(asked.key);
    is_known_to_all &= other && !other->unsaved() && mirror.is_saved();
  }
  if (const Applies& applies = std::as_const(show_).applies(); applies.has_succeeded(asked.key, asked.digest))
    return outcomes_.add_recorded(entry_for(asked), applies.lookup(asked.key, asked.digest, asked.now).value(),
                                  asked.now);
  if (is_by_the_show && !show_.is_attached())
    return unavailable(rejection.reason +
                       ", unless the keepers have a later version, and too few of them have been heard");
  if (gone) return lost_outcome(*gone);
  if (asked.was_sent && rejection.refusal != Refusal::id_reused) return record(asked, overtaken_by(rejection.reason));
  Reply refused{{}, Outcome::refused, rejection.refusal, rejection.reason};
  // Each of its receivers would refuse it unasked, since the id has another request's receipt there.
  if (is_known_to_all && !parts.empty()) return refused;

  const auto is_witness = [&](const auto& each) {
    return each.second.device().outputs > 0 && each.second.is_responsive(asked.now);
  };
  const bool has_witness = is_for_all(asked.request) && std::ranges::any_of(receivers_.mirrors(), is_witness);
  if (parts.empty() && (!has_witness || is_by_the_show)) return record(asked, refused);
  const std::vector<Uid> listed = receivers_in(parts);
  // A receiver that is given the name later would know nothing of the refusal.
  if (is_by_the_show && intake_.has_unknown_receiver(asked.request)) return record(asked, refused);
  return queue(asked, listed, std::move(parts), true, refusal);
}

Reply Requests::record(const Try& asked, Reply outcome) {
  outcome.id = asked.request.id;
  Reply reply = show_.applies().record(std::move(outcome), asked.digest);
  return outcomes_.add_recorded(entry_for(asked), std::move(reply), asked.now);
}

/// A receiver that is away must not stop the scenes or the mutes of all the others.
Checked<> Requests::make_room(const Parts& parts, LocalTime now) {
  const Mirrors& mirrors = receivers_.mirrors();
  std::optional<std::size_t> weight_of_all;
  const auto is_heavy = [&](std::size_t weight) {
    if (weight > Mailbox::kMostWeight) return true;
    if (weight <= Mailbox::kMostWeightOfAll / mirrors.size()) return false;
    if (!weight_of_all) {
      weight_of_all = 0;
      for (const auto& [uid, mirror] : mirrors) *weight_of_all += mirror.mailbox().weight();
    }
    return *weight_of_all > Mailbox::kMostWeightOfAll;
  };
  for (const auto& [uid, op] : parts) {
    const Mirror& mirror = receivers_.at(uid);
    const std::size_t shares = is_of_mutes(op) ? 2 : 1;
    const std::size_t pending = mirror.mailbox().requests() + mirror.unproved();
    if (pending < Mailbox::kCapacity * shares && !is_heavy(mirror.mailbox().weight() / shares)) continue;
    // A mute is always taken. No more of those can be needed than the receiver has outputs.
    const bool is_mute = is_of_mutes(op) && op.patch().edits_size() <= mirror.device().outputs;
    const bool has_made_room = (is_mute || !mirror.link().reachable(now)) && receivers_.forget_needless(uid);
    if (has_made_room || is_mute) continue;
    return tl::unexpected(Rejection{
        Refusal::none, fmt::format("{} has {} requests pending already, and no room for more{}", mirror.device().name,
                                   pending, mirror.link().reachable(now) ? "" : std::string(": ") + kIfItIsAbsent)});
  }
  return {};
}

Reply Requests::queue(const Try& asked, const std::vector<Uid>& listed, Parts parts, bool is_vetted,
                      const std::optional<proto::Op::End>& refusal, Version first_tried) {
  const Request& request = asked.request;
  const LocalTime given = asked.now - request.age;
  // An earlier leader's mutes are dated by show time. None is later than what was given in this term.
  if (given < receivers_.freshness().opened() && !receivers_.time().show_time(asked.now) &&
      std::ranges::any_of(parts,
                          [&](const auto& it) { return late_unmutes_.needs_time(it.second, receivers_.at(it.first)); }))
    return unavailable("it may be older than the mute, and no device has told the controller the show time yet");
  if (const Checked<> room = make_room(parts, asked.now); !room) return unavailable(room.error().reason);
  RequestLog::Entry entry = entry_for(asked);
  entry.patched = outputs_patched(parts, receivers_);
  entry.patched_at = request.at ? request.at : entry.time;
  if (const auto* recall = std::get_if<RecallScene>(&request.action)) entry.recalls = recall->name;
  if (const auto* withdrawal = std::get_if<Withdraw>(&request.action)) entry.withdraws = withdrawal->request;
  entry.receivers = listed;
  std::ranges::sort(entry.receivers, {}, [&](Uid uid) { return receivers_.at(uid).device().node; });
  for (const Uid uid : entry.receivers) entry.reply.receivers.push_back({.receiver = receivers_.at(uid).device().name});
  entry.awaits_all = is_of_a_scene(request) || (refusal && is_for_all(request));
  if (refusal) entry.reply.refusal = static_cast<Refusal>(refusal->refusal());
  if (refusal) entry.reply.reason = refusal->reason();

  // Without a ticket, only a receipt can stop a late copy at a receiver that gains a part later.
  for (const auto& [uid, mirror] : receivers_.mirrors()) {
    if (!entry.awaits_all || (request.is_known_to_be_open() && !listed.empty())) break;
    if (mirror.device().outputs == 0 || !mirror.is_responsive(asked.now) || std::ranges::count(listed, uid) > 0)
      continue;
    if (mirror.receipt(asked.key, asked.digest) || mirror.mailbox().find(asked.key, asked.digest)) continue;
    *parts[uid].mutable_end() = refusal.value_or(ending_of(Receipt::NO_PART));
  }
  proto::Op common;
  common.set_request(asked.key);
  common.set_digest(asked.digest);
  common.set_emergency(request.emergency);
  pack_receivers(common, listed, receivers_.plant());
  for (auto& [uid, op] : parts) {
    op.MergeFrom(common);
    if (op.has_at()) entry.reply.at = {op.at()};
    if (late_unmutes_.is_overtaken(op, given, receivers_.at(uid), entry.time, asked.now))
      set_ending(op, ending_of(Receipt::SUPERSEDED, "a later mute overtook it"));
    late_unmutes_.note(op, given);
    if (!shorten_tones(op, request.age))
      set_ending(op, ending_of(Receipt::SUPERSEDED, "the tone could not be sounded within its time"));
    receivers_.enqueue(uid, std::move(op), is_vetted && receivers_.at(uid).has_been_live(), asked.now, first_tried,
                       Given{given, request.age_is_exact});
  }
  return outcomes_.add(std::move(entry), request.is_known_to_be_open(), asked.now);
}

}  // namespace corvane::control
