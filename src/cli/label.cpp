#include "cli/label.hpp"

#include <memory>

#include "cli/controller_client.hpp"
#include "cli/place.hpp"
#include "cli/table.hpp"
#include "show/labels.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string place;
  std::optional<std::string> text;
  std::string sought;
  bool is_channel = false;
  bool is_output = false;
};

void print_labels(const Json& answer) {
  std::vector<Row> rows;
  for (const Json& label : answer["labels"])
    rows.push_back({text(label["kind"]), text(label["name"]) + ":" + text(label["number"]), text(label["text"])});
  fmt::print("{}\n", counted(rows.size(), "label"));
  print_table({"KIND", "OF", "LABEL"}, "<<<", rows);
  if (!answer.value("confirmed", true)) fmt::print("These may be old: most keepers of the show have not been heard.\n");
}

Result<Exit> run(Arguments& arguments) {
  if (arguments.place.empty())
    return arguments.client.list("/api/v1/labels?find=" + http::percent_encoded(arguments.sought), print_labels);
  const Result<Place> place = Place::parse(arguments.place);
  if (!place || place->count != 1 || !arguments.text)
    return fail("write `corvane label NAME:N TEXT`, counting from 1. A TEXT of \"\" takes the label away");
  // JSON would put a replacement character in place of what is not UTF-8.
  return show::checked_label(*arguments.text).and_then([&](const std::string& checked) {
    Json label{{"name", place->name}, {"number", place->first}, {"text", checked}};
    if (arguments.is_channel || arguments.is_output) label["kind"] = arguments.is_channel ? "channel" : "output";
    return arguments.client.change("POST", "/api/v1/labels", {{"labels", Json::array({label})}});
  });
}

}  // namespace

std::string labels_text(const Json& view, const char* key) {
  std::string line;
  for (const Json& label : view.value(key, Json::array()))
    line += (line.empty() ? "" : ", ") + (text(label).empty() ? "-" : text(label));
  return line;
}

Action declare_label(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  auto* place = options.add_option("NAME:N", arguments->place,
                                   "A stream's channel or a receiver's output; else labels are listed");
  options.add_option_function<std::string>(
      "TEXT", [arguments](const std::string& given) { arguments->text = given; },
      "Its label, or \"\" for none. Put -- before one that begins with a dash");
  options.add_option("--find", arguments->sought, kFindHelp)->excludes(place);
  auto* channel =
      options.add_flag("--channel", arguments->is_channel, "NAME is the stream, where a receiver has that name too");
  options.add_flag("--output", arguments->is_output, "NAME is the receiver")->excludes(channel);
  arguments->client.declare_change_of_show(options);
  return [arguments] { return run(*arguments); };
}

}  // namespace corvane::cli
