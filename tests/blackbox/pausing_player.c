/* Plays the pipeline in its arguments for 20 buffers of the element `counter`, pauses it, and plays 20 more.
 * If BREAK is `seek` or `ready`, it seeks to the start or stops in place of the pause. If it is `camera`, it readies a second pipeline. */
#include <gst/gst.h>

static gint buffers;

static void count(GstElement* element, GstBuffer* buffer, gpointer unused) { g_atomic_int_inc(&buffers); }

static void play(GstElement* pipeline) {
  g_atomic_int_set(&buffers, 0);
  gst_element_set_state(pipeline, GST_STATE_PLAYING);
  while (g_atomic_int_get(&buffers) < 20) g_usleep(1000);
  gst_element_get_state(pipeline, NULL, NULL, GST_CLOCK_TIME_NONE);
}

int main(int argc, char** argv) {
  gst_init(NULL, NULL);
  GstElement* pipeline = gst_parse_launchv((const gchar**)argv + 1, NULL);
  g_signal_connect(gst_bin_get_by_name(GST_BIN(pipeline), "counter"), "handoff", G_CALLBACK(count), NULL);
  play(pipeline);
  if (g_strcmp0(g_getenv("BREAK"), "seek") == 0) {
    gst_element_seek_simple(pipeline, GST_FORMAT_TIME, GST_SEEK_FLAG_FLUSH, 0);
  } else if (g_strcmp0(g_getenv("BREAK"), "ready") == 0) {
    gst_element_set_state(pipeline, GST_STATE_READY);
  } else if (g_strcmp0(g_getenv("BREAK"), "camera") == 0) {
    gst_element_set_state(gst_parse_launch("videotestsrc ! corvanevideosink stream=view device=d", NULL), GST_STATE_PAUSED);
  } else {
    gst_element_set_state(pipeline, GST_STATE_PAUSED);
    g_usleep(500000);
  }
  play(pipeline);
  gst_element_set_state(pipeline, GST_STATE_NULL);
  return 0;
}
