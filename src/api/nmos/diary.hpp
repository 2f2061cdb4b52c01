// The scheduled activations, in the controller's store, so that a restart or a successor still carries them out.
#pragma once

#include <set>

#include "api/service.hpp"

namespace corvane::api::nmos {

class Diary {
 public:
  struct Entry {
    Json staged;
    std::string who;
    ShowTime at;
    std::string request;  ///< its id, which is fixed beforehand so that no restart can apply it twice
    Json found;           ///< what its outputs played when it was last seen waiting
    ShowTime found_at{};  ///< when they first did
    /// The show's stream that it meant when it was made, or zero for none. An earlier build did not keep that.
    std::optional<Uid> stream{};
    bool was_submitted = false;  ///< the log had its request when it was read
  };

  /// By a sender's or a receiver's id.
  using Entries = std::map<std::string, Entry>;

  explicit Diary(Service& service) : service_(service) {}

  /// Of the spell of leadership in which the entries were read. Nothing is written in any other.
  void set_epoch(std::uint64_t epoch) { epoch_ = epoch; }

  /// Without `entry`, strikes it out. `then` is told whether the store has that.
  void write(const std::string& terminal, const Entry* entry, const std::function<void(bool saved)>& then = {});

  /// On the controller's thread.
  static Entries read(const control::ControllerApi& desk);
  static std::set<std::string> terminals(const control::ControllerApi& desk);

 private:
  void await(const std::string& memo, std::uint64_t epoch, Duration deadline, const std::function<void(bool)>& then);

  Service& service_;
  std::uint64_t epoch_ = 0;
};

}  // namespace corvane::api::nmos
