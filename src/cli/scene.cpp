#include "cli/scene.hpp"

#include <memory>

#include "cli/controller_client.hpp"
#include "cli/route.hpp"
#include "cli/table.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string name;
  std::vector<std::string> receivers;
  std::string at;
  bool keeps_delays = false;

  std::string path() const { return "/api/v1/scenes/" + http::percent_encoded(name); }
};

std::shared_ptr<Arguments> declare_change(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("NAME", arguments->name, "The scene's name")->required();
  arguments->client.declare_change(options);
  return arguments;
}

Action declare_save(CLI::App& options) {
  auto arguments = declare_change(options);
  options.add_option("RECEIVER", arguments->receivers, "Only these, so that a recall leaves the others alone");
  return [arguments] {
    return arguments->client.change("PUT", arguments->path(), {{"receivers", arguments->receivers}});
  };
}

Action declare_recall(CLI::App& options) {
  auto arguments = declare_change(options);
  options.add_option("--at", arguments->at, kTimeHelp);
  options.add_flag("--keep-delays", arguments->keeps_delays, "Leave every output's delay as it is");
  return [arguments] {
    return arguments->client.change_at(arguments->at, arguments->path() + "/recall",
                                       {{"keep_delays", arguments->keeps_delays}});
  };
}

Action declare_delete(CLI::App& options) {
  auto arguments = declare_change(options);
  return [arguments] { return arguments->client.change("DELETE", arguments->path(), Json::object()); };
}

void print_scenes(const Json& answer) {
  std::vector<Row> rows;
  for (const Json& scene : answer["scenes"]) {
    rows.push_back({text(scene["name"]), text(scene["receivers"]), text(scene["routes"])});
  }
  fmt::print("{} scene{}\n", rows.size(), rows.size() == 1 ? "" : "s");
  print_table({"SCENE", "RECEIVERS", "ROUTES"}, "<>>", rows);
}

Action declare_list(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("NAME", arguments->name, "Show this scene's routes");
  arguments->client.declare(options);
  return [arguments] {
    if (arguments->name.empty()) return arguments->client.list("/api/v1/scenes?unconfirmed=true", print_scenes);
    return arguments->client.list(arguments->path(), [](const Json& scene) { print_routes(scene["routes"]); });
  };
}

}  // namespace

Action declare_scene(CLI::App& options) {
  return declare_commands(options, {{"save", "Save the live patch, in place of any scene of that name", declare_save},
                                    {"recall", "Switch all its receivers to a scene, on one sample", declare_recall},
                                    {"list", "Show the saved scenes", declare_list},
                                    {"delete", "Forget a scene", declare_delete}});
}

}  // namespace corvane::cli
