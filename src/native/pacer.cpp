#include "native/pacer.hpp"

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

// A rest that gathers nothing is the last, since the packets that it missed may come with no time to spare.
void Pacer::note_at_leisure(const Turn& turn) {
  if (turn.packets > 0) last_packet_ = turn.now;
  if (turn.now >= window_ends_) {
    earlier_margin_ = std::exchange(least_margin_, Duration::max());
    window_ends_ = turn.now + kMarginWindow;
  }
  least_margin_ = std::min(least_margin_, turn.least_margin);
  const Duration rest = std::min({tick_, least_margin_ / 2, earlier_margin_ / 2});
  resting_ = turn.is_drained && rest >= kShortestRest && turn.now - last_packet_ < rest * 3 / 4;
  tick_ends_ = platform::on_grid(turn.millisecond_began + kWakePhase, 1ms, turn.now + rest, turn.now);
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
    packets_ = 0;
  }
  packets_ += packets;
  resting_ = turn.is_drained && (packets_ >= kBusy || has_gathered_);
}

}  // namespace corvane::native
