#include "patch_files/show_then_patch.hpp"

namespace corvane::patch_files {
namespace {

using control::Hold;
using control::Outcome;
using control::Reply;

/// It may still wait for receivers to prove their routes, and the patch will too.
bool is_in_force(const Reply& edit) {
  if (edit.outcome == Outcome::pending)
    return !edit.receivers.empty() && edit.receivers.front().outcome != Outcome::pending;
  return edit.outcome != Outcome::refused && edit.outcome != Outcome::unavailable;
}

class Steps {
 public:
  Steps(control::ControllerApi& desk, ShowThenPatch& asked)
      : desk_(desk),
        asked_(asked),
        patch_(std::get<control::Patch>(asked.request.action)),
        edit_id_(fmt::format("show-{:016x}", control::key_of(asked.request.id + "\n" + patch_.purpose))) {}

  Reply run() {
    std::optional<Reply> edit = desk_.reply(edit_id_);
    // The keepers outlive the log. Under a stale ticket, a request gets their answer and starts nothing.
    if (!edit) edit = send_edit({}, 0);
    if (edit->outcome == Outcome::unavailable) edit.reset();
    const bool is_current = desk_.show()->version == asked_.base && !desk_.may_have_old_show();
    if (!edit && !asked_.edit && asked_.mistake.empty() && is_current) return send(Hold::none);

    if (!edit || !is_in_force(*edit) || !asked_.mistake.empty()) {
      // Labels change nothing that a patch is checked against.
      const bool can_check = !edit && !patch_.restores && asked_.mistake.empty() && is_current;
      if (Reply known = send(can_check ? Hold::after_checks : Hold::before_checks); known.reason != control::kHeld)
        return known;
      if (!is_current && (!edit || !asked_.mistake.empty()))
        return reply(Outcome::unavailable, "the show is changing; send it again");
      if (!asked_.mistake.empty())
        return reply(edit && is_in_force(*edit) ? Outcome::superseded : Outcome::refused, asked_.mistake);
      if (!edit) edit = send_edit(asked_.edit.value(), asked_.request.ticket);
      if (edit->outcome == Outcome::refused) return reply(Outcome::refused, edit->reason, edit->refusal);
      if (!is_in_force(*edit)) return reply(Outcome::unavailable, fmt::format("{}: {}", control::kHeld, edit->reason));
    }
    return after_edit(send(Hold::none));
  }

 private:
  Reply reply(Outcome outcome, std::string reason, control::Refusal refusal = control::Refusal::invalid) const {
    return {.id = asked_.request.id,
            .outcome = outcome,
            .refusal = outcome == Outcome::refused ? refusal : control::Refusal::none,
            .reason = std::move(reason),
            .ticket = desk_.ticket()};
  }

  Reply send(Hold hold) {
    patch_.hold = hold;
    return desk_.submit(asked_.request);
  }

  Reply send_edit(control::ApplyShow apply, std::optional<control::Ticket> ticket) {
    apply.base = asked_.base;
    apply.purpose = patch_.purpose + (patch_.restores ? ": the show" : ": the labels");
    return desk_.submit({.id = edit_id_,
                         .who = asked_.request.who,
                         .action = std::move(apply),
                         .emergency = asked_.request.emergency,
                         .ticket = ticket});
  }

  /// A refusal would say that nothing has changed.
  Reply after_edit(Reply patched) const {
    if (patched.outcome == Outcome::refused)
      return reply(Outcome::superseded, "the show has been changed, but the patch was refused: " + patched.reason);
    const bool is_being_refused = patched.outcome == Outcome::pending && patched.order == 0;
    return is_being_refused ? reply(Outcome::unavailable, control::kHeld) : std::move(patched);
  }

  control::ControllerApi& desk_;
  ShowThenPatch& asked_;
  control::Patch& patch_;
  std::string edit_id_;
};

}  // namespace

Reply submit(control::ControllerApi& desk, ShowThenPatch& steps) { return Steps(desk, steps).run(); }

}  // namespace corvane::patch_files
