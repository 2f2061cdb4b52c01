#include "checker/field/stretch_reader.hpp"

#include <fmt/core.h>

#include <cmath>

#include "checker/words.hpp"
#include "control/validate.hpp"
#include "evidence/clock_number.hpp"

namespace corvane::checker::field {
namespace {

/// The promise's 1 µs in a millisecond, and the 100 ppm by which a machine's crystal may itself be wrong.
constexpr Duration kCertainStep = 1100ns;
constexpr Duration kSetClockWithin = 2s;

/// A status is repeated every second, so one that is older than this says nothing: the node was not running.
constexpr Duration kStatusLasts = 1200ms;

/// A node that runs reads its clock this often.
constexpr Duration kReadingInterval = 250ms;

// Both are in running time. A receiver needs 110 ms to report a gap.
constexpr Duration kTimeToReport = 1s;
constexpr Duration kSwitchTakes = 2s;

/// Where evidence breaks off, one lane's last packets may be in it, and the other's earlier ones not yet.
constexpr Duration kLanesHold = 200ms;

/// Packets are not counted beyond this, so that their times fit in 64 bits.
constexpr media::SampleTime kLastStamp = media::sample_at(ShowTime{} + 24h * 365 * 97);

}  // namespace

StretchReader::StretchReader(const evidence::SegmentHeader& header, Account& account)
    : header_(header),
      account_(account),
      calendar_offset_(header.booted_calendar.ns - header.booted.ns),
      offset_(calendar_offset_),
      at_(header.booted) {
  for (StreamId stream = 0; stream < header.streams.size(); ++stream) formats_[stream] = header.streams[stream].format;
}

void StretchReader::read(const evidence::Record& record, bool carried) {
  at_ = record.at;
  carried_ = carried;
  if (!began_) began_ = at_;
  std::visit([this](const auto& fact) { take(fact); }, record.fact);
}

void StretchReader::end_stretch() {
  if (!began_) return;
  close_status();
  close_state();
  account_.covered += between(*began_ + offset_, now());
  const ShowTime judged = recent_counts_.empty() ? ShowTime{} : recent_counts_.front().value;
  for (auto& [output, open] : open_) {
    close_route(open, media::sample_at(std::max(judged, ShowTime{})));
    open.from.reset();
  }
  for (auto& [key, route] : routes_) {
    const std::int64_t wait = route.cadence.playout_offset(header_.latency);
    route.running -= Span{route.cadence.first_from({std::max(media::sample_at(judged).n - wait, 0L)}), kForever};
    route.played -= unfired_[key];
    for (const Span packets : unfired_[key])
      route.covered -= Span{route.cadence.stamp(packets.lower()).n, route.cadence.stamp(packets.upper()).n};
    account_.routes.push_back(std::move(route));
  }
  unfired_.clear();
  for (const auto& [stream, packets] : captured_) {
    account_.captured[stream] += packets;
    const Span all = hull(packets);
    const bool is_whole = ended_ || header_.lanes < 2;
    account_.sending[stream] += all & Span{-kForever, all.upper() - (is_whole ? 0 : held_by_lanes_[stream])};
  }
  routes_.clear();
  samples_.clear();
  captured_.clear();
  clock_.clear();
  sample_clock_.clear();
  recent_counts_.clear();
  listed_.clear();
  status_.reset();
  began_.reset();
}

void StretchReader::take(const evidence::Boot& /*boot*/) {
  account_.boots.push_back(now());
  account_.lives.push_back({at_ + calendar_offset_});
}

void StretchReader::take(const evidence::End& /*end*/) {
  ended_ = true;
  if (!account_.lives.empty()) account_.lives.back().stopped = at_ + calendar_offset_;
}

void StretchReader::take(const evidence::Lost& lost) {
  if (!carried_) {
    account_.holes.push_back(
        {now(), account_.name(),
         fmt::format("{} could not be written in time, and its routes are unknown until it restarts",
                     counted(lost.records, "record"))});
    end_stretch();
  }
  knows_routes_ = false;
  open_.clear();
}

void StretchReader::take(const evidence::Placed& place) {
  close_state();
  has_left_ = place.node == 0;
  if (!has_left_) account_.boots.push_back(now());
}

// ---- Clocks

void StretchReader::take(const evidence::ClockReading& clock) {
  if (account_.role() == show::Role::controller) {
    offset_ = Duration{clock.reading.ns - at_.ns};
    return;
  }
  look_for_step(clock_, clock.reading, "clock");
  if (std::exchange(separate_at_, std::nullopt) != at_) read_sample_clock(clock.reading);
}

void StretchReader::take(const evidence::SampleClockReading& clock) {
  separate_at_ = at_;
  read_sample_clock(clock.count);
}

void StretchReader::read_sample_clock(ShowTime count) {
  // While the two clocks are one, its step is counted once.
  if (separate_at_ || !sample_clock_.empty()) look_for_step(sample_clock_, count, "sample clock");
  if (!separate_at_) sample_clock_.clear();
  offset_ = Duration{count.ns - at_.ns} + renumbering_;
  running_ += std::min(at_ - std::exchange(read_at_, at_), kReadingInterval);
  if (!settled_at_ && running_ - state_began_ >= kSwitchTakes) settled_at_ = at_;
  recent_counts_.push_back({running_, count});
  while (recent_counts_.size() > 1 && running_ - recent_counts_[1].at >= kTimeToReport) recent_counts_.pop_front();
}

void StretchReader::look_for_step(Readings& readings, ShowTime value, std::string_view clock) {
  while (readings.size() > 1 && at_ - readings.front().at > 1ms) readings.pop_front();
  Duration worst{};
  for (const Reading& earlier : readings) {
    const Duration elapsed = at_ - earlier.at;
    const double milliseconds_elapsed = milliseconds(std::max<Duration>(elapsed, 1ms));
    worst = std::max(worst, from_seconds(seconds(abs(value - earlier.value - elapsed)) / milliseconds_elapsed));
  }
  const bool is_step = worst > kCertainStep;
  const bool ordered = is_step && &readings == &clock_ && at_ <= may_step_until_;
  if (ordered) may_step_until_.reset();
  if (is_committed_ && !ordered && !readings.empty()) {
    account_.largest_step = std::max(account_.largest_step.value_or(0ns), worst);
    if (is_step) {
      account_.steps.push_back(
          {now(), account_.name(), fmt::format("its {} moved by {} in a millisecond", clock, in_words(worst))});
    }
  }
  if (is_step) readings.clear();
  readings.push_back({at_, value});
}

void StretchReader::take(const evidence::Renumbered& move) {
  const Duration by = media::time_of(move.to) - media::time_of(move.from);
  renumbering_ = carried_ ? by : renumbering_ + by;
}

void StretchReader::take(const evidence::Obeyed& order) {
  if (order.button == platform::Button::set_clock) may_step_until_ = at_ + kSetClockWithin;
  account_.declared_voters_off |= order.button == platform::Button::declare_off;
}

void StretchReader::take(const timing::ClockStatus& status) {
  close_status();
  status_ = status;
  status_at_ = at_;
  if (status.reason != timing::Reason::no_show_time && !account_.lives.empty() && !account_.lives.back().had_time)
    account_.lives.back().had_time = at_ + calendar_offset_;
  is_committed_ |= status.state == timing::LockState::locked;
  if (!routes_.empty() && status.bound != Duration::max())
    account_.widest_bound = std::max(account_.widest_bound.value_or(0ns), status.bound);
}

void StretchReader::close_status() {
  if (!status_) return;
  const TrueTime until = std::min(at_, status_at_ + kStatusLasts);
  const Span span = between(status_at_ + offset_, until + offset_);
  const timing::ClockIdentity leader = identity_of(status_->grandmaster);
  const bool locked = status_->state == timing::LockState::locked;
  if (leader != header_.node.clock) {
    if (locked) account_.locked_to[leader] += span;
    return;
  }
  account_.leading += span;
  if (!locked) return;
  account_.leading_locked += span;
  account_.leading_locked_by_calendar += between(status_at_ + calendar_offset_, until + calendar_offset_);
}

timing::ClockIdentity StretchReader::identity_of(timing::ClockIdentity numbered) const {
  const timing::ClockIdentity place = numbered - evidence::clock_number(0);
  return place < header_.nodes.size() ? header_.nodes[place].clock : numbered;
}

// ---- Media

StreamId StretchReader::key_of(StreamId stream) const {
  return stream < header_.streams.size() ? header_.streams[stream].key : stream;
}

void StretchReader::take(const evidence::Described& stream) {
  const media::Format format = stream.samples_per_packet > 0
                                   ? media::Format{media::AudioFormat{1, stream.samples_per_packet}}
                                   : media::Format{stream.picture};
  if (control::makes_sense(media::Stream{.format = format})) formats_[stream.stream] = format;
}

RouteAccount* StretchReader::route_of(media::OutputId output, StreamId stream) {
  if (!formats_.contains(stream)) return nullptr;
  const auto [place, is_new] =
      routes_.try_emplace({output, stream}, RouteAccount{output, key_of(stream), media::Cadence(formats_.at(stream))});
  place->second.renumbering = renumbering_;
  place->second.ahead_of_calendar = offset_ - calendar_offset_;
  return &place->second;
}

void StretchReader::take(const evidence::Captured& captured) {
  if (captured.packets == 0 || captured.first < 0 || captured.first >= kForever) return;
  captured_[key_of(captured.stream)] += Span{captured.first, captured.first + captured.packets};
  // Packets are numbered from the start of show time, so the number of a recent one gives their rate.
  const double packets_a_second = static_cast<double>(captured.first) / std::max(seconds(now() - TrueTime{}), 1.0);
  const auto format = formats_.find(captured.stream);
  held_by_lanes_[key_of(captured.stream)] =
      format != formats_.end() ? media::Cadence(format->second).first_from({media::samples_in(kLanesHold)})
                               : std::llround(packets_a_second * seconds(kLanesHold));
}

void StretchReader::take(const evidence::RouteStarted& route) {
  close_state();
  if (const auto earlier = open_.find(route.output); earlier != open_.end()) close_route(earlier->second, route.from);
  const std::optional<evidence::OtherSource> other = std::exchange(other_source_, {});
  open_.insert_or_assign(route.output, OpenRoute{route, carried_ ? std::nullopt : std::optional(route.from), other});
  if (!other) return;
  paired_with_[{route.output, route.stream}].insert(other->stream);
  paired_with_[{route.output, other->stream}].insert(route.stream);
}

void StretchReader::take(const evidence::RouteStopped& route) {
  close_state();
  if (const auto open = open_.extract(route.output)) close_route(open.mapped(), route.from);
}

/// Stamps may now go back, so the route's account is closed, and another begun.
void StretchReader::take(const evidence::RouteRenumbered& route) {
  const auto open = open_.find(route.output);
  if (open != open_.end() && open->second.route.stream == route.stream) {
    close_route(open->second, route.from);
    open->second.from = route.to;
  }
  if (auto old = routes_.extract({route.output, route.stream})) account_.routes.push_back(std::move(old.mapped()));
  std::erase_if(samples_, [&](const auto& each) { return std::get<0>(each.first) == route.output; });
  account_.outputs_moved = true;
}

void StretchReader::close_route(const OpenRoute& open, media::SampleTime until) {
  RouteAccount* route = route_of(open.route.output, open.route.stream);
  if (!route || !open.from || *open.from >= until) return;
  route->running += Span{route->cadence.first_from(*open.from), route->cadence.first_heard(until)};
}

void StretchReader::note_first_packet(const RouteAccount& route, media::PacketNumber packet) {
  const auto open = open_.find(route.output);
  if (open == open_.end() || open->second.from || key_of(open->second.route.stream) != route.stream) return;
  // A gap from before this packet may have been reported in the evidence that is missing. So may one just after it.
  open->second.from = route.cadence.stamp(packet) + media::samples_in(header_.latency + kTimeToReport);
}

void StretchReader::note_played(RouteAccount& route, Span packets, const media::Displacement& displacement) {
  is_committed_ = true;
  account_.outputs_moved |= displacement.lag != 0ns && !route.cadence.is_video();
  note_first_packet(route, packets.upper());
  route.played += packets;
  route.played_by_shift[displacement.packets] += packets;
}

// A node with no show file numbers the streams in its own way, and so expects another signal than its senders make.
void StretchReader::note_content(RouteAccount& route, Span packets, evidence::Outcome outcome) const {
  if (account_.header.nodes.empty()) return;
  if (outcome == evidence::Outcome::wrong) route.wrong += packets;
  if (outcome == evidence::Outcome::wrong || outcome == evidence::Outcome::intact) route.compared += packets;
}

void StretchReader::take(const evidence::Played& played) {
  RouteAccount* route = route_of(played.output, played.stream);
  if (!route || route->cadence.is_video() || played.outcome == evidence::Outcome::late || played.samples == 0) return;
  const media::SampleTime end = played.stamp + played.samples;
  const std::int64_t fire_offset = played.fire - played.stamp;
  Spans& earlier = samples_[{played.output, played.stream, fire_offset}];
  const Span samples{played.stamp.n, end.n};
  for (const Span twice : earlier& samples)
    route->played_twice +=
        Span{route->cadence.first_heard({twice.lower()}), route->cadence.first_from({twice.upper()})};
  earlier += samples;
  for (const StreamId other : paired_with_[{played.output, played.stream}]) {
    if (RouteAccount* others = route_of(played.output, other)) others->covered += samples;
  }
  const Span packets{route->cadence.first_heard(played.stamp), route->cadence.first_from(end)};
  note_played(*route, packets, played.displacement);
  note_content(*route, packets, played.outcome);

  const auto open = open_.find(played.output);
  if (open == open_.end() || open->second.route.stream != played.stream || played.stamp < open->second.route.from)
    return;
  account_.outputs_moved |= std::exchange(open->second.fire_offset, fire_offset).value_or(fire_offset) != fire_offset;
}

void StretchReader::take(const evidence::Shown& shown) {
  RouteAccount* route = route_of(shown.output, shown.stream);
  if (!route || shown.outcome == evidence::Outcome::late || shown.packets == 0) return;
  if (shown.first < 0 || shown.first > route->cadence.first_from(kLastStamp)) return;
  const Span packets{shown.first, shown.first + shown.packets};
  route->played_twice += route->played & packets;
  note_played(*route, packets, shown.displacement);
  note_content(*route, packets, shown.outcome);
}

void StretchReader::take(const media::Gap& gap) {
  RouteAccount* route = route_of(gap.output, gap.stream);
  if (!route || gap.packets == 0 || gap.first < 0 || gap.first > route->cadence.first_from(kLastStamp)) return;
  const Span packets{gap.first, gap.first + gap.packets};
  note_first_packet(*route, packets.upper());
  if (gap.cause == media::GapCause::overrun) route->overrun += packets;
  if (gap.cause == media::GapCause::waiting) route->running += packets;
  route->reported_twice += route->reported & packets;
  route->reported += packets;
  if (gap.cause == media::GapCause::overrun || (has_muted_ && gap.cause == media::GapCause::muted))
    unfired_[{gap.output, gap.stream}] += packets;
}

// ---- Routes

void StretchReader::take(const control::TableStatus& table) {
  close_state();
  table_ = table;
}

void StretchReader::close_state() {
  state_began_ = running_;
  const std::optional<TrueTime> from = std::exchange(settled_at_, std::nullopt);
  if (!from || !table_ || !knows_routes_) return;
  SettledState state{between(*from + offset_, now()), header_.booted + offset_, *table_};
  state.life = header_.boot_id;
  state.has_left = has_left_;
  for (const auto& [output, open] : open_) {
    evidence::RouteStarted route = open.route;
    route.stream = key_of(route.stream);
    std::optional<evidence::OtherSource> other = open.other;
    if (other) other->stream = key_of(other->stream);
    add_route(state.outputs, route, other);
  }
  account_.states.push_back(std::move(state));
}

void StretchReader::take(const evidence::AcknowledgedTable& table) {
  const auto routes = std::exchange(listed_, {});
  if (routes.size() != table.routes) return;
  Acknowledged& listed = account_.tables.emplace_back(Acknowledged{now(), table.receiver, table.version});
  for (const auto& [route, backup] : routes) add_route(listed.outputs, route, backup);
}

}  // namespace corvane::checker::field
