// The small numbers that name things in a plant.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace corvane {

/// Positions in the show's lists of nodes, links and streams.
using NodeId = std::uint32_t;
using LinkId = std::uint32_t;
using StreamId = std::uint32_t;

/// The lasting identity of a show, a node or a stream. Unlike a position, it means the same in every file and version.
using Uid = std::uint32_t;

/// A network port of one node. On everything but a switch, port 0 is red and port 1 is blue.
using PortId = std::uint16_t;

/// One of the two networks, and so one of the two copies of a stream.
enum class Leg : std::uint8_t { red, blue };

inline constexpr std::array kLegs{Leg::red, Leg::blue};

constexpr Leg other(Leg leg) { return leg == Leg::red ? Leg::blue : Leg::red; }
constexpr PortId port_of(Leg leg) { return static_cast<PortId>(leg); }
constexpr Leg leg_of(PortId port) { return static_cast<Leg>(port); }
constexpr std::string_view name(Leg leg) { return leg == Leg::red ? "red" : "blue"; }

template <class T>
struct PerLeg {
  T red{};
  T blue{};

  constexpr T& operator[](Leg leg) { return leg == Leg::red ? red : blue; }
  constexpr const T& operator[](Leg leg) const { return leg == Leg::red ? red : blue; }
  bool operator==(const PerLeg&) const = default;
};

}  // namespace corvane
