// Writes down what a node says about itself, dated in true time, for the checker to hold it to.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "evidence/clock_number.hpp"
#include "evidence/stream_numbers.hpp"
#include "platform/reporter.hpp"
#include "recording/discard_counter.hpp"
#include "recording/witness.hpp"
#include "show/identity.hpp"
#include "timing/limits.hpp"

namespace corvane::recording {

/// A device's hardware shows a lock or holdover only while its program renews that. So a device whose host has stopped
/// it for this long says what it would have said if it had run and heard nothing.
inline constexpr Duration kLockLapse = timing::kLeaderTimeout;

inline timing::ClockStatus lapsed(const timing::ClockStatus& status) {
  return status.state == timing::LockState::unlocked ? status
                                                     : timing::ClockStatus{.reason = timing::Reason::no_source};
}

class StatusRecorder final : public platform::Reporter {
 public:
  StatusRecorder(const show::Show& show, const evidence::StreamNumbers& streams, Witness& witness,
                 DiscardCounter& ports)
      : latency_(show.latency), streams_(streams), witness_(witness), ports_(ports) {
    for (NodeId node = 0; node < show.nodes.size(); ++node) {
      if (show.nodes[node].is_grandmaster()) grandmasters_[identity_of(show.nodes[node])] = node;
    }
  }

  void clock_status(const timing::ClockStatus& status) override {
    status_ = status;
    status_.grandmaster = number_of(status.grandmaster);
    has_lapsed_ = false;
    witness_.write(status_);
  }
  const timing::ClockStatus& last_status() const { return status_; }
  void lapse_lock() {
    has_lapsed_ = lapsed(status_) != status_;
    if (has_lapsed_) witness_.write(lapsed(status_));
  }

  /// The node has run. If it has said nothing new since a lapse, its last status stands again.
  void renew_lock() {
    if (std::exchange(has_lapsed_, false)) witness_.write(status_);
  }
  void route_started(const media::Route& route, media::SampleTime from) override {
    evidence::OtherSource selected{described(route.stream), route.first_channel, true};
    if (route.backup) {
      evidence::OtherSource other{described(route.backup->stream), route.backup->first_channel, false};
      if (route.backup->is_selected) std::swap(selected, other);
      witness_.write(other);
    }
    witness_.write(evidence::RouteStarted{route.output, route.channels, selected.stream, selected.first_channel,
                                          route.delay_samples, from});
  }
  void port_fault(PortId port, const timing::PortFault& fault, std::uint8_t own_domain) override {
    if (on_port_fault) on_port_fault(port, fault, own_domain);
  }
  void stream_named(const media::Stream& stream, std::string_view name) override {
    if (on_name) on_name(streams_.of(stream), stream.dialect.has_value(), name);
  }
  void route_stopped(media::OutputId output, media::SampleTime from) override {
    witness_.write(evidence::RouteStopped{output, from});
  }
  void route_renumbered(const media::Route& route, media::SampleTime from, media::SampleTime to) override {
    witness_.write(evidence::RouteRenumbered{route.output, streams_.of(route.stream), from, to});
  }
  void latency_changed(Duration latency, media::SampleTime from, bool by_sender) override {
    if (std::exchange(latency_, latency) != latency) witness_.write(evidence::LatencyChanged{latency, from, by_sender});
  }
  Duration latency() const { return latency_; }
  void table_status(const control::TableStatus& status) override { witness_.write(status); }
  void table_changed(const control::TableChange& change) override { witness_.write(change); }
  void show_running(std::uint64_t version, Uid node, std::string_view box) override {
    witness_.write(evidence::Runs{version, node, control::key_of(box)});
  }
  void place_changed(Uid node, timing::ClockIdentity clock) override {
    has_place_ = node != 0;
    witness_.write(evidence::Placed{node, clock});
  }
  bool has_place() const { return has_place_; }
  void obeyed(platform::Button button) override { witness_.write(evidence::Obeyed{button}); }
  void gap_noticed(const media::Stream& stream, const media::Gap& gap) override {
    witness_.write(evidence::Missed{numbered(stream, gap)});
  }
  void gap(const media::Stream& stream, const media::Gap& gap) override {
    if (gap.cause == media::GapCause::waiting) described(stream);  // its route may never begin
    witness_.write(numbered(stream, gap));
  }
  void route_stats(const media::Stream& stream, const media::RouteStats& stats) override {
    witness_.write(numbered(stream, stats));
  }
  void discarded(PortId port, platform::Discard why) override { ports_.count_discard(port, why); }

  /// The records have only numbers, so names go this way to whoever wants them.
  std::function<void(StreamId number, bool is_foreign, std::string_view name)> on_name;
  std::function<void(PortId port, const timing::PortFault& fault, std::uint8_t own_domain)> on_port_fault;

 private:
  /// A node keeps its number for a stream that changes its sender or format, and the manifest does not.
  template <class Report>
  Report numbered(const media::Stream& stream, Report report) const {
    report.stream = streams_.of(stream);
    return report;
  }

  timing::ClockIdentity number_of(timing::ClockIdentity clock) const {
    const auto found = grandmasters_.find(clock);
    return found == grandmasters_.end() ? clock : evidence::clock_number(found->second);
  }

  /// Returns the stream's number, and first writes its format if the manifest lacks that.
  StreamId described(const media::Stream& stream) {
    const StreamId number = streams_.of(stream);
    if (!media::is_foreign(number)) return number;
    const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
    witness_.write(audio ? evidence::Described{number, audio->samples_per_packet}
                         : evidence::Described{number, 0, std::get<media::VideoFormat>(stream.format)});
    return number;
  }

  std::map<timing::ClockIdentity, NodeId> grandmasters_;  ///< a copy, because a process of the rig frees its show
  timing::ClockStatus status_;
  bool has_place_ = true;
  bool has_lapsed_ = false;
  Duration latency_;
  const evidence::StreamNumbers& streams_;
  Witness& witness_;
  DiscardCounter& ports_;
};

}  // namespace corvane::recording
