// Keeps on a device's disk which sender each of its feeds is bound to.
#pragma once

#include <optional>
#include <string>

#include "media/feed_binding.hpp"
#include "platform/disk.hpp"

namespace corvane::nodes {

class FeedBindingStore {
 public:
  /// Without a disk it remembers nothing.
  FeedBindingStore(platform::Disk* disk, LocalTime now);

  /// True if the disk has just opened, or is no longer waited for.
  bool run(LocalTime now);

  /// Nothing while the disk is waited for.
  std::optional<media::FeedBinding> recall(const std::string& key) const;

  void save(const std::string& key, const media::FeedBinding& binding);

 private:
  enum class State : std::uint8_t { opening, idle, writing };

  platform::Disk* disk_;
  State state_ = State::opening;
  std::optional<LocalTime> waits_until_;  ///< for the disk to open
  LocalTime save_after_;
  Contents contents_;  ///< as it is to be
  Transaction unsaved_;
  Transaction saving_;
};

}  // namespace corvane::nodes
