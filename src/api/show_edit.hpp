// A request that edits the running show without a file, such as to label a channel or to adopt a box.
#pragma once

#include <functional>

#include "control/controller_api.hpp"
#include "show/show.hpp"

namespace corvane::api {

struct ShowEdit {
  control::Request request;  ///< an apply that has a purpose, and no file yet
  std::function<Result<show::Show>(const show::Show& running)> make_file;
};

/// On the controller's thread, so that no other change of the show can come between.
control::Reply submit(control::ControllerApi& desk, ShowEdit edit);

}  // namespace corvane::api
