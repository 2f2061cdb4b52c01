#include "store/store.hpp"

#include <algorithm>

namespace corvane::store {
namespace {

bool is_fence(const platform::DiskEvent& event) { return std::holds_alternative<platform::DiskFenced>(event); }

}  // namespace

Store::Store(std::unique_ptr<Keeper> keeper)
    : keeper_(std::move(keeper)), thread_([this](const std::stop_token& stop) { keeper_->keep(*this, stop); }) {}

void Store::commit(Transaction transaction, LocalTime) {
  const std::scoped_lock lock(mutex_);
  // Its author has yet to learn that its term is over, and the keeper may be in the next one already.
  if (std::ranges::any_of(untold_, is_fence)) return;
  waiting_ = std::move(transaction);
  work_.notify_one();
}

std::optional<platform::DiskEvent> Store::poll(LocalTime) {
  const std::scoped_lock lock(mutex_);
  if (untold_.empty()) return std::nullopt;
  platform::DiskEvent event = std::move(untold_.front());
  untold_.pop_front();
  return event;
}

void Store::wake_with(const std::function<void()>& wake) {
  const std::scoped_lock lock(mutex_);
  wake_ = wake;
}

Store::Notice Store::notice() const {
  const std::scoped_lock lock(mutex_);
  Notice notice = notice_;
  notice.may_lead = keeper_->is_exclusive() && std::ranges::none_of(untold_, is_fence);
  return notice;
}

void Store::set_alias(std::string alias) {
  const std::scoped_lock lock(mutex_);
  alias_ = std::move(alias);
}

std::string Store::alias() const {
  const std::scoped_lock lock(mutex_);
  return alias_;
}

std::optional<Transaction> Store::await_commit(Duration longest, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  work_.wait_for(lock, stop, longest, [this] { return waiting_.has_value(); });
  return std::exchange(waiting_, std::nullopt);
}

void Store::tell(platform::DiskEvent event) {
  std::unique_lock lock(mutex_);
  if (is_fence(event)) waiting_.reset();
  untold_.push_back(std::move(event));
  const std::function<void()> wake = wake_;
  lock.unlock();  // the woken thread may take this one's core, and needs the lock
  if (wake) wake();
}

void Store::publish(Notice notice) {
  const std::scoped_lock lock(mutex_);
  notice.members = std::move(notice_.members);
  notice_ = std::move(notice);
}

void Store::note_member(const std::string& address, bool answers) {
  const std::scoped_lock lock(mutex_);
  notice_.members[address] = answers;
}

}  // namespace corvane::store
