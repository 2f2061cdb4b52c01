// What all the judges share while a run is being checked.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "checker/clock_track.hpp"
#include "checker/history.hpp"
#include "checker/kept_tables.hpp"
#include "checker/lineage.hpp"
#include "checker/meetings.hpp"
#include "checker/report.hpp"
#include "checker/requests.hpp"
#include "checker/sample_track.hpp"
#include "checker/show_times.hpp"
#include "checker/show_versions.hpp"
#include "media/cadence.hpp"

namespace corvane::checker {

/// A node's record, with whose it is.
struct ReportedStatus {
  NodeId node = 0;
  std::size_t life = 0;
  TrueTime at;
  const evidence::Fact& fact;

  template <class Kind>
  const Kind* as() const {
    return std::get_if<Kind>(&fact);
  }
};

/// A time at which a receiver may have asked the switches for a stream.
struct Join {
  Span asked;
  TrueTime proved = TrueTime::never();  ///< by an acknowledgement, which says that both networks bring it
};

/// What a box runs.
struct Run {
  evidence::VersionId version = 0;
  evidence::NameKey show = evidence::kFirstShow;  ///< that version's, or else its file's
  bool is_of_another_show = false;

  bool operator==(const Run&) const = default;
};

/// The box on one device's cables, in the place of another.
struct Stay {
  NodeId cables = 0;
  NodeId place = 0;
  Spans may;   ///< when it may be running a version that puts it there
  Spans must;  ///< when it can be running no other
};

/// Evidence is heard some seconds ahead of the time being judged, since a run of packets is dated at its end.
struct CheckContext {
  CheckContext(Report& its_report, History its_history)
      : report(its_report),
        show(its_report.manifest.show),
        history(std::move(its_history)),
        clocks(show.nodes.size()),
        sample_clocks(show.nodes.size()),
        without_time(show.nodes.size()),
        may_mute(show.nodes.size()),
        joins_of_all(show.nodes.size()) {}

  const std::string& name(NodeId node) const { return show.nodes[node].name; }
  bool is_device(NodeId node) const { return show.nodes[node].role == show::Role::device; }
  bool is_grandmaster(NodeId node) const { return show.nodes[node].is_grandmaster(); }
  bool knows(StreamId stream) const { return stream < show.streams.size() || foreign.contains(stream); }

  /// A foreign stream that has never begun to play has no packets to count, so any format will do.
  media::Format format_of(StreamId stream) const {
    if (!media::is_foreign(stream)) return show.streams[stream].media.format;
    return foreign.contains(stream) ? foreign.at(stream) : media::Format{};
  }

  /// Whose cables the box is on that sends one of the show's streams.
  NodeId sender_at(StreamId stream, TrueTime at) const {
    const NodeId place = show.streams[stream].sender;
    for (const Stay& stay : stays) {
      if (stay.place == place && contains(stay.must, at.ns)) return stay.cables;
    }
    return place;
  }

  /// What makes the receiver's count of the count of the stream's sender, if the two are to agree on show time.
  Duration right_shift(StreamId stream, NodeId receiver, TrueTime at) const {
    return renumbering_of(stream, sender_at(stream, at), at) - sample_clocks[receiver].renumbering_at(at);
  }

  /// A camera keeps its pictures on show time's grid, so for video this is a whole number of frames.
  Duration renumbering_of(StreamId stream, NodeId sender, TrueTime at) const {
    const Duration total = sample_clocks[sender].renumbering_at(at);
    return total == 0ns ? total : media::Cadence(format_of(stream)).in_whole_frames(total);
  }

  /// For margins, where the latency changes during the run.
  Duration longest_latency() const { return *versions.latencies().rbegin(); }

  NodeId node_count() const { return static_cast<NodeId>(show.nodes.size()); }

  /// False for the evidence of release 0.1.0, in which no box says what it runs or which requests it took.
  bool has_table_steps() const {
    return !said_runs.empty() || (requests.all().empty() && kept_tables.empty() && versions.empty());
  }

  Report& report;
  const show::Show& show;
  History history;
  Requests requests{report};
  ShowVersions versions{report};
  std::map<NodeId, std::vector<TrueTime>> double_losses{};  ///< of each device: see ExpectedRoutes
  std::map<NodeId, KeptTable> kept_tables;
  bool has_leased_store = false;
  bool has_separate_stores = false;
  ShowTimes show_times;
  Lineage lineage;
  std::map<NodeId, std::vector<std::pair<TrueTime, control::TableChange>>> table_steps;  ///< as each box gave them
  std::map<NodeId, std::map<TrueTime, evidence::Runs>> said_runs;
  std::map<NodeId, std::map<TrueTime, Run>> runs;     ///< what each box is held to, from each time on
  std::map<NodeId, Spans> with_another_show;          ///< when each controller had the file of another show
  std::map<evidence::VersionId, Spans> version_lost;  ///< when no controller need have had a version that a box ran
  /// By the run's start, and each loss of the store: when a controller must have fetched a show from the boxes.
  std::map<TrueTime, TrueTime> show_fetched;
  std::vector<Stay> stays;
  std::map<NodeId, Spans> cut_off;  ///< when faults kept each device out of touch, whether or not the show had it
  std::map<NodeId, VersionTimes> running;  ///< whose forms and latency each node may use. Empty with one show
  std::map<NodeId, Spans> uninformed;  ///< when each of those may go by a file or an old disk, and not by a controller
  std::map<NodeId, Spans> confirmed;   ///< the rest of each life in which a controller has confirmed the device's table
  std::map<StreamId, Spans> not_in_show;       ///< when a stream's sender may be running a show that does not have it
  std::map<const Request*, Spans> apply_lost;  ///< when the store may be without each apply's version
  std::vector<ClockTrack> clocks;
  std::vector<SampleTrack> sample_clocks;
  Meetings meetings;
  std::set<std::pair<const Request*, NodeId>> on_another_time;  ///< late for a scene, and not on its time
  std::vector<Spans> without_time;              ///< when each device had good reason neither to send nor to play
  std::vector<Spans> may_mute;                  ///< when one that is set to mute said unlocked
  std::vector<std::vector<Join>> joins_of_all;  ///< by receiver: when it had all its streams to join, lives first
  std::map<std::pair<StreamId, NodeId>, std::vector<Join>> joins;  ///< by the stream's original form
  /// When a receiver's table had yet to take in a version that ended a stream's id.
  std::map<std::pair<StreamId, NodeId>, Spans> old_ids;
  std::map<StreamId, media::Format> foreign;  ///< as their receivers described them
};

/// Raises `worst` to `value`.
inline void note_worst(std::optional<Duration>& worst, Duration value) {
  worst = std::max(worst.value_or(value), value);
}

/// Makes a wrong that lasts count as one violation.
class Onset {
 public:
  /// True when `wrong` is, and was not the last time.
  bool operator()(bool wrong) { return !std::exchange(wrong_, wrong) && wrong; }

 private:
  bool wrong_ = false;
};

}  // namespace corvane::checker
