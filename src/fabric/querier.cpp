#include "fabric/querier.hpp"

namespace corvane::fabric {
namespace {

constexpr Duration kGeneralQueryInterval = 10s;
constexpr Duration kLongestPause = 500ms;

/// Silence that raises a doubt. Our own nodes speak four times a second, and guests only when asked.
constexpr Duration kSilence = 1s;
constexpr Duration kGuestSilence = 3 * kGeneralQueryInterval;

}  // namespace

Querier::Querier(PortId port, std::size_t room, wire::Challenge first_challenge, IgmpPorts& out, Listener& listener)
    : port_(port), room_(room), last_challenge_(first_challenge), out_(out), listener_(listener) {}

bool Querier::on_report(const wire::IgmpMessage& report, LocalTime now) {
  bool all_taken = true;
  report.for_each([&](wire::Membership membership, bool wanted) {
    if (wanted) {
      all_taken &= on_join(membership, report, now);
    } else {
      on_leave(membership, report.challenge().value_or(wire::kNoChallenge));
    }
  });
  return all_taken;
}

bool Querier::on_join(wire::Membership membership, const wire::IgmpMessage& report, LocalTime now) {
  if (members_.size() >= room_ && !members_.contains(membership)) return false;
  const auto [found, is_new] = members_.try_emplace(membership);
  Member& member = found->second;
  const bool guest = !report.challenge();
  member = {.review = {now + (guest ? kGuestSilence : kSilence)},
            .guest = guest,
            .answers_slowly = guest && (member.answers_slowly || report.is_report_of_version_1())};
  review_due_ = std::min(review_due_, member.review.due);
  if (is_new) listener_.on_membership(port_, membership, true);
  return true;
}

void Querier::on_leave(wire::Membership membership, wire::Challenge answering) {
  const auto found = members_.find(membership);
  if (found == members_.end() || found->second.answers_slowly) return;
  Member& member = found->second;
  if (member.doubt == wire::kNoChallenge) {
    member.review.due = review_due_ = kAtOnce;
  } else if (member.doubt == answering) {
    members_.erase(found);
    listener_.on_membership(port_, membership, false);
  }
}

void Querier::on_carrier(bool up, LocalTime now) {
  if (up == carrier_) return;
  carrier_ = up;
  general_ = {};
  forget_at_ = now + kCarrierGrace;
}

void Querier::run(LocalTime now) {
  if (now < due()) return;
  if (!carrier_) {
    for (const auto& [membership, member] : members_) listener_.on_membership(port_, membership, false);
    members_.clear();
    forget_at_ = LocalTime::never();
    return;
  }
  if (now >= general_.due) {
    ask({}, wire::kNoChallenge);
    general_.advance(now, kGeneralQueryInterval);
  }
  if (now >= review_due_) review(now);
}

void Querier::review(LocalTime now) {
  review_due_ = LocalTime::never();
  for (auto entry = members_.begin(); entry != members_.end();) {
    auto& [membership, member] = *entry;
    if (now >= member.review.due) {
      if (member.guest && member.review.pause == kLongestPause) {
        listener_.on_membership(port_, membership, false);
        entry = members_.erase(entry);
        continue;
      }
      if (member.doubt == wire::kNoChallenge) member.doubt = fresh_challenge();
      ask(membership, member.doubt);
      member.review.advance(now, kLongestPause);
    }
    review_due_ = std::min(review_due_, member.review.due);
    ++entry;
  }
}

void Querier::ask(wire::Membership about, wire::Challenge challenge) {
  wire::QueryBuffer buffer;
  const wire::Ipv4 destination = about.group.bits == 0 ? wire::kAllHosts : about.group;
  out_.send_igmp(port_, destination, wire::build_query(buffer, about, challenge));
}

wire::Challenge Querier::fresh_challenge() {
  if (++last_challenge_ == wire::kNoChallenge) ++last_challenge_;
  return last_challenge_;
}

}  // namespace corvane::fabric
