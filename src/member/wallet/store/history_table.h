// A wallet's history in SQL. The caller holds the connection for each call, and none takes long.
#pragma once

#include "wallet/store/sql.h"
#include "wallet/store/storage.h"

namespace pledger::wallet::history_table {

// Each full block of rows has summaries of its labels and its text, by which a search passes over
// it. A summary is written once, so it costs a commit almost nothing. Missing ones are made anew.
inline constexpr const char* kSchema = R"(
  CREATE TABLE IF NOT EXISTS history(sequence INTEGER PRIMARY KEY, time INTEGER, labels INTEGER,
                                     text BLOB, body BLOB);
  CREATE TABLE IF NOT EXISTS blocks(until INTEGER PRIMARY KEY, start INTEGER, labels INTEGER,
                                    grams BLOB);
  CREATE TABLE IF NOT EXISTS short_blocks(until INTEGER PRIMARY KEY, start INTEGER, labels INTEGER,
                                          grams BLOB);)";

// Sequence numbers from `from` until `until`.
struct Span {
  uint64_t from = 0;
  uint64_t until = 0;

  bool empty() const { return from >= until; }
};

// Both within a transaction.
Result<> append(sql::Connection& connection, std::span<const HistoryRow> rows);
Result<> reencode(sql::Connection& connection, std::span<const HistoryRow> rows);

// The sequence numbers within the query's bounds.
Result<Span> bounds_of(sql::Connection& connection, const HistoryQuery& query);

// Where the wanted rows may be among the next few thousand, in the query's order. It narrows
// `left` to the rest.
Result<std::vector<Span>> next_spans(sql::Connection& connection, const HistoryQuery& query,
                                     Span& left);

// Adds the wanted rows among the next thousand or so, and narrows `span` to what is left.
Result<> read_some(sql::Connection& connection, const HistoryQuery& query, Span& span,
                   std::vector<HistoryRow>& rows);

}  // namespace pledger::wallet::history_table
