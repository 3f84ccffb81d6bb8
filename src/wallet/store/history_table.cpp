#include "wallet/store/history_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace pledger::wallet::history_table {
namespace {

constexpr size_t kRowsPerTurn = 1024;
constexpr uint64_t kRowsPerBlock = 256;
// A block has a bit for each run of four characters in it. Runs of three would not do: a few
// hundred invoice numbers hold nearly all of them. Four summaries fit in a page.
constexpr size_t kGramLength = 4;
constexpr size_t kGramBytes = 976;

std::vector<uint32_t> gram_bits(std::string_view text) {
  std::vector<uint32_t> bits;
  uint32_t gram = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    gram = gram << 8 | static_cast<uint8_t>(absl::ascii_toupper(text[at]));
    const uint64_t hash = gram * 0x9E3779B97F4A7C15ULL >> 32;
    if (at + 1 >= kGramLength) bits.push_back(hash * (8 * kGramBytes) >> 32);
  }
  return bits;
}

bool has_all(ByteView grams, std::span<const uint32_t> bits) {
  return grams.size() != kGramBytes ||
         std::ranges::all_of(bits, [&](uint32_t bit) { return grams[bit / 8] >> bit % 8 & 1; });
}

Result<uint64_t> end_of_blocks(sql::Connection& connection) {
  return connection.number("SELECT max(until) FROM blocks").map([](auto end) { return *end; });
}

Result<> summarise(sql::Connection& connection, Span block) {
  uint64_t labels = 0;
  Bytes grams(kGramBytes);
  const auto take = [&](sql::Columns row) {
    labels |= row.number(0);
    for (const uint32_t bit : gram_bits(as_text(row.bytes(1)))) grams[bit / 8] |= 1 << bit % 8;
    return true;
  };
  PLEDGER_TRY(
      connection.query("SELECT labels, text FROM history WHERE sequence >= ? AND sequence < ?",
                       take, block.from, block.until));
  return connection.run("INSERT INTO blocks VALUES(?, ?, ?, ?)", block.until, block.from, labels,
                        grams);
}

Result<> summarise_full_blocks(sql::Connection& connection) {
  while (true) {
    const auto from = end_of_blocks(connection);
    PLEDGER_TRY(from);
    const auto last = connection.number(
        "SELECT sequence FROM history WHERE sequence >= ? ORDER BY sequence LIMIT 1 OFFSET ?",
        *from, kRowsPerBlock - 1);
    PLEDGER_TRY(last);
    if (!*last) return {};
    PLEDGER_TRY(summarise(connection, {*from, **last + 1}));
  }
}

// Times never fall as sequence numbers rise, so bisection does the work of an index.
Result<uint64_t> first_at(sql::Connection& connection, uint64_t unix_time_ms, Span span) {
  while (!span.empty()) {
    const uint64_t middle = span.from + (span.until - span.from) / 2;
    const auto time = connection.number(
        "SELECT time FROM history WHERE sequence >= ? ORDER BY sequence LIMIT 1", middle);
    PLEDGER_TRY(time);
    span = *time >= unix_time_ms ? Span{span.from, middle} : Span{middle + 1, span.until};
  }
  return span.from;
}

Result<Span> bounds_of(sql::Connection& connection, const HistoryQuery& query) {
  const auto last = connection.number("SELECT max(sequence) FROM history");
  PLEDGER_TRY(last);
  const Span all{query.from_sequence, std::min(query.until_sequence, **last + 1)};
  const auto from =
      query.from_time_ms == 0 ? all.from : first_at(connection, query.from_time_ms, all);
  const auto until = query.until_time_ms >= HistoryQuery::kNoEnd
                         ? all.until
                         : first_at(connection, query.until_time_ms, all);
  PLEDGER_TRY(from);
  PLEDGER_TRY(until);
  return Span{*from, std::min(*until, all.until)};
}

}  // namespace

Result<> append(sql::Connection& connection, std::span<const HistoryRow> rows) {
  for (const HistoryRow& row : rows) {
    PLEDGER_TRY(connection.run("INSERT INTO history VALUES(?, ?, ?, ?, ?)", row.sequence,
                               row.unix_time_ms, row.labels, as_bytes(row.text), row.body));
  }
  return rows.empty() ? Result<>() : summarise_full_blocks(connection);
}

Result<std::vector<Span>> spans_for(sql::Connection& connection, const HistoryQuery& query) {
  const auto bounds = bounds_of(connection, query);
  PLEDGER_TRY(bounds);
  const std::vector<uint32_t> bits = gram_bits(query.containing);
  if (bounds->empty() || (bits.empty() && query.with_labels == 0)) return std::vector{*bounds};

  std::vector<Span> spans;
  uint64_t unsummarised = bounds->from;
  const auto take = [&](sql::Columns block) {
    unsummarised = block.number(0);
    if ((block.number(2) & query.with_labels) == query.with_labels &&
        has_all(block.bytes(3), bits)) {
      spans.push_back(
          {std::max(block.number(1), bounds->from), std::min(unsummarised, bounds->until)});
    }
    return unsummarised < bounds->until;
  };
  PLEDGER_TRY(
      connection.query("SELECT * FROM blocks WHERE until > ? ORDER BY until", take, bounds->from));
  spans.push_back({unsummarised, bounds->until});
  if (query.newest_first) std::ranges::reverse(spans);
  return spans;
}

Result<> read_some(sql::Connection& connection, const HistoryQuery& query, Span& span,
                   std::vector<HistoryRow>& rows) {
  const Span asked = std::exchange(span, {});
  size_t seen = 0;
  const auto take = [&](sql::Columns row) {
    const uint64_t sequence = row.number(0);
    const auto labels = static_cast<uint32_t>(row.number(2));
    const std::string_view text = as_text(row.bytes(3));
    if (query.accepts(labels, text)) {
      rows.push_back({sequence, row.number(1), labels, std::string(text), to_bytes(row.bytes(4))});
    }
    if (++seen < kRowsPerTurn) return rows.size() < query.limit;
    span = query.newest_first ? Span{asked.from, sequence} : Span{sequence + 1, asked.until};
    return false;
  };
  return connection.query(
      query.newest_first
          ? "SELECT * FROM history WHERE sequence >= ? AND sequence < ? ORDER BY sequence DESC"
          : "SELECT * FROM history WHERE sequence >= ? AND sequence < ? ORDER BY sequence",
      take, asked.from, asked.until);
}

}  // namespace pledger::wallet::history_table
