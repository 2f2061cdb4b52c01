#include "fabric/subscriber.hpp"

namespace corvane::fabric {

using Says = wire::ReportBuilder::Says;

Subscriber::Subscriber(PortId port, IgmpPorts& out) : port_(port), out_(out) {}

void Subscriber::set(wire::Membership membership, bool wanted) {
  const bool changed = wanted ? wanted_.insert(membership).second : wanted_.erase(membership) != 0;
  // A stream's first packet withdraws it from the other trunks, and a packet must not allocate.
  const std::size_t most_changes = wanted_.size() + changes_.size();
  if (wanted && changed && changes_.capacity() < most_changes) changes_.reserve(most_changes * 3 / 2);
  if (!changed || !carrier_) return;
  changes_[membership] = {};
  changes_due_ = kAtOnce;
}

void Subscriber::on_query(const wire::IgmpMessage& query) {
  if (query.kind() == wire::IgmpMessage::Kind::general_query) refresh_due_ = kAtOnce;

  // Stock IGMP says "no" by silence, but so does a cut cable. A querier that sends a challenge gets its "no" in words.
  const wire::Challenge challenge = query.challenge().value_or(wire::kNoChallenge);
  wire::ReportBuilder report;
  query.for_each([&](wire::Membership asked, bool) {
    if (wanted_.contains(asked)) {
      say(report, asked, Says::still_wanted, challenge);
    } else if (challenge != wire::kNoChallenge) {
      say(report, asked, Says::left, challenge);
      changes_.erase(asked);
    } else if (asked.any_source()) {
      refresh_due_ = kAtOnce;  // a stock query for a group is about each of its sources too
    }
  });
  send(report, challenge);
}

void Subscriber::on_carrier(bool up) {
  carrier_ = up;
  changes_.clear();
  refresh_due_ = kAtOnce;
}

void Subscriber::run(LocalTime now) {
  if (!carrier_) return;
  if (now >= changes_due_) repeat_changes(now);
  if (now >= refresh_due_) refresh(now);
}

void Subscriber::repeat_changes(LocalTime now) {
  wire::ReportBuilder report;
  changes_due_ = LocalTime::never();
  for (auto change = changes_.begin(); change != changes_.end();) {
    auto& [membership, backoff] = *change;
    if (now >= backoff.due) {
      say(report, membership, wanted_.contains(membership) ? Says::joined : Says::left);
      if (backoff.pause >= kRefresh) {
        change = changes_.erase(change);
        continue;
      }
      backoff.advance(now, kRefresh);
    }
    changes_due_ = std::min(changes_due_, backoff.due);
    ++change;
  }
  send(report);
  if (!wanted_.empty()) refresh_due_ = std::min(refresh_due_, now + kRefresh);
}

void Subscriber::refresh(LocalTime now) {
  wire::ReportBuilder report;
  for (const wire::Membership membership : wanted_) say(report, membership, Says::still_wanted);
  send(report);
  refresh_due_ = wanted_.empty() ? LocalTime::never() : now + kRefresh;
}

void Subscriber::say(wire::ReportBuilder& report, wire::Membership membership, Says says, wire::Challenge answering) {
  if (report.full()) send(report, answering);
  report.add(membership, says);
}

void Subscriber::send(wire::ReportBuilder& report, wire::Challenge answering) {
  if (!report.empty()) out_.send_igmp(port_, wire::kAllIgmpRouters, report.finish(answering));
}

}  // namespace corvane::fabric
