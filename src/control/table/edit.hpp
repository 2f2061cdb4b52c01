// What a list of edits does to a receiver's outputs.
#pragma once

#include <string>
#include <vector>

#include "control/table/settings.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

using Edits = google::protobuf::RepeatedPtrField<proto::Edit>;

/// In a cue, holds the place of a source or a backup that a version of the show has cut. No stream has this key.
inline constexpr StreamKey kCut = 1;

struct EditResult {
  std::vector<bool> set;      ///< for each output, whether an edit set it, even to what it had
  std::vector<bool> sourced;  ///< the same, leaving out changes of delay
  std::string trouble{};      ///< for people: why the first edit that could not be carried out in full could not
  bool met_a_lock = false;    ///< that is why
  std::vector<SettingBits> adjusted{};  ///< for each output, the settings that an edit set
  std::string left_out{};               ///< for people: the locked outputs that a recall would have changed
  std::vector<std::pair<proto::Edit::Verb, Span>> backup_edits{};  ///< each with all the outputs that it named
};

/// Runs them in order, leaving out those that cannot be carried out. `table` only describes the streams and the device.
/// Those of a recall, which begin with a CLEAR, leave the locked outputs as they are. An output whose new source a
/// version of the show has cut keeps what it had.
EditResult run_edits(const Edits& edits, const Table& table, Outputs& outputs);

/// In their sources, or in the delay of those.
bool differs(const OutputState& one, const OutputState& other);

Result<> refuse_tone_on_muted(const Table& table, std::size_t output);

inline bool names_stream(const proto::Edit& edit) {
  return edit.verb() == proto::Edit::ADD || edit.verb() == proto::Edit::SWAP;
}

/// Stands for a request on the outputs that it has set. Never zero.
constexpr std::uint32_t tag_of(RequestKey request) { return static_cast<std::uint32_t>(request) | 1U; }

/// Whether an edit gave the output its delay. A recall or a restore only brings a delay back, and leaves an even tag.
inline bool has_named_delay(const OutputState& output) { return (output.delayed_by() & 1U) != 0; }
/// The tag of the last request to set the output's delay, or zero.
inline std::uint32_t delay_tag(const OutputState& output) {
  return output.delayed_by() == 0 ? 0 : tag_of(output.delayed_by());
}

/// A table's versions follow show time, in microseconds.
constexpr Version version_at(media::SampleTime sample) {
  return media::time_of({std::max<std::int64_t>(sample.n, 0)}).ns / 1000;
}

/// The output keeps its settings.
void silence(OutputState& output);

proto::Route make_route(Span outputs, StreamKey stream = 0, std::uint32_t channel = 0);
proto::Edit make_edit(proto::Edit::Verb verb, const proto::Route& route);

/// The outputs of each route, in order.
std::vector<Span> route_spans(const Outputs& outputs);

inline bool same_source(const OutputState& one, const OutputState& other) {
  return one.stream() == other.stream() && one.channel() == other.channel();
}

std::vector<Span> spans_of(const std::vector<bool>& marked);
google::protobuf::RepeatedPtrField<proto::OutputRange> ranges_of(const std::vector<bool>& marked);

/// Whether any output that the receipt lists is marked.
bool lists_any(const proto::Receipt& receipt, const std::vector<bool>& marked);
void list_outputs(proto::Receipt& receipt, const std::vector<bool>& marked);

}  // namespace corvane::control
