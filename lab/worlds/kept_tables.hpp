// Writes down the tables that the devices' disks have from an earlier run, before any node has power.
#pragma once

#include <filesystem>

#include "base/key_value.hpp"
#include "control/keyring.hpp"
#include "evidence/records.hpp"
#include "scenario/inventory.hpp"
#include "scenario/scenario.hpp"
#include "show/show.hpp"

namespace corvane::worlds {

/// For a disk that is missing, damaged, of another show or out of date, it adds the table that the `store` has.
void write_kept_tables(const show::Show& hardware, const std::filesystem::path& disks, const Contents& store,
                       evidence::Sink& evidence);

/// A file that has lost its `was` lines gives its nodes other uids than the show on the disks. This gives them those
/// of that show, so that each box starts on its own disk and cables.
void take_kept_uids(show::Show& file, const std::filesystem::path& disks, const control::Keyring& keys);

/// A rig's addresses follow from its file's order. This leaves them open if a show in `store` or on the disks has a
/// node elsewhere, or left them open itself.
void allow_for_moved_nodes(show::Show& hardware, show::Scenario& scenario, const std::filesystem::path& disks,
                           const Contents& store, const control::Keyring& keys);

/// The version of this show that the store and the disks will settle on, if it was applied or has another latency.
/// Also each device whose own disk has another latency than that. `keys` open the nodes' copies.
void write_kept_show(const show::Show& hardware, const show::Inventory& inventory, const std::filesystem::path& disks,
                     const Contents& store, const control::Keyring& keys, evidence::Sink& evidence);

}  // namespace corvane::worlds
