#include "store/row_cache.h"

#include <numeric>
#include <ranges>

#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::store {
namespace {

// Mail is fetched within two seconds, and the archive writes around the kernel's cache.
constexpr size_t kSealsInMemory = 8;
// Time enough for a damaged seal to be mended.
constexpr ledger::SealNumber kMostSealsStuck = 256;

}  // namespace

RowCache::RowCache(FileSystem& disk, std::shared_ptr<const Archive> archive, const SealedTree& head,
                   const Limits& limits)
    : disk_(disk), limits_(limits), newest_(head), tree_(head), view_{disk, std::move(archive)} {}

void RowCache::note(std::shared_ptr<const ledger::Sealed> sealed) {
  newest_ = SealedTree::of(sealed->header, sealed->frontier);
  view_.in_memory.push_back(std::move(sealed));
  if (view_.in_memory.size() > kSealsInMemory) view_.in_memory.pop_front();
}

Result<> RowCache::step() {
  const bool gives_up = (stuck_at_ && newest_.seal > *stuck_at_ + kMostSealsStuck) ||
                        (has_opened_ && tree_.seal + 1 < view_.archive->first());
  const Result<> done = gives_up ? begin_after(newest_) : has_opened_ ? add_next() : open();
  const Result<> trimmed = trim();
  stuck_at_ = done && trimmed ? std::nullopt : std::optional(stuck_at_.value_or(newest_.seal));
  return done ? trimmed : done;
}

// A recovery, or a disk from another history, may have left chapters of seals that are gone.
Result<bool> RowCache::is_in_archive(const SealedTree& before) const {
  if (before.seal >= newest_.seal) return before.hash == newest_.hash;
  if (before.seal + 1 < view_.archive->first()) return false;
  return view_.archive->header(before.seal + 1).map([&](const ledger::SealHeader& next) {
    return next.previous == before.hash;
  });
}

// Only two trees are known without the cache: the head's, and the empty one.
SealedTree RowCache::earliest_tree() const {
  const std::vector<ledger::SealHeader> oldest = view_.archive->headers_back(1, 2);
  const bool takes_all = oldest.size() == 2 && oldest.back().format >= ledger::Format::v3 &&
                         tree_.frontier.size <= limits_.most_rows;
  return takes_all ? SealedTree{.hash = oldest.front().previous} : tree_;
}

Result<> RowCache::open() {
  const auto firsts = list_numbers(disk_, kCacheStartPrefix);
  PLEDGER_TRY(firsts);
  std::vector<CacheChapter::Start> starts;  // The newest that are in a row.
  for (const ledger::SealNumber first : *firsts) {
    const auto start = CacheChapter::load_start(disk_, first);
    if (!start && !is_lost(start.error())) return fail(start.error());
    if (!start || (!starts.empty() && start->earlier_first != starts.back().before.seal + 1))
      starts.clear();
    if (start) starts.push_back(*start);
  }
  std::vector<size_t> remade;
  for (size_t at = starts.size(); at-- > 0 && remade.size() < 2;) {
    const Result<bool> holds = is_in_archive(starts[at].before);
    PLEDGER_TRY(holds);
    if (*holds) remade.push_back(at);
  }
  if (remade.empty()) return begin_after(earliest_tree());

  const SealedTree& resumed = starts[remade.back()].before;
  for (const ledger::SealNumber first : *firsts) {
    if (first <= starts.front().before.seal || first > resumed.seal + 1)
      PLEDGER_TRY(CacheChapter::remove(disk_, first));
  }
  for (size_t at = 0; at < remade.back(); ++at) {
    const CacheChapter::Start& next = starts[at + 1];
    view_.chapters.push_back(std::make_shared<CacheChapter>(
        CacheChapter{starts[at], next.before.seal, next.earlier_rows_end}));
  }
  tree_ = resumed;
  has_opened_ = true;
  return {};
}

Result<> RowCache::begin_after(const SealedTree& tree) {
  writer_.reset();
  view_.chapters.clear();
  const auto firsts = list_numbers(disk_, kCacheStartPrefix);
  PLEDGER_TRY(firsts);
  for (const ledger::SealNumber first : *firsts) PLEDGER_TRY(CacheChapter::remove(disk_, first));
  tree_ = tree;
  has_opened_ = true;
  return {};
}

Result<> RowCache::add_next() {
  for (const auto& sealed : view_.in_memory) {
    if (sealed->header.number == tree_.seal + 1) return add(sealed->files);
  }
  ledger::SealFiles files;
  for (const ledger::Part part : {ledger::Part::scan, ledger::Part::evidence}) {
    auto file = view_.archive->read(tree_.seal + 1, part);
    PLEDGER_TRY(file);
    files[index_of(part)] = std::move(*file);
  }
  return add(files);
}

Result<> RowCache::add(const ledger::SealFiles& files) {
  const Bytes& scan_file = files[index_of(ledger::Part::scan)];
  const auto header = ledger::read_header(scan_file);
  PLEDGER_TRY(header);
  if (header->previous != tree_.hash) return damaged("the cache's last seal");
  const auto scan = read_packed_scan(*header, scan_file, nullptr);
  PLEDGER_TRY(scan);
  // Every wallet reads the genesis whole.
  if (header->format < ledger::Format::v3 || header->number == 1) return pass_over(*header, *scan);

  auto& chapters = view_.chapters;
  if (!writer_ || is_chapter_full()) {
    CacheChapter::Start start{tree_};
    if (!chapters.empty()) start = {tree_, chapters.back()->first(), chapters.back()->rows_end};
    auto next = ChapterWriter::create(disk_, start);
    PLEDGER_TRY(next);
    writer_ = std::move(*next);
  }
  PLEDGER_TRY(writer_->add(*header, *scan, files[index_of(ledger::Part::evidence)]));
  if (header->number == writer_->chapter().first()) chapters.emplace_back();
  chapters.back() = std::make_shared<CacheChapter>(writer_->chapter());
  tree_ = writer_->tree();
  return {};
}

Result<> RowCache::pass_over(const ledger::SealHeader& header, const ledger::PackedScan& scan) {
  SealedTree after = SealedTree::of(header, tree_.frontier);
  after.frontier.skip_to(header.end - scan.rows.size());
  for (const ledger::TreeHash& leaf : scan.rows.leaves()) after.frontier.append(leaf);
  if (writer_) return begin_after(after);
  tree_ = after;
  return {};
}

// A chapter's rows have no gap among them.
bool RowCache::is_chapter_full() const {
  const CacheChapter& chapter = writer_->chapter();
  return chapter.rows() >= limits_.chapter_rows || chapter.rows_end != tree_.frontier.size ||
         chapter.last + 1 - chapter.first() >= limits_.chapter_seals;
}

Result<> RowCache::shrink() {
  if (view_.chapters.size() > 1) PLEDGER_TRY(drop_oldest());
  return trim();
}

Result<> RowCache::drop_oldest() {
  PLEDGER_TRY(CacheChapter::remove(disk_, view_.chapters.front()->first()));
  view_.chapters.erase(view_.chapters.begin());
  return {};
}

Result<> RowCache::trim() {
  const auto& chapters = view_.chapters;
  view_.first = view_.end = tree_.frontier.size;
  view_.first_seal = tree_.seal + 1;
  if (chapters.empty()) return {};
  const ledger::SealNumber whole_from = view_.archive->first();
  uint64_t rows = 0;
  for (const auto& chapter : chapters) rows += chapter->rows();
  while (chapters.size() > 1) {
    rows -= chapters.front()->rows();
    if (rows < limits_.most_rows && chapters.front()->last >= whole_from) break;
    PLEDGER_TRY(drop_oldest());
  }
  const ledger::SealNumber first = std::max(chapters.front()->first(), whole_from);
  if (first > tree_.seal) return {};
  const auto entries = chapters.front()->entries(disk_, first, first);
  if (!entries && is_lost(entries.error()) && chapters.size() > 1) return shrink();
  PLEDGER_TRY(entries);
  view_.first_seal = first;
  view_.first = std::clamp(entries->front().begin, chapters.front()->begin(), view_.end);
  return {};
}

ledger::SealNumber RowCache::unneeded_through() const {
  if (limits_.kept_rows == 0) return UINT64_MAX;
  if (!has_opened_) return 0;
  ledger::SealNumber through = tree_.seal;
  uint64_t rows = 0;
  for (const auto& chapter : std::views::reverse(view_.chapters)) {
    if (std::exchange(rows, rows + chapter->rows()) >= limits_.kept_rows) break;
    through = chapter->first() - 1;
  }
  return through;
}

}  // namespace pledger::store
