#include "api/labels.hpp"

#include "api/request_body.hpp"
#include "api/service.hpp"
#include "api/show_edit.hpp"
#include "show/labels.hpp"

namespace corvane::api {
namespace {

using control::Label;
using Backing = control::ControllerApi::Backing;

Label read_label(Object object) {
  Label label{object.need("name", object.text("name")),
              static_cast<std::uint16_t>(object.need("number", object.number("number", 1, kMostChannels)) - 1),
              object.need("text", object.text("text"))};
  if (const std::optional<std::string> kind = object.text("kind")) {
    if (kind != "channel" && kind != "output") object.reject("kind", "must be channel or output");
    label.of = kind == "channel" ? Label::Of::channel : Label::Of::output;
  }
  object.finish();
  // These go into the log, even if the request is refused.
  if (!control::is_name(label.name)) object.reject("name", "must be a stream's or a receiver's");
  const Result<std::string> text = show::checked_label(label.text);
  if (!text) throw BadRequest{text.error().message};
  label.text = *text;
  return label;
}

std::string purpose_of(const std::vector<Label>& labels) {
  const Label& first = labels.front();
  return fmt::format("label {}:{} \"{}\"{}", first.name, first.index + 1, first.text,
                     labels.size() > 1 ? fmt::format(", and {} more", labels.size() - 1) : "");
}

ShowEdit read_labels(const Call& call, std::string_view body) {
  std::vector<Label> labels;
  control::Request request = read_request(call, body, [&](Object& object, control::Request& made) {
    const Value* list = object.list("labels");
    if (!list || list->empty() || list->size() > control::kMostEdits)
      object.reject("labels", fmt::format("must hold from 1 to {}", control::kMostEdits));
    for (const Value& each : *list) labels.push_back(read_label({each, fmt::format("labels[{}]", labels.size())}));
    made.action = control::ApplyShow{
        .purpose = purpose_of(labels), .switched_off = object.names("switched_off"), .labels = labels};
  });
  return {std::move(request), [labels](const show::Show& running) { return with_labels(running, labels); }};
}

Json view_of_labels(const show::Show& show) {
  Json views = Json::array();
  const auto list = [&](const auto& things, const char* kind) {
    for (const auto& thing : things) {
      for (std::size_t index = 0; index < thing.labels.texts.size(); ++index) {
        const std::string& text = thing.labels.texts[index];
        if (!text.empty())
          views.push_back({{"kind", kind}, {"name", thing.name}, {"number", index + 1}, {"text", text}});
      }
    }
  };
  list(show.streams, "channel");
  list(show.nodes, "output");
  return views;
}

void get_labels(Service& service, const Call& call) {
  service.ask_about_show(
      call, [](control::ControllerApi& desk) { return desk.show_backing(); },
      [&service, call](Backing backing) {
        if (backing == Backing::unheard && call.text("unconfirmed") != "true") return Service::refuse_old_show(call);
        Json labels = view_of_labels(service.listed);
        keep_those_with(call.text("find"), labels);
        call.answer({{"labels", std::move(labels)}, {"confirmed", backing == Backing::confirmed}});
      },
      call.text("unconfirmed") == "true");
}

}  // namespace

void add_labels(const show::Show& show, NodeId receiver, const media::Route& route, Json& view) {
  const auto add = [&](const char* key, const show::Labels& labels, std::size_t index) {
    std::vector<std::string> texts(route.channels);
    for (std::string& text : texts) text = label_at(labels, index++);
    if (!std::ranges::all_of(texts, &std::string::empty)) view[key] = texts;
  };
  if (route.stream.id < show.streams.size())
    add("channel_labels", show.streams[route.stream.id].labels, route.first_channel);
  add("output_labels", show.nodes[receiver].labels, route.output);
}

void keep_those_with(const std::string& sought, Json& views) {
  if (sought.empty()) return;
  const auto has_it = [part = show::folded(sought)](const Json& text) {
    return text.is_string() && show::mentions(text.get_ref<const std::string&>(), part);
  };
  constexpr std::array kKeys = {"channel_label", "name",   "receiver",       "stream",       "text",
                                "label",         "labels", "channel_labels", "output_labels"};
  std::erase_if(views.get_ref<Json::array_t&>(), [&](const Json& view) {
    // A string iterates as a list of itself.
    return std::ranges::none_of(kKeys, [&](const char* key) {
      return view.contains(key) && std::any_of(view[key].begin(), view[key].end(), has_it);
    });
  });
}

void serve_labels(Service& service) {
  service.router.add({"GET", "/api/v1/labels", Role::viewer,
                      [&service](const Call& call, std::string_view) { get_labels(service, call); }});
  service.router.add({"POST", "/api/v1/labels", Role::operator_, [&service](const Call& call, std::string_view body) {
                        service.submit(call,
                                       [edit = read_labels(call, body)](auto& desk) { return submit(desk, edit); });
                      }});
}

}  // namespace corvane::api
