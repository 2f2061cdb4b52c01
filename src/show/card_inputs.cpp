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
  return audio && stream.is_from_converter() && !stream.removed ? audio->channels : 0;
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

/// What the stream at position `each` of `next` was in `current`, or null. A stream that is added again was the last
/// one of its name.
const Stream* former_self(const Show& current, const Show& next, std::size_t each) {
  if (each < current.streams.size()) return &current.streams[each];
  const auto found = std::find_if(current.streams.rbegin(), current.streams.rend(),
                                  [&](const Stream& it) { return it.removed && it.name == next.streams[each].name; });
  return found == current.streams.rend() ? nullptr : &*found;
}

/// The inputs that `was` had on the card of `device`, if it has ever left that.
CardInputs inputs_left(const Stream& was, Uid device) {
  if (was.left_card == device) return was.left_inputs;
  const auto found = std::ranges::find(was.earlier_cards, device, &LeftCard::device);
  return found == was.earlier_cards.end() ? CardInputs{} : found->inputs;
}

void note_left(Stream& stream, Uid device, CardInputs inputs) {
  if (stream.left_card) stream.earlier_cards.push_back({*stream.left_card, stream.left_inputs});
  std::erase_if(stream.earlier_cards, [&](const LeftCard& it) { return it.device == device; });
  stream.left_card = device;
  stream.left_inputs = std::move(inputs);
}

/// By the StreamIds of `next`, the inputs that each stream last had on its sender's card. It also gives each stream the
/// cards that it has left.
std::vector<CardInputs> recall_inputs(const Show& current, const std::vector<CardInputs>& used, Show& next) {
  std::vector<CardInputs> former(next.streams.size());
  for (std::size_t each = 0; each < former.size(); ++each) {
    const Stream* was = former_self(current, next, each);
    if (was == nullptr) continue;
    Stream& stream = next.streams[each];
    copy_left_cards(*was, stream);
    const CardInputs had = with_remembered(used[was - current.streams.data()], was->card_inputs);
    const bool stays = was->sender == stream.sender;
    former[each] = stays && !had.empty() ? had : inputs_left(*was, next.nodes[stream.sender].uid);
    if (!stays && !had.empty()) note_left(stream, current.nodes[was->sender].uid, had);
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
  const std::vector<CardInputs> former = recall_inputs(current, used, next);
  std::map<NodeId, Card> cards;
  for (std::size_t each = 0; each < former.size(); ++each) {
    Stream& stream = next.streams[each];
    CardInputs& inputs = stream.card_inputs = named_by(stream);
    const bool stays = each < used.size() && current.streams[each].sender == stream.sender;
    // The routes of a stream that returns to a card play on, so it may clash there, but never take another microphone.
    const bool returns = each < used.size() && (!stays || used[each].empty());
    const std::size_t in_use = returns ? former[each].size() : stays ? used[each].size() : 0;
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
  }
}

void copy_left_cards(const Stream& from, Stream& to) {
  to.left_card = from.left_card;
  to.left_inputs = from.left_inputs;
  to.earlier_cards = from.earlier_cards;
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
