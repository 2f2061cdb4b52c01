#include "patch_files/show_then_patch.hpp"

namespace corvane::patch_files {
namespace {

using control::Hold;
using control::Outcome;
using control::Reply;

/// Every final answer follows from what the keepers or the receivers have saved, so no retry gets another.
class Steps {
 public:
  Steps(control::ControllerApi& desk, ShowThenPatch& asked)
      : desk_(desk),
        asked_(asked),
        patch_(std::get<control::Patch>(asked.request.action)),
        edit_id_(fmt::format("{}{:016x}", kEditIdPrefix, control::key_of(asked.request.id + "\n" + patch_.purpose))),
        is_current_(desk.show()->version == asked.base && !desk.may_have_old_show()),
        edit_(look_up(edit_id_)) {}

  Reply run() {
    Reply reply = next_step();
    asked_.edit_order = is_half_done() ? edit_.value().order : 0;
    if (!is_half_done()) return reply;
    const bool is_being_refused =
        reply.outcome == Outcome::pending && (reply.order == 0 || reply.refusal != control::Refusal::none);
    return is_being_refused ? told(Outcome::unavailable, control::kHeld) : std::move(reply);
  }

  std::optional<Reply> taken_edit() const { return is_half_done() ? edit_ : std::nullopt; }

 private:
  /// An edit is superseded too if it never committed, or was on the side of a fork that lost.
  bool may_have_lost_edit() const {
    return edit_ && edit_->outcome == Outcome::superseded && desk_.show()->request != control::key_of(edit_id_) &&
           (asked_.edit || !is_current_);
  }

  std::string why_not() const {
    if (!asked_.mistake.empty()) return asked_.mistake;
    if (may_have_lost_edit()) return "another version of the show has taken the place of its own; send the file again";
    return edit_ ? "" : asked_.why_not_to_begin;
  }

  bool is_half_done() const {
    return edit_ && edit_->outcome != Outcome::refused && edit_->outcome != Outcome::unavailable;
  }

  Reply next_step() {
    if (std::optional<Reply> refusal = look_up(asked_.request.id)) return std::move(*refusal);
    const std::string mistake = why_not();
    const bool is_ready = edit_ ? is_in_force(*edit_) : !asked_.edit && is_current_;
    if (is_ready && mistake.empty()) return send(Hold::none);
    if (!is_ready && edit_ && edit_->outcome == Outcome::pending) return held();

    // Labels change nothing that a patch is checked against.
    const bool can_check = !edit_ && !patch_.restores && mistake.empty() && is_current_;
    if (Reply known = send(can_check ? Hold::after_checks : Hold::before_checks); known.reason != control::kHeld)
      return known;
    if (!is_current_ && (!edit_ || !mistake.empty()))
      return told(Outcome::unavailable, "the show is changing; send it again");
    if (!edit_ && asked_.edit && mistake.empty()) send_edit();
    if (edit_ && edit_->outcome == Outcome::refused) return refuse(edit_->reason);
    if (edit_ && !is_in_force(*edit_)) return held();
    return mistake.empty() ? send(Hold::none) : refuse(mistake);
  }

  /// Levels fall once the edit can no longer be refused, and before its keepers have committed it.
  void send_edit() {
    edit_ = send(edit_id_, asked_.edit.value(), asked_.request.ticket);
    if (asked_.falls.empty() || edit_->outcome != Outcome::pending || edit_->receivers.empty()) return;
    desk_.submit({.id = edit_id_ + "-levels",
                  .who = asked_.request.who,
                  .action = control::Patch{.purpose = patch_.purpose + ": its lower levels", .settings = asked_.falls},
                  .emergency = asked_.request.emergency,
                  .ticket = asked_.request.ticket});
  }

  /// As an apply with a mistake, whose refusal the keepers save.
  Reply refuse(const std::string& why) {
    for (const control::ListedDevice& device : desk_.devices()) {
      if (!device.reconciled && !device.outputs.empty())
        return told(Outcome::unavailable,
                    fmt::format("{}, unless {} took an earlier try, and it has not been heard yet", why, device.name));
    }
    return send(asked_.request.id, {.mistake = why}, asked_.request.ticket);
  }

  /// Under a stale ticket, a request gets the answer of the log or of the keepers, and starts nothing.
  std::optional<Reply> look_up(const std::string& id) {
    Reply reply = send(id, {}, 0);
    return reply.outcome == Outcome::unavailable ? std::nullopt : std::optional(std::move(reply));
  }

  Reply send(Hold hold) {
    patch_.hold = hold;
    asked_.request.is_half_done = is_half_done();
    // Only a restore removes receivers, and an earlier apply may have done that for it.
    if (patch_.restores) asked_.request.follows = is_half_done() ? control::key_of(edit_id_) : desk_.show()->request;
    return desk_.submit(asked_.request);
  }

  Reply send(const std::string& id, control::ApplyShow apply, std::optional<control::Ticket> ticket) {
    apply.base = asked_.base;
    if (patch_.restores) apply.may_remove = {std::string(control::ApplyShow::kEverything)};
    apply.purpose = patch_.purpose + (id == edit_id_ ? ": the show and its labels" : "");
    return desk_.submit({.id = id,
                         .who = asked_.request.who,
                         .action = std::move(apply),
                         .emergency = asked_.request.emergency,
                         .ticket = ticket,
                         .is_half_done = id != edit_id_ && is_half_done()});
  }

  Reply held() const {
    const char* then = is_half_done() ? ". The patch follows, unless another change comes first" : "";
    return told(Outcome::unavailable, fmt::format("{}: {}{}", control::kHeld, edit_.value().reason, then));
  }

  Reply told(Outcome outcome, std::string reason) const {
    return {.id = asked_.request.id, .outcome = outcome, .reason = std::move(reason), .ticket = desk_.ticket()};
  }

  control::ControllerApi& desk_;
  ShowThenPatch& asked_;
  control::Patch& patch_;
  std::string edit_id_;
  bool is_current_;
  std::optional<Reply> edit_;
};

}  // namespace

Reply submit(control::ControllerApi& desk, ShowThenPatch& steps) { return Steps(desk, steps).run(); }

std::optional<Reply> look_up_edit(control::ControllerApi& desk, ShowThenPatch& steps) {
  return Steps(desk, steps).taken_edit();
}

bool is_in_force(const Reply& edit) {
  if (edit.outcome == Outcome::pending)
    return !edit.receivers.empty() && edit.receivers.front().outcome != Outcome::pending;
  return edit.outcome != Outcome::refused && edit.outcome != Outcome::unavailable;
}

}  // namespace corvane::patch_files
