#include "fuzz/target.hpp"

#include <algorithm>
#include <fstream>

#include "base/text.hpp"
#include "http/message.hpp"

namespace corvane::fuzz {
namespace {

const std::filesystem::path kRepository = CORVANE_SOURCE_DIR;
constexpr std::string_view kMark = "\n~~\n";

}  // namespace

std::map<std::string, Target>& targets() {
  static std::map<std::string, Target> all;
  return all;
}

Inputs pieces_of(Bytes input) {
  Inputs pieces;
  const std::string_view text = text_of(input);
  for (std::size_t start = 0, end = 0; start < text.size(); start = end + kMark.size()) {
    end = std::min(text.find(kMark, start), text.size());
    if (end > start) pieces.push_back(blob_of(text.substr(start, end - start)));
  }
  return pieces;
}

Blob joined(const Inputs& pieces) {
  Blob input;
  for (const Blob& piece : pieces) input = after(after(std::move(input), piece), blob_of(kMark));
  return input;
}

Blob after(Blob head, Bytes rest) {
  std::ranges::copy(rest, std::back_inserter(head));
  return head;
}

Blob read_file(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  return {std::istreambuf_iterator(in), {}};
}

void write_file(const std::filesystem::path& file, Bytes bytes) {
  std::ofstream(file, std::ios::binary) << text_of(bytes);
}

Inputs files_in(const std::string& folder) {
  Inputs files;
  for (const auto& entry : std::filesystem::directory_iterator(kRepository / folder)) {
    if (entry.path().extension() == ".toml") files.push_back(read_file(entry.path()));
  }
  return files;
}

Inputs corpus_of(const std::string& name) {
  Inputs inputs;
  const Blob lines = read_file(kRepository / "tests/fuzz/corpus" / (name + ".txt"));
  for (const std::string_view line : split(text_of(lines), '\n')) {
    if (!line.starts_with('#')) inputs.push_back(blob_of(http::percent_decoded(line)));
  }
  return inputs;
}

}  // namespace corvane::fuzz
