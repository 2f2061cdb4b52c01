#include "api/request_reader.hpp"

#include <fmt/format.h>

#include <random>

#include "api/request_body.hpp"
#include "assembly/timing_settings.hpp"
#include "control/table/table.hpp"
#include "media/description.hpp"
#include "show/document.hpp"
#include "show/labels.hpp"
#include "show/load.hpp"
#include "show/units.hpp"

namespace corvane::api {
namespace {

control::Verb read_verb(Object& object) {
  const std::string word = object.need("action", object.text("action"));
  const auto* found = std::ranges::find(kVerbWords, word);
  if (found == std::end(kVerbWords))
    object.reject("action", "must be add, remove, swap, delay, backup, remove-backup or revert");
  return static_cast<control::Verb>(found - kVerbWords);
}

/// No show runs as version 0, but a base of zero would allow any.
control::ShowVersion read_base(Object& object) {
  const std::optional<control::ShowVersion> version = object.version("if_version");
  return version == 0U ? ~control::ShowVersion{} : version.value_or(0);
}

control::Edit read_edit(Object& object, bool has_verb) {
  using enum control::Verb;
  control::Edit edit{has_verb ? read_verb(object) : add, object.need("receiver", object.text("receiver"))};
  const std::optional<int> output = object.number("output", 1, kMostChannels);
  const bool means_all = !output && edit.verb >= backup;
  if (!means_all) edit.output = static_cast<media::OutputId>(object.need("output", output) - 1);
  if (edit.verb == add || edit.verb == swap || edit.verb == backup) {
    edit.stream = object.need("stream", object.text("stream"));
    if (const auto text = object.text("sdp")) {
      const Result<wire::Sdp> sdp = wire::parse_sdp(*text);
      if (!sdp) throw BadRequest{sdp.error().message};
      edit.foreign = media::foreign_stream(*sdp);
    }
    edit.announced = has_verb && object.flag("sap");
    // The name goes into sheets, and to the crew's terminals.
    if ((edit.foreign || edit.announced) && control::is_name(edit.stream) && !show::checked_label(edit.stream))
      object.reject("stream", "must be one line of UTF-8, with no control characters");
    const std::optional<int> first = object.number("first_channel", 1, kMostChannels);
    edit.first_channel = static_cast<std::uint16_t>(first                 ? *first - 1
                                                    : edit.verb == backup ? control::kSameChannels
                                                                          : 0);
  }
  edit.channels = means_all ? control::kAllOutputs.count : object.number("channels", 1, kMostChannels);
  if (edit.verb == add || edit.verb == delay) {
    edit.delay_samples = object.number("delay_samples", 0, media::kMaxDelaySamples);
  }
  if (has_verb) edit.if_version = object.number<control::Version>("if_version", 0, control::Version{1} << 53);
  return edit;
}

/// A route may name its backup, just as the lists give it.
void add_edit(Object object, bool has_verb, std::vector<control::Edit>& edits) {
  using enum control::Verb;
  const control::Edit edit = edits.emplace_back(read_edit(object, has_verb));
  if (const std::optional<std::string> stream = edit.verb == add ? object.text("backup") : std::nullopt) {
    const int first = object.number("backup_first_channel", 1, kMostChannels).value_or(edit.first_channel + 1);
    edits.push_back(
        {backup, edit.receiver, edit.output, *stream, static_cast<std::uint16_t>(first - 1), edit.channels});
  }
  object.finish();
  if (edit.verb == delay) object.need("delay_samples", edit.delay_samples);
}

std::optional<std::vector<control::Edit>> read_edits(Object& object, const char* key, bool have_verbs) {
  const Value* list = object.list(key);
  if (!list) return std::nullopt;
  if (list->size() > control::kMostEdits) object.reject(key, fmt::format("holds at most {}", control::kMostEdits));
  std::vector<control::Edit> edits;
  for (std::size_t index = 0; const Value& each : *list)
    add_edit({each, fmt::format("{}[{}]", key, index++)}, have_verbs, edits);
  return edits;
}

/// With no `output`, all the receiver's outputs. With no `channels`, only that one.
control::OutputEdit read_outputs(Object& object) {
  control::OutputEdit edit{object.need("receiver", object.text("receiver"))};
  if (const std::optional<int> output = object.number("output", 1, kMostChannels)) {
    edit.output = static_cast<media::OutputId>(*output - 1);
    edit.channels = object.number("channels", 1, kMostChannels).value_or(1);
  }
  return edit;
}

void add_settings(Object object, std::vector<control::OutputEdit>& edits) {
  using enum control::Setting;
  control::OutputEdit edit = read_outputs(object);
  const auto add = [&](control::Setting setting, std::optional<int> value) {
    edit.setting = setting;
    if (value) edits.emplace_back(edit).value = *value;
  };
  const std::optional<std::string> sign = object.text("polarity");
  if (sign && sign != "normal" && sign != "inverted") object.reject("polarity", "must be normal or inverted");
  // The edit's own lock is no obstacle to its other settings.
  const std::optional<bool> locks = object.choice("locked");
  if (locks == false) add(lock, 0);
  add(mute, object.choice("muted"));
  add(gain, object.scaled("gain_db", 100, media::kLeastGain, media::kMostGain));
  if (sign) add(polarity, sign == "inverted");
  add(silence_alarm, object.number("silence_alarm_s", 0, control::kLongestSilenceSeconds));
  add(clipping_alarm, object.choice("clipping_alarm"));
  if (locks == true) add(lock, 1);
  object.finish();
}

void read_time(Object& object, control::Request& request) {
  const std::optional<std::string> text = object.text("at");
  request.at = text ? parse_time(*text) : std::nullopt;
  if (text && !request.at) object.reject("at", "must be a show time such as 2027-07-11T21:30:00.5Z");
  const std::optional<std::string> offset = object.text("offset");
  request.offset = offset && text ? show::parse_duration(*offset) : std::nullopt;
  if (offset && !request.offset) object.reject("offset", "must be a duration such as 10s, beside `at`");
}

show::Show read_show(Object& object, const show::Show& running) {
  const std::string file = object.text("file").value_or("show.toml").substr(0, control::kLongestName);
  show::LoadOptions options{.wall_clock_rehearsal = running.is_wall_clock_rehearsal,
                            .sent_to = &running,
                            .sent_from = object.text("folder").value_or(""),
                            .other_wavs = object.names("other_wavs")};
  if (const std::optional<std::string> latency = object.text("latency")) {
    options.latency = show::parse_duration(*latency);
    if (!options.latency || *options.latency < 0s || *options.latency > media::kLongestLatency)
      object.reject("latency", "must be a duration such as 4ms, of at most 2s");
  }
  Result<show::Show> show = show::parse_show(object.need("text", object.text("text")), file, options);
  if (!show) throw BadRequest{show.error().message};
  return running.has_kernel_stamps ? assembly::with_kernel_stamps(std::move(*show)) : std::move(*show);
}

}  // namespace

control::Request read_patch(const Call& call, std::string_view body) {
  return read_request(call, body, [](Object& object, control::Request& request) {
    control::Patch patch{object.need("edits", read_edits(object, "edits", true)), object.flag("together")};
    patch.together |= std::ranges::count(patch.edits, control::Verb::revert, &control::Edit::verb) > 0;
    request.action = std::move(patch);
    read_time(object, request);
  });
}

control::Request read_settings(const Call& call, std::string_view body) {
  return read_request(call, body, [](Object& object, control::Request& request) {
    auto& patch = request.action.emplace<control::Patch>();
    const Value* edits = object.list("edits");
    if (edits && edits->size() > control::kMostEdits)
      object.reject("edits", fmt::format("holds at most {}", control::kMostEdits));
    for (std::size_t each = 0; edits && each < edits->size(); ++each)
      add_settings({(*edits)[each], fmt::format("edits[{}]", each)}, patch.settings);
    if (patch.settings.empty()) object.reject("edits", "must give at least one setting");
  });
}

control::Request read_tone(const Call& call, std::string_view body) {
  return read_request(call, body, [](Object& object, control::Request& request) {
    using media::kUsualTone, media::Tone;
    control::OutputEdit edit = read_outputs(object);
    const int level = object.scaled("level_dbfs", 100, Tone::kLeastLevel, 0).value_or(kUsualTone.level);
    const int hertz = object.number("hz", Tone::kLeastHertz, Tone::kMostHertz).value_or(kUsualTone.hertz);
    const std::optional<int> ms = object.scaled("seconds", 1000, 0, Tone::kLongest / 1ms);
    edit.setting = control::Setting::tone;
    edit.tone = {static_cast<media::Millibels>(level), static_cast<std::uint16_t>(hertz),
                 ms ? *ms * 1ms : kUsualTone.length};
    request.action = control::Patch{.settings = {edit}};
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
    request.action = control::RecallScene{call.text("name"), object.flag("keep_delays")};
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

ShelfRequest read_shelving(const Call& call, std::string_view body, bool shelves) {
  std::optional<Duration> length;
  const control::Request request = read_request(call, body, [&](Object& object, control::Request&) {
    if (!shelves) return;
    length = show::parse_duration(object.text("for").value_or("1h"));
    if (!length || *length < 1s || *length > 24h)
      object.reject("for", "must be a duration such as 30min, from 1s to 24h");
  });
  return {request.id.substr(0, control::kLongestName), request.who.substr(0, control::kLongestName), call.text("key"),
          length};
}

ShowRequest read_apply(const Call& call, std::string_view body, const show::Show& running) {
  ShowRequest asked;
  asked.request = read_request(call, body, [&](Object& object, control::Request& request) {
    request.action = control::ApplyShow{.file = to_document(read_show(object, running)),
                                        .base = read_base(object),
                                        .may_remove = object.names("may_remove"),
                                        .switched_off = object.names("switched_off"),
                                        .if_removals = object.text("if_removals").value_or("")};
    asked.if_sides = object.text("if_sides");
  });
  return asked;
}

ShowRequest read_keep(const Call& call, std::string_view body) {
  ShowRequest asked;
  asked.request = read_request(call, body, [&](Object& object, control::Request& request) {
    request.action = control::ApplyShow{.may_remove = object.names("may_remove"),
                                        .purpose = "end a fork of the show",
                                        .switched_off = object.names("switched_off"),
                                        .kind = control::ApplyShow::Kind::keep,
                                        .side = object.text("side").value_or("")};
    asked.if_sides = object.text("if_sides");
  });
  return asked;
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
  const Value value = parse_body(body);
  Object object(value, "the request");
  show::Show show = read_show(object, running);
  object.finish();
  return show;
}

std::string fresh_request_id() {
  std::random_device entropy;
  return fmt::format("{:08x}{:08x}", entropy(), entropy());
}

}  // namespace corvane::api
