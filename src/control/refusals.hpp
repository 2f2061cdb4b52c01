// The latest refusals that another moment might have granted, kept in the store so that no late copy takes effect.
#pragma once

#include <deque>
#include <string_view>
#include <vector>

#include "base/key_value.hpp"
#include "control/show/show_messages.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

/// A last word that is `pending` until so many devices have saved its receipt that no later store can miss them all.
struct UnsaidWord {
  static constexpr std::string_view kPrefix = "unsaid/";

  Reply reply;  ///< a refusal, or else only the id of a request in the log
  std::uint64_t digest = 0;
  Receipt receipt;
  std::vector<Quorum> quorums{};  ///< each must have saved the receipt
  std::vector<Quorum> or_else{};  ///< or each of these, if there are any
};

/// Like any last word, each is told only once it is saved. Until then it reads as `pending`, with no order.
class Refusals {
 public:
  static constexpr std::string_view kPrefix = "refused/";

  struct Entry {
    std::uint64_t number = 0;
    RequestKey request = 0;
    std::uint64_t digest = 0;
    Reply reply;
  };

  /// In the order of their keys. False if the record is damaged.
  bool load(Bytes stored);

  /// `digest` is of what was asked: the same id may come again with other contents, and is then a new request.
  void add(Reply refusal, std::uint64_t digest);

  /// The latest with that id and, if it is given, that digest.
  std::optional<Reply> find(RequestKey request, std::optional<std::uint64_t> digest = {}) const;

  /// The store holds a word while it waits, so that the next leader goes on waiting.
  void keep(const UnsaidWord& word);
  void forget(const UnsaidWord& word);

  void begin_save(Transaction& transaction);

  /// Those that may now be told.
  std::vector<Reply> end_save();

 private:
  std::deque<Entry> entries_;
  std::uint64_t last_ = 0;  ///< these three are numbers of entries
  std::uint64_t saving_ = 0;
  std::uint64_t saved_ = 0;
  Transaction unsaved_words_;
  Transaction saving_words_;
};

}  // namespace corvane::control
