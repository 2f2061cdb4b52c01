#include "control/archive.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "control/stored.hpp"

namespace corvane::control {
namespace {

/// Four datagrams.
constexpr std::size_t kPagesInAMessage = 4;

PageNumber oldest_kept(PageNumber end) { return end - std::min<PageNumber>(end, Archive::kMostPages); }

/// True if that added any.
bool add_to(std::vector<RequestKey>& page, const std::vector<RequestKey>& requests) {
  const std::size_t before = page.size();
  page.insert(page.end(), requests.begin(), requests.end());
  std::ranges::sort(page);
  page.erase(std::unique(page.begin(), page.end()), page.end());
  return page.size() > before;
}

}  // namespace

Archive::Archive(Uid receiver) : prefix_(fmt::format("archive/{:08x}/", receiver)) {}

std::size_t Archive::load(const Contents& disk) {
  std::size_t damaged = 0;
  for (auto each = disk.lower_bound(prefix_); each != disk.end() && each->first.starts_with(prefix_); ++each) {
    const std::optional<Page> page = from_stored<Page>(each->second);
    if (page) add_to(pages_[page->number], page->requests);
    damaged += !page;
  }
  if (!pages_.empty()) advance_to(oldest_kept(pages_.rbegin()->first + 1));
  saved_end_ = end_;
  return damaged;
}

void Archive::advance_to(PageNumber end) {
  index_.clear();
  end_ = std::max(end_, end);
  while (pages_.contains(end_)) ++end_;
  while (!pages_.empty() && pages_.begin()->first < oldest_kept(end_)) {
    unsaved_.insert(pages_.extract(pages_.begin()).key());
  }
}

void Archive::relieve(Table& table) {
  std::vector<RequestKey>& recent = table.recent;
  while (recent.size() - open_receipts(recent).size() - std::ranges::count_if(recent, is_seal) > Table::kMostRecent) {
    Page page{end_};
    auto rest = recent.begin();
    for (std::size_t moved = 0; moved < Page::kLength; ++rest) {
      // A receipt is not open on a page, so its bare key stays behind.
      if (is_same_request(rest[0], rest[1])) continue;
      page.requests.push_back(*rest);
      moved += !is_seal(*rest);
    }
    merge({page});
    recent.erase(recent.begin(), rest);
  }
}

void Archive::merge(const std::vector<Page>& pages) {
  for (const Page& page : pages) {
    if (add_to(pages_[page.number], page.requests)) unsaved_.insert(page.number);
    advance_to(page.number + 1);
  }
}

std::span<const RequestKey> Archive::entries_of(RequestKey request) const {
  if (index_.empty()) {
    for (const auto& [number, requests] : pages_) index_.insert(index_.end(), requests.begin(), requests.end());
    std::ranges::sort(index_, {}, request_bits);
  }
  return {std::ranges::lower_bound(index_, request_bits(request), {}, request_bits),
          std::ranges::upper_bound(index_, request_bits(request), {}, request_bits)};
}

bool Archive::has(RequestKey request) const { return !entries_of(request).empty(); }

std::optional<Receipt> Archive::receipt(RequestKey request) const { return find_receipt(entries_of(request), request); }

Likeness Archive::likeness(RequestKey request, std::uint64_t digest) const {
  Likeness best = Likeness::unsealed;
  if (!has(request)) return best;
  for (const auto& [number, requests] : pages_) best = std::max(best, likeness_in(requests, request, digest));
  return best;
}

std::vector<Page> Archive::pages(PageNumber from, PageNumber until) const {
  std::vector<Page> few;
  for (auto page = pages_.lower_bound(from); page != pages_.end() && page->first < until; ++page) {
    few.push_back({page->first, page->second});
    if (few.size() == kPagesInAMessage) break;
  }
  return few;
}

void Archive::begin_save(Transaction& transaction) {
  saving_.merge(unsaved_);
  unsaved_.clear();
  saving_end_ = end_;
  for (const PageNumber number : saving_) {
    const auto page = pages_.find(number);
    transaction[fmt::format("{}{:012}", prefix_, number)] =
        page == pages_.end() ? std::nullopt : std::optional(to_stored(Page{number, page->second}));
  }
}

void Archive::end_save() {
  saving_.clear();
  saved_end_ = saving_end_;
}

}  // namespace corvane::control
