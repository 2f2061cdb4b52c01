#include "control/leader/held_mutes.hpp"

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// A client that is still waiting sends its request again within this. A receiver reports once a second.
constexpr Duration kWaitForRequest = 1500ms;
constexpr std::size_t kMostRemembered = 1024;
constexpr char kAuthor[] = "controller";

bool may_unmute(const Mailbox& mailbox) {
  const auto unmutes = [](const proto::Edit& it) {
    return (sets(it, Setting::mute) && it.value() == 0) || sets(it, Setting::restore_ends);
  };
  return std::ranges::any_of(
      mailbox.entries(), [&](const auto& it) { return std::ranges::any_of(it.second.op.patch().edits(), unmutes); });
}

/// Whether the mailbox mutes all those outputs already, as when a failing store has yet to take an earlier save.
bool will_mute(const Mailbox& mailbox, Span span) {
  std::vector<bool> muted(span.count);
  for (const auto& [number, entry] : mailbox.entries()) {
    if (!is_of_mutes(entry.op)) continue;
    for (const proto::Edit& edit : entry.op.patch().edits()) {
      const std::size_t end = std::min<std::size_t>(edit.route().output() + edit.route().count(), span.end());
      for (std::size_t index = std::max<std::size_t>(edit.route().output(), span.first); index < end; ++index)
        muted[index - span.first] = edit.value() != 0;
    }
  }
  return std::ranges::count(muted, false) == 0;
}

}  // namespace

void HeldMutes::run(LocalTime now) {
  for (const Uid receiver : receivers_.take_holders_of_mutes()) review(receivers_.at(receiver), now);
}

void HeldMutes::review(const Mirror& mirror, LocalTime now) {
  const Plant::Device& device = mirror.device();
  const auto before = std::exchange(waiting_since_[device.uid], {});
  to_save_.erase(device.uid);
  if (device.removed || !mirror.link().status()) return;
  const Status& status = *mirror.link().status();
  const bool may_save = mirror.is_live() && !mirror.may_have_changed_leader() && !may_unmute(mirror.mailbox());
  proto::EarlyMutes ending;
  for (const HeldMute& held : status.held_requests) {
    const std::optional<Reply> reply = outcomes_.reply(held.request, held.digest, now);
    const Outcome outcome = reply ? reply->outcome : Outcome::unavailable;
    if (outcome == Outcome::pending || mirror.mailbox().find(held.request, held.digest)) continue;
    if (outcome != Outcome::unavailable && outcome != Outcome::superseded) {
      ending.add_ended(held.request);
      continue;
    }
    if (!has_acted(held.request, held.digest)) acted_.emplace_back(held.request, held.digest);
    if (acted_.size() > kMostRemembered) acted_.pop_front();
    if (!may_save) continue;
    const LocalTime since = before.contains(held.request) ? before.at(held.request) : now;
    waiting_since_[device.uid][held.request] = since;
    if (now - std::max(since, last_unmute_.value_or(since)) < kWaitForRequest) continue;
    for (const Span span : held.outputs) {
      if (span.end() <= device.outputs && !will_mute(mirror.mailbox(), span))
        to_save_[device.uid].push_back({device.name, span.first, span.count, Setting::mute, 1});
    }
  }
  ending.set_device(status.device);
  ending.set_status(status.sequence);
  if (!ending.ended().empty()) sender_.send(device.uid, ending);
}

void HeldMutes::note(const Request& request, LocalTime now) {
  const auto* patch = std::get_if<Patch>(&request.action);
  const auto unmutes = [](const OutputEdit& it) { return it.setting == Setting::mute && it.value == 0; };
  if (!patch || !(patch->restores || std::ranges::any_of(patch->settings, unmutes))) return;
  // The retries of an unmute may be waiting for just such a mute to be saved.
  const std::optional<Reply> known = outcomes_.reply(key_of(request.id), {}, now);
  if (known && known->outcome != Outcome::unavailable) return;
  last_unmute_ = now;
  to_save_.clear();
}

std::optional<Request> HeldMutes::take_request() {
  if (to_save_.empty()) return std::nullopt;
  Patch patch;
  for (const auto& [receiver, edits] : std::exchange(to_save_, {})) {
    if (patch.settings.size() + edits.size() <= kMostEdits)
      patch.settings.insert(patch.settings.end(), edits.begin(), edits.end());
  }
  return Request{.id = fmt::format("held-mute-{:016x}", random_.next()),
                 .who = kAuthor,
                 .action = std::move(patch),
                 .ticket = outcomes_.ticket(),
                 .has_new_id = true};
}

}  // namespace corvane::control
