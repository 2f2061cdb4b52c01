#include "show/document.hpp"

#include <libdeflate.h>

#include <algorithm>
#include <memory>

#include "base/assert.hpp"
#include "base/progress.hpp"
#include "control/codec.hpp"
#include "show/addresses.hpp"
#include "show/backups.hpp"
#include "show/box_names.hpp"
#include "show/identity.hpp"
#include "show/tree.hpp"
#include "show/voters.hpp"

namespace corvane::show {
namespace {

/// A document is the length of the encoded show, and then those bytes deflated.
using Length = std::uint32_t;
constexpr Length kLongest = 64 << 20;

bool is_cabled_soundly(const Show& show, NodeId id) {
  const Node& node = show.nodes[id];
  if (node.role != Role::network_switch && node.ports.size() != 2) return false;
  return std::ranges::all_of(node.ports, [&](LinkId link) {
    return link < show.links.size() && (show.links[link].upper.node == id || show.links[link].lower.node == id);
  });
}

bool reaches_a_root(const Show& show, NodeId node, Leg leg) {
  std::size_t steps = 0;
  for (auto link = uplink_of(show, node, leg); link; link = uplink_of(show, show.links[*link].upper.node, leg)) {
    if (++steps > show.links.size()) return false;
  }
  return true;
}

bool names_only_what_exists(const Show& show) {
  const auto is_device = [&](NodeId node) { return node < show.nodes.size() && show.nodes[node].role == Role::device; };
  bool sound = show.streams.size() <= kGroups;
  for (const Link& link : show.links) sound &= std::max(link.upper.node, link.lower.node) < show.nodes.size();
  for (NodeId id = 0; sound && id < show.nodes.size(); ++id) {
    const Node& node = show.nodes[id];
    sound = node.role <= Role::wall_socket && node.kind <= DeviceKind::led_processor && is_cabled_soundly(show, id);
  }
  for (NodeId id = 0; sound && id < show.nodes.size(); ++id) {
    sound = show.nodes[id].removed || (reaches_a_root(show, id, Leg::red) && reaches_a_root(show, id, Leg::blue));
  }
  for (StreamId id = 0; id < show.streams.size(); ++id) {
    const Stream& stream = show.streams[id];
    sound &= stream.media.id == id && is_device(stream.sender);
    sound &= !stream.feed || media::can_carry(stream.media, *stream.feed);
  }
  for_each_routed_stream(show, [&](const media::Stream& stream) { sound &= stream.id < show.streams.size(); });
  for (const Route& route : show.all_routes()) sound &= is_device(route.receiver);
  return sound;
}

/// A document of stored format 3 has no keepers. Its boxes keep their places, and its streams their SSRCs.
void convert_format_3(Show& show) {
  choose_keepers(show);
  infer_box_names(show);
  assign_identities(show);
  for (Stream& stream : show.streams) stream.ssrc_offset ^= std::exchange(stream.media.ssrc_salt, 0);
}

}  // namespace

Blob to_document(const Show& show) {
  Show compact = show;
  for_each_routed_stream(compact, [](media::Stream& stream) { stream = {.id = stream.id}; });
  const Blob fields = control::encode(compact);
  note_progress();

  const std::unique_ptr<libdeflate_compressor, void (*)(libdeflate_compressor*)> compressor(
      libdeflate_alloc_compressor(/*compression_level=*/3), libdeflate_free_compressor);
  Blob document(sizeof(Length) + libdeflate_deflate_compress_bound(compressor.get(), fields.size()));
  store_be(document.data(), static_cast<Length>(fields.size()));
  const std::size_t size = libdeflate_deflate_compress(compressor.get(), fields.data(), fields.size(),
                                                       &document[sizeof(Length)], document.size() - sizeof(Length));
  CORVANE_ASSERT(size > 0);
  document.resize(sizeof(Length) + size);
  return document;
}

Result<Show> from_document(Bytes document) {
  const auto damaged = [] { return fail("the show's document is damaged, or was made by a later build"); };
  if (document.size() <= sizeof(Length) || load_be<Length>(document.data()) > kLongest) return damaged();
  Blob fields(load_be<Length>(document.data()));
  const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> decompressor(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  const Bytes deflated = document.subspan(sizeof(Length));
  if (libdeflate_deflate_decompress(decompressor.get(), deflated.data(), deflated.size(), fields.data(), fields.size(),
                                    nullptr) != LIBDEFLATE_SUCCESS) {
    return damaged();
  }
  std::optional<Show> show = control::decode<Show>(fields);
  note_progress();
  if (!show || !names_only_what_exists(*show)) return damaged();
  if (std::ranges::none_of(show->nodes, &Node::keeper)) convert_format_3(*show);
  describe_routed_streams(*show);
  return std::move(*show);
}

}  // namespace corvane::show
