// Writes down what a node says about itself, dated in true time, for the checker to hold it to.
#pragma once

#include "evidence/clock_number.hpp"
#include "physics/discard_counter.hpp"
#include "physics/witness.hpp"
#include "platform/reporter.hpp"
#include "show/identity.hpp"

namespace corvane::physics {

class Testimony final : public platform::Reporter {
 public:
  Testimony(const show::Show& show, Witness& witness, DiscardCounter& ports)
      : show_(show), witness_(witness), ports_(ports) {}

  void clock_status(const timing::ClockStatus& status) override {
    timing::ClockStatus numbered = status;
    numbered.grandmaster = number_of(status.grandmaster);
    witness_.write(numbered);
  }
  void route_started(const media::Route& route, media::SampleTime from) override {
    if (media::is_foreign(route.stream.id)) describe(route.stream);
    witness_.write(evidence::RouteStarted{route.output, route.channels, route.stream.id, route.first_channel,
                                          route.delay_samples, from});
  }
  void route_stopped(media::OutputId output, media::SampleTime from) override {
    witness_.write(evidence::RouteStopped{output, from});
  }
  void table_status(const routing::TableStatus& status) override { witness_.write(status); }
  void gap(const media::Gap& gap) override { witness_.write(gap); }
  void route_stats(const media::RouteStats& stats) override { witness_.write(stats); }
  void discarded(PortId port, platform::Discard why) override { ports_.count_discard(port, why); }

 private:
  timing::ClockIdentity number_of(timing::ClockIdentity clock) {
    if (std::exchange(last_clock_, clock) == clock) return last_number_;
    const std::optional<NodeId> node = show::node_with_clock(show_, clock);
    return last_number_ = node ? evidence::clock_number(*node) : clock;
  }

  void describe(const media::Stream& stream) {
    const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
    witness_.write(audio ? evidence::Described{stream.id, audio->samples_per_packet}
                         : evidence::Described{stream.id, 0, std::get<media::VideoFormat>(stream.format)});
  }

  const show::Show& show_;
  Witness& witness_;
  DiscardCounter& ports_;
  timing::ClockIdentity last_clock_ = 0;
  timing::ClockIdentity last_number_ = 0;
};

}  // namespace corvane::physics
