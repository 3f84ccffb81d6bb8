#include "wallet/store/history_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace pledger::wallet::history_table {
namespace {

constexpr size_t kRowsPerTurn = 1024;
constexpr uint64_t kRowsPerBlock = 256;
constexpr uint64_t kBlocksPerTurn = 32;

// A Bloom filter of a block's runs of characters, and the table that holds it.
struct Summary {
  size_t shortest_run;
  size_t longest_run;
  size_t bits_per_run;
  size_t bytes;
  const char* select_end;
  const char* select_after;
  const char* select_later_end;
  const char* select_earlier_end;
  const char* insert;
};

// A few hundred invoice numbers hold nearly every run of three digits, so a longer search goes by
// runs of four. Four of these summaries fit in a page.
constexpr Summary kLongRuns{
    4,
    4,
    1,
    976,
    "SELECT max(until) FROM blocks",
    "SELECT * FROM blocks WHERE until > ? ORDER BY until",
    "SELECT until FROM blocks WHERE until > ? ORDER BY until LIMIT 1 OFFSET ?",
    "SELECT until FROM blocks WHERE until < ? ORDER BY until DESC LIMIT 1 OFFSET ?",
    "INSERT INTO blocks VALUES(?, ?, ?, ?)"};
// A short search has few runs to rule a block out by, so each has more bits. Two fit in a page.
constexpr Summary kShortRuns{
    1,
    3,
    3,
    1976,
    "SELECT max(until) FROM short_blocks",
    "SELECT * FROM short_blocks WHERE until > ? ORDER BY until",
    "SELECT until FROM short_blocks WHERE until > ? ORDER BY until LIMIT 1 OFFSET ?",
    "SELECT until FROM short_blocks WHERE until < ? ORDER BY until DESC LIMIT 1 OFFSET ?",
    "INSERT INTO short_blocks VALUES(?, ?, ?, ?)"};

std::vector<uint32_t> gram_bits(const Summary& summary, std::string_view text) {
  constexpr uint64_t kMixer = 0x9E3779B97F4A7C15;
  std::vector<uint32_t> bits;
  uint64_t recent = 0;
  for (size_t end = 1; end <= text.size(); ++end) {
    recent = recent << 8 | static_cast<uint8_t>(absl::ascii_toupper(text[end - 1]));
    for (size_t run = summary.shortest_run; run <= std::min(end, summary.longest_run); ++run) {
      uint64_t hash = recent & ((uint64_t{1} << 8 * run) - 1);
      for (size_t bit = 0; bit < summary.bits_per_run; ++bit) {
        hash *= kMixer;
        bits.push_back((hash >> 32) * (8 * summary.bytes) >> 32);
      }
    }
  }
  return bits;
}

// Tells from a block's summary whether the block may have the texts that a query looks for.
class Sieve {
 public:
  explicit Sieve(const HistoryQuery& query) : summary_(summary_for(query)) {
    for (const HistoryQuery::Spellings& spellings : query.containing) {
      std::vector<Bits>& text = texts_.emplace_back();
      for (const std::string& spelling : spellings) text.push_back(gram_bits(summary_, spelling));
    }
  }

  const Summary& summary() const { return summary_; }

  bool passes(ByteView grams) const {
    const auto has_bit = [&](uint32_t bit) { return (grams[bit / 8] >> bit % 8 & 1) != 0; };
    const auto has_spelling = [&](const Bits& bits) { return std::ranges::all_of(bits, has_bit); };
    const auto has_text = [&](const auto& text) { return std::ranges::any_of(text, has_spelling); };
    return grams.size() != summary_.bytes || std::ranges::all_of(texts_, has_text);
  }

 private:
  using Bits = std::vector<uint32_t>;

  // Long runs rule out more, but say nothing of a spelling that is shorter than they are.
  static const Summary& summary_for(const HistoryQuery& query) {
    const auto is_short = [](const HistoryQuery::Spellings& spellings) {
      return std::ranges::any_of(spellings, [](const std::string& spelling) {
        return spelling.size() < kLongRuns.shortest_run;
      });
    };
    return std::ranges::any_of(query.containing, is_short) ? kShortRuns : kLongRuns;
  }

  const Summary& summary_;
  std::vector<std::vector<Bits>> texts_;
};

Result<> summarise(sql::Connection& connection, const Summary& summary, Span block) {
  uint64_t labels = 0;
  Bytes grams(summary.bytes);
  const auto take = [&](sql::Columns row) {
    labels |= row.number(0);
    for (const uint32_t bit : gram_bits(summary, as_text(row.bytes(1)))) {
      grams[bit / 8] |= 1 << bit % 8;
    }
    return true;
  };
  PLEDGER_TRY(
      connection.query("SELECT labels, text FROM history WHERE sequence >= ? AND sequence < ?",
                       take, block.from, block.until));
  return connection.run(summary.insert, block.until, block.from, labels, grams);
}

Result<> summarise_full_blocks(sql::Connection& connection, const Summary& summary) {
  while (true) {
    const auto from = connection.number(summary.select_end).map([](auto end) { return *end; });
    PLEDGER_TRY(from);
    const auto last = connection.number(
        "SELECT sequence FROM history WHERE sequence >= ? ORDER BY sequence LIMIT 1 OFFSET ?",
        *from, kRowsPerBlock - 1);
    PLEDGER_TRY(last);
    if (!*last) return {};
    PLEDGER_TRY(summarise(connection, summary, {*from, **last + 1}));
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

// Cuts the next blocks off `bounds`, at the end where the query begins.
Result<Span> take_blocks(sql::Connection& connection, const Summary& summary, bool newest_first,
                         Span& bounds) {
  const auto edge =
      newest_first ? connection.number(summary.select_earlier_end, bounds.until, kBlocksPerTurn)
                   : connection.number(summary.select_later_end, bounds.from, kBlocksPerTurn);
  PLEDGER_TRY(edge);
  if (!*edge || **edge <= bounds.from || **edge >= bounds.until) return std::exchange(bounds, {});
  return newest_first ? Span{**edge, std::exchange(bounds.until, **edge)}
                      : Span{std::exchange(bounds.from, **edge), **edge};
}

}  // namespace

Result<> append(sql::Connection& connection, std::span<const HistoryRow> rows) {
  for (const HistoryRow& row : rows) {
    if (row.erases()) {
      PLEDGER_TRY(connection.run("DELETE FROM history WHERE sequence >= ?", row.sequence));
      PLEDGER_TRY(connection.run("DELETE FROM blocks WHERE until > ?", row.sequence));
      PLEDGER_TRY(connection.run("DELETE FROM short_blocks WHERE until > ?", row.sequence));
      continue;
    }
    PLEDGER_TRY(connection.run("INSERT INTO history VALUES(?, ?, ?, ?, ?)", row.sequence,
                               row.unix_time_ms, row.labels, as_bytes(row.text), row.body));
  }
  if (rows.empty()) return {};
  PLEDGER_TRY(summarise_full_blocks(connection, kLongRuns));
  return summarise_full_blocks(connection, kShortRuns);
}

Result<> reencode(sql::Connection& connection, std::span<const HistoryRow> rows) {
  for (const HistoryRow& row : rows) {
    PLEDGER_TRY(connection.run("UPDATE history SET labels = ?, body = ? WHERE sequence = ?",
                               row.labels, row.body, row.sequence));
  }
  return {};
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

Result<std::vector<Span>> next_spans(sql::Connection& connection, const HistoryQuery& query,
                                     Span& left) {
  if (query.containing.empty() && query.with_labels == 0)
    return std::vector{std::exchange(left, {})};
  const Sieve sieve(query);
  const auto bounds = take_blocks(connection, sieve.summary(), query.newest_first, left);
  PLEDGER_TRY(bounds);

  std::vector<Span> spans;
  uint64_t unsummarised = bounds->from;
  const auto take = [&](sql::Columns block) {
    unsummarised = block.number(0);
    if ((block.number(2) & query.with_labels) == query.with_labels &&
        sieve.passes(block.bytes(3))) {
      spans.push_back(
          {std::max(block.number(1), bounds->from), std::min(unsummarised, bounds->until)});
    }
    return unsummarised < bounds->until;
  };
  PLEDGER_TRY(connection.query(sieve.summary().select_after, take, bounds->from));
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
