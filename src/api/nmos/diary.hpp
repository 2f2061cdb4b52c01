// The scheduled activations and the notes, in the controller's store, where a restart or a successor finds them.
#pragma once

#include "api/nmos/notes.hpp"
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
    /// Of its device, to which a reset gives another. Likewise.
    std::optional<std::uint32_t> birth{};
    bool was_submitted = false;  ///< the log had its request when it was read
  };

  /// By a sender's or a receiver's id.
  using Entries = std::map<std::string, Entry>;

  struct Contents {
    Entries scheduled;
    std::map<std::string, std::string> notes;  ///< as stored_text() gives them, by the same ids
  };
  using Then = std::function<void(bool saved)>;

  explicit Diary(Service& service) : service_(service) {}

  /// Of the spell of leadership in which the entries were read. Nothing is written in any other.
  void begin(std::uint64_t epoch, const Contents& contents);

  /// Without `entry`, strikes it out. `then` is told whether the store has that.
  void write(const std::string& terminal, const Entry* entry, const Then& then = {});

  /// Likewise. It writes nothing if they are as they were.
  void write_notes(const std::string& terminal, const Notes& notes, const Then& then = {});

  /// On the controller's thread.
  static Contents read(const control::ControllerApi& desk);

 private:
  void keep(const std::string& memo, const std::optional<std::string>& text, const Then& then);
  void await(const std::string& memo, std::uint64_t epoch, Duration deadline, const std::function<void(bool)>& then);

  Service& service_;
  std::uint64_t epoch_ = 0;
  std::map<std::string, std::optional<std::string>> written_notes_;
};

}  // namespace corvane::api::nmos
