#include "cli/other_wavs.hpp"

#include <algorithm>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "show/file/document.hpp"
#include "show/wav_place.hpp"

namespace corvane::cli {
namespace {

namespace fs = std::filesystem;

bool have_same_bytes(const fs::path& one, const fs::path& other) {
  std::error_code unknown;
  if (equivalent(one, other, unknown)) return true;
  if (file_size(one, unknown) != file_size(other, unknown)) return false;
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  using Bytes = std::istreambuf_iterator<char>;
  return std::equal(Bytes(first), Bytes(), Bytes(second), Bytes());
}

/// By the names of their streams.
std::map<std::string, std::string> wavs_in(const std::string& exported) {
  std::map<std::string, std::string> wavs;
  const toml::table show = show::file::parse_toml(exported, "export").value_or(toml::table{});
  for (std::size_t each = 0; const auto stream = show["stream"][each]; ++each) {
    if (stream["wav"]) wavs[stream["name"].value_or("")] = stream["wav"].value_or("");
  }
  return wavs;
}

/// Each names one file that a sender cannot read.
std::string input_alarms_in(const std::string& health) {
  const auto parsed = nlohmann::json::parse(health, nullptr, false);
  std::string advice;
  if (!parsed.contains("alarms")) return advice;
  for (const nlohmann::json& alarm : parsed["alarms"]) {
    if (alarm.value("cause", "") == "input") advice += alarm.value("advice", "");
  }
  return advice;
}

/// A file that is missing says nothing of its neighbours, which may be playing. A missing folder does.
bool is_among(const fs::path& file, const std::string& alarms) {
  for (fs::path folder = file.parent_path(); folder.has_relative_path(); folder = folder.parent_path()) {
    if (alarms.find(show::no_such_folder(folder)) != std::string::npos) return true;
  }
  return alarms.find(file.string()) != std::string::npos;
}

}  // namespace

std::set<std::string> other_wavs(const show::Show& file, const std::string& exported,
                                 const std::function<std::string()>& health) {
  const std::map<std::string, std::string> playing = wavs_in(exported);
  std::optional<std::string> unreadable;
  std::set<std::string> others;
  for (const show::Stream& stream : file.streams) {
    if (stream.wav.empty() || stream.wav == stream.wav_name) continue;
    std::string tail = "/" + stream.wav_name;
    while (tail.starts_with("/../")) tail.erase(0, 3);
    const bool has_own = playing.contains(stream.name) && playing.at(stream.name).ends_with(tail);
    for (const auto& [name, path] : playing) {
      if ((has_own && name != stream.name) || path == stream.wav || !path.ends_with(tail)) continue;
      if (std::error_code unknown; fs::is_regular_file(path, unknown)) {
        if (!have_same_bytes(path, stream.wav)) others.insert(stream.wav_name);
        continue;
      }
      if (!unreadable) unreadable = input_alarms_in(health());
      if (is_among(path, *unreadable)) others.insert(stream.wav_name);
    }
  }
  return others;
}

}  // namespace corvane::cli
