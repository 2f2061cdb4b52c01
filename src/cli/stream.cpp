#include "cli/stream.hpp"

#include <memory>

#include "base/ids.hpp"
#include "cli/table.hpp"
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
                    age.is_null() ? "" : fmt::format("by SAP, {} s ago", age.get<std::int64_t>() / 1000)});
  }
  print_table({"STREAM", "SENDER", "FORMAT", "CLOCK", "GROUPS", ""}, "<<<<<<", rows);
  for (const Json& refused : answer["refused"]) {
    fmt::print("An announcement from {} was refused: {}\n", text(refused["from"]), text(refused["error"]));
  }
}

Action declare_list(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  client->declare(options);
  return [client] { return client->list("/api/v1/streams", print_streams); };
}

Result<std::string> narrowed(const std::string& text, const std::string& leg) {
  if (leg.empty()) return text;
  return wire::parse_sdp(text).map([&](wire::Sdp sdp) {
    sdp.paths = std::vector{leg == name(Leg::red) ? sdp.paths.front() : sdp.paths.back()};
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
                                    {"sdp", "Print a stream's SDP, for other gear to play it", declare_sdp}});
}

}  // namespace corvane::cli
