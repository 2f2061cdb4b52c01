#include "control/leader/early_mutes.hpp"

#include <algorithm>

#include "control/table/edit.hpp"
#include "control/table/mute_dates.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// Longer than that of the other messages, so that none of those leaves while a mute waits.
constexpr Duration kLongestBurst = 2ms;
constexpr Duration kBetweenBursts = 500us;

/// These fit one datagram, with their ages.
constexpr int kMostMutes = 16;
/// A receiver that is in reach has had the older ones, so those go only if they add an output.
constexpr int kMostRepeated = 32;

/// The entries that mute and unmute, the last to be given first. That is the mailbox's order, unless one was delayed.
std::vector<const Mailbox::Entry*> newest_first(const Mirror& mirror) {
  std::vector<std::pair<LocalTime, const Mailbox::Entry*>> dated;
  LocalTime last{Backoff::kAtOnce};
  for (const auto& [number, entry] : mirror.mailbox().entries()) {
    // What an old store has queued may have run long ago.
    if (!is_of_mutes(entry.op) || (entry.inherited && !mirror.is_live())) continue;
    const bool was_delayed = entry.given && entry.given->at + kDoubtOfDates < last;
    if (entry.given) last = std::max(last, entry.given->at);
    dated.emplace_back(was_delayed ? entry.given->at : last, &entry);
  }
  std::ranges::reverse(dated);
  // An unmute of unknown age may be older than any that came after it.
  LocalTime oldest = LocalTime::never();
  for (auto& [given, entry] : dated) {
    const bool only_mutes = std::ranges::all_of(entry->op.patch().edits(), &proto::Edit::value);
    oldest = std::min(oldest, given);
    if (!only_mutes && !(entry->given && entry->given->is_exact)) given = oldest;
  }
  std::ranges::stable_sort(dated, std::greater(), [](const auto& it) { return it.first; });
  std::vector<const Mailbox::Entry*> entries;
  entries.reserve(dated.size());
  for (const auto& [given, entry] : dated) entries.push_back(entry);
  return entries;
}

/// What the entries that have been read so far do to one output.
struct Fate {
  bool is_muted = false;
  bool is_unmuted = false;
  bool is_unmuted_in_this_term = false;  ///< what an earlier leader accepted may be older than a mute that is held
};

/// The outputs that `entry` mutes, less those that later entries unmute. `adds` is set if no later one mutes some.
std::vector<bool> read_entry(const Mailbox::Entry& entry, std::vector<Fate>& fates, bool& adds) {
  const auto& edits = entry.op.patch().edits();
  // An output that a later version removes still plays, until the receiver has taken that.
  for (const proto::Edit& edit : edits)
    fates.resize(std::max<std::size_t>(fates.size(), edit.route().output() + edit.route().count()));
  std::vector<bool> muted(fates.size());
  for (auto edit = edits.rbegin(); edit != edits.rend(); ++edit) {
    for (std::size_t index = edit->route().output(); index < edit->route().output() + edit->route().count(); ++index) {
      Fate& fate = fates[index];
      if (edit->value() == 0) {
        fate.is_unmuted = true;
        fate.is_unmuted_in_this_term |= !entry.inherited;
      } else if (!fate.is_unmuted) {
        muted[index] = true;
        adds |= !std::exchange(fate.is_muted, true);
      }
    }
  }
  return muted;
}

/// The newest first. Only the last tells of the unmutes, which are later than any mute that has not been listed.
std::vector<proto::EarlyMutes> mutes_for(const Mirror& mirror, LocalTime now) {
  std::vector<proto::EarlyMutes> messages;
  proto::EarlyMutes unmutes;
  std::vector<Fate> fates(mirror.device().outputs);
  int listed = 0;
  for (const Mailbox::Entry* entry : newest_first(mirror)) {
    const proto::Op& op = entry->op;
    bool adds = false;
    const std::vector<bool> muted = read_entry(*entry, fates, adds);
    if (std::ranges::none_of(op.patch().edits(), &proto::Edit::value)) {
      if (unmutes.unmuted_by_size() == kMostRepeated) continue;
      unmutes.add_unmuted_by(op.request());
      if (!entry->given) continue;
      entry->given->add_to(unmutes, op.request(), now);
      std::vector<bool> own(fates.size());
      for (const proto::Edit& edit : op.patch().edits())
        std::fill_n(own.begin() + edit.route().output(), edit.route().count(), true);
      *unmutes.mutable_ages()->rbegin()->mutable_unmuted() = ranges_of(own);
    } else if (listed < kMostRepeated || adds) {
      if (listed++ % kMostMutes == 0) messages.emplace_back();
      proto::EarlyMutes::Mute& mute = *messages.back().add_mutes();
      mute.set_request(op.request());
      mute.set_digest(op.digest());
      *mute.mutable_outputs() = ranges_of(muted);
      if (entry->given) entry->given->add_to(messages.back(), op.request(), now);
    }
  }
  std::vector<bool> unmuted(fates.size());
  for (std::size_t index = 0; index < fates.size(); ++index) unmuted[index] = fates[index].is_unmuted_in_this_term;
  if (messages.empty() && std::ranges::count(unmuted, true) > 0) messages.emplace_back();
  for (proto::EarlyMutes& message : messages) message.MergeFrom(unmutes);
  if (!messages.empty()) *messages.back().mutable_unmuted() = ranges_of(unmuted);
  return messages;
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
      auto messages = status ? mutes_for(mirror, now) : std::vector<proto::EarlyMutes>{};
      if (messages.empty()) {
        each = repeats_.erase(each);
        continue;
      }
      for (proto::EarlyMutes& early : messages) {
        early.set_device(status->device);
        early.set_status(status->sequence);
        if (status->time) early.set_sent((*status->time + mirror.link().status_age(now)).ns);
        line_free += plant.byte_time_to(mirror.device()) * static_cast<std::int64_t>(sender.send(receiver, early));
      }
      repeat.note_sent(now);
    }
    due_ = std::min(due_, repeat.due());
    ++each;
  }
  return due_;
}

}  // namespace corvane::control
