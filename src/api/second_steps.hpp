// Sends the patch of a restore or a sheet whose client has stopped asking, so that it is not left half done.
#pragma once

#include "api/service.hpp"
#include "patch_files/waiting_patches.hpp"

namespace corvane::api {

class SecondSteps {
 public:
  explicit SecondSteps(Service& service);

  /// One try of a client, on the controller's thread.
  control::Reply submit(control::ControllerApi& desk, const std::shared_ptr<patch_files::ShowThenPatch>& steps);

 private:
  void go_on(control::ControllerApi& desk);
  void go_on_after(Duration wait);

  Service& service_;
  // Only the controller's thread uses these.
  patch_files::WaitingPatches waiting_;
  bool is_due_ = false;
};

}  // namespace corvane::api
