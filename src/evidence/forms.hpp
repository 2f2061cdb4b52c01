// The form of each record on disk: its word, then its fields in order. A new kind needs one line here.
#pragma once

#include <array>
#include <string_view>
#include <tuple>

#include "evidence/records.hpp"

namespace corvane::evidence {

/// A part of a record has an empty word.
template <class... Fields>
struct Form {
  constexpr explicit Form(std::string_view its_word, Fields&... its_fields) : word(its_word), fields(its_fields...) {}

  std::string_view word;
  std::tuple<Fields&...> fields;
};

// clang-format off
inline auto form(Boot&)                  { return Form("boot"); }
inline auto form(End&)                   { return Form("end"); }
inline auto form(ClockReading& r)        { return Form("clock", r.reading.ns); }
inline auto form(SampleClockReading& r)  { return Form("sample-clock", r.count.ns); }
inline auto form(Renumbered& r)          { return Form("renumbered", r.from.n, r.to.n); }
inline auto form(Captured& r)            { return Form("captured", r.stream, r.first, r.packets); }
inline auto form(Played& r)              { return Form("played", r.output, r.channels, r.stream, r.first_channel, r.outcome,
                                                       r.unlocked, r.samples, r.stamp.n, r.fire.n, r.ready, r.singled_out,
                                                       r.displacement); }
inline auto form(Shown& r)               { return Form("shown", r.output, r.stream, r.outcome, r.unlocked, r.first,
                                                       r.packets, r.stamp.n, r.fire.n, r.displacement); }
inline auto form(Tapped&)                { return Form("tapped"); }  // never written: it goes to listen/
inline auto form(Muted& r)               { return Form("muted", r.on, r.from.n); }
inline auto form(LevelSet& r)            { return Form("level", r.output, r.level.muted, r.level.gain, r.level.inverted,
                                                       r.from.n, r.ramp); }
inline auto form(ToneSet& r)             { return Form("tone", r.output, r.tone.level, r.tone.hertz, r.tone.length, r.from.n); }
inline auto form(Adjusted& r)            { return Form("adjust", r.receiver, r.output, r.channels, r.setting, r.value,
                                                       r.tone.level, r.tone.hertz, r.tone.length); }
inline auto form(KeepsDelays&)           { return Form("keeps-delays"); }
inline auto form(KeptSetting& r)         { return Form("kept-setting", r.output, r.setting, r.value); }
inline auto form(Missed&)                { return Form("missed"); }  // never written: it becomes a gap
inline auto form(Harmed& r)              { return Form("harmed", r.port, r.harm, r.stream, r.rtp_timestamp, r.position,
                                                       r.packets, r.delay); }
inline auto form(Arriving& r)            { return Form("arriving", r.port, r.stream, r.on, r.ago); }
inline auto form(PortCounters& r)        { return Form("port", r.port, r.carrier, r.frames_in, r.frames_out, r.bytes_out,
                                                       r.overflowed, r.no_carrier, r.malformed, r.unwanted); }
inline auto form(timing::ClockStatus& r) { return Form("status", r.state, r.reason, r.bound, r.grandmaster, r.source,
                                                       r.steps_removed); }
inline auto form(media::Gap& r)          { return Form("gap", r.output, r.stream, r.first, r.packets, r.cause); }
inline auto form(media::LegStats& r)     { return Form("", r.received, r.lost, r.late, r.duplicates, r.strays); }
inline auto form(media::RouteStats& r)   { return Form("stats", r.output, r.stream, r.legs.red, r.legs.blue, r.played,
                                                       r.gaps, r.damaged_frames, r.skew, r.margin); }
inline auto form(Described& r)           { return Form("described", r.stream, r.samples_per_packet, r.picture.width,
                                                       r.picture.height, r.picture.rate_numerator,
                                                       r.picture.rate_denominator); }
inline auto form(OtherSource& r)         { return Form("other-source", r.stream, r.first_channel, r.is_first); }
inline auto form(RouteStarted& r)        { return Form("started", r.output, r.channels, r.stream, r.first_channel,
                                                       r.delay_samples, r.from.n); }
inline auto form(RouteStopped& r)        { return Form("stopped", r.output, r.from.n); }
inline auto form(RouteRenumbered& r)     { return Form("restamped", r.output, r.stream, r.from.n, r.to.n); }
inline auto form(LatencyChanged& r)      { return Form("latency", r.latency, r.from.n, r.by_sender); }
inline auto form(control::TableStatus& r){ return Form("table", r.version, r.confirmed); }
inline auto form(Requested& r)           { return Form("request", r.request, r.deed, r.scene, r.emergency, r.ahead); }
inline auto form(Edited& r)              { return Form("edit", r.verb, r.receiver, r.output, r.channels, r.stream,
                                                       r.first_channel, r.delay_samples); }
inline auto form(control::TableChange& r){ return Form("table-step", r.cause, r.table, r.key, r.done, r.cue, r.accepted, r.gave_way); }
inline auto form(Runs& r)                { return Form("runs", r.version, r.node, r.box); }
inline auto form(Asked& r)               { return Form("asked", r.digest, r.ticket, r.switched_off); }
inline auto form(Carries& r)             { return Form("carries", r.stream, r.file); }
inline auto form(SwitchedOff& r)         { return Form("switched-off", r.node); }
inline auto form(Ticketed& r)            { return Form("ticket", r.request, r.ticket); }
inline auto form(Confirmed& r)           { return Form("confirmed", r.version); }
inline auto form(KeepsDelay&)            { return Form("keeps-delay"); }
inline auto form(StandsBy& r)            { return Form("stands-by", r.is_on); }
inline auto form(Commanded&)             { return Form("commanded"); }
inline auto form(Leads& r)               { return Form("leads", r.version, r.show, r.request, r.birth); }
inline auto form(Descends& r)            { return Form("descends", r.version, r.ancestor); }
inline auto form(FedFrom& r)             { return Form("fed-from", r.version, r.stream, r.inputs); }
inline auto form(Born& r)                { return Form("born", r.version, r.is_stream, r.number, r.birth); }
inline auto form(Ordered& r)             { return Form("ordered", r.node, r.button, r.port); }
inline auto form(ShowDelay& r)           { return Form("show-delay", r.show, r.node, r.delay_samples); }
inline auto form(ShowPinnedDelay& r)     { return Form("show-pinned-delay", r.show, r.node, r.output); }
inline auto form(SeparateStores&)        { return Form("separate-stores"); }
inline auto form(Named& r)               { return Form("named", r.receiver, r.stream); }
inline auto form(Included& r)            { return Form("include", r.receiver); }
inline auto form(Restores&)              { return Form("restores"); }
inline auto form(RestoredScene& r)       { return Form("restored-scene", r.scene); }
inline auto form(Labelled& r)            { return Form("label", r.version, r.owner, r.is_output, r.index, r.text); }
inline auto form(Replied& r)             { return Form("reply", r.request, r.order, r.outcome, r.refusal, r.stamp); }
inline auto form(Settled& r)             { return Form("settled", r.receiver, r.outcome, r.late); }
inline auto form(Obeyed& r)              { return Form("obeyed", r.button); }
inline auto form(Placed& r)              { return Form("place", r.node, r.clock); }
inline auto form(Answered& r)            { return Form("answered", r.request, r.receiver, r.outcome, r.version); }
inline auto form(AcknowledgedRoute& r)   { return Form("acknowledged-route", r.output, r.channels, r.stream, r.first_channel,
                                                       r.delay_samples); }
inline auto form(AcknowledgedTable& r)   { return Form("acknowledged-table", r.receiver, r.version, r.routes); }
inline auto form(ShowNode& r)            { return Form("show-node", r.show, r.node, r.name, r.outputs); }
inline auto form(ShowRestored& r)        { return Form("show-restored", r.show, r.node, r.is_added); }
inline auto form(AddedVoter& r)          { return Form("added-voter", r.show, r.node); }
inline auto form(ShowNodeName& r)        { return Form("show-node-name", r.show, r.node, r.name); }
inline auto form(ShowStream& r)          { return Form("show-stream", r.show, r.stream, r.original); }
inline auto form(ShowStreamName& r)      { return Form("show-name", r.show, r.original, r.name); }
inline auto form(ShowMistake& r)         { return Form("show-mistake", r.show, r.stream); }
inline auto form(ShowLatency& r)         { return Form("show-latency", r.show, r.latency); }
inline auto form(ShowNodeLatency& r)     { return Form("show-node-latency", r.show, r.node, r.latency); }
inline auto form(ShowForm& r)            { return Form("show-form", r.stream, r.channels); }
inline auto form(ShowRoute& r)           { return Form("show-route", r.show, r.receiver, r.output, r.channels, r.stream,
                                                       r.first_channel, r.delay_samples); }
inline auto form(BootsWith& r)           { return Form("boots-with", r.node, r.kind, r.key); }
inline auto form(KeptTable& r)           { return Form("kept-table", r.receiver, r.scene, r.stamp, r.from_store); }
inline auto form(KeptRoute& r)           { return Form("kept-route", r.output, r.channels, r.stream, r.first_channel,
                                                       r.delay_samples); }
inline auto form(KeptDelay& r)           { return Form("kept-delay", r.output, r.delay_samples); }
inline auto form(LeasedStore&)           { return Form("leased-store"); }
inline auto form(KeysRetired&)           { return Form("keys-retired"); }
inline auto form(Told& r)                { return Form("told", r.request, r.outcome, r.took); }
inline auto form(LinkFaultBegan& r)      { return Form("link-fault", r.id, r.link, r.fault.direction, r.fault.traffic.bits,
                                                       r.fault.impairment); }
inline auto form(NodeFaultBegan& r)      { return Form("node-fault", r.id, r.node, r.fault); }
inline auto form(FaultEnded& r)          { return Form("fault-ended", r.id); }
inline auto form(ReadyTally& r)          { return Form("ready", r.ready, r.packets); }
inline auto form(Lost& r)                { return Form("lost", r.records); }
inline auto form(Sealed& r)              { return Form("sealed", r.lines); }

inline auto form(show::Cut& r)           { return Form("cut", r.carrier_down); }
inline auto form(show::Flap& r)          { return Form("flap", r.down, r.up, r.carrier_down); }
inline auto form(show::RandomLoss& r)    { return Form("loss", r.share, r.burst); }
inline auto form(show::PatternLoss& r)   { return Form("pattern", r.bits, r.length); }
inline auto form(show::Delay& r)         { return Form("delay", r.from, r.to, r.ramp); }
inline auto form(show::Jitter& r)        { return Form("jitter", r.most); }
inline auto form(show::Duplicate& r)     { return Form("duplicate", r.share); }
inline auto form(show::Replay& r)        { return Form("replay", r.after, r.share); }
inline auto form(show::Corrupt& r)       { return Form("corrupt", r.share); }
inline auto form(show::Flood& r)         { return Form("flood", r.load, r.burst_frames); }
inline auto form(show::PowerOff&)        { return Form("power-off"); }
inline auto form(show::PowerOn& r)       { return Form("power-on", r.disk, r.clock_error); }
inline auto form(show::Freeze&)          { return Form("freeze"); }
inline auto form(show::Heat& r)          { return Form("heat", r.ppm, r.ramp); }
inline auto form(show::BadStamps& r)     { return Form("bad-stamps", r.most, r.share); }
inline auto form(show::ReferenceFault& r){ return Form("reference", r.lost, r.step, r.ppm, r.ramp); }
inline auto form(show::AcceptCable& r)   { return Form("accept-cable", r.port); }
inline auto form(show::Press& r)         { return Form("press", r.button); }

// The words of each enumeration, in its order. A value beyond them is written as its number.
constexpr auto words(Outcome)            { return std::array{"intact", "wrong", "late", "foreign", "unchecked"}; }
constexpr auto words(Harm)               { return std::array{"dropped", "corrupted", "delayed", "flooded-out", "overflowed"}; }
constexpr auto words(timing::LockState)  { return std::array{"unlocked", "holdover", "locked"}; }
constexpr auto words(timing::Reason)     { return std::array{"in-step", "no-show-time", "no-source", "no-majority",
                                                             "bound-too-wide", "slewing", "no-grandmaster",
                                                             "legs-disagree", "provisional-time"}; }
constexpr auto words(platform::Button)   { return platform::kButtonWords; }
constexpr auto words(media::GapCause)    { return std::array{"lost", "late", "overrun", "muted", "wrong-stream", "realigned", "waiting", "no-table"}; }
constexpr auto words(Deed)               { return std::array{"patch", "save-live", "save-routes", "recall", "delete",
                                                             "apply", "apply-removing", "withdraw", "keep", "reset"}; }
constexpr auto words(control::TableCause){ return std::array{"loaded", "restored", "took", "took-show", "fired", "folded",
                                                             "other"}; }
constexpr auto words(BootKind)           { return std::array{"file", "other-show", "spare", "other-voters"}; }
constexpr auto words(control::Verb)      { return std::array{"add", "remove", "swap", "delay", "backup",
                                                             "remove-backup", "revert"}; }
constexpr auto words(control::Outcome)   { return std::array{"pending", "acknowledged", "unprotected", "superseded",
                                                             "refused", "unavailable"}; }
constexpr auto words(control::Refusal)   { return std::array{"-", "invalid", "unknown-name", "overload", "id-reused",
                                                                     "would-remove", "changed", "locked"}; }
constexpr auto words(control::Setting)   { return control::kSettingWords; }
constexpr auto words(show::Direction)    { return std::array{"down", "up"}; }
constexpr auto words(show::DiskState)    { return std::array{"kept", "empty", "older", "foreign"}; }
// clang-format on

}  // namespace corvane::evidence
