// corvaneaudiosink and corvanevideosink: each sends one of a device's streams.
#include <gst/base/gstbasesink.h>

#include <cstdlib>

#include "element.hpp"

namespace corvane::gstreamer {
namespace {

/// A buffer is handed over this long before its time, so that a late thread costs none of the show's latency.
constexpr std::int64_t kLead = CORVANE_SAMPLE_RATE / 25;

/// Timestamps jitter. Sound that is within this of where the last buffer ended goes on from there.
constexpr std::int64_t kMostJitter = CORVANE_SAMPLE_RATE / 25;

constexpr guint kStreamProperty = 2;

struct Sink;
using SinkElement = Element<GstBaseSink, GstBaseSinkClass, Sink>;

struct Sink {
  explicit Sink(GstBaseSink* self) : base(self) {}

  bool start() {
    if (!connection.open(&base->element)) return false;
    stream = corvane_find_stream(connection.get(), name.c_str(), &format);
    // A box with an empty disk can have show time before it has its settings.
    for (int tries = 0; stream < 0 && tries < 100; ++tries) {
      corvane_wait(connection.get(), INT64_MAX);
      stream = corvane_find_stream(connection.get(), name.c_str(), &format);
    }
    if (stream < 0) post_error(&base->element, "the show gives this device no stream \"" + name + "\" without a `wav`");
    if (stream >= 0 && format.channels == 0) connection.shared().video_stream = stream.load();
    return stream >= 0;
  }

  /// What was handed over ahead of its time is sent first, or the end of every file would be cut off.
  void stop() {
    for (int tries = 0; next > 0 && tries < 6; ++tries) corvane_wait(connection.get(), next + kLead);
    next = 0;
    stream = CORVANE_INVALID;
    connection.close();
  }

  /// The sample of running time zero. With pictures it is on their grid, and sound waits for the picture's time that
  /// they take to send, so that both reach the outputs together.
  std::int64_t origin() const {
    const std::int64_t earliest =
        samples_in(gst_element_get_base_time(&base->element) + gst_base_sink_get_latency(base)) + kLead;
    const int video = format.channels == 0 ? stream.load() : connection.shared().video_stream.load();
    const std::int64_t picture = corvane_next_picture(connection.get(), video, earliest);
    if (picture < 0) return earliest;
    return format.channels == 0 ? picture : corvane_next_picture(connection.get(), video, picture + 1);
  }

  int send(std::int64_t sample, const GstMapInfo& content) {
    if (format.channels == 0) {
      const std::int64_t half = std::int64_t{CORVANE_SAMPLE_RATE} / 2 * format.rate_denominator / format.rate_numerator;
      const std::int64_t nearest = corvane_next_picture(connection.get(), stream, sample - half);
      next = nearest + 2 * half;
      return corvane_send_picture(connection.get(), stream, nearest, content.data, content.size);
    }
    if (std::abs(sample - next) < kMostJitter) sample = next;
    const std::size_t frames = content.size / sizeof(std::int32_t) / format.channels;
    const int result =
        corvane_send_audio(connection.get(), stream, sample, reinterpret_cast<std::int32_t*>(content.data), frames);
    if (result != CORVANE_NOT_YET) next = sample + static_cast<std::int64_t>(frames);
    return result;
  }

  GstFlowReturn render(GstBuffer* buffer) {
    if (!Connection::has_show_time(&base->element)) return GST_FLOW_ERROR;
    const GstClockTime running = gst_segment_to_running_time(&base->segment, GST_FORMAT_TIME, GST_BUFFER_PTS(buffer));
    GstMapInfo content;
    if (running == GST_CLOCK_TIME_NONE || gst_buffer_map(buffer, &content, GST_MAP_READ) == FALSE) return GST_FLOW_OK;
    const std::int64_t sample = origin() + samples_in(running);
    int result = send(sample, content);
    for (int tries = 0; result == CORVANE_NOT_YET && tries < 1000; ++tries) {
      g_usleep(1000);
      result = send(sample, content);
    }
    gst_buffer_unmap(buffer, &content);
    if (result == 0 || result == CORVANE_TOO_LATE) return GST_FLOW_OK;
    post_error(&base->element, "the device can no longer send \"" + name + "\"; the show or its time has changed");
    return GST_FLOW_ERROR;
  }

  GstCaps* caps(GstCaps* filter) const {
    GstCaps* all = gst_pad_get_pad_template_caps(base->sinkpad);
    for (GstCaps* limit :
         {stream >= 0 ? caps_of(format) : nullptr, filter != nullptr ? gst_caps_ref(filter) : nullptr}) {
      if (limit == nullptr) continue;
      gst_caps_take(&all, gst_caps_intersect(limit, all));
      gst_caps_unref(limit);
    }
    return all;
  }

  static void set_up(GstBaseSinkClass* type) {
    auto* object = reinterpret_cast<GObjectClass*>(type);
    object->set_property = [](GObject* self, guint id, const GValue* value, GParamSpec*) {
      const char* text = g_value_get_string(value);
      SinkElement::of(self).property(id) = text != nullptr ? text : "";
    };
    object->get_property = [](GObject* self, guint id, GValue* value, GParamSpec*) {
      g_value_set_string(value, SinkElement::of(self).property(id).c_str());
    };
    g_object_class_install_property(
        object, kStreamProperty,
        g_param_spec_string("stream", "Stream", "Its name in the show", "", G_PARAM_READWRITE));
    type->start = [](GstBaseSink* self) { return static_cast<gboolean>(SinkElement::of(self).start()); };
    type->stop = [](GstBaseSink* self) -> gboolean {
      SinkElement::of(self).stop();
      return TRUE;
    };
    type->get_caps = [](GstBaseSink* self, GstCaps* filter) { return SinkElement::of(self).caps(filter); };
    type->render = [](GstBaseSink* self, GstBuffer* buffer) { return SinkElement::of(self).render(buffer); };
  }

  std::string& property(guint id) { return id == kStreamProperty ? name : connection.arguments; }

  GstBaseSink* base;
  Connection connection;
  std::string name;
  std::atomic<int> stream = CORVANE_INVALID;
  corvane_format format{};
  std::int64_t next = 0;  ///< where the last buffer ended
};

constexpr SinkElement::Facts kAudio{"corvaneaudiosink", "Sink/Audio", "Sends a stream of sound", kAudioCaps,
                                    GST_PAD_SINK};
constexpr SinkElement::Facts kVideo{"corvanevideosink", "Sink/Video", "Sends a stream of pictures", kVideoCaps,
                                    GST_PAD_SINK};

}  // namespace

bool add_sinks(GstPlugin* plugin) {
  return SinkElement::add(plugin, GST_TYPE_BASE_SINK, kAudio) && SinkElement::add(plugin, GST_TYPE_BASE_SINK, kVideo);
}

}  // namespace corvane::gstreamer
