#include "cli/order.hpp"

#include <memory>

#include "cli/controller_client.hpp"
#include "platform/panel.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string order;
  std::string node;
  int port = 0;
};

}  // namespace

Action declare_order(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  const std::vector<std::string> words(platform::kButtonWords.begin(), platform::kButtonWords.end());
  options.add_option("ORDER", arguments->order, "What the clock is to do")->required()->check(CLI::IsMember(words));
  options.add_option(
      "NODE", arguments->node,
      "Which clock. For declare-off and found, the leader if left out. For set-clock, all that are slewing");
  options.add_option("--port", arguments->port, "For an order about one cable: 0 is red and 1 is blue");
  arguments->client.declare_change(options);
  return [arguments] {
    Json body{{"order", arguments->order}, {"port", arguments->port}};
    if (!arguments->node.empty()) body["node"] = arguments->node;
    return arguments->client.change("POST", "/api/v1/orders", std::move(body));
  };
}

}  // namespace corvane::cli
