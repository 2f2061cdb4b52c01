// Clocks against their machines' crystals, leaders against each other, and followers against their leaders.
#include <fmt/core.h>

#include <algorithm>

#include "checker/field/judges.hpp"
#include "checker/words.hpp"
#include "show/identity.hpp"

namespace corvane::checker::field {
namespace {

/// The promise's 1 µs in a millisecond, less the 100 ppm by which a machine's crystal may itself be wrong.
constexpr Duration kCertainlyNoStep = 900ns;

/// What `election` and `status` allow, and a second for the dating of two nodes' records.
constexpr Duration kAllowed = 3s;

Duration length_of(Span span) { return end_of(span) - start_of(span); }
Duration length_of(const Spans& times) { return Duration(count(times)); }

void judge_slew(const Inquiry& inquiry) {
  Finding& finding = inquiry.report[Promise::slew];
  std::optional<Duration>& largest = inquiry.report.clocks.largest_step;
  for (const Account& account : inquiry.accounts) {
    for (const Violation& step : account.steps) finding.add(step);
    largest = std::max(largest, account.largest_step);
  }
  finding.exercised |= largest.has_value();
  Coverage& coverage = inquiry.coverage(Promise::slew);
  if (largest)
    coverage.judged = fmt::format("at worst {} in a millisecond, against each machine's crystal", in_words(*largest));
  if (!largest) {
    coverage.unjudged = "any clock, since none locked or played";
  } else if (std::ranges::any_of(inquiry.accounts, &Account::outputs_moved)) {
    coverage.unjudged = "the outputs that moved within their streams, to another time or another latency";
  } else if (*largest > kCertainlyNoStep && finding.violations == 0) {
    coverage.unjudged = "a rate so near the limit, since a crystal may be 100 ppm out";
  }
}

/// A show time may be used twice, after a blackout. So the machines' times of day must show the overlap too.
void judge_rivals(const Inquiry& inquiry, const Account& one, const Account& other) {
  const bool declared = std::ranges::any_of(inquiry.accounts, &Account::declared_voters_off);
  if (declared || one.header.stock_election) return;
  if (length_of(one.leading_locked_by_calendar & other.leading_locked_by_calendar) <= kAllowed) return;
  for (const Span both : one.leading_locked& other.leading_locked) {
    if (length_of(both) <= kAllowed) continue;
    inquiry.report[Promise::election].add(
        {start_of(both), one.name() + " and " + other.name(),
         fmt::format("both led and said locked for {}, though only one can have a quorum", in_words(length_of(both)))});
  }
}

bool may_lead(const Account& account) {
  return account.role() == show::Role::grandmaster || show::is_grandmaster_identity(account.header.node.clock);
}

void judge_election(const Inquiry& inquiry) {
  std::vector<const Account*> leaders;
  Spans shared;
  for (const Account& account : inquiry.accounts) {
    if (!may_lead(account) || account.leading.empty()) continue;
    for (const Account* other : leaders) {
      judge_rivals(inquiry, *other, account);
      shared += other->leading & account.leading;
    }
    leaders.push_back(&account);
  }
  inquiry.coverage(Promise::election) = {
      fmt::format("{} led{}", counted(leaders.size(), "grandmaster"),
                  shared.empty() ? "" : ", two at once for " + in_words(length_of(shared))),
      "how soon each part of the plant had one leader, since it is not known who could reach whom"};
}

void judge_followers_of(const Inquiry& inquiry, const Account& leader) {
  const Spans known = leader.covered + leader.stopped;
  const Spans may_have_led = leader.leading + (Spans(Span{-kForever, kForever}) - known);
  const Spans excused =
      mapped(may_have_led, [](Span span) { return between(start_of(span) - kAllowed, end_of(span) + kAllowed); });
  for (const Account& follower : inquiry.accounts) {
    const auto locked = follower.locked_to.find(leader.header.node.clock);
    if (locked == follower.locked_to.end() || follower.header.stock_election) continue;
    for (const Span span : locked->second - excused) {
      inquiry.report[Promise::status].add(
          {start_of(span), follower.name(),
           fmt::format("said locked to {} for {} while that did not lead", leader.name(), in_words(length_of(span)))});
    }
  }
}

void judge_status(const Inquiry& inquiry) {
  Duration locked{};
  Duration awake{};
  for (const Account& account : inquiry.accounts) {
    if (may_lead(account)) judge_followers_of(inquiry, account);
    if (account.role() != show::Role::device) continue;
    awake += length_of(account.covered);
    for (const auto& [leader, times] : account.locked_to) locked += length_of(times);
  }
  inquiry.report.clocks.locked = locked;
  inquiry.report.clocks.awake = awake;
  inquiry.coverage(Promise::status) = {
      fmt::format("devices said locked {:.1f}% of the time", 100 * inquiry.report.clocks.locked_share()),
      "whether a device that was not locked had a sound path to a grandmaster"};
}

}  // namespace

void judge_clocks(const Inquiry& inquiry) {
  judge_slew(inquiry);
  judge_election(inquiry);
  judge_status(inquiry);
  std::optional<Duration> widest;
  for (const Account& account : inquiry.accounts) widest = std::max(widest, account.widest_bound);
  inquiry.coverage(Promise::time).unjudged = "how far apart the clocks were, which needs true time";
  inquiry.coverage(Promise::align) = {
      widest ? "by its own account, a device that played was up to " + in_words(*widest) + " out" : "",
      "when the samples fired, which needs true time or a measurement at the outputs"};
  inquiry.coverage(Promise::rejoin).unjudged = "which devices were cut off, since faults are not recorded";
}

}  // namespace corvane::checker::field
