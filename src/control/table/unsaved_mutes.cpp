#include "control/table/unsaved_mutes.hpp"

#include <algorithm>

#include "base/pattern.hpp"
#include "control/table/edit.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

/// A leader goes on sending mutes to a device that it no longer hears, and names the last status that it has.
constexpr std::uint64_t kOldestStatus = 1000;
/// A request usually follows its mute sooner, and then the mute costs no write of its own.
constexpr Duration kKeepAfter = 50ms;
/// Of a mute from the disk.
constexpr LocalTime kBeforePowerUp{-LocalTime::never().ns};
/// In one status. The others follow as those are saved.
constexpr std::size_t kMostReported = 16;

void mark(std::vector<bool>& outputs, std::size_t first, std::size_t count) {
  const std::size_t end = std::min<std::size_t>(first + count, kAllOutputs.end());
  outputs.resize(std::max(outputs.size(), end));
  for (std::size_t index = first; index < end; ++index) outputs[index] = true;
}

void add(std::vector<bool>& outputs, const std::vector<bool>& more) {
  outputs.resize(std::max(outputs.size(), more.size()));
  for (std::size_t index = 0; index < more.size(); ++index) {
    if (more[index]) outputs[index] = true;
  }
}

void take_away(std::vector<bool>& outputs, const std::vector<bool>& gone) {
  for (std::size_t index = 0; index < std::min(outputs.size(), gone.size()); ++index) {
    if (gone[index]) outputs[index] = false;
  }
}

bool has(const std::vector<bool>& outputs, std::size_t index) { return index < outputs.size() && outputs[index]; }
bool has_any(const std::vector<bool>& outputs) { return std::ranges::find(outputs, true) != outputs.end(); }

std::vector<bool> outputs_in(const google::protobuf::RepeatedPtrField<proto::OutputRange>& ranges) {
  std::vector<bool> outputs;
  for (const proto::OutputRange& range : ranges) mark(outputs, range.first(), range.count());
  return outputs;
}

/// Those that `op` leaves muted, or else those that it leaves unmuted.
std::vector<bool> outputs_left(const proto::Op& op, bool muted) {
  std::vector<bool> outputs;
  for (const proto::Edit& edit : op.patch().edits()) {
    if (!sets(edit, Setting::mute)) continue;
    std::vector<bool> own;
    mark(own, edit.route().output(), edit.route().count());
    (edit.value() != 0) == muted ? add(outputs, own) : take_away(outputs, own);
  }
  return outputs;
}

bool has_receipt(const Table& table, RequestKey request, std::uint64_t digest) {
  const proto::Receipt* receipt = table.receipt(request, digest);
  return receipt != nullptr && is_for(*receipt, digest);
}

}  // namespace

// ---- Messages

void UnsavedMutes::hear(proto::EarlyMutes early, const Status& status) {
  if (early.device() == status.device && early.status() > granted_after_ &&
      status.sequence - early.status() <= kOldestStatus)
    inbox_.push_back(std::move(early));
}

void UnsavedMutes::note_invitation() {
  before_invitation_ = inbox_.size();
  hold_all();
}

void UnsavedMutes::note_grant(const Status& status) {
  granted_after_ = status.sequence;
  note_invitation();
}

void UnsavedMutes::hold_all() {
  for (auto& [key, mute] : mutes_) has_changed_ |= !std::exchange(mute.is_held, true);
}

void UnsavedMutes::begin_turn(const Table& table, LocalTime now, std::optional<ShowTime> time) {
  for (const proto::EarlyMutes& early : std::exchange(inbox_, {})) {
    dates_.hear(early, table, now, time);
    take(early, table, now);
    if (before_invitation_ > 0 && --before_invitation_ == 0) hold_all();
    has_changed_ = true;
  }
}

UnsavedMutes::Mute UnsavedMutes::first_copy(const proto::EarlyMutes::Mute& sent, LocalTime now) const {
  return {outputs_in(sent.outputs()), std::min(now, dates_.latest(sent.request())), now + kKeepAfter};
}

void UnsavedMutes::take(const proto::EarlyMutes& early, const Table& table, LocalTime now) {
  // An unmute that has been heard before may be older than the leader thinks, unless its age is known.
  const bool are_in_order = std::ranges::all_of(early.unmuted_by(), [&](RequestKey request) {
    const auto is_exact = [&](const auto& age) { return age.request() == request && age.is_exact(); };
    return given_without_leader(request) == LocalTime::never() || std::ranges::any_of(early.ages(), is_exact);
  });
  for (const proto::EarlyMutes::Mute& sent : early.mutes()) {
    if (!sent.leaderless_names().empty()) {
      take_by_name(sent, table, now);
      continue;
    }
    const Mute copy = first_copy(sent, now);
    Mute& known = mutes_.try_emplace({sent.request(), sent.digest()}, copy).first->second;
    if (known.is_held && !are_in_order) continue;
    // What has run meanwhile came before a mute that is still in the mailbox.
    known = {known.is_held ? copy.outputs : known.outputs, known.given, known.keep_at};
    // A later unmute only ever takes outputs away, so the messages may come in any order.
    for (std::size_t index = 0; index < known.outputs.size(); ++index) {
      if (!has(copy.outputs, index)) known.outputs[index] = false;
    }
    known.outputs = dates_.left_of_mute(sent.request(), known.outputs);
  }
  for (auto& [key, mute] : mutes_) {
    if (!mute.is_held) continue;
    if (are_in_order && has_any(mute.outputs)) take_away(mute.outputs, unmuted_since(mute.given, early));
    if (std::ranges::count(early.ended(), key.first) > 0) mute.outputs.clear();
  }
}

std::vector<bool> UnsavedMutes::unmuted_since(LocalTime time, const proto::EarlyMutes& early) const {
  std::vector<bool> earlier;
  std::vector<bool> later;
  for (const proto::EarlyMutes::Age& age : early.ages())
    add(dates_.latest(age.request()) + kDoubtOfDates < time ? earlier : later, outputs_in(age.unmuted()));
  std::vector<bool> unmuted = outputs_in(early.unmuted());
  take_away(earlier, later);
  take_away(unmuted, earlier);
  return unmuted;
}

void UnsavedMutes::take_by_name(const proto::EarlyMutes::Mute& sent, const Table& table, LocalTime now) {
  const std::string& name = table.show().name();
  const auto is_own = [&](const std::string& pattern) { return name.empty() || matches(pattern, name); };
  const Key key{sent.request(), sent.digest()};
  if (!std::ranges::all_of(sent.leaderless_names(), is_own) || mutes_.contains(key) ||
      has_receipt(table, key.first, key.second))
    return;
  Mute mute = first_copy(sent, now);
  mute.is_held = true;
  std::vector<bool> displays;
  mark(displays, table.show().first_display(), table.show().displays());
  take_away(mute.outputs, displays);
  std::vector<bool> unmuted = outputs_in(sent.leaderless_unmuted());
  if (!name.empty()) {
    mute.outputs.resize(table.outputs().size());
    unmuted.resize(table.outputs().size());
  }
  mute.outputs = dates_.left_of_mute(key.first, mute.outputs);
  dates_.note_unmute(key.first, unmuted);
  for (auto& [other_key, other] : mutes_) {
    if (other.given <= mute.given + kDoubtOfDates) take_away(other.outputs, unmuted);
    add(other.muted_since, mute.outputs);
  }
  mutes_.emplace(key, std::move(mute));
}

// ---- Operations

LocalTime UnsavedMutes::given_without_leader(RequestKey request) const {
  const auto found = mutes_.lower_bound({request, 0});
  const bool is_known = found != mutes_.end() && found->first.first == request && found->second.is_held;
  return is_known ? found->second.given : LocalTime::never();
}

bool UnsavedMutes::is_before(const Mute& mute, const proto::Op& op, LocalTime accepted) const {
  return mute.given <= accepted && mute.given < given_without_leader(op.request()) &&
         mute.given <= dates_.latest(op.request()) + kDoubtOfDates;
}

bool UnsavedMutes::is_overtaken_unmute(const proto::Op& op, std::vector<bool> outputs, LocalTime accepted) const {
  if (dates_.has_later_mute(op.request(), outputs)) return true;
  // It has acted with no leader, and a later mute may have been saved before it.
  if (const auto own = mutes_.find({op.request(), op.digest()});
      own != mutes_.end() && !dates_.is_exact(op.request())) {
    std::vector<bool> rest = outputs;
    take_away(rest, own->second.muted_since);
    if (rest != outputs) return true;
  }
  for (const auto& [key, mute] : mutes_) {
    if (mute.is_held && !is_before(mute, op, accepted)) take_away(outputs, mute.outputs);
  }
  return !has_any(outputs);
}

std::string_view UnsavedMutes::supersede(const proto::Op& op, LocalTime accepted) {
  if (!is_of_mutes(op)) return {};
  const std::vector<bool> muted = outputs_left(op, true);
  const std::vector<bool> unmuted = outputs_left(op, false);
  if (!has_any(muted))
    return has_any(unmuted) && is_overtaken_unmute(op, unmuted, accepted) ? "a later mute overtook it" : "";
  std::vector<bool> rest = dates_.left_of_mute(op.request(), muted);
  if (has_any(unmuted) || rest == muted) return {};
  // Under another key, since the request's receipt ends its own mute.
  if (has_any(rest))
    mutes_.try_emplace({~op.request(), op.digest()},
                       Mute{std::move(rest), dates_.latest(op.request()), LocalTime::never(), true});
  has_changed_ = true;
  return "a later unmute overtook it";
}

void UnsavedMutes::note_done(const proto::Op& op, LocalTime accepted) {
  if (mutes_.empty() && dates_.latest(op.request()) == LocalTime::never()) return;
  const std::vector<bool> muted = op.has_at() ? std::vector<bool>{} : outputs_left(op, true);
  dates_.note_mute(op.request(), muted);
  dates_.note_unmute(op.request(), outputs_left(op, false));
  for (auto& [key, mute] : mutes_) {
    // The table has taken its place, as when a desk sends one mute to every controller.
    if (mute.is_held && has_any(mute.outputs) && is_before(mute, op, accepted + kDoubtOfDates)) {
      std::vector<bool> taken = mute.outputs;
      take_away(mute.outputs, muted);
      take_away(taken, mute.outputs);
      dates_.note_mute(key.first, taken);
      if (!has_any(mute.outputs)) add(mute.unmuted, muted);
    }
    if (!is_before(mute, op, accepted)) continue;
    for (const proto::Edit& edit : op.patch().edits()) {
      if (sets(edit, Setting::restore_begins)) mute.unmuted_by = edit.value();
      if (sets(edit, Setting::mute) && edit.value() == 0)
        mark(mute.unmuted, edit.route().output(), edit.route().count());
    }
  }
  for (const proto::Edit& edit : op.patch().edits()) {
    if (!sets(edit, Setting::restore_ends)) continue;
    for (auto& [key, mute] : mutes_) {
      if (edit.value() == mute.unmuted_by) mark(mute.unmuted, edit.route().output(), edit.route().count());
    }
  }
  has_changed_ = true;
}

LocalTime UnsavedMutes::run(const Table& table, LocalTime now) {
  LocalTime next = LocalTime::never();
  for (auto each = mutes_.begin(); each != mutes_.end();) {
    Mute& mute = each->second;
    if (!mute.unmuted.empty()) mute.lapses = std::min(mute.lapses, now + kLapse);
    const bool lapses = now >= mute.lapses;
    if (lapses) {
      take_away(mute.outputs, std::exchange(mute.unmuted, {}));
      mute.lapses = LocalTime::never();
    }
    const bool is_to_be_kept = now >= mute.keep_at;
    if (is_to_be_kept) mute.keep_at = LocalTime::never();
    // An unmute is remembered beyond its receipt, as the leader may still be naming it.
    const bool is_empty = !has_any(mute.outputs);
    const bool has_run = has_receipt(table, each->first.first, each->first.second);
    const bool is_over = (has_run && !(is_empty && mute.is_held)) || (lapses && is_empty);
    if (!is_over) next = std::min({next, mute.lapses, mute.keep_at});
    has_changed_ |= is_over || lapses || is_to_be_kept;
    each = is_over ? mutes_.erase(each) : std::next(each);
  }
  return next;
}

// ---- Questions

bool UnsavedMutes::mutes(std::size_t output) const {
  return std::ranges::any_of(mutes_, [&](const auto& it) { return has(it.second.outputs, output); });
}

bool UnsavedMutes::holds(std::size_t output) const {
  return std::ranges::any_of(mutes_,
                             [&](const auto& it) { return it.second.is_held && has(it.second.outputs, output); });
}

bool UnsavedMutes::holds_for_good(std::size_t output) const {
  return std::ranges::any_of(mutes_, [&](const auto& it) {
    return it.second.is_held && has(it.second.outputs, output) && !has(it.second.unmuted, output);
  });
}

bool UnsavedMutes::is_lapsing(std::size_t output) const {
  return std::ranges::any_of(mutes_, [&](const auto& it) { return has(it.second.unmuted, output); });
}

std::vector<bool> UnsavedMutes::Mute::lasting(const Outputs& saved) const {
  std::vector<bool> rest(std::min(outputs.size(), saved.size()));
  for (std::size_t index = 0; index < rest.size(); ++index)
    rest[index] = outputs[index] && !has(unmuted, index) && setting_of(saved[index], Setting::mute) == 0;
  return rest;
}

std::vector<HeldMute> UnsavedMutes::held_requests(const Outputs& saved) const {
  std::vector<HeldMute> held;
  for (const auto& [key, mute] : mutes_) {
    if (!mute.is_held || held.size() == kMostReported) continue;
    HeldMute listed{key.first, key.second};
    for (const proto::OutputRange& range : ranges_of(mute.lasting(saved)))
      listed.outputs.push_back(
          {static_cast<media::OutputId>(range.first()), static_cast<std::uint16_t>(range.count())});
    if (!listed.outputs.empty()) held.push_back(std::move(listed));
  }
  return held;
}

// ---- The disk

proto::EarlyMutes UnsavedMutes::to_keep(const Outputs& saved) const {
  proto::EarlyMutes kept;
  for (const auto& [key, mute] : mutes_) {
    const std::vector<bool> outputs = mute.keep_at == LocalTime::never() ? mute.lasting(saved) : std::vector<bool>{};
    if (!has_any(outputs)) continue;
    proto::EarlyMutes::Mute& record = *kept.add_mutes();
    record.set_request(key.first);
    record.set_digest(key.second);
    *record.mutable_outputs() = ranges_of(outputs);
  }
  return kept;
}

void UnsavedMutes::load(const proto::EarlyMutes& kept) {
  for (const proto::EarlyMutes::Mute& record : kept.mutes())
    mutes_.try_emplace({record.request(), record.digest()},
                       Mute{outputs_in(record.outputs()), kBeforePowerUp, LocalTime::never(), true});
  has_changed_ = true;
}

void UnsavedMutes::forget_loaded() {
  has_changed_ |= std::erase_if(mutes_, [](const auto& it) { return it.second.given == kBeforePowerUp; }) > 0;
}

}  // namespace corvane::control
