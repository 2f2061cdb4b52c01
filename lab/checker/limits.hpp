// The limits that the promises set, and the bounds of the exemptions in exemptions.hpp.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "evidence/manifest.hpp"
#include "media/route.hpp"

namespace corvane::checker {

// ---- The promises' own

inline constexpr Duration kMostSpread = 1us;
inline constexpr Duration kMostMisalignment = 20'800ns;
inline constexpr Duration kMostStep = 1us;
inline constexpr Duration kStepWindow = 1ms;
inline constexpr Duration kElectionLimit = 2s;
inline constexpr Duration kAdmissionLimit = 2s;  ///< to say that the source is gone
inline constexpr Duration kLockLimit = 10s;
inline constexpr Duration kSettling = 10s;
inline constexpr Duration kMeeting = 2s;  ///< for sound to be aligned, once a sound timing path joins two times

// ---- Bounds of exemptions, and tolerances of the models

/// 500 ppm, less the most by which two oscillators differ.
inline constexpr double kSlewRate = 460e-6;

/// No time strays from true time faster than this, by its oscillator, heat or its reference.
inline constexpr double kMostDrift = 100e-6;

/// A sender and a receiver that are further apart than this are on two times.
inline constexpr Duration kTwoTimes = 250us;

/// For a route to begin again on the right sample, once its two ends are on one time.
inline constexpr Duration kRealigning = 1s;

/// For a device to give up the old timing of a feed from another clock, and to measure it again.
inline constexpr Duration kFeedTiming = 1500ms;

/// A route that has played unbroken for this long has sounded throughout, and a renumbering may cost it nothing.
inline constexpr Duration kThroughout = 2500ms;

/// An output that must move loses the distance, and this pause.
inline constexpr Duration kMovePause = 2ms;

/// An output that had sounded for this long when it was displaced did so before the fault ended.
inline constexpr Duration kSoundedBefore = 1500ms;

/// An output that pauses for less than this has not stopped sounding, and may not move.
inline constexpr Duration kShortestPause = 1ms;

/// One that pauses for less than this has sounded on both sides of a fault, and may keep its place for a while.
inline constexpr Duration kLongestPause = 400ms;

/// A route that has had power and a whole path for this long on end must have played.
inline constexpr Duration kNeverPlayed = 3s;

/// From first having show time to sending and playing.
inline constexpr Duration kStartUp = 500ms;

/// And then, for a receiver to find that no controller can be reached: until it has, `keep` forbids it to play.
inline constexpr Duration kTableWait = 1s;

/// And then for a route to join its stream on both legs. All that its sender captures from then on is played or
/// reported.
inline constexpr Duration kJoining = 107ms;

/// A route whose sender has yet to start waits for it, and then begins with a gap.
inline constexpr Duration kFirstPacket = media::kRoutePatience + 105ms;

/// For a controller and a device that can talk to bring an old or empty disk up to date, whichever of them has it.
inline constexpr Duration kCatchingUp = 1s;

/// For a controller with an empty store to be sure that the boxes which it hears have no show.
inline constexpr Duration kFounding = 1500ms;

/// For a controller to save the show that it has founded or fetched.
inline constexpr Duration kFirstCommit = 100ms;

/// Once a disk is up to date, and with twice the latency, for the device to join the right streams and switch to them.
inline constexpr Duration kSwitchOver = 250ms;

/// A receiver knows a retry of any of its last so many requests.
inline constexpr std::ptrdiff_t kRequestsRemembered = 4096;

/// For one of several controllers to take over from another.
inline constexpr Duration kTakeOver = 5s;

/// How far a controller's idea of show time, by which a request for a given time is placed, may be from a receiver's.
inline constexpr Duration kCueDoubt = 500ms;

/// The same, while the controller hears devices that all have one time.
inline constexpr Duration kDateDoubt = 20ms;

/// How far a scene's sample is ahead of a receiver that shares the controller's time, unless it was given a time.
inline constexpr Duration kShortestNotice = 150ms;
inline constexpr Duration kLongestNotice = 5s;

/// A receiver that has been up for this long, with no other request, has no reason to switch but the one being judged.
inline constexpr Duration kSettled = 500ms;

inline constexpr Duration kLongestFrame = 100ms;

/// For a path to learn its streams again, once the joins can get through; and when they must get through losses.
inline constexpr Duration kRelearning = 500ms;
inline constexpr Duration kLossyRelearning = 3s;

/// A port that has been without carrier for this long may have forgotten its streams.
inline constexpr Duration kForgetting = 30s;

/// A packet of sound that no fault took has crossed a simulated network this long after its last sample.
inline constexpr Duration kCrossing = 4ms;

/// After a thaw, for the frames that piled up to drain.
inline constexpr Duration kBacklog = 50ms;

/// A gap must have been reported once its receiver has run for this long after the deadline.
inline constexpr Duration kGapReport = media::kGapNotice + 10ms;

/// The same before a power cut. No device can report a gap in the instant that it happens.
inline constexpr Duration kGapNoticed = media::kSweepInterval + 1ms;

/// From saying unlocked to silence, for a device that is set to mute.
inline constexpr Duration kMuting = media::kMuteNotice + 1ms;

inline constexpr Duration kLongestDelay = media::time_of({media::kMaxDelaySamples}) - ShowTime{};

/// Timing must lock through this share of loss, and joins must get through this share.
inline constexpr double kLightLoss = 0.1;
inline constexpr double kHeavyLoss = 0.5;

/// Timing must lock through this share of bad stamps.
inline constexpr double kRareBadStamps = 0.001;

/// A link whose uncalibrated asymmetry is more than this is not a sound path.
inline constexpr Duration kSoundAsymmetry = 200ns;

/// A delay both ways is sound up to this, the most that takes nothing from `play` either.
inline constexpr Duration kLongestSoundDelay = 2ms;

/// It must stand out of the stamps' noise, and come before the oscillators have wandered by as much as a lock allows.
inline constexpr Duration kPlainDelay = 250ns;
inline constexpr double kSlowestPlainRamp = 2e-6;
inline constexpr Duration kLongestPlainRamp = 10s;

/// For longer than this, wander could hide a delay both ways that passes to one direction and breaks `time`.
inline constexpr Duration kLongestWitnessed = 25s;

/// For this long before it comes, the two ends must have been measuring each other.
inline constexpr Duration kWitnessing = 3s;

/// A link that flaps is taken to work between its cuts only when that lasts this long.
inline constexpr Duration kShortestUptime = 1s;

/// A running clock writes at least once a second. This much silence is missing evidence.
inline constexpr Duration kLongestSilence = 3s;

/// A fault on a machine is dated by the silence that the others heard, if one began this near to its recorded time.
inline constexpr Duration kOutsideDating = 2s;

/// Machines that end within this of each other have all seen the run out.
inline constexpr Duration kRaggedEnd = 100ms;

/// Native nodes take the kernel's stamps across its bridges, tens of microseconds from any wire. A path with no fault
/// on it must then still bring a time, a leader and every packet, but need not bring a lock or alignment to a sample.
inline bool has_coarse_stamps(const evidence::Manifest& manifest) { return manifest.world == "native"; }

/// There a boundary clock is a ptp4l that may steer nothing. It serves the machine's clock, and leaves no evidence.
inline bool has_free_running_switches(const evidence::Manifest& manifest) {
  return has_coarse_stamps(manifest) && std::ranges::any_of(manifest.show.nodes, [](const show::Node& node) {
           return node.role == show::Role::network_switch && !node.forwards_ptp();
         });
}

/// Simulated nodes take no time to start or to run, so they need only what their own timers make them wait: for a
/// route's first packet, or for the joins that are sent again every 250 ms.
inline Duration start_up(const evidence::Manifest& manifest) { return manifest.world == "sim" ? 350ms : kStartUp; }
inline Duration relearning(const evidence::Manifest& manifest) { return manifest.world == "sim" ? 300ms : kRelearning; }

/// Whether the host can hold a node up with no record of that.
inline bool can_stall(const evidence::Manifest& manifest) {
  return manifest.world != "sim" && manifest.world != "lockstep";
}

/// From the conductor's record of an order to its effect. Real processes take a moment; simulated ones take none.
inline Duration order_lag(const evidence::Manifest& manifest) {
  if (manifest.world == "lockstep") return 1ms;  // the longest step
  return manifest.world == "sim" ? 0ms : 50ms;
}

}  // namespace corvane::checker
