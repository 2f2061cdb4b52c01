#include "patch_files/file_steps.hpp"

#include "control/show/losses.hpp"
#include "control/table/edit.hpp"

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

bool is_out_of_reach(const ListedDevice& device) { return !device.reachable.red && !device.reachable.blue; }
bool is_restoring(const control::ListedOutput& output) { return output.settings.is_restoring; }

/// All that the receiver's outputs play, may fail over to, or are armed to play.
std::multimap<StreamId, control::Span> uses_at(const ListedDevice& device) {
  std::multimap<StreamId, control::Span> uses;
  const auto add = [&](const control::Feed& feed) {
    uses.emplace(feed.stream, feed.outputs);
    if (feed.backup) uses.emplace(feed.backup->stream, feed.outputs);
  };
  for (const auto* routes : {&device.routes, &device.outgoing}) {
    for (const control::ListedRoute& listed : *routes) add(control::feed_of(listed.route));
  }
  for (const control::ListedCue& cue : device.cues) std::ranges::for_each(cue.change.added, add);
  return uses;
}

/// True if a request has ended, or waits only for receivers that `is_excused`.
bool is_through(const Reply& reply, auto is_excused) {
  if (reply.outcome != Outcome::pending) return reply.outcome != Outcome::unavailable;
  const auto holds_it_up = [&](const Progress& it) {
    return it.outcome == Outcome::pending && (it.receiver == Progress::kTheShow || !is_excused(it.receiver));
  };
  return std::ranges::count(reply.receivers, Outcome::pending, &Progress::outcome) > 0 &&
         std::ranges::none_of(reply.receivers, holds_it_up);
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
    asked.request.is_half_done = has_edited() || has_muted(desk.reply(id_of(kMuteIdPrefix)));
  }

  StepReply run() && {
    step_ = has_edited() || !asked_.edit ? Step::patch : asked_.changed_streams.empty() ? Step::apply : Step::mute;
    if (step_ == Step::mute && edit_) step_ = Step::apply;
    Reply reply = next_step();
    return {step_, std::move(reply)};
  }

 private:
  static constexpr std::string_view kBeginIdPrefix = "restore-begins-";
  static constexpr std::string_view kMuteIdPrefix = "mute-before-";

  /// Why the steps go no further for now. Empty if they do.
  using Stop = std::optional<Reply>;

  std::string id_of(std::string_view prefix) const { return fmt::format("{}{:016x}", prefix, key_); }
  std::int32_t tag() const { return static_cast<std::int32_t>(key_ >> 33U | 1U); }
  bool is_named_off(const std::string& name) const { return control::covers(asked_.switched_off, name); }
  bool is_off(const ListedDevice& device) const { return is_out_of_reach(device) && is_named_off(device.name); }
  bool has_edited() const { return edit_ && edit_->outcome != Outcome::refused; }
  static bool has_muted(const std::optional<Reply>& mute) { return mute && mute->order > 0; }

  const Devices& devices() { return devices_ ? *devices_ : devices_.emplace(desk_.devices()); }
  const ListedDevice* find(const std::string& name) {
    const auto found = std::ranges::find(devices(), name, &ListedDevice::name);
    return found == devices().end() ? nullptr : &*found;
  }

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
    if (Stop stop = edit_ || asked_.changed_streams.empty() ? Stop() : mute()) return std::move(*stop);
    if (Stop stop = apply()) return std::move(*stop);
    if (!mistake.empty()) return refuse(mistake);
    step_ = Step::patch;
    if (!asked_.unnamed_delays.empty() && !desk_.has_stored(asked_.request.id))
      name_changed_delays(patch_, asked_.unnamed_delays, devices());
    return send_patch(/*is_probe=*/false);
  }

  std::string why_not() const {
    if (!asked_.mistake.empty() || !edit_) return asked_.mistake.empty() ? asked_.why_not_to_apply : asked_.mistake;
    // An apply is superseded too if it never committed, or was on the side of a fork that lost.
    const bool is_superseded =
        edit_->outcome == Outcome::superseded && desk_.show()->request != control::key_of(edit_->id);
    // The saved routes and levels suit only the saved show.
    const bool is_overtaken =
        patch_.restores && std::ranges::any_of(edit_->receivers, [&](const Progress& it) {
          return it.receiver == Progress::kTheShow && it.version > 0 && it.version < desk_.show()->version;
        });
    const bool may_be_lost = (is_superseded || is_overtaken) && (asked_.edit || !is_current_);
    return may_be_lost ? "another version of the show has taken the place of its own; send the file again" : "";
  }

  /// Each receiver notes the mutes that it has by now, since the patch lifts only those. Nothing waits for that, as a
  /// receiver takes its requests in order. One that has missed it with a lost store is not sent it late.
  Stop begin() {
    constexpr char kWhat[] = "it begins";
    Reply reply = send_settings(kBeginIdPrefix, kWhat, {});
    if (reply.would_start()) {
      if (!edit_ && !asked_.why_not_to_begin.empty()) return refuse(asked_.why_not_to_begin);
      reply = send_settings(kBeginIdPrefix, kWhat, {{"*", 0, {}, Setting::restore_begins, tag()}});
    }
    return reply.outcome == Outcome::unavailable ? Stop(waits(reply.reason, reply.wait)) : Stop();
  }

  Stop mute() {
    std::vector<OutputEdit> mutes;
    for (const ListedDevice& device : devices()) {
      const auto is_its = [&](const auto& changed) { return changed.second == device.node; };
      if (std::ranges::any_of(asked_.changed_streams, is_its) && is_out_of_reach(device) && !is_off(device))
        return waits_for(device.name, "it sends a stream that changes, and cannot be reached");
      if (device.may_have_more && !device.outputs.empty()) {
        mutes.push_back({device.name, 0, {}, Setting::restore_mutes, tag()});
        continue;
      }
      for (const auto& [stream, outputs] : uses_at(device)) {
        if (asked_.changed_streams.contains(stream))
          mutes.push_back({device.name, outputs.first, outputs.count, Setting::restore_mutes, tag()});
      }
    }
    if (mutes.empty()) return {};
    const Reply reply = send_settings(kMuteIdPrefix, kMutes, mutes);
    asked_.request.is_half_done = has_muted(reply);
    if (reply.outcome == Outcome::refused) return refuse(reply.reason);
    if (!is_through(reply, [&](const std::string& name) { return find(name) && is_off(*find(name)); }))
      return waits(reply.reason + (reply.receivers.empty() ? "" : "; name a receiver that is off with --switched-off"),
                   reply.wait);
    // To mute it again would undo the crew's word.
    for (const OutputEdit& edit : mutes) {
      const ListedDevice& device = *find(edit.receiver);
      if (edit.channels && !is_off(device) &&
          !std::ranges::all_of(std::span(device.outputs).subspan(edit.output, *edit.channels), is_restoring))
        return refuse(fmt::format("{} has been unmuted or patched since the restore began", device.name));
    }
    return {};
  }

  Stop apply() {
    step_ = Step::apply;
    if (!edit_ && asked_.edit) edit_ = send_apply(id_of(kEditIdPrefix), *asked_.edit, asked_.request.ticket);
    if (edit_ && edit_->outcome == Outcome::refused) return refuse(edit_->reason);
    // A receiver that is away takes the patch after the version, and no receiver plays otherwise for a label.
    const auto is_excused = [&](const std::string& name) {
      return !patch_.restores || !asked_.switched_off.empty() || (find(name) && is_out_of_reach(*find(name)));
    };
    if (edit_ && !is_through(*edit_, is_excused)) return waits(edit_->reason, edit_->wait);
    return patch_.restores ? await_old_sound() : Stop();
  }

  /// An earlier restore, or a plain apply, may have made the edit for this one.
  Stop await_old_sound() {
    for (const Progress& removed : desk_.pending_removals()) {
      // The restore's own apply has passed --switched-off on to every earlier one.
      if (edit_ || !is_named_off(removed.receiver))
        return waits_for(removed.receiver, "it may play on, though it has been removed");
    }
    std::set<Uid> senders;
    for (const ListedDevice& device : devices()) {
      for (const control::ListedRoute& listed : device.routes) {
        const media::Route& route = listed.route;
        if (std::ranges::any_of(std::span(device.outputs).subspan(route.output, route.channels), is_restoring))
          senders.insert({route.stream.sender, route.backup ? route.backup->stream.sender : 0});
      }
    }
    for (const ListedDevice& device : devices()) {
      if (device.show_version < desk_.show()->version && senders.contains(device.uid) && !is_off(device))
        return waits_for(device.name, "it may still send what the muted outputs played");
    }
    return {};
  }

  /// As an apply with a mistake, whose refusal the keepers save.
  Reply refuse(const std::string& why) {
    for (const ListedDevice& device : devices()) {
      if (!device.reconciled && !device.outputs.empty())
        return waits(fmt::format("{}, unless {} took an earlier try, and it has not been heard yet", why, device.name));
    }
    // The log may have been lost since the mutes were made.
    if (patch_.restores) asked_.request.is_half_done |= has_muted(send_settings(kMuteIdPrefix, kMutes, {}));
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
  Reply send_settings(std::string_view prefix, std::string_view what, std::vector<OutputEdit> settings) {
    const bool is_probe = settings.empty();
    return desk_.submit(request_for(id_of(prefix), Patch{.purpose = fmt::format("{}: {}", patch_.purpose, what),
                                                         .is_probe = is_probe,
                                                         .settings = std::move(settings)}));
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

  Reply waits_for(const std::string& name, std::string_view why) const {
    return waits(fmt::format("{0}: {1}; if it is off, add --switched-off {0}", name, why));
  }

  static constexpr char kMutes[] = "mute the streams that change";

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
  if (!patch.restores) return {};
  const bool is_done = outcome == Outcome::acknowledged || outcome == Outcome::unprotected;
  std::set<OutputName> saved;
  for (const OutputEdit& edit : patch.settings) {
    for (int each = 0; edit.setting == Setting::mute && each < edit.channels; ++each)
      saved.emplace(edit.receiver, edit.output + each);
  }
  std::vector<MutedOutputs> left;
  for (const ListedDevice& device : desk.devices()) {
    std::vector<bool> muted;
    for (const control::ListedOutput& output : device.outputs) {
      const bool is_later = is_done && output.settings[Setting::mute] != 0 &&
                            !saved.contains({device.name, static_cast<media::OutputId>(muted.size())});
      muted.push_back(is_restoring(output) || is_later);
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
