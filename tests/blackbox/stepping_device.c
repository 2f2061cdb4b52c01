/* Stands in for libcorvane under the GStreamer plug-in, with a mono stream and a `view`.
 * Its show time goes back by STEP samples at the tenth buffer.
 * With RENUMBER set, its stream gets a new number then, and that many channels.
 * With SLOW set, the next picture is always 0.9 s away.
 * With ONCE set, an output gives each sample once, and its value is its time.
 * It prints the first frame, the length and the first value of each buffer. */
#include <corvane.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { RATE = CORVANE_SAMPLE_RATE };

static _Atomic int buffers;

static int number_of_stream(void) { return getenv("RENUMBER") && buffers >= 10; }

corvane_device* corvane_open(const char* const* arguments, char* error, size_t size) { return malloc(1); }
void corvane_close(corvane_device* device) { free(device); }
int64_t corvane_time_jumps(const corvane_device* device) { return buffers >= 10 ? -(int64_t)(STEP) : 0; }
int64_t corvane_next_picture(const corvane_device* device, int stream, int64_t from) {
  if (stream >= 0 && getenv("SLOW")) return from + RATE * 9 / 10;
  return stream >= 0 && getenv("GRID") ? (from + 959) / 960 * 960 : CORVANE_INVALID;
}

int64_t corvane_now(const corvane_device* device) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (now.tv_sec + 1800000000) * RATE + now.tv_nsec * RATE / 1000000000 + corvane_time_jumps(device);
}

int64_t corvane_wait(const corvane_device* device, int64_t sample) {
  const int64_t left = sample - corvane_now(device);
  if (left > 0) usleep(left < RATE / 10 ? left * 1000000 / RATE + 1 : 100000);
  return corvane_now(device);
}

int corvane_find_stream(const corvane_device* device, const char* name, corvane_format* format) {
  *format = name[0] == 'v' ? (corvane_format){0, 128, 72, 25, 1} : (corvane_format){.channels = 1};
  if (number_of_stream()) format->channels = atoi(getenv("RENUMBER"));
  return number_of_stream();
}

int corvane_send_audio(corvane_device* device, int stream, int64_t first, const int32_t* samples, size_t frames) {
  if (frames > RATE || stream != number_of_stream()) return CORVANE_INVALID;
  if (first + (int64_t)frames > corvane_now(device) + RATE / 2) return CORVANE_NOT_YET;
  printf("%lld %zu %d\n", (long long)first, frames, samples[0]);
  ++buffers;
  return 0;
}

int64_t corvane_receive_audio(corvane_device* device, int output, int channels, int64_t first,
                               int32_t* samples, size_t frames) {
  static int64_t taken[4][RATE];
  for (size_t i = 0; getenv("ONCE") && i < frames * channels; ++i) {
    const int64_t at = first + i / channels;
    int64_t* last = &taken[output + i % channels][at % RATE];
    samples[i] = *last == at ? 0 : at % RATE + 1;
    *last = at;
  }
  return corvane_send_audio(device, 0, first, samples, frames);
}

/* For a picture, the value is its first luma. */
int corvane_send_picture(corvane_device* device, int stream, int64_t sample, const void* pixels, size_t bytes) {
  const unsigned char* group = pixels;
  printf("0 %zu %d\n", bytes, (group[1] & 63) << 4 | group[2] >> 4);
  return 0;
}

int corvane_receive_picture(corvane_device* device, int output, int64_t after, corvane_picture* picture, void* pixels,
                            size_t bytes) {
  return CORVANE_NOT_YET;
}
