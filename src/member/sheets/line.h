// A row under a table's headings, on its way from cells to a request.
#pragma once

#include <optional>

#include "notes/amount.h"
#include "sheets/form.h"

namespace pledger::sheets {

enum class DoubtId : uint32_t {};
enum class TraitId : uint32_t {};

struct Line {
  uint32_t number = 0;  // As the spreadsheet shows it.

  // Its cells.
  std::string reference;
  std::string operation;
  std::string amount;
  std::vector<std::string> texts;  // One for each of the form's columns of text, or none.
  bool amount_is_number = false;   // As opposed to text, whose number format must be worked out.
  uint64_t filled = 0;             // A bit for each column with a value, but for the amounts.
  uint64_t hash_of_rest = 0;       // Of the cells that are not read.
  std::vector<uint64_t> traces;    // What the contract keeps of those.

  // What a row of the wallet's own result says.
  bool is_marked_as_entered = false;
  std::string upload;
  std::string row_of_upload;

  std::vector<TraitId> traits;
  bool may_be_a_total = false;
  std::vector<DoubtId> doubts;
  std::string flaw;                 // Why these cells may not be the request that they seem to be.
  bool flaw_spoils_others = false;  // As a second row of headings does.

  // Their meaning, as far as they have one.
  std::optional<std::string> ref;
  const Verb* verb = nullptr;
  notes::Amount value;
};

// Rows that are no requests, by the reason.
using Skipped = std::map<std::string, std::vector<uint32_t>>;

}  // namespace pledger::sheets
