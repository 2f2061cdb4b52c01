// A device or a grandmaster that takes its settings from the controller, and changes them while it runs.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "control/show/show_client.hpp"
#include "nodes/device.hpp"
#include "nodes/file_place_check.hpp"
#include "nodes/grandmaster.hpp"
#include "nodes/latest_state_keeper.hpp"
#include "nodes/shared_disk.hpp"

namespace corvane::nodes {

struct ManagedHostConfig {
  control::ShowClientSettings show;
  std::optional<Peers> controllers;  ///< where addresses are fixed. Otherwise their beacons tell
  bool announces = false;            ///< its streams, by SAP
  std::function<void(const control::NodeSettings&)> on_settings{};  ///< its first, and each new version
};

/// Until it has settings it only asks for them.
class ManagedHost final : public platform::Host {
 public:
  static constexpr char kDiskPrefix[] = "node/";

  /// Each show and each place in it has its own routes on the disk, so a rack on loan neither brings nor loses any.
  static std::string routes_prefix(Uid show, Uid node);

  ManagedHost(ManagedHostConfig config, const platform::Platform& platform, platform::Network& network);

  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override;
  void on_departure(Leg leg, platform::StampTag tag, LocalTime departed) override;
  void on_carrier(Leg leg, bool up) override;
  LocalTime run() override;
  bool is_at_ease() const override { return !stirred_ && device_ && device_->is_at_ease(); }

 private:
  void on_notice(Leg leg, const wire::Datagram& datagram);
  void hear(const control::proto::LongNotice& notice);
  void tell(const control::proto::LongNotice& notice);
  LocalTime keep_latest_states(LocalTime now);
  LocalTime place_files(LocalTime now);
  bool on_beacon(Leg leg, const wire::Datagram& datagram, LocalTime arrived);
  void follow(control::NodeSettings settings);
  void stop();
  void start(const control::NodeSettings& settings);
  DeviceConfig device_config(const control::NodeSettings& settings) const;

  platform::Network& network_;
  bool is_grandmaster_;
  bool announces_;
  bool has_fixed_addresses_;
  std::function<void(const control::NodeSettings&)> on_settings_;
  SharedDisk disk_;
  std::optional<SharedDisk> link_disk_;  ///< shared by one clock after another, as the node is started again
  platform::Platform platform_;          ///< with the part of the disk that holds the routes
  AddressBook addresses_;
  std::map<Uid, control::Beacon> beacons_;  ///< the last from each controller
  RouteOutlet outlet_;
  control::ShowClient client_;
  LatestStateKeeper latest_{disk_.latest_states};
  FilePlaceCheck files_;
  bool sends_files_ = false;  ///< in a show that has a controller
  media::FileStanding file_standing_ = media::FileStanding::confirmed;

  PerLeg<bool> carrier_;
  bool stirred_ = true;
  std::optional<control::NodeSettings> running_;
  std::optional<std::pair<std::uint64_t, Uid>> reported_;  ///< the version and the place that the reporter was told
  std::optional<Device::Hardware> former_;                 ///< of the last node that ran since power-up
  std::unique_ptr<Device> device_;
  std::unique_ptr<Grandmaster> grandmaster_;
  platform::Host* host_ = nullptr;  ///< whichever of those it has
};

}  // namespace corvane::nodes
