// One libFuzzer program for all the targets. tools/fuzz drives it.
//
//   fuzz                          lists the targets
//   fuzz --NAME FOLDER [-OPTION]  puts NAME's seeds in FOLDER, and fuzzes from there
//   fuzz --NAME FILE...           feeds it those files
#include <fmt/format.h>

#include "fuzz/target.hpp"

using namespace corvane::fuzz;

static const Target* chosen = nullptr;

// libFuzzer passes over arguments that begin with two dashes.
extern "C" int LLVMFuzzerInitialize(int* count, char*** arguments) {
  const std::string name = *count > 2 ? std::string((*arguments)[1]).substr(2) : "";
  if (!targets().contains(name)) {
    for (const auto& each : targets()) fmt::print("{}\n", each.first);
    std::exit(*count > 1);
  }
  chosen = &targets().at(name);
  const std::filesystem::path folder = (*arguments)[2];
  int number = 0;
  for (const Inputs& inputs : {chosen->seeds(), corpus_of(name)}) {
    if (!is_directory(folder)) break;
    for (const corvane::Blob& input : inputs) write_file(folder / fmt::format("seed-{}", ++number), input);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  chosen->feed({data, size});
  return 0;
}
