#include "cli/plan.hpp"

#include <memory>

#include "assembly/routing_settings.hpp"
#include "cli/show_options.hpp"
#include "show/export.hpp"
#include "show/identity.hpp"
#include "show/plan.hpp"

namespace corvane::cli {

void PlanArguments::declare(CLI::App& options) {
  options.add_option("show", show, "The show file")->required();
  declare_show_options(options, reading);
  options.add_flag("--links", every_link, "List every link, not the busiest of each group");
  auto* as_json = options.add_flag("--json", json, "Print the plan as JSON");
  options.add_flag("--listed", listed, "Print the show with every node, link, stream and route written out")
      ->excludes(as_json);
}

Result<show::Show> PlanArguments::load() const {
  Result<show::Show> loaded = show::load_show(show, reading);
  if (!loaded) return loaded;
  if (loaded->name.find_first_not_of(' ') == std::string::npos)
    return fail("{}: the show's `name` is empty; give it one, or remove that line to use the file's", show);
  show::Show on_real_gear = *loaded;
  on_real_gear.any_address = true;
  show::assign_identities(on_real_gear);
  const Result<> room = assembly::admit(*loaded).and_then([&] { return assembly::admit(on_real_gear); });
  if (!room) return fail("{}: {}", show, room.error().message);
  return loaded;
}

void PlanArguments::print(const show::Show& loaded) const {
  if (listed) {
    // A `voter` line is a wish that an apply must grant or refuse, so what the file's rule chose is not written out.
    fmt::print("{}", show::to_toml_for_apply(loaded));
  } else {
    const show::Plan plan(loaded);
    fmt::print("{}", json ? to_json(plan) : to_text(plan, every_link));
  }
}

Action declare_plan(CLI::App& options) {
  const auto given = std::make_shared<PlanArguments>();
  given->declare(options);
  return [given] {
    return given->load().map([&](const show::Show& show) {
      given->print(show);
      return Exit::ok;
    });
  };
}

}  // namespace corvane::cli
