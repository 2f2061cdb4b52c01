#include "cli/show.hpp"

#include <memory>

#include "cli/controller_client.hpp"
#include "cli/show_options.hpp"
#include "cli/table.hpp"
#include "show/export.hpp"
#include "show/units.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string file;
  show::LoadOptions reading;
  bool remove_routes = false;
  std::vector<std::string> may_remove;
  std::vector<std::string> switched_off;

  /// The file is read here, where its sites and its WAV files are.
  Result<Json> body() const {
    // Only the controller knows whether the option is to replace `latency` or `rehearsal_latency`.
    show::LoadOptions as_written = reading;
    as_written.latency.reset();
    Result<show::Show> loaded = show::load_show(file, as_written);
    // A file that needs the option has no latency of its own to keep.
    if (!loaded && reading.latency) loaded = show::load_show(file, reading);
    return std::move(loaded).map([&](show::Show show) {
      const std::filesystem::path path = std::filesystem::absolute(file);
      Json body{{"file", path.filename().string()}};
      for (show::Stream& stream : show.streams) {
        stream.wav = stream.wav_name;
        if (!stream.wav.empty()) body["folder"] = path.parent_path().string();
      }
      body["text"] = show::to_toml_for_apply(show);
      if (reading.latency) body["latency"] = show::format_duration(*reading.latency);
      return body;
    });
  }
};

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

void print_changes(const Arguments& arguments, const Json& diff) {
  std::vector<Row> rows;
  for (const Json& each : diff["changes"]) {
    rows.push_back({text(each["change"]), text(each["kind"]), text(each["name"]), text(each["detail"])});
  }
  fmt::print("{} makes {} to the running show\n", arguments.file,
             rows.empty() ? "no change" : counted(rows.size(), "change"));
  print_table({"CHANGE", "WHAT", "NAME", "DETAIL"}, "<<<<", rows);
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

Result<Exit> apply(Arguments& arguments) {
  Result<Json> body = arguments.body();
  if (!body) return tl::unexpected(body.error());
  if (!arguments.client.wants_json()) {
    // Only an apply that allows every removal can overrule a controller that waits for the nodes' show.
    const Result<Json> answer =
        arguments.client.post(fmt::format("/api/v1/show/diff?unconfirmed={}", arguments.remove_routes), *body);
    if (!answer) return arguments.client.give_up(answer.error());
    print_changes(arguments, *answer);
    if (!(*answer)["changes"].empty()) fmt::print("\n");
  }
  (*body)["may_remove"] = arguments.remove_routes ? std::vector<std::string>{"*"} : arguments.may_remove;
  if (!arguments.switched_off.empty()) (*body)["switched_off"] = arguments.switched_off;
  return arguments.client.change("PUT", "/api/v1/show", std::move(*body), [&](const Json& refusal) {
    print_removals(arguments, refusal.value("removals", Json::array()));
  });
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

Action declare_apply(CLI::App& options) {
  auto arguments = declare_file(options);
  // These two let an apply through that would be refused; there is nothing to measure. Off, because they delete
  // acknowledged routes. Use them once the refusal's list has been read. See
  // journal/bug-R9-apply-removes-unheard-routes.md.
  options.add_flag("--remove-routes", arguments->remove_routes, "Remove the routes that no longer fit, in scenes too");
  options
      .add_option("--remove-routes-of", arguments->may_remove, "The same, but only those of this stream or receiver")
      ->type_name("NAME")
      ->allow_extra_args(false);
  // This ends an apply that would stay pending; there is nothing to measure. Off, because a node that is only cut off
  // may hold a later show, which is then overruled. Use it for nodes that are known to be off. See
  // journal/bug-apply-that-most-nodes-missed.md.
  options.add_option("--switched-off", arguments->switched_off, "Do not wait for this node, which is off; or *")
      ->type_name("NAME")
      ->allow_extra_args(false);
  arguments->client.declare_change(options);
  return [arguments] { return apply(*arguments); };
}

}  // namespace

Action declare_show(CLI::App& options) {
  return declare_commands(options, {{"diff", "List what a show file would change in the running show", declare_diff},
                                    {"apply", "Make a show file the running show, while it plays", declare_apply}});
}

}  // namespace corvane::cli
