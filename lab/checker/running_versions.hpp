// Which version of the show each box ran. Its own word counts, as far as the rules and the acknowledgements allow.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// Gives each apply the version that it made.
void match_applies_with_versions(CheckContext& context);

/// Fills in `runs`, `running`, `uninformed` and `apply_lost`, once the requests and the versions have been heard.
void work_out_running_versions(CheckContext& context);

/// When `node` must have taken `apply` in: at its acknowledgement, if that waited for the node, or else once the node
/// has been in touch with a controller that has it. Never, if it was not acknowledged.
TrueTime surely_applied(const CheckContext& context, const Request& apply, NodeId node);

/// Whether the store is without `apply` at `at`, and some node has lost a disk on which it may have kept the show.
bool may_be_beyond_recall(const CheckContext& context, const Request& apply, TrueTime at);

/// The versions that `node` may be running at any time in `span`.
std::vector<const ShowVersion*> versions_during(const CheckContext& context, NodeId node, Span span);

/// What the controller ran just before `version`.
evidence::NameKey show_before(const CheckContext& context, evidence::VersionId version);

/// When a controller had good reason not to serve the box: it had yet to found the show or to fetch the box's version,
/// or the two had forked.
Spans without_a_version_for(const CheckContext& context, NodeId cables);

/// Whether `version` or one before it has had the name of a box on the node's cables. An apply that adds a node under
/// a new name takes in no box for its `was`.
bool knows_the_box(const CheckContext& context, evidence::VersionId version, NodeId node);

/// Whether `thing` is another one in `later`. Only a removal, `show reset` or `show keep` can bring that about, or a
/// restore that gives a stream another sound.
bool is_born_again(const CheckContext& context, evidence::VersionId earlier, evidence::VersionId later,
                   Lineage::Thing thing);

/// The instants at which a running box started again as another node, having missed the versions that lacked it.
Spans rebirths_of(const CheckContext& context, NodeId cables);

/// Whether the box on `cables` rightly fills `place` as another node under the `later` version, and so has no table.
bool has_a_new_uid(const CheckContext& context, NodeId cables, NodeId place, evidence::VersionId earlier,
                   evidence::VersionId later);

}  // namespace corvane::checker
