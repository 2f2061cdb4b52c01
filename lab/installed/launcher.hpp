// The launcher's main thread while installed nodes run: it conducts the scenario, answers the crew, and measures.
#pragma once

#include "installed/native_plant.hpp"
#include "worlds/recorder.hpp"

namespace corvane::installed {

/// Runs a prepared plant until its scenario ends or on_progress says so. Without a `recorder` no evidence is kept.
Result<worlds::RunOutcome> play(NativePlant& plant, worlds::Recorder* recorder);

}  // namespace corvane::installed
