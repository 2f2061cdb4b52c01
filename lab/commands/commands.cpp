#include "commands/commands.hpp"

#include "commands/check.hpp"
#include "commands/crew.hpp"
#include "commands/fault.hpp"
#include "commands/node.hpp"
#include "commands/plan.hpp"
#include "commands/rehearse.hpp"
#include "commands/switch.hpp"
#include "commands/up.hpp"

namespace corvane::cli {

LaboratoryCommands laboratory_commands() {
  return {{"rehearse", declare_rehearse},    {"check", declare_check},
          {"plan", declare_rig_plan},        {"up", declare_up},
          {"fault", declare_fault},          {"crew", declare_crew},
          {"device", declare_rig_node},      {"switch", declare_laboratory_switch},
          {"grandmaster", declare_rig_node}, {"controller", declare_rig_node},
          {"wall", declare_rig_node}};
}

}  // namespace corvane::cli
