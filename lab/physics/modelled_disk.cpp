#include "physics/modelled_disk.hpp"

#include <utility>

#include "base/assert.hpp"
#include "platform/disk_log.hpp"

namespace corvane::physics {
namespace {

constexpr Duration kLeasePoll = 200ms;

}  // namespace

ModelledDisk::ModelledDisk(Medium& medium, show::DiskState state, Random random, std::function<TrueTime()> true_now)
    : medium_(medium), random_(random), true_now_(std::move(true_now)) {
  if (!medium.shared) medium.log.resize(show::surviving_bytes(state, platform::replay_log(medium.log).ends, random_));
}

/// The write under way is lost, torn or whole, in equal shares.
ModelledDisk::~ModelledDisk() {
  if (!writing_ || writing_->empty() || medium_.full || term_ != medium_.term) return;
  const std::uint64_t fate = random_.below(3);
  if (fate == 0 || (fate == 1 && medium_.shared)) return;
  if (fate == 1) {
    std::fill(writing_->begin() + static_cast<std::ptrdiff_t>(random_.below(writing_->size())), writing_->end(), 0);
    writing_->resize(1 + random_.below(writing_->size()));
  }
  medium_.log.insert(medium_.log.end(), writing_->begin(), writing_->end());
}

/// Flash: a few milliseconds to sync, and one time in two hundred it is busy with something else.
Duration ModelledDisk::latency() {
  return from_seconds(random_.chance(0.005) ? random_.uniform(0.010, 0.025) : random_.uniform(0.001, 0.005));
}

void ModelledDisk::commit(Transaction transaction, LocalTime now) {
  CORVANE_ASSERT(term_ && !writing_);
  writing_ = transaction.empty() ? Blob{} : platform::log_record(transaction);
  due_ = now + latency();
}

std::optional<platform::DiskEvent> ModelledDisk::poll(LocalTime now) {
  if (!due_) due_ = now + latency();
  if (now < *due_) return std::nullopt;
  due_ = medium_.shared ? now + kLeasePoll : LocalTime::never();
  const std::lock_guard lock(medium_.mutex);
  return term_ ? serve() : open();
}

std::optional<platform::DiskEvent> ModelledDisk::open() {
  if (medium_.shared && true_now_() < std::max(medium_.lease_ends, abstains_until_)) {
    medium_.standby_asked = true_now_();
    return std::nullopt;
  }
  term_ = ++medium_.term;
  medium_.lease_ends = true_now_() + kLease;
  return platform::DiskOpened{platform::replay_log(medium_.log).contents, {}, medium_.shared ? 1U : 0U};
}

std::optional<platform::DiskEvent> ModelledDisk::serve() {
  const std::optional<Blob> record = std::exchange(writing_, std::nullopt);
  const bool makes_way =
      deaf_ && medium_.shared && term_ == medium_.term && true_now_() < medium_.standby_asked + 2 * kLeasePoll;
  if (makes_way) {
    medium_.lease_ends = true_now_();
    abstains_until_ = true_now_() + kLease;
  }
  if (makes_way || term_ != medium_.term) {
    term_.reset();
    return platform::DiskFenced{};
  }
  medium_.lease_ends = true_now_() + kLease;
  if (!record) return std::nullopt;
  if (medium_.full && !record->empty()) return platform::DiskFailed{"the disk is full"};

  medium_.log.insert(medium_.log.end(), record->begin(), record->end());
  if (platform::wants_compacting(medium_.log.size(), medium_.compacted_size)) {
    medium_.log = platform::compacted(medium_.log);
    medium_.compacted_size = medium_.log.size();
  }
  return platform::DiskCommitted{};
}

}  // namespace corvane::physics
