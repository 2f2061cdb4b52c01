// Reads the routes of a show, and finds each its outputs.
#include "control/plant.hpp"
#include "control/request.hpp"
#include "control/table/backup_fit.hpp"
#include "media/description.hpp"
#include "show/feeds.hpp"
#include "show/file/draft.hpp"
#include "show/file/limits.hpp"
#include "show/file/node_keys.hpp"

namespace corvane::show::file {
namespace {

void check_room(const Table& block, const Show& show, std::size_t more) {
  if (show.routes.size() + show.foreign_routes.size() + more > kMostRoutes)
    block.reject("a show can have {} routes at most; split it", kMostRoutes);
}

/// Every stream to every receiver, or with `deal` the longer list shared out over the shorter.
std::vector<std::pair<StreamId, NodeId>> read_pairs(Table& block, const Draft& draft) {
  const std::vector<StreamId> streams = draft.streams.select(block.need("stream"));
  const std::vector<NodeId> receivers = draft.devices.select(block.need("to"));
  bool deal = false;
  block.read("deal", deal);

  std::vector<std::pair<StreamId, NodeId>> pairs;
  if (deal) {
    const std::size_t count = std::max(streams.size(), receivers.size());
    for (std::size_t n = 0; n < count; ++n) pairs.emplace_back(dealt(streams, n, count), dealt(receivers, n, count));
    return pairs;
  }
  if (streams.size() > kMostOutputs) block.reject("no device has {} outputs; add `deal = true`", streams.size());
  check_room(block, draft.show, streams.size() * receivers.size());
  for (const NodeId receiver : receivers) {
    for (const StreamId stream : streams) pairs.emplace_back(stream, receiver);
  }
  return pairs;
}

void check_kind(Table& block, const Stream& stream, const Node& receiver, const media::Route& route) {
  const bool video = std::holds_alternative<media::VideoFormat>(stream.media.format);
  for (int output = route.output; output < route.output + route.channels; ++output) {
    if (video == receiver.is_display(output)) continue;
    block.reject(
        "stream \"{}\" is {}, and output {} of \"{}\" is {}; choose another `output`, or set the device's `displays`",
        stream.name, video ? "video" : "audio", output + 1, receiver.name, video ? "audio" : "a display");
  }
}

void read_channels(Table& block, const Stream& stream, media::Route& route) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
  const int width = audio ? audio->channels : 1;
  int first = 1;
  block.read("first_channel", first, 1, kMostOutputs);
  int channels = std::max(1, width - first + 1);
  block.read("channels", channels, 1, kMostOutputs);
  if (first + channels - 1 > width) {
    block.reject("stream \"{}\" has no channel {}; choose `first_channel` and `channels` within its {}", stream.name,
                 first + channels - 1, width);
  }
  route.first_channel = static_cast<std::uint16_t>(first - 1);
  route.channels = static_cast<std::uint16_t>(channels);
}

/// One device's outputs: for each so far, the line of the route that feeds it, or zero.
using Outputs = std::vector<std::uint32_t>;

/// A route that names no output takes those after the last one in use.
void take_outputs(Table& block, const Node& receiver, Outputs& outputs, media::Route& route) {
  std::size_t first = outputs.size() + 1;
  block.read("output", first, 1, kMostOutputs);
  const std::size_t last = first + route.channels - 1;
  const std::size_t available = receiver.outputs > 0 ? receiver.outputs : kMostOutputs;
  if (last > available) {
    block.reject("this route needs output {} of \"{}\", which has {}; route fewer channels, or raise its `outputs`",
                 last, receiver.name, available);
  }
  outputs.resize(std::max(outputs.size(), last));
  for (std::size_t output = first; output <= last; ++output) {
    if (const std::uint32_t taken = std::exchange(outputs[output - 1], block.line)) {
      block.reject("output {} of \"{}\" is already fed by the route on line {}; choose another `output`", output,
                   receiver.name, taken);
    }
  }
  route.output = static_cast<media::OutputId>(first - 1);
}

/// The block's `key` is then only a label.
Stream read_foreign(Table& block, std::string_view key, const Value& text, const Draft& draft) {
  const Show& show = draft.show;
  Stream stream;
  block.need(key).put(stream.name);
  std::string description;
  text.put(description);
  const Result<wire::Sdp> sdp = wire::parse_sdp(description);
  if (!sdp) text.reject("{}", sdp.error().message);
  if (!control::is_name(stream.name))
    block.reject("give a foreign stream a name of 1 to {} plain characters", control::kLongestName);
  stream.media = control::foreign_source(stream.name, media::foreign_stream(*sdp)).stream;
  if (const Result<> sound = media::check_foreign(stream.media); !sound) text.reject("{}", sound.error().message);
  if (const Result<> open = media::check_ports(stream.media); !open) text.reject("{}", open.error().message);
  WorkLimit::count(show.streams.size() * WorkLimit::kStepsPerByte, block);
  for (const Stream& own : show.streams) {
    if (own.name != stream.name && !media::shares_a_group(stream.media, own.media)) continue;
    block.reject("this has the name or a group of the show's own \"{}\"; change it, or leave out `sdp`", own.name);
  }
  const Result<> same = media::check_same_plant(media::foreign_stream(*sdp), 0);
  if (!same && draft.is_for_apply && has_own_time(show)) text.reject("{}", same.error().message);
  return stream;
}

Route read_route(Table& block, const Stream& stream, const Show& show, NodeId receiver, Outputs& outputs) {
  media::Route route{.stream = stream.media, .delay_samples = show.nodes[receiver].delay_samples};
  read_channels(block, stream, route);
  read_delay_keys(block, route.delay_samples);
  take_outputs(block, show.nodes[receiver], outputs, route);
  check_kind(block, stream, show.nodes[receiver], route);
  const bool names_delay = block.find("delay") || block.find("delay_samples");
  return {receiver, route, {}, names_delay && route.delay_samples == show.nodes[receiver].delay_samples};
}

/// A block's `backup` is one stream for all its routes, or one for each of its streams, in their order.
class Backups {
 public:
  Backups(Table& block, const Draft& draft) : block_(block), show_(draft.show) {
    if (const auto sdp = block.find("backup_sdp")) foreign_ = read_foreign(block, "backup", *sdp, draft);
    const auto names = block.find("backup");
    if (!names || foreign_) return;
    own_ = draft.streams.select(*names);
    if (own_.size() == 1) return;
    const std::vector<StreamId> firsts =
        block.find("sdp") ? std::vector<StreamId>(1) : draft.streams.select(block.need("stream"));
    if (own_.size() != firsts.size())
      names->reject("`backup` names {} streams, and `stream` {}; name one, or one for each", own_.size(),
                    firsts.size());
    for (std::size_t each = 0; each < firsts.size(); ++each) positions_[firsts[each]] = each;
  }

  void give(Route& route, const Stream& first) {
    if (!foreign_ && own_.empty()) return;
    const Stream& stream = foreign_ ? *foreign_ : show_.streams[own_[positions_[first.media.id]]];
    int channel = control::kSameChannels + 1;
    block_.read("backup_first_channel", channel, 1, kMostOutputs);
    const Result<std::uint16_t> fitted = control::fit_backup(control::feed_of(route.media), {first.name, first.media},
                                                             {stream.name, stream.media}, channel - 1);
    if (!fitted) block_.reject("{}", fitted.error().message);
    route.media.backup = {stream.media, *fitted};
    if (foreign_) route.foreign_backup = stream.name;
  }

 private:
  Table& block_;
  const Show& show_;
  std::optional<Stream> foreign_;
  std::vector<StreamId> own_;
  std::map<StreamId, std::size_t> positions_;  ///< in `own_`, by the first source
};

}  // namespace

void read_routes(std::span<Table> blocks, Draft& draft) {
  Show& show = draft.show;
  std::vector<Outputs> outputs(show.nodes.size());
  for (Table& block : blocks) {
    std::size_t member = 0;
    Backups backups(block, draft);
    const auto next = [&](const Stream& stream, NodeId receiver) {
      check_room(block, show, 1);
      block.speak_for(member++);
      Route route = read_route(block, stream, show, receiver, outputs[receiver]);
      backups.give(route, stream);
      return route;
    };
    if (const auto sdp = block.find("sdp")) {
      const Stream stream = read_foreign(block, "stream", *sdp, draft);
      for (const NodeId receiver : draft.devices.select(block.need("to")))
        show.foreign_routes.push_back({stream.name, next(stream, receiver)});
    } else {
      for (const auto& [stream, receiver] : read_pairs(block, draft))
        show.routes.push_back(next(show.streams[stream], receiver));
    }
    block.finish();
  }
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].outputs == 0) show.nodes[node].outputs = static_cast<std::uint16_t>(outputs[node].size());
  }
}

}  // namespace corvane::show::file
