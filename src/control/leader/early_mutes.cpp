#include "control/leader/early_mutes.hpp"

#include "control/table/edit.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// Longer than that of the other messages, so that none of those leaves while a mute waits.
constexpr Duration kLongestBurst = 2ms;
constexpr Duration kBetweenBursts = 500us;

/// These fit one datagram. A receiver that is in reach has had the older ones.
constexpr int kMostMutes = 32;

/// The newest first. Each leaves out the outputs that a later entry unmutes.
proto::EarlyMutes mutes_for(const Mirror& mirror) {
  proto::EarlyMutes early;
  std::vector<bool> unmuted(mirror.device().outputs);
  // What an earlier leader accepted may have come before a mute that the receiver holds.
  std::vector<bool> unmuted_in_this_term(unmuted.size());
  const Mailbox::Entries& entries = mirror.mailbox().entries();
  for (auto each = entries.rbegin(); each != entries.rend() && early.mutes_size() < kMostMutes; ++each) {
    const proto::Op& op = each->second.op;
    // What an old store has queued may have run long ago.
    if (!is_of_mutes(op) || (each->second.inherited && !mirror.is_live())) continue;
    // An output that a later version removes still plays, until the receiver has taken that.
    for (const proto::Edit& edit : op.patch().edits())
      unmuted.resize(std::max<std::size_t>(unmuted.size(), edit.route().output() + edit.route().count()));
    unmuted_in_this_term.resize(unmuted.size());
    std::vector<bool> muted(unmuted.size());
    bool mutes_any = false;
    for (auto edit = op.patch().edits().rbegin(); edit != op.patch().edits().rend(); ++edit) {
      const proto::Route& span = edit->route();
      mutes_any |= edit->value() != 0;
      for (std::size_t index = span.output(); index < std::min<std::size_t>(span.output() + span.count(), muted.size());
           ++index) {
        if (!unmuted[index]) (edit->value() != 0 ? muted : unmuted)[index] = true;
        if (edit->value() == 0 && !each->second.inherited) unmuted_in_this_term[index] = true;
      }
    }
    if (!mutes_any && early.unmuted_by_size() < kMostMutes) early.add_unmuted_by(op.request());
    if (!mutes_any) continue;
    proto::EarlyMutes::Mute& mute = *early.add_mutes();
    mute.set_request(op.request());
    mute.set_digest(op.digest());
    *mute.mutable_outputs() = ranges_of(muted);
  }
  *early.mutable_unmuted() = ranges_of(unmuted_in_this_term);
  return early;
}

}  // namespace

void EarlyMuteSender::review(Uid receiver) {
  repeats_[receiver].restart();
  due_ = Backoff::kAtOnce;
}

LocalTime EarlyMuteSender::run(const Mirrors& mirrors, const Plant& plant, KeyServer& sender, LocalTime& line_free,
                               LocalTime now) {
  if (now < due_) return due_;
  due_ = LocalTime::never();
  line_free = std::max(line_free, now);
  for (auto each = repeats_.begin(); each != repeats_.end();) {
    auto& [receiver, repeat] = *each;
    if (repeat.due() <= now) {
      if (line_free >= now + kLongestBurst) return due_ = now + kBetweenBursts;
      const Mirror& mirror = mirrors.at(receiver);
      const std::optional<Status>& status = mirror.link().status();
      proto::EarlyMutes early = status ? mutes_for(mirror) : proto::EarlyMutes{};
      if (early.mutes().empty() && early.unmuted().empty()) {
        each = repeats_.erase(each);
        continue;
      }
      early.set_device(status->device);
      early.set_status(status->sequence);
      line_free += plant.byte_time_to(mirror.device()) * static_cast<std::int64_t>(sender.send(receiver, early));
      repeat.note_sent(now);
    }
    due_ = std::min(due_, repeat.due());
    ++each;
  }
  return due_;
}

}  // namespace corvane::control
