// How evidence numbers a stream: by its place in the manifest, whatever place it has in the show that a node runs.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "media/packetiser.hpp"
#include "show/addresses.hpp"
#include "show/show.hpp"

namespace corvane::evidence {

class StreamNumbers {
 public:
  explicit StreamNumbers(const show::Show& hardware) {
    for (const show::Stream& stream : hardware.streams) {
      const std::uint32_t ssrc = media::ssrc_of(stream.media);
      by_ssrc_[ssrc] = stream.media.id;
      for (const Leg leg : kLegs) {
        const Sender sender{show::address_of(stream.sender, leg), stream.media.id};
        by_packet_[packet_key(stream.media.flows[leg].group.address, ssrc)].push_back(sender);
      }
    }
  }

  /// A stream that the manifest lacks, because an edit that nobody foresaw has added it, counts as foreign.
  StreamId of(std::uint32_t ssrc) const {
    const auto found = by_ssrc_.find(ssrc);
    return found == by_ssrc_.end() ? ssrc | media::kForeignBit : found->second;
  }
  StreamId of(const media::Stream& stream) const {
    return media::is_foreign(stream.id) ? stream.id : of(media::ssrc_of(stream));
  }

  /// For the SSRC of a packet, whose salt no file tells. Two versions' streams can share the rest by chance.
  StreamId sent_to(wire::Ipv4 group, std::uint32_t ssrc, wire::Ipv4 source) const {
    const auto found = by_packet_.find(packet_key(group, ssrc));
    if (found == by_packet_.end()) return ssrc | media::kForeignBit;
    const auto same = std::ranges::find(found->second, source, &Sender::address);
    return (same == found->second.end() ? found->second.back() : *same).stream;
  }

 private:
  struct Sender {
    wire::Ipv4 address;
    StreamId stream = 0;
  };

  static std::uint64_t packet_key(wire::Ipv4 group, std::uint32_t ssrc) {
    return std::uint64_t{group.bits} << 32 | (ssrc & ~media::kSaltedBits);
  }

  boost::unordered_flat_map<std::uint64_t, boost::container::small_vector<Sender, 1>> by_packet_;
  boost::unordered_flat_map<std::uint32_t, StreamId> by_ssrc_;
};

}  // namespace corvane::evidence
