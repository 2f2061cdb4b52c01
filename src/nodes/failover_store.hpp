// Keeps on the disk which routes are on their backups, in a show that has no controller and so no tables.
//
// A failover must outlast a rack's restart, and not the night: a main desk that is switched off first is one too. So it
// is saved with a number that the backup's sender draws at power-up, and is forgotten if that number has changed at the
// rack's next start, unless another rack has held the same failover meanwhile.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/random.hpp"
#include "media/route.hpp"
#include "nodes/notice.hpp"
#include "platform/disk.hpp"

namespace corvane::nodes {

class FailoverStore {
 public:
  /// A sender that is left on draws a new number once no rack has been on its stream as a backup for this long.
  static constexpr Duration kLongestRestart = 30min;

  FailoverStore(platform::Disk& disk, LocalTime boot, std::uint64_t entropy);

  /// The show file's routes, and the streams that this device sends. The failovers of any other routes are forgotten.
  void set_routes(std::vector<media::Route> routes, std::span<const media::Stream> sent);
  void note_failovers(std::span<const media::Route> routes);
  void hear(const Notice& notice, LocalTime now);

  /// Returns when it next needs a turn.
  LocalTime run(LocalTime now);

  /// What is to be played, if that has changed since the last call. A route with a backup waits a little for the disk.
  std::optional<std::vector<media::Route>> take_routes();
  std::vector<Notice> take_notices() { return std::exchange(notices_, {}); }

 private:
  enum class State : std::uint8_t { opening, idle, writing };
  using Sources = std::pair<std::uint64_t, std::uint64_t>;  ///< the uids of a backup, and of the first source

  struct Failover {
    std::set<std::string> keys;           ///< of the disk, one for each route
    std::uint64_t night = 0;              ///< the number of the backup's sender, or zero if it has not been heard
    bool is_in_doubt = false;             ///< it is from the disk, and nobody has borne it out
    LocalTime ends = LocalTime::never();  ///< since the sender has given another number
    LocalTime next_notice{};
  };
  struct SentStream {
    std::uint64_t night = 0;
    std::optional<LocalTime> answered{};
  };

  void take(const platform::DiskEvent& event, LocalTime now);
  void answer(std::uint64_t stream, LocalTime now);
  void hear_sender(Failover& failover, std::uint64_t night, LocalTime now);
  void save(const Failover& failover);
  LocalTime run_failovers(LocalTime now);
  LocalTime run_disk(LocalTime now);

  platform::Disk& disk_;
  Random random_;
  State state_ = State::opening;
  std::optional<LocalTime> waits_until_;  ///< for the disk to open
  LocalTime save_after_;
  std::vector<media::Route> routes_;
  bool has_news_ = false;
  std::map<Sources, Failover> failovers_;
  std::map<std::uint64_t, SentStream> sent_;  ///< by uid
  std::vector<Notice> notices_;
  Transaction unsaved_;
  Transaction saving_;
};

}  // namespace corvane::nodes
