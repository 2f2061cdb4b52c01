#include "control/leader/mailbox_gate.hpp"

#include <algorithm>

#include "control/leader/ending.hpp"
#include "control/leader/late_retry.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// Another store may have refused an entry that this leader has found in its own, and a receiver that has lost its disk
/// has no receipt to stop that. A mute waits for nobody, and nor does a scene that others are about to play.
bool may_be_refused(const Mailbox::Entry& entry) {
  const proto::Op& op = entry.op;
  return entry.inherited && !entry.is_armed_elsewhere &&
         ((op.has_patch() && !is_of_mutes(op)) || op.has_recall() || op.has_save() || op.has_erase());
}

}  // namespace

MailboxGate::MailboxGate(const Plant& plant, const Mirrors& mirrors, const ServedVersion& version,
                         const Freshness& freshness, const ShowTimeEstimator& time, LinkRoom& links,
                         const RecordedRefusals& refusals)
    : plant_(plant),
      mirrors_(mirrors),
      version_(version),
      freshness_(freshness),
      time_(time),
      links_(links),
      refusals_(refusals) {}

bool MailboxGate::awaits_keepers(const Mailbox::Entry& entry, const Mailbox& mailbox) const {
  const auto is_new_emergency = [](const auto& each) { return each.second.op.emergency() && !each.second.inherited; };
  return may_be_refused(entry) && refusals_.is_asking_keepers() &&
         std::ranges::none_of(mailbox.entries(), is_new_emergency);
}

bool MailboxGate::awaits_keepers(const Mailbox& mailbox) const {
  return refusals_.is_asking_keepers() &&
         std::ranges::any_of(mailbox.entries(), may_be_refused, &Mailbox::Entries::value_type::second);
}

/// Empty if the entry must wait for the answer.
std::optional<Result<>> MailboxGate::admit(const Mirror& mirror, const Mailbox::Entry& entry, LocalTime now) const {
  const LinkRoom::Room room = links_.room_for({{mirror.device().uid, mirror.streams_of(entry.op)}});
  const Mailbox::Entries& entries = mirror.mailbox().entries();
  // The keepers may be about to show that a removed receiver has given up its room.
  if (!room.known && links_.is_kept_for_removed() && freshness_.has_just_opened(now)) return std::nullopt;
  // The entries before it may be about to make room.
  if (!room.known) return &entry == &entries.begin()->second ? std::optional(room.known) : std::nullopt;
  if (room.unheard) return room.unheard;
  // It waits for those receivers to be heard, but holds up no later request for one that is away.
  const auto is_near = [&](const auto& each) { return each.second.is_in_doubt() && each.second.link().reachable(now); };
  const bool may_wait =
      &entry == &entries.rbegin()->second || freshness_.has_just_opened(now) || std::ranges::any_of(mirrors_, is_near);
  return may_wait ? std::nullopt : std::optional(room.unheard);
}

std::string MailboxGate::doubt_of_names(const proto::Op& op) const {
  for (const mapped::Source& source : op.sources()) {
    if (!op.has_patch() || source.stream().has_dialect() || vouches_for_names_(source.stream().sender())) continue;
    const auto sender = mirrors_.find(source.stream().sender());
    if (sender != mirrors_.end() && version_.is_run_by(sender->second)) continue;
    return fmt::format("the name {} may have changed, and neither its sender nor most keepers have been heard",
                       source.name());
  }
  return {};
}

void MailboxGate::clear_entries(Mirror& mirror, LocalTime now) {
  while (const Mailbox::Entry* next = mirror.next_to_clear()) {
    if (next->awaits_timer) return;
    const auto is_urgent = [](const auto& each) { return each.second.op.emergency(); };
    if (!doubt_of_names(next->op).empty() && std::ranges::none_of(mirror.mailbox().entries(), is_urgent)) return;
    // Its place among the armed changes must be known first.
    if (next->undated && !time_.show_time(now) && mirror.table().has_rows(Table::Kind::kCue)) return;
    if (awaits_keepers(*next, mirror.mailbox())) return;
    const bool was_admitted = next->admitted;
    const std::optional<Result<>> room = was_admitted ? Result<>() : admit(mirror, *next, now);
    if (!room) return;
    const auto complete = [&](Mailbox::Entry& entry) {
      entry.admitted = true;
      if (const auto time = entry.undated ? time_.show_time(*entry.undated) : std::nullopt)
        entry.op.set_accepted(media::sample_at(std::max(*time, ShowTime{})).n);
      if (!*room) set_ending(entry.op, refusal_of(Refusal::overload, room->error().message));
      if (entry.first_tried != 0 && is_overtaken(entry, mirror, mirrors_, plant_))
        set_ending(entry.op, ending_of(proto::Receipt::SUPERSEDED, "a later request reached it first"));
      if (const auto refusal = may_be_refused(entry) ? refusals_.recorded_refusal(entry.op, now) : std::nullopt)
        set_ending(entry.op, *refusal);
    };
    mirror.clear_next(complete, now);
    if (!was_admitted) links_.claim(mirror);
  }
}

std::string MailboxGate::waits_for(const Mirror& mirror, LocalTime now) const {
  if (!mirror.link().reachable(now)) return "it cannot be reached on either network";
  const Status& status = *mirror.link().status();
  if (!version_.is_founded()) return "the controller is catching up with the show";
  if (!version_.is_run_by(mirror)) return "it runs another version of the show than the controller";
  if (!mirror.is_live()) return "the controller is catching up with its table";
  if (!status.disk_trouble.empty()) return "it cannot save: " + status.disk_trouble;
  if (!status.time) return "it has no show time yet";
  if (mirror.mailbox().has_unsaved()) return "the controller has not saved it yet";
  const Mailbox::Entry* next = mirror.next_to_clear();
  if (std::string doubt = next ? doubt_of_names(next->op) : ""; !doubt.empty()) return doubt;
  if (next && awaits_keepers(*next, mirror.mailbox())) return kAsksKeepers;
  if (next && !next->admitted) {
    const LinkRoom::Room room = links_.room_for({{mirror.device().uid, mirror.streams_of(next->op)}});
    if (!room.unheard) return room.unheard.error().message;
  }
  return mirror.table().open_receipts().empty() ? "it has not received the change yet"
                                                : "an earlier change is under way";
}

}  // namespace corvane::control
