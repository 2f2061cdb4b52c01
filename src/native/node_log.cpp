#include "native/node_log.hpp"

#include <spdlog/spdlog.h>

#include <array>

#include "base/overloaded.hpp"
#include "evidence/clock_number.hpp"
#include "evidence/forms.hpp"
#include "native/evidence_keeper.hpp"
#include "native/host_clock.hpp"
#include "native/log_time.hpp"
#include "native/shared_wake.hpp"
#include "native/wake_event.hpp"
#include "os/scheduling.hpp"
#include "show/latency.hpp"

namespace corvane::native {
namespace {

constexpr Duration kReportInterval = 1s;

/// A lane's queue grows with its traffic up to this.
constexpr std::size_t kLongestBacklog = 800'000;

/// Fewer than any queue holds.
constexpr std::size_t kRecordsBetweenLooks = 1000;

/// For each output, through half a minute in which its lanes stall all the time and the log's thread never runs.
constexpr std::size_t kRoomForOverload = 2'000;

/// Between looks at the queues of a device that has only its evidence and its log to write.
constexpr Duration kLongestRest = 250ms;

/// At worst a lane writes a record for each packet that the node sends. The show may give it more streams as it runs.
std::size_t room_to_send(const show::Show& show, NodeId node) {
  constexpr std::size_t kRoomForPictures = 16'384;
  const auto sends_pictures = [&](const show::Stream& it) {
    return it.sender == node && std::holds_alternative<media::VideoFormat>(it.media.format);
  };
  if (show.nodes[node].displays > 0 || std::ranges::any_of(show.streams, sends_pictures)) return kRoomForPictures;
  return 2048 + 128 * static_cast<std::size_t>(std::ranges::count(show.streams, node, &show::Stream::sender));
}

template <class Choice>
const char* word(Choice choice) {
  return evidence::words(choice).at(static_cast<std::size_t>(choice));
}

/// With noisy stamps a clock passes between these two reasons all the time, which is no news.
bool is_converging(timing::Reason reason) {
  return reason == timing::Reason::slewing || reason == timing::Reason::bound_too_wide;
}

std::string grandmaster_name(const show::Show& show, timing::ClockIdentity identity) {
  const timing::ClockIdentity node = identity - evidence::clock_number(0);
  if (node < show.nodes.size()) return show.nodes[node].name;
  return identity == 0 ? "none" : fmt::format("{:016x}", identity);
}

void tell_latency(const evidence::LatencyChanged& change) {
  const double ms = seconds(change.latency) * 1e3;
  if (!change.by_sender) return spdlog::info("the latency is now {:g} ms", ms);
  spdlog::warn("the latency is now {:g} ms, as a sender's packets say; this node's file or disk has another", ms);
}

std::string_view reason_for(media::GapCause cause) {
  if (cause == media::GapCause::wrong_stream) {
    return ", because its group carries another stream, sender or format, or one end has only a show file that is "
           "neither the show's first nor an export";
  }
  if (cause == media::GapCause::no_table)
    return ", because this device has no saved routes, or a keeper knows that its disk is out of date; start a "
           "controller";
  return "";
}

}  // namespace

// A tenth of a second or more. With packets, a lane has a record for each that joins no run, and two more for each
// channel that is listened to. Without, it has at most a few for each route in each sweep.
std::size_t NodeLog::room_for(std::size_t thread) const {
  if (thread == 0) return node_.role == show::Role::controller ? 16'384 : 2048 + 2U * node_.outputs;
  // A standby writes only through the first lane's stalls, which are short.
  const std::size_t outputs = thread == 1 ? node_.outputs : node_.outputs / 4;
  if (!wants_packets_) return 1024 + 100 * outputs;
  // After a stall of the whole process, either lane may play a latency's packets at once. The shortest packets give
  // each output 8 records in a millisecond, or 16 with its samples.
  const std::size_t per_ms = wants_samples_ ? 16 : 8;
  const auto latency_ms = static_cast<std::size_t>(latency_.load() / 1ms);
  const std::size_t backlog = std::min(kLongestBacklog, per_ms * latency_ms * node_.outputs);
  return (wants_samples_ ? 16'384 : room_to_send_) + std::max(kRoomForOverload * outputs, backlog);
}

NodeLog::NodeLog(const show::Show& show, NodeId node, std::size_t threads,
                 std::vector<std::unique_ptr<evidence::Sink>> sinks)
    : show_(show),
      node_(show.nodes[node]),
      latency_(show::latency_of(show, node_)),
      sinks_(std::move(sinks)),
      wants_packets_(!sinks_.empty() || spdlog::should_log(spdlog::level::debug)),
      wants_samples_(std::ranges::any_of(
          sinks_, [](const auto& sink) { return dynamic_cast<EvidenceKeeper*>(sink.get()) == nullptr; })),
      room_to_send_(room_to_send(show, node)),
      pace_(threads > 1 && !wants_samples_ ? kLongestRest : DrainPace::kQuietInterval),
      merger_(threads),
      fired_(show.nodes[node].outputs) {
  for (std::size_t thread = 0; thread < threads; ++thread) inputs_.emplace_back(room_for(thread));
  LogTime::set_time_zone(show.timing.time_zone_minutes);
  thread_ = std::jthread([this](const std::stop_token& stop) {
    os::wake_with_others();
    WakeEvent ending;
    const std::stop_callback wake(stop, [&] { ending.raise(); });
    for (TrueTime report_due = machine_now(); !stop.stop_requested();) {
      ending.sleep_until(next_drain());
      drain(false);
      if (machine_now() < report_due) continue;
      report_due = machine_now() + kReportInterval;
      tell_gaps();
    }
    drain(true);
    tell_gaps();
  });
}

NodeLog::Input::Queue::Queue(std::size_t records)
    : memory(SharedMemory::create_unnamed(MessageRing::footprint((records + 1) * evidence::RecordWriter::kMostBytes))) {
  memory.touch(0, 1);
}

void NodeLog::Input::write(const evidence::Record& record) {
  Queue& queue = *newest.load(std::memory_order_acquire);
  in_use.store(&queue, std::memory_order_release);
  if (lost > 0 && record.at != TrueTime::never() && queue.writer.push({record.at, evidence::Lost{lost}})) lost = 0;
  if (lost > 0 || !queue.writer.push(record)) lost += !evidence::is_progress_mark(record);
}

void NodeLog::Input::forecast(Forecast& forecast, std::size_t records) const {
  forecast.will_use(*this);
  in_use.load(std::memory_order_relaxed)->writer.forecast(forecast, records);
}

void NodeLog::Input::make_room(std::size_t records) {
  if (records <= room) return;
  room = records;
  newest = &queues.emplace_back(room);
}

std::size_t NodeLog::Input::pass_on(evidence::RecordMerger& merger, std::size_t thread, bool all) {
  const Queue* last = in_use;
  for (std::size_t taken = 0;; queues.pop_front()) {
    taken += merger.read(thread, queues.front().ring, all || &queues.front() != last);
    if (&queues.front() == last) return taken;
  }
}

void NodeLog::name_stream(StreamId number, bool is_foreign, std::string_view name) {
  if (name.empty()) return;
  for (const auto& sink : sinks_) {
    auto* keeper = dynamic_cast<EvidenceKeeper*>(sink.get());
    if (keeper && number >= show_.streams.size()) keeper->name_stream(number, name);
  }
  const std::scoped_lock lock(names_mutex_);
  names_[number] = is_foreign ? fmt::format("a foreign stream ({})", name) : std::string(name);
}

std::string NodeLog::stream_name(StreamId stream) {
  const std::scoped_lock lock(names_mutex_);
  if (const auto named = names_.find(stream); named != names_.end()) return named->second;
  return stream < show_.streams.size() ? show_.streams[stream].name : "a stream of an earlier table";
}

TrueTime NodeLog::next_drain() const {
  const Duration interval = wake_interval_;
  const TrueTime due = machine_now() + pace_.interval();
  return interval == 0ns ? due : last_wake_until(due, interval);
}

void NodeLog::drain(bool is_last) {
  for (bool has_more = true; has_more; merger_.release(*this, is_last))
    has_more = read_queues(is_last) > 0 && merger_.has_read_ahead();
  pace_.note(std::span(fills_).first(inputs_.size()));
  fills_ = {};
}

std::size_t NodeLog::read_queues(bool all) {
  written_ = 0;
  std::size_t taken = 0;
  for (std::size_t thread = 0; thread < inputs_.size(); ++thread) {
    Input& input = inputs_[thread];
    const bool is_crowded = evidence::is_over_half_full(input.queues.back().ring);
    const std::size_t records = input.pass_on(merger_, thread, all);
    taken += records;
    fills_.at(thread) = {fills_.at(thread).records + records, input.room};
    const std::size_t grown = is_crowded ? std::min(2 * input.room, kLongestBacklog) : 0;
    input.make_room(std::max(room_for(thread), grown));
  }
  return taken;
}

// All that a stalled lane has held back comes at once, and may take longer to write than the queues take to fill.
void NodeLog::write(const evidence::Record& record) {
  if (++written_ >= kRecordsBetweenLooks && !merger_.is_full()) read_queues();
  for (const auto& sink : sinks_) sink->write(record);
  told_until_ = record.at;
  tell(record);
}

void NodeLog::tell(const evidence::Record& record) {
  std::visit(
      Overloaded{
          [&](const timing::ClockStatus& status) { tell_clock(status); },
          [&](const evidence::ClockReading& clock) {
            spdlog::debug("clock read {} when the crystal read {}", clock.reading.ns, record.at.ns);
          },
          [&](const evidence::PortCounters& counters) { tell_port(counters); },
          [&](const evidence::OtherSource& other) { starts_on_backup_ = other.is_first; },
          [&](const evidence::RouteStarted& route) { tell_start(route); },
          [&](const evidence::RouteStopped& route) { spdlog::info("output {} stops", route.output + 1); },
          [](const evidence::LatencyChanged& change) { tell_latency(change); },
          [&](const evidence::Played& played) {
            if (!pairs_.hold(record.at, played)) fired_.add(played);
          },
          [&](const evidence::Shown& shown) { fired_.add(shown); },
          [&](const media::Gap& gap) {
            gap_packets_[{gap.stream, reason_for(gap.cause)}] += gap.packets;
          },
          [&](const media::RouteStats& stats) {
            spdlog::debug("output {}: played {}, gaps {}, lost on red {}, lost on blue {}", stats.output + 1,
                          stats.played, stats.gaps, stats.legs.red.lost, stats.legs.blue.lost);
          },
          [](const evidence::Lost& lost) { spdlog::warn("{} records were lost: the disk is too slow", lost.records); },
          [](const auto&) {},
      },
      record.fact);
  if (!pairs_.is_due(record.at)) return;
  for (const auto& block : pairs_.release(record.at)) fired_.add(block.played);
}

void NodeLog::tell_start(const evidence::RouteStarted& route) {
  spdlog::info("output {} plays {}", route.output + 1, stream_name(route.stream));
  if (!std::exchange(starts_on_backup_, false)) return;
  spdlog::warn(
      "output {} is on its backup source until it is reverted. If the show file names no controller, stop this device, "
      "delete its --disk file, and start it again",
      route.output + 1);
}

void NodeLog::tell_clock(const timing::ClockStatus& status) {
  const bool changed =
      !clock_ || clock_->state != status.state || clock_->grandmaster != status.grandmaster ||
      (clock_->reason != status.reason && !(is_converging(clock_->reason) && is_converging(status.reason)));
  clock_ = status;
  const std::string bound =
      status.bound < 1s ? fmt::format(", within {:.1f} µs", seconds(status.bound) * 1e6) : std::string();
  spdlog::log(changed ? spdlog::level::info : spdlog::level::debug, "clock {} ({}), grandmaster {}{}",
              word(status.state), word(status.reason), grandmaster_name(show_, status.grandmaster), bound);
}

void NodeLog::tell_port(const evidence::PortCounters& counters) {
  const Leg leg = leg_of(counters.port);
  if (std::exchange(carrier_[leg], counters.carrier) != counters.carrier) {
    spdlog::log(counters.carrier ? spdlog::level::info : spdlog::level::warn, "{} is {}", name(leg),
                counters.carrier ? "up" : "down");
  }
  spdlog::debug("{}: in {}, out {}, overflowed {}, no carrier {}, malformed {}, unwanted {}", name(leg),
                counters.frames_in, counters.frames_out, counters.overflowed, counters.no_carrier, counters.malformed,
                counters.unwanted);
}

void NodeLog::tell_gaps() {
  if (fired_.routes > 0) {
    spdlog::debug("converters: {} routes, {} samples fired, {} wrong, {} skipped, by {}", fired_.routes, fired_.samples,
                  fired_.wrong, fired_.skipped, told_until_.ns);
  }
  if (fired_.packets_shown > 0)
    spdlog::debug("displays: {} packets shown, {} wrong", fired_.packets_shown, fired_.wrong_packets);
  for (const auto& [gap, packets] : std::exchange(gap_packets_, {})) {
    spdlog::warn("gap: {} packets of {} were not played{}", packets, stream_name(gap.first), gap.second);
  }
}

}  // namespace corvane::native
