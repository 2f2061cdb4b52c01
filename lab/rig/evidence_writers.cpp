#include "rig/evidence_writers.hpp"

namespace corvane::rig {
namespace {

constexpr Duration kRound = 20ms;
constexpr Duration kQuickRound = 1ms;
constexpr std::size_t kRoundsBetweenSeals = 70;
constexpr std::size_t kNodesForEachScribe = 200;

class Tee final : public evidence::Sink {
 public:
  Tee(NodeId node, LatestStatus& board, evidence::Sink* file) : node_(node), board_(board), file_(file) {}

  void write(const evidence::Record& record) override {
    board_.note(node_, record);
    if (file_ != nullptr) file_->write(record);
  }

 private:
  NodeId node_;
  LatestStatus& board_;
  evidence::Sink* file_;
};

}  // namespace

EvidenceWriters::EvidenceWriters(const show::Show& show, const worlds::RunOptions& options, const ProcessPlant& plant,
                                 worlds::Recorder* recorder, LatestStatus& board, bool seal_often)
    : show_(show), plant_(plant), recorder_(recorder), board_(board) {
  seal_often &= recorder != nullptr;
  std::vector<NodeId> nodes;
  for (const NodeId node : plant.nodes()) {
    if (seal_often && show.nodes[node].role == show::Role::controller) {
      hire(kQuickRound, [=, this] { attend_controller(node); });
    } else {
      nodes.push_back(node);
    }
  }
  const std::size_t scribes = nodes.size() / kNodesForEachScribe + 1;
  for (std::size_t first = 0; first < scribes; ++first) {
    hire(kRound, [=, this, round = std::size_t{0}]() mutable {
      ++round;
      for (std::size_t i = first; i < nodes.size(); i += scribes) {
        copy_evidence(nodes[i]);
        if (seal_often && (round + i) % kRoundsBetweenSeals == 0) recorder_->seal(nodes[i]);
      }
    });
  }
  if (options.pcap.empty()) return;
  hire(kRound, [this] {
    for (const NodeId node : plant_.nodes()) copy_taps(node);
  });
}

template <class Round>
void EvidenceWriters::hire(Duration every, Round round) {
  threads_.emplace_back([=, this, &copied = copied_.emplace_back()](const std::stop_token& stop) mutable {
    while (!stop.stop_requested()) {
      const TrueTime began = plant_.lockstep() ? plant_.clock().now() : TrueTime::never();
      round();
      copied = began;
      sleep_until(next_tick(host_now(), every));
    }
    round();
  });
}

void EvidenceWriters::await_copied(TrueTime time) const {
  for (const std::atomic<TrueTime>& copied : copied_) {
    while (copied.load() < time) sleep_until(host_now() + kQuickRound);
  }
}

// It says little, and neither what it was asked nor what it has acknowledged may go unrecorded.
void EvidenceWriters::attend_controller(NodeId node) {
  Vitals& vitals = plant_.channel(node).vitals();
  const std::uint64_t asked = vitals.syncs_asked;
  copy_evidence(node);
  recorder_->seal(node);
  if (asked == vitals.syncs_done) return;
  recorder_->sync(node);
  vitals.syncs_done = asked;
}

void EvidenceWriters::copy_evidence(NodeId node) {
  Tee tee(node, board_, recorder_ != nullptr ? &recorder_->node(node) : nullptr);
  if (show_.nodes[node].role == show::Role::controller)
    plant_.channel(node).names().read([&](Bytes message) { board_.note(unpack_stream_names(message)); });
  read_records(plant_.channel(node).evidence(), tee);
}

void EvidenceWriters::copy_taps(NodeId node) {
  plant_.channel(node).taps().read([&](Bytes message) {
    const auto what = take_value<TappedFrame>(message);
    recorder_->tap(node, what.port, what.arrives, message);
  });
}

std::vector<std::string> EvidenceWriters::failures() const {
  std::vector<std::string> failures;
  for (const NodeId node : plant_.nodes()) {
    const auto note = [&](const Ring& ring, std::string_view what) {
      if (ring.lost() == 0) return;
      failures.push_back(fmt::format("{}: {} {} are missing, because the launcher could not write them fast enough",
                                     show_.nodes[node].name, ring.lost(), what));
    };
    note(plant_.channel(node).evidence(), "records of evidence");
    note(plant_.channel(node).taps(), "frames of its --pcap");
  }
  return failures;
}

}  // namespace corvane::rig
