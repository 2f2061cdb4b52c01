// A host's own process in a rehearsal of installed nodes: the rack's code, with a probe that reports to the launcher.
#pragma once

#include "native/native_node.hpp"
#include "os/descriptor.hpp"

namespace corvane::installed {

/// As native::run_node(), until `stop` or the launcher says that the run is over.
Result<> run_probed_node(Descriptor channel, const assembly::Boot& boot, native::Options options,
                         const std::function<bool()>& stop);

}  // namespace corvane::installed
