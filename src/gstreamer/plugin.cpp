// The GStreamer plug-in: sinks that send a device's streams, and sources that give what its outputs play.
#include "element.hpp"

namespace {

gboolean add_elements(GstPlugin* plugin) {
  return static_cast<gboolean>(corvane::gstreamer::add_sinks(plugin) && corvane::gstreamer::add_sources(plugin));
}

}  // namespace

GST_PLUGIN_DEFINE(GST_VERSION_MAJOR, GST_VERSION_MINOR, corvane, "Audio and video over red and blue, on show time",
                  add_elements, CORVANE_VERSION, GST_LICENSE_UNKNOWN, "corvane", "Unknown package origin")
