#include "patch_files/live_show.hpp"

namespace corvane::patch_files {

show::Show live_show(show::Show running, const std::vector<control::ListedDevice>& devices,
                     const FeedSenders& senders) {
  running.latency = running.written_latency.value_or(running.latency);
  running.routes.clear();
  running.foreign_routes.clear();
  for (const control::ListedDevice& device : devices) {
    for (const control::ListedRoute& route : device.live ? *device.live : device.routes) {
      const show::Route listed{device.node, route.route, route.backup};
      if (route.route.stream.dialect) {
        running.foreign_routes.push_back({route.stream, listed});
      } else {
        running.routes.push_back(listed);
      }
    }
  }
  for (show::Stream& stream : running.streams) name_sender(stream, senders);
  return running;
}

}  // namespace corvane::patch_files
