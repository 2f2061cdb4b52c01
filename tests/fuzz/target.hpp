// A fuzz target: something that must survive any bytes, and the real inputs that the fuzzer starts from.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "base/assert.hpp"
#include "base/bytes.hpp"
#include "base/key_value.hpp"

namespace corvane::fuzz {

using Inputs = std::vector<Blob>;

struct Target {
  std::function<void(Bytes)> feed;  ///< a property that does not hold is a CORVANE_ASSERT
  std::function<Inputs()> seeds;
};

std::map<std::string, Target>& targets();

struct Enlist {
  Enlist(std::string name, Target target) { targets().emplace(std::move(name), std::move(target)); }
};

inline std::string_view text_of(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }
inline Blob blob_of(std::string_view text) { return {text.begin(), text.end()}; }
inline Blob blob_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

/// Several messages in one input, with a mark between them, which survives mutation better than lengths do.
/// Each is a copy, so that reading past its end is seen.
Inputs pieces_of(Bytes input);
Blob joined(const Inputs& pieces);

/// `head`, and then `rest`.
Blob after(Blob head, Bytes rest);

Blob read_file(const std::filesystem::path& file);
void write_file(const std::filesystem::path& file, Bytes bytes);

/// The TOML files of a folder of the repository.
Inputs files_in(const std::string& folder);

/// What once broke a target: corpus/NAME.txt, with one input a line, in percent-encoding.
Inputs corpus_of(const std::string& name);

}  // namespace corvane::fuzz
