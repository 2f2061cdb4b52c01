// Which input of its sender's sound card feeds each channel of a stream. An edit of one stream moves no other.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// For each channel, counting from 0.
using CardInputs = std::vector<std::uint16_t>;

/// By StreamId: its own `card_inputs`, and the lowest free ones for the rest of its channels. Empty for a picture, a
/// file, and a stream that was removed.
std::vector<CardInputs> card_inputs_of(const Show& show);

/// The same, but empty too for each sender whose streams simply take its inputs in order.
std::vector<CardInputs> unusual_card_inputs(const Show& show);

/// Gives each channel of `next` the input that it has in `current`, unless the file has named another. A stream that
/// returns to a card gets the inputs that it had there, even if they are in use: check_card_inputs() then fails.
void keep_card_inputs(const Show& current, Show& next);

void copy_left_cards(const Stream& from, Stream& to);

/// Fails if two channels have one input.
Result<> check_card_inputs(const Show& show);

/// As "1-2, 4", counting from 1.
std::string format_card_inputs(const CardInputs& inputs);
std::optional<CardInputs> parse_card_inputs(std::string text);

}  // namespace corvane::show
