#include "api/request_reader.hpp"

#include <fmt/format.h>

#include <random>

#include "assembly/timing_settings.hpp"
#include "base/text.hpp"
#include "control/table/table.hpp"
#include "media/description.hpp"
#include "show/document.hpp"
#include "show/load.hpp"
#include "show/names.hpp"
#include "show/units.hpp"

namespace corvane::api {
namespace {

/// Not the ordered kind, which takes quadratic time over an object with very many keys.
using Value = nlohmann::json;

constexpr int kMostChannels = 65'535;
constexpr int kDeepest = 8;

/// One JSON object, which knows where it is and which of its keys have been asked for.
class Object {
 public:
  Object(const Value& value, std::string place) : value_(value), place_(std::move(place)) {
    if (!value.is_object()) throw BadRequest{place_ + " must be a JSON object"};
  }

  [[noreturn]] void reject(std::string_view key, std::string_view what) const {
    throw BadRequest{fmt::format("`{:.64}` in {} {}", key, place_, what)};
  }

  template <class T>
  T need(const char* key, std::optional<T> value) const {
    if (!value) reject(key, "is missing");
    return *value;
  }

  std::optional<std::string> text(const char* key) {
    const Value* value = find(key, &Value::is_string, "must be a string");
    return value ? std::optional(value->get<std::string>()) : std::nullopt;
  }

  bool flag(const char* key) {
    const Value* value = find(key, &Value::is_boolean, "must be true or false");
    return value && value->get<bool>();
  }

  template <class Whole = int>
  std::optional<Whole> number(const char* key, int least, std::type_identity_t<Whole> most) {
    const Value* value = find(key, &Value::is_number_integer, "must be a whole number");
    if (!value) return std::nullopt;
    if (value->get<double>() < least || value->get<double>() > static_cast<double>(most)) {
      reject(key, fmt::format("must be from {} to {}", least, most));
    }
    return value->get<Whole>();
  }

  const Value* list(const char* key) { return find(key, &Value::is_array, "must be a list"); }

  std::vector<std::string> names(const char* key) {
    const Value* values = list(key);
    if (values && !std::ranges::all_of(*values, &Value::is_string)) reject(key, "must be a list of names");
    return values ? values->get<std::vector<std::string>>() : std::vector<std::string>{};
  }

  std::optional<control::Version> version(const char* key) {
    const Value* value = find(key, &Value::is_number_unsigned, "must be a version's number");
    return value ? std::optional(value->get<control::Version>()) : std::nullopt;
  }

  void finish() const {
    for (const auto& each : value_.items()) {
      if (std::ranges::count(asked_, each.key()) > 0) continue;
      const std::string key = each.key().substr(0, control::kLongestName);
      reject(key, "means nothing there; " + show::suggestion(key, asked_));
    }
  }

 private:
  const Value* find(const char* key, bool (Value::*is_right)() const noexcept, const char* otherwise) {
    asked_.push_back(key);
    const auto found = value_.find(key);
    if (found == value_.end() || found->is_null()) return nullptr;
    if (!((*found).*is_right)()) reject(key, otherwise);
    return &*found;
  }

  const Value& value_;
  std::string place_;
  std::vector<std::string_view> asked_;
};

control::Verb read_verb(Object& object) {
  const std::string word = object.need("action", object.text("action"));
  const auto* found = std::ranges::find(kVerbWords, word);
  if (found == std::end(kVerbWords)) object.reject("action", "must be add, remove, swap or delay");
  return static_cast<control::Verb>(found - kVerbWords);
}

control::Edit read_edit(Object object, bool has_verb) {
  using enum control::Verb;
  control::Edit edit{has_verb ? read_verb(object) : add, object.need("receiver", object.text("receiver"))};
  edit.output = static_cast<media::OutputId>(object.need("output", object.number("output", 1, kMostChannels)) - 1);
  if (edit.verb == add || edit.verb == swap) {
    edit.stream = object.need("stream", object.text("stream"));
    if (const auto text = object.text("sdp")) {
      const Result<wire::Sdp> sdp = wire::parse_sdp(*text);
      if (!sdp) throw BadRequest{sdp.error().message};
      edit.foreign = media::foreign_stream(*sdp);
    }
    edit.announced = has_verb && object.flag("sap");
    edit.first_channel = static_cast<std::uint16_t>(object.number("first_channel", 1, kMostChannels).value_or(1) - 1);
  }
  edit.channels = object.number("channels", 1, kMostChannels);
  if (edit.verb == add || edit.verb == delay) {
    edit.delay_samples = object.number("delay_samples", 0, media::kMaxDelaySamples);
  }
  if (has_verb) edit.if_version = object.number<control::Version>("if_version", 0, control::Version{1} << 53);
  object.finish();
  if (edit.verb == delay) object.need("delay_samples", edit.delay_samples);
  return edit;
}

std::optional<std::vector<control::Edit>> read_edits(Object& object, const char* key, bool have_verbs) {
  const Value* list = object.list(key);
  if (!list) return std::nullopt;
  if (list->size() > control::kMostEdits) object.reject(key, fmt::format("holds at most {}", control::kMostEdits));
  std::vector<control::Edit> edits;
  for (const Value& each : *list)
    edits.push_back(read_edit({each, fmt::format("{}[{}]", key, edits.size())}, have_verbs));
  return edits;
}

void read_time(Object& object, control::Request& request) {
  const std::optional<std::string> text = object.text("at");
  request.at = text ? parse_time(*text) : std::nullopt;
  if (text && !request.at) object.reject("at", "must be a show time such as 2027-07-11T21:30:00.5Z");
  const std::optional<std::string> offset = object.text("offset");
  request.offset = offset && text ? show::parse_duration(*offset) : std::nullopt;
  if (offset && !request.offset) object.reject("offset", "must be a duration such as 10s, beside `at`");
}

/// The parser's own callback could tell, but with one it takes quadratic time over a list of objects.
bool is_shallow(std::string_view body) {
  int depth = 0;
  bool quoted = false;
  for (std::size_t at = 0; at < body.size() && depth <= kDeepest; ++at) {
    const char letter = body[at];
    if (letter == '\\') ++at;
    if (letter == '"') quoted = !quoted;
    if (!quoted) depth += (letter == '[' || letter == '{') - (letter == ']' || letter == '}');
  }
  return depth <= kDeepest;
}

Value parse(std::string_view body) {
  // A megabyte of brackets would otherwise become hundreds.
  if (!is_shallow(body)) throw BadRequest{"the body is nested too deeply"};
  try {
    return body.empty() ? Value::object() : Value::parse(body);
  } catch (const Value::exception& error) {
    const std::string_view what = error.what();
    throw BadRequest{fmt::format("the body is not JSON: {:.200}", what.substr(what.find("] ") + 2))};
  }
}

show::Show read_show(Object& object, const show::Show& running) {
  const std::string file = object.text("file").value_or("show.toml").substr(0, control::kLongestName);
  show::LoadOptions options{.wall_clock_rehearsal = running.is_wall_clock_rehearsal,
                            .sent_to = &running,
                            .sent_from = object.text("folder").value_or("")};
  if (const std::optional<std::string> latency = object.text("latency")) {
    options.latency = show::parse_duration(*latency);
    if (!options.latency || *options.latency < 0s || *options.latency > media::kLongestLatency)
      object.reject("latency", "must be a duration such as 4ms, of at most 2s");
  }
  Result<show::Show> show = show::parse_show(object.need("text", object.text("text")), file, options);
  if (!show) throw BadRequest{show.error().message};
  return running.has_kernel_stamps ? assembly::with_kernel_stamps(std::move(*show)) : std::move(*show);
}

template <class ReadRest>
control::Request read_request(const Call& call, std::string_view body, ReadRest read_rest) {
  const Value value = parse(body);
  Object object(value, "the body");
  control::Request request{object.text("id").value_or(fresh_request_id()), object.text("who").value_or("")};
  if (!call.caller.name.empty()) request.who = call.caller.name;
  request.emergency = object.flag("emergency");
  if (const std::optional<std::string> ticket = object.text("ticket")) {
    // Any other text is a stale ticket, with which a client can ask for its first.
    request.ticket = whole_number<control::Ticket>(*ticket).value_or(0);
  }
  read_rest(object, request);
  object.finish();
  return request;
}

}  // namespace

control::Request read_patch(const Call& call, std::string_view body) {
  return read_request(call, body, [](Object& object, control::Request& request) {
    request.action = control::Patch{object.need("edits", read_edits(object, "edits", true)), object.flag("together")};
    read_time(object, request);
  });
}

control::Request read_save(const Call& call, std::string_view body) {
  return read_request(call, body, [&](Object& object, control::Request& request) {
    control::SaveScene save{.name = call.text("name"), .routes = read_edits(object, "routes", false)};
    save.receivers = object.names("receivers");
    request.action = std::move(save);
  });
}

control::Request read_recall(const Call& call, std::string_view body) {
  return read_request(call, body, [&](Object& object, control::Request& request) {
    request.action = control::RecallScene{call.text("name")};
    read_time(object, request);
  });
}

control::Request read_withdrawal(const Call& call, std::string_view body) {
  return read_request(call, body, [&](Object&, control::Request& request) {
    request.action = control::Withdraw{call.text("request")};
  });
}

control::Request read_deletion(const Call& call, std::string_view body) {
  return read_request(call, body, [&](Object&, control::Request& request) {
    request.action = control::DeleteScene{call.text("name")};
  });
}

OrderRequest read_order(const Call& call, std::string_view body) {
  OrderRequest order;
  const control::Request request = read_request(call, body, [&](Object& object, control::Request&) {
    const std::string word = object.need("order", object.text("order"));
    const auto* const found = std::ranges::find(platform::kButtonWords, word);
    if (found == platform::kButtonWords.end())
      object.reject("order", fmt::format("must be one of {}", fmt::join(platform::kButtonWords, ", ")));
    order.button = static_cast<platform::Button>(found - platform::kButtonWords.begin());
    order.node = object.text("node").value_or("");
    order.port = static_cast<PortId>(object.number("port", 0, 255).value_or(0));
  });
  order.id = request.id.substr(0, control::kLongestName);
  order.who = request.who.substr(0, control::kLongestName);
  order.digest = control::key_of(fmt::format("{} {} {}", name(order.button), order.port, order.node));
  return order;
}

control::Request read_apply(const Call& call, std::string_view body, const show::Show& running) {
  return read_request(call, body, [&](Object& object, control::Request& request) {
    request.action = control::ApplyShow{.file = to_document(read_show(object, running)),
                                        .base = object.version("if_version").value_or(0),
                                        .may_remove = object.names("may_remove"),
                                        .switched_off = object.names("switched_off"),
                                        .if_removals = object.text("if_removals").value_or("")};
  });
}

control::Request read_keep(const Call& call, std::string_view body) {
  return read_request(call, body, [&](Object& object, control::Request& request) {
    request.action = control::ApplyShow{.may_remove = object.names("may_remove"),
                                        .purpose = "end a fork of the show",
                                        .switched_off = object.names("switched_off"),
                                        .kind = control::ApplyShow::Kind::keep,
                                        .side = object.text("side").value_or("")};
  });
}

BoxRequest read_adoption(const Call& call, std::string_view body) {
  show::Adoption adoption{call.text("name")};
  std::vector<std::string> switched_off;
  control::Request request = read_request(call, body, [&](Object& object, control::Request&) {
    adoption.name = object.text("name").value_or("");
    adoption.kind = object.text("kind").value_or("");
    adoption.network_switch = object.text("switch").value_or("");
    adoption.red = object.text("red").value_or("");
    adoption.blue = object.text("blue").value_or("");
    adoption.outputs = object.number("outputs", 0, 0xffff);
    switched_off = object.names("switched_off");
  });
  return {std::move(request), std::move(adoption), std::move(switched_off)};
}

BoxRequest read_replacement(const Call& call, std::string_view body) {
  Replacement replacement{call.text("name")};
  std::vector<std::string> switched_off;
  control::Request request = read_request(call, body, [&](Object& object, control::Request&) {
    replacement.node = object.need("node", object.text("node"));
    switched_off = object.names("switched_off");
  });
  return {std::move(request), std::move(replacement), std::move(switched_off)};
}

show::Show read_show_file(std::string_view body, const show::Show& running) {
  const Value value = parse(body);
  Object object(value, "the body");
  show::Show show = read_show(object, running);
  object.finish();
  return show;
}

std::string fresh_request_id() {
  std::random_device entropy;
  return fmt::format("{:08x}{:08x}", entropy(), entropy());
}

}  // namespace corvane::api
