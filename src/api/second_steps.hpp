// Sends the patch of a restore or a sheet whose client has stopped asking, so that it is not left half done.
#pragma once

#include "api/service.hpp"
#include "patch_files/show_then_patch.hpp"

namespace corvane::api {

class SecondSteps {
 public:
  explicit SecondSteps(Service& service) : service_(service) {}

  /// One try of a client, on the controller's thread.
  control::Reply submit(control::ControllerApi& desk, const std::shared_ptr<patch_files::ShowThenPatch>& steps);

 private:
  void try_again_soon();

  Service& service_;
  /// Only the controller's thread uses this. There is one at most, since a later edit of the show ends the wait.
  std::shared_ptr<patch_files::ShowThenPatch> waiting_;
};

}  // namespace corvane::api
