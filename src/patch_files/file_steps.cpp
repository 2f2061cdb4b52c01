#include "patch_files/file_steps.hpp"

#include <fmt/ranges.h>

#include "control/show/losses.hpp"
#include "control/table/edit.hpp"
#include "show/document.hpp"
#include "show/revise.hpp"

namespace corvane::patch_files {
namespace {

using control::ListedDevice;
using control::Outcome;
using control::OutputEdit;
using control::Patch;
using control::Progress;
using control::Reply;
using control::Setting;
using Devices = std::vector<ListedDevice>;

/// A receiver that is away takes the patch after the version, and no receiver plays otherwise for a label.
bool has_reached_the_boxes(const Reply& apply) {
  const auto is_pending = [](const Progress& it) { return it.outcome == Outcome::pending; };
  const auto holds_it_up = [&](const Progress& it) { return is_pending(it) && it.receiver == Progress::kTheShow; };
  return std::ranges::any_of(apply.receivers, is_pending) && std::ranges::none_of(apply.receivers, holds_it_up);
}

/// Every final answer follows from what the keepers or the receivers have saved, so no retry gets another.
class Runner {
 public:
  Runner(control::ControllerApi& desk, FileSteps& asked)
      : desk_(desk),
        asked_(asked),
        patch_(std::get<Patch>(asked.request.action)),
        key_(control::key_of(asked.request.id + "\n" + patch_.purpose)),
        is_current_(desk.show()->version == asked.base && !desk.may_have_old_show()),
        edit_(look_up(id_of(kEditIdPrefix))) {
    for (OutputEdit& edit : patch_.settings) {
      if (edit.setting == Setting::restore_ends) edit.value = tag();
    }
    asked.request.is_half_done = has_edited() || is_taken(desk.reply(id_of(kEarlyIdPrefix)));
  }

  StepReply run() && {
    step_ = has_edited() || !asked_.edit ? Step::patch : Step::apply;
    Reply reply = next_step();
    if (patch_.restores && reply.outcome == Outcome::pending && reply.order > 0) name_removed_receivers_off();
    return {step_, std::move(reply)};
  }

 private:
  static constexpr std::string_view kBeginIdPrefix = "restore-begins-";
  static constexpr std::string_view kEarlyIdPrefix = "routes-before-";
  static constexpr std::string_view kOffIdPrefix = "switched-off-";

  /// Why the steps go no further for now. Empty if they do.
  using Stop = std::optional<Reply>;

  std::string id_of(std::string_view prefix) const { return fmt::format("{}{:016x}", prefix, key_); }
  std::int32_t tag() const { return static_cast<std::int32_t>(key_ >> 33U | 1U); }
  bool has_edited() const { return edit_ && edit_->outcome != Outcome::refused; }
  static bool is_taken(const std::optional<Reply>& step) {
    return step && step->order > 0 && step->outcome != Outcome::refused;
  }

  const Devices& devices() { return devices_ ? *devices_ : devices_.emplace(desk_.devices()); }

  Reply next_step() {
    if (std::optional<Reply> refusal = look_up(asked_.request.id)) return std::move(*refusal);
    const std::string mistake = why_not();
    // A retry of a patch that has been taken must not edit the show again.
    if (edit_ || asked_.edit || patch_.restores || !is_current_ || !mistake.empty()) {
      if (Reply known = send_patch(/*is_probe=*/true); !known.would_start()) return known;
    }
    if (!is_current_ && (!edit_ || !mistake.empty())) return waits("the show is changing");
    if (!edit_ && !mistake.empty()) return refuse(mistake);
    if (Stop stop = patch_.restores ? begin() : Stop()) return std::move(*stop);
    if (Stop stop = edit_ || !asked_.edit ? Stop() : switch_early()) return std::move(*stop);
    if (Stop stop = apply()) return std::move(*stop);
    if (!mistake.empty()) return refuse(mistake);
    step_ = Step::patch;
    if (!asked_.unnamed_delays.empty() && !desk_.has_stored(asked_.request.id))
      name_changed_delays(patch_, asked_.unnamed_delays, devices());
    return send_patch(/*is_probe=*/false);
  }

  std::string why_not() const {
    if (!asked_.mistake.empty()) return asked_.mistake;
    if (!edit_) return asked_.request.is_half_done ? "" : asked_.why_not_to_apply;
    // An apply is superseded too if it never committed, or was on the side of a fork that lost.
    const bool is_superseded =
        edit_->outcome == Outcome::superseded && desk_.show()->request != control::key_of(edit_->id);
    // The saved routes and levels suit only the saved show.
    const bool is_old =
        patch_.restores && std::ranges::any_of(edit_->receivers, [&](const Progress& it) { return is_overtaken(it); });
    const bool may_be_lost = (is_superseded || is_old) && (asked_.edit || !is_current_);
    return may_be_lost ? "another version of the show has taken the place of its own; send the file again" : "";
  }

  /// Each receiver notes the mutes that it has by now, since the patch lifts only those. Nothing waits for that, as a
  /// receiver takes its requests in order. One that has missed it with a lost store is not sent it late.
  Stop begin() {
    Reply reply = send_beginning({});
    if (reply.would_start()) {
      if (!edit_ && !asked_.why_not_to_begin.empty()) return refuse(asked_.why_not_to_begin);
      std::vector<OutputEdit> earlier = all_but_later_mutes();
      if (earlier.empty()) return {};
      reply = send_beginning(std::move(earlier));
    }
    return reply.outcome == Outcome::unavailable ? Stop(waits(reply.reason, reply.wait)) : Stop();
  }

  /// The file may have taken seconds to send and to read, and the crew may have muted something meanwhile.
  std::vector<OutputEdit> all_but_later_mutes() {
    const std::uint64_t last = desk_.last_order();
    const std::uint64_t after = asked_.asked_after.value_or(last);
    std::map<Uid, std::vector<control::Span>> later;
    // A log that has not come so far has been lost since, so all of it is later.
    for (const auto& [receiver, outputs] : desk_.mutes_set_after(after > last ? 0 : after))
      later[receiver].push_back(outputs);
    if (later.empty()) return {{"*", 0, {}, Setting::restore_begins, tag()}};
    std::vector<OutputEdit> edits;
    for (const ListedDevice& device : devices()) {
      std::vector<bool> is_earlier(device.outputs.size(), true);
      for (const control::Span span : later[device.uid]) {
        for (int each = span.first; each < std::min<int>(span.end(), std::ssize(is_earlier)); ++each)
          is_earlier[each] = false;
      }
      for (const control::Span span : control::spans_of(is_earlier))
        edits.push_back({device.name, span.first, span.count, Setting::restore_begins, tag()});
    }
    return edits;
  }

  /// The apply follows as soon as the routes have switched, whether or not each receiver has proved them.
  Stop switch_early() {
    if (!asked_.early) return {};
    if (Stop stop = asked_.is_edit_checked || asked_.request.is_half_done ? Stop() : check_edit()) return stop;
    asked_.is_edit_checked = true;
    // Those outputs fall silent until the last patch, so only if the apply cannot do without their room.
    const std::vector<control::Edit> clearing = std::exchange(asked_.early->clearing, {});
    if (!clearing.empty() && !check(*asked_.edit))
      std::ranges::copy(clearing, std::back_inserter(asked_.early->patch.edits));
    const Reply reply = send_early(asked_.early->patch);
    asked_.request.is_half_done = is_taken(reply);
    if (reply.outcome == Outcome::refused && asked_.early->is_needed) return refuse(reply.reason);
    const std::optional<ShowTime> now = desk_.show_time();
    const bool has_switched = reply.order > 0 && reply.at && now && media::time_of(*reply.at) < *now;
    // A link has its room back only once the receiver has said that it plays the stream no more.
    const auto may_follow = [&] { return has_switched && (!asked_.early->frees_room || check(*asked_.edit)); };
    const bool is_open = reply.outcome == Outcome::unavailable || (reply.outcome == Outcome::pending && !may_follow());
    return is_open ? Stop(waits(reply.reason, reply.wait)) : Stop();
  }

  /// Nothing switches while the apply would wait, since it may yet be refused: a receiver may just have died.
  Stop check_edit() {
    control::ApplyShow edit = after(asked_.early, *asked_.edit);
    if (const auto fits = check(edit); !fits) return refuse(fits.error().message);
    edit.base = asked_.base;
    edit.purpose = id_of(kEditIdPrefix);
    const auto is_ready = check(std::move(edit));
    if (!is_ready) return waits(is_ready.error().message);
    return {};
  }

  Result<std::vector<control::Loss>> check(control::ApplyShow edit) const {
    edit.switched_off = asked_.switched_off;
    return desk_.check(edit);
  }

  Stop apply() {
    step_ = Step::apply;
    if (!edit_ && asked_.edit) edit_ = send_apply(id_of(kEditIdPrefix), *asked_.edit, asked_.request.ticket);
    if (!edit_) return {};
    if (edit_->outcome == Outcome::refused) return refuse(edit_->reason);
    if (edit_->outcome == Outcome::unavailable || (edit_->outcome == Outcome::pending && !may_patch_under(*edit_)))
      return waits(edit_->reason, edit_->wait);
    asked_.request.is_half_done = true;
    return {};
  }

  /// A restore is pending while a removed receiver may play on. Only an apply can tell the keepers that one is off.
  void name_removed_receivers_off() {
    const auto is_named_off = [&](const Progress& it) { return control::covers(asked_.switched_off, it.receiver); };
    if (asked_.switched_off.empty() || std::ranges::none_of(desk_.pending_removals(), is_named_off)) return;
    control::ApplyShow same{.file = to_document(without_removed(show::from_document(desk_.show()->document).value())),
                            .base = desk_.show()->version,
                            .purpose = patch_.purpose + ": what is switched off",
                            .switched_off = asked_.switched_off};
    const control::RequestKey names = control::key_of(fmt::format("{}", fmt::join(asked_.switched_off, "\n")));
    desk_.submit(request_for(fmt::format("{}{:016x}", kOffIdPrefix, key_ ^ names), std::move(same)));
  }

  /// A restore's apply may have silenced outputs, so its patch waits only until the leader runs that version. Each
  /// receiver takes the two in order, and the leader acknowledges the patch only once the show has been saved.
  bool may_patch_under(const Reply& apply) const {
    if (!patch_.restores) return has_reached_the_boxes(apply);
    return desk_.show()->request == control::key_of(id_of(kEditIdPrefix)) ||
           std::ranges::any_of(apply.receivers, [&](const Progress& it) { return is_overtaken(it); });
  }

  bool is_overtaken(const Progress& part) const {
    return part.receiver == Progress::kTheShow && part.version > 0 && part.version < desk_.show()->version;
  }

  /// As an apply with a mistake, whose refusal the keepers save.
  Reply refuse(const std::string& why) {
    for (const ListedDevice& device : devices()) {
      if (!device.reconciled && !device.outputs.empty())
        return waits(fmt::format("{}, unless {} took an earlier try, and it has not been heard yet", why, device.name));
    }
    // The log may have been lost since the early patch.
    if (patch_.restores) asked_.request.is_half_done |= is_taken(send_early({.restores = true, .is_probe = true}));
    return send_apply(asked_.request.id, {.mistake = why}, asked_.request.ticket);
  }

  /// Under a stale ticket, a request gets the answer of the log or of the keepers, and starts nothing.
  std::optional<Reply> look_up(const std::string& id) {
    Reply reply = send_apply(id, {}, 0);
    return reply.outcome == Outcome::unavailable ? std::nullopt : std::optional(std::move(reply));
  }

  control::Request request_for(std::string id, control::Action action) const {
    const control::Request& own = asked_.request;
    const bool is_half_done = id == own.id && own.is_half_done;
    return {.id = std::move(id),
            .who = own.who,
            .action = std::move(action),
            .emergency = own.emergency,
            .ticket = own.ticket,
            .is_half_done = is_half_done,
            .may_have_ended = own.may_have_ended,
            .has_new_id = own.has_new_id};
  }

  /// With no `settings`, it is a probe.
  Reply send_beginning(std::vector<OutputEdit> settings) {
    const bool is_probe = settings.empty();
    return desk_.submit(request_for(
        id_of(kBeginIdPrefix),
        Patch{.purpose = patch_.purpose + ": it begins", .is_probe = is_probe, .settings = std::move(settings)}));
  }

  Reply send_early(Patch patch) {
    patch.purpose = patch_.purpose + ": the routes, first";
    return desk_.submit(request_for(id_of(kEarlyIdPrefix), std::move(patch)));
  }

  Reply send_apply(const std::string& id, control::ApplyShow apply, std::optional<control::Ticket> ticket) {
    apply.base = asked_.base;
    apply.switched_off = asked_.switched_off;
    if (patch_.restores) apply.may_remove = {std::string(control::ApplyShow::kEverything)};
    apply.purpose = patch_.purpose + (id == asked_.request.id ? "" : ": the show and its labels");
    control::Request request = request_for(id, std::move(apply));
    request.ticket = ticket;
    return desk_.submit(request);
  }

  Reply send_patch(bool is_probe) {
    patch_.is_probe = is_probe;
    return desk_.submit(asked_.request);
  }

  Reply waits(std::string reason, control::Wait wait = control::Wait::other) const {
    return {.id = asked_.request.id,
            .outcome = Outcome::unavailable,
            .reason = std::move(reason),
            .ticket = desk_.ticket(),
            .wait = wait};
  }

  control::ControllerApi& desk_;
  FileSteps& asked_;
  Patch& patch_;
  control::RequestKey key_;
  bool is_current_;
  std::optional<Reply> edit_;
  std::optional<Devices> devices_;
  Step step_ = Step::patch;
};

}  // namespace

StepReply go_on(control::ControllerApi& desk, FileSteps& steps) { return Runner(desk, steps).run(); }

std::vector<MutedOutputs> mutes_left(const control::ControllerApi& desk, const FileSteps& steps, Outcome outcome) {
  const auto& patch = std::get<Patch>(steps.request.action);
  if (!patch.restores || (outcome != Outcome::acknowledged && outcome != Outcome::unprotected)) return {};
  std::set<OutputName> saved;
  for (const OutputEdit& edit : patch.settings) {
    for (int each = 0; edit.setting == Setting::mute && each < edit.channels; ++each)
      saved.emplace(edit.receiver, edit.output + each);
  }
  std::vector<MutedOutputs> left;
  for (const ListedDevice& device : desk.devices()) {
    std::vector<bool> muted;
    for (const control::ListedOutput& output : device.outputs) {
      muted.push_back(output.settings[Setting::mute] != 0 &&
                      !saved.contains({device.name, static_cast<media::OutputId>(muted.size())}));
    }
    for (const control::Span outputs : control::spans_of(muted)) left.push_back({device.name, outputs});
  }
  return left;
}

std::string in_words(const StepReply& standing, const std::vector<MutedOutputs>& muted) {
  constexpr std::size_t kMostNamed = 12;
  const Reply& reply = standing.reply;
  std::string text = reply.reason;
  if (reply.outcome == Outcome::unavailable || reply.outcome == Outcome::superseded)
    text = fmt::format("it stopped at its {} step: {}", kStepWords[static_cast<int>(standing.step)], text);
  for (std::size_t each = 0; each < std::min(muted.size(), kMostNamed); ++each) {
    const auto& [receiver, outputs] = muted[each];
    text += each > 0 ? ", " : text.empty() ? "left muted: " : "; left muted: ";
    text += fmt::format("{}:{}", receiver, outputs.first + 1);
    if (outputs.count > 1) text += fmt::format("-{}", outputs.end());
  }
  return muted.size() > kMostNamed ? fmt::format("{} and {} more", text, muted.size() - kMostNamed) : text;
}

}  // namespace corvane::patch_files
