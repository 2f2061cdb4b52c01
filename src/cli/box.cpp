#include "cli/box.hpp"

#include <memory>

#include "cli/controller_client.hpp"
#include "cli/table.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string box;
  Json body = Json::object();

  template <class T>
  CLI::Option* declare_key(CLI::App& options, const char* option, const char* key, const char* help) {
    return options.add_option_function<T>(
        option, [this, key](const T& value) { body[key] = value; }, help);
  }

  void declare_change(CLI::App& options) {
    declare_key<std::vector<std::string>>(options, "--switched-off", "switched_off",
                                          "Do not wait for this node, which is off; or *")
        ->type_name("NAME")
        ->allow_extra_args(false);
    client.declare_change(options);
  }

  Result<Exit> post(std::string_view verb) {
    return client.change("POST", fmt::format("/api/v1/boxes/{}/{}", http::percent_encoded(box), verb), body);
  }
};

void print_boxes(const Json& answer) {
  std::vector<Row> rows;
  for (const Json& box : answer["boxes"]) rows.push_back({text(box["name"]), text(box["role"])});
  if (rows.empty()) fmt::print("No box is waiting. One appears here once it has power, a cable and this show's key.\n");
  print_table({"BOX", "RUNS AS"}, "<<", rows);
}

Action declare_list(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  client->declare(options);
  return [client] { return client->list("/api/v1/boxes", print_boxes); };
}

void print_inventory(const Json& answer) {
  std::vector<Row> rows;
  for (const Json& box : answer["boxes"]) {
    Row& row = rows.emplace_back();
    for (const char* key : {"name", "box", "build", "red", "blue", "card"})
      row.push_back(box[key].is_null() ? "-" : text(box[key]));
    const Json& age = box["heard_ms_ago"];
    row.push_back(age.is_null() ? "never heard"
                  : age < 2000  ? ""
                                : fmt::format("not heard for {} s", age.get<std::int64_t>() / 1000));
  }
  print_table({"NODE", "BOX", "BUILD", "RED", "BLUE", "CARD", ""}, "<<<<<<<", rows);
}

Action declare_inventory(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  client->declare(options);
  return [client] { return client->list("/api/v1/inventory", print_inventory); };
}

Action declare_adopt(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("BOX", arguments->box, "As `corvane box list` names it")->required();
  arguments->declare_key<std::string>(options, "--as", "name", "Its name in the show, if not its own");
  arguments->declare_key<std::string>(options, "--kind", "kind",
                                      "stage-box, console, amplifier, camera or led-processor");
  arguments->declare_key<std::string>(options, "--switch", "switch", "The pair of switches that it is plugged into");
  arguments->declare_key<std::string>(options, "--red", "red", "Instead of --switch: its switch on red");
  arguments->declare_key<std::string>(options, "--blue", "blue", "And its switch on blue");
  arguments->declare_key<int>(options, "--outputs", "outputs", "How many. Without this it has none, and can only send");
  arguments->declare_change(options);
  return [arguments] {
    Result<Exit> outcome = arguments->post("adopt");
    if (outcome == Exit::ok && !arguments->client.wants_json()) {
      fmt::print("Add it to your show file too, or the next `corvane show apply` will remove it.\n");
    }
    return outcome;
  };
}

Action declare_replace(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  arguments->declare_key<std::string>(options, "NODE", "node", "The device or grandmaster whose box is dead")
      ->required();
  options.add_option("SPARE", arguments->box, "As `corvane box list` names it")->required();
  arguments->declare_change(options);
  return [arguments] { return arguments->post("replace"); };
}

}  // namespace

Action declare_box(CLI::App& options) {
  return declare_commands(
      options, {{"list", "Show the boxes that have this show's key, and no place in it", declare_list},
                {"inventory", "Show every box of the show, with its build, addresses and card", declare_inventory},
                {"adopt", "Add a box to the show", declare_adopt},
                {"replace", "Give a dead box's place, streams, routes and scenes to a spare", declare_replace}});
}

}  // namespace corvane::cli
