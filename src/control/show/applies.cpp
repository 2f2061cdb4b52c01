#include "control/show/applies.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/progress.hpp"
#include "control/show/feed_senders.hpp"
#include "control/table/edit.hpp"

namespace corvane::control {
namespace {

using Kind = ApplyShow::Kind;

constexpr Duration kPoll = 5ms;
/// To see how an apply stands at thousands of receivers takes milliseconds, and must leave time to send it.
constexpr int kFewParts = 256;
constexpr Duration kBetweenLooksForEachPart = 30us;

/// The part's precedence, with the outputs that get only a new backup too.
proto::Precedence with_all_outputs(const proto::ApplyPart& part) {
  proto::Precedence precedence = part.precedence();
  std::set<std::uint32_t> outputs(precedence.outputs().begin(), precedence.outputs().end());
  for (const proto::ApplyPart::Route& route : part.added()) {
    for (std::uint32_t each = 0; each < route.count(); ++each) outputs.insert(route.output() + each);
  }
  precedence.mutable_outputs()->Assign(outputs.begin(), outputs.end());
  return precedence;
}

/// A pending apply reaches a receiver as a part of the `keep` that follows it, so it leaves the same routes.
void give_way_to(const proto::ShowReceipt& keep, proto::ShowReceipt& pending) {
  for (proto::ApplyPart& part : *pending.mutable_parts()) {
    const auto keeps = std::ranges::find(keep.parts(), part.receiver(), &proto::ApplyPart::receiver);
    if (keeps == keep.parts().end() || !keeps->precedence().keeps_routes()) continue;
    *part.mutable_precedence() = with_all_outputs(part);
    part.mutable_precedence()->set_keeps_routes(true);
  }
}
constexpr Duration kLongestRetry = 60s;

const proto::RegisterValue& newest_value(const Register& shared) {
  if (shared.may_write()) return shared.latest();
  return shared.record().has_open() ? shared.record().open() : shared.record().running();
}

/// What is off is off for the earlier applies too.
void add_switched_off(const std::vector<std::string>& names, proto::RegisterValue& value) {
  for (proto::ShowReceipt& each : *value.mutable_receipts()) {
    for (const std::string& name : names) {
      if (is_open(each) && !covers(each.switched_off(), name)) each.add_switched_off(name);
    }
  }
}

/// A receiver that had only to save a version plays on by the one before, until it hears of its removal.
const proto::ApplyPart& once_removed(const proto::ApplyPart& part, const proto::RegisterValue& value) {
  if (part.proof() != proto::ApplyPart::SAVED) return part;
  for (const proto::ShowReceipt& apply : value.receipts()) {
    for (const proto::ApplyPart& removal : apply.parts()) {
      if (is_open(apply) && removal.receiver() == part.receiver() && removal.proof() == proto::ApplyPart::SILENT)
        return removal;
    }
  }
  return part;
}

Reply reply_of(const proto::ShowReceipt& receipt) {
  Reply reply{.outcome = outcome_of(receipt), .refusal = static_cast<Refusal>(receipt.refusal())};
  if (reply.outcome == Outcome::refused) reply.reason = kRefusedBefore;
  if (reply.outcome == Outcome::superseded) reply.reason = "a later change of the show or of its routes overtook it";
  if (receipt.version() > 0)
    reply.receivers.push_back({std::string(Progress::kTheShow), reply.outcome, reply.reason, receipt.version()});
  if (receipt.has_at()) reply.at = media::SampleTime{receipt.at()};
  return reply;
}

}  // namespace

void set_keepers(proto::ShowVersion& version, const CompiledShow& show, bool every_host) {
  version.clear_keepers();
  for (const Member& member : show.members) {
    if (member.removed || !(every_host ? member.has_settings() : member.is_keeper)) continue;
    proto::Keeper& keeper = *version.add_keepers();
    keeper.set_name(member.name);
    keeper.mutable_boxes()->Add(member.boxes.begin(), member.boxes.end());
  }
}

ApplyFacts Applies::facts(LocalTime now) const {
  return {context_.show, context_.host.mirrors(),       context_.boxes, context_.host.show_time(now),
          now,           context_.host.may_have_rival()};
}

LocalTime Applies::first_asked(const std::string& id, LocalTime now) const {
  std::erase_if(first_asked_, [&](const auto& each) { return now - each.second > kLongestRetry; });
  return first_asked_.try_emplace(key_of(id), now).first->second;
}

// ---- The quorum

bool Applies::excuses(const proto::Keeper& keeper) const {
  const auto is_in = [&](const auto& names) {
    return covers(names, keeper.name()) ||
           std::ranges::any_of(keeper.boxes(), [&](const std::string& box) { return covers(names, box); });
  };
  if (judged_off_) return is_in(*judged_off_);
  if (is_in(forced_off_)) return true;
  const Register& shared = context_.shared;
  return std::ranges::any_of(waiting_, [&](const auto& each) {
    const ShowVersion version = each.second.version;
    const bool is_in_hand = !shared.is_changing_version() || version == id_of(shared.latest()).version ||
                            (shared.is_postponing() && has_document_of(shared.latest().version(), version));
    return is_in_hand && is_in(each.second.switched_off);
  });
}

bool Applies::is_attached() const { return context_.shared.has_committed() && has_most_keepers(); }

/// Whoever the crew says is off.
bool Applies::has_most_keepers() const {
  const std::vector<std::string> none;
  const auto* before = std::exchange(judged_off_, &none);
  const bool has_quorum = context_.shared.missing_keepers(context_.shared.running().version()).empty();
  judged_off_ = before;
  return has_quorum;
}

std::string Applies::why_behind(LocalTime now) const {
  const Register& shared = context_.shared;
  for (const auto& [digest, other] : context_.others.all()) {
    if (shared.is_founded() && (other.value || other.id.version <= id_of(shared.running()).version)) continue;
    const std::string behind = fmt::format("{} has a later version of the show than the controller's store",
                                           other.boxes.empty() ? "a node" : other.boxes.front()->report.box());
    if (other.value || other.is_being_fetched(now)) return behind + ", which is catching up";
    if (!is_attached())
      return behind + ", and no node that has a copy can be reached; switch more on, or run `corvane show keep`";
  }
  return {};
}

Verdict Applies::check_keepers(const proto::ShowVersion& version, bool is_merge) const {
  const std::vector<std::string> missing = context_.shared.missing_keepers(version, is_merge);
  if (missing.empty()) return {};
  if (!is_merge && !context_.others.all().empty())
    return must_wait(
        "the show has forked, and too few of its keepers run the controller's side; run `corvane show keep`",
        Wait::forked_keepers);
  constexpr std::size_t kMostTold = 5;
  return must_wait(
      fmt::format("most keepers of the show are needed, and {} cannot be reached; switch on what is off, or name it "
                  "with --switched-off",
                  fmt::join(std::span(missing).first(std::min(missing.size(), kMostTold)), ", ")));
}

// ---- Taking a request

/// A later apply's word may commit the version in hand without its keepers. The receipt must show that it was forced.
void Applies::mark_as_forced(const std::vector<std::string>& switched_off) {
  Register& shared = context_.shared;
  const auto is_unmarked = [&](const proto::ShowReceipt& it) {
    return is_open(it) && it.version() > id_of(shared.record().running()).version && it.switched_off().empty();
  };
  if (switched_off.empty() || !shared.may_write() || has_most_keepers() ||
      std::ranges::none_of(shared.latest().receipts(), is_unmarked))
    return;
  add_switched_off(switched_off, shared.edit());
  shared.save_edits();
}

/// The list of losses is only as good as the tables that it is made from, and the next version as the present one.
Verdict Applies::check_ready(const ApplyShow& apply, LocalTime now) {
  Register& shared = context_.shared;
  const bool is_merge = apply.kind != Kind::apply;
  const bool is_alone = shared.is_founded() && context_.boxes.all().empty() && !context_.boxes.has_just_opened(now);
  if (!is_alone && !context_.boxes.has_listened(now))
    return must_wait("the controller has not heard from the nodes yet");
  const auto is_coming = [&](const auto& each) { return each.second.is_being_fetched(now); };
  if (std::string behind = why_behind(now); !behind.empty() && !is_merge) return must_wait(std::move(behind));
  if (is_merge && std::ranges::any_of(context_.others.all(), is_coming))
    return must_wait("the controller is fetching the nodes' show");
  // It lasts until that request is written, since a keep that has founded the show finds no fork.
  insists_ = is_merge && (insists_ || !shared.is_founded());
  if (!shared.is_founded()) return must_wait("the controller has not founded the show yet");

  if (Verdict enough = check_keepers(shared.running().version(), is_merge); !enough) return enough;
  mark_as_forced(apply.switched_off);
  is_merge ? shared.update_for_merge() : shared.update();
  mark_as_forced(apply.switched_off);
  if (!shared.may_write()) {
    if (Verdict enough = check_keepers(shared.latest().version(), is_merge); !enough) return enough;
    return must_wait("the controller is asking the show's keepers");
  }
  if (shared.is_changing_version()) {
    // A change of keys is never forced, and must not stand in the way.
    const bool is_by_apply =
        shared.latest().version().request() != shared.running().version().request() || shared.is_postponing();
    // Nor must a version that cannot commit until the fork has ended.
    const bool is_forked =
        is_merge && !shared.missing_keepers(shared.latest().version()).empty() && !context_.others.all().empty();
    if (!is_forked && (is_by_apply || apply.switched_off.empty())) {
      forced_off_ = apply.switched_off;
      if (Verdict enough = check_keepers(shared.latest().version(), is_merge); !enough) return enough;
      return must_wait("the last change of the show is being committed; send it again");
    }
    shared.abandon_version();
  }
  if (shared.is_changing_version() || context_.timer.is_timing(id_of(shared.running())))
    return must_wait("the last change of the show is being committed; send it again");
  for (const auto& [uid, mirror] : context_.host.mirrors()) {
    const Box* box = context_.boxes.box_of(uid);
    if (mirror.has_been_live() || !box || !box->has_place() || !box->is_in_reach(now) ||
        !may_follow(*box, shared.running().version()))
      continue;
    return must_wait("the controller is catching up with " + mirror.device().name);
  }
  return {};
}

/// If the store and one keeper have gone back, only another keeper may have the last version. To put a spare in a
/// keeper's place says that its box is off.
Verdict Applies::check_every_keeper(const ApplyShow& apply, LocalTime now) const {
  if (has_applied_) return {};
  const std::vector<std::string> unheard = context_.boxes.unheard_keepers();
  for (const proto::Keeper& keeper : context_.shared.running().version().keepers()) {
    if (std::ranges::count(unheard, keeper.name()) == 0 || excuses(keeper)) continue;
    const auto is_its = [&](const std::string& box) { return std::ranges::count(keeper.boxes(), box) > 0; };
    const auto replaces_it = [&](const Proposal& it) {
      return std::ranges::any_of(it.next.members, [&](const Member& next) {
        return next.name == keeper.name() && !next.removed && std::ranges::none_of(next.boxes, is_its);
      });
    };
    if (propose(apply, 1, now).map(replaces_it).value_or(!apply.needs_box.empty())) continue;
    return must_wait(fmt::format(
        "{0} keeps the show and may have a later version, but this controller has not heard it; switch it on, or "
        "give --switched-off {0}",
        keeper.name()));
  }
  return {};
}

Result<const OtherVersion*> Applies::side_to_keep(const ApplyShow& apply, LocalTime now) const {
  if (context_.others.all().empty() && !insists_) return fail("the show has no fork to end");
  if (apply.side.empty()) return context_.others.preferred(now);
  const Box* box = context_.boxes.find(holder_of(apply.side));
  for (const Member& member : context_.show.members) {
    if (member.name == apply.side && member.uid == context_.own_uid) return nullptr;
    if (member.name == apply.side && !member.removed) box = context_.boxes.box_of(member.uid);
  }
  if (!box || !box->is_in_reach(now)) return fail("no box \"{:.64}\" can be heard", apply.side);
  const auto side = context_.others.all().find(box->runs().digest);
  if (side == context_.others.all().end()) return nullptr;
  if (!side->second.value)
    return fail("no node that has a copy of the show that {} runs can be reached; switch more on", apply.side);
  return &side->second;
}

Result<Applies::Proposal> Applies::propose(const ApplyShow& apply, std::uint64_t random, LocalTime now) const {
  const ApplyFacts known = facts(now);
  const proto::ShowVersion& running = context_.shared.running().version();
  const ShowCompiler& compiler = context_.compiler;
  Revision revision{running.id().number() + 1, {}, random};
  const Duration lead = context_.show.plant.lead_of_version(kLatencyLead);
  if (known.time) revision.latency_from = media::time_of(whole_millisecond_after(*known.time + lead));
  std::vector<const OtherVersion*> forks;
  std::vector<Bytes> sides{context_.show.document};
  for (const auto& [digest, other] : context_.others.all()) {
    if (apply.kind == Kind::apply) break;
    forks.push_back(&other);
    revision.number = std::max(revision.number, other.id.version + 1);
    if (other.value) sides.push_back(bytes_in(other.value->version().document()));
  }
  const OtherVersion* kept = nullptr;
  const auto keep = [&](const OtherVersion* side) {
    kept = side;
    for (const auto& [holder, box] : context_.boxes.all()) {
      if (box.is_in_reach(now)) revision.boxes_in_reach.insert(box.report.box());
    }
    return compiler.keep(side ? bytes_in(side->value->version().document()) : sides.front(), sides, revision);
  };
  Result<CompiledShow> next = apply.kind == Kind::keep ? side_to_keep(apply, now).and_then(keep)
                                                       : (apply.kind == Kind::reset ? compiler.reset : compiler.revise)(
                                                             context_.show.document, apply.file, revision);
  if (!next) return tl::unexpected(next.error());
  note_progress();

  ApplyPlan plan = plan_apply(known, *next, apply.switched_off, leaving(), apply.kind == Kind::keep, apply);
  // A merge is planned without the tables of the other side.
  for (proto::ApplyPart& part : *plan.receipt.mutable_parts()) {
    if (apply.kind == Kind::apply) break;
    part.clear_precedence();
    part.clear_dropped();
    part.clear_delayed();
  }
  if (kept) keep_routes_of(context_.show, *next, plan.receipt);
  proto::ShowVersion version = child_of(running, revision.number, next->document, random);
  set_keepers(version, *next);
  // A file that names no sender leaves a feed the one that it had.
  *version.mutable_feed_senders() =
      list_of(apply.kind == Kind::reset ? senders_after_reset(running, context_.show, *next)
              : kept                    ? known_senders(kept->value->version(), *next)
                                        : known_senders(running, context_.show));
  known.time ? version.set_accepted(media::sample_at(*known.time).n) : version.clear_accepted();
  for (const OtherVersion* fork : forks) {
    proto::ShowVersion parent = fork->value ? fork->value->version() : proto::ShowVersion{};
    *parent.mutable_id() = to_proto(fork->id);
    add_parent(version, parent);
    const Result<CompiledShow> theirs = compiler.compile(bytes_in(parent.document()));
    if (!theirs) continue;
    if (apply.kind == Kind::keep) keep_routes_of(*theirs, *next, plan.receipt);
    std::ranges::copy(losses_on_fork(known, fork->id, *theirs, *next), std::back_inserter(plan.losses));
    if (!plan.on_a_fork)
      plan.on_a_fork = possible_loss_on_fork(known, theirs->plant, fork->id, next->plant, apply.may_remove);
  }
  return Proposal{std::move(*next), std::move(version), std::move(plan), kept};
}

Result<std::vector<Loss>> Applies::losses(const ApplyShow& apply, LocalTime now) const {
  return propose(apply, 1, now).map([&](Proposal&& it) {
    return not_allowed(std::move(it.plan.losses), apply.may_remove);
  });
}

tl::expected<Applies::Proposal, Reply> Applies::judge(const Request& request, LocalTime now) {
  const ApplyShow& apply = std::get<ApplyShow>(request.action);
  if (const Verdict ready = check_ready(apply, now).and_then([&] { return check_every_keeper(apply, now); }); !ready)
    return tl::unexpected(ready.error());
  for (const auto& [id, other] : context_.others.all()) {
    if (other.value && find_receipt(*other.value, key_of(request.id), digest_of_request(request)))
      return must_wait("the other side of a fork has taken it already; run `corvane show keep`, and send it again");
  }
  if (request.at) return must_refuse(Refusal::invalid, "only a patch or a recall can be given a time");
  if (!apply.mistake.empty()) return must_refuse(Refusal::invalid, apply.mistake);
  if (apply.base && !has_document_of(context_.shared.running().version(), apply.base))
    return must_refuse(Refusal::invalid, "the show has changed since the file was compared with it; compare it again");
  const std::vector<Stranger> free = context_.boxes.strangers(now);
  if (!apply.needs_box.empty() && std::ranges::count(free, apply.needs_box, &Stranger::name) == 0) {
    return must_refuse(Refusal::unknown_name,
                       fmt::format("no free box \"{:.64}\" can be heard; {}", apply.needs_box,
                                   free.empty() ? "none is waiting"
                                                : free.front().name + (free.size() == 1 ? " can" : " and others can")));
  }
  Result<Proposal> proposal = propose(apply, random_.next(), now);
  if (!proposal) return must_refuse(Refusal::invalid, proposal.error().message);

  return check_apply(facts(now), {request, proposal->next, proposal->plan, first_asked(request.id, now),
                                  context_.own_uid, context_.compiler.is_rehearsal, context_.outlet})
      .and_then([&] { return check_keepers(proposal->version, apply.kind != Kind::apply); })
      .map([&] { return std::move(*proposal); });
}

/// Every side's outcomes stand. An apply that is pending only on a side that loses is superseded.
void Applies::merge_receipts(const OtherVersion* kept) {
  proto::RegisterValue& value = context_.shared.edit();
  std::vector<proto::RegisterValue> sides{value};
  for (const auto& [digest, other] : context_.others.all()) {
    if (other.value) sides.push_back(*other.value);
  }
  if (kept) *value.mutable_receipts() = kept->value.value().receipts();
  for (const bool open : {false, true}) {
    for (const proto::RegisterValue& side : sides) {
      for (const proto::ShowReceipt& theirs : side.receipts()) {
        const proto::ShowReceipt* ours = find_receipt(value, theirs.request(), theirs.digest());
        if (is_open(theirs) != open || (ours && (open || !is_open(*ours)))) continue;
        put_receipt(value, open ? closed(theirs, Outcome::superseded) : theirs);
      }
    }
  }
}

void Applies::write(const Request& request, std::uint64_t digest, Proposal proposal, LocalTime now) {
  const ApplyShow& apply = std::get<ApplyShow>(request.action);
  proto::RegisterValue& value = context_.shared.edit();
  insists_ = false;
  has_applied_ = true;
  if (apply.kind != Kind::apply) merge_receipts(proposal.kept);
  proto::ShowReceipt& receipt = proposal.plan.receipt;
  receipt.set_request(key_of(request.id));
  receipt.set_digest(digest);
  receipt.set_version(proposal.version.id().number());
  receipt.set_emergency(request.emergency);
  if (const media::LatencyChange& change = proposal.next.latency_change;
      change.version == receipt.version() && change.from > ShowTime{})
    receipt.set_at(media::sample_at(change.from).n);
  for (proto::ShowReceipt& each : *value.mutable_receipts()) {
    if (apply.kind == Kind::keep) give_way_to(receipt, each);
  }
  if (apply.kind == Kind::reset) note_old_voters(context_.show, proposal.next, context_.boxes, receipt);
  put_receipt(value, receipt);
  add_switched_off(apply.switched_off, value);
  proposal.version.set_request(receipt.request());
  if (const std::optional<ShowTime> time = context_.host.show_time(now); time && proposal.next.named_sample)
    context_.timer.begin(id_of(proposal.version.id()), std::move(*proposal.next.named_sample), now, *time);
  *value.mutable_version() = std::move(proposal.version);
  note_changes();
}

Reply Applies::submit(const Request& request, std::uint64_t digest, LocalTime now) {
  const ApplyShow& apply = std::get<ApplyShow>(request.action);
  const RequestKey key = key_of(request.id);
  if (!lookup(key, digest, now)) {
    judged_off_ = &apply.switched_off;
    tl::expected<Proposal, Reply> proposal = judge(request, now);
    judged_off_ = nullptr;
    // The keepers may just have told of an earlier try.
    const bool is_new = !find_receipt(context_.shared.latest(), key, digest);
    if (!proposal && (is_new || !context_.shared.may_write())) {
      proposal.error().id = request.id;
      if (proposal.error().outcome != Outcome::refused) return proposal.error();
      // The keepers outlive the log, which alone would know that an earlier step has been made.
      if (request.is_half_done) supersede_if_refused(proposal.error());
      return record(proposal.error(), digest);
    }
    if (is_new) write(request, digest, std::move(*proposal), now);
  }
  if (const proto::ShowReceipt* receipt = find(key, digest); receipt->version() > 0) {
    Waiting& waiting = waiting_[{key, receipt->digest()}];
    waiting.version = receipt->version();
    if (context_.boxes.has_listened(now) || context_.shared.may_write()) waiting.switched_off = apply.switched_off;
  }
  Reply reply = lookup(key, digest, now).value();
  reply.id = request.id;
  return reply;
}

bool Applies::can_record() const { return context_.shared.may_write() && has_most_keepers(); }

Reply Applies::record(Reply outcome, std::uint64_t digest) {
  if (!can_record()) {
    const char* cause = context_.others.all().empty() ? "most keepers of the show cannot be reached"
                                                      : "too few keepers run the controller's side of the fork";
    std::string reason = fmt::format("{}; but that is not final, as {}{}", outcome.reason, cause,
                                     outcome.losses.empty() ? "" : ". To remove those routes, add --remove-routes");
    return {outcome.id, Outcome::unavailable, {}, std::move(reason), 0, {}, {}, outcome.losses};
  }
  proto::ShowReceipt receipt;
  receipt.set_request(key_of(outcome.id));
  receipt.set_digest(digest);
  receipt.set_refusal(static_cast<std::uint32_t>(outcome.refusal));
  put_receipt(context_.shared.edit(), closed(receipt, outcome.outcome));
  waiting_[{receipt.request(), digest}].outcome = outcome;
  return while_committing(std::move(outcome));
}

// ---- How a request stands

Reply Applies::while_committing(Reply outcome) const {
  const Verdict enough = check_keepers(context_.shared.latest().version(), false);
  std::string waits = enough ? "the show's keepers are saving its outcome" : enough.error().reason;
  // No `switched_off` excuses a keeper from saving a refusal.
  if (outcome.outcome == Outcome::refused)
    waits = "it will be refused once most keepers of the show are on, and have saved that: " + outcome.reason;
  if (!outcome.receivers.empty() && outcome.receivers.front().receiver == Progress::kTheShow)
    outcome.receivers.front() = {std::string(Progress::kTheShow), Outcome::pending, waits};
  outcome.outcome = Outcome::pending;
  outcome.reason = waits;
  if (!enough) outcome.wait = enough.error().wait;
  return outcome;
}

/// Until the leader has chosen, only the store's own write is known to be going ahead or to be answered for.
const proto::ShowReceipt* Applies::find(RequestKey request, std::uint64_t digest) const {
  const Register& shared = context_.shared;
  const proto::ShowReceipt* committed = find_receipt(shared.running(), request, digest);
  return committed ? committed : find_receipt(newest_value(shared), request, digest);
}

std::vector<RequestKey> Applies::sorted_keys() const {
  const Register& shared = context_.shared;
  std::vector<RequestKey> keys;
  for (const proto::RegisterValue* value : {&shared.running(), &newest_value(shared)}) {
    for (const proto::ShowReceipt& receipt : value->receipts()) keys.push_back(receipt.request());
  }
  std::ranges::sort(keys);
  return keys;
}

std::optional<Reply> Applies::lookup(RequestKey request, std::uint64_t digest, LocalTime now) const {
  const proto::ShowReceipt* receipt = find(request, digest);
  if (!receipt) return std::nullopt;
  const bool has_committed = receipt == find_receipt(context_.shared.running(), request, digest);
  if (receipt->digest() != digest && receipt->digest() != 0) {
    constexpr auto kReused = "its id has been used for another request; give each request an id of its own";
    return has_committed ? must_refuse(Refusal::id_reused, kReused).value() : must_wait(kReused).value();
  }
  const auto waiting = waiting_.find({request, receipt->digest()});
  const std::optional<Reply> in_full = waiting == waiting_.end() ? std::nullopt : waiting->second.outcome;
  if (is_open(*receipt)) {
    Reply reply = in_full ? *in_full : progress_of(*receipt, now);
    return reply.outcome == Outcome::pending ? reply : while_committing(std::move(reply));
  }
  Reply reply = in_full && in_full->outcome == outcome_of(*receipt) ? *in_full : reply_of(*receipt);
  if (const std::string lack = context_.switches.needs_restart(now);
      !lack.empty() && reply.outcome == Outcome::acknowledged && reply.reason.empty())
    reply.reason = lack + "; restart red's switches with this show, and then blue's";
  return has_committed ? reply : while_committing(std::move(reply));
}

bool Applies::has_succeeded(RequestKey request, std::uint64_t digest) const {
  const proto::ShowReceipt* receipt = find(request, digest);
  return receipt && receipt->digest() == digest && receipt->version() == 0 &&
         (outcome_of(*receipt) == Outcome::acknowledged || outcome_of(*receipt) == Outcome::unprotected);
}

std::string Applies::show_waits_for(const proto::ShowReceipt& receipt, LocalTime now) const {
  if (!find_receipt(context_.shared.running(), receipt.request(), receipt.digest())) {
    const Verdict enough = check_keepers(context_.shared.latest().version(), false);
    if (!enough) return enough.error().reason;
    const auto is_in_reach = [&](const auto& each) { return each.second.is_in_reach(now); };
    if (std::ranges::any_of(context_.boxes.all(), is_in_reach)) return "its keepers have not saved it yet";
    return "only the controller's store has it so far; it takes effect when the boxes are on";
  }
  if (context_.shared.is_postponing()) return "its keepers have not saved its sample yet";
  if (std::string reason = context_.distributor.waits_for(now); !reason.empty()) return reason;
  if (std::string reason = context_.switches.waits_for(now); !reason.empty()) return reason;
  const bool is_of_a_later_apply = context_.show.latency_change.version > receipt.version();
  return !is_of_a_later_apply && latency_is_changing(facts(now)) ? "the change of latency waits for its sample" : "";
}

Reply Applies::progress_of(const proto::ShowReceipt& receipt, LocalTime now) const {
  Reply reply = reply_of(receipt);
  reply.receivers = {
      {std::string(Progress::kTheShow), Outcome::pending, show_waits_for(receipt, now), receipt.version()}};
  if (reply.receivers.front().reason.empty()) reply.receivers.front().outcome = Outcome::acknowledged;
  const bool has_committed = find_receipt(context_.shared.running(), receipt.request(), receipt.digest());
  if (const Verdict enough = has_committed ? Verdict() : check_keepers(context_.shared.latest().version(), false);
      !enough)
    reply.wait = enough.error().wait;
  ApplyProgress& progress = waiting_[{receipt.request(), receipt.digest()}].progress;
  const ApplyFacts known = facts(now);
  for (const proto::ApplyPart& own : receipt.parts()) {
    const Member* member = known.boxes.member(own.receiver());
    const proto::ApplyPart& part = member && !member->removed ? own : once_removed(own, context_.shared.running());
    reply.receivers.push_back(has_committed ? progress.of(receipt, part, known, context_.outlet)
                                            : Progress{part.name()});
  }
  if (has_committed && !receipt.switched_off().empty() && !has_most_keepers() && !context_.distributor.is_on_a_disk()) {
    reply.receivers.insert(reply.receivers.begin() + 1,
                           {"its second copy", Outcome::pending,
                            "only the controller's store has it so far; it completes when a box with a disk is on"});
  }
  if (const Box* box = has_committed ? context_.distributor.cannot_save(now) : nullptr) {
    std::erase_if(reply.receivers, [&](const Progress& it) { return it.receiver == box->member->name; });
    reply.receivers.insert(reply.receivers.begin() + 1,
                           {box->member->name, Outcome::pending, box->report.disk_trouble()});
  }
  sum_up(reply);
  return reply;
}

Leaving Applies::leaving() const {
  Leaving leaving;
  for (const proto::ShowReceipt& receipt : context_.shared.running().receipts()) {
    for (const proto::ApplyPart& part : receipt.parts()) {
      if (part.proof() == proto::ApplyPart::SILENT)
        leaving[part.receiver()] = {part.streams().begin(), part.streams().end()};
    }
  }
  return leaving;
}

std::vector<Progress> Applies::pending_removals(LocalTime now) const {
  std::vector<Progress> pending;
  for (const proto::ShowReceipt& receipt : context_.shared.running().receipts()) {
    for (const proto::ApplyPart& part : receipt.parts()) {
      if (part.proof() != proto::ApplyPart::SILENT) continue;
      Progress its =
          waiting_[{receipt.request(), receipt.digest()}].progress.of(receipt, part, facts(now), context_.outlet);
      if (its.outcome == Outcome::pending) pending.push_back(std::move(its));
    }
  }
  return pending;
}

Applies::PendingParts Applies::pending_parts(std::optional<Uid> only) const {
  PendingParts parts;
  for (const proto::ShowReceipt& receipt : context_.shared.running().receipts()) {
    for (const proto::ApplyPart& part : receipt.parts()) {
      if (part.receiver() == only.value_or(part.receiver()))
        parts.insert({part.receiver(), {receipt.version(), &part}});
    }
  }
  return parts;
}

void Applies::add_precedences(const PendingParts& parts, Uid receiver, std::uint64_t after, proto::Op& version) {
  bool follows_a_keep = false;
  for (auto [each, end] = parts.equal_range(receiver); each != end; ++each) {
    const auto& [number, part] = each->second;
    if (number <= after) continue;
    follows_a_keep |= part->precedence().keeps_routes();
    if (follows_a_keep && !part->precedence().keeps_routes()) {
      *version.add_precedences() = with_all_outputs(*part);
    } else if (part->has_precedence()) {
      *version.add_precedences() = part->precedence();
    }
  }
}

void Applies::note_changes() {
  const Register& shared = context_.shared;
  const ShowId coming = shared.is_changing_version() ? id_of(shared.latest()) : ShowId{};
  if (std::exchange(changes_of_, coming) == coming) return;
  being_removed_.clear();
  being_patched_.clear();
  forced_off_.clear();
  coming_.reset();
  if (!shared.is_changing_version() || shared.is_postponing()) return;
  Result<CompiledShow> next = context_.compiler.compile(bytes_in(shared.latest().version().document()));
  if (!next) return;
  // A receiver cannot tell whether the crew's backup source came after the file's.
  for (const Plant::Device& device : context_.show.plant.devices) {
    if (auto outputs = outputs_with_other_backups(context_.show.plant, device, next->plant); !outputs.empty())
      being_patched_[device.uid].outputs = std::move(outputs);
  }
  bool alters_streams = false;
  for (const proto::ShowReceipt& receipt : shared.latest().receipts()) {
    if (receipt.version() != coming.version) continue;
    alters_streams |= !receipt.altered_streams().empty();
    for (const proto::ApplyPart& part : receipt.parts()) {
      const proto::Precedence all = with_all_outputs(part);
      if (!part.added().empty())
        being_patched_[part.receiver()].outputs.insert(all.outputs().begin(), all.outputs().end());
    }
  }
  for (const Plant::Device& device : next->plant.devices) {
    if (!being_patched_.contains(device.uid)) continue;
    Patching& patching = being_patched_.at(device.uid);
    patching.is_weighed = !alters_streams;
    for (const Feed& feed : device.feeds) {
      for (const StreamId id : {feed.stream, feed.backup ? feed.backup->stream : feed.stream}) {
        const media::Stream& stream = next->plant.stream(id).source.stream;
        if (patching.streams.insert(stream_key(stream)).second && !same_in(context_.show.plant, stream))
          patching.is_weighed = false;
      }
    }
  }
  for (const Plant::Device& device : context_.show.plant.devices) {
    if (shrinks(device, next->plant)) being_removed_.insert(device.uid);
  }
  for (const Plant::Stream& stream : context_.show.plant.streams) {
    if (shrinks(stream, next->plant)) being_removed_.insert(stream.source.stream.uid);
  }
  coming_ = std::move(*next);
}

Result<CompiledShow> Applies::take_compiled(const proto::ShowVersion& version) {
  std::optional<CompiledShow> coming = std::exchange(coming_, std::nullopt);
  if (coming && changes_of_ == id_of(version.id())) return std::move(*coming);
  return context_.compiler.compile(bytes_in(version.document()));
}

/// An apply that only keepers had was judged without the patches that this store has taken since. It is taken back if
/// it would remove one of those, and is a fork if some box proves to run it.
void Applies::review_learnt_version() {
  Register& shared = context_.shared;
  const proto::ShowVersion& version = shared.latest().version();
  const ShowId id = id_of(version.id());
  if (!shared.is_completing_learnt_version() || std::exchange(reviewed_, id) == id) return;
  const auto has_ended = [&](const proto::ShowReceipt& it) {
    return it.request() == version.request() && !is_open(it);
  };
  if (!version.has_accepted() || !context_.others.all().empty() ||
      std::ranges::any_of(shared.latest().receipts(), has_ended))
    return;
  const Result<CompiledShow> next = context_.compiler.compile(bytes_in(version.document()));
  const auto would_lose = [&](const auto& each) {
    const Mirror& mirror = each.second;
    return std::ranges::any_of(std::array{&mirror.table(), &mirror.outlook()}, [&](const Table* table) {
      return removes_later_work(mirror.device(), *table, version_at({version.accepted()}), next->plant);
    });
  };
  if (!next || std::ranges::none_of(context_.host.mirrors(), would_lose)) return;
  shared.dispute(id);
  shared.abandon_version();
}

LocalTime Applies::run(LocalTime now) {
  Register& shared = context_.shared;
  review_learnt_version();
  note_changes();
  for (const proto::ShowReceipt& receipt : shared.record().open().receipts()) {
    if (!has_read_store_) waiting_.try_emplace({receipt.request(), receipt.digest()});
  }
  has_read_store_ = true;
  for (const proto::ShowReceipt& receipt : shared.running().receipts()) {
    if (!is_open(receipt)) continue;
    LocalTime& next_look = waiting_[{receipt.request(), receipt.digest()}].next_look;
    if (receipt.parts_size() > kFewParts && now < next_look) continue;
    next_look = now + receipt.parts_size() * kBetweenLooksForEachPart;
    Reply reply = progress_of(receipt, now);
    const proto::ShowReceipt* latest = find_receipt(shared.latest(), receipt.request(), receipt.digest());
    if (reply.outcome == Outcome::pending || !shared.may_write() || !latest || !is_open(*latest)) continue;
    put_receipt(shared.edit(), closed(receipt, reply.outcome));
    waiting_[{receipt.request(), receipt.digest()}].outcome = std::move(reply);
  }
  std::vector<std::pair<Key, Reply>> ended;
  for (const auto& [key, waiting] : waiting_) {
    const proto::ShowReceipt* committed = find_receipt(shared.running(), key.first, key.second);
    if (committed ? is_open(*committed) : find(key.first, key.second) != nullptr) continue;
    ended.emplace_back(key, lookup(key.first, key.second, now)
                                .value_or(must_wait("the show's keepers did not save it; send it again").value()));
  }
  for (auto& [key, reply] : ended) {
    waiting_.erase(key);
    context_.host.on_outcome(key.first, key.second, std::move(reply));
  }
  return waiting_.empty() ? LocalTime::never() : now + kPoll;
}

}  // namespace corvane::control
