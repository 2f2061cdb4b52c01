#include "nodes/file_place_check.hpp"

#include "control/show/file_places.hpp"

namespace corvane::nodes {
namespace {

namespace proto = control::proto;

constexpr Duration kWhileStarting = 100ms;
constexpr Duration kAfterwards = 1s;
/// A sender that has not been heard for this long may be off.
constexpr Duration kLapse = 3500ms;

bool differ(const proto::FilePlace& one, const proto::FilePlace& other) {
  return one.command() == other.command() && one.jumps() != other.jumps();
}

/// A keeper's record has no age, so only the count of jumps ranks it.
bool is_behind(const proto::FileReport& sender, const proto::FilePlace& saved) {
  proto::FileReport record;
  *record.mutable_place() = saved;
  record.set_saved_jump_count(saved.jump_count());
  return differ(sender.place(), saved) && !sender.is_witness() && control::has_missed_a_jump(sender.place(), record);
}

}  // namespace

std::optional<proto::FileReport> FilePlaceCheck::run(const media::FileReport& own, Uid device, LocalTime now) {
  control::fill_in(own_ ? *own_ : own_.emplace(), own);
  own_at_ = now;
  if (keepers_ && !is_behind(*own_, *keepers_)) keepers_.reset();
  if (senders_ && !differ(own_->place(), *senders_)) senders_.reset();
  if (tell_at_ != LocalTime::never() && now < tell_at_) return std::nullopt;
  tell_at_ = now + (own_->now() == 0 ? kWhileStarting : kAfterwards) + notice_delay(device);
  return own_;
}

void FilePlaceCheck::hear_sender(const proto::FileReport& other, Uid device, LocalTime now) {
  if (!own_ || tell_at_ == LocalTime::never() || control::may_be_of_two_times(*own_, other, own_at_ - now)) return;
  if (!differ(own_->place(), other.place())) {
    // One sender speaks for all that know no better.
    if (own_->now() != 0 && own_->place().command() == other.place().command() && !control::knows_better(*own_, other))
      tell_at_ = std::max(tell_at_, now + kAfterwards + notice_delay(device));
  } else if (control::knows_better(other, *own_)) {
    senders_ = other.place();
    senders_until_ = now + kLapse;
  } else if (control::knows_better(*own_, other)) {
    tell_at_ = std::min(tell_at_, now + notice_delay(device));
  }
}

void FilePlaceCheck::hear_keeper(const proto::FilePlace& saved) {
  if (own_ && is_behind(*own_, saved)) keepers_ = saved;
}

std::optional<proto::FilePlace> FilePlaceCheck::keep(const proto::FileReport& other, LatestStateKeeper& keeper,
                                                     LocalTime now) {
  if (!other.is_saved()) return std::nullopt;
  const bool has_rival = kept_from_ && now - kept_at_ < kLapse && differ(kept_from_->place(), other.place());
  if (is_behind(other, keeper.file_place()) && !(has_rival && control::knows_better(other, *kept_from_))) {
    if (now < answer_after_) return std::nullopt;
    answer_after_ = now + kWhileStarting;
    return keeper.file_place();
  }
  if (has_rival && !control::knows_better(other, *kept_from_) &&
      (control::knows_better(*kept_from_, other) || other.place().jump_count() <= kept_from_->place().jump_count()))
    return std::nullopt;
  kept_from_ = other;
  kept_at_ = now;
  keeper.keep(other.place());
  return std::nullopt;
}

}  // namespace corvane::nodes
