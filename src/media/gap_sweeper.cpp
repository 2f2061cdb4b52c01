#include "media/gap_sweeper.hpp"

#include <algorithm>
#include <utility>

namespace corvane::media {
namespace {

constexpr Duration kStatsInterval = 1s;

/// A turn takes no further stream once it has swept this many routes.
constexpr std::size_t kRoutesInATurn = 128;

/// On the grid of show time, so that a late turn does not push the next one later.
ShowTime next_multiple(ShowTime now, Duration step) { return now - Duration{now.ns} % step + step; }

}  // namespace

void GapSweeper::start() { next_stats_ = clock_.now() + kStatsInterval; }

ShowTime GapSweeper::run() {
  if (!is_in_round_) {
    if (index_.all().empty() && patcher_.sounding_out().empty()) return ShowTime::never();
    if (clock_.now() + rest_ < next_round_) return next_round_;
    begin_round();
  }
  is_in_round_ = !go_on();
  return is_in_round_ ? clock_.now() : next_round_;
}

void GapSweeper::begin_round() {
  const ShowTime now = clock_.now();
  outages_known_until_ = sample_at(now);
  while (outages_.size() + 1 < outages_.capacity()) {
    const std::optional<Outage> outage = actions_.take_outage(outages_known_until_);
    if (!outage) break;
    outages_.push_back({*outage, GapCause::overrun});
  }
  if (const std::optional<SampleSpan> muted = take_muted()) outages_.push_back({{*muted}, GapCause::muted});
  next_round_ = rest_ > 0ns ? now + kSweepInterval : next_multiple(now, kSweepInterval);
  if (now >= next_stats_) stats_due_ = std::exchange(next_stats_, next_multiple(now, kStatsInterval));
  next_stream_ = 0;
  left_sounding_ = patcher_.sounding_out().size();
}

/// True when the round is over.
bool GapSweeper::go_on() {
  std::size_t swept = 0;
  for (; left_sounding_ > 0; --left_sounding_) {
    if (swept++ >= kRoutesInATurn) return false;
    PlayoutList<Patcher>& sounding = patcher_.sounding_out();
    Playout& playout = sounding.front();
    sounding.splice(sounding.end(), sounding, sounding.begin());
    note_outages(playout);
    if (playout.silent_from() <= outages_known_until_) patcher_.forget(playout);
  }
  for (; next_stream_ < index_.all().size(); ++next_stream_) {
    if (swept >= kRoutesInATurn) return false;
    Subscription& subscription = *index_.all()[next_stream_];
    MergedStream& stream = subscription.merged;
    swept += stream.playouts().size();
    if (!outages_.empty()) {
      for (Playout& playout : stream.playouts()) note_outages(playout);
    }
    next_round_ = std::min(next_round_, stream.sweep(clock_.heard_until()));
    if (subscription.stats_reported >= stats_due_) continue;
    subscription.stats_reported = stats_due_;
    stream.report_stats();
  }
  outages_.clear();
  stats_due_ = {};
  return true;
}

void GapSweeper::note_outages(Playout& playout) const {
  for (const auto& [outage, cause] : outages_) {
    if (outage.touches(playout.route().output, playout.route().channels)) playout.note_outage(outage, cause);
  }
}

void GapSweeper::note_muted(bool muted, SampleTime from) {
  // A sound card unmutes a little ahead, so the last muting may not be over yet.
  report_muted();
  if (muted && muted_) note_muted_everywhere(*muted_);
  if (muted) muted_ = {from, sample_at(kLastCount)};
  if (!muted && muted_) muted_->until = from;
}

std::optional<SampleSpan> GapSweeper::take_muted() {
  if (!muted_) return std::nullopt;
  const SampleSpan past{muted_->from, std::min(muted_->until, sample_at(clock_.now()))};
  muted_->from = std::max(past.from, past.until);
  if (muted_->from >= muted_->until) muted_.reset();
  return past.from < past.until ? std::optional(past) : std::nullopt;
}

void GapSweeper::report_muted() {
  if (const std::optional<SampleSpan> muted = take_muted()) note_muted_everywhere(*muted);
}

// A route takes outages in order, and ignores one that it has had.
void GapSweeper::note_muted_everywhere(SampleSpan span) {
  const auto tell = [&](auto& playouts) {
    for (Playout& playout : playouts) {
      note_outages(playout);
      playout.note_outage(span, GapCause::muted);
    }
  };
  tell(patcher_.sounding_out());
  for (Subscription* subscription : index_.all()) tell(subscription->merged.playouts());
}

}  // namespace corvane::media
