// A corvane device that the elements of one process share, and show time as a GStreamer clock.
#pragma once

#include <corvane.h>
#include <gst/gst.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "shared_outputs.hpp"

namespace corvane::gstreamer {

constexpr const char* kAudioCaps = "audio/x-raw, format=S32LE, layout=interleaved, rate=48000, channels=[1, 1024]";
constexpr const char* kVideoCaps = "video/x-raw, format=UYVP, width=[8, 32760, 8]";  // whose rows have no padding

inline std::int64_t samples_in(GstClockTime time) {
  return static_cast<std::int64_t>(gst_util_uint64_scale_round(time, CORVANE_SAMPLE_RATE, GST_SECOND));
}

inline GstClockTime time_of(std::int64_t samples) {
  return gst_util_uint64_scale_round(samples, GST_SECOND, CORVANE_SAMPLE_RATE);
}

GstCaps* caps_of(const corvane_format& format);

struct Device {
  std::unique_ptr<corvane_device, decltype(&corvane_close)> handle{nullptr, corvane_close};
  SharedOutputs outputs;
};

/// What every element has: the `device` property, and the device and the clock that it names.
class Connection {
 public:
  static constexpr guint kProperty = 1;
  static void install_property(GObjectClass* type);

  /// Waits until the device has show time. False once it has posted an error.
  bool open(GstElement* element);
  void close();
  bool is_open() const { return device_ != nullptr; }

  GstClock* provide_clock() const { return clock_ != nullptr ? GST_CLOCK(gst_object_ref(clock_)) : nullptr; }

  /// The samples by which show time is ahead of the pipeline's clock. Nothing, once it has posted an error, if that is
  /// another clock.
  std::optional<std::int64_t> jumps(GstElement* element) const;

  Device& shared() const { return *device_; }
  corvane_device* get() const { return device_->handle.get(); }

  std::string arguments;

 private:
  std::shared_ptr<Device> device_;
  GstClock* clock_ = nullptr;
};

void post_error(GstElement* element, const std::string& text);

}  // namespace corvane::gstreamer
