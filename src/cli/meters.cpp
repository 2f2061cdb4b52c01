#include "cli/meters.hpp"

#include <memory>
#include <thread>

#include "cli/controller_client.hpp"
#include "cli/table.hpp"

namespace corvane::cli {
namespace {

/// A device meters only once it has been asked to, and reports within half a second of that.
constexpr Duration kBetweenLooks = 100ms;
constexpr int kMostLooks = 20;

void add_rows(const std::string& name, int first, const Json& peaks, std::vector<Row>& rows) {
  for (const Json& peak : peaks) {
    const double level = peak.is_number() ? peak.get<double>() : -60;
    rows.push_back({name, std::to_string(first++), peak.is_number() ? fmt::format("{:.1f} dBFS", level) : "silent",
                    std::string(static_cast<std::size_t>(std::clamp(30 + level / 2, 0.0, 30.0)), '#')});
  }
}

void print_meters(const Json& answer) {
  std::vector<Row> rows;
  for (const Json& input : answer["inputs"]) add_rows(input["stream"], 1, input["peaks_dbfs"], rows);
  for (const Json& route : answer["readings"]) add_rows("(output)", route["output"], route["peaks_dbfs"], rows);
  if (rows.empty()) fmt::print("It reports no levels: it sends and plays no audio, or cannot be heard.\n");
  print_table({"STREAM", "CH", "PEAK", ""}, "<<><", rows);
}

}  // namespace

Action declare_meters(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  auto device = std::make_shared<std::string>();
  options.add_option("DEVICE", *device, "A sender or a receiver")->required();
  client->declare(options);
  return [client, device]() -> Result<Exit> {
    const std::string target = fmt::format("/api/v1/devices/{}/meters", http::percent_encoded(*device));
    Result<Json> answer = client->get(target);
    for (int looks = 1; answer && (*answer)["inputs"].empty() && (*answer)["readings"].empty(); ++looks) {
      if (looks == kMostLooks) break;
      std::this_thread::sleep_for(kBetweenLooks);
      answer = client->get(target);
    }
    if (!answer) return tl::unexpected(answer.error());
    client->wants_json() ? fmt::print("{}\n", answer->dump(2)) : print_meters(*answer);
    return Exit::ok;
  };
}

}  // namespace corvane::cli
