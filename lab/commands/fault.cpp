#include "commands/fault.hpp"

#include <filesystem>
#include <memory>

#include "cli/remote.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  Remote remote;
  std::vector<std::string> words;
};

Result<Exit> inject(const Arguments& arguments) {
  std::vector<std::string> request = arguments.words;
  // The plant may have been started in another folder.
  for (std::string& word : request) {
    const std::string key = word.substr(0, word.find('=') + 1);
    if (key == "file=" || key == "show=")
      word.replace(key.size(), word.npos, std::filesystem::absolute(word.substr(key.size())).string());
  }
  request.insert(request.begin(), "fault");
  return arguments.remote.ask(request).map([&](const Json& reply) {
    const auto targets = reply["targets"].get<std::size_t>();
    if (!arguments.remote.json) {
      fmt::print("{:.3f} s  {}: {}\n", reply["at_s"].get<double>(), reply["event"].get<std::string>(),
                 targets == 0 ? "nothing fits that just now" : fmt::format("{} affected", targets));
    }
    return targets == 0 ? Exit::failed : Exit::ok;
  });
}

}  // namespace

Action declare_fault(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("EVENT", arguments->words, "A scenario's event, then its keys as key=value")->required();
  arguments->remote.declare(options);
  return [arguments] { return inject(*arguments); };
}

}  // namespace corvane::cli
