// Holds each commit of a controller back until its evidence so far is synced.
#pragma once

#include <utility>

#include "platform/disk.hpp"
#include "rig/node_channel.hpp"

namespace corvane::rig {

/// Else a power cut could take the record of a request and leave its effect, and nobody could tell that from a fault.
class WitnessedStore final : public platform::Disk {
 public:
  WitnessedStore(platform::Disk& store, Vitals& vitals) : store_(store), vitals_(vitals) {}

  void commit(Transaction transaction, LocalTime) override { held_ = Held{std::move(transaction)}; }
  void set_deaf(bool deaf) override { store_.set_deaf(deaf); }
  LocalTime next_poll(LocalTime now) const override { return held_ ? now + 500us : store_.next_poll(now); }

  std::optional<platform::DiskEvent> poll(LocalTime now) override {
    std::optional<platform::DiskEvent> event = store_.poll(now);
    if (event && std::holds_alternative<platform::DiskFenced>(*event)) held_.reset();
    if (!event && held_ && held_->sync && vitals_.syncs_done >= *held_->sync) {
      store_.commit(std::move(held_->transaction), now);
      held_.reset();
    }
    return event;
  }

  /// At the end of each turn, when all that led to the commit has been recorded.
  void ask_for_sync() {
    if (held_ && !held_->sync) held_->sync = ++vitals_.syncs_asked;
  }

 private:
  struct Held {
    Transaction transaction;
    std::optional<std::uint64_t> sync;
  };

  platform::Disk& store_;
  Vitals& vitals_;
  std::optional<Held> held_;
};

}  // namespace corvane::rig
