#include "timing/stock_switch.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {

namespace ptp = wire::ptp;

constexpr Duration kSyncInterval = 125ms;

StockSwitch::StockSwitch(ptp::Dataset dataset, std::int8_t log_announce, ShowTime own_time, Random random, Send send)
    : own_{dataset},
      best_(own_),
      log_announce_(log_announce),
      interval_(from_seconds(std::exp2(log_announce))),
      random_(random),
      send_(std::move(send)),
      set_to_(own_time) {}

std::size_t StockSwitch::add_port() {
  ports_.push_back({.times_out = timeout_from({})});
  return ports_.size() - 1;
}

ShowTime StockSwitch::time(TrueTime now) const {
  return set_to_ + (now - set_at_) + from_seconds(seconds(now - set_at_) * rate_);
}

void StockSwitch::receive(std::size_t id, const ptp::Message& message, TrueTime now) {
  Port& port = ports_[id];
  const bool has_time =
      message.type == ptp::Type::follow_up || (message.type == ptp::Type::sync && (message.flags & ptp::kTwoStep) == 0);
  if (message.type == ptp::Type::announce && message.steps_removed < 255) {
    port.offer = {message.grandmaster, message.steps_removed + 1, message.source};
    port.times_out = timeout_from(now);
    ++port.announces;
    decide(now);
  } else if (has_time && port.state == State::slave) {
    steer(message.timestamp, now);
    send(id, {.type = ptp::Type::delay_req});
  } else if (message.type == ptp::Type::delay_req && port.state == State::master) {
    send(id, {.type = ptp::Type::delay_resp,
              .sequence = message.sequence,
              .timestamp = time(now),
              .target = message.source});
  }
}

void StockSwitch::run(TrueTime now) {
  for (std::size_t id = 0; id < ports_.size(); ++id) {
    Port& port = ports_[id];
    const bool timed_out = now >= port.times_out;
    const bool waiting = port.state == State::listening || port.state == State::slave;
    if ((timed_out && waiting) || (port.state == State::pre_master && now >= port.qualifies)) {
      port.state = State::master;
      port.announce_due = port.sync_due = now;
    }
    if (timed_out) {
      port.announces = std::min(port.announces, 0);
      port.times_out = TrueTime::never();
      decide(now);
    }
    if (port.state == State::master && now >= port.announce_due) {
      port.announce_due = now + interval_;
      send(id, {.type = ptp::Type::announce,
                .log_interval = log_announce_,
                .grandmaster = best_.leader,
                .steps_removed = static_cast<std::uint16_t>(best_.steps)});
    }
    if (port.state == State::master && now >= port.sync_due) {
      port.sync_due = now + kSyncInterval;
      send(id, {.type = ptp::Type::sync, .sequence = port.sequence++, .log_interval = -3, .timestamp = time(now)});
    }
  }
}

void StockSwitch::decide(TrueTime now) {
  best_ = own_;
  for (const Port& port : ports_) {
    if (port.announces >= 2 && port.offer.leader != own_.leader) best_ = std::min(best_, port.offer);
  }
  for (Port& port : ports_) {
    if (port.announces >= 2 && port.offer == best_) {
      port.state = State::slave;
    } else if (port.state == State::slave || (port.state == State::listening && port.announces >= 2)) {
      port.state = State::pre_master;
      port.qualifies = now + (best_ == own_ ? 0 : best_.steps + 1) * interval_;
    }
  }
}

void StockSwitch::steer(ShowTime master, TrueTime now) {
  const Duration error = master - time(now);
  const bool tracks = has_master_ && abs(error) < 20us && now - set_at_ >= kSyncInterval / 2;
  if (tracks) rate_ += seconds(error) / seconds(now - set_at_);
  has_master_ = true;
  set_at_ = now;
  set_to_ = master;
}

void StockSwitch::send(std::size_t port, ptp::Message message) {
  message.source = {own_.leader.identity, static_cast<std::uint16_t>(port + 1)};
  send_(port, message);
}

/// Three intervals, and a random part of a fourth (9.2.6.11).
TrueTime StockSwitch::timeout_from(TrueTime now) {
  return now + 3 * interval_ + interval_ * static_cast<int>(random_.next() % 1000) / 1000;
}

}  // namespace corvane::timing
