// The mutes that have reached a receiver ahead of their requests, and are not in its table. See journal/dated-mutes.md.
#pragma once

#include <map>
#include <vector>

#include "control/messages.hpp"
#include "control/table/mute_dates.hpp"

namespace corvane::control {

class UnsavedMutes {
 public:
  /// An unmute that has run ends an early mute this much later, unless the leader repeats that mute meanwhile.
  static constexpr Duration kLapse = 3s;

  /// `status` is the device's own. The message acts at the next begin_turn().
  void hear(proto::EarlyMutes early, const Status& status);
  /// The leader that is attaching the device may know nothing of the early mutes. They last until an unmute.
  void note_invitation();
  void note_grant(const Status& status);

  /// Before any operation runs. `time` is the show time.
  void begin_turn(const Table& table, LocalTime now, std::optional<ShowTime> time);
  /// Why `op`, which was `accepted` then, is not to run. Empty if it is. What is left of such a mute is held.
  std::string_view supersede(const proto::Op& op, LocalTime accepted);
  /// The table has carried `op` out.
  void note_done(const proto::Op& op, LocalTime accepted);
  /// After the operations.
  LocalTime run(const Table& table, LocalTime now);
  /// Whether any of the answers below may have changed since the last call.
  bool take_change() { return std::exchange(has_changed_, false); }

  bool mutes(std::size_t output) const;
  /// Whether one that the leader has not named does.
  bool holds(std::size_t output) const;
  /// The same, unless an unmute has run since.
  bool holds_for_good(std::size_t output) const;
  bool is_lapsing(std::size_t output) const;

  /// See Status::held_requests.
  std::vector<HeldMute> held_requests(const Outputs& saved) const;
  /// Those that have waited long enough to be written to the device's own disk.
  proto::EarlyMutes to_keep(const Outputs& saved) const;
  void load(const proto::EarlyMutes& kept);
  /// The disk has proved to be an old one.
  void forget_loaded();

 private:
  using Key = std::pair<RequestKey, std::uint64_t>;  ///< with the request's digest

  struct Mute {
    std::vector<bool> outputs;
    LocalTime given;                        ///< by the crew, at the latest
    LocalTime keep_at;                      ///< never() once it is to be on the disk
    bool is_held = false;                   ///< the leader that is attaching the device, or has, has not named it
    std::vector<bool> unmuted{};            ///< by requests that have run since it was last named
    LocalTime lapses = LocalTime::never();  ///< on those outputs
    std::vector<bool> muted_since{};        ///< by controllers that did not lead
    std::int32_t unmuted_by = 0;            ///< the tag of a restore that began after it

    /// Its outputs that neither an unmute nor `saved` has overtaken.
    std::vector<bool> lasting(const Outputs& saved) const;
  };

  void take(const proto::EarlyMutes& early, const Table& table, LocalTime now);
  void take_by_name(const proto::EarlyMutes::Mute& sent, const Table& table, LocalTime now);
  /// The outputs that the leader's waiting requests unmute, but for those requests that were given before `time`.
  std::vector<bool> unmuted_since(LocalTime time, const proto::EarlyMutes& early) const;
  Mute first_copy(const proto::EarlyMutes::Mute& sent, LocalTime now) const;
  void hold_all();
  /// When the request was given, if a controller that did not lead has sent it.
  LocalTime given_without_leader(RequestKey request) const;
  bool is_before(const Mute& mute, const proto::Op& op, LocalTime accepted) const;
  bool is_overtaken_unmute(const proto::Op& op, std::vector<bool> outputs, LocalTime accepted) const;

  std::vector<proto::EarlyMutes> inbox_;
  std::size_t before_invitation_ = 0;  ///< how many of those came
  std::map<Key, Mute> mutes_;
  MuteDates dates_;
  std::uint64_t granted_after_ = 0;  ///< the sequence of the last status before this session
  bool has_changed_ = false;
};

}  // namespace corvane::control
