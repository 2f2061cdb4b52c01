#include "native/leg_stamper.hpp"

#include <spdlog/spdlog.h>

#include "wire/ptp.hpp"

namespace corvane::native {
namespace {

using wire::ptp::Type;

constexpr Duration kKernelNoise = 10us;

/// Half of this is about what the kernel's stamps may hide behind a card that holds its interrupts back.
constexpr Duration kWidestUsefulWindow = 50us;

/// Nothing tells a process that a driver has registered a clock, or forgotten its settings.
constexpr Duration kAskInterval = 2s;

/// A clock that no stamp makes it read is read this often, but for no more than a few percent of the time.
constexpr Duration kReadInterval = 100ms;
constexpr int kWindowsBetweenReads = 100;

/// A driver may give no stamp at all for a departure that its card fails to stamp, so few are risked.
constexpr Duration kProbeInterval = 1s;
constexpr int kDeparturesPerProbe = 4;

Duration read_interval(const WindowWatch& windows) {
  return std::clamp<Duration>(kWindowsBetweenReads * std::min(windows.last(), windows.declared()), kReadInterval, 1s);
}

bool is_of_type(Bytes payload, Type type) {
  const std::optional<wire::ptp::Message> message = wire::ptp::parse(payload);
  return message && message->type == type;
}

}  // namespace

LegStamper::LegStamper(std::string interface, Ask ask, TrueTime now, ClockCalls& calls)
    : interface_(std::move(interface)),
      ask_(std::move(ask)),
      calls_(&calls),
      ask_due_(now + kAskInterval),
      system_(calls) {
  take(ask_(CardSetup::always).get());
  if (judge() == StampState::card) state_ = StampState::card;  // the node's first lines say so
  review(now);
}

void LegStamper::ask_soon() {
  ask_due_ = {};
  next_setup_ = CardSetup::always;
}

void LegStamper::note_new_interface() {
  card_.reset();
  refusal_.reset();
  had_card_ = is_virtual_cable_ = false;
  ask_soon();
}

void LegStamper::review(TrueTime now) {
  reviewed_at_ = now;
  system_.compare();  // so that two steps of that clock do not pass for one
  if (answer_.valid() && answer_.wait_for(0s) == std::future_status::ready) take(answer_.get());
  if (card_ && now - card_->read_at >= read_interval(card_->windows)) read_card();
  if (card_) {
    card_->windows.review(StampClock::kWindowSlack, now);
    card_->clock.declare_window(card_->windows.declared());
  }
  enter(judge());
  if (answer_.valid() || now < ask_due_ || (is_virtual_cable_ && next_setup_ == CardSetup::if_off)) return;
  ask_due_ = now + kAskInterval;
  answer_ = ask_(std::exchange(next_setup_, CardSetup::if_off));
}

void LegStamper::take(const CardOffer& offer) {
  is_virtual_cable_ = offer.is_virtual_cable;
  refusal_ = offer.clock ? std::nullopt : std::optional(offer.clock.error());
  const std::optional<int> number = offer.clock.value_or(std::nullopt);
  if (!number && !is_virtual_cable_) next_setup_ = CardSetup::always;
  if (card_ && number != card_->number) card_.reset();
  if (!number || card_) return;
  Result<StampClock> clock = StampClock::of_card(fmt::format("/dev/ptp{}", *number), *calls_);
  if (!clock) {
    refusal_ = clock.error();
    return;
  }
  const WindowWatch windows(2 * clock->quality().bias);
  card_ = Card{*number, std::move(*clock), windows};
  had_card_ = true;
}

void LegStamper::read_card() {
  card_->read_at = reviewed_at_;
  if (const std::optional<Duration> window = card_->clock.compare()) return card_->windows.add(*window);
  card_.reset();
  ask_soon();
}

StampState LegStamper::judge() const {
  if (refusal_) return StampState::refused;
  if (!card_) return had_card_ ? StampState::clock_lost : StampState::no_clock;
  if (card_->windows.declared() > kWidestUsefulWindow) return StampState::too_slow;
  if (card_->arrivals.is_failing() || card_->departures.is_failing()) return StampState::no_stamps;
  return StampState::card;
}

void LegStamper::enter(StampState state) {
  const bool has_failed =
      state == StampState::refused || state == StampState::clock_lost || state == StampState::no_stamps;
  quality_ = state == StampState::card
                 ? card_->clock.quality()
                 : timing::StampQuality{
                       .noise = kKernelNoise, .far_from_wire = !is_virtual_cable_, .card_has_failed = has_failed};
  if (std::exchange(state_, state) == state) return;
  if (state == StampState::card)
    return spdlog::info("{} is stamped by the card, on /dev/ptp{}", interface_, card_->number);
  spdlog::warn("{} is stamped by the kernel, and cannot lock: {}", interface_, reason());
  if (state == StampState::no_stamps) ask_soon();
}

std::string LegStamper::reason() const {
  switch (state_) {
    case StampState::refused:
      return refusal_->message;
    case StampState::clock_lost:
      return "its card's clock has gone";
    case StampState::too_slow:
      return fmt::format("its card's clock takes {} µs to read", card_->windows.declared() / 1us);
    case StampState::no_stamps:
      return fmt::format("its card gives no stamps for {}", card_->arrivals.is_failing() ? "arrivals" : "departures");
    default:
      return "its driver offers no clock";
  }
}

Stamper LegStamper::prepare_departure(Bytes message, TrueTime now) {
  if (is_of_type(message, Type::sync)) sync_sent_at_ = now;
  if (!card_) return Stamper::kernel;
  if (state_ != StampState::card) {
    const bool is_due = ++since_probe_ >= kDeparturesPerProbe && now - probed_at_ >= kProbeInterval;
    if (!card_->departures.is_failing() || !(is_due || card_->departures.is_recovering())) return Stamper::kernel;
    since_probe_ = 0;
    probed_at_ = now;
  }
  card_->departures.note_missed(now);
  return state_ == StampState::card ? Stamper::card : Stamper::both;
}

void LegStamper::compare_clocks(bool has_event_messages) {
  system_.compare();
  if (has_event_messages && card_ && state_ == StampState::card) read_card();
}

// A card may stamp one type of message and not the other, so only the type that this port needs shows that it works.
// A port that serves still needs Syncs, or it could never yield to a better clock.
std::optional<TrueTime> LegStamper::time_arrival(const Stamped& stamped, TrueTime now) {
  const bool serves = sync_sent_at_ && now - *sync_sent_at_ < 1s;
  if (!card_) return event_time(stamped);
  const bool is_needed = is_of_type(stamped.datagram.payload, serves ? Type::delay_req : Type::sync);
  if (card_->clock.could_have_made(stamped.by_card)) {
    if (is_needed) card_->arrivals.note_stamp(now);
  } else if (is_needed || is_of_type(stamped.datagram.payload, Type::sync)) {
    card_->arrivals.note_missed(now);
  }
  return event_time(stamped);
}

std::optional<TrueTime> LegStamper::time_departure(const Stamped& stamped, TrueTime now) {
  if (card_ && card_->clock.could_have_made(stamped.by_card)) card_->departures.note_stamp(now);
  return event_time(stamped);
}

// Between the loss of a card and the next review, the clock still expects a card's stamps, and gets none.
std::optional<TrueTime> LegStamper::event_time(const Stamped& stamped) const {
  if (state_ != StampState::card) return kernel_time(stamped);
  return card_ ? card_->clock.translate(stamped.by_card) : std::nullopt;
}

}  // namespace corvane::native
