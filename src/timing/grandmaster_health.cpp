#include "timing/grandmaster_health.hpp"

#include <algorithm>

namespace corvane::timing {
namespace {

/// A new leader's links may be poor for so long from noise that ended before its election. Later a lull is no excuse,
/// as the stamps may be bad only now and then.
constexpr Duration kUnlearning = 3s;

/// In a stock election, a leader that failed takes the lead back once it has had a good link for this long, which
/// is still within the 10 s that a plant has to settle. It does so only once, as a fault may come and go.
constexpr Duration kRecovered = 5s;

/// A backup that failed too when it tried to lead may try again after this long with a good link.
constexpr Duration kWellAgain = 10s;

}  // namespace

void GrandmasterHealth::note_links(LinkQuality links, LocalTime now) {
  good_since_ = links == LinkQuality::good ? std::min(good_since_, now) : LocalTime::never();
  if (has_had_good_link_for(kRecovered, now) && failures_ == 1) has_failed_ = false;
  if (has_had_good_link_for(kWellAgain, now)) has_led_failing_ = false;
}

void GrandmasterHealth::note_as_follower(LinkQuality links, TermId term, Duration tenure, LocalTime now) {
  note_links(links, now);
  poor_since_.reset();
  if (links == LinkQuality::recovering && !has_failed_ && tenure < kFailing) passed_over_in_ = term;
}

bool GrandmasterHealth::note_as_leader(LinkQuality links, const LeaderTerm& term, Duration tenure, LocalTime now) {
  note_links(links, now);
  if (links == LinkQuality::recovering) recovering_in_ = term.id;
  if ((links == LinkQuality::poor || links == LinkQuality::recovering) && !poor_since_) poor_since_ = now;
  if (links == LinkQuality::good || (links == LinkQuality::unknown && !term.failing)) poor_since_.reset();
  const bool is_excused = recovering_in_ == term.id && tenure < kUnlearning;
  const bool is_failing = poor_since_ && now - *poor_since_ >= kFailing && !is_excused;
  has_led_failing_ |= is_failing;
  return is_failing;
}

void GrandmasterHealth::note_replaced() {
  has_failed_ = true;
  ++failures_;
}

void GrandmasterHealth::note_followed(TermId term, LocalTime now) {
  if (good_since_ <= now) well_followed_ = term;
}

// Under noise on every link, a backup's own may merely recover first, or be good for a moment. Behind switches that
// forward PTP, its only link is the one to the leader, and then it is enough that this link was good before. If it
// never was, either end may be at fault, so the backup tries once.
bool GrandmasterHealth::may_do_better(TermId term, bool is_neighbour, bool link_could_lock, Duration tenure,
                                      LocalTime now) const {
  if (has_had_good_link_for(2 * kFailing, now)) return true;
  if (!is_neighbour) return false;
  return well_followed_ == term || (!has_led_failing_ && link_could_lock && tenure >= 2 * kFailing);
}

}  // namespace corvane::timing
