// Runs many seeds of the swarm and sums them up, or replays one and keeps its files.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <functional>
#include <mutex>
#include <set>
#include <thread>

#include "checker/publish.hpp"
#include "swarm/options.hpp"
#include "swarm/recabling.hpp"
#include "swarm/trial.hpp"
#include "worlds/scratch.hpp"

namespace corvane::swarm {
namespace {

std::string in_words(std::string_view promise, const checker::Violation& it) {
  return fmt::format("{}: at {:.3f} s {} {}", promise, seconds(it.at - TrueTime{}), it.who, it.what);
}

/// A night that could not be played or judged is in doubt, and so counts as one with a wrong answer.
bool is_wrong(const Result<checker::Report>& report) { return !report || wrong_answer(*report); }

std::string_view harm(const Result<checker::Report>& report) { return is_wrong(report) ? "wrong" : "late"; }

/// A wrong answer if there is one, or else the first failure.
std::string complaint(const Result<checker::Report>& report) {
  if (!report) return report.error().message;
  if (const std::optional<WrongAnswer> wrong = wrong_answer(*report)) return in_words(wrong->promise, wrong->violation);
  for (const checker::Promise promise : checker::kPromises) {
    if (!(*report)[promise].first.empty()) return in_words(name(promise), (*report)[promise].first.front());
  }
  if (report->routes.pending > 0) return "after healing, a request was still pending";
  return "after healing, not all were locked to one grandmaster";
}

class Tally {
 public:
  explicit Tally(std::string program) : program_(std::move(program)) {}

  void add(std::uint64_t seed, const Draws& draws, const Result<checker::Report>& report) {
    const std::lock_guard lock(mutex_);
    ++trials_;
    if (!report || !passed(*report)) {
      (is_wrong(report) ? wrong_ : late_).insert(seed);
      fmt::print("{}{} --replay {}    # {} {}\n", program_, flags_of(draws), seed, harm(report), complaint(report));
      std::fflush(stdout);
    }
    if (!report) return;
    const checker::ClockFigures& clocks = report->clocks;
    note_spread(seed, *report);
    sum_.election = std::max(sum_.election, clocks.election);
    slewing_ += !clocks.all_locked_at_end;
    requests_ += report->routes.requests;
    acknowledged_ += report->routes.acknowledged;
    sum_.echo += clocks.echo;
    sum_.locked += clocks.locked;
    sum_.awake += clocks.awake;
    sum_.bounds_claimed += clocks.bounds_claimed;
    sum_.bounds_exceeded += clocks.bounds_exceeded;
    if (clocks.bounds_exceeded > 0) exceeded_in_ += fmt::format(" {}", seed);
    for (const checker::Promise promise : checker::kPromises)
      held_[promise] += report->verdict(promise) == checker::Verdict::held;
  }

  int finish() const {
    const std::size_t failures = wrong_.size() + late_.size();
    fmt::print("{} seeds, {} failed\n", trials_, failures);
    fmt::print("{} wrong, with a wrong answer or in doubt: {}\n", wrong_.size(), fmt::join(wrong_, " "));
    fmt::print("{} late, costing only time or sound that was reported: {}\n", late_.size(), fmt::join(late_, " "));
    fmt::print("exercised and held in:");
    for (const auto& [promise, trials] : held_) fmt::print(" {} {}", name(promise), trials);
    fmt::print("\nworst spread among the locked {} ns (seed {}), slowest election {:.2f} s\n", widest_.first.count(),
               widest_.second, seconds(sum_.election.value_or(0s)));
    for (const auto& [exemption, seeds] : misled_in_)
      fmt::print("not counted there, for a {} by the crew: seeds{}\n", exemption, seeds);
    fmt::print("the true error exceeded {} of {} bounds; devices were locked for {:.1f}% of their waking time\n",
               sum_.bounds_exceeded, sum_.bounds_claimed, 100 * seconds(sum_.locked) / seconds(sum_.awake));
    if (!exceeded_in_.empty()) fmt::print("a bound was exceeded in seeds{}\n", exceeded_in_);
    fmt::print("{} nights ended with a clock that was not yet locked\n", slewing_);
    fmt::print("outputs echoed for {:.1f} s in all\n", seconds(sum_.echo));
    fmt::print("{} of {} requests were acknowledged\n", acknowledged_, requests_);
    return failures == 0 ? 0 : 1;
  }

 private:
  /// A night on which a false order parted the locked clocks is listed apart, or it would hide every other's figure.
  void note_spread(std::uint64_t seed, const checker::Report& report) {
    for (const std::string_view exemption : {"false-declaration", "false-acceptance"}) {
      if (!report.excused.contains(exemption)) continue;
      misled_in_[exemption] += fmt::format(" {} ({} ns)", seed, report.clocks.spread.value_or(0s).count());
      return;
    }
    widest_ = std::max(widest_, {report.clocks.spread.value_or(0s), seed});
  }

  std::string program_;
  std::mutex mutex_;
  std::uint64_t trials_ = 0;
  std::set<std::uint64_t> wrong_;
  std::set<std::uint64_t> late_;
  std::uint64_t slewing_ = 0;
  std::uint64_t requests_ = 0;
  std::uint64_t acknowledged_ = 0;
  checker::ClockFigures sum_;
  std::pair<Duration, std::uint64_t> widest_;  ///< the spread among the locked, and its seed
  std::map<std::string_view, std::string> misled_in_;
  std::string exceeded_in_;
  std::map<checker::Promise, std::uint64_t> held_;
};

int sweep(const std::string& program, const std::function<Draws(std::uint64_t)>& draws_of, std::uint64_t first,
          std::uint64_t count, unsigned jobs) {
  Tally tally(program);
  std::atomic<std::uint64_t> next = first;
  std::vector<std::jthread> workers;
  while (workers.size() < jobs) {
    workers.emplace_back([&] {
      for (std::uint64_t seed = next++; seed < first + count; seed = next++) {
        const Draws draws = draws_of(seed);
        tally.add(seed, draws, run_trial(seed, draws, evidence::Scratch().path()));
      }
    });
  }
  workers.clear();
  return tally.finish();
}

int recable(std::uint64_t first, std::uint64_t count, unsigned jobs, const std::optional<std::filesystem::path>& keep) {
  std::atomic<std::uint64_t> next = first;
  std::atomic<std::uint64_t> acknowledged = 0;
  std::atomic<std::uint64_t> failures = 0;
  std::vector<std::jthread> workers;
  while (workers.size() < jobs) {
    workers.emplace_back([&] {
      for (std::uint64_t seed = next++; seed < first + count; seed = next++) {
        const evidence::Scratch scratch;
        const Result<int> applies = run_recabling(seed, keep.value_or(scratch.path()));
        acknowledged += applies.value_or(0);
        failures += !applies;
        if (!applies) fmt::print("swarm --recabling --replay {}    # {}\n", seed, applies.error().message);
      }
    });
  }
  workers.clear();
  fmt::print("{} seeds, {} failed\n{} applies were acknowledged\n", count, failures.load(), acknowledged.load());
  return failures == 0 ? 0 : 1;
}

int replay(std::uint64_t seed, Draws draws, const std::filesystem::path& parent) {
  const std::filesystem::path folder = parent / fmt::format("swarm-{}", seed);
  std::filesystem::remove_all(folder);
  std::filesystem::create_directories(folder);
  const Result<checker::Report> report = run_trial(seed, draws, folder);
  if (report) fmt::print("{}", checker::as_table(*report));
  const bool good = report && passed(*report);
  fmt::print("{}\nThe show, the scenario and the evidence are in {}\n",
             good ? "Passed." : fmt::format("{} {}", harm(report), complaint(report)), folder.string());
  return good ? 0 : 1;
}

}  // namespace
}  // namespace corvane::swarm

int main(int count, char** arguments) {
  std::uint64_t first = 1;
  std::uint64_t seeds = 200;
  unsigned jobs = std::thread::hardware_concurrency();
  std::optional<std::uint64_t> replay;
  bool harsh = false;
  corvane::swarm::Draws draws;
  std::filesystem::path out = "out";
  CLI::App options("Random plants under random faults, judged by the checker");
  options.add_option("--first", first, "The first seed");
  options.add_option("--seeds", seeds, "How many");
  options.add_option("--jobs", jobs, "How many at once");
  options.add_option("--replay", replay, "Run this seed alone, and keep its files");
  options.add_option("--out", out, "Where to keep them");
  options.add_flag("--harsh", harsh, "Deeper and odder plants, under more faults at once");
  for (const corvane::swarm::Option& option : corvane::swarm::kOptions) {
    CLI::Option* const flag = options.add_flag(std::string(option.flag), draws.*option.is_on, std::string(option.help));
    if (!option.needs.empty()) flag->needs(std::string(option.needs));
  }
  bool is_mixed = false;
  options.add_flag("--mixed", is_mixed, "Each seed draws more of these options for itself");
  std::string meet;
  options.add_option("--meet", meet, "Two times meet in every night, after a blackout or an hour apart")
      ->check(CLI::IsMember({"blackout", "hour"}));
  bool recabling = false;
  options.add_flag("--recabling", recabling, "Instead: applies that move, change and remove switches, and restarts");
  CLI11_PARSE(options, count, arguments);
  if (recabling && replay) return corvane::swarm::recable(*replay, 1, 1, out / fmt::format("swarm-{}", *replay));
  if (recabling) return corvane::swarm::recable(first, seeds, jobs, {});
  using corvane::swarm::Meeting;
  if (!meet.empty()) draws.meeting = meet == "hour" ? Meeting::after_an_hour_apart : Meeting::after_a_blackout;
  draws.temper = harsh ? corvane::swarm::Temper::harsh : corvane::swarm::Temper::usual;
  const auto draws_of = [&](std::uint64_t seed) { return is_mixed ? mixed(draws, seed) : draws; };
  return replay ? corvane::swarm::replay(*replay, draws_of(*replay), out)
                : corvane::swarm::sweep(arguments[0], draws_of, first, seeds, jobs);
}
