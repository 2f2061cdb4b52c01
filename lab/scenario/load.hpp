// Reads scenario files and lists of machines.
#pragma once

#include "scenario/machines.hpp"
#include "scenario/scenario.hpp"
#include "show/load.hpp"

namespace corvane::show {

/// Names and patterns that match nothing in `show` are errors. `options` are for the show files that events name.
Result<Scenario> load_scenario(const std::filesystem::path& file, const Show& show, const LoadOptions& options = {});
Result<Scenario> parse_scenario(std::string_view text, const Show& show,
                                const std::filesystem::path& file = "scenario.toml", const LoadOptions& options = {});

/// One event as typed after `corvane fault`, such as {"loss", "link=stage-red.up", "share=0.1", "for=5s"}.
/// Its time is zero.
Result<Event> parse_event(std::span<const std::string> words, const Show& show);

/// A record of faults made from outside, for `check --faults`: events as in a scenario, whose targets do not depend
/// on the Situation. One that is dated by the wall clock needs `run_began`.
Result<std::vector<Event>> load_faults(const std::filesystem::path& file, const Show& show,
                                       std::optional<std::chrono::system_clock::time_point> run_began = {});

/// The events of that same record which name machines, and which load_faults() passes over.
Result<std::vector<MachineFault>> load_machine_faults(const std::filesystem::path& file,
                                                      std::span<const std::string> machines,
                                                      std::optional<std::chrono::system_clock::time_point> run_began);

/// The same for deployed machines, whose record can name nothing else.
Result<std::vector<MachineFault>> load_faults_of_a_real_show(const std::filesystem::path& file,
                                                             std::span<const std::string> machines,
                                                             std::chrono::system_clock::time_point run_began);

/// The whole of a store that is not one of the show's nodes, which is to say etcd, was down.
struct StoreFault {
  Duration at{};
  Duration length{};
  DiskState disk = DiskState::kept;
};

/// The events of that same record which name the store.
Result<std::vector<StoreFault>> load_store_faults(const std::filesystem::path& file,
                                                  std::optional<std::chrono::system_clock::time_point> run_began);

}  // namespace corvane::show
