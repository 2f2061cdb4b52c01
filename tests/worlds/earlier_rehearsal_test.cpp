// A show that a rehearsal on the wall clock stored, before builds marked those.
#include <gmock/gmock.h>

#include "assembly/routing_settings.hpp"
#include "scenario/load.hpp"
#include "show/document.hpp"

namespace corvane::worlds {
namespace {

show::Show show_at(const std::string& latency, bool is_real_gear = false) {
  const std::string text = "latency = '" + latency + R"('
    rehearsal_latency = "100ms"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "control", switch = "core" }]
    device = [{ name = "amp", kind = "amplifier", switch = "core" }])";
  return show::parse_show(text, "show.toml", {.any_address = is_real_gear}).value();
}

/// Once a controller whose file says 4 ms has opened a store with that show.
Duration latency_of(const show::Show& stored, bool is_real_gear) {
  const control::ShowCompiler compiler = assembly::controller_config(show_at("4ms", is_real_gear), 0).routing.compiler;
  Blob document = show::to_document(stored);
  if (compiler.compile(document)->is_from_elsewhere) document = compiler.settle(document, {})->document;
  EXPECT_FALSE(compiler.compile(document)->is_from_elsewhere);
  return show::from_document(document)->latency;
}

TEST(AnEarlierRehearsalsStore, GivesItsLatencyNeitherToRealGearNorToLockstep) {
  show::Show stored = show_at("4ms");
  stored.latency = *stored.rehearsal_latency;
  for (const bool is_real_gear : {true, false}) EXPECT_EQ(latency_of(stored, is_real_gear), 4ms);
}

TEST(AnEarlierRehearsalsStore, IsToldFromOneThatWasGivenThatLatency) {
  for (const bool is_real_gear : {true, false}) EXPECT_EQ(latency_of(show_at("100ms"), is_real_gear), 100ms);
}

}  // namespace
}  // namespace corvane::worlds
