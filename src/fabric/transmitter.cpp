#include "fabric/transmitter.hpp"

#include <algorithm>
#include <numeric>

namespace corvane::fabric {

Transmitter::Transmitter(PortId port, const PortSpec& spec, Line& line, FramePool& frames,
                         TimedQueue<DepartureStamp>& stamps)
    : line_stamps_(line.stamps_departures()),
      timing_priority_(spec.timing_priority),
      port_(port),
      line_(line),
      queue_(spec.bits_per_second, spec.buffer_bytes),
      stamps_(stamps),
      frames_(frames) {}

void Transmitter::reserve(std::size_t frames) {
  offers_.reserve(frames);
  queue_.reserve(frames);
}

TrueTime Transmitter::transmit(TrueTime horizon) {
  for (;;) {
    if (queue_.empty() && carrier_ && !is_flooded()) send_unhindered(horizon);
    const TrueTime offered = offers_.next();
    const TrueTime starts = queue_.next_start();
    const TrueTime next = {std::min(std::min(offered.ns, starts.ns), line_.next_junk().ns)};
    if (next > horizon) {
      played_to_ = horizon;
      if (line_.next_release() <= horizon) line_.release(horizon);
      return std::min(next, line_.next_release());
    }
    if (next == starts) {
      leave_queue(std::min({offered, line_.next_junk(), horizon}));
    } else if (next == offered) {
      admit(offers_.pop());
    } else {
      pour_junk();
    }
  }
}

// A frame that cannot be overtaken or pushed out leaves when the line is free, so it need not be put in the buffer.
[[gnu::flatten]] inline void Transmitter::send_unhindered(TrueTime horizon) {
  Inbox* const far_end = line_.short_cut();
  const Duration length = line_.length();
  const TrueTime missed = played_to_ - kMissedItsMoment;
  const TrueTime waits_freely_from = burst_.bytes > queue_.room() ? TrueTime::never() : junk_sent_.back();
  Offer* offer = offers_.begin();
  for (const Offer* const end = offers_.end(); offer != end; ++offer) {
    const TrueTime start = std::max(offer->at, queue_.free_at());
    if (start > horizon || offer->at < missed) break;
    if (start > offer->at && (offer->at < waits_freely_from || class_of(offer->frame) != burst_.most_urgent)) break;
    queue_.send_at(offer->frame.size(), start);
    if (far_end != nullptr && (offer->tag | offer->lag_ns) == 0) [[likely]] {
      far_end->receive(std::move(offer->frame), start + length);
    } else {
      leave(Offer(std::move(*offer)), start);
    }
  }
  offers_.drop_before(offer);
}

bool Transmitter::goes_round(const Offer& offer) const {
  if (offer.at < played_to_ - kMissedItsMoment) return true;
  return offer.at < lenient_until_ && !is_flooded() && wire::stored_size(offer.frame.size()) > queue_.room();
}

void Transmitter::admit(Offer&& offer) {
  const std::size_t size = offer.frame.size();
  if (!carrier_) {
    ++no_carrier_;
    line_.record(offer.frame, evidence::Harm::dropped, {});
  } else if (goes_round(offer)) {
    ++went_round_;
    queue_.count_sent(size);
    leave(std::move(offer), offer.at);
  } else if (queue_.send_if_idle(size, offer.at)) {
    leave(std::move(offer), offer.at);
  } else {
    enqueue(std::move(offer), size);
  }
}

void Transmitter::enqueue(Offer&& offer, std::size_t size) {
  const TrueTime now = offer.at;
  const Rank rank = class_of(offer.frame);
  if (is_flooded() && offer.frame.ref()) offer.frame = frames_.keep(std::move(offer.frame));
  queue_.push(std::move(offer), size, rank, now, [this](Offer&& lost) {
    const bool flooded = queue_.has_junk_ahead_of(rank_of(lost.frame));
    line_.record(lost.frame, flooded ? evidence::Harm::flooded_out : evidence::Harm::overflowed, {});
  });
}

void Transmitter::leave_queue(TrueTime undisturbed_until) {
  if (queue_.junk_is_next()) {
    const wire::Traffic traffic = queue_.pop_junk(undisturbed_until);
    std::ranges::fill(std::span(junk_sent_).subspan(Rank(traffic).index()), queue_.free_at());
    return;
  }
  auto [offer, start, end] = queue_.pop();
  if (junk_sent_[rank_of(offer.frame).index()] > offer.at) {
    line_.record(offer.frame, evidence::Harm::delayed, start - offer.at);
  }
  leave(std::move(offer), start);
}

[[gnu::noinline]] void Transmitter::leave(Offer&& offer, TrueTime start) {
  if (offer.tag != 0 && !line_stamps_) stamps_.push({start, port_, std::exchange(offer.tag, 0)});
  line_.send(std::move(offer.frame), start - Duration{offer.lag_ns}, offer.tag);
}

void Transmitter::set_carrier(bool up) {
  carrier_ = up;
  if (!up) queue_.flush([this](Offer&& lost) { line_.record(lost.frame, evidence::Harm::dropped, {}); });
}

void Transmitter::abandon_queue() {
  queue_.flush([this](Offer&& lost) {
    if (junk_sent_[rank_of(lost.frame).index()] > lost.at)
      line_.record(lost.frame, evidence::Harm::delayed, queue_.free_at() - lost.at);
  });
}

void Transmitter::pour_junk() {
  const TrueTime now = line_.next_junk();
  const Line::Junk junk = line_.take_junk();
  if (!carrier_) return;
  queue_.push_junk(junk.frames, junk.traffic, now,
                   [this](Offer&& lost) { line_.record(lost.frame, evidence::Harm::flooded_out, {}); });
}

void Transmitter::count_into(evidence::PortCounters& counters) const {
  const EgressCounters& queued = queue_.counters();
  counters.carrier = carrier_;
  counters.frames_out = queued.frames;
  counters.bytes_out = queued.bytes;
  counters.overflowed = std::reduce(queued.overflowed.begin(), queued.overflowed.end());
  counters.no_carrier = no_carrier_ + queued.flushed;
}

}  // namespace corvane::fabric
