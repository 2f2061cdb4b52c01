#include "switching/switch_group.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "os/file_disk.hpp"
#include "os/key_file.hpp"
#include "platform/absent_disk.hpp"
#include "switching/outer_port.hpp"

namespace corvane::switching {
namespace {

/// Room for the frames of a stall of several milliseconds at full size. A longer one grows the pool and the queues,
/// once.
constexpr std::size_t kReservedFrames = 4096;
constexpr std::size_t kReservedOnAPort = 64;

/// A turn or a frame that is later than this was held up by the host. Any buffer has room for less.
constexpr Duration kStall = 2ms;

/// Senders that the host held up too clear a backlog in a third of the time that it took to build.
constexpr Duration kLongestCatchUp = 100ms;

/// A node that drops and raises its carrier without end gets little of the switch's time, and of its log.
constexpr Duration kShortestLossOfCarrier = 10ms;

/// Most hosts only listen, and a look at a ring costs as much as a delivery. So while streams keep the turns coming, a
/// quiet host's rings get a look in only one turn of so many.
constexpr std::uint64_t kTurnsBetweenLooks = 4;
constexpr Duration kStreamsFlowFor = 50ms;

/// After this every port gets a look, or a quiet host's frames would miss their moment in the queues.
constexpr Duration kLongTick = fabric::kMissedItsMoment / kTurnsBetweenLooks;

/// A backlog is played in steps of this length. All at once, merging what comes from above and from below would take
/// time as the square of its length, and a switch that had once fallen behind would never catch up.
constexpr Duration kLongestStep = 500us;
constexpr Duration kLongestPlayedInSteps = 200ms;

/// Where its ports allow, a switch also reads a backlog in steps, and its clock is behind meanwhile. What is older than
/// this, or than half of the latency, is read at once.
constexpr Duration kLongestLag = 50ms;

/// The memory of a port comes from its host's core while so many ports before it are served.
constexpr std::size_t kPortsAhead = 2;

/// A queue moves when it grows, and a host may begin to send.
constexpr std::size_t kTurnsBetweenLists = 2048;

constexpr std::size_t kFramesForEachNote = 128;

std::unique_ptr<platform::Disk> mount(const SwitchPlan& plan, const char* extension) {
  if (plan.disks.empty()) return nullptr;
  return std::make_unique<os::FileDisk>(plan.disks / (plan.name + extension));
}

std::unique_ptr<control::KeyStore> mount_keys(const SwitchPlan& plan) {
  if (!plan.keys.is_secret()) return std::make_unique<control::KeyStore>(plan.keys);
  const auto file = plan.disks.empty() ? std::nullopt : std::optional(plan.disks / (plan.name + ".disk.keys"));
  return os::keep_box_keys(file, plan.keys);
}

}  // namespace

class SwitchGroup::Member final : public Enclosure {
 public:
  Member(SwitchPlan plan, fabric::FramePool& frames)
      : plan_(std::move(plan)),
        frames_(frames),
        disk_(mount(plan_, ".disk")),
        link_disk_(mount(plan_, ".disk.links")),
        keys_(mount_keys(plan_)),
        ends_(plan_.ports.size()),
        lines_(ends_.size()),
        next_out_(ends_.size(), TrueTime::never()) {}

  Result<> open_ports(ports::Poller& poller, std::vector<ports::Port*>& opened) {
    for (PortId id = 0; id < ends_.size(); ++id) {
      const auto* link = std::get_if<OuterLink>(&plan_.ports[id].link);
      if (link == nullptr) continue;
      Result<std::unique_ptr<ports::Port>> port = link->open(poller);
      if (!port) return tl::unexpected(port.error());
      if (!*port) continue;
      ends_[id].port = std::move(*port);
      ends_[id].port->set_enabled(false);
      opened.push_back(ends_[id].port.get());
    }
    return {};
  }

  void power_up(const MakeHardware& make_hardware, TrueTime now) {
    hardware_ = make_hardware(*this, now);
    bank_ = &hardware_->ports();
    busy_.reserve(ends_.size());
    bank_->reserve(kReservedOnAPort);
    for (PortId id = 0; id < ends_.size(); ++id) {
      if (!ends_[id].port) continue;
      ends_[id].outer = &outer_.emplace_back(*ends_[id].port, id, plan_.spec_of(id), *bank_, frames_, host_queue(id),
                                             next_out_[id], now);
      lead(id, ends_[id].outer->outbox());
    }
    auto node = std::make_unique<nodes::Switch>(plan_.config, hardware_->platform(), *bank_);
    switch_ = node.get();
    hardware_->seat(std::move(node));
  }

  /// Gives the ports what the switch has in force. False if they have it already.
  bool follow_settings() {
    const nodes::ForwardingInForce& in_force = switch_->forwarding();
    if (followed_ == in_force.revision()) return false;
    followed_ = in_force.revision();
    const control::Forwarding& forwarding = in_force.get();
    frames_.set_marks(forwarding.marks);
    for (PortId id = 0; id < ends_.size(); ++id) {
      const fabric::PortSpec spec = plan_.spec_of(id, forwarding);
      bool is_done = bank_->set_spec(id, spec);
      if (OuterPort* outer = ends_[id].outer) is_done &= outer->follow(spec, forwarding);
      if (!is_done) followed_.reset();
    }
    return true;
  }

  Duration tick() const { return plan_.tick(switch_->forwarding().get()); }

  void connect(std::span<const std::unique_ptr<Member>> members, std::size_t own_position) {
    for (PortId id = 0; id < ends_.size(); ++id) {
      const auto* link = std::get_if<InnerLink>(&plan_.ports[id].link);
      if (link == nullptr) continue;
      CORVANE_ASSERT(link->to > own_position ? link->port == 0 : id == 0);
      lead(id, members[link->to]->bank_->inbox(link->port));
      has_inner_uplink_ |= link->to < own_position;
    }
  }

  /// Reads what was sent by `now`. Looks at the quiet ports too if `round` is empty, and otherwise only at that share
  /// of them.
  void take_in(TrueTime now, TrueTime present, std::optional<std::uint64_t> round, OuterPort::Intake& intake) {
    now_ = now;
    hardware_->begin_turn(now);
    bank_->offer_from({}, now);
    intake.dead_before = present - switch_->audio_lifetime();
    busy_.clear();
    for (PortId id = 0; id < ends_.size(); ++id) {
      End& end = ends_[id];
      end.is_in_turn = !round || end.wanted <= present || (*round + id) % kTurnsBetweenLooks == 0;
      if (end.is_in_turn && end.outer != nullptr) busy_.push_back(&end);
    }
    for (std::size_t n = 0; n < busy_.size() + 3 * kPortsAhead; ++n) {
      if (const End* end = busy(n + kPortsAhead)) prefetch(&lines_[id_of(*end)].to_receive, sizeof(LineList));
      if (const End* end = busy(n)) lines_[id_of(*end)].to_receive.fetch();
      if (const End* end = busy(n - 2 * kPortsAhead)) end->port->prefetch_frames();
      if (const End* end = busy(n - 3 * kPortsAhead)) end->outer->receive(now, intake);
      if (intake.frames < kFramesForEachNote) continue;
      intake.frames = 0;
      hardware_->note_reading();
    }
  }

  /// What comes from below is sent on up before the switch above takes its turn.
  void forward_up(TrueTime until) {
    if (!has_inner_uplink_) return;
    hardware_->deliver({1, bank_->count()}, until);
    bank_->transmit({0, 1}, until);
  }

  void forward_down(TrueTime until) {
    do {
      hardware_->deliver(bank_->all(), until);
      if (until == now_ && (switch_->has_news() || hardware_->next_run() <= now_)) hardware_->run();
      transmit(until);
    } while (bank_->next_stamp() <= until);
  }

  void hand_over() {
    busy_.clear();
    for (PortId id = 0; id < ends_.size(); ++id) {
      if (next_out_[id] > now_) continue;
      ends_[id].is_in_turn = true;
      busy_.push_back(&ends_[id]);
    }
    for (std::size_t n = 0; n < busy_.size() + kPortsAhead; ++n) {
      if (const End* end = busy(n)) end->outer->prefetch(now_);
      if (const End* end = busy(n - kPortsAhead)) end->outer->hand_over(now_, *hardware_);
    }
    for (const End* end : busy_) end->port->publish();
  }

  void flush(TrueTime present) {
    if (const std::size_t due = ++turns_ % std::max<std::size_t>(kTurnsBetweenLists, ends_.size()); due < ends_.size())
      list_lines(static_cast<PortId>(due));
    flush_due_ = TrueTime::never();
    for (PortId id = 0; id < ends_.size(); ++id) {
      End& end = ends_[id];
      flush_due_ = std::min(flush_due_, next_out_[id]);
      if (!end.is_in_turn) continue;
      if (end.outer != nullptr) {
        const TrueTime due = end.outer->flush(present);
        flush_due_ = std::min(flush_due_, due);
        end.wanted = end.outer->is_quiet(now_) ? due : now_;
      }
      follow_carrier(id, present);
    }
  }

  TrueTime next_turn() const {
    return std::min({flush_due_, hardware_->next_run(), bank_->next_delivery(), bank_->next_transmission()});
  }

  void count_into(Totals& totals) const {
    for (PortId id = 0; id < ends_.size(); ++id) {
      const evidence::PortCounters counters = bank_->counters(id);
      totals.overflowed += counters.overflowed;
      totals.malformed += counters.malformed;
      totals.went_round += bank_->went_round(id);
      if (!ends_[id].port) continue;
      totals.in += counters.frames_in;
      totals.out += counters.frames_out;
      totals.refused += ends_[id].outer->refused();
      totals.demoted += ends_[id].outer->demoted();
      totals.port_losses += ends_[id].port->losses();
    }
  }

  Duration audio_lifetime() const { return switch_->audio_lifetime(); }
  Hardware& hardware() { return *hardware_; }

  const SwitchPlan& plan() const override { return plan_; }
  fabric::FramePool& frames() override { return frames_; }
  platform::Disk& disk() override { return disk_ ? *disk_ : absent_disk_; }
  platform::Disk* link_disk() override { return link_disk_.get(); }
  control::KeyStore& keys() override { return *keys_; }
  const ports::Port* outer_port(PortId port) const override { return ends_[port].port.get(); }

  void carry(PortId port, fabric::Frame&& frame, TrueTime arrives, std::uint32_t tag) override {
    if (fabric::Inbox* inbox = ends_[port].inbox) inbox->receive(std::move(frame), arrives, tag);
  }

  void set_enabled(PortId port, bool enabled) override {
    ends_[port].is_enabled = enabled;
    ends_[port].wanted = {};
    if (ends_[port].port) ends_[port].port->set_enabled(enabled);
  }

 private:
  /// Of one port's link. With no inbox it leads nowhere.
  struct End {
    fabric::Inbox* inbox = nullptr;  ///< another switch's, or the outer port's outbox
    OuterPort* outer = nullptr;
    std::unique_ptr<ports::Port> port;
    TrueTime wanted;          ///< when it next needs a turn, at the latest
    bool is_in_turn = false;  ///< the present one
    bool is_enabled = false;
    bool has_carrier = false;
    TrueTime may_rise_at;
  };

  struct alignas(kCacheLineBytes) Lines {
    LineList to_receive;
    LineList to_send;
  };

  const End* busy(std::size_t n) const { return n < busy_.size() ? busy_[n] : nullptr; }

  PortId id_of(const End& end) const { return static_cast<PortId>(&end - ends_.data()); }

  void transmit(TrueTime until) {
    busy_.clear();
    for (PortId id = 0; id < ends_.size(); ++id) {
      if (bank_->next_transmission(id) <= until) busy_.push_back(&ends_[id]);
    }
    for (std::size_t n = 0; n < busy_.size() + kPortsAhead; ++n) {
      if (const End* end = busy(n + kPortsAhead)) prefetch(&lines_[id_of(*end)].to_send, sizeof(LineList));
      if (const End* end = busy(n)) lines_[id_of(*end)].to_send.fetch();
      if (const End* end = busy(n - kPortsAhead))
        bank_->transmit({id_of(*end), static_cast<PortId>(id_of(*end) + 1)}, until);
    }
  }

  void list_lines(PortId id) {
    Lines& lines = lines_[id] = {};
    bank_->list_lines(id, lines.to_send);
    if (ends_[id].outer != nullptr) ends_[id].outer->list_lines(lines.to_receive, lines.to_send);
  }

  void lead(PortId id, fabric::Inbox& far_end) {
    ends_[id].inbox = &far_end;
    bank_->line(id).lead_to(far_end);
  }

  std::unique_ptr<HostQueue> host_queue(PortId id) {
    const auto& link = std::get<OuterLink>(plan_.ports[id].link);
    if (!link.queues_input) return nullptr;
    return std::make_unique<HostQueue>(id, plan_.spec_of(id), link.is_paced, hardware_->input_line(id), frames_);
  }

  void follow_carrier(PortId id, TrueTime now) {
    End& end = ends_[id];
    const bool is_up = end.port ? end.port->has_carrier() : end.inbox != nullptr && end.is_enabled;
    if (is_up == end.has_carrier) return;
    if (is_up && now < end.may_rise_at) {
      flush_due_ = std::min(flush_due_, end.may_rise_at);
      return;
    }
    end.has_carrier = is_up;
    if (end.port && !is_up) end.may_rise_at = now + kShortestLossOfCarrier;
    bank_->set_carrier(id, is_up);
    list_lines(id);
    if (end.port) spdlog::info("{}: {} is {}", plan_.name, plan_.ports[id].name, is_up ? "up" : "down");
  }

  SwitchPlan plan_;
  fabric::FramePool& frames_;
  platform::AbsentDisk absent_disk_;
  std::unique_ptr<platform::Disk> disk_;
  std::unique_ptr<platform::Disk> link_disk_;
  std::unique_ptr<control::KeyStore> keys_;
  std::vector<End> ends_;
  std::vector<Lines> lines_;
  std::size_t turns_ = 0;
  std::vector<TrueTime> next_out_;  ///< of each outer port's outbox
  std::vector<const End*> busy_;    ///< in this part of the turn
  std::unique_ptr<Hardware> hardware_;
  fabric::PortBank* bank_ = nullptr;
  const nodes::Switch* switch_ = nullptr;
  std::optional<std::uint64_t> followed_;  ///< the revision of its settings that all the ports have
  std::deque<OuterPort> outer_;
  bool has_inner_uplink_ = false;
  TrueTime now_;
  TrueTime flush_due_;
};

SwitchGroup::SwitchGroup() : frames_(kReservedFrames) {}
SwitchGroup::~SwitchGroup() = default;

Result<std::unique_ptr<SwitchGroup>> SwitchGroup::open(std::vector<SwitchPlan> plans, const MakeHardware& make_hardware,
                                                       ports::Poller& poller, TrueTime now) {
  std::unique_ptr<SwitchGroup> group(new SwitchGroup);
  auto& members = group->members_;
  for (SwitchPlan& plan : plans) {
    Member& member = *members.emplace_back(std::make_unique<Member>(std::move(plan), group->frames_));
    if (const Result<> opened = member.open_ports(poller, group->outer_ports_); !opened)
      return tl::unexpected(opened.error());
    member.power_up(make_hardware, now);
  }
  for (std::size_t position = 0; position < members.size(); ++position) members[position]->connect(members, position);
  group->follow_settings();
  group->can_lag_ = std::ranges::all_of(group->outer_ports_, &ports::Port::can_be_read_as_of_the_past);
  return group;
}

void SwitchGroup::follow_settings() {
  bool has_changed = false;
  for (const auto& member : members_) has_changed |= member->follow_settings();
  if (!has_changed) return;
  tick_ = Duration::max();
  for (const auto& member : members_) tick_ = std::min(tick_, member->tick());
}

// If each process on a packet's way took in its whole backlog before it sent any on, their delays would add up.
TrueTime SwitchGroup::end_of_next_step(TrueTime present, TrueTime due) const {
  const Duration lag = present - last_turn_;
  if (!can_lag_ || last_turn_ >= streams_flow_until_ || lag <= 2 * kLongestStep || present - due <= kLongestStep)
    return present;
  const Duration longest_lag = std::min(members_.front()->audio_lifetime() / 2, kLongestLag);
  return std::max(last_turn_ + std::max(kLongestStep, lag / 3), present - longest_lag);
}

SwitchGroup::Turn SwitchGroup::turn(TrueTime present, TrueTime due) {
  const TrueTime now = end_of_next_step(present, due);
  OuterPort::Intake intake;
  const bool takes_turns = now < streams_flow_until_ && now - last_turn_ < kLongTick;
  const auto round = takes_turns ? std::optional(++rounds_) : std::nullopt;
  for (const auto& member : members_) member->take_in(now, present, round, intake);
  if (intake.has_media) streams_flow_until_ = now + kStreamsFlowFor;
  if (const Duration lateness = std::max(present - due, intake.lateness); lateness > kStall) {
    for (const auto& member : members_)
      member->hardware().ports().allow_for_stall(present + std::min(lateness, kLongestCatchUp));
  }
  TrueTime played = std::max(std::exchange(last_turn_, now), now - kLongestPlayedInSteps);
  while (intake.has_media && now - played > 2 * kLongestStep) forward(played += kLongestStep);
  forward(now);
  // To wake a host's control is a system call, which no media need wait for.
  for (const auto& member : members_) member->flush(present);
  follow_settings();

  TrueTime next = intake.has_left_some ? now : TrueTime::never();
  for (const auto& member : members_) next = std::min(next, member->next_turn());
  return {next, intake.has_media, now < present ? std::optional(now) : std::nullopt};
}

void SwitchGroup::forward(TrueTime until) {
  for (std::size_t position = members_.size(); position-- > 0;) members_[position]->forward_up(until);
  for (const auto& member : members_) {
    member->forward_down(until);
    member->hand_over();
  }
}

void SwitchGroup::finish(TrueTime now) {
  for (const auto& member : members_) member->hardware().finish(now);
}

SwitchGroup::Totals SwitchGroup::totals() const {
  Totals totals;
  for (const auto& member : members_) member->count_into(totals);
  return totals;
}

}  // namespace corvane::switching
