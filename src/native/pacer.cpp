#include "native/pacer.hpp"

#include "base/ids.hpp"
#include "platform/lane_schedule.hpp"

namespace corvane::native {
namespace {

/// Shorter rests would wake a device with one stream more often than its packets do.
constexpr Duration kShortestRest = 1ms;

/// Senders fire as each millisecond begins. By this point of it their packets have crossed the switches, and a lane has
/// time to play one that is due as the millisecond ends.
constexpr Duration kWakePhase = 700us;

/// Longer than between two packets of a stream.
constexpr Duration kMarginWindow = 20ms;

constexpr std::size_t kBusy = 16;

}  // namespace

void Pacer::set_latency(Duration latency) {
  const Duration longest = platform::longest_rest(latency);
  const bool takes_longest = reader_ == Reader::none && longest >= kShortestRest;
  is_leisurely_ = takes_longest || latency >= kLongLatency;
  tick_ = takes_longest ? longest : std::min<Duration>(latency / 16, is_leisurely_ ? longest : 2ms);
}

void Pacer::note(const Turn& turn) {
  if (is_leisurely_) return note_at_leisure(turn);
  if (turn.card.period >= kShortestRest) {
    const Duration margin = note_margin(turn);
    const bool has_room = margin != Duration::max() && margin - turn.card.lead >= 2 * turn.card.period;
    resting_ &= std::exchange(follows_card_, has_room) == has_room;
  } else {
    follows_card_ = false;
  }
  follows_card_ ? note_by_card(turn) : note_in_haste(turn);
}

/// Returns the least of late.
Duration Pacer::note_margin(const Turn& turn) {
  if (turn.packets > 0) last_packet_ = turn.now;
  if (turn.now >= window_ends_) {
    earlier_margin_ = std::exchange(least_margin_, Duration::max());
    window_ends_ = turn.now + kMarginWindow;
  }
  least_margin_ = std::min(least_margin_, turn.least_margin);
  return std::min(least_margin_, earlier_margin_);
}

// A packet is of no use before the card's next period, so one look before each takes next to nothing from the latency.
void Pacer::note_by_card(const Turn& turn) {
  if (resting_ && turn.now < tick_ends_ && turn.is_drained) return;
  const Card& card = turn.card;
  tick_ends_ = card.last_call > turn.now + platform::kOverdue ? card.last_call : card.last_call + card.period;
  resting_ = turn.is_drained && turn.packets > 0;
}

// A rest that gathers nothing is the last, since the packets that it missed may come with no time to spare.
// But senders on a grid send in bursts, which a rest may just miss. No deadline comes before the last packet's.
void Pacer::note_at_leisure(const Turn& turn) {
  const Duration usable = note_margin(turn) / 2;
  const Duration rest = std::min(tick_, usable);
  const Duration silence = turn.now - last_packet_;
  const bool is_between_bursts = turn.grid.exists() && silence < std::min(kMarginWindow, usable - rest);
  resting_ = turn.is_drained && rest >= kShortestRest && (silence < rest * 3 / 4 || is_between_bursts);
  tick_ends_ = turn.grid.exists() && rest >= turn.grid.interval
                   ? turn.grid.last_until(turn.now + rest + platform::kEarlyWake)
                   : platform::on_grid(turn.millisecond_began + kWakePhase, 1ms, turn.now + rest, turn.now);
}

// After a rest that gathered a card's burst, the next begins with the first packet, so that a burst costs two wake-ups.
void Pacer::note_in_haste(const Turn& turn) {
  packets_in_rest_ += turn.packets;
  if (turn.has_rested) return;
  const std::size_t packets = std::exchange(packets_in_rest_, 0);
  const bool expects_bursts = reader_ == Reader::sound_card;
  if (expects_bursts && std::exchange(resting_, false)) {
    has_gathered_ = packets >= kBusy / 4;
    tick_ends_ = turn.now;
    return;
  }
  if (expects_bursts && packets == 0) return;
  if (turn.now >= tick_ends_) {
    tick_ends_ = turn.now + tick_;
    packets_ = turns_ = 0;
  }
  packets_ += packets;
  // A burst that comes whole on each leg leaves nothing for a rest to gather.
  const bool is_busy = expects_bursts && turn.card.period > 0ns ? ++turns_ > kLegs.size() : packets_ >= kBusy;
  resting_ = turn.is_drained && (is_busy || has_gathered_);
}

}  // namespace corvane::native
