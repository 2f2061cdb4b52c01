#include "cli/show.hpp"

#include <fstream>
#include <memory>
#include <set>

#include "api/sides.hpp"
#include "cli/controller_client.hpp"
#include "cli/other_wavs.hpp"
#include "cli/patch_files.hpp"
#include "cli/show_options.hpp"
#include "cli/table.hpp"
#include "show/export.hpp"
#include "show/identity.hpp"
#include "show/units.hpp"
#include "show/wav_place.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string file;
  show::LoadOptions reading;
  bool remove_routes = false;
  std::vector<std::string> may_remove;
  std::vector<std::string> switched_off;
  std::string side;
  std::filesystem::path export_to = ".";
  std::set<std::filesystem::path> exported;

  /// The file is read here, where its sites and its WAV files are.
  Result<Json> body() {
    // Only the controller knows whether the option is to replace `latency` or `rehearsal_latency`.
    show::LoadOptions for_apply = reading;
    for_apply.is_for_apply = true;
    std::optional<std::string> running;
    const auto plants_export = [&]() -> const std::string& {
      if (!running) running = client.fetch_for_change("/api/v1/export?unconfirmed=true").value_or("");
      return *running;
    };
    for_apply.plant_has_wav = [&](const std::filesystem::path& wav) {
      return plants_export().find(show::wav_line(wav)) != std::string::npos;
    };
    show::LoadOptions as_written = for_apply;
    as_written.latency.reset();
    Result<show::Show> loaded = show::load_show(file, as_written);
    // A file that needs the option has no latency of its own to keep.
    if (!loaded && reading.latency) loaded = show::load_show(file, for_apply);
    return std::move(loaded).map([&](show::Show show) {
      const std::filesystem::path path = std::filesystem::absolute(file);
      Json body{{"file", path.filename().string()}};
      if (!std::ranges::all_of(show.streams, [](const show::Stream& it) { return it.wav.empty(); })) {
        body["folder"] = path.parent_path().string();
        const auto health = [&] { return client.fetch("/api/v1/health").value_or(""); };
        if (const auto others = other_wavs(show, plants_export(), health); !others.empty()) body["other_wavs"] = others;
      }
      for (show::Stream& stream : show.streams) stream.wav = stream.wav_name;
      body["text"] = show::to_toml_for_apply(show);
      if (reading.latency) body["latency"] = show::format_duration(*reading.latency);
      return body;
    });
  }
};

void print_changes(const Arguments& arguments, const Json& diff) {
  const Json& changes = diff["changes"];
  const Json left = diff.value("live_differences", Json::array());
  const bool plays_as_written = std::ranges::all_of(left, [](const Json& it) { return it["change"] == "remove"; });
  if (changes.empty() && !plays_as_written) {
    fmt::print("{} is the file of the running show\n", arguments.file);
  } else {
    fmt::print("{} makes {} to the running show\n", arguments.file,
               changes.empty() ? "no change" : counted(changes.size(), "change"));
  }
  print_differences(changes);
  if (left.empty()) return;
  fmt::print(
      "\nThe live patch differs from the file at {}, which an apply leaves alone.\n"
      "To change {}, use `corvane route`, or restore a backup or import a sheet that you made earlier:\n",
      counted(left.size(), "output"), left.size() == 1 ? "it" : "them");
  print_differences(left);
}

void print_removals(const Arguments& arguments, const Json& removals) {
  if (removals.empty()) return;
  std::vector<Row> rows;
  for (const Json& each : removals) {
    const std::string scene = each["scene"].is_null() ? "the live patch" : "scene " + text(each["scene"]);
    rows.push_back({text(each["receiver"]), span_text(each["output"], each["channels"]), text(each["stream"]),
                    each["armed"] == true ? "an armed change" : scene, text(each["why"])});
  }
  fmt::print("\nIt would remove {}:\n", counted(rows.size(), "route"));
  print_table({"RECEIVER", "OUTPUT", "STREAM", "IN", "BECAUSE"}, "<<<<<", rows);
  if (arguments.file.empty())
    return fmt::print("\nKeep the other side with --side NODE, or allow this with --remove-routes.\n");
  fmt::print(
      "\nIf you mean to rename something, write was = \"old-name\" in its block, and it keeps its routes.\n"
      "If you mean to remove them: corvane show apply {} --remove-routes\n",
      arguments.file);
}

Result<Exit> diff(Arguments& arguments) {
  const Result<Json> answer =
      arguments.body().and_then([&](const Json& body) { return arguments.client.post("/api/v1/show/diff", body); });
  if (!answer) return tl::unexpected(answer.error());
  if (arguments.client.wants_json()) {
    fmt::print("{}\n", answer->dump(2));
  } else {
    print_changes(arguments, *answer);
    print_removals(arguments, (*answer)["removals"]);
  }
  return Exit::ok;
}

Result<Exit> change(Arguments& arguments, const std::string& method, const std::string& path, Json body,
                    const ControllerClient::Renew& renew = {}) {
  body["may_remove"] = arguments.remove_routes ? std::vector<std::string>{"*"} : arguments.may_remove;
  if (!arguments.switched_off.empty()) body["switched_off"] = arguments.switched_off;
  const auto explain = [&](const Json& refusal) {
    print_removals(arguments, refusal.value("removals", Json::array()));
  };
  return arguments.client.change(method, path, std::move(body), explain, renew);
}

Result<Exit> apply(Arguments& arguments) {
  Result<Json> body = arguments.body();
  if (!body) return tl::unexpected(body.error());
  if (!arguments.client.wants_json()) {
    const Result<Json> answer =
        arguments.client.post(fmt::format("/api/v1/show/diff?unconfirmed={}", arguments.remove_routes), *body);
    if (!answer) return arguments.client.give_up(answer.error());
    print_changes(arguments, *answer);
    if (!(*answer)["changes"].empty() || !answer->value("live_differences", Json()).empty()) fmt::print("\n");
  }
  return change(arguments, "PUT", "/api/v1/show", std::move(*body));
}

/// Only the plant's machines have the copies that `corvane deploy` made.
std::string with_wavs_beside_it(std::string text, const std::filesystem::path& folder) {
  constexpr std::string_view kKey = "\nwav = \"";
  const std::string deployed = fmt::format("{}{}/", kKey, show::kDeployedFolder);
  for (std::size_t at = text.find(deployed); at != text.npos; at = text.find(deployed, at)) {
    at += kKey.size();
    const std::string copy = text.substr(at, text.find('"', at) - at);
    const std::string name = copy.substr(deployed.size() - kKey.size());
    const std::string original = show::undeployed_name(name);
    if (std::error_code unknown; !std::filesystem::exists(copy, unknown))
      text.replace(at, copy.size(), std::filesystem::exists(folder / original, unknown) ? original : name);
  }
  return text;
}

/// Writes a show that is about to be given up. Its name follows from its text, so no other file is written over.
Result<> set_aside(Arguments& arguments, const std::string& text) {
  const auto path = arguments.export_to / fmt::format("set-aside-{:08x}.toml", show::uid_from(text, 0));
  if (!arguments.exported.insert(path).second) return {};
  if (!(std::ofstream(path) << with_wavs_beside_it(text, arguments.export_to)).flush())
    return fail("cannot write {}; give another folder with --export-to", path.string());
  fmt::print(arguments.client.wants_json() ? stderr : stdout, "The show that this gives up is exported to {}\n",
             path.string());
  return {};
}

/// Exports every side of the show but the one that a keep chooses, and makes `body` depend on those exports.
Result<> set_losing_sides_aside(Arguments& arguments, bool is_keep, Json& body) {
  const Result<Json> listed = arguments.client.get("/api/v1/show/forks");
  if (!listed) return tl::unexpected(listed.error());
  if (listed->contains("sides_digest")) body["if_sides"] = (*listed)["sides_digest"];
  bool keeps_running_show = is_keep;
  for (const Json& fork : (*listed)["forks"]) {
    const bool is_chosen = arguments.side.empty()
                               ? fork["preferred"] == true
                               : std::ranges::count(fork.value("sides", fork["boxes"]), Json(arguments.side)) > 0;
    if (is_keep && is_chosen) {
      keeps_running_show = false;
    } else if (fork["text"].is_string()) {
      if (Result<> exported = set_aside(arguments, fork["text"]); !exported) return exported;
    }
  }
  if (keeps_running_show) return {};
  return arguments.client.fetch("/api/v1/export?unconfirmed=true").and_then([&](const std::string& text) {
    return set_aside(arguments, text);
  });
}

/// A controller that is catching up may learn of a later show, or of a fork, while the request waits.
Result<Exit> export_and_change(Arguments& arguments, bool is_keep, Json body) {
  if (const Result<> exported = set_losing_sides_aside(arguments, is_keep, body); !exported)
    return arguments.client.give_up(exported.error());
  return change(arguments, "POST", is_keep ? "/api/v1/show/keep" : "/api/v1/show/reset", std::move(body),
                [&](const std::string& code, Json& next) {
                  return code == api::kSidesChangedCode ? set_losing_sides_aside(arguments, is_keep, next) : Result<>();
                });
}

Result<Exit> keep(Arguments& arguments) {
  return export_and_change(arguments, true, arguments.side.empty() ? Json::object() : Json{{"side", arguments.side}});
}

Result<Exit> reset(Arguments& arguments) {
  return arguments.body().and_then([&](Json body) { return export_and_change(arguments, false, std::move(body)); });
}

std::shared_ptr<Arguments> declare_file(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("FILE", arguments->file, "The edited show file")->required();
  declare_show_options(options, arguments->reading);
  return arguments;
}

Action declare_diff(CLI::App& options) {
  auto arguments = declare_file(options);
  arguments->client.declare(options);
  return [arguments] { return diff(*arguments); };
}

void declare_consent(CLI::App& options, Arguments& arguments) {
  // These two let an apply through that would be refused; there is nothing to measure. Off, because they delete
  // acknowledged routes. Use them once the refusal's list has been read. See
  // journal/bugs/bug-R9-apply-removes-unheard-routes.md.
  options.add_flag("--remove-routes", arguments.remove_routes, "Remove the routes that no longer fit, in scenes too");
  options.add_option("--remove-routes-of", arguments.may_remove, "The same, but only those of this stream or receiver")
      ->type_name("NAME")
      ->allow_extra_args(false);
}

void declare_change(CLI::App& options, Arguments& arguments) {
  // This ends an apply that would stay pending; there is nothing to measure. Off, because a node that is only cut off
  // may hold a later show, which then forks. Use it for nodes that are known to be off. See
  // journal/bugs/bug-apply-that-most-nodes-missed.md.
  options.add_option("--switched-off", arguments.switched_off, "Do not wait for this node, which is off; or *")
      ->type_name("NAME")
      ->allow_extra_args(false);
  arguments.client.declare_change(options);
}

void declare_export(CLI::App& options, Arguments& arguments) {
  options.add_option("--export-to", arguments.export_to, "The folder for the show that is given up; else this one")
      ->type_name("DIR");
}

Action declare_apply(CLI::App& options) {
  auto arguments = declare_file(options);
  declare_consent(options, *arguments);
  declare_change(options, *arguments);
  return [arguments] { return apply(*arguments); };
}

Action declare_keep(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("--side", arguments->side, "Keep the side that this node runs; else the one that most boxes run")
      ->type_name("NODE");
  declare_export(options, *arguments);
  declare_consent(options, *arguments);
  declare_change(options, *arguments);
  return [arguments] { return keep(*arguments); };
}

Action declare_reset(CLI::App& options) {
  auto arguments = declare_file(options);
  declare_export(options, *arguments);
  declare_change(options, *arguments);
  return [arguments] { return reset(*arguments); };
}

}  // namespace

Action declare_show(CLI::App& options) {
  return declare_commands(options,
                          {{"diff", "List what a show file would change in the running show", declare_diff},
                           {"apply", "Make a show file the running show, while it plays", declare_apply},
                           {"keep", "End a fork of the show, and export the side that loses", declare_keep},
                           {"reset", "Begin afresh from a show file: every live route and scene goes", declare_reset}});
}

}  // namespace corvane::cli
