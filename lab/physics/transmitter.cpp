#include "physics/transmitter.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace corvane::physics {
namespace {

/// Bursts that would come closer than this are poured several at once, which bounds what any flood costs to model.
constexpr Duration kClosestBursts = 1us;

wire::Traffic least_urgent(show::TrafficSet set) {
  const unsigned classes = set.bits & ((1u << fabric::kTrafficClasses) - 1);
  return classes == 0 ? wire::Traffic::other : static_cast<wire::Traffic>(std::bit_width(classes) - 1);
}

}  // namespace

Transmitter::Transmitter(const Backplane& backplane, const show::Link& link, show::Direction direction, bool tapped,
                         TimedQueue<DepartureStamp>& stamps)
    : kernel_stamps_(backplane.stamps == Stamps::kernel),
      timing_priority_(backplane.show.nodes[link.from(direction).node].timing_priority),
      port_(link.from(direction).port),
      cable_(backplane, port_, propagation(link, direction), tapped),
      queue_(link.bits_per_second, link.buffer_bytes),
      stamps_(stamps),
      bits_per_second_(link.bits_per_second) {}

void Transmitter::reserve(std::size_t frames) {
  offers_.reserve(frames);
  queue_.reserve(frames);
}

TrueTime Transmitter::transmit(TrueTime horizon) {
  for (;;) {
    if (queue_.empty() && carrier_ && next_flood_ == TrueTime::never()) send_unhindered(horizon);
    const TrueTime offered = offers_.next();
    const TrueTime starts = queue_.next_start();
    const TrueTime next = {std::min(std::min(offered.ns, starts.ns), next_flood_.ns)};
    if (next > horizon) {
      played_to_ = horizon;
      if (cable_.next_release() <= horizon) cable_.release(horizon);
      return std::min(next, cable_.next_release());
    }
    if (next == starts) {
      leave_queue(std::min({offered, next_flood_, horizon}));
    } else if (next == offered) {
      admit(offers_.pop());
    } else {
      pour_flood();
    }
  }
}

// A frame that cannot be overtaken or pushed out leaves when the line is free, so it need not be put in the buffer.
[[gnu::flatten]] inline void Transmitter::send_unhindered(TrueTime horizon) {
  while (!offers_.empty()) {
    const Offer& first = *offers_.begin();
    const TrueTime start = std::max(first.at, queue_.free_at());
    if (start > horizon || first.at < played_to_ - kMissedItsMoment) return;
    if (start > first.at &&
        (class_of(first.frame) != burst_.most_urgent || burst_.bytes > queue_.room() || junk_sent_.back() > first.at))
      return;
    queue_.send_at(first.frame.size(), start);
    leave(offers_.pop(), start);
  }
}

bool Transmitter::goes_round(const Offer& offer) const {
  if (offer.at < played_to_ - kMissedItsMoment) return true;
  return offer.at < lenient_until_ && floods_.empty() && wire::stored_size(offer.frame.size()) > queue_.room();
}

void Transmitter::admit(Offer&& offer) {
  const std::size_t size = offer.frame.size();
  if (!carrier_) {
    ++no_carrier_;
    cable_.record(offer.frame, evidence::Harm::dropped);
  } else if (goes_round(offer)) {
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
  const fabric::Rank rank = class_of(offer.frame);
  if (!floods_.empty() && offer.frame.docket()) offer.frame = cable_.frames().keep(std::move(offer.frame));
  queue_.push(std::move(offer), size, rank, now, [this](Offer&& lost) {
    const bool flooded = queue_.has_junk_ahead_of(rank_of(lost.frame));
    cable_.record(lost.frame, flooded ? evidence::Harm::flooded_out : evidence::Harm::overflowed);
  });
}

void Transmitter::leave_queue(TrueTime undisturbed_until) {
  if (queue_.junk_is_next()) {
    const wire::Traffic traffic = queue_.pop_junk(undisturbed_until);
    std::ranges::fill(std::span(junk_sent_).subspan(fabric::Rank(traffic).index()), queue_.free_at());
    return;
  }
  auto [offer, start, end] = queue_.pop();
  if (junk_sent_[rank_of(offer.frame).index()] > offer.at) {
    cable_.record(offer.frame, evidence::Harm::delayed, start - offer.at);
  }
  leave(std::move(offer), start);
}

void Transmitter::leave(Offer&& offer, TrueTime start) {
  if (offer.tag != 0 && !kernel_stamps_) stamps_.push({start, port_, std::exchange(offer.tag, 0)});
  cable_.send(std::move(offer.frame), start - Duration{offer.lag_ns}, offer.tag);
}

void Transmitter::set_carrier(bool up) {
  carrier_ = up;
  if (!up) queue_.flush([this](Offer&& lost) { cable_.record(lost.frame, evidence::Harm::dropped); });
}

void Transmitter::abandon_queue() {
  queue_.flush([this](Offer&& lost) {
    if (junk_sent_[rank_of(lost.frame).index()] > lost.at)
      cable_.record(lost.frame, evidence::Harm::delayed, queue_.free_at() - lost.at);
  });
}

// ---- Floods

void Transmitter::begin_fault(const BeginLinkFault& order, Random random, TrueTime now) {
  const auto* flood = std::get_if<show::Flood>(&order.impairment);
  if (flood == nullptr) return cable_.faults().begin(order, random);
  const double burst_bits = 8.0 * wire::line_size(fabric::kJunkSize) * flood->burst_frames;
  const double interval_s = burst_bits / (flood->load * static_cast<double>(bits_per_second_));
  const auto together = static_cast<std::uint32_t>(std::ceil(seconds(kClosestBursts) / interval_s));
  floods_.push_back(
      {order.id, least_urgent(order.traffic), together * flood->burst_frames, together * interval_s, random, now});
  next_flood_ = std::min(next_flood_, now);
}

void Transmitter::end_fault(evidence::FaultId id) {
  cable_.faults().end(id);
  std::erase_if(floods_, [id](const Flood& flood) { return flood.id == id; });
  next_flood_ = floods_.empty() ? TrueTime::never() : std::ranges::min_element(floods_, {}, &Flood::next)->next;
}

void Transmitter::pour_flood() {
  Flood& flood = *std::ranges::min_element(floods_, {}, &Flood::next);
  if (carrier_) {
    queue_.push_junk(flood.burst_frames, flood.traffic, flood.next,
                     [this](Offer&& lost) { cable_.record(lost.frame, evidence::Harm::flooded_out); });
  }
  // Uneven, so that the flood cannot fall into step with the media or with PTP.
  flood.next += std::max(1ns, from_seconds(flood.mean_interval_s * flood.random.uniform(0.5, 1.5)));
  next_flood_ = std::ranges::min_element(floods_, {}, &Flood::next)->next;
}

void Transmitter::count_into(evidence::PortCounters& counters) const {
  const fabric::EgressCounters& queued = queue_.counters();
  counters.carrier = carrier_;
  counters.frames_out = queued.frames;
  counters.bytes_out = queued.bytes;
  counters.overflowed = std::reduce(queued.overflowed.begin(), queued.overflowed.end());
  counters.no_carrier = no_carrier_ + queued.flushed;
}

}  // namespace corvane::physics
