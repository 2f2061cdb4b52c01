#include "cli/stream.hpp"

#include <fstream>
#include <memory>
#include <thread>
#include <utility>

#include "base/ids.hpp"
#include "cli/label.hpp"
#include "cli/table.hpp"
#include "show/stream_edits.hpp"
#include "wire/sdp.hpp"

namespace corvane::cli {
namespace {

std::string feed_text(const Json& feed) {
  std::string what = "resampled from " + text(feed["sent_to"]);
  const char* before = ", sent by ";
  for (const Leg leg : kLegs) {
    const std::string sender = feed.value("sender", Json::object()).value(std::string(name(leg)), "");
    if (!sender.empty()) what += std::exchange(before, " and ") + sender;
  }
  if (feed["state"] != "playing") return fmt::format("{}: {}", what, text(feed["state"]));
  const double fast = feed["fast_ppm"].get<double>();
  const Json& legs = feed["whole_on"];
  return fmt::format("{}: {:.1f} ppm {}, buffer {:g} ms{}", what, std::abs(fast), fast < 0 ? "slow" : "fast",
                     feed["buffer_ms"].get<double>(),
                     legs.size() == 2 ? ""
                     : legs.empty()   ? ", losing packets"
                                      : ", on " + text(legs[0]) + " only");
}

std::string remark_on(const Json& stream) {
  if (const Json& age = stream["announced_ms_ago"]; !age.is_null())
    return fmt::format("by SAP, {} s ago", age.get<std::int64_t>() / 1000);
  const std::string labels = labels_text(stream, "labels");
  return stream.contains("feed") ? feed_text(stream["feed"]) + (labels.empty() ? "" : "; " + labels) : labels;
}

void print_streams(const Json& answer) {
  std::vector<Row> rows;
  for (const Json& stream : answer["streams"]) {
    std::string groups;
    for (const Json& group : stream["groups"]) groups += (groups.empty() ? "" : " ") + text(group);
    rows.push_back({text(stream["name"]), text(stream["sender"]), text(stream["format"]), text(stream["clock"]), groups,
                    remark_on(stream)});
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

std::string sender_path(const std::string& stream) {
  return fmt::format("/api/v1/streams/{}/sender", http::percent_encoded(stream));
}

/// A patch that followed at once would begin with a gap, since a feed is timed before it is sent.
void await_feed(ControllerClient& client, const std::string& stream) {
  constexpr int kLooks = 30;
  Json feed;
  for (int look = 0; look < kLooks && (feed.is_null() || feed["state"] != "playing"); ++look) {
    std::this_thread::sleep_for(100ms);
    Result<Json> listed = client.get("/api/v1/streams?find=" + http::percent_encoded(stream));
    if (!listed) return;
    for (const Json& each : (*listed)["streams"]) {
      if (each["name"] == stream && each.contains("feed")) feed = each["feed"];
    }
  }
  if (feed.is_null()) return;
  if (!client.wants_json()) fmt::print("{} is {}\n", stream, feed_text(feed));
  if (feed["state"] != "playing" || feed["is_sender_in_show"] != false || !feed.contains("sender")) return;
  if (const Result<Exit> bound = client.follow_up("PUT", sender_path(stream), feed["sender"]); !bound)
    fmt::print(stderr, "corvane: the show does not name its sender yet: {}\n", bound.error().message);
}

struct AddArguments {
  ControllerClient client;
  show::NewStream stream;
  std::string sdp_file;
  std::string announced;
  std::optional<double> buffer_ms;
};

Result<Exit> add_stream(AddArguments& arguments) {
  auto& [client, stream, sdp_file, announced, buffer_ms] = arguments;
  Json body{{"from", stream.from}, {"card_inputs", stream.card_inputs}, {"labels", stream.labels}};
  if (stream.channels) body["channels"] = *stream.channels;
  if (buffer_ms) body["buffer_ms"] = *buffer_ms;
  if (!sdp_file.empty()) {
    const Result<std::string> sdp = read_sdp_file(sdp_file, media::feed_sdp);
    if (!sdp) return tl::unexpected(sdp.error());
    body["sdp"] = *sdp;
  } else if (!announced.empty()) {
    const Result<std::string> sdp = client.fetch(sdp_path(announced) + "?announced=true");
    if (!sdp) return tl::unexpected(sdp.error());
    body["sdp"] = *sdp;
  }
  Result<Exit> exit = client.change("PUT", "/api/v1/streams/" + http::percent_encoded(stream.name), body);
  if (exit == Exit::ok && body.contains("sdp")) await_feed(client, stream.name);
  return exit;
}

Action declare_add(CLI::App& options) {
  auto arguments = std::make_shared<AddArguments>();
  show::NewStream& stream = arguments->stream;
  options.add_option("NAME", stream.name, "Of the new audio stream")->required();
  options.add_option("--from", stream.from, "The device that sends it")->type_name("DEVICE")->required();
  options.add_option("--channels", stream.channels, "How many it has: 2, or as many as its feed");
  auto* inputs =
      options.add_option("--card-inputs", stream.card_inputs, "Those of the device's card that feed it, such as 7-8");
  auto* file = options.add_option("--sdp", arguments->sdp_file, "It resamples the feed that this file describes")
                   ->type_name("FILE")
                   ->excludes(inputs);
  options.add_option("--sap", arguments->announced, "It resamples this feed, which `stream list` shows")
      ->type_name("FEED")
      ->excludes(inputs, file);
  options.add_option("--buffer-ms", arguments->buffer_ms,
                     "The delay that holds the feed's jitter: 10, or more if needed");
  options.add_option("--label", stream.labels, "Of its next channel")->allow_extra_args(false);
  arguments->client.declare_change_of_show(options);
  return [arguments] { return add_stream(*arguments); };
}

Action declare_bind(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  auto stream = std::make_shared<std::string>();
  auto senders = std::make_shared<PerLeg<std::string>>();
  options.add_option("NAME", *stream, "A stream that resamples a feed")->required();
  options.add_option("--red", senders->red, "The address that the feed must come from on red")->type_name("ADDRESS");
  options.add_option("--blue", senders->blue, "The same, on blue")->type_name("ADDRESS");
  client->declare_change_of_show(options);
  return [=] {
    Json body = Json::object();
    for (const Leg leg : kLegs) {
      if (!(*senders)[leg].empty()) body[std::string(name(leg))] = (*senders)[leg];
    }
    return client->change("PUT", sender_path(*stream), body);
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

Result<std::string> read_sdp_file(const std::string& file, Result<std::string> (*rewrite)(std::string_view)) {
  std::ifstream in(file);
  std::string text(wire::kLongestSdp + 1, '\0');
  text.resize(static_cast<std::size_t>(in.read(text.data(), std::ssize(text)).gcount()));
  if (!in.is_open() || in.bad()) return fail("cannot read {}", file);
  return rewrite(text).map_error([&](const Error& error) { return Error{fmt::format("{}: {}", file, error.message)}; });
}

std::string sdp_path(const std::string& stream) {
  return fmt::format("/api/v1/streams/{}/sdp", http::percent_encoded(stream));
}

Action declare_stream(CLI::App& options) {
  return declare_commands(
      options,
      {{"list", "Show the show's streams, and those announced by SAP", declare_list},
       {"add", "Add an audio stream to the running show: a guest's, or a feed from another clock", declare_add},
       {"bind", "Say which sender a feed from another clock must come from", declare_bind},
       {"remove", "Take a stream out of the running show", declare_remove},
       {"sdp", "Print a stream's SDP, for other gear to play it", declare_sdp}});
}

}  // namespace corvane::cli
