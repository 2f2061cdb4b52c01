// Requests to the API and to NMOS, through the router and the handlers to a running controller.
#include <fmt/format.h>

#include "fuzz/front_desk.hpp"
#include "media/description.hpp"
#include "show/document.hpp"
#include "show/export.hpp"

namespace corvane::fuzz {
namespace {

using api::Json;

/// A piece is the method, a space, the target, a newline and the body.
http::Request request_of(std::string_view piece) {
  const std::string_view line = piece.substr(0, piece.find('\n'));
  const std::size_t space = std::min(line.find(' '), line.size());
  return {std::string(line.substr(0, space)),
          std::string(line.substr(std::min(space + 1, line.size()))),
          {},
          std::string(piece.substr(line.size()))};
}

void feed_requests(Bytes input) {
  Stand stand("controller");
  FrontDesk desk(stand.warm_up());
  const auto latest_change = [&] { return stand.desk().log(0, 1000).size(); };
  for (const Blob& piece : pieces_of(input)) {
    const http::Request request = request_of(text_of(piece));
    const std::size_t before = latest_change();
    const std::optional<http::Response> response = desk.ask(request);
    const bool harmless = request.method == "GET" || (response && response->status == 405);
    CORVANE_ASSERT(!harmless || latest_change() == before);
    stand.play(10);
  }
  desk.tick();
  desk.ask({"GET", "/api/v1/export"});
  stand.play_out();
}

/// Each piece is a show file, and is applied in turn.
void feed_applies(Bytes input) {
  Stand stand("controller");
  FrontDesk desk(stand.warm_up());
  for (const Blob& piece : pieces_of(input)) {
    const Json apply{{"text", text_of(piece)}, {"may_remove", {"*"}}, {"switched_off", {"*"}}};
    desk.ask({"PUT", "/api/v1/show?wait_ms=0", {}, api::text_of(apply)});
    stand.play(10);
    CORVANE_ASSERT(show::from_document(stand.desk().show()->document).has_value());
  }
  desk.tick();
  desk.ask({"GET", "/api/v1/export"});
  stand.play_out();
}

Inputs applies() {
  const std::string same = show::to_toml(recording().show);
  const std::string more = same + R"(
    [[switch]]
    name = "far"
    uplink = "edge"
    ptp = "transparent"
    [[device]]
    name = "fill"
    kind = "amplifier"
    switch = "far")";
  std::string moved = more;
  moved.replace(moved.rfind("\"edge\""), 6, "\"core\"");
  return {blob_of(same), joined({blob_of(more), blob_of(moved)}), joined({blob_of(more), blob_of(same)})};
}

std::string foreign_sdp() {
  media::Stream stream = recording().show.streams.front().media;
  for (const Leg leg : kLegs) stream.flows[leg].group.address.bits += 1000;
  return wire::write_sdp(media::describe("guest", stream, {}));
}

Inputs api_requests() {
  const std::string add = R"("action": "add", "receiver": "amp", "output": 4, "stream": "keys")";
  const std::string patch = "POST /api/v1/routes?wait_ms=0\n";
  const Blob save = blob_of(R"(PUT /api/v1/scenes/encore
      {"receivers": ["amp"], "routes": [{"receiver": "amp", "output": 1, "stream": "drums", "first_channel": 2}]})");
  Inputs seeds{
      blob_of(patch + R"({"id": "a", "who": "me", "emergency": true, "edits": [{)" + add + R"(, "channels": 1}]})"),
      blob_of(patch + R"({"id": "b", "edits": [{)" + add + R"(, "sdp": )" + Json(foreign_sdp()).dump() + "}]}"),
      blob_of(patch + R"({"id": "c", "together": true, "at": "2027-07-11T21:30:00.5Z", "edits": [
          {"action": "swap", "receiver": "box", "output": 1, "stream": "keys"},
          {"action": "delay", "receiver": "amp", "output": 1, "delay_samples": 480},
          {"action": "remove", "receiver": "amp", "output": 2, "channels": 1}]})"),
      joined({save, blob_of("POST /api/v1/scenes/encore/recall\n{\"id\": \"d\"}"), blob_of("GET /api/v1/requests/d")}),
      joined({save, blob_of("GET /api/v1/scenes/encore"), blob_of("DELETE /api/v1/scenes/encore")}),
      joined({blob_of(R"(POST /api/v1/outputs?wait_ms=0
          {"edits": [{"receiver": "a*", "muted": true, "gain_db": -3.5, "polarity": "inverted", "silence_alarm_s": 1},
                     {"receiver": "amp", "output": 2, "channels": 2, "locked": true, "clipping_alarm": true}]})"),
              blob_of("GET /api/v1/outputs?receiver=amp&output=2&channels=2&limit=1")}),
      blob_of(R"(POST /api/v1/outputs/tone?wait_ms=0
          {"receiver": "amp", "output": 1, "level_dbfs": -30, "hz": 60, "seconds": 0.5})"),
      blob_of("GET /api/v1/log?after=0&limit=5&receiver=amp&last=2"),
      blob_of("POST /api/v1/show/diff\n" + Json{{"text", show::to_toml(recording().show)}}.dump()),
      blob_of("PUT /api/v1/show?wait_ms=0\n" +
              Json{{"id", "e"}, {"text", show::to_toml(recording().show)}, {"if_version", 1}}.dump()),
      blob_of("POST /api/v1/boxes/spare/adopt\n{\"id\": \"f\", \"switch\": \"edge\"}"),
      blob_of("POST /api/v1/boxes/spare/replace\n{\"id\": \"g\", \"node\": \"amp\"}"),
      blob_of("POST /api/v1/orders\n{\"id\": \"h\", \"order\": \"accept-cable\", \"node\": \"amp\", \"port\": 1}"),
      joined({blob_of(patch + R"({"id": "i", "at": "2027-07-11T21:30:00Z", "edits": [{)" + add + "}]}"),
              blob_of("DELETE /api/v1/armed/i?wait_ms=0\n{\"id\": \"j\"}")}),
      blob_of("GET /api/v1/what-if?event=loss link=amp.red share=0.5 power-off 'node=[\"box\", \"a*\"]' for=1s"),
      joined({blob_of("PUT /api/v1/shelf/*?wait_ms=0\n{\"for\": \"5min\"}"), blob_of("DELETE /api/v1/shelf/*")}),
      blob_of("POST /api/v1/faults\n{\"event\": [\"cut\"]}")};
  Stand stand("controller");
  for (const std::string& page : FrontDesk(stand).pages(false)) seeds.push_back(blob_of("GET " + page));
  return seeds;
}

Inputs nmos_requests() {
  Stand stand("controller");
  FrontDesk desk(stand.warm_up());
  const auto id_of = [&](const std::string& kind, std::size_t index) {
    return Json::parse(desk.ask({"GET", "/x-nmos/node/v1.3/" + kind}).value().body).at(index)["id"].get<std::string>();
  };
  const std::string api = "/x-nmos/connection/v1.1";
  const Json legs = Json::parse(R"([{"multicast_ip": "239.9.9.9", "source_ip": null, "destination_port": 5004},
                                    {"rtp_enabled": false, "interface_ip": "auto"}])");
  const Json file{{"type", "application/sdp"}, {"data", foreign_sdp()}};
  Inputs seeds;
  for (std::size_t index = 0; index < 3; ++index) {
    const char* modes[] = {"activate_immediate", "activate_scheduled_relative", "activate_scheduled_absolute"};
    const Json activation{{"mode", modes[index]}, {"requested_time", index == 0 ? Json() : Json("1:500")}};
    const std::string receiver = id_of("receivers", index), sender = id_of("senders", index);
    for (const Json& body : {Json{{"master_enable", true}, {"sender_id", sender}, {"activation", activation}},
                             Json{{"master_enable", false}, {"activation", activation}},
                             Json{{"master_enable", true},
                                  {"transport_file", file},
                                  {"transport_params", legs},
                                  {"activation", activation}}}) {
      const std::string one = fmt::format("{}/single/receivers/{}", api, receiver);
      seeds.push_back(joined({blob_of("PATCH " + one + "/staged\n" + body.dump()), blob_of("GET " + one + "/active")}));
      seeds.push_back(blob_of(
          fmt::format(R"(POST {}/bulk/receivers{}[{{"id": "{}", "params": {}}}])", api, '\n', receiver, body.dump())));
    }
    seeds.push_back(
        blob_of(fmt::format("PATCH {}/single/senders/{}/staged\n{{\"master_enable\": true}}", api, sender)));
  }
  for (std::string page : desk.pages(true)) {
    const std::size_t at = page.find("{id}");
    if (at != page.npos) page.replace(at, 4, id_of(page.find("senders") != page.npos ? "senders" : "receivers", 0));
    if (page.starts_with("/x-")) seeds.push_back(blob_of("GET " + page));
  }
  return seeds;
}

const Enlist our_own("api", {feed_requests, api_requests});
const Enlist shows("applies", {feed_applies, applies});
const Enlist nmos("nmos", {feed_requests, nmos_requests});

}  // namespace
}  // namespace corvane::fuzz
