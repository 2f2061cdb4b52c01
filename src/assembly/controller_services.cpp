#include "assembly/controller_services.hpp"

namespace corvane::assembly {
namespace {

const std::atomic<TrueTime>* stepped_time = nullptr;

}  // namespace

Duration office_time() {
  return stepped_time ? stepped_time->load() - TrueTime{} : std::chrono::steady_clock::now().time_since_epoch();
}

void take_office_time_from(const std::atomic<TrueTime>& rig_time) { stepped_time = &rig_time; }

}  // namespace corvane::assembly
