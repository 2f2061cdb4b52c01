#include "device.hpp"

#include <array>
#include <map>
#include <mutex>

namespace corvane::gstreamer {
namespace {

struct ShowClock {
  GstSystemClock parent;
  std::shared_ptr<Device>* device;
};

const corvane_device* device_of(GstClock* clock) {
  return (*reinterpret_cast<ShowClock*>(clock)->device)->handle.get();
}

/// A pipeline's clock may not jump, so it is show time less the jumps that show time has made.
GstClockTime read_clock(GstClock* clock) {
  while (true) {
    const std::int64_t jumps = corvane_time_jumps(device_of(clock));
    const std::int64_t now = corvane_now(device_of(clock));
    if (jumps == corvane_time_jumps(device_of(clock))) return now < 0 ? 0 : time_of(now - jumps);
  }
}

GstClock* make_clock(const std::shared_ptr<Device>& device) {
  const auto init = [](gpointer type, gpointer) { GST_CLOCK_CLASS(type)->get_internal_time = read_clock; };
  static const GType type =
      g_type_register_static_simple(GST_TYPE_SYSTEM_CLOCK, "CorvaneClock", sizeof(GstSystemClockClass), init,
                                    sizeof(ShowClock), nullptr, G_TYPE_FLAG_NONE);
  auto* clock = static_cast<ShowClock*>(gst_object_ref_sink(g_object_new(type, nullptr)));
  clock->device = new std::shared_ptr<Device>(device);
  g_object_set_data_full(G_OBJECT(clock), "device", clock->device,
                         [](gpointer held) { delete static_cast<std::shared_ptr<Device>*>(held); });
  return GST_CLOCK(clock);
}

std::shared_ptr<Device> find_or_open(const std::string& arguments, GstElement* element) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<Device>> devices;
  const std::scoped_lock lock(mutex);
  if (std::shared_ptr<Device> open = devices[arguments].lock()) return open;
  std::array<char, 512> error{"set `device` to what would follow `corvane device`"};
  auto device = std::make_shared<Device>();
  if (gchar** words = nullptr; g_shell_parse_argv(arguments.c_str(), nullptr, &words, nullptr) != FALSE) {
    device->handle.reset(corvane_open(words, error.data(), error.size()));
    g_strfreev(words);
  }
  if (!device->handle) {
    post_error(element, error.data());
    return nullptr;
  }
  devices[arguments] = device;
  return device;
}

}  // namespace

GstCaps* caps_of(const corvane_format& format) {
  GstCaps* caps = gst_caps_from_string(format.channels > 0 ? kAudioCaps : kVideoCaps);
  if (format.channels > 0) {
    gst_caps_set_simple(caps, "channels", G_TYPE_INT, format.channels, nullptr);
  } else {
    gst_caps_set_simple(caps, "width", G_TYPE_INT, format.width, "height", G_TYPE_INT, format.height, "framerate",
                        GST_TYPE_FRACTION, format.rate_numerator, format.rate_denominator, "colorimetry", G_TYPE_STRING,
                        "bt709", "interlace-mode", G_TYPE_STRING, "progressive", "pixel-aspect-ratio",
                        GST_TYPE_FRACTION, 1, 1, nullptr);
  }
  return caps;
}

void post_error(GstElement* element, const std::string& text) {
  gst_element_message_full(element, GST_MESSAGE_ERROR, GST_RESOURCE_ERROR, GST_RESOURCE_ERROR_FAILED,
                           g_strdup(text.c_str()), nullptr, "corvane", "", 0);
}

void Connection::install_property(GObjectClass* type) {
  g_object_class_install_property(
      type, kProperty,
      g_param_spec_string("device", "Device",
                          "What would follow `corvane device`. Elements with the same text share one", "",
                          G_PARAM_READWRITE));
}

bool Connection::open(GstElement* element) {
  device_ = find_or_open(arguments, element);
  if (!device_) return false;
  std::int64_t now = corvane_now(get());
  while (now == CORVANE_NOT_YET) now = corvane_wait(get(), 0);
  if (now < 0) post_error(element, "the device has stopped");
  clock_ = make_clock(device_);
  return now >= 0;
}

void Connection::close() {
  gst_clear_object(&clock_);
  device_.reset();
}

std::optional<std::int64_t> Connection::jumps(GstElement* element) const {
  GstClock* clock = gst_element_get_clock(element);
  const bool is_ours = clock == nullptr || GST_CLOCK_GET_CLASS(clock)->get_internal_time == read_clock;
  const std::int64_t jumps = corvane_time_jumps(clock != nullptr && is_ours ? device_of(clock) : get());
  gst_clear_object(&clock);
  if (!is_ours) post_error(element, "the pipeline must run on show time; give its other elements provide-clock=false");
  return is_ours ? std::optional(jumps) : std::nullopt;
}

}  // namespace corvane::gstreamer
