#include "worlds/recorder.hpp"

#include "recording/listener.hpp"
#include "worlds/kept_tables.hpp"

namespace corvane::worlds {
namespace {

/// A short run's evidence is for grep. A long one's is for keeping.
constexpr Duration kLongestPlainRun = 10min;

}  // namespace

Result<std::unique_ptr<Recorder>> Recorder::open(std::string_view world, const show::Show& show,
                                                 const show::Scenario& scenario, const RunOptions& options) {
  if (scenario.has_separate_stores && world != "sim")
    return fail("only the sim gives controllers separate stores; add --sim, or remove `separate_stores`");
  std::unique_ptr<Recorder> recorder(new Recorder(show));
  auto writer = evidence::Writer::create(options.out,
                                         {.world = std::string(world),
                                          .timestamps = options.stamps == physics::Stamps::phy ? "phy" : "kernel",
                                          .scenario = scenario.name,
                                          .seed = options.seed,
                                          .show = show},
                                         scenario.duration > kLongestPlainRun);
  if (!writer) return tl::unexpected(writer.error());
  recorder->writer_ = std::move(*writer);
  if (options.has_leased_store) recorder->conductor().write({{}, evidence::LeasedStore{}});
  if (scenario.has_separate_stores) recorder->conductor().write({{}, evidence::SeparateStores{}});
  if (!options.disks.empty()) {
    const Contents store = options.kept_store();
    write_kept_show(show, scenario.inventory, options.disks, store, options.keys, recorder->conductor());
    write_kept_tables(show, options.disks, store, recorder->conductor());
  }

  for (const NodeId device : options.listen) {
    if (recorder->listened_.contains(device)) continue;
    auto listener = recording::open_listener(show, device, options.out / "listen");
    if (!listener) return tl::unexpected(listener.error());
    recorder->listened_.try_emplace(device, recorder->writer_->node(device), std::move(*listener));
  }
  for (const LinkId link : options.pcap) {
    recorder->captures_.try_emplace(link, options.out / "pcap" / (show.links[link].name + ".pcap"), show.start);
  }
  return recorder;
}

void Recorder::Tee::write(const evidence::Record& record) {
  listener->write(record);
  if (!std::holds_alternative<evidence::Tapped>(record.fact)) evidence.write(record);
}

void Recorder::tap(NodeId node, PortId port, TrueTime arrives, Bytes frame) {
  captures_.at(show_.nodes[node].ports[port]).add(arrives, frame);
}

Result<> Recorder::finish(const RunOutcome& outcome) {
  listened_.clear();
  Result<> result = writer_->finish(outcome);
  for (auto& [link, capture] : captures_) {
    if (Result<> closed = capture.close(); result) result = closed;
  }
  return result;
}

}  // namespace corvane::worlds
