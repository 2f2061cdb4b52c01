// Each device's and each route's health in the words of BCP-008: worse at once, and better only after 3 s.
#pragma once

#include "api/nmos/catalogue.hpp"

namespace corvane::api::nmos {

class Monitors {
 public:
  void observe(const std::vector<control::ListedDevice>& devices, Duration now);

  Json view(const Terminal& terminal) const;

 private:
  enum class Level : std::uint8_t { healthy, partially_healthy, unhealthy };

  struct Status {
    Level level = Level::healthy;
    Duration confirmed{};
    std::uint64_t transitions = 0;  ///< for the worse

    void observe(Level seen, Duration now);
  };

  struct Route {
    media::RouteStats stats;
    control::Standing standing{};
    std::string reason;
    Status connection;
    Status stream;
  };

  struct Device {
    Status link;
    Status sync;
    timing::ClockIdentity grandmaster = 0;
    std::map<media::OutputId, Route> routes;
  };

  static void observe(const control::ListedDevice& listed, Device& device, Duration now);
  static void observe(const control::ListedRoute& listed, const media::RouteStats& stats, Route& route, Duration now);

  std::map<NodeId, Device> devices_;
};

}  // namespace corvane::api::nmos
