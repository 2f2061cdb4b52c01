// One end of a link between two processes of one machine: rings of frames each way, three bells, and a carrier.
#pragma once

#include <memory>

#include "os/shared_memory.hpp"
#include "ports/bell.hpp"
#include "ports/frame_ring.hpp"

namespace corvane::ports {

/// It lasts for one connection: see Jack and Plug. A frame's time is by the machine's raw clock, and is its stamp at
/// both ends, as on a cable of no length. Each ring and each bell may be used by a thread of its own.
class MemoryLink {
 public:
  enum class End : std::uint8_t { jack, plug };

  /// The rings of one direction. Streams (wire::is_stream) go by `media`, and all else by `control`.
  template <class Side>
  struct Rings {
    Side control;
    Side media;
    Side standby_media;  ///< what a device's second lane sends. A switch writes nothing here
  };

  /// Of the shared memory, for rings of this many blocks.
  static std::size_t footprint(std::size_t blocks);

  /// `memory` has that footprint. The sockets are connected to the other end's.
  MemoryLink(End end, SharedMemory memory, std::size_t blocks, Descriptor control_socket, Descriptor media_socket,
             Descriptor alarm_socket);

  Rings<FrameWriter>& out() { return out_; }
  Rings<FrameReader>& in() { return in_; }

  /// Reads what in().media does, for a device's second lane.
  FrameReader& second_media_reader() { return second_media_reader_; }

  Bell& control_bell() { return control_bell_; }
  Bell& media_bell() { return media_bell_; }  ///< for both rings of media

  /// A watchdog for a device's first lane, so that its second need not wake to look. The switch rings this bell while
  /// the time that the device has set is past. It is past at first.
  Bell& alarm_bell() { return alarm_bell_; }
  void set_alarm(TrueTime at);
  TrueTime alarm() const;
  TrueTime peers_alarm() const;

  /// Zero until it is set. A switch gives the latency for whose platform::WakeGrid it has room.
  void set_latency(Duration latency);
  Duration peers_latency() const;

  /// By the switch's clock. Zero from a switch that does not say.
  void set_time_of_greeting(TrueTime at);
  TrueTime time_of_greeting() const;

  /// True unless either end has disabled it. A change rings the control bell.
  bool has_carrier() const;
  void set_enabled(bool enabled);

  /// See Port::list_lines().
  void list_lines(LineList& to_receive, LineList& to_send) const;

  /// Some time before media of about so many bytes is written, and the bell is rung.
  void prefetch_to_send(std::size_t bytes) const;

  /// For a first lane's turn that reads and writes media of about so many bytes.
  void forecast(Forecast& forecast, std::size_t bytes_in, std::size_t bytes_out) const;

  /// Whether the other end has closed, or its process has ended. It makes a system call.
  bool has_hung_up() const;

  int memory_descriptor() const { return memory_.descriptor(); }

 private:
  struct Flags;

  Flags& flags_of(End end) const;
  FrameRing ring(End writer, std::size_t which) const;
  template <class Side>
  Rings<Side> rings(End writer) const;

  End own_;
  End peer_;
  SharedMemory memory_;
  std::size_t blocks_;
  int control_socket_;  ///< which the bell owns
  Bell control_bell_;
  Bell media_bell_;
  Bell alarm_bell_;
  bool is_enabled_ = true;
  Rings<FrameWriter> out_;
  Rings<FrameReader> in_;
  FrameReader second_media_reader_;
};

}  // namespace corvane::ports
