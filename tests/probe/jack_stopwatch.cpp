// Plays a pulse four times a second, records what it hears, and says when each period began by the machine's clock.
// Each period is written out as that time in nanoseconds, then its frames played and its frames heard, as floats.
#include <jack/jack.h>
#include <unistd.h>

#include <cmath>
#include <cstdint>
#include <cstdio>
#include <ctime>

namespace {

constexpr int kRate = 48'000;

struct Stopwatch {
  jack_client_t* client;
  jack_port_t* in;
  jack_port_t* out;
  std::FILE* record;
  std::int64_t frame = 0;
};

int process(jack_nframes_t frames, void* self) {
  Stopwatch& watch = *static_cast<Stopwatch*>(self);
  const std::int64_t since = jack_frames_since_cycle_start(watch.client);
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  const std::int64_t began = now.tv_sec * 1'000'000'000 + now.tv_nsec - since * 1'000'000'000 / kRate;

  auto* played = static_cast<float*>(jack_port_get_buffer(watch.out, frames));
  for (jack_nframes_t n = 0; n < frames; ++n) {
    const auto from_peak = static_cast<float>(watch.frame++ % (kRate / 4) - 100);
    played[n] = 0.5F * std::exp(-from_peak * from_peak / 50);
  }
  std::fwrite(&began, sizeof began, 1, watch.record);
  std::fwrite(played, sizeof(float), frames, watch.record);
  std::fwrite(jack_port_get_buffer(watch.in, frames), sizeof(float), frames, watch.record);
  return 0;
}

}  // namespace

int main(int count, char** arguments) {
  jack_client_t* client = jack_client_open("stopwatch", JackNoStartServer, nullptr);
  std::FILE* record = count == 2 ? std::fopen(arguments[1], "wb") : nullptr;
  if (!client || !record) return 1;
  Stopwatch watch{client, jack_port_register(client, "in", JACK_DEFAULT_AUDIO_TYPE, JackPortIsInput, 0),
                  jack_port_register(client, "out", JACK_DEFAULT_AUDIO_TYPE, JackPortIsOutput, 0), record};
  jack_set_process_callback(client, process, &watch);
  // With a callback, JACK does not take the delay before its input to be the delay before its output too.
  jack_set_latency_callback(
      client, [](jack_latency_callback_mode_t, void*) {}, nullptr);
  if (jack_activate(client) != 0) return 1;
  while (true) sleep(1);
}
