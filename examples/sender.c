/* Sends the standard input, as interleaved 32-bit samples at 48 kHz, on one of a device's streams.
 *
 *   cc sender.c $(pkg-config --cflags --libs corvane) -o sender
 *   ffmpeg -i set.wav -ar 48000 -ac 2 -f s32le - | ./sender music box --red eth0 --blue eth1 --key box.key --disk disk */
#include <corvane.h>
#include <stdio.h>

enum { kFrames = 480, kMostChannels = 64, kLead = CORVANE_SAMPLE_RATE / 4 };

int main(int argc, char** argv) {
  char error[256] = "usage: sender STREAM DEVICE [OPTIONS OF corvane device]";
  corvane_device* device = argc > 2 ? corvane_open((const char* const*)argv + 2, error, sizeof error) : NULL;
  if (!device) {
    fprintf(stderr, "%s\n", error);
    return 2;
  }

  /* The controller gives the device its streams, and a grandmaster its time. */
  corvane_format format;
  int stream = CORVANE_INVALID;
  int64_t now = CORVANE_NOT_YET;
  while (now != CORVANE_STOPPED && (now < 0 || stream < 0)) {
    now = corvane_wait(device, INT64_MAX);
    stream = corvane_find_stream(device, argv[1], &format);
  }

  /* A file can be written ahead of its time, which rides out this program's stalls. */
  static int32_t samples[kFrames * kMostChannels];
  int64_t next = now + kLead, jumps = corvane_time_jumps(device);
  int result = now < 0 || format.channels == 0 || format.channels > kMostChannels ? CORVANE_INVALID : 0;
  while (result != CORVANE_INVALID && result != CORVANE_STOPPED) {
    const size_t frames = fread(samples, sizeof(int32_t) * format.channels, kFrames, stdin);
    if (frames == 0) break;
    corvane_wait(device, next - kLead);
    const int64_t jump = corvane_time_jumps(device) - jumps;
    jumps += jump;
    next += jump;
    now = corvane_now(device);
    if (next > now + 2 * kLead - kFrames || next < now - 10 * CORVANE_SAMPLE_RATE) next = now + kLead;
    result = corvane_send_audio(device, stream, next, samples, frames);
    next += (int64_t)frames;
  }

  if (result == CORVANE_INVALID) fprintf(stderr, "the show no longer has this device send sound as %s\n", argv[1]);
  corvane_close(device);
  return result == 0 ? 0 : 1;
}
