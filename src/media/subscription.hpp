// A receiver's membership of one stream, which all its routes from that stream share.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "media/copy_check.hpp"
#include "media/packetiser.hpp"
#include "media/playout.hpp"
#include "media/repacketiser.hpp"
#include "media/source_filter.hpp"

namespace corvane::media {

/// What a device means by a stream's uid, and whether the sender has been found to mean the same.
struct Meaning {
  Naming naming;
  bool takes_plain_packets = true;
  std::optional<LocalTime> agreed_at{};  ///< when the sender last said a fingerprint that this device knows
};

struct Subscription {
  Subscription(const Stream& joined, Duration latency)
      : recutter(joined.dialect ? std::make_unique<Repacketiser>(joined, latency) : nullptr),
        sources(has_one_sender(joined) ? nullptr : std::make_unique<SourceFilter>(joined, latency)),
        packetiser(joined),
        copies(packetiser.cadence(), latency),
        stream(joined) {}

  /// The show fixes both addresses and the SSRC, so no other sender's packets get this far.
  static bool has_one_sender(const Stream& stream) {
    return !stream.dialect && stream.flows.red.source != wire::Ipv4{} && stream.flows.blue.source != wire::Ipv4{};
  }

  std::unique_ptr<Repacketiser> recutter;  ///< of a foreign stream
  std::unique_ptr<SourceFilter> sources;
  Packetiser packetiser;
  CopyCheck copies;
  std::vector<Playout> playouts;
  PerLeg<std::optional<LocalTime>> last_arrival;
  std::optional<PacketNumber> newest;     ///< content is not kept, so no route can begin or end at or before this
  std::optional<Duration> settled_shift;  ///< of the last packet that came while neither end had just been renumbered
  bool prepared = false;
  bool takes_plain_packets = true;        ///< those with no header extension, which imply the stream's first name
  std::optional<LocalTime> last_refusal;  ///< of a packet that proved to be of another stream, format or sender
  Stream stream;
  Meaning meaning;
  std::optional<Meaning> files_meaning;  ///< too, if a controller has told the device but a file's routes still play
  std::optional<Uid> senders_name;       ///< the last that a sender has had on a controller's word, if renamed
  std::optional<LocalTime> miswired_at;  ///< when the sender last said a fingerprint of the wrong card inputs
};

}  // namespace corvane::media
