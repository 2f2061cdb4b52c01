// The second lane's player: it plays the packets that the first lane has not, and keeps no history of its own.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "base/published.hpp"
#include "media/packet_intake.hpp"
#include "media/patcher.hpp"

namespace corvane::media {

/// All that a standby needs to know of the patch. It never changes once control has published it.
struct StandbyPlan {
  struct Entry {
    std::shared_ptr<PatchedRoute> route;
    std::shared_ptr<PatchHeader> added;
    std::shared_ptr<PatchHeader> removed;  ///< if it has been
  };

  /// Of one stream, since and before the last `patch` that changed its routes. Either may be null.
  struct Groups {
    std::shared_ptr<RouteGroup> current;
    std::shared_ptr<RouteGroup> previous;
    std::shared_ptr<const PatchHeader> patch;
  };

  struct Joined {
    std::shared_ptr<Subscription> subscription;
    Groups groups;
    std::vector<Entry> grouped_routes{};
    std::vector<Entry> other_routes{};
  };

  std::vector<std::shared_ptr<PatchHeader>> patches;  ///< the latest, in order, from one whose stamp is agreed
  SubscriptionIndex index;
  boost::unordered_flat_map<const Subscription*, Joined> streams;
  TagKeys tag_keys;
  std::uint32_t plant_id = 0;
};

/// It plays only from the source, and in the place, that the first lane last accepted. So the lanes cannot disagree,
/// and the first lane alone reports. Safe in real time. See docs/design/media.md.
class StandbyPlayer {
 public:
  class Outputs {
   public:
    virtual ~Outputs() = default;
    virtual HandOver play(Block block) = 0;
    virtual bool is_metered() const = 0;
  };

  StandbyPlayer(const Shared<std::uint64_t>& patches_posted, Outputs& outputs)
      : patches_posted_(patches_posted), outputs_(outputs) {}

  // For control.
  void publish(StandbyPlan plan) { plan_.publish(std::move(plan)); }
  void publish(const ClockMapping& mapping) { mapping_.publish(mapping); }

  // For the lane.
  void move_to(LocalTime now);
  const MediaClock& clock() const { return clock_; }
  bool has_streams() const { return !plan_.get().streams.empty(); }

  void foresee(std::span<const Bytes> payloads) { digests_.foresee(payloads); }

  /// True if it played anything.
  bool on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived);

 private:
  struct Packet {
    Bytes bytes;
    Bytes content;
    PacketNumber sent = 0;    ///< in the sender's count
    PacketNumber number = 0;  ///< in the receiver's
    Duration shift{};
    LocalTime arrived;
    std::optional<bool> is_genuine{};  ///< once its tag has been checked
    bool has_played = false;
  };

  template <class Visit>
  void for_each_packet(Subscription& subscription, Leg leg, const wire::Datagram& datagram, LocalTime arrived,
                       const Visit& visit);
  std::optional<Packet> open(const Subscription& subscription, const wire::Datagram& datagram, LocalTime arrived) const;
  void take_plan();
  bool play(Subscription& subscription, Packet packet);
  bool play_group(Subscription& subscription, const StandbyPlan::Groups& groups, Packet& packet);
  void play_route(Subscription& subscription, const StandbyPlan::Entry& entry, Packet& packet);
  static void measure(const Cadence& cadence, std::span<const StandbyPlan::Entry> routes, const Packet& packet);
  bool is_in_time(const Cadence& cadence, Duration latency, const Packet& packet) const;
  static Block block_of(const Cadence& cadence, const Route& route, Duration latency, const Packet& packet);
  bool is_genuine(Subscription& subscription, Packet& packet);

  const Shared<std::uint64_t>& patches_posted_;
  Outputs& outputs_;
  std::uint64_t agreed_ = 0;  ///< the patches whose stamps it knows
  std::uint64_t datagrams_ = 0;
  BodyDigests digests_;
  MediaClock clock_;
  Published<ClockMapping> mapping_;
  Published<StandbyPlan> plan_;
};

}  // namespace corvane::media
