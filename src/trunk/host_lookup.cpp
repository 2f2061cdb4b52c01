#include "trunk/host_lookup.hpp"

#include <sched.h>

#include <thread>

#include "trunk/udp_socket.hpp"

namespace corvane::trunk {
namespace {

constexpr Duration kBetweenLookups = 500ms;

}  // namespace

// Nothing can interrupt a lookup, so a switch that stops does not wait for the thread.
HostLookup::HostLookup(std::string host) {
  shared_->host = std::move(host);
  std::thread([shared = shared_] {
    const sched_param ordinary{};
    sched_setscheduler(0, SCHED_OTHER, &ordinary);
    for (; !shared->has_ended; std::this_thread::sleep_for(kBetweenLookups)) {
      if (!shared->is_wanted) continue;
      const Result<wire::Endpoint> found = resolve(shared->host, 0);
      if (found) shared->address = found->address.bits;
      shared->is_wanted = !found;
    }
  }).detach();
}

}  // namespace corvane::trunk
