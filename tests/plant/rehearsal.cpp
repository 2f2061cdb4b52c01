#include "plant/rehearsal.hpp"

#include <stdexcept>

#include "checker/check.hpp"
#include "checker/publish.hpp"
#include "evidence/layout.hpp"
#include "evidence/text_file.hpp"
#include "scenario/load.hpp"
#include "show/tree.hpp"
#include "sim/simulate.hpp"

namespace corvane::test {
namespace {

const std::filesystem::path kRepository = CORVANE_SOURCE_DIR;

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

}  // namespace

show::Show load_show(const std::string& text_or_path, std::optional<Duration> latency, show::Voters voters) {
  const show::LoadOptions options{.latency = latency, .voters = voters};
  if (text_or_path.ends_with(".toml")) return must(show::load_show(kRepository / text_or_path, options));
  return must(show::parse_show(text_or_path, kRepository / "shows" / "in-the-test.toml", options));
}

show::Scenario load_scenario(const std::string& text_or_path, const show::Show& show) {
  if (text_or_path.ends_with(".toml"))
    return must(show::load_scenario(kRepository / text_or_path, show, {show.latency}));
  return must(show::parse_scenario(text_or_path, show, "scenario.toml", {show.latency}));
}

Rehearsal::Rehearsal(const std::string& show, const std::string& scenario, std::uint64_t seed)
    : Rehearsal(load_show(show), scenario, {.seed = seed}) {}

Rehearsal::Rehearsal(show::Show show, const std::string& scenario, worlds::RunOptions options)
    : show_(std::move(show)) {
  play(load_scenario(scenario, show_), std::move(options));
}

Rehearsal::Rehearsal(show::Show show, const show::Scenario& scenario, worlds::RunOptions options)
    : show_(std::move(show)) {
  play(scenario, std::move(options));
}

void Rehearsal::play(const show::Scenario& scenario, worlds::RunOptions options) {
  options.out = folder();
  if (scenario.hardware) show_ = *scenario.hardware;
  must(worlds::simulate(show_, scenario, options));
  report_ = must(checker::check({folder()}));
}

testing::AssertionResult Rehearsal::holds(const std::vector<checker::Promise>& exercised) const {
  const auto held = [this](checker::Promise promise) { return report_.verdict(promise) == checker::Verdict::held; };
  if (!report_.any_broken() && std::ranges::all_of(exercised, held)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "\n" << checker::as_table(report_);
}

std::vector<evidence::Record> Rehearsal::records(const std::string& node) const {
  evidence::FileReader file(node.empty()
                                ? evidence::conductor_file(folder())
                                : evidence::node_file(folder(), show_.nodes[show::find_node(show_, node).value()]));
  std::vector<evidence::Record> all;
  while (const auto record = file.next_before(TrueTime::never())) all.push_back(*record);
  return all;
}

std::vector<Rehearsal::Dated<media::Gap>> Rehearsal::gaps_after_first_route(const std::string& device) const {
  auto gaps = facts<media::Gap>(device);
  const auto routes = facts<evidence::RouteStarted>(device);
  std::erase_if(gaps, [&](const auto& gap) {
    return gap.cause == media::GapCause::waiting && gap.when < routes.at(0).when + media::kGapNotice;
  });
  return gaps;
}

}  // namespace corvane::test
