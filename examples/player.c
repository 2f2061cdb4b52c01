/* Writes what a device's first outputs play to the standard output, as interleaved 32-bit samples at 48 kHz.
 *
 *   cc player.c $(pkg-config --cflags --libs corvane) -o player
 *   ./player 2 amp --red eth0 --blue eth1 --key amp.key --disk disk | ffmpeg -f s32le -ar 48000 -ac 2 -i - heard.wav */
#include <corvane.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

enum { kFrames = 480, kMostChannels = 64 };

int main(int argc, char** argv) {
  char error[256] = "usage: player CHANNELS DEVICE [OPTIONS OF corvane device]";
  const int channels = argc > 2 ? atoi(argv[1]) : 0;
  const int fits = channels > 0 && channels <= kMostChannels;
  corvane_device* device = fits ? corvane_open((const char* const*)argv + 2, error, sizeof error) : NULL;
  if (!device) {
    fprintf(stderr, "%s\n", error);
    return 2;
  }

  static int32_t samples[kFrames * kMostChannels];
  uint64_t gaps = 0;
  int64_t next = 0, jumps = 0;
  for (int64_t now; (now = corvane_wait(device, next + kFrames)) != CORVANE_STOPPED;) {
    /* Show time begins, and can jump. */
    const int64_t jump = corvane_time_jumps(device) - jumps;
    jumps += jump;
    next += jump;
    if (jump != 0) continue;
    if (now >= 0 && llabs(now - next) > 10 * CORVANE_SAMPLE_RATE) next = now;
    if (now < next + kFrames) continue;

    /* Every device of the show has the same sound at sample `next`. */
    if (corvane_receive_audio(device, 0, channels, next, samples, kFrames) == CORVANE_INVALID) {
      fprintf(stderr, "the show gives this device only %d outputs\n", corvane_get_status(device).outputs);
      break;
    }
    if (fwrite(samples, sizeof(int32_t) * channels, kFrames, stdout) < kFrames || fflush(stdout) != 0) break;
    next += kFrames;

    const corvane_status status = corvane_get_status(device);
    if (status.gap_packets > gaps) fprintf(stderr, "player: %" PRIu64 " packets missed\n", status.gap_packets);
    gaps = status.gap_packets;
  }
  corvane_close(device);
  return 1;
}
