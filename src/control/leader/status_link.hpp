// The statuses of one device: which to believe, on which networks they come, and when to ask for another.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "control/leader/backoff.hpp"
#include "control/messages.hpp"

namespace corvane::control {

class StatusLink {
 public:
  enum class News : std::uint8_t {
    doubtful,  ///< from a life that has not answered a fresh challenge: a new one, or a replay
    old,       ///< the other leg's copy, or overtaken
    fresh,
    new_life,  ///< the first from this power-up, or the first that this leader has heard
  };

  explicit StatusLink(Life controller) : controller_(controller) {}

  News hear(Leg leg, Status&& status, LocalTime arrived, LocalTime now);

  /// Of the message that held status().
  void set_digest(std::uint64_t digest) { digest_ = digest; }
  bool has_digest(std::uint64_t digest) const { return status_ && digest == digest_; }
  /// In place of hear(), for another copy of that message.
  void hear_again(Leg leg, LocalTime arrived);

  /// While a long status lacks pieces, a Poll is repeated without backing off.
  void note_missing_pieces() { repeat_.hurry(); }

  /// The device is sent a new Poll, though nothing is wanted of it.
  void challenge() { is_new_poll_ = is_prompted_ = true; }

  /// Whether the device has sent something that wants an answer.
  bool is_prompted() const { return is_prompted_; }

  /// The latest that is believed.
  const std::optional<Status>& status() const { return status_; }
  Duration status_age(LocalTime now) const { return now - status_at_; }

  bool reachable(Leg leg, LocalTime now) const;
  bool reachable(LocalTime now) const { return reachable(Leg::red, now) || reachable(Leg::blue, now); }
  bool heard_since(LocalTime time) const { return heard_.red > time || heard_.blue > time; }
  /// The sequence of the latest status that came on that network.
  std::uint64_t sequence_on(Leg leg) const { return sequence_[leg]; }
  Leg last_leg() const { return heard_.blue > heard_.red ? Leg::blue : Leg::red; }

  /// What the device's clock reads, or a little less.
  std::optional<ShowTime> device_time(LocalTime now) const;

  /// From the first sending of the last Poll to its answer.
  Duration round_trip() const { return round_trip_; }

  /// When the last Poll was first sent, if the latest status is the first to answer it.
  std::optional<LocalTime> take_answered();

  /// The incidents of the latest status that no earlier call has given.
  std::vector<Incident> take_incidents();

  /// The gaps that were still open when the device fell silent. Its power may have gone, and they with it.
  LocalTime open_gaps_due() const;
  std::vector<Incident> take_open_gaps();

  /// When a Poll should next be sent. `wants_news` if something waits for a status, which may have been lost.
  LocalTime due(bool wants_news) const;
  Poll poll(LocalTime now, Duration lag);

 private:
  void take(Incident incident, std::vector<Incident>& taken);

  Life controller_;
  std::optional<Status> status_;
  std::uint64_t digest_ = 0;
  LocalTime status_at_;
  LocalTime status_read_at_;
  PerLeg<std::uint64_t> sequence_;
  PerLeg<std::optional<LocalTime>> heard_;
  std::uint64_t incidents_taken_ = 0;
  /// The last that were taken, in any life. A device that lost its power before it heard of that brings them again.
  std::deque<std::pair<std::optional<ShowTime>, media::Gap>> gaps_taken_;
  std::vector<Incident> left_open_;  ///< by the last life

  std::uint64_t count_ = 0;
  std::uint64_t count_at_binding_ = 0;  ///< only a later life than the one believed can echo more than this
  std::optional<LocalTime> unanswered_since_;
  Duration round_trip_{};
  bool is_new_poll_ = true;
  bool is_prompted_ = false;
  Backoff repeat_;
};

}  // namespace corvane::control
