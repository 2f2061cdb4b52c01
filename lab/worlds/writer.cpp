#include "worlds/writer.hpp"

#include <deque>

#include "evidence/condenser.hpp"
#include "evidence/layout.hpp"
#include "evidence/text_file.hpp"

namespace corvane::evidence {
namespace {

class FolderWriter final : public Writer {
 public:
  FolderWriter(const std::filesystem::path& run, Manifest manifest, bool packed)
      : run_(run), manifest_(std::move(manifest)), conductor_(conductor_file(run)), doubt_(conductor_) {
    for (const show::Node& node : manifest_.show.nodes) {
      condensers_.emplace_back(manifest_.show, doubt_, files_.emplace_back(node_file(run, node, packed)));
    }
  }

  Sink& node(NodeId node) override { return condensers_.at(node); }
  Sink& conductor() override { return doubt_; }

  void seal(NodeId node) override {
    condensers_.at(node).flush_runs();
    files_.at(node).seal();
  }
  void sync(NodeId node) override { files_.at(node).sync(); }
  void seal_conductor() override { conductor_.seal(); }

  Result<> finish(const Measurements& measured) override {
    for (Condenser& condenser : condensers_) condenser.flush();
    Result<> outcome = conductor_.close();
    for (FileSink& file : files_) {
      if (Result<> closed = file.close(); outcome) outcome = closed;
    }
    manifest_.measured = measured;
    return outcome ? save(manifest_, manifest_file(run_)) : outcome;
  }

 private:
  std::filesystem::path run_;
  Manifest manifest_;
  FileSink conductor_;
  Doubt doubt_;
  std::deque<FileSink> files_;
  std::deque<Condenser> condensers_;
};

}  // namespace

Result<std::unique_ptr<Writer>> Writer::create(const std::filesystem::path& run, Manifest manifest, bool packed) {
  std::error_code error;
  std::filesystem::remove_all(folder_of(run), error);
  if (!error) std::filesystem::create_directories(nodes_folder(run), error);
  if (error) return fail("cannot make {}: {}", folder_of(run).string(), error.message());
  if (const Result<> saved = save(manifest, manifest_file(run)); !saved) return tl::unexpected(saved.error());
  return std::make_unique<FolderWriter>(run, std::move(manifest), packed);
}

}  // namespace corvane::evidence
