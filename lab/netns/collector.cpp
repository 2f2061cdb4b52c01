#include "netns/collector.hpp"

#include "rig/record_ring.hpp"

namespace corvane::netns {
namespace {

constexpr Duration kRound = 20ms;

/// A switch has no records but of harm, so nothing else would close the last run of those in its file.
constexpr Duration kSealInterval = 1s;

}  // namespace

Collector::Collector(const NativePlant::Parts& parts, const NativePlant& plant, worlds::Recorder& recorder,
                     rig::LatestStatus& board, std::optional<FrameSocket> tap)
    : parts_(parts), plant_(plant), recorder_(recorder), board_(board), tap_(std::move(tap)) {
  for (NodeId node = 0; node < parts.show.nodes.size(); ++node) files_.emplace_back(*this, node);
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kRound)) collect();
  });
}

void Collector::NodeFile::write(const evidence::Record& record) {
  latest = std::max(latest, collector.parts_.clock.from_machine(record.at));
  ended = std::holds_alternative<evidence::End>(record.fact);
  collector.board_.note(node, {latest, record.fact});
  collector.recorder_.node(node).write({latest, record.fact});
}

void Collector::collect(bool is_last) {
  const std::vector<FaultInjector::Harm> harms = parts_.faults.take_harms();
  for (NodeFile& file : files_) {
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread)
      rig::read_records(plant_.evidence_of(file.node, thread), file.threads.input(thread));
    file.threads.release(file, is_last);
  }

  // A harm is placed by its packet's timestamp. A host's is dated as its last record, since its next may be earlier.
  const auto is_switch = [&](NodeId node) { return parts_.show.nodes[node].role == show::Role::network_switch; };
  for (const auto& [node, record] : harms) {
    NodeFile& file = files_[node];
    if (is_switch(node)) file.latest = std::max(file.latest, record.at);
    if (!file.ended) recorder_.node(node).write({file.latest, record.fact});
  }
  if (const TrueTime now = parts_.clock.now(); now >= seals_due_) {
    seals_due_ = now + kSealInterval;
    for (const NodeFile& file : files_) {
      if (is_switch(file.node)) recorder_.seal(file.node);
    }
  }
  if (!tap_) return;
  tap_->read(SIZE_MAX, [this](const FrameSocket::Arrival& tapped) {
    const show::LinkEnd to = parts_.network.port_at(tapped.interface).value();
    recorder_.tap(to.node, to.port, parts_.clock.from_machine(tapped.at), tapped.frame);
  });
}

std::vector<std::string> Collector::finish() {
  thread_ = {};
  collect(true);
  std::vector<std::string> losses;
  const auto note = [&](std::uint64_t lost, const std::string& what) {
    if (lost == 0) return;
    losses.push_back(
        fmt::format("{} {} are missing, because the launcher could not write them fast enough", lost, what));
  };
  for (const NodeFile& file : files_) {
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread)
      note(plant_.evidence_of(file.node, thread).lost(), "records of " + parts_.show.nodes[file.node].name);
  }
  if (tap_) note(tap_->take_losses(), "frames of --pcap");
  return losses;
}

}  // namespace corvane::netns
