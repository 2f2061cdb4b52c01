// Times one leg's PTP by the best stamps that it has now: its card's while they come, and else the kernel's.
#pragma once

#include <functional>
#include <string>

#include "native/card_offer.hpp"
#include "native/card_watch.hpp"
#include "native/host_clock.hpp"
#include "native/udp_socket.hpp"

namespace corvane::native {

/// In all but `card`, the kernel's stamps are used. The first that applies is the state.
enum class StampState : std::uint8_t {
  refused,     ///< the driver offers a clock, but will not stamp or be read
  clock_lost,  ///< the interface had a clock, and has none now
  no_clock,    ///< it has never had one
  too_slow,    ///< the clock takes so long to read that the kernel's stamps are better
  no_stamps,   ///< the card leaves arrivals or departures unstamped
  card,
};

/// It does no I/O but through `ask` and `calls`. Only review() changes its state and its quality.
class LegStamper {
 public:
  using Ask = std::function<std::future<CardOffer>(CardSetup)>;

  /// Waits for the first answer.
  LegStamper(std::string interface, Ask ask, TrueTime now, ClockCalls& calls = ClockCalls::of_kernel());

  /// The carrier has come, and the driver may have forgotten its settings.
  void note_link_up() { ask_soon(); }

  /// Another interface has taken the name.
  void note_new_interface();

  /// To be called every 50 ms or sooner. The clock must be told of quality() before the next stamp is used.
  void review(TrueTime now);

  StampState state() const { return state_; }
  const timing::StampQuality& quality() const { return quality_; }

  /// Which stamps to ask for with an event message that is about to leave.
  Stamper prepare_departure(Bytes message, TrueTime now);

  /// To be called after collecting stamps, and before translating them. Reading a card's clock crosses the bus, which
  /// is done only for PTP's event messages.
  void compare_clocks(bool has_event_messages);

  // Each is empty if there is no stamp to be trusted. The first two also watch whether the card's stamps come.
  std::optional<TrueTime> time_arrival(const Stamped& stamped, TrueTime now);
  std::optional<TrueTime> time_departure(const Stamped& stamped, TrueTime now);
  std::optional<TrueTime> event_time(const Stamped& stamped) const;
  std::optional<TrueTime> kernel_time(const Stamped& stamped) const { return system_.translate(stamped.by_kernel); }

 private:
  struct Card {
    int number = 0;
    StampClock clock;
    WindowWatch windows;
    StampWatch arrivals{};
    StampWatch departures{};
    TrueTime read_at{};
  };

  void ask_soon();
  void take(const CardOffer& offer);
  void read_card();
  StampState judge() const;
  void enter(StampState state);
  std::string reason() const;

  std::string interface_;
  Ask ask_;
  ClockCalls* calls_;
  std::future<CardOffer> answer_;
  TrueTime ask_due_;
  CardSetup next_setup_ = CardSetup::if_off;

  StampClock system_;
  std::optional<Card> card_;
  std::optional<Error> refusal_;
  bool had_card_ = false;
  bool is_virtual_cable_ = false;

  TrueTime reviewed_at_;
  std::optional<TrueTime> sync_sent_at_;
  TrueTime probed_at_;
  int since_probe_ = 0;  ///< departures

  StampState state_ = StampState::no_clock;
  timing::StampQuality quality_;
};

}  // namespace corvane::native
