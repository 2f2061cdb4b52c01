// Registers a C++ struct as a GStreamer element, for sound and for pictures.
#pragma once

#include "device.hpp"

namespace corvane::gstreamer {

/// `State` has a `connection`, and a static set_up(BaseClass*) that fills in what is its own.
template <class Base, class BaseClass, class State>
struct Element {
  Base base;
  State* state;

  struct Facts {
    const char* name;
    const char* kind;
    const char* description;
    const char* caps;
    GstPadDirection direction;
  };

  static State& of(gpointer object) { return *static_cast<Element*>(object)->state; }

  /// `facts` must last.
  static bool add(GstPlugin* plugin, GType parent, const Facts& facts) {
    const GTypeInfo info{.class_size = sizeof(BaseClass),
                         .class_init = set_up_class,
                         .class_data = &facts,
                         .instance_size = sizeof(Element),
                         .instance_init = set_up};
    const GType type = g_type_register_static(parent, facts.name, &info, G_TYPE_FLAG_NONE);
    return gst_element_register(plugin, facts.name, GST_RANK_NONE, type) != FALSE;
  }

  static void set_up_class(gpointer type, gpointer data) {
    const auto& facts = *static_cast<const Facts*>(data);
    auto* element = static_cast<GstElementClass*>(type);
    gst_element_class_set_static_metadata(element, facts.name, facts.kind, facts.description,
                                          "The corvane maintainers");
    GstCaps* caps = gst_caps_from_string(facts.caps);
    const char* pad = facts.direction == GST_PAD_SRC ? "src" : "sink";
    gst_element_class_add_pad_template(element, gst_pad_template_new(pad, facts.direction, GST_PAD_ALWAYS, caps));
    gst_caps_unref(caps);
    element->provide_clock = [](GstElement* self) { return of(self).connection.provide_clock(); };
    State::set_up(static_cast<BaseClass*>(type));
    Connection::install_property(static_cast<GObjectClass*>(type));
  }

  static void set_up(GTypeInstance* instance, gpointer /*type*/) {
    auto* self = reinterpret_cast<Element*>(instance);
    self->state = new State(&self->base);
    g_object_set_data_full(G_OBJECT(self), "state", self->state,
                           [](gpointer held) { delete static_cast<State*>(held); });
    GST_OBJECT_FLAG_SET(self, GST_ELEMENT_FLAG_PROVIDE_CLOCK);
  }
};

bool add_sinks(GstPlugin* plugin);
bool add_sources(GstPlugin* plugin);

}  // namespace corvane::gstreamer
