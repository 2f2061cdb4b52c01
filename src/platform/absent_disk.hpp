// The disk of a node that has none. It never opens, so nothing is ever taken to be saved on it.
#pragma once

#include <utility>

#include "base/assert.hpp"
#include "platform/disk.hpp"

namespace corvane::platform {

class AbsentDisk final : public Disk {
 public:
  explicit AbsentDisk(std::string why = "no disk") : event_(DiskFailed{std::move(why), true}) {}

  void commit(Transaction, LocalTime) override { CORVANE_ASSERT(!"a disk that never opened takes no commit"); }
  std::optional<DiskEvent> poll(LocalTime) override { return std::exchange(event_, std::nullopt); }
  LocalTime next_poll(LocalTime) const override { return LocalTime::never(); }

 private:
  std::optional<DiskEvent> event_;
};

}  // namespace corvane::platform
