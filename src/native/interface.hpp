// What the kernel says of a real network interface.
#pragma once

#include <optional>
#include <string>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "native/system.hpp"
#include "wire/address_text.hpp"
#include "wire/datagram.hpp"

namespace corvane::native {

struct LinkState {
  int index = 0;  ///< zero while there is no such interface; another number when it is plugged in again
  bool carrier = false;
};

class Interface {
 public:
  /// Fails unless it exists and has the `fixed` address. If that is zero, it may have any address, or none yet.
  static Result<Interface> find(const std::string& name, wire::Ipv4 fixed);

  /// It need not exist yet.
  static Result<Interface> named(const std::string& name, wire::Ipv4 fixed);

  /// `preferred` if the interface has it, or else a configured address before a link-local one. Zero if it has none.
  /// It takes a lock in the kernel, so it is not safe in real time.
  static wire::Ipv4 choose_address(const std::string& name, wire::Ipv4 preferred);

  const std::string& name() const { return name_; }
  wire::Ipv4 address() const { return address_; }
  void set_address(wire::Ipv4 address) { address_ = address; }

  /// Fails if another node has this interface and address, since the kernel would give each control message to only one
  /// of the two. The claim lasts as long as the descriptor.
  Result<Descriptor> claim(Leg leg) const;

  /// Takes no lock in the kernel, so it is safe in real time.
  LinkState state() const;

  /// The MAC address. Zero if there is none.
  std::uint64_t hardware_address() const;

 private:
  Interface(std::string name, wire::Ipv4 address, Descriptor control)
      : name_(std::move(name)), address_(address), control_(std::move(control)) {}

  std::string name_;
  wire::Ipv4 address_;
  Descriptor control_;
};

}  // namespace corvane::native
