// Joins a ports::Port to its switch: bounds what comes in, and hands nothing over before it has arrived.
#pragma once

#include <memory>

#include "fabric/port_bank.hpp"
#include "ports/port.hpp"
#include "switching/hardware.hpp"
#include "switching/host_queue.hpp"

namespace corvane::switching {

class alignas(64) OuterPort final : private ports::Port::Receiver {
 public:
  /// What one turn took in.
  struct Intake {
    std::size_t frames = 0;
    bool has_media = false;
    bool has_left_some = false;
    TrueTime dead_before;  ///< given: audio that was sent before this is of no use to anyone
    Duration lateness{};   ///< of the oldest frame of media from another switch
  };

  /// A host on a memory link has a `host_queue`, whose line leads to the bank. `next_out` is kept at the
  /// time of the first frame in the outbox. The references outlive the port.
  OuterPort(ports::Port& port, PortId id, const fabric::PortSpec& spec, fabric::PortBank& bank,
            fabric::FramePool& frames, std::unique_ptr<HostQueue> host_queue, TrueTime& next_out, TrueTime now);

  /// See fabric::EgressQueue::set_line().
  bool follow(const fabric::PortSpec& spec, const control::Forwarding& forwarding);

  /// See ports::Port::list_lines().
  void list_lines(LineList& to_receive, LineList& to_send) const;

  /// Takes what the far end has sent by `now` towards the bank's inbox.
  void receive(TrueTime now, Intake& intake);

  /// The frames that are on their way to the far end.
  fabric::Inbox& outbox() { return outbox_; }

  /// Some time before hand_over().
  void prefetch(TrueTime now);

  /// Gives the port what has arrived by `now`.
  void hand_over(TrueTime now, Hardware& hardware);

  /// Ends a turn in which receive() or hand_over() was called, and returns when the port next needs one.
  TrueTime flush(TrueTime now);

  /// True for a host that sends no media, and so nothing that is in a hurry.
  bool is_quiet(TrueTime now) const { return host_queue_ && now > quiet_from_; }

  /// See HostQueue::dropped().
  std::uint64_t refused() const { return host_queue_ ? host_queue_->dropped() : 0; }
  std::uint64_t demoted() const { return host_queue_ ? host_queue_->demoted() : 0; }

 private:
  void set_line(const fabric::PortSpec& spec);
  std::span<std::uint8_t, wire::kMaxFrameSize> next_place() override { return frames_.next_place(); }
  void arrived(Bytes bytes, TrueTime at) override;
  void departed(platform::StampTag tag, TrueTime at) override { bank_.stamp_departure({at, id_, tag}); }
  Duration line_time(std::size_t size) const { return Duration{wire::line_size(size) * picoseconds_per_byte_ / 1000}; }

  ports::Port& port_;
  fabric::PortBank& bank_;
  fabric::FramePool& frames_;
  std::unique_ptr<HostQueue> host_queue_;
  PortId id_;
  std::uint64_t picoseconds_per_byte_ = 0;
  Duration least_charge_;     ///< for a frame, however short
  Duration most_charge_{};    ///< for the longest
  Duration longest_burst_{};  ///< by which the charges may run ahead of the present
  TrueTime charged_until_;    ///< when the line would be free, if each frame took as long as its charge
  TrueTime now_;              ///< of the last receive()
  TrueTime last_turn_;
  TrueTime quiet_from_;
  Intake* intake_ = nullptr;
  fabric::Inbox outbox_;
};

}  // namespace corvane::switching
