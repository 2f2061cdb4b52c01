// Judges what `ack` says of the time before an acknowledgement: the change was in force, on both networks at once.
#pragma once

#include "checker/rack.hpp"

namespace corvane::checker {

/// Whether a change acknowledged at `since` has had to outlive a restart, or an edit of the show, by `at`.
bool had_to_be_kept(const CheckContext& context, NodeId receiver, TrueTime since, TrueTime at);

/// For the requests accepted in this time, while its clocks are still known. A receiver whose time is not the
/// controller's may miss a scene's sample.
void note_receivers_on_another_time(CheckContext& context, Span accepted);

/// Once all has been heard. It also notes whether `ack` and `keep` were exercised. PatchJudge sees to the time after.
void judge_acknowledgements(CheckContext& context, const std::map<NodeId, Rack>& racks, NodeId place);

/// That the crew was told what the controller said, and how long that took.
void judge_answers(CheckContext& context);

}  // namespace corvane::checker
