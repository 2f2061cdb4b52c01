// A transactional key-value store that never makes its caller wait: a device's disk, or the controllers' store.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <variant>

#include "base/key_value.hpp"
#include "base/time.hpp"

namespace corvane::platform {

/// The disk is now this node's alone, and this is all that it holds. It comes unasked, soon after power-up.
/// On a shared store it comes each time that this controller becomes the leader, and never to a standby.
struct DiskOpened {
  Contents contents;
  std::string damage{};       ///< for people: what was found damaged, and repaired or skipped. Usually empty
  std::uint64_t cluster = 0;  ///< tells the servers that keep a shared store from any others
};

/// The commit is synced, and nobody else had the disk at some instant after commit() was called.
struct DiskCommitted {};

/// The commit, or the opening, failed. A failed commit may or may not have taken effect, but it can no longer do so
/// after a later one. A disk that failed to open keeps trying by itself.
struct DiskFailed {
  std::string why;         ///< for people: "routes.db: the disk is full"
  bool is_absent = false;  ///< the node was given no disk, so this is no fault
};

/// Another controller leads, or may: no commit counts until the next DiskOpened. It ends any commit that is under
/// way, which may or may not have taken effect before the other controller opened the store, but never after.
struct DiskFenced {};

/// To a standby: the leader has written a record that the shared store was told to follow.
struct DiskFollowed {
  Contents contents;
};

using DiskEvent = std::variant<DiskOpened, DiskCommitted, DiskFailed, DiskFenced, DiskFollowed>;

/// Every call is made on the node's thread and returns at once.
class Disk {
 public:
  virtual ~Disk() = default;

  /// Only while open, and one at a time: each ends in DiskCommitted, DiskFailed or DiskFenced. It may hold a
  /// key for each receiver of the show. An empty one writes nothing, but still proves that this node leads.
  virtual void commit(Transaction transaction, LocalTime now) = 0;

  /// A leader that hears no device should make way for a controller that may. Only a shared store can.
  virtual void set_deaf(bool /*deaf*/) {}

  /// A disk that has a thread of its own calls `wake` there whenever it has something to tell. Set it before any
  /// commit.
  virtual void wake_with(const std::function<void()>& /*wake*/) {}

  /// Cheap when there is nothing to tell.
  virtual std::optional<DiskEvent> poll(LocalTime now) = 0;

  /// When poll() should next be called: never(), if nothing can happen or if the world gives a turn when it does.
  virtual LocalTime next_poll(LocalTime now) const = 0;
};

}  // namespace corvane::platform
