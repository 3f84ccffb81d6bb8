#include "store/cache_chapter.h"

#include <bit>

#include "ledger/seal_file.h"
#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kChapterVersion = 1;

uint64_t nodes_over(uint64_t leaves) { return 2 * leaves - std::popcount(leaves); }

uint64_t offset_of_entry(const CacheChapter& chapter, ledger::SealNumber seal) {
  return (seal - chapter.first()) * encoded_size(CacheChapter::SealEntry{});
}

// As in each position's ledger::WholeRow. Hashing the file would cost more than all the rest, and
// each row is checked before it is served.
Result<std::vector<ledger::Commitments>> notes_in(const ledger::PackedScan& scan,
                                                  ByteView evidence_file) {
  Decoder decoder(evidence_file);
  uint8_t format = 0;
  uint32_t records = 0;
  if (!decoder.read(format) || !decoder.read(records)) return damaged("a seal's evidence");
  std::vector<ledger::Commitments> notes(records == 0 ? scan.rows.size() : 0);  // Filler has none.
  auto act = scan.acts.begin();
  std::variant<ledger::Remainder, ledger::Act> record;
  for (; records > 0 && decoder.read(record); --records) {
    if (const auto* rest = std::get_if<ledger::Remainder>(&record)) {
      notes.push_back(rest->notes);
    } else if (act != scan.acts.end()) {
      const ledger::Record whole = std::get<ledger::Act>(record);
      for (const auto* transaction : transactions_of(whole))
        notes.push_back(transaction->statement.notes);
      notes.push_back({ledger::Commitment{act++->id.bytes}});
    }
  }
  if (notes.size() != scan.rows.size()) return damaged("a seal's evidence");
  return notes;
}

}  // namespace

uint64_t CacheChapter::offset_of(ledger::Position row) const {
  return (row - begin()) * encoded_size(Row{}) +
         (nodes_over(row) - nodes_over(begin())) * ledger::TreeHash::kSize;
}

uint64_t CacheChapter::offset_of(const ledger::NodeId& node) const {
  PLEDGER_CHECK(begin() < node.end() && node.end() <= rows_end);
  return offset_of(node.end() - 1) + encoded_size(Row{}) + node.level * ledger::TreeHash::kSize;
}

Result<std::unique_ptr<File>> CacheChapter::open_rows(FileSystem& disk) const {
  return disk.open(numbered_name(kCacheRowsPrefix, first()), Open::read);
}

Result<std::vector<CacheChapter::SealEntry>> CacheChapter::entries(FileSystem& disk,
                                                                   ledger::SealNumber from,
                                                                   ledger::SealNumber to) const {
  PLEDGER_CHECK(first() <= from && from <= to && to <= last);
  const uint64_t offset = offset_of_entry(*this, from);
  const auto bytes = read_range(disk, numbered_name(kCacheSealsPrefix, first()), offset,
                                offset_of_entry(*this, to + 1) - offset);
  PLEDGER_TRY(bytes);
  std::vector<SealEntry> entries(to + 1 - from);
  Decoder decoder(*bytes);
  for (SealEntry& entry : entries) PLEDGER_CHECK(decoder.read(entry));
  return entries;
}

Result<std::vector<ledger::Summary>> CacheChapter::summaries(FileSystem& disk,
                                                             ledger::SealNumber from,
                                                             ledger::SealNumber to,
                                                             size_t& room) const {
  auto listed = entries(disk, from, to);
  PLEDGER_TRY(listed);
  size_t count = 0;
  size_t size = 0;
  while (count < listed->size() && size < room) size += (*listed)[count++].summary_bytes;
  room -= std::min(room, size);

  const std::string name = numbered_name(kCacheSummariesPrefix, first());
  const auto file = disk.open(name, Open::read);
  PLEDGER_TRY(file);
  if (size > (*file)->size().value_or(0)) return damaged(name);
  const auto bytes = (*file)->read(listed->front().summary_offset, size);
  PLEDGER_TRY(bytes);
  std::vector<ledger::Summary> summaries;
  ByteView rest = *bytes;
  for (const SealEntry& entry : std::span(*listed).first(count)) {
    const auto content = without_checksum(rest.first(entry.summary_bytes), from + summaries.size());
    auto summary = ledger::read_summary(content.value_or(ByteView()));
    if (!summary) return damaged(name);
    summaries.push_back(std::move(*summary));
    rest = rest.subspan(entry.summary_bytes);
  }
  return summaries;
}

Result<CacheChapter::Start> CacheChapter::load_start(FileSystem& disk, ledger::SealNumber first) {
  return load_checked<Start>(disk, numbered_name(kCacheStartPrefix, first), kChapterVersion);
}

Result<> CacheChapter::remove(FileSystem& disk, ledger::SealNumber first) {
  for (const char* prefix :
       {kCacheRowsPrefix, kCacheSealsPrefix, kCacheSummariesPrefix, kCacheStartPrefix}) {
    PLEDGER_TRY(disk.remove(numbered_name(prefix, first)));
  }
  return {};
}

Result<ChapterWriter> ChapterWriter::create(FileSystem& disk, const CacheChapter::Start& start) {
  ChapterWriter writer(start);
  const ledger::SealNumber first = writer.chapter_.first();
  PLEDGER_TRY(save_checked(disk, numbered_name(kCacheStartPrefix, first), kChapterVersion, start));
  for (const auto& [file, prefix] : {std::pair(&writer.summaries_, kCacheSummariesPrefix),
                                     {&writer.entries_, kCacheSealsPrefix},
                                     {&writer.rows_, kCacheRowsPrefix}}) {
    auto made = disk.open(numbered_name(prefix, first), Open::create);
    PLEDGER_TRY(made);
    *file = std::move(*made);
  }
  return writer;
}

Result<> ChapterWriter::add(const ledger::SealHeader& header, const ledger::PackedScan& scan,
                            ByteView evidence_file) {
  const ledger::Position begin = tree_.frontier.size;
  PLEDGER_CHECK(header.number == tree_.seal + 1 && begin == chapter_.rows_end);
  const auto notes = notes_in(scan, evidence_file);
  PLEDGER_TRY(notes);

  ledger::Frontier frontier = tree_.frontier;
  Bytes rows;
  rows.reserve(chapter_.offset_of(begin + notes->size()) - chapter_.offset_of(begin));
  for (uint32_t index = 0; const ledger::TreeHash& leaf : scan.rows.leaves()) {
    append_encoded(rows, CacheChapter::Row{header.number, index, (*notes)[index]});
    frontier.append(leaf, [&](const ledger::TreeHash& node) { append_encoded(rows, node); });
    ++index;
  }
  // A recovery's gap is in a seal with no rows.
  if (notes->empty() && header.end > begin) frontier.skip_to(header.end);
  if (frontier.size != header.end || frontier.root() != header.root)
    return damaged("the cache's tree");

  const Bytes summary =
      with_checksum(encode_summary(summary_of(header, scan, begin)), header.number);
  const CacheChapter::SealEntry entry{begin, tree_.outlines, summary_bytes_,
                                      static_cast<uint32_t>(summary.size())};
  PLEDGER_TRY(rows_->write(chapter_.offset_of(begin), rows));
  PLEDGER_TRY(summaries_->write(summary_bytes_, summary));
  PLEDGER_TRY(entries_->write(offset_of_entry(chapter_, header.number), encode(entry)));
  summary_bytes_ += summary.size();
  chapter_.last = header.number;
  chapter_.rows_end += notes->size();
  tree_ = SealedTree::of(header, frontier);
  return {};
}

}  // namespace pledger::store
