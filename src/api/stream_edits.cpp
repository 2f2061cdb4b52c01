// The endpoints that add a stream to the running show, and take one away.
#include "show/stream_edits.hpp"

#include "api/request_body.hpp"
#include "api/service.hpp"
#include "api/show_edit.hpp"
#include "media/packetiser.hpp"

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

ShowEdit read_addition(const Call& call, std::string_view body) {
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
  return {std::move(request), [stream](const show::Show& running) { return with_stream(running, stream); }};
}

ShowEdit read_removal(const Call& call, std::string_view body) {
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
  const auto add = [&service](const char* method, ShowEdit (*read)(const Call&, std::string_view)) {
    service.router.add(
        {method, "/api/v1/streams/{name}", Role::operator_, [&service, read](const Call& call, std::string_view body) {
           service.submit(call, [edit = read(call, body)](auto& desk) { return submit(desk, edit); });
         }});
  };
  add("PUT", read_addition);
  add("DELETE", read_removal);
}

}  // namespace corvane::api
