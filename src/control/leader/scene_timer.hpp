// Makes several receivers switch on one sample, or not at all, although the leader tells them one by one and may die.
//
// A scene's sample is fixed only once the store has it. Receivers then hold their parts until one multicast datagram
// releases them all.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/leader/mirror.hpp"

namespace corvane::control {

class SceneTimer {
 public:
  explicit SceneTimer(Mirrors& mirrors) : mirrors_(mirrors) {}

  /// For each entry that awaits the timer, in the order of the mailboxes.
  void add(Uid receiver, const proto::Op& op, bool is_inherited);

  /// How far ahead the earliest safe sample is, for a scene whose parts take `sending` to leave.
  Duration lead(Duration sending) const;
  void note_commit(Duration took);

  /// The first sample that is `lead` ahead, and that comes after the scenes which these receivers still wait for.
  media::SampleTime next_sample(const std::vector<Uid>& receivers, ShowTime time, Duration lead) const;

  /// Some receivers may be out of this controller's reach until then, as it has yet to learn their addresses.
  void expect_addresses_by(LocalTime time) { addresses_by_ = time; }

  struct Started {
    RequestKey request = 0;
    std::uint64_t digest = 0;
    std::optional<media::SampleTime> moved_to;  ///< if no receiver was armed for the old sample
    std::vector<Uid> receivers;
  };
  /// Lets go the scenes that are ready. `sending` says how long the parts of these receivers take to leave.
  /// No sample is chosen while the mailbox of any receiver `is_held_up`, since its part could not leave in time.
  std::vector<Started> run(std::optional<ShowTime> time, LocalTime now,
                           const std::function<Duration(const std::vector<Uid>&)>& sending,
                           const std::function<bool(Uid)>& is_held_up);
  /// A turn has one time, which is stale after long work. So no sample is chosen until the next, which is due at once.
  void note_long_work() { is_time_stale_ = true; }
  bool is_time_stale() const { return is_time_stale_; }
  bool is_put_off() const { return is_put_off_; }
  LocalTime roll_call_ends() const;
  /// Whether a rack that is starting will get the next scene as soon as the leader has show time.
  bool awaits_only_time() const;

  // ---- The release

  /// Whether the release waits for the part of this receiver to be sent.
  bool awaits(Uid receiver) const { return awaited_.contains(receiver) && !awaited_.at(receiver); }
  void note_sent(Uid receiver, const proto::Ops& ops, LocalTime now);
  void note_held(Uid receiver, std::uint64_t batch);
  LocalTime release_due() const;
  /// Whether a scene awaits its release, or the next turn. Long work would then make it late.
  bool is_sending() const { return !members_.empty() || is_put_off_; }
  /// Closes the open batch, and returns its receivers.
  std::set<Uid> release();
  std::uint64_t released() const { return batch_ - 1; }

 private:
  struct Scene {
    RequestKey request = 0;
    std::uint64_t digest = 0;
    media::SampleTime at;
    bool is_movable = false;  ///< it is for the earliest safe sample
    bool is_inherited = false;
    std::vector<Uid> receivers{};
  };

  bool is_ready(const Scene& scene, LocalTime now) const;
  std::optional<media::SampleTime> armed_at(const Scene& scene) const;
  void start(const Scene& scene, media::SampleTime at, ShowTime time, LocalTime now);

  Mirrors& mirrors_;
  std::deque<Scene> scenes_;
  std::map<Uid, media::SampleTime> last_samples_;
  media::SampleTime moved_from_;  ///< these two are of the last scene that was given another sample
  media::SampleTime moved_to_;
  Duration commit_took_{};  ///< the slowest of late
  std::optional<LocalTime> addresses_by_;
  std::optional<LocalTime> roll_call_ends_;

  bool is_time_stale_ = false;
  bool is_put_off_ = false;

  std::uint64_t batch_ = 1;
  std::set<Uid> members_;
  std::map<Uid, std::optional<LocalTime>> awaited_;  ///< with the time at which each was sent its part
  LocalTime deadline_ = LocalTime::never();
};

}  // namespace corvane::control
