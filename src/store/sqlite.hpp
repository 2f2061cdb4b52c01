// The default store: one SQLite file, for one controller, synced at every commit.
#pragma once

#include <filesystem>

#include "store/store.hpp"

namespace corvane::store {

/// It makes the file, and its folder, if need be. A corrupt one is set aside, and what can be read of it is kept.
std::unique_ptr<Store> open_sqlite(const std::filesystem::path& file);

/// Once it has been closed: moves all of its journal into the file, unless that is corrupt or has been opened again.
void fold_journal(const std::filesystem::path& file);

/// For the rig, before it is opened: what can be read of it. It reads a copy, so the file stays as it is.
Contents peek(const std::filesystem::path& file);

/// For the rig, before it is opened: loses all of the store, or its latest commits.
void suffer(const std::filesystem::path& file, assembly::DiskFate fate);

}  // namespace corvane::store
