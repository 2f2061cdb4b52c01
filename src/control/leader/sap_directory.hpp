// The streams that other people's gear announces by SAP. Anyone can send those, so no route ever depends on this.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "wire/sap.hpp"
#include "wire/sdp.hpp"

namespace corvane::control {

struct Discoveries {
  struct Stream {
    wire::Sdp sdp;
    wire::Ipv4 announcer;
    Duration age{};
  };
  struct Refused {
    wire::Ipv4 announcer;
    std::string why;
  };

  std::vector<Stream> streams;    ///< by name, and once each though both networks brought them
  std::vector<Refused> refusals;  ///< the last few that differ, oldest first
};

class SapDirectory {
 public:
  static constexpr std::size_t kMostStreams = 2048;
  static constexpr std::size_t kMostFromOne = 256;
  /// Ten of the usual 30 s between announcements (RFC 2974, 4). A slower announcer gets ten of its own intervals, up to
  /// kLongestLifetime.
  static constexpr Duration kLifetime = 300s;
  static constexpr Duration kLongestLifetime = 1h;

  /// The show's own streams, by their `groups`, are not news.
  void set_own_groups(std::vector<wire::Endpoint> groups);

  /// False if it is refused, and then only the list of refusals changes.
  bool hear(const wire::Datagram& datagram, LocalTime now);

  Discoveries list(LocalTime now) const;

 private:
  /// What tells one announcement from another.
  struct Identity {
    wire::Ipv4 announcer;  ///< the datagram's source
    wire::Ipv4 source;     ///< the originating source, in the SAP header
    std::uint16_t hash = 0;
    wire::SdpOrigin origin;

    /// Nobody changes or deletes another's announcement by naming it. A device's own address speaks for its other leg
    /// too.
    bool speaks_for(const Identity& known) const { return announcer == known.announcer || announcer == known.source; }
  };

  struct Entry {
    Identity identity;
    wire::Sdp sdp;
    LocalTime heard;
    Duration lifetime = kLifetime;

    bool replaces(const Entry& known) const;
  };

  Result<> take(const wire::Datagram& datagram, LocalTime now);
  void withdraw(const Identity& said, const Result<wire::Sdp>& sdp);
  Result<> add(Entry fresh);

  std::vector<wire::Endpoint> own_groups_;
  std::vector<Entry> entries_;
  std::deque<Discoveries::Refused> refusals_;
};

}  // namespace corvane::control
