// Answers what comes to a launcher's control socket: `corvane status`, `corvane fault`, and the controllers' orders.
#pragma once

#include <set>

#include "os/control_socket.hpp"
#include "rig/errands.hpp"
#include "rig/plant_status.hpp"

namespace corvane::rig {

/// For the launcher's main thread.
class PlantRequests {
 public:
  /// When the event began, and how many targets it had.
  using Injected = std::pair<TrueTime, std::size_t>;

  /// The references outlive the PlantRequests.
  struct Parts {
    const show::Show& show;
    const RunningPlant& plant;
    const worlds::Conductor& conductor;
    const LatestStatus& board;
    std::function<evidence::Measurements()> measure;
    std::function<Result<Injected>(const std::vector<std::string>& words, const show::Event& event)> inject;
  };

  explicit PlantRequests(Parts parts) : parts_(std::move(parts)) {}

  /// `status` and `fault` prefer a plant that is not a `rehearsal`.
  Result<> listen(bool rehearsal);

  void answer_waiting() { errands_.run_waiting(); }

  /// Answers those that wait, and then no more.
  void close() {
    errands_.close();
    socket_.reset();
  }

 private:
  std::string answer(const std::string& request);
  Json inject(const std::vector<std::string>& words);

  Parts parts_;
  Errands errands_;
  std::set<std::string> orders_;  ///< the ids of those obeyed. The launcher presses the buttons, so it remembers them
  std::unique_ptr<os::ControlSocket> socket_;
};

}  // namespace corvane::rig
