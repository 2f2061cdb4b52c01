// The streams that other people's gear announces by SAP. Anyone can send those, so no route ever depends on this.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/time.hpp"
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
  /// Ten of the usual 30 s between announcements (RFC 2974, 4).
  static constexpr Duration kLifetime = 300s;

  /// The show's own streams, by their `groups`, are not news.
  void set_own_groups(std::vector<wire::Endpoint> groups);

  /// False if it is refused, and then only the list of refusals changes.
  bool hear(const wire::Datagram& datagram, LocalTime now);

  Discoveries list(LocalTime now) const;

 private:
  /// The datagram's source comes first, so that nobody changes or deletes another's announcement by naming it.
  using Key = std::tuple<wire::Ipv4, wire::Ipv4, std::uint16_t>;

  struct Entry {
    wire::Sdp sdp;
    LocalTime heard;
  };

  Result<> take(const wire::Datagram& datagram, LocalTime now);

  std::vector<wire::Endpoint> own_groups_;
  std::map<Key, Entry> entries_;
  std::deque<Discoveries::Refused> refusals_;
};

}  // namespace corvane::control
