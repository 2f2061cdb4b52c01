// The tag by which a sender shows that the plant's keys are held at its address.
#pragma once

#include <optional>
#include <vector>

#include "control/keyring.hpp"
#include "media/packet_tag.hpp"
#include "media/sender_info.hpp"
#include "media/stream.hpp"

namespace corvane::nodes {

/// For each of the ring's newest generations. None if the plant has no keys, or the show fixes both addresses.
media::SourceTags source_tags(const control::Keyring& ring, const media::Stream& stream,
                              const PerLeg<wire::Ipv4>& addresses);

/// Those of the tags over each packet's content. None if the plant has no keys.
media::TagKeys packet_tag_keys(const control::Keyring& ring);

/// The keys that a receiver checks tags with. With none, it asks for no tag.
struct SourceKeys {
  std::vector<control::Key> generations;

  /// Safe in real time.
  bool admit(const media::Stream& stream, Leg leg, wire::Ipv4 address, std::optional<std::uint32_t> tag) const;
};

}  // namespace corvane::nodes
