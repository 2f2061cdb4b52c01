// Tells other people's gear of a device's streams, by SAP on both networks.
#pragma once

#include <map>
#include <vector>

#include "control/table/table.hpp"
#include "platform/network.hpp"
#include "timing/status.hpp"
#include "wire/sdp.hpp"

namespace corvane::nodes {

using ChannelLabels = std::map<Uid, std::vector<std::string>>;  ///< by stream

/// Each stream is announced with both legs, and then on each network with that leg alone.
/// It allocates only when the streams, the grandmaster or the device's address change.
class Announcer {
 public:
  explicit Announcer(platform::Network& network, std::uint32_t plant_id = 0) : network_(network), plant_id_(plant_id) {}

  /// A stream that is unchanged keeps its version and its hash, and one that is gone is withdrawn.
  void set_streams(std::vector<control::Source> streams, std::uint8_t ptp_domain, ChannelLabels labels = {});

  bool is_idle() const { return streams_.empty() && sessions_.empty(); }

  /// Only while the device has show time, and so is sending. Says when it next needs to run.
  LocalTime run(LocalTime now, ShowTime time, timing::ClockIdentity grandmaster);

  /// Sends a deletion of every stream at once, for a device that will have no further turn.
  void withdraw_all();

 private:
  struct Session {
    wire::Sdp sdp;
    std::optional<Leg> only_on;
    std::uint16_t hash = 0;
    std::vector<std::uint8_t> packet;
    std::optional<int> deletions_left;  ///< to be sent, once it has been withdrawn

    void withdraw();
  };

  std::vector<Session> wanted() const;
  bool revise(ShowTime time);
  void send(const Session& session);

  platform::Network& network_;
  std::uint32_t plant_id_;
  std::vector<control::Source> streams_;
  ChannelLabels labels_;
  std::uint8_t ptp_domain_ = 0;
  timing::ClockIdentity grandmaster_ = 0;
  wire::Ipv4 origin_;
  bool is_stale_ = false;      ///< one of the five above has changed since the sessions were written
  std::uint64_t version_ = 0;  ///< the last that was given out
  std::vector<Session> sessions_;
  std::size_t next_session_ = 0;
  Duration pause_{};
  LocalTime due_ = LocalTime::never();
};

}  // namespace corvane::nodes
