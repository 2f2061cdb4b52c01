#include "native/program_ports.hpp"

#include "native/host_clock.hpp"
#include "recording/status_recorder.hpp"

namespace corvane::native {
namespace {

class PortsSink final : public evidence::Sink {
 public:
  explicit PortsSink(ProgramPorts& ports) : ports_(ports) {}

  void write(const evidence::Record& record) override {
    if (const auto* gap = std::get_if<media::Gap>(&record.fact)) ports_.gap_packets += gap->packets;
    if (const auto* port = std::get_if<evidence::PortCounters>(&record.fact))
      ports_.has_carrier.at(port->port) = port->carrier;
    if (const auto* change = std::get_if<evidence::LatencyChanged>(&record.fact)) ports_.latency = change->latency;
  }

 private:
  ProgramPorts& ports_;
};

}  // namespace

void ProgramPorts::follow(const control::NodeSettings& settings) {
  latency = settings.own_latency.value.value_or(settings.latency);
  shortest_latency = settings.own_latencies.with(settings.latency).shortest;
  longest_latency = settings.own_latencies.with(settings.latency).longest;
  if (supplies_inputs()) inputs.follow(settings.inputs);
  outputs.grow_to(settings.outputs, user_ == User::program);
}

void ProgramPorts::set_level(media::OutputId output, media::OutputLevel level, bool is_ramped) {
  if (user_ == User::recorder) level.muted = false;
  outputs.set_level(output, level, is_ramped, count());
}

void ProgramPorts::set_muted(bool muted, media::SampleTime from) {
  if (!is_recorder()) outputs.set_muted(muted, from);
}

void ProgramPorts::set_time(recording::WordClock::Tick tick) {
  if (tick.reading != ShowTime{}) count_ahead_ = Duration{tick.reading.ns - tick.at.ns};
}

void ProgramPorts::set_map(SampleMap map) {
  if (map == map_.load()) return;
  mapped_from_ = count();
  map_ = map;
}

void ProgramPorts::set_clock_status(const timing::ClockStatus& status) {
  state_ = status.state;
  bound = status.bound;
  state_told_at_ = machine_now();
  if (has_time()) outputs.drop_untaken(count());
}

std::unique_ptr<evidence::Sink> ProgramPorts::open_sink() { return std::make_unique<PortsSink>(*this); }

media::SampleTime ProgramPorts::count() const {
  return has_time() ? media::sample_at(ShowTime{machine_now().ns} + count_ahead_.load()) : media::SampleTime{};
}

timing::LockState ProgramPorts::lock_state() const {
  return machine_now() - state_told_at_.load() < recording::kLockLapse ? state_.load() : timing::LockState::unlocked;
}

// The rest record the capture and clear the content, so they are given none.
bool ProgramConverters::capture(const media::Stream& stream, media::PacketNumber packet, MutableBytes content) {
  has_lost_capture_ = false;
  ProgramInput* input = ports_->inputs.find(stream);
  if (input == nullptr) return rest_.capture(stream, packet, content);
  ProgramInput::Captured captured = input->capture(packet, content);
  if (captured == ProgramInput::Captured::awaited) {
    ports_->is_awaited = true;
    input->pad_if_overdue(packet, ports_->count(), media::samples_in(ports_->longest_latency) * 3 / 4);
    captured = input->capture(packet, content);
  }
  has_lost_capture_ = captured == ProgramInput::Captured::lost;
  return captured == ProgramInput::Captured::done && rest_.capture(stream, packet, {});
}

bool ProgramConverters::has_source(const media::Stream& stream) const {
  const ProgramInput* input = ports_->inputs.find(stream);
  if (input == nullptr) return rest_.has_source(stream);
  const bool is_fed = ports_->has_time() && input->is_fed(ports_->count());
  if (!is_fed) ports_->is_awaited = true;
  return is_fed;
}

std::optional<media::SampleTime> ProgramConverters::written_until(const media::Stream& stream) const {
  const ProgramInput* input = ports_->inputs.find(stream);
  return input != nullptr ? std::optional(input->written_until()) : std::nullopt;
}

std::string_view ProgramConverters::source_trouble() const {
  return ports_->inputs.are_all_fed(ports_->count()) ? rest_.source_trouble() : "its program gives it nothing to send";
}

// Any delay at all makes the engine wait to be woken for a packet that is not there yet. Pictures that are later still
// must hurry, to leave the network some of the latency.
Duration ProgramConverters::capture_delay(const media::Stream& stream) const {
  const ProgramInput* input = ports_->inputs.find(stream);
  if (input == nullptr) return rest_.capture_delay(stream);
  return std::max(1ns, std::min(input->usual_lateness(), ports_->shortest_latency.load() * 7 / 8));
}

bool ProgramConverters::play(const media::Block& block) {
  const bool is_late = rest_.read_clock() >= block.fire_time();
  return (is_late || ports_->outputs.play(block)) && rest_.play(block);
}

media::SampleTime ProgramConverters::set_muted(bool muted, media::SampleTime from) {
  from = rest_.set_muted(muted, from);
  ports_->set_muted(muted, from);
  return from;
}

}  // namespace corvane::native
