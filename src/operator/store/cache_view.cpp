#include "store/cache_view.h"

#include <map>

#include "ledger/seal_file.h"
#include "store/checked_file.h"

namespace pledger::store {
namespace {

tl::unexpected<Error> not_cached() { return fail(kNotFound, "the cache does not reach that far"); }

// The files of rows, each opened once for all the reads of one request.
class RowFiles {
 public:
  explicit RowFiles(const CacheView& view) : view_(view) {}

  Result<CacheChapter::Row> row(ledger::Position position) {
    const CacheChapter& chapter = chapter_of(position);
    if (position >= chapter.rows_end) return not_cached();
    return read<CacheChapter::Row>(chapter, position);
  }

  // They lie far apart, so the disk is asked for all of them at once.
  Result<std::vector<ledger::TreeHash>> nodes(std::span<const ledger::NodeId> ids) {
    for (const ledger::NodeId& id : ids) {
      const CacheChapter& chapter = chapter_of(id.end() - 1);
      if (&chapter == view_.chapters.back().get() || !completes(chapter, id)) continue;
      if (const auto& file = file_of(chapter))
        (*file)->read_ahead(chapter.offset_of(id), ledger::TreeHash::kSize);
    }
    std::vector<ledger::TreeHash> hashes;
    for (const ledger::NodeId& id : ids) {
      const auto hash = id.end() > view_.end ? ledger::TreeHash{} : node(id);
      PLEDGER_TRY(hash);
      hashes.push_back(*hash);
    }
    return hashes;
  }

 private:
  static bool completes(const CacheChapter& chapter, const ledger::NodeId& id) {
    return chapter.begin() < id.end() && id.end() <= chapter.rows_end;
  }

  // The oldest stands for all that came before it.
  const CacheChapter& chapter_of(ledger::Position position) const {
    return **std::prev(std::ranges::upper_bound(view_.chapters.begin() + 1, view_.chapters.end(),
                                                position, {}, &CacheChapter::begin));
  }

  // Of the nodes that end before the cache, a later leaf needs only those of that frontier.
  Result<ledger::TreeHash> node(const ledger::NodeId& id) {
    const CacheChapter& chapter = chapter_of(id.end() - 1);
    if (completes(chapter, id)) return read<ledger::TreeHash>(chapter, id);
    if (id.end() <= chapter.begin()) return chapter.start.before.frontier.left[id.level];
    // It ends in a recovery's gap.
    if (id.begin() >= chapter.rows_end) return ledger::empty_subtree(id.level);
    const auto child = ledger::NodeId::above(id.begin(), id.level - 1);
    const auto left = node(child);
    PLEDGER_TRY(left);
    return node(child.sibling()).map(std::bind_front(ledger::parent_of, *left));
  }

  const Result<std::unique_ptr<File>>& file_of(const CacheChapter& chapter) {
    const auto [file, is_new] = files_.try_emplace(chapter.first());
    if (is_new) file->second = chapter.open_rows(view_.disk);
    return file->second;
  }

  template <class T>
  Result<T> read(const CacheChapter& chapter, const auto& what) {
    const auto& file = file_of(chapter);
    PLEDGER_TRY(file);
    return (*file)->read(chapter.offset_of(what), encoded_size(T{})).and_then(decode<T>);
  }

  const CacheView& view_;
  std::map<ledger::SealNumber, Result<std::unique_ptr<File>>> files_;
};

Result<Bytes> bytes_in_seal(const CacheView& view, ledger::SealNumber seal, ledger::Part part,
                            size_t offset, size_t size) {
  const auto held = std::ranges::find(view.in_memory, seal,
                                      [](const auto& sealed) { return sealed->header.number; });
  return held != view.in_memory.end() ? slice_of((*held)->files[index_of(part)], offset, size)
                                      : view.archive->read_unchecked(seal, part, offset, size);
}

Result<ledger::Format> format_of_seal(const CacheView& view, ledger::SealNumber seal) {
  const auto first_byte = bytes_in_seal(view, seal, ledger::Part::scan, 0, 1);
  PLEDGER_TRY(first_byte);
  const ledger::Format format{first_byte->at(0)};
  if (!is_known(format)) return damaged("a cached row's seal");
  return format;
}

template <class Row>
Result<Row> row_in_seal(const CacheView& view, const CacheChapter::Row& place,
                        ledger::Format format, ledger::Part part) {
  const size_t size = ledger::row_size<Row>(format);
  const size_t offset = preamble_size(format, part) + sizeof(uint32_t) + place.index * size;
  const Result<Bytes> bytes = bytes_in_seal(view, place.seal, part, offset, size);
  PLEDGER_TRY(bytes);
  Row row;
  Decoder decoder(*bytes);
  if (!read_unmarked(decoder, format, row)) return damaged("a cached row's place");
  return row;
}

}  // namespace

Result<ledger::WholeRow> CacheView::row(ledger::Position position) const {
  if (position < first || position >= end) return not_cached();
  const auto place = RowFiles(*this).row(position);
  PLEDGER_TRY(place);
  const auto format = format_of_seal(*this, place->seal);
  PLEDGER_TRY(format);
  const auto scan = row_in_seal<ledger::ScanRow>(*this, *place, *format, ledger::Part::scan);
  PLEDGER_TRY(scan);
  auto detail = row_in_seal<ledger::DetailRow>(*this, *place, *format, ledger::Part::detail);
  PLEDGER_TRY(detail);
  ledger::WholeRow whole{*scan, std::move(*detail), place->notes};
  if (!is_sound(whole)) return damaged("a cached row");
  return whole;
}

Result<std::vector<ledger::TreeHash>> CacheView::siblings(ledger::Position position,
                                                          size_t levels) const {
  if (position < first || position >= end) return not_cached();
  std::vector<ledger::NodeId> ids;
  while (ids.size() < levels) ids.push_back(ledger::NodeId::above(position, ids.size()).sibling());
  return RowFiles(*this).nodes(ids);
}

Result<std::pair<ledger::OutlineHash, ledger::Cover>> CacheView::base_of(
    ledger::SealNumber seal) const {
  if (!has(seal)) return not_cached();
  const auto chapter = std::ranges::lower_bound(chapters, seal, {}, &CacheChapter::last);
  const auto entries = (*chapter)->entries(disk, seal, seal);
  PLEDGER_TRY(entries);
  const ledger::Position begin = std::min(entries->front().begin, end);
  return RowFiles(*this).nodes(ledger::Cover{0, begin}.ids()).map([&](auto nodes) {
    return std::pair(entries->front().earlier_outlines, ledger::Cover{0, begin, std::move(nodes)});
  });
}

Result<std::vector<ledger::Summary>> CacheView::summaries(ledger::SealNumber from,
                                                          ledger::SealNumber to,
                                                          size_t most_bytes) const {
  if (!has(from)) return not_cached();
  std::vector<ledger::Summary> all;
  for (auto chapter = std::ranges::lower_bound(chapters, from, {}, &CacheChapter::last);
       chapter != chapters.end() && from <= to && most_bytes > 0; ++chapter) {
    auto some = (*chapter)->summaries(disk, from, std::min(to, (*chapter)->last), most_bytes);
    PLEDGER_TRY(some);
    from += some->size();
    std::ranges::move(*some, std::back_inserter(all));
  }
  return all;
}

}  // namespace pledger::store
