// Lets the parts of a node that save things share its one disk, which takes one commit at a time.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "platform/disk.hpp"

namespace corvane::nodes {

class SharedDisk {
 public:
  /// Sees only the keys that begin with its prefix, and sees them without it.
  class Part final : public platform::Disk {
   public:
    explicit Part(SharedDisk& whole) : whole_(whole) {}

    /// For a new user, who is told that the disk has opened and hears nothing of the last user's commit.
    void mount(std::string prefix);
    /// From the next mount on, it can also read the other keys that begin with `prefix`, with `alias` in place of that.
    void show_others(std::string prefix, std::string alias) { others_.emplace(std::move(prefix), std::move(alias)); }

    void commit(Transaction transaction, LocalTime now) override;
    std::optional<platform::DiskEvent> poll(LocalTime now) override;
    LocalTime next_poll(LocalTime now) const override { return events_.empty() ? LocalTime::never() : now; }

   private:
    friend SharedDisk;
    void tell_opened();

    SharedDisk& whole_;
    std::optional<std::string> prefix_;
    std::optional<std::pair<std::string, std::string>> others_;
    std::optional<Transaction> waiting_;
    std::deque<platform::DiskEvent> events_;
  };

  explicit SharedDisk(platform::Disk& disk) : disk_(disk) {}

  Part settings{*this};
  Part routes{*this};
  Part latest_states{*this};
  Part feeds{*this};

  /// Passes on what the disk has done. Call it before the parts' users run, and next_poll() after.
  void poll(LocalTime now);

  /// What is wrong with the disk, for people, if the disk has said anything since the last call. Usually "".
  std::optional<std::string> take_trouble() { return std::exchange(trouble_, std::nullopt); }
  LocalTime next_poll(LocalTime now) const;

 private:
  void commit_next(LocalTime now);
  void look(LocalTime now);
  void note_trouble(const platform::DiskEvent& event);

  platform::Disk& disk_;
  std::optional<Contents> contents_;  ///< once it is open
  std::optional<platform::DiskFailed> failure_to_open_;
  std::string damage_;
  std::optional<std::string> trouble_;
  bool busy_ = false;
  Transaction committing_;
  Part* committer_ = nullptr;
  LocalTime look_at_;
  int looks_ = 0;  ///< for the answer to this commit, and to the last
  int last_looks_ = 0;
};

}  // namespace corvane::nodes
