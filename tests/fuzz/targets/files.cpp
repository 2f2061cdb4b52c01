// The files that people write, and the evidence that a run leaves. A file that is refused must be told why.
#include "base/text.hpp"
#include "checker/check.hpp"
#include "checker/publish.hpp"
#include "control/validate.hpp"
#include "evidence/layout.hpp"
#include "evidence/line.hpp"
#include "fuzz/tape.hpp"
#include "scenario/load.hpp"
#include "scenario/placement.hpp"
#include "show/export.hpp"
#include "show/plan.hpp"
#include "worlds/scratch.hpp"

namespace corvane::fuzz {
namespace {

/// Beyond this, only the reading of a show is fuzzed: the rest would take most of the time.
constexpr std::size_t kSmall = 60;

template <class T>
bool is_read(const Result<T>& result, std::string_view file) {
  CORVANE_ASSERT(result || result.error().message.find(file) != std::string::npos);
  return result.has_value();
}

const show::Show& club() {
  static const show::Show show = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  return show;
}

Inputs short_ones(Inputs files) {
  std::erase_if(files, [](const Blob& file) { return file.size() > 5000; });
  return files;
}

void feed_show(Bytes input) {
  const Result<show::Show> show = show::parse_show(text_of(input), "/nowhere/show.toml");
  if (!is_read(show, ".toml") || show->nodes.size() > kSmall || show->routes.size() > kSmall) return;
  for (const show::Stream& stream : show->streams) CORVANE_ASSERT(control::makes_sense(stream.media));
  CORVANE_ASSERT(control::makes_sense(show->start));
  const show::Plan plan(*show);
  CORVANE_ASSERT(!to_text(plan, false).empty() && !to_json(plan).empty());
  const std::string listed = show::to_toml(*show);
  const Result<show::Show> again = show::parse_show(listed, "/nowhere/show.toml");
  CORVANE_ASSERT(again && show::to_toml(*again) == listed);
  const Result<show::Show> exported = show::parse_show(show::to_toml_for_crew(*show), "/nowhere/show.toml");
  CORVANE_ASSERT(exported && show::to_toml_for_crew(*exported) == show::to_toml_for_crew(*show));
}

Inputs shows() {
  Inputs seeds = short_ones(files_in("shows"));
  seeds.push_back(blob_of(show::to_toml(recording().show)));
  return seeds;
}

void resolve(const show::Event& event) {
  if (const auto* on = std::get_if<show::LinkEvent>(&event.action)) {
    for (const LinkId link : resolve_links(club(), on->target, {})) CORVANE_ASSERT(link < club().links.size());
  } else if (const auto* at = std::get_if<show::NodeEvent>(&event.action)) {
    for (const NodeId node : resolve_nodes(club(), at->target, {})) CORVANE_ASSERT(node < club().nodes.size());
  }
}

/// Or the words of `corvane fault`.
void feed_scenario(Bytes input) {
  const std::vector<std::string_view> words = split(text_of(input), ' ');
  if (const auto event = show::parse_event(std::vector<std::string>(words.begin(), words.end()), club()))
    resolve(*event);
  const Result<show::Scenario> scenario = show::parse_scenario(text_of(input), club());
  if (!is_read(scenario, "scenario.toml")) return;
  for (const show::Event& event : std::span(scenario->events).first(std::min(scenario->events.size(), kSmall))) {
    CORVANE_ASSERT(event.at >= 0s && event.at <= scenario->duration);
    resolve(event);
  }
}

Inputs scenarios() {
  Inputs seeds = short_ones(files_in("scenarios"));
  seeds.push_back(read_file(CORVANE_SOURCE_DIR "/tests/blackbox/every-event.toml"));
  seeds.push_back(blob_of("loss link=stage-red.up share=0.1 for=5s"));
  return seeds;
}

void feed_machines(Bytes input) {
  const Result<show::Machines> machines = show::parse_machines(text_of(input));
  if (!is_read(machines, "machines.toml") || machines->list.size() > 8) return;
  const show::Show& show = recording().show;
  const Result<show::Placement> placement = show::place(show, *machines);
  if (!placement) return;
  CORVANE_ASSERT(placement->size() == show.nodes.size() && std::ranges::max(*placement) < machines->list.size());
  CORVANE_ASSERT(!to_text(show, *machines, *placement).empty() && !to_json(show, *machines, *placement).empty());
}

Inputs fleets() {
  return {blob_of(R"(mtu = 1500
    wait = "60s"
    machine = [{ name = "rack-{1..3}", cores = 8, bandwidth = "1G" },
               { name = "truck", host = "127.0.0.1", port = 7401, cores = 2, holds = ["am*"],
                 clock_offset = "-3ms", clock_error_ppm = 12.5, loss = 0.01 }])")};
}

void feed_faults(Bytes input) {
  static const evidence::Scratch folder;
  const std::filesystem::path file = folder.path() / "faults.toml";
  write_file(file, input);
  const std::vector<std::string> machines{"rack-1", "rack-2"};
  const std::chrono::system_clock::time_point began{1'815'771'840s};
  is_read(show::load_machine_faults(file, machines, began), "faults.toml");
  if (is_read(show::load_faults(file, recording().show, began), "faults.toml")) {
    static_cast<void>(checker::check({recording().folder}, file));
  }
}

Inputs faults() {
  return {
      blob_of(R"(event = [{ at = 2027-07-16T21:04:10.250Z, for = "40s", do = "power-off", node = ["amp", "gm"] }])"),
      blob_of(R"(event = [{ at = "2s", for = "0.3s", do = "loss", link = "amp.red", share = 0.5, traffic = "audio" },
                              { at = "1s", for = "1s", do = "freeze", node = "edge-*" }])"),
      blob_of(R"(event = [{ at = "80s", for = "3s", do = "pause", machine = "rack-1" },
                              { at = "95s", for = "6s", do = "delay", machine = ["rack-2"], by = "2ms" }])")};
}

std::vector<std::filesystem::path> files_of(const std::filesystem::path& run) {
  std::vector files{evidence::manifest_file(run), evidence::conductor_file(run)};
  for (const show::Node& node : recording().show.nodes) files.push_back(evidence::node_file(run, node));
  return files;
}

void check_line(std::string_view line) {
  const std::optional<evidence::Record> record = evidence::parse_line(line);
  if (!record) return;
  std::string once, twice;
  evidence::append_line(once, *record);
  evidence::append_line(twice, evidence::parse_line(std::string_view(once).substr(0, once.size() - 1)).value());
  CORVANE_ASSERT(once == twice);
}

/// The first byte chooses a file of the recorded run, the rest takes its place, and the whole run is judged.
void feed_evidence(Bytes input) {
  static const std::vector files = files_of(recording().folder);
  if (input.empty()) return;
  for (const std::string_view line : split(text_of(input.subspan(1)), '\n')) check_line(line);
  const std::filesystem::path& file = files[input[0] % files.size()];
  const Blob original = read_file(file);
  write_file(file, input.subspan(1));
  if (const auto report = checker::check({recording().folder})) CORVANE_ASSERT(!checker::as_table(*report).empty());
  write_file(file, original);
}

Inputs evidence_files() {
  Inputs seeds;
  for (const std::filesystem::path& file : files_of(recording().folder)) {
    seeds.push_back(after({static_cast<std::uint8_t>(seeds.size())}, read_file(file)));
  }
  return seeds;
}

const Enlist show_file("show", {feed_show, shows});
const Enlist scenario_file("scenario", {feed_scenario, scenarios});
const Enlist machines_file("machines", {feed_machines, fleets});
const Enlist faults_file("faults", {feed_faults, faults});
const Enlist evidence_file("evidence", {feed_evidence, evidence_files});

}  // namespace
}  // namespace corvane::fuzz
