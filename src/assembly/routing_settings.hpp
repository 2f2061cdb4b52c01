// What a show tells a controller, and through it each device and grandmaster.
#pragma once

#include "control/show/compiled_show.hpp"
#include "nodes/controller.hpp"
#include "show/show.hpp"

namespace corvane::assembly {

control::CompiledShow compile(show::Show show);

/// As its own file gives them: at version zero.
control::NodeSettings node_settings(const show::Show& show, NodeId node);

/// Whether a plant can begin from this file: the same question that a controller asks of each change.
Result<> admit(const show::Show& file);

/// Where a modelled plant has its controllers.
nodes::Peers controllers_of(const show::Show& show);

/// What a controller that runs `file` makes of a stored show, which may be from another kind of run.
Result<show::Show> settled_for(const show::Show& file, Bytes document);

nodes::ControllerConfig controller_config(const show::Show& show, NodeId node);

}  // namespace corvane::assembly
