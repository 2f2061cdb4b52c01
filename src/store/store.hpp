// A controller's store: a database that blocks, kept on a thread of its own behind a Disk that never does.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "assembly/controller_services.hpp"

namespace corvane::store {

class Store final : public platform::Disk {
 public:
  /// Runs on the store's thread until told to stop, and calls what is marked as its own below.
  class Keeper {
   public:
    virtual ~Keeper() = default;
    virtual void keep(Store& store, const std::stop_token& stop) = 0;

    /// From any thread. False if another controller may have the store by now.
    virtual bool is_exclusive() const { return true; }
  };

  using Notice = assembly::StoreNotice;

  explicit Store(std::unique_ptr<Keeper> keeper);

  void commit(Transaction transaction, LocalTime now) override;
  std::optional<platform::DiskEvent> poll(LocalTime now) override;
  void wake_with(const std::function<void()>& wake) override;
  void set_deaf(bool deaf) override { deaf_ = deaf; }

  /// Soon and always, which also gives the office its turns.
  LocalTime next_poll(LocalTime now) const override { return now + 1ms; }

  // From any thread.
  Notice notice() const;

  /// A controller whose file has this name for the show is to find this store. Only a shared store needs to know.
  void set_alias(std::string alias);
  std::string alias() const;

  // The keeper's own.
  std::optional<Transaction> await_commit(Duration longest, const std::stop_token& stop);
  void tell(platform::DiskEvent event);
  void publish(Notice notice);
  void note_member(const std::string& address, bool answers);
  bool is_deaf() const { return deaf_; }

 private:
  std::unique_ptr<Keeper> keeper_;
  mutable std::mutex mutex_;
  std::condition_variable_any work_;
  std::optional<Transaction> waiting_;
  std::deque<platform::DiskEvent> untold_;
  std::function<void()> wake_;
  Notice notice_;
  std::string alias_;
  std::atomic<bool> deaf_ = false;
  std::jthread thread_;
};

}  // namespace corvane::store
