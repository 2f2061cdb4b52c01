// The C interface of include/corvane.h, over the same device that `corvane device` runs.
#include "corvane.h"

#include <future>
#include <thread>

#include "base/log.hpp"
#include "launch/node_command.hpp"
#include "library/cable_signal.hpp"
#include "media/cadence.hpp"
#include "native/program_ports.hpp"

namespace media = corvane::media;
using corvane::native::PictureRing;
using corvane::native::ProgramInput;
using corvane::native::ProgramPorts;
using corvane::native::SampleMap;
using namespace std::chrono_literals;

struct corvane_device {  // NOLINT(readability-identifier-naming): a name in C
  ProgramPorts ports{ProgramPorts::User::program};
  std::promise<std::string> start;  ///< why it could not, or nothing
  std::once_flag start_told;
  std::atomic<bool> has_stopped = false;
  corvane::library::CableSignal cable_signal;
  std::atomic<bool> accepts_cables = false;
  std::jthread thread;
};

namespace {

std::string run_device(corvane_device& device, std::vector<std::string> words, const std::stop_token& closing) {
  namespace cli = corvane::cli;
  const auto run = [&](const corvane::assembly::Boot& boot, corvane::native::Options options) {
    if (options.card.has_sound() || options.record)
      return corvane::Result<>(corvane::fail("a program is its own sound card; leave out --card, --jack and --record"));
    options.program = &device.ports;
    options.accepts_cables = &device.accepts_cables;
    return corvane::native::run_node(boot, options, [&] {
      std::call_once(device.start_told, [&] { device.start.set_value(""); });
      if (device.cable_signal.has_come()) device.accepts_cables = true;
      return closing.stop_requested();
    });
  };
  try {
    CLI::App options("", "device");
    const auto insecure = std::make_shared<bool>();
    cli::declare_insecure(options, *insecure);
    const cli::Action action =
        cli::declare_node_command(options, {.run = run, .insecure = insecure, .log = STDERR_FILENO});
    std::ranges::reverse(words);
    options.parse(words);
    const corvane::Result<cli::Exit> ran = action();
    return ran ? "" : ran.error().message;
  } catch (const std::exception& error) {
    return error.what();
  }
}

corvane_format format_of(const media::Format& format) {
  if (const auto* audio = std::get_if<media::AudioFormat>(&format)) return {.channels = audio->channels};
  const auto& video = std::get<media::VideoFormat>(format);
  return {0, video.width, video.height, static_cast<std::int32_t>(video.rate_numerator),
          static_cast<std::int32_t>(video.rate_denominator)};
}

/// Sums of samples overflow beyond the year 2067.
constexpr std::int64_t kEndOfTime = std::int64_t{1} << 47;

bool is_time(std::int64_t sample) { return sample >= 0 && sample < kEndOfTime; }

template <class Write>
int send(corvane_device* device, int stream, std::int64_t sample, Write write) {
  ProgramInput* input = device->ports.inputs.at(stream);
  if (input == nullptr || !is_time(sample)) return CORVANE_INVALID;
  if (const std::int64_t now = corvane_now(device); now < 0) return static_cast<int>(now);
  const ProgramInput::Written written = write(*input, device->ports.count(), device->ports.map());
  if (device->ports.is_awaited.exchange(false)) device->ports.wake.raise();
  return std::array<int, 4>{0, CORVANE_NOT_YET, CORVANE_TOO_LATE, CORVANE_INVALID}.at(
      static_cast<std::size_t>(written));
}

bool has_outputs(const corvane_device* device, int first, int count) {
  return first >= 0 && count > 0 && std::size_t(first) + std::size_t(count) <= device->ports.outputs.size();
}

}  // namespace

corvane_device* corvane_open(const char* const* arguments, char* error, size_t error_size) {
  std::vector<std::string> words;
  while (*arguments != nullptr) words.emplace_back(*arguments++);
  auto device = std::make_unique<corvane_device>();
  std::future<std::string> start = device->start.get_future();
  device->thread = std::jthread([&own = *device, words](const std::stop_token& closing) {
    std::string trouble = run_device(own, words, closing);
    own.has_stopped = true;
    std::call_once(own.start_told, [&] { own.start.set_value(std::exchange(trouble, "")); });
    if (!trouble.empty()) corvane::print_log("corvane: {}\n", trouble);
  });
  const std::string trouble = start.get();
  if (trouble.empty()) return device.release();
  if (error_size > 0) *fmt::format_to_n(error, error_size - 1, "{}", trouble).out = '\0';
  return nullptr;
}

void corvane_close(corvane_device* device) {
  while (device != nullptr && !device->has_stopped && !device->ports.inputs.finish(device->ports.count()))
    std::this_thread::sleep_for(2ms);
  std::default_delete<corvane_device>()(device);
  corvane::flush_log();
}

int64_t corvane_now(const corvane_device* device) {
  if (device->has_stopped) return CORVANE_STOPPED;
  const ProgramPorts& ports = device->ports;
  return ports.has_time() ? ports.map().show_time(ports.count()).n : std::int64_t{CORVANE_NOT_YET};
}

int64_t corvane_time_jumps(const corvane_device* device) { return device->ports.map().renumbering; }

int64_t corvane_wait(const corvane_device* device, int64_t sample) {
  constexpr std::int64_t kLongest = media::samples_in(100ms);
  const std::int64_t now = corvane_now(device);
  const std::int64_t left = now < 0 ? kLongest : std::clamp(sample, now, now + kLongest) - now;
  std::this_thread::sleep_for(media::time_of({left}) - corvane::ShowTime{});
  return corvane_now(device);
}

corvane_status corvane_get_status(const corvane_device* device) {
  const ProgramPorts& ports = device->ports;
  return {.clock = static_cast<std::int32_t>(ports.lock_state()),
          .red_up = ports.has_carrier[0] ? 1 : 0,
          .blue_up = ports.has_carrier[1] ? 1 : 0,
          .outputs = static_cast<std::int32_t>(ports.outputs.size()),
          .latency = media::samples_in(ports.latency),
          .bound_ns = ports.bound.load().count(),
          .gap_packets = ports.gap_packets};
}

int corvane_find_stream(const corvane_device* device, const char* name, corvane_format* format) {
  const std::optional<std::size_t> number = device->ports.inputs.number_of(name);
  const ProgramInput* input = number ? device->ports.inputs.at(*number) : nullptr;
  if (input == nullptr) return CORVANE_INVALID;
  *format = format_of(input->source().stream.format);
  return static_cast<int>(*number);
}

int corvane_send_audio(corvane_device* device, int stream, int64_t first, const int32_t* samples, size_t frames) {
  if (frames > media::kSampleRate) return CORVANE_INVALID;
  return send(device, stream, first, [&](ProgramInput& input, media::SampleTime now, SampleMap map) {
    return input.write_audio({first}, {samples, frames * format_of(input.source().stream.format).channels}, now, map);
  });
}

int64_t corvane_receive_audio(corvane_device* device, int output, int channels, int64_t first, int32_t* samples,
                              size_t frames) {
  if (const std::int64_t error = corvane_now(device); error < 0) return error;
  const SampleMap map = device->ports.map();
  const std::int64_t now = map.show_time(device->ports.count()).n;
  if (!has_outputs(device, output, channels) || frames > media::kSampleRate) return CORVANE_INVALID;
  if (first > now + media::kMaxDelaySamples) return CORVANE_NOT_YET;
  if (first < now - media::samples_in(50s)) return CORVANE_TOO_LATE;
  std::size_t missing = 0;
  for (int channel = 0; channel < channels; ++channel) {
    missing +=
        device->ports.outputs.take_audio(output + channel, map.count({first}), frames, samples + channel, channels);
  }
  return static_cast<std::int64_t>(missing);
}

int64_t corvane_next_picture(const corvane_device* device, int stream, int64_t from) {
  const ProgramInput* input = device->ports.inputs.at(stream);
  if (input == nullptr || !is_time(from)) return CORVANE_INVALID;
  const media::Cadence cadence(input->source().stream.format);
  if (!cadence.is_video()) return CORVANE_INVALID;
  return cadence.stamp(cadence.first_from({from})).n;
}

int corvane_send_picture(corvane_device* device, int stream, int64_t sample, const void* pixels, size_t bytes) {
  return send(device, stream, sample, [&](ProgramInput& input, media::SampleTime now, SampleMap map) {
    return input.write_picture({sample}, {static_cast<const std::uint8_t*>(pixels), bytes}, now, map);
  });
}

int corvane_receive_picture(corvane_device* device, int output, int64_t after, corvane_picture* picture, void* pixels,
                            size_t bytes) {
  if (const std::int64_t now = corvane_now(device); now < 0) return static_cast<int>(now);
  if (!has_outputs(device, output, 1)) return CORVANE_INVALID;
  const ProgramPorts& ports = device->ports;
  const SampleMap map = ports.map();
  // The pictures from before a jump forward would otherwise be given a second time, under their new samples.
  const media::SampleTime last =
      std::max(map.count({std::clamp<std::int64_t>(after, 0, kEndOfTime)}), ports.mapped_from());
  const auto& displays = ports.outputs.displays();
  auto found = displays.first_after(output, last);
  while (found.second && ports.outputs.is_muted(found.second->shown))
    found = displays.first_after(output, found.second->shown);
  const auto& [ring, next] = found;
  if (!next || next->shown > ports.count()) return CORVANE_NOT_YET;
  *picture = {map.show_time(next->shown).n, map.show_time(next->captured).n, 0, format_of(next->format)};
  if (bytes < next->bytes()) return CORVANE_TOO_SMALL;
  const std::int64_t packets = media::Cadence(next->format).packets_per_frame();
  for (int position = 0; position < packets; ++position) {
    const auto [offset, size] = PictureRing::offset_and_size(next->format, position);
    picture->missing += ring->get(*next, position, {static_cast<std::uint8_t*>(pixels) + offset, size}) ? 0 : 1;
  }
  return 0;
}
