// Judges what the outputs did to their samples, against what the crew had set: mutes, gains, polarities and tones.
#pragma once

#include <map>

#include "checker/rack.hpp"

namespace corvane::checker {

/// An output with another level than its table's breaks `play`, as a tone that nobody asked for does. If an
/// acknowledged change is at stake that breaks `ack` too, or after a restart `keep`.
class LevelJudge {
 public:
  explicit LevelJudge(CheckContext& context) : context_(context) {}

  void hear(const ReportedStatus& testimony);
  void judge(const std::map<NodeId, Rack>& racks, const Rack& rack);

 private:
  struct Change {
    media::OutputLevel level;
    TrueTime reached;  ///< when its ramp ended
  };

  struct Tone {
    media::Tone tone;
    Span time;
  };

  struct Output {
    std::multimap<TrueTime, Change> changes;
    std::vector<Tone> tones;
  };

  struct Box {
    std::map<std::int64_t, Output> outputs;
    Spans with_table;
    Spans unconfirmed;
  };

  /// When an output had each value of a setting.
  using Values = std::map<std::int32_t, Spans>;
  enum class Ramps : std::uint8_t { counted, left_out };

  TrueTime when(const ReportedStatus& testimony, media::SampleTime sample) const;
  Values values_of(NodeId cables, std::int64_t output, control::Setting setting, Ramps ramps);
  Spans early_mutes(const Rack& rack, std::int64_t output) const;
  void judge_output(const Rack& rack, std::int64_t output, const Spans& sounding);
  void judge_tails(const Rack& rack, std::int64_t output, control::Setting setting, const Values& allowed);
  void judge_tones(NodeId cables, std::int64_t output);
  void judge_acknowledgement(const Request& request, const Rack& rack);
  void judge_haste(const Request& request, NodeId place, const Rack& box);
  void blame(NodeId cables, std::int64_t output, control::Setting setting, std::int32_t value, TrueTime at);
  void complain(Promise promise, NodeId cables, std::int64_t output, TrueTime at, std::string what);

  CheckContext& context_;
  std::map<NodeId, Box> boxes_;
};

}  // namespace corvane::checker
