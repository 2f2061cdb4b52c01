// Cues that hold scheduled activations at their receivers, for a successor whose store lacks the diary.
#pragma once

#include "api/nmos/diary.hpp"

namespace corvane::api::nmos {

/// An activation's edit depends on the patch at its time. So an early cue is armed afresh when that edit changes, and
/// is withdrawn when the activation itself is armed.
class EarlyCues {
 public:
  explicit EarlyCues(Service& service) : service_(service) {}

  /// The ids of those that `device` has for the receiver of that output.
  static std::vector<std::string> of(const control::ListedDevice& device, std::uint32_t output);

  /// Arms one only while a controller with another store is running, and it leaves the crew room. Returns its id if it
  /// does so now.
  std::string keep(const control::ListedDevice& device, std::uint32_t output, const Diary::Entry& activation,
                   const control::Patch& patch);

  /// Calls `then` once the receiver has that cue, or will not have it soon.
  void await(const std::string& cue, Duration deadline, const std::function<void()>& then);

  /// `then` is told whether the receiver has saved every withdrawal.
  void withdraw(const std::vector<std::string>& cues, const std::string& who,
                const std::function<void(bool)>& then = {});

 private:
  struct Place {
    ShowTime at;
    int withdrawals = 0;  ///< by the leader. Each needs a new id
    Duration resumes{};   ///< when it may be armed again
  };

  bool is_light(const control::Edit& edit) const;
  bool take_place(NodeId node, const control::Request& cue);
  void submit(const std::vector<control::Request>& withdrawals, Duration deadline,
              const std::function<void(bool)>& then);

  Service& service_;
  std::map<NodeId, std::map<std::string, Place>> places_;  ///< the cues that it has asked for, by their ids' stems
};

}  // namespace corvane::api::nmos
