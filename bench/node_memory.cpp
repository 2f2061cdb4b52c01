// What knowing the show costs each process of the rig, in time and in heap, at one, three and ten sites.
#include <fmt/format.h>
#include <malloc.h>

#include <chrono>

#include "physics/sources.hpp"
#include "rig/forget.hpp"
#include "rig/snapshot.hpp"
#include "scenario/load.hpp"

namespace {

double heap_mib() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd) / (1 << 20);
}

}  // namespace

int main() {
  using namespace corvane;
  for (const std::size_t sites : {1, 3, 10}) {
    const auto snapshot = rig::snapshot_of(show::load_show("shows/ten-sites.toml", {.sites = sites}).value());
    const double before = heap_mib();
    const auto began = std::chrono::steady_clock::now();
    auto show = rig::restore<show::Show>(snapshot).value();
    const double one_copy = heap_mib() - before;
    const auto sources = physics::Sources::load(show);
    const double took_ms = seconds(std::chrono::steady_clock::now() - began) * 1000;
    const double starting = heap_mib() - before;
    rig::forget_plant(show);
    fmt::print("{:2} sites: read in {:.1f} ms; the show {:.2f} MiB; {:.2f} MiB while starting, {:.2f} MiB after\n",
               sites, took_ms, one_copy, starting, heap_mib() - before);
  }
}
