#include "show/labels.hpp"

#include <utf8proc.h>

#include <memory>
#include <unordered_map>

#include "show/names.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"

namespace corvane::show {
namespace {

using Of = control::Label::Of;

const utf8proc_uint8_t* bytes_of(std::string_view text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

/// An embedding, an override or an isolate that is left open reverses the rest of a line of a table.
bool is_allowed(utf8proc_int32_t letter) {
  const utf8proc_category_t category = utf8proc_category(letter);
  const bool reorders = (letter >= 0x202a && letter <= 0x202e) || (letter >= 0x2066 && letter <= 0x2069);
  return !reorders && category != UTF8PROC_CATEGORY_CC && category != UTF8PROC_CATEGORY_ZL &&
         category != UTF8PROC_CATEGORY_ZP;
}

tl::unexpected<Error> no_such_name(const Show& show, const std::string& name) {
  std::vector<std::string_view> names;
  for (const Stream& stream : show.streams) {
    if (!stream.removed) names.push_back(stream.name);
  }
  for (const Node& node : show.nodes) {
    if (!node.removed && node.outputs > 0) names.push_back(node.name);
  }
  const std::string shortened = name.substr(0, control::kLongestName);
  return fail("the show has no stream or receiver called \"{}\"; {}", shortened, suggestion(shortened, names));
}

/// What has a label's name.
struct Named {
  std::optional<StreamId> stream;
  std::optional<NodeId> node;
};

Result<control::Label> resolved(const Show& show, control::Label label, const Named& named) {
  const std::optional<StreamId> stream = label.of == Of::output ? std::nullopt : named.stream;
  const std::optional<NodeId> node = label.of == Of::channel ? std::nullopt : named.node;
  if (!stream && !node) return no_such_name(show, label.name);
  const int channels = stream ? static_cast<int>(control::channels_of(show.streams[*stream].media)) : 0;
  const int outputs = node ? show.nodes[*node].outputs : 0;
  if (label.index < std::min(channels, outputs))
    return fail("{}:{} is both a channel and an output; say which you mean", label.name, label.index + 1);
  if (label.index >= std::max(channels, outputs)) {
    return fail("{} has no {} {}: it has {}", label.name, channels > outputs ? "channel" : "output", label.index + 1,
                std::max(channels, outputs));
  }
  label.of = label.index < channels ? Of::channel : Of::output;
  return checked_label(label.text).map([&](std::string text) {
    label.text = std::move(text);
    return label;
  });
}

}  // namespace

Result<std::string> checked_label(std::string_view text) {
  std::size_t first = text.size();
  std::size_t end = first;
  for (std::size_t at = 0; at < text.size();) {
    utf8proc_int32_t letter = 0;
    const utf8proc_ssize_t length = utf8proc_iterate(bytes_of(text) + at, std::ssize(text.substr(at)), &letter);
    if (length <= 0) return fail("a label must be UTF-8");
    if (!is_allowed(letter))
      return fail("a label is one line with no control characters, and this has U+{:04X}", letter);
    if (utf8proc_category(letter) != UTF8PROC_CATEGORY_ZS) {
      first = std::min(first, at);
      end = at + length;
    }
    at += length;
  }
  if (end - first > kLongestLabel) return fail("a label holds {} bytes at most; shorten it", kLongestLabel);
  return std::string(text.substr(first, end - first));
}

std::string folded(std::string_view text) {
  constexpr int kOptions =
      UTF8PROC_COMPAT | UTF8PROC_COMPOSE | UTF8PROC_CASEFOLD | UTF8PROC_STRIPMARK | UTF8PROC_IGNORE;
  utf8proc_uint8_t* made = nullptr;
  const utf8proc_ssize_t length =
      utf8proc_map(bytes_of(text), std::ssize(text), &made, static_cast<utf8proc_option_t>(kOptions));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(made, std::free);
  return length < 0 ? std::string(text) : std::string(reinterpret_cast<const char*>(made), length);
}

bool mentions(std::string_view text, std::string_view folded_part) {
  return folded_part.empty() || folded(text).find(folded_part) != std::string::npos;
}

const std::string& label_at(const Labels& labels, std::size_t index) {
  static const std::string none;
  return index < labels.texts.size() ? labels.texts[index] : none;
}

void trim(std::vector<std::string>& labels, std::size_t count) {
  while (!labels.empty() && (labels.size() > count || labels.back().empty())) labels.pop_back();
}

Labels merged(const Labels& running, const Labels& file, std::size_t count) {
  if (!running.in_file && !file.in_file) return file;
  // Only a file that was made from the running show has `in_file`, and all its changes are the crew's.
  const bool is_edit = file.in_file.has_value();
  const Labels last_file{running.in_file.value_or(running.texts)};
  const Labels next_file{file.in_file.value_or(file.texts)};
  Labels next{{}, next_file.texts};
  for (std::size_t index = 0; index < count; ++index) {
    const std::string& own = label_at(running, index);
    const std::string& written = label_at(file, index);
    const bool is_listed = std::ranges::count(running.set_by_crew, index) > 0;
    const bool is_new = !written.empty() && written != label_at(last_file, index) && written != own;
    const bool is_restored = std::ranges::count(file.set_by_crew, index) > 0;
    const bool is_the_crews = is_edit ? (is_listed && written == own) || is_restored
                                      : (is_listed || own != label_at(last_file, index)) && !is_new;
    const std::string& text = next.texts.emplace_back(is_the_crews && !is_edit ? own : written);
    if (is_the_crews && !text.empty() && text == label_at(next_file, index))
      next.set_by_crew.push_back(static_cast<std::uint16_t>(index));
  }
  trim(next.texts, count);
  return next;
}

Result<control::Label> resolved(const Show& show, control::Label label) {
  const Named named{find_stream(show, label.name), find_node(show, label.name)};
  return resolved(show, std::move(label), named);
}

Result<Show> with_labels(const Show& running, std::span<const control::Label> labels) {
  Show file = without_removed(running);
  std::unordered_map<std::string_view, Named> names;
  for (const Stream& stream : file.streams) names[stream.name].stream = stream.media.id;
  for (NodeId node = 0; node < file.nodes.size(); ++node) names[file.nodes[node].name].node = node;
  for (const control::Label& asked : labels) {
    const Named& named = names[asked.name];
    const Result<control::Label> label = resolved(file, asked, named);
    if (!label) return tl::unexpected(label.error());
    Labels& own =
        label->of == Of::channel ? file.streams[named.stream.value()].labels : file.nodes[named.node.value()].labels;
    if (!own.in_file) own.in_file = own.texts;
    own.texts.resize(std::max<std::size_t>(own.texts.size(), label->index + 1));
    own.texts[label->index] = label->text;
    trim(own.texts, own.texts.size());
  }
  return file;
}

}  // namespace corvane::show
