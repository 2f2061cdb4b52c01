#include "control/leader/late_unmutes.hpp"

#include <algorithm>

#include "control/table/mute_dates.hpp"
#include "control/table/settings.hpp"

namespace corvane::control {
namespace {

constexpr std::size_t kMostRemembered = 4096;
/// A receipt that is further ahead of show time was written before that went back.
constexpr Duration kClockDoubt = 1s;

bool mutes(const proto::Edit& edit) { return sets(edit, Setting::mute) && edit.value() != 0; }

bool has_any(const std::vector<bool>& outputs, std::size_t first, std::size_t count) {
  for (std::size_t index = first; index < std::min(first + count, outputs.size()); ++index) {
    if (outputs[index]) return true;
  }
  return false;
}

/// The muted outputs that `op` would unmute. None if it also mutes or patches, which must not be lost.
std::vector<bool> lifted_by(const proto::Op& op, const Mirror& mirror) {
  const auto& edits = op.patch().edits();
  const auto must_run = [](const proto::Edit& it) { return it.verb() != proto::Edit::SET || mutes(it); };
  const auto unmutes = [](const proto::Edit& it) { return sets(it, Setting::mute); };
  if (op.has_at() || op.patch().restores() || std::ranges::any_of(edits, must_run) ||
      std::ranges::none_of(edits, unmutes))
    return {};
  const Outputs outputs = mirror.outlook_of_routes().outputs();
  std::vector<bool> lifted(outputs.size());
  for (const proto::Edit& edit : edits) {
    const std::size_t end = std::min(std::size_t{edit.route().output()} + edit.route().count(), outputs.size());
    for (std::size_t index = edit.route().output(); unmutes(edit) && index < end; ++index)
      lifted[index] = setting_of(outputs[index], Setting::mute) != 0;
  }
  return lifted;
}

bool has_set_a_mute(const proto::Receipt& receipt, const std::vector<bool>& outputs) {
  return receipt.result() != proto::Receipt::REFUSED &&
         std::ranges::any_of(receipt.adjusted(), [&](const proto::OutputRange& range) {
           return has_set(receipt, Setting::mute, range) && has_any(outputs, range.first(), range.count());
         });
}

/// Whether `op` would lift a mute that `is_chosen`, by its request and the time at which it was taken.
bool lifts_any(const proto::Op& op, const Mirror& mirror, const auto& is_chosen) {
  const std::vector<bool> lifted = lifted_by(op, mirror);
  if (!has_any(lifted, 0, lifted.size())) return false;
  for (const auto& [number, entry] : mirror.mailbox().entries()) {
    const auto is_lifted = [&](const proto::Edit& it) {
      return mutes(it) && has_any(lifted, it.route().output(), it.route().count());
    };
    if (std::ranges::any_of(entry.op.patch().edits(), is_lifted) &&
        is_chosen(entry.op.request(), media::time_of({entry.op.accepted()})))
      return true;
  }
  for (const proto::Row* row : mirror.table().rows(Table::Kind::kReceipt)) {
    const proto::Receipt& receipt = row->receipt();
    const ShowTime taken = ShowTime{} + 1us * static_cast<std::int64_t>(receipt.version());
    if (has_set_a_mute(receipt, lifted) && is_chosen(receipt.request(), taken)) return true;
  }
  return false;
}

}  // namespace

void LateUnmutes::note(const proto::Op& op, LocalTime given) {
  const auto sets_mute = [](const proto::Edit& it) { return sets(it, Setting::mute); };
  if (std::ranges::none_of(op.patch().edits(), sets_mute) || !given_.try_emplace(op.request(), given).second) return;
  in_order_.push_back(op.request());
  if (in_order_.size() <= kMostRemembered) return;
  given_.erase(in_order_.front());
  in_order_.pop_front();
}

bool LateUnmutes::is_overtaken(const proto::Op& op, LocalTime given, const Mirror& mirror, std::optional<ShowTime> time,
                               LocalTime now) const {
  const LocalTime doubt_ends = given + kDoubtOfDates;
  if (doubt_ends >= now) return false;
  // An earlier leader's mute counts from when that took it, or its receiver did. So doubt favours silence.
  const auto is_later = [&](RequestKey request, ShowTime taken) {
    if (const auto known = given_.find(request); known != given_.end()) return known->second > doubt_ends;
    return time && taken < *time + kClockDoubt && now - (*time - taken) > doubt_ends;
  };
  return lifts_any(op, mirror, is_later);
}

bool LateUnmutes::needs_time(const proto::Op& op, const Mirror& mirror) const {
  return lifts_any(op, mirror, [&](RequestKey request, ShowTime) { return !given_.contains(request); });
}

}  // namespace corvane::control
