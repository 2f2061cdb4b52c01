#include "cli/output.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <memory>

#include "cli/controller_client.hpp"
#include "cli/label.hpp"
#include "cli/place.hpp"
#include "cli/table.hpp"
#include "media/output_level.hpp"
#include "show/units.hpp"

namespace corvane::cli {
namespace {

constexpr char kPath[] = "/api/v1/outputs";

struct Arguments {
  ControllerClient client;
  std::string outputs;
  std::string value;

  /// Adds the outputs to the keys of `edit`.
  Result<Json> placed(Json edit) const {
    return Place::parse(outputs).map([&](const Place& place) {
      edit["receiver"] = place.name;
      if (place.count) edit.update({{"output", place.first}, {"channels", *place.count}});
      return edit;
    });
  }

  Result<Exit> set(Json settings) {
    return placed(std::move(settings)).and_then([&](const Json& edit) {
      const Json body{{"edits", Json::array({edit})}};
      return edit.contains("muted") ? client.change_with_age(kPath, body, edit["muted"])
                                    : client.change("POST", kPath, body);
    });
  }
};

std::shared_ptr<Arguments> declare_change(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("OUTPUTS", arguments->outputs, kOutputsHelp)->required();
  arguments->client.declare_change(options);
  return arguments;
}

Result<double> parse_decibels(const std::string& text, const char* unit) {
  char* end = nullptr;
  const double decibels = std::strtod(text.c_str(), &end);
  if (end != text.c_str() && std::isfinite(decibels) && (*end == '\0' || boost::iequals(end, unit))) return decibels;
  return fail("{} is not a level: write -6 or -6{}", text, unit);
}

Result<double> parse_seconds(const std::string& text) {
  const std::optional<Duration> span = show::parse_duration(text);
  if (span > 0s) return seconds(*span);
  return fail("{} is not a length of time: write 10s", text);
}

Action declare_switch(CLI::App& options) {
  const std::string& word = options.get_name();
  return [arguments = declare_change(options), key = word.ends_with("mute") ? "muted" : "locked",
          is_on = !word.starts_with("un")] {
    return arguments->set({{key, is_on}});
  };
}

Action declare_gain(CLI::App& options) {
  auto arguments = declare_change(options);
  options.add_option("DB", arguments->value, "From -60 to +12. At 0, the samples pass unchanged")->required();
  return [arguments] {
    return parse_decibels(arguments->value, "dB").and_then([&](double gain) {
      return arguments->set({{"gain_db", gain}});
    });
  };
}

Action declare_polarity(CLI::App& options) {
  auto arguments = declare_change(options);
  options.add_option("POLARITY", arguments->value)->required()->check(CLI::IsMember({"normal", "inverted"}));
  return [arguments] { return arguments->set({{"polarity", arguments->value}}); };
}

Action declare_tone(CLI::App& options) {
  struct Tone {
    std::string level = std::to_string(media::kUsualTone.level / 100);
    int hertz = media::kUsualTone.hertz;
    std::string length = fmt::format("{}s", media::kUsualTone.length / 1s);
    bool stops = false;
  };
  auto arguments = declare_change(options);
  auto tone = std::make_shared<Tone>();
  options.add_option("--level", tone->level, "In dBFS, whatever the output's gain")->capture_default_str();
  options.add_option("--frequency", tone->hertz, "In Hz")->capture_default_str();
  options.add_option("--for", tone->length, "It then ends by itself")->capture_default_str();
  options.add_flag("--stop", tone->stops, "End a tone now");
  return [arguments, tone]() -> Result<Exit> {
    const Result<double> level = parse_decibels(tone->level, "dBFS");
    const Result<double> length = tone->stops ? 0 : parse_seconds(tone->length);
    if (!level || !length) return tl::unexpected(level ? length.error() : level.error());
    Result<Exit> outcome = arguments->placed({{"level_dbfs", *level}, {"hz", tone->hertz}, {"seconds", *length}})
                               .and_then([&](const Json& body) {
                                 return arguments->client.change_with_age(std::string(kPath) + "/tone", body, false);
                               });
    if (outcome == Exit::ok && !tone->stops && !arguments->client.wants_json())
      fmt::print("Tone of {} Hz at {:g} dBFS, for {:g} s.\n", tone->hertz, *level, *length);
    return outcome;
  };
}

Action declare_watch(CLI::App& options) {
  auto arguments = declare_change(options);
  auto only = std::make_shared<std::string>();
  arguments->value = "10s";
  options.add_option("--silence", arguments->value, "How long a feed may be silent")->capture_default_str();
  options.add_option("--only", *only, "Raise just one of the alarms")->check(CLI::IsMember({"silence", "clipping"}));
  return [arguments, only] {
    return parse_seconds(arguments->value).and_then([&](double silence) {
      return arguments->set({{"silence_alarm_s", *only == "clipping" ? 0 : std::llround(std::ceil(silence))},
                             {"clipping_alarm", *only != "silence"}});
    });
  };
}

Action declare_unwatch(CLI::App& options) {
  return [arguments = declare_change(options)] {
    return arguments->set({{"silence_alarm_s", 0}, {"clipping_alarm", false}});
  };
}

std::string state_of(const Json& output) {
  std::vector<std::string> words;
  for (const char* key : {"muted", "locked", "tone", "silent", "clipping"}) {
    if (output[key] == true) words.emplace_back(key);
  }
  if (output["polarity"] == "inverted") words.emplace_back("inverted");
  if (output["silence_alarm_s"] > 0 || output["clipping_alarm"] == true) words.emplace_back("watched");
  if (output["standing"] != "confirmed") words.push_back(output["standing"]);
  return fmt::format("{}", fmt::join(words, ", "));
}

void print_outputs(const Json& answer) {
  std::vector<Row> rows;
  int muted = 0;
  for (const Json& output : answer["outputs"]) {
    const double delay_ms = output["delay_samples"].get<double>() * 1000 / media::kSampleRate;
    const double gain = output["gain_db"];
    const bool is_fed = output["stream"].is_string();
    rows.push_back({text(output["receiver"]), text(output["output"]), is_fed ? text(output["stream"]) : "",
                    is_fed ? text(output["channel"]) : "", delay_ms == 0 ? "" : fmt::format("{:.2f} ms", delay_ms),
                    gain == 0 ? "" : fmt::format("{:+g} dB", gain), state_of(output), output.value("label", ""),
                    output.value("channel_label", "")});
    muted += output["muted"] == true;
  }
  fmt::print("{} output{}{}\n", rows.size(), rows.size() == 1 ? "" : "s",
             muted == 0 ? "" : fmt::format(", {} muted", muted));
  print_table({"RECEIVER", "OUT", "STREAM", "CH", "DELAY", "GAIN", "", "", ""}, "<<<<>><<<", rows);
}

Action declare_list(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("OUTPUTS", arguments->outputs, kOutputsHelp);
  auto sought = std::make_shared<std::string>();
  options.add_option("--find", *sought, kFindHelp);
  arguments->client.declare(options);
  return [arguments, sought] {
    return Place::parse(arguments->outputs).and_then([&](const Place& place) {
      std::string target = fmt::format("{}?receiver={}&find={}", kPath, http::percent_encoded(place.name),
                                       http::percent_encoded(*sought));
      if (place.count) target += fmt::format("&output={}&channels={}", place.first, *place.count);
      return arguments->client.list(target, print_outputs);
    });
  };
}

}  // namespace

Action declare_output(CLI::App& options) {
  return declare_commands(options,
                          {{"mute", "Silence outputs at once, locked ones too. Their routes stay", declare_switch},
                           {"unmute", "Let them sound again", declare_switch},
                           {"gain", "Set their gain", declare_gain},
                           {"polarity", "Set their polarity", declare_polarity},
                           {"lock", "Have them refuse edits, and leave them out of recalls", declare_switch},
                           {"unlock", "Take that lock off", declare_switch},
                           {"tone", "Sound a tone for a while, in place of what they play", declare_tone},
                           {"watch", "Raise an alarm when their feeds fall silent or clip", declare_watch},
                           {"unwatch", "Raise no such alarm", declare_unwatch},
                           {"list", "Show what each output plays, and its settings", declare_list}});
}

}  // namespace corvane::cli
