// Sends each box what it lacks: its settings, a copy of the show, or the register's messages. It also fetches copies.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/show/box_directory.hpp"
#include "control/show/register.hpp"
#include "control/show/voter_handover.hpp"

namespace corvane::control {

/// Whether the box is blank, or runs `version` or one of its ancestors. Only such a box may be given `version`.
bool may_follow(const Box& box, const proto::ShowVersion& version);

class Distributor {
 public:
  Distributor(const CompiledShow& show, const BoxDirectory& boxes, const Register& shared, ControlTransport& transport,
              const KeyStore& keys)
      : show_(show), boxes_(boxes), register_(shared), transport_(transport), keys_(keys) {}

  /// Hands out the register's running value, which the store now holds.
  void publish(LocalTime now);

  /// `has_progressed` unless the report says what the last one did.
  void hear(const Box& box, bool has_progressed, LocalTime now);
  void schedule_all(LocalTime now);

  /// Asks for that copy until it is whole, or for none.
  void fetch(const std::optional<Register::Fetch>& wanted, LocalTime now);
  /// The whole copy, if `chunk` completes the one that is being fetched.
  std::optional<proto::Copy> take(Holder box, const proto::Copy& chunk, LocalTime now);
  /// The box that is being asked, unless it has sent nothing for a while.
  std::optional<Holder> source(LocalTime now) const;

  /// Which box in reach has yet to save the published version, for people. Empty if none has.
  std::string waits_for(LocalTime now) const;
  /// That leaves out a box which runs the version, and whose disk fails. This gives one, or null.
  const Box* cannot_save(LocalTime now) const;

  /// Whether a box has said that its disk holds a copy of the running version.
  bool is_on_a_disk() const;

  /// While it is held back, boxes are only asked for their copies.
  void hold_back(bool is_held, LocalTime now);

  /// While they are held, no box is sent its settings. See VersionTimer.
  void hold_settings(bool are_held, LocalTime now);
  bool has_sent_settings_of(const ShowId& version) const { return settings_sent_of_ == version; }

  /// How long the last keeper to save a write took to get it and answer, without any wait to be read here.
  Duration round_trip() const { return round_trip_; }

  /// See Backoff::note_sent().
  void set_lag(Duration lag) { lag_ = lag; }
  LocalTime send(LocalTime now);

 private:
  struct Timer {
    LocalTime due = LocalTime::never();
    Duration backoff{};
    ChunkSizer chunks;
    std::optional<LocalTime> copy_sent;  ///< its first chunk, until the box has saved that copy
  };

  ShowId published() const { return id_of(copy_.id().version()); }
  bool has_enough_copies() const;
  std::optional<proto::ShowDirective> directive_for(const Box& box) const;
  bool add_version(const Box& box, proto::ShowDirective& directive) const;
  void lengthen_chunk(const Box& box, proto::ShowDirective& directive, LocalTime now);
  void schedule(Holder box, LocalTime when);

  const CompiledShow& show_;
  const BoxDirectory& boxes_;
  const Register& register_;
  ControlTransport& transport_;
  const KeyStore& keys_;

  VoterHandover handover_{show_, boxes_, register_};
  proto::Copy copy_;
  std::set<Holder> copy_holders_;
  bool is_copied_ = false;
  bool is_held_ = false;
  bool are_settings_held_ = false;
  mutable bool has_withheld_settings_ = false;
  ShowId settings_sent_of_;

  std::optional<Register::Fetch> fetch_;
  proto::Copy fetched_;
  LocalTime fetched_at_;  ///< when its source was chosen, or last sent a chunk

  std::map<Holder, Timer> timers_;
  std::set<std::pair<LocalTime, Holder>> agenda_;
  Duration byte_time_ = Plant::kLeastByteTime;
  LocalTime line_free_;
  Duration lag_{};
  Duration round_trip_{};
};

}  // namespace corvane::control
