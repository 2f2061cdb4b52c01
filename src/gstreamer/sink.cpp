// corvaneaudiosink and corvanevideosink: each sends one of a device's streams.
#include <gst/base/gstbasesink.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <span>
#include <utility>

#include "element.hpp"

namespace corvane::gstreamer {
namespace {

/// A buffer is handed over this long before its time, so that a late thread costs none of the show's latency.
constexpr std::int64_t kLead = CORVANE_SAMPLE_RATE / 25;

/// Timestamps jitter. Sound that is within this of where the last buffer ended goes on from there, unless it is
/// later and marked as a discontinuity.
constexpr std::int64_t kMostJitter = CORVANE_SAMPLE_RATE / 25;

/// A device takes sound only half a second ahead, so a long buffer goes in pieces.
constexpr std::int64_t kMostFrames = CORVANE_SAMPLE_RATE / 10;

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
    if (stream >= 0 && format.channels == 0) note_video_stream();
    return stream >= 0;
  }

  GObject* pipeline() const {
    GstObject* top = &base->element.object;
    while (top->parent != nullptr) top = top->parent;
    return &top->object;
  }

  /// A pipeline keeps the video stream that it sends from each device, and its sound is placed by that.
  GQuark video_key() const { return g_quark_from_string(("corvane video " + connection.arguments).c_str()); }

  void note_video_stream() const { g_object_set_qdata(pipeline(), video_key(), GINT_TO_POINTER(stream + 1)); }

  int pipelines_video_stream() const {
    const int noted = GPOINTER_TO_INT(g_object_get_qdata(pipeline(), video_key()));
    return noted > 0 ? noted - 1 : CORVANE_INVALID;
  }

  /// A stream gets a new number with a new packet size, or when the show is loaded afresh. False if the stream of that
  /// name now has other caps.
  bool find_again() {
    corvane_format now{};
    const int found = corvane_find_stream(connection.get(), name.c_str(), &now);
    if (found < 0) return true;
    if (std::memcmp(&now, &format, sizeof format) != 0) return false;
    stream = found;
    if (format.channels == 0) note_video_stream();
    return true;
  }

  /// Waits until `margin` after the end of what was handed over.
  void await_end(std::int64_t margin) const {
    for (int tries = 0; next > 0 && tries < 6; ++tries)
      corvane_wait(connection.get(), next + corvane_time_jumps(connection.get()) + margin);
  }

  /// After a seek or a stop, the pipeline begins its time anew once every sink has prerolled. What was handed over
  /// cannot be taken back, so that must wait until the new sound would come after it.
  GstFlowReturn preroll() const {
    await_end(-kLead - ts_offset());
    return GST_FLOW_OK;
  }

  std::int64_t ts_offset() const {
    const GstClockTimeDiff offset = gst_base_sink_get_ts_offset(base);
    return offset < 0 ? -samples_in(-offset) : samples_in(offset);
  }

  /// What was handed over ahead of its time is sent first, since the program may end while a clock still holds the
  /// device.
  void stop() {
    await_end(kLead);
    next = wait_for_grid = 0;
    is_renamed = false;
    stream = CORVANE_INVALID;
    connection.close();
  }

  /// The sample of running time zero, by the pipeline's clock. With pictures it is on their grid, and sound waits for
  /// the picture's time that they take to send, so that both reach the outputs together.
  std::int64_t origin(std::int64_t jumps) {
    const std::int64_t moved = ts_offset();
    const std::int64_t earliest =
        samples_in(gst_element_get_base_time(&base->element) + gst_base_sink_get_latency(base)) + kLead;
    const int video = format.channels == 0 ? stream.load() : pipelines_video_stream();
    const std::int64_t picture = corvane_next_picture(connection.get(), video, earliest + jumps);
    const std::int64_t placed =
        format.channels == 0 || picture < 0 ? picture : corvane_next_picture(connection.get(), video, picture + 1);
    if (placed >= 0) wait_for_grid = placed - jumps - earliest;
    return earliest + wait_for_grid + moved;
  }

  /// A picture, or a piece of sound.
  struct Piece {
    std::int64_t running = 0;  ///< its running time, in samples
    std::span<const guint8> content;
    bool is_discontinuous = false;
  };

  int send_picture(const Piece& piece, std::int64_t jumps) {
    const std::int64_t half = std::int64_t{CORVANE_SAMPLE_RATE} / 2 * format.rate_denominator / format.rate_numerator;
    const std::int64_t nearest =
        corvane_next_picture(connection.get(), stream, origin(jumps) + piece.running + jumps - half);
    next = nearest - jumps + 2 * half;
    return corvane_send_picture(connection.get(), stream, nearest, piece.content.data(), piece.content.size());
  }

  int send_sound(const Piece& piece, std::int64_t jumps) {
    const std::int64_t zero = origin(jumps);
    const std::int64_t hole = zero + piece.running - next;
    const std::int64_t jitter = (piece.is_discontinuous && hole > 0) || zero != last_origin ? 1 : kMostJitter;
    const std::int64_t first = std::abs(hole) <= jitter ? next : zero + piece.running;
    const auto frames = static_cast<std::int64_t>(piece.content.size() / sizeof(std::int32_t) / format.channels);
    const std::int64_t overlap = std::clamp<std::int64_t>(next - first, 0, frames);
    const auto* samples = reinterpret_cast<const std::int32_t*>(piece.content.data()) + overlap * format.channels;
    const int result = corvane_send_audio(connection.get(), stream, first + overlap + jumps, samples, frames - overlap);
    if (result == CORVANE_NOT_YET || result == CORVANE_INVALID) return result;
    if (result == CORVANE_TOO_LATE && connection.jumps(&base->element) != jumps) return CORVANE_NOT_YET;
    // After a piece that lay wholly in time that was sent already, the next one must also go by its timestamp.
    last_origin = overlap < frames ? zero : 0;
    next = std::max(next, first + frames);
    return result;
  }

  int send(const Piece& piece, std::int64_t jumps) {
    corvane_format unused;
    const bool has_its_name = corvane_find_stream(connection.get(), name.c_str(), &unused) == stream;
    const int result = format.channels == 0 ? send_picture(piece, jumps) : send_sound(piece, jumps);
    if (result != CORVANE_INVALID) is_renamed = !has_its_name;
    return result == CORVANE_INVALID && !is_renamed && find_again() ? CORVANE_NOT_YET : result;
  }

  GstFlowReturn send_when_due(const Piece& piece) {
    int result = CORVANE_NOT_YET;
    // Sound that waits for slow pictures is ahead of its time by as much.
    const auto most_tries = [this] { return 1000 + wait_for_grid * 1000 / CORVANE_SAMPLE_RATE; };
    for (int tries = 0; result == CORVANE_NOT_YET && tries < most_tries(); ++tries) {
      if (tries > 0) g_usleep(1000);
      const GstFlowReturn flow = is_interrupted ? gst_base_sink_wait_preroll(base) : GST_FLOW_OK;
      if (flow != GST_FLOW_OK) return flow;
      const std::optional<std::int64_t> jumps = connection.jumps(&base->element);
      if (!jumps) return GST_FLOW_ERROR;
      result = send(piece, *jumps);
    }
    if (result == 0 || result == CORVANE_TOO_LATE) return GST_FLOW_OK;
    post_error(&base->element, "the device can no longer send \"" + name +
                                   "\"; the show has changed, or a buffer is far ahead of its time");
    return GST_FLOW_ERROR;
  }

  GstFlowReturn render(GstBuffer* buffer) {
    const GstClockTime running = gst_segment_to_running_time(&base->segment, GST_FORMAT_TIME, GST_BUFFER_PTS(buffer));
    GstMapInfo content;
    if (running == GST_CLOCK_TIME_NONE || gst_buffer_map(buffer, &content, GST_MAP_READ) == FALSE) return GST_FLOW_OK;
    const std::size_t most = format.channels == 0 ? content.size : sizeof(std::int32_t) * format.channels * kMostFrames;
    Piece piece{
        samples_in(running), {}, (GST_BUFFER_FLAGS(buffer) & (GST_BUFFER_FLAG_DISCONT | GST_BUFFER_FLAG_RESYNC)) != 0};
    GstFlowReturn flow = GST_FLOW_OK;
    for (std::size_t at = 0; at < content.size && flow == GST_FLOW_OK; at += most) {
      piece.content = {content.data + at, std::min(most, content.size - at)};
      flow = send_when_due(piece);
      piece = {piece.running + kMostFrames, {}};
    }
    gst_buffer_unmap(buffer, &content);
    return flow;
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
    type->unlock = [](GstBaseSink* self) { return SinkElement::of(self).set_interrupted(true); };
    type->unlock_stop = [](GstBaseSink* self) { return SinkElement::of(self).set_interrupted(false); };
    type->get_caps = [](GstBaseSink* self, GstCaps* filter) { return SinkElement::of(self).caps(filter); };
    type->preroll = [](GstBaseSink* self, GstBuffer*) { return SinkElement::of(self).preroll(); };
    type->render = [](GstBaseSink* self, GstBuffer* buffer) { return SinkElement::of(self).render(buffer); };
  }

  gboolean set_interrupted(bool interrupted) {
    is_interrupted = interrupted;
    return TRUE;
  }

  std::string& property(guint id) { return id == kStreamProperty ? name : connection.arguments; }

  GstBaseSink* base;
  Connection connection;
  std::string name;
  std::atomic<int> stream = CORVANE_INVALID;
  corvane_format format{};
  std::int64_t next = 0;  ///< where the last piece ended, by the pipeline's clock
  std::int64_t last_origin = 0;
  std::int64_t wait_for_grid = 0;  ///< as last known, so that sound stays in place while the pictures have no stream
  bool is_renamed = false;         ///< so `name` may mean another stream
  std::atomic<bool> is_interrupted = false;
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
