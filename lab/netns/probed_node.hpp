// A node's own process in a native rehearsal: the installed node, with a probe that reports to the launcher.
#pragma once

#include "native/native_node.hpp"
#include "os/descriptor.hpp"

namespace corvane::netns {

/// As native::run_node(), in the node's network namespace, until `stop` or the launcher says that the run is over.
Result<> run_probed_node(Descriptor channel, const assembly::Boot& boot, native::Options options,
                         const std::function<bool()>& stop);

}  // namespace corvane::netns
