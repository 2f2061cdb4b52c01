#include "rig/fleet/gateway.hpp"

#include "rig/train.hpp"
#include "show/latency.hpp"

namespace corvane::fleet {
namespace {

constexpr std::size_t kIpAndUdpBytes = 28;
constexpr std::size_t kLongestDatagram = 65'507;

constexpr Duration kBetweenSteerings = 100ms;
constexpr Duration kBetweenLetterboxVisits = 5ms;
constexpr Duration kBetweenLogs = 250ms;

/// From the founding to true time zero, for the others to hear of it and to compare their clocks.
constexpr Duration kCountdown = 1500ms;

/// A lost frame that is too late to play may still be wanted by a clock or a controller.
constexpr Duration kLeastPatience = 100ms;

/// A flood must not keep this machine's own frames from leaving.
constexpr int kMostDatagramsInATurn = 1024;

/// On a crowded host a turn can take tens of milliseconds, and one gulp is less than a trunk brings in ten.
constexpr int kMostGulpsInATurn = 32;

constexpr PortId kNoPort = 0xffff;

}  // namespace

Gateway::Gateway(const show::Show& show, const MachineSlot& slot, TunnelSocket socket, PlugIn plug_in,
                 rig::Correction& correction, const rig::Seat& seat, Duration tick)
    : show_(show),
      slot_(slot),
      socket_(std::move(socket)),
      plug_in_(std::move(plug_in)),
      correction_(correction),
      tick_(tick),
      crossings_(crossings_of(show, slot)),
      port_of_link_(show.links.size(), kNoPort),
      seal_(slot.secret.empty() ? show.name : slot.secret, slot.here),
      time_(slot.machines.list.size()),
      losses_(seal_.life()) {
  for (PortId port = 0; port < crossings_.size(); ++port) port_of_link_[crossings_[port].link] = port;
  const std::vector<show::MachineLoad> loads = machine_loads(show, slot.machines, slot.placement);
  const auto line = [&](MachineId from, MachineId to) {
    return TunnelSpec{std::min(slot.machines.mtu - kIpAndUdpBytes, kLongestDatagram) - kEnvelopeBytes - kTagBytes,
                      std::max(show::latencies(show).longest, kLeastPatience), loads[from].bits_to[to] / 8};
  };
  for (MachineId id = 0; id < loads.size(); ++id) {
    peers_.emplace_back(
        id, line(slot.here, id), line(id, slot.here), time_,
        Peer::Services{[this](const Address& to, Bytes content) {
                         socket_.send(to.care_of.value_or(to.machine), seal_.close(to, content));
                       },
                       [this, id](Bytes parcel) { deliver(id, parcel); }, [this, id] { return next_go_between(id); }});
  }
  letterbox_.outlook.notes.resize(peers_.size());
  thread_ = std::jthread([this, seat](const std::stop_token& stop) { work(stop, seat); });
}

// ---- For other threads

Outlook Gateway::outlook() const {
  const std::scoped_lock lock(mutex_);
  return letterbox_.outlook;
}

void Gateway::say(const Word& word) {
  const std::scoped_lock lock(mutex_);
  letterbox_.word = word;
}

void Gateway::send_minutes(const std::string& text, std::optional<MachineId> to) {
  const std::scoped_lock lock(mutex_);
  letterbox_.out.emplace_back(static_cast<char>(Contents::minutes) + text, to);
}

std::vector<std::string> Gateway::take_minutes() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(letterbox_.in, {});
}

// ---- Turns

// It wakes late in the switches' tick, so that it finds all the copies of a frame together.
void Gateway::work(const std::stop_token& stop, const rig::Seat& seat) {
  pthread_setname_np(pthread_self(), "gateway");
  os::wake_promptly();
  if (os::keep_to(seat.cores)) os::set_priority(seat.priority);
  while (!stop.stop_requested()) {
    if (take_turn()) continue;
    const rig::HostTime now = rig::host_now();
    const rig::HostTime phase = epoch_.value_or(made_) - correction_.at(now) + tick_ * 3 / 4;
    rig::sleep_until(now + tick_ - ((now - phase) % tick_ + tick_) % tick_);
  }
}

bool Gateway::take_turn() {
  bool more = receive();
  const MachineTime now = own_time(rig::host_now());
  if (!epoch_) muster(now);
  if (epoch_) {
    cables_->flush(time_.at(now) + 2 * tick_);
    more |= empty_cables();
  }
  for (Peer& peer : peers_) peer.flush(now);

  send_notes(now);
  if (now >= steering_due_) {
    steering_due_ = now + kBetweenSteerings;
    time_.steer(now);
    if (epoch_) publish_time(rig::host_now());
    for (Peer& peer : peers_) peer.compare_time(now);
  }
  if (now >= letterbox_due_ && !more) use_letterbox(now);
  return more;
}

void Gateway::publish_time(rig::HostTime host) {
  const auto wanted = [this](rig::HostTime at) { return time_.at(own_time(at)) - TrueTime{} - (at - *epoch_); };
  correction_.follow(host, wanted(host), seconds(wanted(host + 1s) - wanted(host)));
}

bool Gateway::empty_cables() {
  for (int gulps = 0; gulps < kMostGulpsInATurn; ++gulps) {
    if (!cables_->receive(*this)) return false;
  }
  return true;
}

bool Gateway::receive() {
  for (int count = 0; count < kMostDatagramsInATurn; ++count) {
    const std::optional<TunnelSocket::Datagram> datagram = socket_.receive();
    if (!datagram) return false;
    if (losses_.chance(slot_.machine().loss)) continue;
    const std::optional<Letter> letter = seal_.open(datagram->bytes);
    if (!letter || !is_for_here(*letter)) {
      ++junk_;
    } else if (letter->to.machine == slot_.here) {
      hear(*letter, own_time(datagram->arrived));
    } else {
      socket_.send(letter->to.machine, datagram->bytes);
    }
  }
  return true;
}

bool Gateway::is_for_here(const Letter& letter) const {
  const Address& to = letter.to;
  return std::max({letter.from, to.machine, to.care_of.value_or(0)}) < peers_.size() && letter.from != slot_.here &&
         (to.machine == slot_.here || to.care_of == slot_.here);
}

// Each in turn, so that they share the load and one that cannot help costs only a moment.
std::optional<MachineId> Gateway::next_go_between(MachineId far) {
  const MachineTime now = own_time(rig::host_now());
  for (std::size_t tries = 0; tries < peers_.size(); ++tries) {
    const Peer& peer = peers_[++go_betweens_ % peers_.size()];
    if (peer.id() != far && peer.is_prompt(now)) return peer.id();
  }
  return std::nullopt;
}

// A letter to another life may be a replay, so all that it gets is an answer, from which its sender learns this one.
void Gateway::hear(const Letter& letter, MachineTime arrived) {
  if (letter.to.life == seal_.life()) return peers_[letter.from].hear(letter, arrived, run_);
  if (static_cast<Kind>(letter.content[0]) == Kind::note) peers_[letter.from].send_note(own_note(), letter.sender);
}

void Gateway::deliver(MachineId from, Bytes parcel) {
  if (parcel.empty()) return;
  if (static_cast<Contents>(parcel[0]) == Contents::minutes) {
    minutes_in_.emplace_back(parcel.begin() + 1, parcel.end());
    return;
  }
  unpack(parcel, [this, from](LinkId link, Bytes frame, TrueTime arrival) {
    const PortId port = link < port_of_link_.size() ? port_of_link_[link] : kNoPort;
    if (port == kNoPort || crossings_[port].far != from) return;
    if (!show_.links[link].tunnelled || !rig::is_timed(frame)) return cables_->send(port, frame, arrival);
    cables_->send_stamped(port, frame);
  });
}

void Gateway::arrive(PortId port, Bytes frame, TrueTime arrival) {
  peers_[crossings_[port].far].send_frame(crossings_[port].link, frame, arrival);
}

// One machine after another, so that no note queues behind the rest.
void Gateway::send_notes(MachineTime now) {
  const auto due = static_cast<std::uint64_t>((now - own_time(made_)) / (kBetweenNotes / peers_.size()));
  if (due > notes_sent_ + peers_.size()) notes_sent_ = due - peers_.size();
  for (; notes_sent_ < due; ++notes_sent_) {
    Peer& peer = peers_[notes_sent_ % peers_.size()];
    if (peer.id() != slot_.here) peer.send_note(own_note());
  }
}

// The first machine in the list that is there founds the run, when all are there, or most are and the wait is over.
void Gateway::muster(MachineTime now) {
  std::size_t present = 1;
  bool mine_to_found = true;
  for (const Peer& peer : peers_) {
    const Note* note = peer.note(now);
    if (!note || note->fingerprint != slot_.fingerprint) continue;
    ++present;
    mine_to_found &= note->run == 0 && peer.id() > slot_.here;
    if (run_ == 0 && note->run != 0 && time_.adopt(peer.id(), now)) run_ = note->run;
  }
  const bool waited = now - own_time(made_) > slot_.machines.wait + kSilence;
  if (mine_to_found && (present == peers_.size() || (waited && 2 * present > peers_.size()))) {
    run_ = seal_.life();
    time_.begin(now, TrueTime{} - kCountdown);
  }
  if (run_ == 0) return;
  const rig::HostTime host = rig::host_now();
  epoch_ = host - (time_.at(own_time(host)) - TrueTime{});
  publish_time(host);
  cables_ = plug_in_(*epoch_);
}

void Gateway::use_letterbox(MachineTime now) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  letterbox_due_ = now + kBetweenLetterboxVisits;
  word_ = letterbox_.word;
  for (const auto& [text, to] : std::exchange(letterbox_.out, {})) {
    for (Peer& peer : peers_) {
      if (to.value_or(peer.id()) != peer.id() || text.size() > peer.parcel_bytes()) continue;
      peer.send_parcel({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    }
  }
  std::ranges::move(std::exchange(minutes_in_, {}), std::back_inserter(letterbox_.in));

  Outlook& outlook = letterbox_.outlook;
  outlook.epoch = epoch_;
  outlook.log.run = run_;
  outlook.log.junk = junk_;
  for (const Peer& peer : peers_)
    outlook.notes[peer.id()] = peer.note(now) ? std::optional(*peer.note(now)) : std::nullopt;
  if (now < log_due_) return;
  log_due_ = now + kBetweenLogs;
  outlook.log.paths.clear();
  for (const Peer& peer : peers_) {
    if (peer.id() != slot_.here) outlook.log.paths.push_back(peer.log(now));
  }
}

Note Gateway::own_note() const {
  const MachineTime now = own_time(rig::host_now());
  return {.fingerprint = slot_.fingerprint, .run = run_, .rig_time = time_.at(now), .sent = now, .word = word_};
}

// It begins far from zero, so that no stand-in offset can take it below.
MachineTime Gateway::own_time(rig::HostTime host) const {
  const show::Machine& machine = slot_.machine();
  return MachineTime{host.ns} + 48h + machine.clock_offset +
         from_seconds(seconds(host - made_) * machine.clock_error_ppm / 1e6);
}

}  // namespace corvane::fleet
