#include "native/own_show.hpp"

#include <algorithm>

#include "assembly/routing_settings.hpp"
#include "migration/convert.hpp"
#include "native/stream_inputs.hpp"
#include "nodes/managed_host.hpp"
#include "show/identity.hpp"
#include "show/latency.hpp"
#include "show/tree.hpp"

namespace corvane::native {

std::optional<control::NodeSettings> starting_settings(const assembly::Boot& boot,
                                                       const std::optional<std::filesystem::path>& disk) {
  const control::ShowClientSettings given = assembly::client_settings(boot);
  if (!disk) return given.from_file;
  const std::optional<control::NodeSettings> stored =
      control::ShowClient::stored_settings(given, migration::read_disk(*disk), nodes::ManagedHost::kDiskPrefix);
  return stored ? stored : given.from_file;
}

evidence::SegmentHeader segment_header(const OwnShow& own, const OwnShow& numbered) {
  const show::Show& show = numbered.show;
  const auto listed = [](const show::Node& it) {
    return evidence::SegmentNode{it.name, it.role, it.uid, show::identity_of(it)};
  };
  evidence::SegmentHeader header{show.name, show.uid, show::latency_of(show, numbered.node),
                                 show.timing.election == timing::ElectionKind::stock,
                                 listed(show.nodes[numbered.node])};
  if (const auto& settings = own.settings) {
    header.show_name = settings->show_name;
    header.show_uid = settings->show.uid;
    header.stock_election = settings->timing.profile.election == timing::ElectionKind::stock;
    header.node = {settings->name, header.node.role, settings->uid, settings->timing.identity};
  }
  if (own.has_file) {
    std::ranges::transform(show.nodes, std::back_inserter(header.nodes), listed);
    header.nodes[numbered.node] = header.node;
  }
  for (const show::Stream& stream : show.streams)
    header.streams.push_back({stream.name, evidence::key_of(stream.media), stream.media.format});
  return header;
}

OwnShow own_show(const assembly::Boot& boot, const std::optional<control::NodeSettings>& settings) {
  OwnShow own{boot.file ? *boot.file : show::Show{}, 0, boot.file != nullptr, settings};
  show::Show& show = own.show;
  own.node = show::find_box(show, boot.name).value_or(show.nodes.size());
  if (own.node == show.nodes.size()) show.nodes.push_back({.name = boot.name, .role = boot.role});
  if (boot.role != show::Role::controller) {
    // A big show's other routes would take more memory than all that the node plays.
    std::erase_if(show.routes, [&](const show::Route& route) { return route.receiver != own.node; });
    show.routes.shrink_to_fit();
  }
  if (!settings || settings->show.version == 0) return own;

  show.latency = settings->latency;
  show.written_latency.reset();
  show.nodes[own.node].own_latency = settings->own_latency;
  if (settings->start != ShowTime{}) show.start = settings->start;
  show.nodes[own.node].outputs = settings->outputs;
  show.nodes[own.node].labels = {settings->output_labels};
  const auto put = [&](const control::Source& source) -> show::Stream& {
    const auto known = std::ranges::find(show.streams, source.stream.uid, [](auto& it) { return it.media.uid; });
    const auto id = static_cast<StreamId>(known - show.streams.begin());
    show::Stream& stream = id < show.streams.size() ? show.streams[id] : show.streams.emplace_back();
    stream.name = source.name;
    stream.media = source.stream;
    stream.media.id = id;
    return stream;
  };
  // Only the streams of its settings are this node's, so the others are given a sender that does not exist.
  for (const auto& [name, route, backup_name] : settings->file_routes) {
    if (!route.stream.dialect) put({name, route.stream});
    if (route.backup && !route.backup->stream.dialect) put({backup_name, route.backup->stream});
  }
  for (show::Stream& stream : show.streams) stream.sender = static_cast<NodeId>(show.nodes.size());
  std::uint16_t in_order = 0;  // the settings' order, which need not be the file's
  for (const control::Input& input : settings->inputs) {
    show::Stream& stream = put(input.source);
    stream.sender = own.node;
    stream.wav = first_found(places_of(input, boot.folder));
    stream.card_inputs = input.card_inputs;
    stream.labels = {input.labels};
    stream.feed = input.feed;
    const auto* audio = std::get_if<media::AudioFormat>(&input.source.stream.format);
    while (audio && input.is_from_converter() && stream.card_inputs.size() < audio->channels)
      stream.card_inputs.push_back(in_order++);
  }
  return own;
}

}  // namespace corvane::native
