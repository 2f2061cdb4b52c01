#include "control/table/table_saver.hpp"

#include <algorithm>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

constexpr char kSetAsideKey[] = "set-aside";
constexpr char kMutesKey[] = "mutes";
constexpr Duration kSaveRetry = 500ms;

}  // namespace

void TableSaver::on_opened(const Contents& contents) {
  health_.load(contents);
  const auto mutes = contents.find(kMutesKey);
  mutes_ = mutes == contents.end() ? std::nullopt : std::optional(mutes->second);
  disk_ = Disk::open;
  health_.status().disk_trouble.clear();
  health_.hurry();
}

void TableSaver::keep_mutes(proto::EarlyMutes mutes) {
  mutes.set_device(node_);
  std::optional<Blob> record = mutes.mutes().empty() ? std::nullopt : std::optional(to_stored(mutes));
  has_other_mutes_ |= record != mutes_;
  mutes_ = std::move(record);
}

proto::EarlyMutes TableSaver::kept_mutes() const {
  const auto kept = mutes_ ? from_stored<proto::EarlyMutes>(*mutes_) : std::nullopt;
  return kept && kept->device() == node_ ? *kept : proto::EarlyMutes{};
}

void TableSaver::on_committed() {
  is_saving_mutes_ = false;
  is_saving_ = false;
  save_after_.reset();
  table_.end_save();
  health_.end_save(true);
  attachment_.publish();
  changes_.end_save();
  if (!std::exchange(health_.status().disk_trouble, {}).empty()) health_.hurry();
}

void TableSaver::on_failed(std::string why) {
  if (disk_ == Disk::opening) {
    disk_ = Disk::broken;
    changes_.tell({TableCause::loaded});
  }
  save_failed_ = std::exchange(is_saving_, false);
  has_other_mutes_ |= std::exchange(is_saving_mutes_, false);
  health_.end_save(false);
  health_.status().disk_trouble = std::move(why);
  health_.hurry();
}

LocalTime TableSaver::run(LocalTime now) {
  if (std::exchange(save_failed_, false)) save_after_ = now + kSaveRetry;
  // With no working disk it still takes and plays changes, and the store keeps them, but none gets an outcome.
  if ((disk_ == Disk::broken || save_after_) && attachment_.has_news()) {
    changes_.mark_unsaved_receipts();
    attachment_.snapshot();
    attachment_.publish();
  }
  if (changes_.are_held(now) && now < health_.save_due()) return std::min(changes_.held_until(), health_.save_due());
  if (disk_ != Disk::open || is_saving_) return LocalTime::never();
  if (table_.is_saved() && !has_other_mutes_ && now < health_.save_due()) return health_.save_due();
  if (now < save_after_) return *save_after_;
  Transaction transaction;
  table_.begin_save(transaction, kTablePrefix);
  if (const auto loser = attachment_.take_set_aside()) transaction[kSetAsideKey] = to_stored(*loser);
  is_saving_mutes_ = std::exchange(has_other_mutes_, false);
  if (is_saving_mutes_) transaction[kMutesKey] = mutes_;
  health_.begin_save(transaction, now);
  attachment_.snapshot();
  changes_.begin_save();
  is_saving_ = true;
  outlet_.commit(std::move(transaction));
  return LocalTime::never();
}

}  // namespace corvane::control
