#include "cli/stream.hpp"

#include <memory>

#include "base/ids.hpp"
#include "cli/label.hpp"
#include "cli/table.hpp"
#include "show/stream_edits.hpp"
#include "wire/sdp.hpp"

namespace corvane::cli {
namespace {

void print_streams(const Json& answer) {
  std::vector<Row> rows;
  for (const Json& stream : answer["streams"]) {
    std::string groups;
    for (const Json& group : stream["groups"]) groups += (groups.empty() ? "" : " ") + text(group);
    const Json& age = stream["announced_ms_ago"];
    rows.push_back({text(stream["name"]), text(stream["sender"]), text(stream["format"]), text(stream["clock"]), groups,
                    age.is_null() ? labels_text(stream, "labels")
                                  : fmt::format("by SAP, {} s ago", age.get<std::int64_t>() / 1000)});
  }
  print_table({"STREAM", "SENDER", "FORMAT", "CLOCK", "GROUPS", ""}, "<<<<<<", rows);
  for (const Json& refused : answer["refused"]) {
    fmt::print("An announcement from {} was refused: {}\n", text(refused["from"]), text(refused["error"]));
  }
}

Action declare_list(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  auto sought = std::make_shared<std::string>();
  options.add_option("--find", *sought, kFindHelp);
  client->declare(options);
  return [=] { return client->list("/api/v1/streams?find=" + http::percent_encoded(*sought), print_streams); };
}

Action declare_add(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  auto stream = std::make_shared<show::NewStream>();
  options.add_option("NAME", stream->name, "Of the new audio stream")->required();
  options.add_option("--from", stream->from, "The device that sends it")->type_name("DEVICE")->required();
  options.add_option("--channels", stream->channels, "How many it has")->capture_default_str();
  options.add_option("--card-inputs", stream->card_inputs, "Those of the device's card that feed it, such as 7-8");
  options.add_option("--label", stream->labels, "Of its next channel")->allow_extra_args(false);
  client->declare_change_of_show(options);
  return [=] {
    return client->change("PUT", "/api/v1/streams/" + http::percent_encoded(stream->name),
                          {{"from", stream->from},
                           {"channels", stream->channels},
                           {"card_inputs", stream->card_inputs},
                           {"labels", stream->labels}});
  };
}

Action declare_remove(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  auto name = std::make_shared<std::string>();
  auto with_routes = std::make_shared<bool>();
  options.add_option("NAME", *name, "One of the show's streams")->required();
  options.add_flag("--remove-routes", *with_routes, "Remove its routes, in scenes too; else it must have none");
  client->declare_change_of_show(options);
  return [=] {
    return client->change("DELETE", "/api/v1/streams/" + http::percent_encoded(*name),
                          {{"may_remove", *with_routes ? Json::array({*name}) : Json::array()}});
  };
}

Result<std::string> narrowed(const std::string& text, const std::string& leg) {
  if (leg.empty()) return text;
  return wire::parse_sdp(text).map([&](wire::Sdp sdp) {
    sdp.paths = std::vector{leg == name(Leg::red) ? sdp.paths.front() : sdp.paths.back()};
    if (const std::size_t line = text.find("\ni="); line != text.npos) sdp.information = text.substr(line + 3);
    return wire::write_sdp(sdp);
  });
}

Action declare_sdp(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  auto stream = std::make_shared<std::string>();
  options.add_option("STREAM", *stream, "One of the show's, or one that is announced")->required();
  auto leg = std::make_shared<std::string>();
  options.add_option("--leg", *leg, "Only this one, for gear that cannot take two")
      ->check(CLI::IsMember({"red", "blue"}));
  client->declare(options);
  return [client, stream, leg] {
    const auto on_that_leg = [&](const std::string& sdp) { return narrowed(sdp, *leg); };
    return client->fetch(sdp_path(*stream)).and_then(on_that_leg).map([&](const std::string& sdp) {
      fmt::print("{}", client->wants_json() ? Json{{"sdp", sdp}}.dump(2) + "\n" : sdp);
      return Exit::ok;
    });
  };
}

}  // namespace

std::string sdp_path(const std::string& stream) {
  return fmt::format("/api/v1/streams/{}/sdp", http::percent_encoded(stream));
}

Action declare_stream(CLI::App& options) {
  return declare_commands(options, {{"list", "Show the show's streams, and those announced by SAP", declare_list},
                                    {"add", "Add an audio stream to the running show, as for a guest", declare_add},
                                    {"remove", "Take a stream out of the running show", declare_remove},
                                    {"sdp", "Print a stream's SDP, for other gear to play it", declare_sdp}});
}

}  // namespace corvane::cli
