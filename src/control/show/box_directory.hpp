// The boxes that the leader has heard, and the node that each fills.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "control/controller_api.hpp"
#include "control/show/compiled_show.hpp"
#include "control/show/version.hpp"
#include "control/transport.hpp"

namespace corvane::control {

/// Long enough for every running box to hear a beacon and to report.
inline constexpr Duration kListening = 1200ms;

struct Box {
  proto::ShowReport report;  ///< its last
  ControlTransport::Signer signer;
  LocalTime heard;
  LocalTime steady_since;          ///< it has missed no report since then
  const Member* member = nullptr;  ///< the node that it fills, which may be a removed one
  std::uint64_t digest = 0;        ///< of the message that brought the report

  ShowId runs() const { return id_of(report.runs()); }
  bool has_place() const { return member && !member->removed; }
  /// Until it has missed three reports.
  bool is_in_reach(LocalTime now) const { return now - heard < 3200ms; }
  bool was_given_a_disk() const { return report.disk_works() || !report.disk_trouble().empty(); }
  bool owes_save() const { return !report.saved() && was_given_a_disk(); }
};

class BoxDirectory {
 public:
  BoxDirectory(const CompiledShow& show, LocalTime now) : show_(show), opened_(now) { index_members(); }

  /// To be called whenever the show has changed.
  void index_members();

  /// Null if the report is an old one, or if there are too many strangers.
  const Box* hear(ControlTransport::Signer signer, proto::ShowReport&& report, std::uint64_t digest, LocalTime now);
  /// Whether that message is the other leg's copy of the box's last report.
  bool has_report(Holder box, std::uint64_t digest) const;

  const std::map<Holder, Box>& all() const { return boxes_; }
  const Box* find(Holder box) const;

  const Member* member(Uid node) const;
  const Member* member_for(const proto::ShowReport& report) const;

  /// Of the boxes that may fill the node, the one that was heard last. Null if none has been.
  const Box* box_of(Uid node) const;

  /// Whether the node is out of reach, though the leader has been hearing `witness` for long enough to hear it too.
  bool is_absent(Uid node, Uid witness, LocalTime now) const;

  /// The devices and grandmasters that are not removed.
  std::size_t places() const { return places_; }
  bool has_heard_all() const;
  /// The names of the keepers that this leader has never heard.
  std::vector<std::string> unheard_keepers() const;
  Duration open_for(LocalTime now) const { return now - opened_; }
  bool has_just_opened(LocalTime now) const { return open_for(now) < kListening; }

  /// Whether every box that is running has had time to report, since the first did.
  bool has_listened(LocalTime now) const {
    return (first_heard_ && now - *first_heard_ >= kListening) || has_heard_all();
  }

  /// The same, since the leader last heard no box at all.
  bool has_listened_since_silence(LocalTime now) const;

  /// Whether the box still runs as a node whose place has been given to a spare.
  bool is_replaced(const Box& box) const;

  std::vector<Stranger> strangers(LocalTime now) const;

 private:
  const CompiledShow& show_;
  LocalTime opened_;
  std::optional<LocalTime> first_heard_;
  LocalTime last_heard_;
  LocalTime silence_ended_;
  std::unordered_map<Uid, const Member*> by_uid_;
  std::unordered_map<std::string_view, const Member*> by_box_;
  std::map<Holder, Box> boxes_;
  std::set<Holder> placeless_;
  std::size_t places_ = 0;
};

}  // namespace corvane::control
