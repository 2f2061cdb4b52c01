// What a controller has besides its cables in the real-time worlds: a store, and an API for the crew.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "base/random.hpp"
#include "base/result.hpp"
#include "control/controller_api.hpp"
#include "evidence/true_time.hpp"
#include "platform/disk.hpp"
#include "show/fault.hpp"
#include "show/show.hpp"

namespace corvane::assembly {

/// Both are built in later layers, so the command line hands a world the means to open one. It outlives the desk.
class ControllerServices {
 public:
  virtual ~ControllerServices() = default;

  virtual platform::Disk& store() = 0;

  /// On the controller's thread, between two turns, about once a millisecond. It never waits.
  virtual void attend(control::ControllerApi& desk) = 0;

  /// On the controller's thread, while another does its long work: sends the mutes that wait. It never waits.
  virtual void send_mutes_ahead(control::ControllerApi& desk) = 0;

  /// Has `wake` called, on any thread, when the store or the crew has something for the next turn.
  virtual void wake_with(const std::function<void()>& wake) = 0;
};

/// What the store knows that the controller does not.
struct StoreNotice {
  std::string leader;    ///< the address of another controller, while that one leads
  std::string warning;   ///< for people
  bool may_lead = true;  ///< false once its lease has run out, which a controller that was paused learns only later
  std::map<std::string, bool> members{};  ///< of etcd, by address: whether each answers
};

/// What a power cut has done to a controller's own disk.
struct DiskFate {
  show::DiskState state = show::DiskState::kept;
  Random random{0};
};

/// The monotonic clock of this process's API and alarms. It is the host's, until lockstep replaces it with rig time.
Duration office_time();
void take_office_time_from(const std::atomic<TrueTime>& rig_time);

using OpenServices = std::function<Result<std::unique_ptr<ControllerServices>>(const show::Show&, NodeId, DiskFate)>;

}  // namespace corvane::assembly
