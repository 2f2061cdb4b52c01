/* libcorvane: send and receive sample-aligned audio and pictures, over red and blue, from your own program.
 *
 * The program becomes a device of the show, which the controller patches like any other. Every time is a count of
 * 48 kHz samples of show time. What is sent for sample N is on every receiver's outputs at N plus its latency and delay.
 *
 * Any thread may make any call, but only one at a time may use the same stream or output. "Safe in real time" means
 * that a call never waits, locks or allocates. docs/reference/library.md has more, and examples/ has two programs. */
#ifndef CORVANE_H
#define CORVANE_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define CORVANE_SAMPLE_RATE 48000

typedef struct corvane_device corvane_device;

/* Calls that can fail return one of these, which are all negative. */
enum {
  CORVANE_INVALID = -1,   /* no such stream or output, or a wrong size. An apply can also take a stream away */
  CORVANE_NOT_YET = -2,   /* the device has no show time, or that time is too far ahead. Try again */
  CORVANE_TOO_LATE = -3,  /* that time has been sent already, or is over a second past */
  CORVANE_TOO_SMALL = -4, /* the picture needs a bigger buffer */
  CORVANE_STOPPED = -5    /* the device has failed. Its log on the standard error says why */
};

/* Starts a device, on threads of its own. `arguments` ends with NULL, and is what would follow `corvane device`, such as
 * {"amp", "--red", "eth0", "--blue", "eth1", "--key", "amp.key", "--disk", "amp.disk", NULL}.
 * Returns NULL if it cannot start, with the reason in `error`. Not safe in real time. */
corvane_device* corvane_open(const char* const* arguments, char* error, size_t error_size);

/* Waits until what was sent ahead of its time has left, and then stops and frees the device. No other call may be in
 * progress. Not safe in real time. */
void corvane_close(corvane_device* device);

/* The present sample, or CORVANE_NOT_YET or CORVANE_STOPPED. It jumps when show time does, as before the first lock or
 * after a blackout. Safe in real time. */
int64_t corvane_now(const corvane_device* device);

/* The sum of those jumps, in samples. The device's sound runs on through a jump, so a program that adds each change of
 * this to its own times loses nothing. Safe in real time. */
int64_t corvane_time_jumps(const corvane_device* device);

/* Sleeps until `sample`, but for 100 ms at most. Returns as corvane_now() then does. Not safe in real time. */
int64_t corvane_wait(const corvane_device* device, int64_t sample);

enum { CORVANE_UNLOCKED, CORVANE_HOLDOVER, CORVANE_LOCKED };

typedef struct corvane_status {
  int32_t clock;        /* one of the three above */
  int32_t red_up;       /* whether that interface has a carrier */
  int32_t blue_up;
  int32_t outputs;      /* zero until the device has its settings */
  int64_t latency;      /* in samples */
  int64_t bound_ns;     /* the most by which its clock may be wrong */
  uint64_t gap_packets; /* that its routes did not play, as it reports them to the controller. Up to 200 ms behind */
} corvane_status;

/* Safe in real time. */
corvane_status corvane_get_status(const corvane_device* device);

typedef struct corvane_format {
  int32_t channels; /* zero for pictures */
  int32_t width;
  int32_t height;
  int32_t rate_numerator; /* pictures each second */
  int32_t rate_denominator;
} corvane_format;

/* The number of a stream that the show has this device send, and that has no `wav`; or CORVANE_INVALID, as it is until
 * the device has its settings. Fills in `format`. Safe in real time. */
int corvane_find_stream(const corvane_device* device, const char* name, corvane_format* format);

/* Sends interleaved frames, of which the first is sample `first`. The top 24 bits of each value travel, unchanged.
 * Times must only go forward, and may be up to half a second ahead. Frames that are sent after their time use up that
 * much of the latency. What is left out, or cannot arrive in time, is a gap at the receivers. Where sound begins or
 * ends within a packet, the rest of that packet is silence. Returns 0 or an error. Safe in real time. */
int corvane_send_audio(corvane_device* device, int stream, int64_t first, const int32_t* samples, size_t frames);

/* Takes the interleaved frames of `channels` outputs, from output `output` (counted from 0) and sample `first` on.
 * Each sample can be taken once, up to 2 s after its time. To take one before its time uses up that much of the latency.
 * The outputs' mute, gain and polarity apply. Returns how many samples had not come, and are silence; or an error.
 * Safe in real time. */
int64_t corvane_receive_audio(corvane_device* device, int output, int channels, int64_t first, int32_t* samples,
                              size_t frames);

/* Pictures are 4:2:2 at 10 bits, as in RFC 4175 and GStreamer's UYVP, with no padding: width * height * 5 / 2 bytes. */

/* The first sample from `from` on at which the stream has a picture; or an error. Safe in real time. */
int64_t corvane_next_picture(const corvane_device* device, int stream, int64_t from);

/* Sends the picture for such a sample, up to three pictures ahead. Returns 0 or an error. It copies the picture, and is
 * safe in real time once every buffer has been used once. */
int corvane_send_picture(corvane_device* device, int stream, int64_t sample, const void* pixels, size_t bytes);

typedef struct corvane_picture {
  int64_t sample;   /* at which it is to be shown. Sending a picture takes one picture's time more than sound does */
  int64_t captured; /* the sample for which it was sent */
  int64_t missing;  /* packets of it that did not come. Those parts of the buffer are left as they were */
  corvane_format format;
} corvane_picture;

/* Copies the output's first picture that is to be shown after sample `after`, or returns CORVANE_NOT_YET until its time
 * has come. At least the last four are kept. Fills in `picture`, also for CORVANE_TOO_SMALL. Safe in real time. */
int corvane_receive_picture(corvane_device* device, int output, int64_t after, corvane_picture* picture, void* pixels,
                            size_t bytes);

#ifdef __cplusplus
}
#endif

#endif
