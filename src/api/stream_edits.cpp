// The endpoints that add a stream to the running show, bind its feed to a sender, and take it away.
#include "show/stream_edits.hpp"

#include "api/request_body.hpp"
#include "api/service.hpp"
#include "api/show_edit.hpp"
#include "media/packetiser.hpp"
#include "show/feeds.hpp"
#include "wire/address_text.hpp"

namespace corvane::api {
namespace {

std::string name_in(const Call& call) {
  if (!control::is_name(call.text("name")))
    throw BadRequest{fmt::format("a stream's name has 1 to {} plain characters", control::kLongestName)};
  return call.text("name");
}

std::optional<media::ForeignFeed> read_feed(Object& object) {
  const std::optional<std::string> text = object.text("sdp");
  const std::optional<int> buffer =
      object.scaled("buffer_ms", 1ms / 1us, media::kShortestFeedBuffer / 1us, media::kLongestFeedBuffer / 1us);
  if (!text && buffer) object.reject("buffer_ms", "is for a feed from another clock, so it needs `sdp`");
  if (!text) return std::nullopt;
  const Result<std::string> sdp = media::feed_sdp(*text);
  if (!sdp) throw BadRequest{sdp.error().message};
  return media::ForeignFeed{*sdp, buffer ? std::optional<Duration>(*buffer * 1us) : std::nullopt};
}

/// A show need not fix its devices' addresses, so they are taken from where each is heard.
Result<> check_destination(Service& service, const show::NewStream& stream) {
  const std::optional<NodeId> device = show::find_node(service.show, stream.from);
  if (!stream.feed || !device) return {};
  const alarms::Survey& survey = service.poller.survey();
  std::vector<PerLeg<wire::Ipv4>> heard(service.show.nodes.size());
  for (const control::Notice& notice : survey.notices) {
    for (const Leg leg : kLegs) {
      if (notice.node < heard.size() && notice.age[leg] <= alarms::Hearsay::kSilent)
        heard[notice.node][leg] = notice.addresses[leg];
    }
  }
  return show::check_destination(service.show, stream.feed->source(), *device,
                                 [&](NodeId node) { return heard[node]; });
}

ShowEdit read_addition(Service& service, const Call& call, std::string_view body) {
  show::NewStream stream{name_in(call)};
  control::Request request = read_request(call, body, [&](Object& object, control::Request& made) {
    stream.from = object.need("from", object.text("from"));
    if (!control::is_name(stream.from)) object.reject("from", "must be a device's name");
    stream.channels = object.number("channels", 1, media::kMaxChannels);
    stream.feed = read_feed(object);
    stream.card_inputs = object.text("card_inputs").value_or("");
    stream.labels = object.names("labels");
    made.action =
        control::ApplyShow{.purpose = fmt::format("add the stream {} from {} ({:08x})", stream.name, stream.from,
                                                  static_cast<std::uint32_t>(control::key_of(stream.text()))),
                           .switched_off = object.names("switched_off")};
  });
  return {std::move(request), [stream, reaches = check_destination(service, stream)](const show::Show& running) {
            return reaches.and_then([&] { return with_stream(running, stream); });
          }};
}

ShowEdit read_binding(Service& /*service*/, const Call& call, std::string_view body) {
  const std::string stream = name_in(call);
  PerLeg<wire::Ipv4> senders{};
  control::Request request = read_request(call, body, [&](Object& object, control::Request& made) {
    for (const auto& [leg, key] : {std::pair{Leg::red, "red"}, {Leg::blue, "blue"}}) {
      const std::optional<std::string> text = object.text(key);
      if (!text) continue;
      senders[leg] = wire::parse_ipv4(*text).value_or(wire::Ipv4{});
      if (senders[leg] == wire::Ipv4{} || senders[leg].is_multicast())
        object.reject(key, "must be a host's IPv4 address, such as 10.1.0.99");
    }
    if (senders == PerLeg<wire::Ipv4>{}) throw BadRequest{"give the sender's address on red, on blue or on both"};
    made.action = control::ApplyShow{
        .purpose = fmt::format("bind the feed of {} to {}", stream, media::addresses_text(senders, " and ")),
        .switched_off = object.names("switched_off")};
  });
  return {std::move(request), [=](const show::Show& running) { return with_feed_from(running, stream, senders); }};
}

ShowEdit read_removal(Service& /*service*/, const Call& call, std::string_view body) {
  const std::string name = name_in(call);
  control::Request request = read_request(call, body, [&](Object& object, control::Request& made) {
    made.action = control::ApplyShow{.may_remove = object.names("may_remove"),
                                     .purpose = "remove the stream " + name,
                                     .switched_off = object.names("switched_off")};
  });
  return {std::move(request), [name](const show::Show& running) { return without_stream(running, name); }};
}

}  // namespace

void serve_stream_edits(Service& service) {
  const auto add = [&service](const char* method, const char* path,
                              ShowEdit (*read)(Service&, const Call&, std::string_view)) {
    service.router.add({method, path, Role::operator_, [&service, read](const Call& call, std::string_view body) {
                          service.submit(call,
                                         [edit = read(service, call, body)](auto& desk) { return submit(desk, edit); });
                        }});
  };
  add("PUT", "/api/v1/streams/{name}", read_addition);
  add("DELETE", "/api/v1/streams/{name}", read_removal);
  add("PUT", "/api/v1/streams/{name}/sender", read_binding);
}

}  // namespace corvane::api
