#include "evidence/condenser.hpp"

#include <algorithm>
#include <utility>

#include "evidence/runs.hpp"
#include "media/cadence.hpp"

namespace corvane::evidence {
namespace {

constexpr Duration kTallyInterval = 64s;

/// Well under the second within which nodes repeat themselves, so that none of those is skipped.
constexpr Duration kStatusInterval = 700ms;

/// Delays, and the readiness of packets that are singled out, share a run while they share one of these bands.
constexpr Duration kBand = 50us;
static_assert(kPromisedSkew % kBand == 0ns, "no run may straddle the promise's limit");

/// In one output's runs, that wait for the other lane's.
constexpr std::size_t kMostHoles = 128;

bool same_band(Duration a, Duration b) { return (a - 1ns) / kBand == (b - 1ns) / kBand; }

bool extend(Played& run, const Played& next) {
  const bool alike = next.singled_out == run.singled_out && (!run.singled_out || same_band(run.ready, next.ready));
  if (!alike || !follows(run, next)) return false;
  run.samples += next.samples;
  run.ready = std::max(run.ready, next.ready);
  return true;
}

template <class T>
T& grown_to(std::vector<T>& list, std::size_t index) {
  if (index >= list.size()) list.resize(index + 1);
  return list[index];
}

TrueTime next_multiple(TrueTime now, Duration interval) { return now + (interval - (now - TrueTime{}) % interval); }

}  // namespace

void Condenser::write(const Record& record) {
  if (pairs_.is_due(now_)) release_pairs(now_);
  // What is held is dated by the record before this one, so a pause or a power cut cannot make a run look longer.
  if (record.at >= runs_due_) flush_what_is_due(record.at);
  if (std::holds_alternative<End>(record.fact)) {
    missed_.clear();  // the run is over, and the node's senders may have left it a moment sooner
    flush();
  }
  if (std::holds_alternative<Boot>(record.fact)) {
    flush();
    captured_.clear();
    played_.clear();
    shown_.clear();
    status_.reset();
  }
  now_ = record.at;
  std::visit([this](const auto& fact) { take(fact); }, record.fact);
}

// A converter in the rig dates its records a little after the turn that they belong to, but a file must be in order.
void Condenser::pass(const Fact& fact) {
  passed_ = std::max(passed_, now_);
  next_.write({passed_, fact});
}

// They are all that shows a box to be running while it waits for a place.
void Condenser::take(const PortCounters& counters) {
  counters_[counters.port] = counters;
  if (now_ - passed_ > 1s) pass(counters_.extract(counters.port).mapped());
}

void Condenser::take(const ClockReading& clock) { pass(ClockReading{clock.reading + std::max(passed_ - now_, 0ns)}); }

void Condenser::take(const SampleClockReading& clock) {
  pass(SampleClockReading{clock.count + std::max(passed_ - now_, 0ns)});
}

// The route's stamps may now go back, so what it did under the old ones must come first.
void Condenser::take(const RouteRenumbered& route) {
  for (const auto& block : pairs_.release_early(route.output, route.stream)) add_played(block.given, block.played);
  close(grown_to(played_, route.output));
  close(grown_to(gaps_, route.output));
  grown_to(missed_, route.output).clear();
  grown_to(running_, route.output) = {route.stream, first_packet(route.stream, route.to)};
  pass(route);
}

void Condenser::take(const Described& stream) {
  foreign_[stream.stream] = stream.samples_per_packet > 0
                                ? media::Format{media::AudioFormat{1, stream.samples_per_packet}}
                                : media::Format{stream.picture};
  pass(stream);
}

media::PacketNumber Condenser::first_packet(StreamId stream, media::SampleTime from) const {
  if (stream < show_.streams.size()) return media::Cadence(show_.streams[stream].media.format).first_heard(from);
  return foreign_.contains(stream) ? media::Cadence(foreign_.at(stream)).first_heard(from) : 0;
}

void Condenser::take(const RouteStarted& route) {
  grown_to(running_, route.output) = {route.stream, first_packet(route.stream, route.from)};
  pass(route);
}

// The route gives its notices again, for what it still covers. One that stopped before it on that output does not.
void Condenser::take(const RouteStopped& route) {
  const Running running = grown_to(running_, route.output);
  std::erase_if(grown_to(missed_, route.output),
                [&](const media::Gap& it) { return it.stream == running.stream && it.first >= running.first; });
  pass(route);
}

template <class Kind>
void Condenser::add(Run<Kind>& run, const Kind& next) {
  if (run.open && extend(*run.open, next)) return;
  close(run);
  run.open = next;
  if (std::exchange(run.begun, next.stream) != next.stream) close(run);
}

template <class Kind>
void Condenser::close(Run<Kind>& run) {
  for (const Kind& next : std::exchange(run.beyond, {})) {
    if (!extend(*run.open, next)) pass(std::exchange(*run.open, next));
  }
  if (run.open) pass(*run.open);
  run.open.reset();
}

void Condenser::take(const Captured& captured) { add(captured_[captured.stream], captured); }

void Condenser::take(const Played& played) {
  if (played.ready_fall_ns > 0) return add_late_packets(played);
  if (!pairs_.hold(now_, played)) add_played(now_, played);
}

// A lane that catches up does so at an even pace. Each piece is as fine as a tally's bucket.
void Condenser::add_late_packets(const Played& run) {
  const std::int64_t packets = run.late_packets;
  const std::int64_t samples = run.samples / packets;
  const Duration step = std::max(Duration{run.ready_fall_ns} / (packets - 1), 1ns);
  for (std::int64_t first = 0, count = 0; first < packets; first += count) {
    Played piece = run;
    piece.ready = run.ready - first * step;
    count = std::clamp<std::int64_t>(piece.ready / 64 / step + 1, 1, packets - first);
    piece.stamp = run.stamp + first * samples;
    piece.fire = run.fire + first * samples;
    piece.samples = static_cast<std::uint32_t>(count * samples);
    add_played(now_, piece);
  }
}

void Condenser::release_pairs(TrueTime now) {
  for (const auto& block : pairs_.release(now)) add_played(block.given, block.played);
}

void Condenser::add_played(TrueTime given, const Played& played) {
  Played next = played;
  next.singled_out = !tally(given, played);
  Run<Played>& run = grown_to(played_, played.output);
  if (!run.open || !fill_hole(run, next)) add(run, next);
}

// Two lanes that take turns each leave holes in their runs, which the other's fill a little later.
bool Condenser::fill_hole(Run<Played>& run, const Played& next) {
  Played in_line = next;
  in_line.stamp = run.open->stamp + run.open->samples;
  in_line.fire = next.fire + (in_line.stamp - next.stamp);
  if (!next.is_tallied || !run.open->is_tallied || !follows(*run.open, in_line)) return false;
  if (next.stamp < in_line.stamp || run.beyond.size() >= kMostHoles) return false;
  run.beyond.insert(std::ranges::upper_bound(run.beyond, next.stamp, {}, &Played::stamp), next);
  const auto rest = std::ranges::find_if(run.beyond, [&](const Played& it) { return !extend(*run.open, it); });
  run.beyond.erase(run.beyond.begin(), rest);
  return true;
}

void Condenser::take(const Shown& shown) { add(grown_to(shown_, shown.output), shown); }

void Condenser::take(const Missed& missed) { grown_to(missed_, missed.gap.output).push_back(missed.gap); }

void Condenser::take(const media::Gap& gap) {
  add(grown_to(gaps_, gap.output), gap);
  std::vector<media::Gap>& noticed = grown_to(missed_, gap.output);
  for (media::Gap& each : noticed) {
    if (each.stream != gap.stream || each.first < gap.first) continue;
    const auto reported = std::clamp<media::PacketNumber>(gap.first + gap.packets - each.first, 0, each.packets);
    each.first += reported;
    each.packets -= static_cast<std::uint32_t>(reported);
  }
  std::erase_if(noticed, [](const media::Gap& each) { return each.packets == 0; });
}

// A packet in doubt may still be tallied when one beyond doubt was as slow: it cannot then be the maximum.
bool Condenser::tally(TrueTime given, const Played& played) {
  if (played.outcome == Outcome::late) return false;
  if (played.ready > slowest_undoubted_) {
    if (!played.is_tallied && doubt_.covers(given)) return false;
    slowest_undoubted_ = played.ready;
  }
  if (!played.is_tallied) ready_.add(played.ready);
  return true;
}

void Condenser::take(const Harmed& harmed) {
  const std::uint64_t key =
      std::uint64_t{harmed.stream} << 32 | std::uint64_t{harmed.port} << 8 | static_cast<std::uint8_t>(harmed.harm);
  const auto [entry, fresh] = harmed_.try_emplace(key, harmed);
  if (fresh) return;
  Harmed& run = entry->second;
  if (continues(run, harmed)) {
    run.packets += harmed.packets;
    run.delay = std::min(run.delay, harmed.delay);
  } else {
    pass(run);
    run = harmed;
  }
}

bool Condenser::continues(const Harmed& run, const Harmed& next) const {
  if (run.stream >= show_.streams.size() || !same_band(run.delay, next.delay)) return false;
  if (const auto* audio = std::get_if<media::AudioFormat>(&show_.streams[run.stream].media.format)) {
    return next.rtp_timestamp == run.rtp_timestamp + run.packets * audio->samples_per_packet;
  }
  return next.rtp_timestamp == run.rtp_timestamp && next.position == run.position + run.packets;
}

void Condenser::take(const timing::ClockStatus& status) {
  if (status_) status_->bound = status.bound;
  if (status_ == status && now_ - status_at_ < kStatusInterval) return;
  status_ = status;
  status_at_ = now_;
  pass(status);
}

void Condenser::take(const media::RouteStats& stats) {
  media::RouteStats& held = stats_.try_emplace(stats.output, stats).first->second;
  const media::RouteStats before = std::exchange(held, stats);
  if (before.stream != stats.stream || before.played > stats.played) return pass(before);  // another route's last
  held.margin = std::min(before.margin, stats.margin);
  if (abs(before.skew) > abs(stats.skew)) held.skew = before.skew;
}

void Condenser::flush() {
  release_pairs();
  for (const std::vector<media::Gap>& noticed : std::exchange(missed_, {})) {
    for (const media::Gap& gap : noticed) take(gap);
  }
  flush_runs();
  flush_reports();
  flush_tallies();
}

void Condenser::flush_what_is_due(TrueTime now) {
  flush_runs();
  if (now >= reports_due_) flush_reports();
  if (now >= tallies_due_) flush_tallies();
  runs_due_ = next_multiple(now, kLongestRun);
  reports_due_ = next_multiple(now, report_interval(now));
  tallies_due_ = next_multiple(now, kTallyInterval);
}

void Condenser::flush_runs() {
  for (auto& [stream, run] : captured_) close(run);
  for (auto& run : played_) close(run);
  for (auto& run : shown_) close(run);
  for (auto& run : gaps_) close(run);
  for (const auto& [key, run] : std::map(harmed_.begin(), harmed_.end())) pass(run);
  harmed_.clear();
}

void Condenser::flush_reports() {
  for (const auto& [port, counters] : std::exchange(counters_, {})) pass(counters);
  for (const auto& [output, stats] : std::exchange(stats_, {})) pass(stats);
}

void Condenser::flush_tallies() {
  for (const ReadyTally& bucket : ready_.buckets()) {
    if (bucket.packets > 0) pass(bucket);
  }
  ready_.clear();
}

}  // namespace corvane::evidence
