#include "show/card_inputs.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "base/text.hpp"
#include "media/packetiser.hpp"

namespace corvane::show {
namespace {

/// The inputs of one card that are in use.
class Card {
 public:
  bool take(std::uint16_t input) { return taken_.insert(input).second; }

  std::uint16_t take_lowest() {
    while (!take(lowest_) && taken_.size() <= UINT16_MAX) ++lowest_;
    return lowest_;
  }

 private:
  std::set<std::uint16_t> taken_;
  std::uint16_t lowest_ = 0;
};

std::size_t width_of(const Stream& stream) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
  return audio && stream.wav.empty() && !stream.removed ? audio->channels : 0;
}

/// A stream remembers the inputs of channels that it has lost.
CardInputs named_by(const Stream& stream) {
  CardInputs inputs = stream.card_inputs;
  inputs.resize(std::min(inputs.size(), width_of(stream)));
  return inputs;
}

bool lists_any(const Show& show) {
  return std::ranges::any_of(show.streams, [](const Stream& it) { return !it.card_inputs.empty(); });
}

/// By NodeId: whether its streams have the inputs that they would have if none were named.
std::vector<bool> senders_in_order(const Show& show, const std::vector<CardInputs>& all) {
  std::vector<bool> in_order(show.nodes.size(), true);
  std::vector<std::size_t> used(show.nodes.size());
  for (std::size_t each = 0; each < all.size(); ++each) {
    const NodeId sender = show.streams[each].sender;
    for (const std::uint16_t input : all[each]) {
      if (input != used[sender]++) in_order[sender] = false;
    }
  }
  return in_order;
}

/// `used`, and then whatever more the stream remembers.
CardInputs with_remembered(CardInputs used, const CardInputs& remembered) {
  if (remembered.size() > used.size()) used.insert(used.end(), remembered.begin() + std::ssize(used), remembered.end());
  return used;
}

/// By the StreamIds of `next`. A stream that is added again has the inputs of the last one of its name.
std::vector<CardInputs> former_inputs(const Show& current, const std::vector<CardInputs>& used, const Show& next) {
  std::vector<CardInputs> former(next.streams.size());
  for (std::size_t each = 0; each < former.size(); ++each) {
    const Stream& stream = next.streams[each];
    const bool is_new = each >= used.size();
    for (std::size_t old = is_new ? 0 : each; old < (is_new ? used.size() : each + 1); ++old) {
      const Stream& was = current.streams[old];
      if (is_new && (!was.removed || was.name != stream.name)) continue;
      if (was.sender == stream.sender) {
        former[each] = with_remembered(used[old], was.card_inputs);
      } else if (was.left_card == next.nodes[stream.sender].uid) {
        former[each] = was.left_inputs;
      }
    }
  }
  return former;
}

}  // namespace

std::vector<CardInputs> card_inputs_of(const Show& show) {
  std::vector<CardInputs> all;
  std::map<NodeId, Card> cards;
  for (const Stream& stream : show.streams) {
    for (const std::uint16_t input : all.emplace_back(named_by(stream))) cards[stream.sender].take(input);
  }
  for (std::size_t each = 0; each < all.size(); ++each) {
    const Stream& stream = show.streams[each];
    while (all[each].size() < width_of(stream)) all[each].push_back(cards[stream.sender].take_lowest());
  }
  return all;
}

std::vector<CardInputs> unusual_card_inputs(const Show& show) {
  if (!lists_any(show)) return std::vector<CardInputs>(show.streams.size());
  std::vector<CardInputs> all = card_inputs_of(show);
  const std::vector<bool> in_order = senders_in_order(show, all);
  for (std::size_t each = 0; each < all.size(); ++each) {
    if (in_order[show.streams[each].sender]) all[each].clear();
  }
  return all;
}

void keep_card_inputs(const Show& current, Show& next) {
  const std::vector<CardInputs> used = card_inputs_of(current);
  const std::vector<CardInputs> former = former_inputs(current, used, next);
  std::map<NodeId, Card> cards;
  for (std::size_t each = 0; each < former.size(); ++each) {
    Stream& stream = next.streams[each];
    CardInputs& inputs = stream.card_inputs = named_by(stream);
    const bool stays = each < used.size() && current.streams[each].sender == stream.sender;
    const std::size_t in_use = stays ? std::min(used[each].size(), former[each].size()) : 0;
    while (inputs.size() < std::min(in_use, width_of(stream))) inputs.push_back(former[each][inputs.size()]);
    for (const std::uint16_t input : inputs) cards[stream.sender].take(input);
  }
  // A channel that comes back has its old input if that is free, before any new channel chooses.
  for (std::size_t each = 0; each < former.size(); ++each) {
    Stream& stream = next.streams[each];
    CardInputs& inputs = stream.card_inputs;
    const std::size_t known = std::min(former[each].size(), width_of(stream));
    while (inputs.size() < known && cards[stream.sender].take(former[each][inputs.size()]))
      inputs.push_back(former[each][inputs.size()]);
  }
  const std::vector<CardInputs> all = card_inputs_of(next);
  const std::vector<bool> in_order = senders_in_order(next, all);
  for (std::size_t each = 0; each < all.size(); ++each) {
    Stream& stream = next.streams[each];
    stream.card_inputs = with_remembered(all[each], former[each]);
    if (in_order[stream.sender] && stream.card_inputs == all[each]) stream.card_inputs.clear();
    if (each >= used.size()) continue;
    const Stream& was = current.streams[each];
    const CardInputs had = with_remembered(used[each], was.card_inputs);
    const bool leaves_a_card = was.sender != stream.sender && !had.empty();
    stream.left_card = leaves_a_card ? current.nodes[was.sender].uid : was.left_card;
    stream.left_inputs = leaves_a_card ? had : was.left_inputs;
  }
}

Result<> check_card_inputs(const Show& show) {
  std::map<std::pair<NodeId, std::uint16_t>, std::string_view> users;
  for (const Stream& stream : show.streams) {
    for (const std::uint16_t input : named_by(stream)) {
      const auto [user, is_new] = users.try_emplace({stream.sender, input}, stream.name);
      if (is_new) continue;
      return fail("input {} of {} would feed both \"{}\" and \"{}\"; give one of them other `card_inputs`", input + 1,
                  show.nodes[stream.sender].name, user->second, stream.name);
    }
  }
  return {};
}

std::string format_card_inputs(const CardInputs& inputs) {
  std::string text;
  for (std::size_t first = 0, last = 0; first < inputs.size(); first = ++last) {
    while (last + 1 < inputs.size() && inputs[last + 1] == inputs[last] + 1) ++last;
    text += fmt::format("{}{}", text.empty() ? "" : ", ", inputs[first] + 1);
    if (last > first) text += fmt::format("-{}", inputs[last] + 1);
  }
  return text;
}

std::optional<CardInputs> parse_card_inputs(std::string text) {
  std::erase(text, ' ');
  CardInputs inputs;
  for (const std::string_view span : split(text, ',')) {
    const std::size_t dash = span.find('-');
    const auto first = whole_number<std::uint16_t>(span.substr(0, dash));
    const auto last = dash == span.npos ? first : whole_number<std::uint16_t>(span.substr(dash + 1));
    if (!first || !last || *first == 0 || *last < *first) return std::nullopt;
    for (int input = *first; input <= *last; ++input) inputs.push_back(static_cast<std::uint16_t>(input - 1));
    if (inputs.size() > media::kMaxChannels) return std::nullopt;
  }
  return inputs;
}

}  // namespace corvane::show
