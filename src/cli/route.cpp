#include "cli/route.hpp"

#include <cstdio>
#include <memory>

#include "cli/controller_client.hpp"
#include "cli/label.hpp"
#include "cli/patch_files.hpp"
#include "cli/place.hpp"
#include "cli/stream.hpp"
#include "cli/table.hpp"
#include "cli/write_file.hpp"
#include "media/route.hpp"
#include "show/delay_text.hpp"
#include "show/labels.hpp"
#include "wire/sdp.hpp"

namespace corvane::cli {
namespace {

struct EditArguments {
  ControllerClient client;
  std::string action;
  std::string source;
  std::string output;
  std::string delay;
  std::string at;
  std::string sdp_file;
  bool announced = false;
  bool removes = false;        ///< of `backup`
  bool is_whole_name = false;  ///< a stream is announced under all of `source`, though that may end like a channel
};

/// Other people's names may have colons, as Dante's "DEVICE : 2" does. Only digits straight after the last are
/// channels.
Result<Place> source_of(const EditArguments& arguments) {
  const std::string& text = arguments.source;
  const bool ends_in_channels = !text.ends_with(':') && text.find_last_not_of("0123456789-") == text.rfind(':');
  const bool is_foreign = arguments.announced || !arguments.sdp_file.empty();
  return arguments.is_whole_name || (is_foreign && !ends_in_channels) ? Place{text} : Place::parse(text);
}

Result<Json> edit_of(const EditArguments& arguments) {
  const Result<Place> output = Place::parse(arguments.output);
  if (!output) return tl::unexpected(output.error());
  Json edit{{"action", arguments.action}, {"receiver", output->name}, {"output", output->first}};
  // One number names where a route is. Only a range says how wide.
  Json width = output->is_range ? Json(*output->count) : Json();
  if (!arguments.source.empty()) {
    const Result<Place> source = source_of(arguments);
    if (!source) return tl::unexpected(source.error());
    edit.update({{"stream", source->name}, {"first_channel", source->first}});
    if (!width.is_null() && source->count && width != *source->count) {
      return fail("{} and {} are not equally wide", arguments.source, arguments.output);
    }
    if (width.is_null() && source->count) width = *source->count;
  }
  if (arguments.action == "add" || output->is_range) {
    edit["channels"] = width;
  } else if (width > 1) {
    return fail("a swap keeps the route's width: name only the first channel, or give a range of outputs too");
  }
  if (arguments.delay.empty()) return edit;
  return show::parse_delay(arguments.delay).map([&](std::int32_t samples) {
    edit["delay_samples"] = samples;
    return edit;
  });
}

/// For `backup` and `revert`. A bare receiver is all its outputs, and a bare stream is the route's own channels.
Result<Json> backup_edit_of(const EditArguments& arguments) {
  const Result<Place> output = Place::parse(arguments.output);
  if (!output) return tl::unexpected(output.error());
  Json edit{{"action", arguments.removes ? "remove-backup" : arguments.action}, {"receiver", output->name}};
  if (output->count) edit.update({{"output", output->first}, {"channels", *output->count}});
  if (arguments.source.empty()) return edit;
  const Result<Place> source = source_of(arguments);
  if (!source) return tl::unexpected(source.error());
  edit["stream"] = source->name;
  if (source->count) edit["first_channel"] = source->first;
  if (!source->is_range) return edit;
  if (output->is_range && output->count != source->count)
    return fail("{} and {} are not equally wide", arguments.source, arguments.output);
  edit.update({{"output", output->first}, {"channels", *source->count}});
  return edit;
}

Result<std::string> rewritten(std::string_view sdp) { return wire::parse_sdp(sdp).map(wire::write_sdp); }

Result<Exit> send_edit(EditArguments& arguments) {
  if (arguments.announced && arguments.source.find(':') != std::string::npos) {
    const Result<std::string> listed = arguments.client.fetch_for_change("/api/v1/streams");
    if (!listed) return arguments.client.give_up(listed.error());
    const Json answer = Json::parse(*listed, nullptr, false);
    arguments.is_whole_name = answer.contains("streams") && std::ranges::any_of(answer["streams"], [&](const Json& it) {
                                return it["name"] == arguments.source;
                              });
  }
  const bool is_of_backup = arguments.action == "backup" || arguments.action == "revert";
  Result<Json> edit = is_of_backup ? backup_edit_of(arguments) : edit_of(arguments);
  if (!edit) return tl::unexpected(edit.error());
  if (arguments.announced) (*edit)["sap"] = true;
  if (arguments.announced || !arguments.sdp_file.empty()) {
    const auto sdp = arguments.announced
                         ? arguments.client.fetch_for_change(sdp_path((*edit)["stream"]) + "?announced=true")
                         : read_sdp_file(arguments.sdp_file, rewritten);
    if (!sdp) return arguments.client.give_up(sdp.error());
    if (!sdp->empty()) (*edit)["sdp"] = *sdp;
  }
  return arguments.client.change_at(arguments.at, "/api/v1/routes", {{"edits", Json::array({*edit})}});
}

void declare_foreign(CLI::App& options, EditArguments& arguments) {
  auto* file = options.add_option("--sdp", arguments.sdp_file, "STREAM is a foreign one, which this file describes");
  options.add_flag("--sap", arguments.announced, "STREAM is a foreign one, which `stream list` shows")->excludes(file);
}

Action declare_backup_edit(CLI::App& options) {
  auto arguments = std::make_shared<EditArguments>();
  arguments->action = options.get_name();
  const bool is_backup = arguments->action == "backup";
  if (is_backup) {
    options.add_option("STREAM", arguments->source, "STREAM for the channels that the route has, or STREAM:FIRST");
    declare_foreign(options, *arguments);
    options.add_flag("--remove", arguments->removes, "Take the backup away; name no STREAM");
  }
  options.add_option("OUTPUTS", arguments->output, kOutputsHelp)->required(!is_backup);
  options.add_option("--at", arguments->at, kTimeHelp);
  arguments->client.declare_change(options);
  return [arguments]() -> Result<Exit> {
    if (arguments->removes) std::swap(arguments->source, arguments->output);
    if (arguments->output.empty() || (arguments->removes && !arguments->source.empty()))
      return fail("give STREAM and OUTPUTS, or --remove and OUTPUTS");
    return send_edit(*arguments);
  };
}

Action declare_edit(CLI::App& options) {
  auto arguments = std::make_shared<EditArguments>();
  const std::string& action = arguments->action = options.get_name();
  if (action == "add" || action == "swap") {
    const char* help = action == "add" ? "STREAM, STREAM:CHANNEL or STREAM:FIRST-LAST" : "STREAM or STREAM:FIRST";
    options.add_option("STREAM", arguments->source, help)->required();
    declare_foreign(options, *arguments);
  }
  options.add_option("OUTPUT", arguments->output, "RECEIVER:OUTPUT or RECEIVER:FIRST-LAST; RECEIVER is its output 1")
      ->required();
  using show::kDelayHelp;
  if (action == "add") options.add_option("--delay", arguments->delay, kDelayHelp);
  if (action == "delay") options.add_option("DELAY", arguments->delay, kDelayHelp)->required();
  options.add_option("--at", arguments->at, kTimeHelp);
  arguments->client.declare_change(options);
  return [arguments] { return send_edit(*arguments); };
}

Action declare_list(CLI::App& options) {
  struct Arguments {
    ControllerClient client;
    std::string receiver;
    std::string stream;
    std::string sought;
  };
  auto arguments = std::make_shared<Arguments>();
  options.add_option("RECEIVER", arguments->receiver, "Only this one's: a name or a pattern");
  options.add_option("--stream", arguments->stream, "Only of this stream: a name or a pattern");
  options.add_option("--find", arguments->sought, kFindHelp);
  arguments->client.declare(options);
  return [arguments] {
    const std::string target =
        fmt::format("/api/v1/routes?receiver={}&stream={}&find={}", http::percent_encoded(arguments->receiver),
                    http::percent_encoded(arguments->stream), http::percent_encoded(arguments->sought));
    return arguments->client.list(target, [](const Json& answer) { print_routes(answer["routes"]); });
  };
}

Action declare_export(CLI::App& options) {
  struct Arguments {
    ControllerClient client;
    std::string file;
    bool unconfirmed = false;
    bool every_output = false;
    std::string separator;
  };
  auto arguments = std::make_shared<Arguments>();
  options.add_option("FILE", arguments->file,
                     "A sheet if it ends in .csv, or else a show file. With none, that is printed");
  options.add_flag("--all", arguments->every_output, "A sheet has rows for silent outputs too");
  options.add_option("--separator", arguments->separator, "Of a sheet")
      ->check(CLI::IsMember({"comma", "semicolon", "tab"}));
  // This gives an export that would be refused; there is nothing to measure. Off, because the store's routes may be
  // older than an absent device's own. Use it while devices are off, if the store is known to be current. See
  // journal/bugs/bug-unheard-controller-lists-an-old-show.md.
  options.add_flag("--unconfirmed", arguments->unconfirmed, "Even with the stored routes of devices that are away");
  arguments->client.declare(options);
  return [arguments]() -> Result<Exit> {
    const bool is_sheet =
        show::folded(arguments->file).ends_with(".csv") || arguments->every_output || !arguments->separator.empty();
    const std::string target =
        is_sheet ? fmt::format("sheet?all={}&separator={}&", arguments->every_output, arguments->separator) : "export?";
    const auto show = arguments->client.fetch(fmt::format("/api/v1/{}unconfirmed={}", target, arguments->unconfirmed));
    if (!show) return tl::unexpected(show.error());
    const std::string& file = arguments->file;
    if (const Result<> written = file.empty() ? Result<>() : write_file(file, *show); !written)
      return tl::unexpected(written.error());
    if (is_standard_output(file)) return Exit::ok;
    if (arguments->client.wants_json()) {
      fmt::print("{}\n", (file.empty() ? Json{{is_sheet ? "sheet" : "show", *show}} : Json{{"file", file}}).dump(2));
    } else {
      fmt::print("{}", file.empty() ? *show : fmt::format("The live patch is in {}.\n", file));
    }
    if (file.empty() && std::fflush(stdout) != 0) return fail("cannot write to standard output");
    return Exit::ok;
  };
}

}  // namespace

void print_routes(const Json& routes) {
  std::vector<Row> rows;
  std::map<std::string, int> standings;
  for (const Json& route : routes) {
    const double delay_ms = route["delay_samples"].get<double>() * 1000 / media::kSampleRate;
    rows.push_back({text(route["receiver"]), span_text(route["output"], route["channels"]), text(route["stream"]),
                    span_text(route["first_channel"], route["channels"]),
                    delay_ms == 0 ? "" : fmt::format("{:.2f} ms", delay_ms), route.value("standing", ""),
                    labels_text(route, "channel_labels"), labels_text(route, "output_labels"),
                    route.value("reason", "")});
    if (std::string& note = rows.back().back(); route.contains("backup")) {
      note = fmt::format("{} {}:{}{}{}", route["on_backup"] == true ? "ON BACKUP" : "backup", text(route["backup"]),
                         span_text(route["backup_first_channel"], route["channels"]), note.empty() ? "" : "; ", note);
    }
    if (route.contains("standing")) ++standings[route["standing"]];
  }
  std::string summary = fmt::format("{} route{}", rows.size(), rows.size() == 1 ? "" : "s");
  for (const auto& [standing, count] : standings) summary += fmt::format(", {} {}", count, standing);
  fmt::print("{}\n", summary);
  const auto heading = [&](const char* key, const char* words) {
    return std::ranges::any_of(routes, [&](const Json& route) { return route.contains(key); }) ? words : "";
  };
  print_table({"RECEIVER", "OUT", "STREAM", "CH", "DELAY", heading("standing", "STANDING"),
               heading("channel_labels", "CHANNEL LABELS"), heading("output_labels", "OUTPUT LABELS"), ""},
              "<<<<><<<<", rows);
}

Action declare_route(CLI::App& options) {
  return declare_commands(
      options,
      {{"add", "Put a stream, or some of its channels, on outputs", declare_edit},
       {"remove", "Silence the route on an output, or a range of outputs", declare_edit},
       {"swap", "Give the route on an output, or a range of outputs, another source", declare_edit},
       {"delay", "Give the route on an output, or a range of outputs, another delay", declare_edit},
       {"backup", "Give routes a second source, which plays whenever the first does not come", declare_backup_edit},
       {"revert", "Put routes back on their first source, all on one sample", declare_backup_edit},
       {"list", "Show the live patch, and how each route stands", declare_list},
       {"import", "Patch from a CSV sheet, as one change", declare_import},
       {"export", "Write the live patch as a CSV sheet, or in a show file", declare_export}});
}

}  // namespace corvane::cli
