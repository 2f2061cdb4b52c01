#include "nodes/source_tag.hpp"

#include <algorithm>
#include <array>

namespace corvane::nodes {
namespace {

bool needs_tag(const media::Stream& stream, Leg leg) { return stream.flows[leg].source == wire::Ipv4{}; }

/// A guest can copy a tag, but source guard keeps it from sending from the address that the tag names.
std::uint32_t source_tag(const control::Key& key, Uid sender, Leg leg, wire::Ipv4 address) {
  std::array<std::uint8_t, 15> purpose{
      's', 'o', 'u', 'r', 'c', 'e', leg == Leg::red ? std::uint8_t{0} : std::uint8_t{1}};
  store_be(&purpose[7], sender);
  store_be(&purpose[11], address.bits);
  const std::string_view text(reinterpret_cast<const char*>(purpose.data()), purpose.size());
  return load_be<std::uint32_t>(control::derive_key(key, text).data());
}

}  // namespace

media::SourceTags source_tags(const control::Keyring& ring, const media::Stream& stream,
                              const PerLeg<wire::Ipv4>& addresses) {
  media::SourceTags tags;
  if (ring.is_secret() && (needs_tag(stream, Leg::red) || needs_tag(stream, Leg::blue)))
    tags.generations = static_cast<std::uint8_t>(std::min(ring.generations.size(), tags.by_generation.size()));
  for (std::size_t age = 0; age < tags.generations; ++age) {
    const control::Key& key = ring.generations[ring.generations.size() - 1 - age].plant;
    for (const Leg leg : kLegs) tags.by_generation[age][leg] = source_tag(key, stream.sender, leg, addresses[leg]);
  }
  return tags;
}

media::TagKeys packet_tag_keys(const control::Keyring& ring) {
  media::TagKeys keys;
  const std::size_t held = ring.is_secret() ? ring.generations.size() : 0;
  // The oldest is the one that every box has. A device that was given the show's own file may hold more than a box
  // does.
  for (; keys.count < std::min(held, keys.all.size()); ++keys.count)
    keys.all[keys.count] = control::derive_key(ring.generations[(held - keys.count) % held].plant, "packet tag");
  return keys;
}

bool SourceKeys::admit(const media::Stream& stream, Leg leg, wire::Ipv4 address,
                       std::optional<std::uint32_t> tag) const {
  if (generations.empty() || !needs_tag(stream, leg)) return true;
  const auto made_it = [&](const control::Key& key) { return tag == source_tag(key, stream.sender, leg, address); };
  return tag && std::ranges::any_of(generations, made_it);
}

}  // namespace corvane::nodes
