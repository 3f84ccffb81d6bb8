// A row under a table's headings, on its way from cells to a request.
#pragma once

#include <optional>

#include "notes/amount.h"
#include "sheets/form.h"
#include "sheets/look.h"

namespace pledger::sheets {

enum class DoubtId : uint32_t {};
enum class TraitId : uint32_t {};

inline constexpr size_t kMostCellsHashed = 64;  // The last hash is also of all later cells.

struct DetailCell {
  const Detail* detail = nullptr;
  size_t column = 0;
  std::string text;  // Once it is read, such as "2027-04-08", "1625.00" or "6.5".
  Look look;
  std::string flaw;  // It becomes the line's, unless a clerk says that the column is not read.
};

struct Line {
  uint32_t number = 0;  // As the spreadsheet shows it.

  // Its cells.
  std::string reference;
  std::string operation;
  std::string amount;
  std::vector<std::string> texts;   // One for each of the form's columns of text, or none.
  bool amount_is_number = false;    // As opposed to text, whose number format must be worked out.
  uint64_t filled = 0;              // A bit for each column with a value, but for the amounts.
  std::vector<DetailCell> details;  // Those that it fills, and that its operation takes.
  std::vector<uint32_t> hashes_of_rest;  // By column, of the cells in none of the form's columns.
  std::vector<uint64_t> traces;          // What the contract keeps of those.

  // What a row of the wallet's own result says.
  bool is_marked_as_entered = false;
  std::string upload;
  std::string row_of_upload;

  std::vector<TraitId> traits;
  bool may_be_a_total = false;
  std::vector<DoubtId> doubts;
  std::string flaw;                 // Why these cells may not be the request that they seem to be.
  bool flaw_spoils_others = false;  // As a second row of headings does.

  // The file says something of it that its meaning lacks, such as a unit or a currency. So if it
  // is bad, it can be put right only in that file.
  bool is_half_read = false;

  // Their meaning, as far as they have one.
  std::optional<std::string> ref;
  const Verb* verb = nullptr;
  notes::Amount value;
  bool awaits_format = false;  // A sum in it is unread, since the number format is unclear.

  void add_flaw(std::string_view more) { flaw.append(flaw.empty() ? "" : "; ").append(more); }
};

// Rows that are no requests, by the reason.
using Skipped = std::map<std::string, std::vector<uint32_t>>;

}  // namespace pledger::sheets
