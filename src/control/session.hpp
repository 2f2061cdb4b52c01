// The controller's conversation with one device: which statuses to believe, and when to repeat a directive.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <tuple>
#include <utility>

#include "control/messages.hpp"

namespace corvane::control {

class Session {
 public:
  enum class News : std::uint8_t {
    doubtful,  ///< from a life that has not answered a fresh challenge: a new one, or a replay
    old,       ///< the other leg's copy, or overtaken
    fresh,
    new_life,  ///< the first from this power-up, or the first that this leader has heard
  };

  explicit Session(Life controller) : controller_(controller) {}

  News hear(Leg leg, Status&& status, LocalTime arrived, LocalTime now);

  /// While a long answer lacks pieces, a directive is repeated without backing off. True if that has changed.
  bool note_pieces(bool lacking) { return std::exchange(lacks_pieces_, lacking) != lacking; }

  /// Its directive is repeated soon, however long it has gone unanswered.
  void hurry();

  /// It is sent a new directive, though nothing is wanted of it.
  void challenge() {
    wished_.reset();
    prompted_ = true;
  }

  /// The latest that it believes.
  const std::optional<Status>& status() const { return status_; }
  Duration status_age(LocalTime now) const { return now - status_at_; }

  bool reachable(Leg leg, LocalTime now) const;
  bool reachable(LocalTime now) const { return reachable(Leg::red, now) || reachable(Leg::blue, now); }
  bool heard_since(LocalTime time) const { return heard_[Leg::red] > time || heard_[Leg::blue] > time; }

  /// Whether it has sent something that wants an answer.
  bool is_prompted() const { return prompted_; }
  Leg last_leg() const { return heard_.blue > heard_.red ? Leg::blue : Leg::red; }

  /// The last switch that the device has told of in a status that came over both legs.
  Serial heard_on_both() const { return heard_on_both_; }

  /// What the device's clock reads, or a little less.
  std::optional<ShowTime> device_time(LocalTime now) const;

  /// When the last directive was first sent, if the latest status is the first to answer it.
  std::optional<LocalTime> take_answered();

  /// The incidents of the latest status that no earlier call has given.
  std::vector<Incident> take_incidents();

  /// What the controller wants of the device.
  struct Wish {
    Leader leader;
    std::optional<TableId> offered;
    bool wants_table = false;
    std::optional<TableId> current;
    bool wants_news = false;  ///< a request waits on it, and the status that would end the wait may be lost
    PageNumber wants_pages = 0;
    std::optional<PageNumber> offered_pages;  ///< from this one on
    PageNumber pages_end = 0;

    bool operator==(const Wish&) const = default;
  };

  /// When a directive should next be sent: never, if the device is as wished.
  LocalTime due(const Wish& wish, LocalTime now) const;

  /// The directive to send now, but for its table and pages. A repeat is the same bytes, so that its pieces add up.
  Directive direct(const Wish& wish, LocalTime now);

 private:
  struct Copy {
    std::uint64_t sequence = 0;
    LocalTime arrived;
  };

  void note_copy(Leg leg, const Status& status, LocalTime arrived);

  Life controller_;
  std::optional<Status> status_;
  LocalTime status_at_;
  LocalTime status_read_at_;
  PerLeg<std::array<Copy, 16>> copies_;  ///< of the last statuses to come that way
  PerLeg<std::optional<LocalTime>> heard_;
  Serial heard_on_both_ = 0;
  std::uint64_t incidents_taken_ = 0;
  /// The last that were taken, in any life. A device that lost its power before it heard of that brings them again.
  std::deque<std::tuple<std::optional<ShowTime>, media::OutputId, media::PacketNumber>> gaps_taken_;

  std::uint64_t count_ = 0;
  std::uint64_t count_at_binding_ = 0;  ///< only a later life than the one believed can echo more than this
  std::optional<Wish> wished_;          ///< in the last directive, unless the next must differ anyway
  std::optional<LocalTime> unanswered_since_;
  bool prompted_ = false;
  bool lacks_pieces_ = false;
  LocalTime sent_at_;
  Duration backoff_{};
};

}  // namespace corvane::control
