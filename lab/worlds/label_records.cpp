#include "worlds/label_records.hpp"

#include "show/document.hpp"
#include "show/labels.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"

namespace corvane::worlds {
namespace {

using evidence::Labelled;

Labelled place_of(const show::Node& node, std::size_t index) {
  return {0, node.uid, true, static_cast<std::uint16_t>(index)};
}
Labelled place_of(const show::Stream& stream, std::size_t index) {
  return {0, stream.media.uid, false, static_cast<std::uint16_t>(index)};
}

std::size_t width_of(const show::Node& node) { return node.removed ? 0 : node.outputs; }
std::size_t width_of(const show::Stream& stream) { return stream.removed ? 0 : control::channels_of(stream.media); }

Labelled with_text(Labelled place, const std::string& text) {
  place.text = text.empty() ? 0 : control::key_of(text);
  return place;
}

template <class Thing>
void add_asked(const std::vector<Thing>& running, const std::vector<Thing>& next, const std::vector<Thing>& file,
               std::vector<Labelled>& asked) {
  for (std::size_t each = 0; each < next.size(); ++each) {
    const bool is_new = each >= running.size() || running[each].removed;
    const show::Labels old = is_new ? show::Labels{} : running[each].labels;
    const show::Labels last_file{old.in_file.value_or(old.texts)};
    const show::Labels written =
        next[each].removed ? show::Labels{} : std::ranges::find(file, next[each].name, &Thing::name)->labels;
    for (std::size_t index = 0; index < std::max(old.texts.size(), written.texts.size()); ++index) {
      if (index >= width_of(next[each]) || written.in_file || label_at(written, index) != label_at(last_file, index))
        asked.push_back(with_text(place_of(next[each], index), label_at(written, index)));
    }
  }
}

}  // namespace

std::vector<Labelled> labels_in(const show::Show& show, evidence::VersionId version) {
  std::vector<Labelled> labels;
  const auto add = [&](const auto& thing) {
    for (std::size_t index = 0; index < std::min(width_of(thing), thing.labels.texts.size()); ++index) {
      if (const std::string& text = thing.labels.texts[index]; !text.empty())
        labels.emplace_back(with_text(place_of(thing, index), text)).version = version;
    }
  };
  std::ranges::for_each(show.nodes, add);
  std::ranges::for_each(show.streams, add);
  return labels;
}

std::vector<Labelled> labels_asked(const control::ApplyShow& apply, const show::Show& running) {
  std::vector<Labelled> asked;
  for (const control::Label& each : apply.labels) {
    const Result<control::Label> label = resolved(running, each);
    if (!label) continue;
    asked.push_back(with_text(label->of == control::Label::Of::output
                                  ? place_of(running.nodes[find_node(running, each.name).value()], each.index)
                                  : place_of(running.streams[find_stream(running, each.name).value()], each.index),
                              label->text));
  }
  const Result<show::Show> file = show::from_document(apply.labels.empty() ? Bytes(apply.file) : Bytes());
  if (const Result<show::Show> next = file ? revise(running, *file) : file) {
    add_asked(running.nodes, next->nodes, file->nodes, asked);
    add_asked(running.streams, next->streams, file->streams, asked);
  }
  return asked;
}

}  // namespace corvane::worlds
