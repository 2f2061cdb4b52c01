// corvaneaudiosrc and corvanevideosrc: what a device's outputs play, stamped with the time at which they play it.
#include <gst/base/gstpushsrc.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "element.hpp"

namespace corvane::gstreamer {
namespace {

constexpr std::int64_t kFrames = 240;

/// A buffer is whole only at its end, and a picture takes a while to copy.
constexpr GstClockTime kLatency = 10 * GST_MSECOND;

constexpr std::int64_t kLeastGap = CORVANE_SAMPLE_RATE / 5;

constexpr guint kOutputProperty = 2;
constexpr guint kChannelsProperty = 3;

/// Muxers and mixers are known by their inputs, which are made on request. So are those of selectors and queues, which
/// are of the class "Generic".
bool is_muxer(GstElement* element, const GstPad* input) {
  return input->padtemplate != nullptr && input->padtemplate->presence == GST_PAD_REQUEST &&
         g_strcmp0(gst_element_get_metadata(element, GST_ELEMENT_METADATA_KLASS), "Generic") != 0;
}

bool feeds_no_muxer(GstElement* element) {
  const auto check = [](GstElement*, GstPad* pad, gpointer) {
    GstPad* peer = gst_pad_get_peer(pad);
    GstElement* next = peer != nullptr ? gst_pad_get_parent_element(peer) : nullptr;
    const bool is_plain = next == nullptr || (!is_muxer(next, peer) && feeds_no_muxer(next));
    gst_clear_object(&peer);
    gst_clear_object(&next);
    return static_cast<gboolean>(is_plain);
  };
  return element->numsrcpads == 0 || gst_element_foreach_src_pad(element, check, nullptr) != FALSE;
}

struct Source;
using SourceElement = Element<GstPushSrc, GstPushSrcClass, Source>;

struct Source {
  explicit Source(GstPushSrc* self) : base(&self->parent) {
    gst_base_src_set_live(base, TRUE);
    gst_base_src_set_format(base, GST_FORMAT_TIME);
    GstCaps* caps = gst_pad_get_pad_template_caps(base->srcpad);
    is_audio = gst_structure_has_name(gst_caps_get_structure(caps, 0), "audio/x-raw") != FALSE;
    gst_caps_unref(caps);
  }

  bool start() {
    if (!connection.open(&base->element)) return false;
    if (is_audio) connection.shared().outputs.set_reader(this, {output - 1, channels});
    return true;
  }

  void stop() {
    if (connection.is_open()) connection.shared().outputs.set_reader(this, {});
    connection.close();
    next = 0;
  }

  GstFlowReturn create(GstBuffer** buffer) {
    std::int64_t result = CORVANE_NOT_YET;
    while (result == CORVANE_NOT_YET && !is_flushing && gst_base_src_wait_playing(base) == GST_FLOW_OK) {
      const std::optional<std::int64_t> jumps = connection.jumps(&base->element);
      if (!jumps) return GST_FLOW_ERROR;
      follow_base_time(*jumps);
      result = is_audio ? take_sound(buffer, *jumps) : take_picture(buffer, *jumps);
    }
    if (result == CORVANE_NOT_YET) return GST_FLOW_FLUSHING;
    if (result < 0) {
      post_error(&base->element,
                 "the device has stopped, or has no such outputs, or the pipeline cannot take their format");
      return GST_FLOW_ERROR;
    }
    GST_BUFFER_PTS(*buffer) = time_of(result) - zero;
    if (std::exchange(has_skipped, false)) GST_BUFFER_FLAG_SET(*buffer, GST_BUFFER_FLAG_DISCONT);
    return GST_FLOW_OK;
  }

  /// A pause moves the base time on by its length. What played meanwhile is left out, and timestamps go on.
  void follow_base_time(std::int64_t jumps) {
    const GstClockTime before = std::exchange(zero, gst_element_get_base_time(&base->element));
    if (next > 0 && zero != before) {
      const std::int64_t now = corvane_now(connection.get()) - jumps;
      const std::int64_t moved = next + samples_in(zero) - samples_in(before);
      const bool has_restarted = moved > now + CORVANE_SAMPLE_RATE;
      next = has_restarted ? now : std::max(moved, now);
      has_skipped = true;
    }
    next = std::max(next, samples_in(zero) + 1);
  }

  // These two give the buffer's first sample by the pipeline's clock, or an error.

  std::int64_t take_sound(GstBuffer** buffer, std::int64_t jumps) {
    const std::int64_t now = corvane_wait(connection.get(), next + jumps + kFrames);
    if (now < 0) return now;
    if (now - jumps < next + kFrames || connection.jumps(&base->element) != jumps) return CORVANE_NOT_YET;
    if (now - jumps - next > std::int64_t{10} * CORVANE_SAMPLE_RATE) {
      next = now - jumps - kFrames;
      has_skipped = true;
    }
    const SharedOutputs::Range range{output - 1, channels};
    content.resize(sizeof(std::int32_t) * kFrames * range.count);
    auto* samples = reinterpret_cast<std::int32_t*>(content.data());
    SharedOutputs& outputs = connection.shared().outputs;
    outputs.set_reader(this, range);
    const std::int64_t missing =
        outputs.receive(connection.get(), range, next + jumps, {samples, samples + kFrames * range.count});
    if (missing == CORVANE_NOT_YET || missing == CORVANE_TOO_LATE) return CORVANE_NOT_YET;
    if (missing < 0 || !announce({.channels = channels})) return CORVANE_INVALID;
    *buffer = gst_buffer_new_memdup(content.data(), content.size());
    GST_BUFFER_DURATION(*buffer) = time_of(kFrames);
    return (next += kFrames) - kFrames;
  }

  /// What is missing from a picture stays as in the last.
  std::int64_t take_picture(GstBuffer** buffer, std::int64_t jumps) {
    corvane_picture picture{};
    const int result = corvane_receive_picture(connection.get(), output - 1, next + jumps - 1, &picture, content.data(),
                                               content.size());
    if (result == CORVANE_NOT_YET) wait_for_picture(jumps);
    const std::size_t bytes = std::size_t{5} * picture.format.width * picture.format.height / 2;
    if (result == CORVANE_TOO_SMALL) content.resize(bytes);
    if (result != 0) return result == CORVANE_TOO_SMALL ? CORVANE_NOT_YET : result;
    if (connection.jumps(&base->element) != jumps) return CORVANE_NOT_YET;
    if (picture.format.width % 8 != 0 || !announce(picture.format)) return CORVANE_INVALID;
    *buffer = gst_buffer_new_memdup(content.data(), bytes);
    GST_BUFFER_DURATION(*buffer) = GST_SECOND * picture.format.rate_denominator / picture.format.rate_numerator;
    if (picture.missing > 0) GST_BUFFER_FLAG_SET(*buffer, GST_BUFFER_FLAG_CORRUPTED);
    next = picture.sample - jumps + 1;
    return next - 1;
  }

  /// Sinks wait for a buffer or a gap before the pipeline plays, so a display with no picture would hold up all sound.
  void wait_for_picture(std::int64_t jumps) {
    const std::int64_t until = corvane_now(connection.get()) - jumps - kFrames;
    if (until < next + kLeastGap) return g_usleep(1000);
    corvane_picture unused;
    if (corvane_receive_picture(connection.get(), output - 1, next + jumps - 1, &unused, nullptr, 0) != CORVANE_NOT_YET)
      return;
    // No segment may come before the first picture's caps, and a muxer cannot place a gap without one.
    if (gst_pad_has_current_caps(base->srcpad) != FALSE || feeds_no_muxer(&base->element))
      gst_pad_push_event(base->srcpad, gst_event_new_gap(time_of(next) - zero, time_of(until - next)));
    next = until;
  }

  bool announce(const corvane_format& format) const {
    GstCaps* caps = caps_of(format);
    if (format.channels > 2) gst_caps_set_simple(caps, "channel-mask", GST_TYPE_BITMASK, guint64{0}, nullptr);
    const bool is_taken = gst_base_src_set_caps(base, caps) != FALSE;
    gst_caps_unref(caps);
    return is_taken || is_flushing;
  }

  static gboolean query(GstBaseSrc* self, GstQuery* asked) {
    if (GST_QUERY_TYPE(asked) != GST_QUERY_LATENCY) {
      return static_cast<GstBaseSrcClass*>(g_type_class_peek(GST_TYPE_PUSH_SRC))->query(self, asked);
    }
    gst_query_set_latency(asked, TRUE, kLatency, 2 * GST_SECOND);
    return TRUE;
  }

  static void set_up_properties(GObjectClass* object) {
    object->set_property = [](GObject* self, guint id, const GValue* value, GParamSpec*) {
      Source& own = SourceElement::of(self);
      if (id != Connection::kProperty) {
        (id == kOutputProperty ? own.output : own.channels) = g_value_get_int(value);
      } else if (const char* text = g_value_get_string(value)) {
        own.connection.arguments = text;
      }
    };
    object->get_property = [](GObject* self, guint id, GValue* value, GParamSpec*) {
      const Source& own = SourceElement::of(self);
      if (id == Connection::kProperty) return g_value_set_string(value, own.connection.arguments.c_str());
      g_value_set_int(value, id == kOutputProperty ? own.output : own.channels);
    };
    g_object_class_install_property(
        object, kOutputProperty,
        g_param_spec_int("output", "Output", "The first, counted from 1", 1, 4096, 1, G_PARAM_READWRITE));
    g_object_class_install_property(
        object, kChannelsProperty,
        g_param_spec_int("channels", "Channels", "Of sound: how many outputs", 1, 1024, 2, G_PARAM_READWRITE));
  }

  static void set_up(GstPushSrcClass* type) {
    set_up_properties(reinterpret_cast<GObjectClass*>(type));
    GstBaseSrcClass& source = type->parent_class;
    source.start = [](GstBaseSrc* self) { return static_cast<gboolean>(SourceElement::of(self).start()); };
    source.stop = [](GstBaseSrc* self) -> gboolean {
      SourceElement::of(self).stop();
      return TRUE;
    };
    source.unlock = [](GstBaseSrc* self) { return SourceElement::of(self).set_flushing(true); };
    source.unlock_stop = [](GstBaseSrc* self) { return SourceElement::of(self).set_flushing(false); };
    source.negotiate = [](GstBaseSrc*) -> gboolean { return TRUE; };  // the first buffer tells the format
    source.query = query;
    type->create = [](GstPushSrc* self, GstBuffer** buffer) { return SourceElement::of(self).create(buffer); };
  }

  gboolean set_flushing(bool flushing) {
    is_flushing = flushing;
    return TRUE;
  }

  GstBaseSrc* base;
  bool is_audio;
  Connection connection;
  int output = 1;
  int channels = 2;
  std::int64_t next = 0;  ///< by the pipeline's clock
  GstClockTime zero = 0;  ///< the base time
  bool has_skipped = false;
  std::vector<std::uint8_t> content;
  std::atomic<bool> is_flushing = false;
};

constexpr SourceElement::Facts kAudio{"corvaneaudiosrc", "Source/Audio", "Gives what outputs play", kAudioCaps,
                                      GST_PAD_SRC};
constexpr SourceElement::Facts kVideo{"corvanevideosrc", "Source/Video", "Gives what a display shows", kVideoCaps,
                                      GST_PAD_SRC};

}  // namespace

bool add_sources(GstPlugin* plugin) {
  return SourceElement::add(plugin, GST_TYPE_PUSH_SRC, kAudio) && SourceElement::add(plugin, GST_TYPE_PUSH_SRC, kVideo);
}

}  // namespace corvane::gstreamer
