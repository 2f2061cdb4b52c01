// The ids of the requests that a receiver's table has no more room for. Both disks keep them, to know a late retry.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_value.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

using PageNumber = std::uint64_t;

/// A table is sent and written whole with every change, but a page only once.
struct Page {
  static constexpr std::size_t kLength = 64;  ///< not counting seals

  PageNumber number = 0;
  std::vector<RequestKey> requests;
};

class Archive {
 public:
  /// 4,096 requests in 70 KiB. Any more, and a busy receiver's share of the store would grow after the log is full.
  static constexpr std::size_t kMostPages = 64;

  explicit Archive(Uid receiver);

  /// Returns how many of its pages were damaged.
  std::size_t load(const Contents& disk);

  /// Moves the oldest of a table's requests onto new pages, until the table has no more than it should.
  void relieve(Table& table);

  /// Takes what the other end's pages() gave. Where two histories have filled a page differently, it keeps both.
  void merge(const std::vector<Page>& pages);

  bool has(RequestKey request) const;
  std::optional<Receipt> receipt(RequestKey request) const;
  Likeness likeness(RequestKey request, std::uint64_t digest) const;

  /// The first few, for one message.
  std::vector<Page> pages(PageNumber from, PageNumber until) const;

  /// The first page that it lacks, leaving out those that are too old to keep.
  PageNumber end() const { return end_; }
  PageNumber saved_end() const { return saved_end_; }

  bool is_saved() const { return unsaved_.empty() && saving_.empty(); }

  /// Adds what has changed since the last end_save().
  void begin_save(Transaction& transaction);
  void end_save();

 private:
  void advance_to(PageNumber end);
  std::span<const RequestKey> entries_of(RequestKey request) const;

  std::string prefix_;
  std::map<PageNumber, std::vector<RequestKey>> pages_;  ///< each in order of key
  mutable std::vector<RequestKey> index_;                ///< all of them in order, made when asked. A device never asks
  PageNumber end_ = 0;
  PageNumber saving_end_ = 0;
  PageNumber saved_end_ = 0;
  std::set<PageNumber> unsaved_;
  std::set<PageNumber> saving_;
};

}  // namespace corvane::control
