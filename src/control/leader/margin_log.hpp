// Each route's histogram of margin, made from the worst that its receiver reports for each second.
#pragma once

#include <map>

#include "control/leader/break_record.hpp"
#include "control/messages.hpp"
#include "control/plant.hpp"

namespace corvane::control {

class MarginLog {
 public:
  void load(const Contents& store);

  /// The receiver's latest. One that it has had before changes nothing.
  void hear(const Plant& plant, const Plant::Device& receiver, const Status& status);

  /// Forgets the receivers that are not there.
  void follow_show(const std::vector<NodeLayout>& layout);

  /// From a backup. It takes the routes for which it has fewer seconds.
  void add(ReceiverMargins saved);

  /// True now and then, and the next begin_save() has the next few receivers.
  bool is_due(LocalTime now);
  void begin_save(Transaction& transaction);

  std::vector<std::shared_ptr<const ReceiverMargins>> all() const;

 private:
  /// A route's counts when it was last heard.
  struct Counts {
    std::uint64_t due = 0;
    std::uint64_t gaps = 0;
  };

  struct Receiver {
    std::shared_ptr<ReceiverMargins> kept;  ///< null once it has left the show. A snapshot may share it
    std::vector<Counts> counts{};           ///< by output
    std::uint64_t sequence = 0;
    bool is_dirty = false;
  };

  static MarginHistogram& route_at(Receiver& receiver, std::uint32_t output);

  std::map<Uid, Receiver> receivers_;
  Uid last_saved_ = 0;
  std::optional<LocalTime> next_save_;
  std::size_t routes_to_save_ = 0;
};

}  // namespace corvane::control
