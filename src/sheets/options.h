// What a clerk may state about a file. Whatever is left empty is worked out from the file.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "contracts/pool/rules/request.h"
#include "sheets/number.h"

namespace pledger::sheets {

// Which columns and words mean what.
struct Mapping {
  std::string reference_column;
  std::string operation_column;
  std::string amount_column;
  std::string counterparty_column;
  std::string draw_column;  // These two stand in for the operation and the amount.
  std::string repay_column;
  std::string draw_word;
  std::string repay_word;
  bool operator==(const Mapping&) const = default;
};

// A mapping that a clerk used before, and the headings that it was for. The number format and the
// encoding are never remembered, since two files with the same headings may differ in them.
struct KnownLayout {
  std::vector<std::string> heading_keys;
  Mapping mapping;
};

enum class Named : uint8_t { nobody, self, another };

// What a wallet knows of the pool's members.
struct Members {
  bool is_bank = false;  // The wallet's own party is.
  std::function<Named(std::string_view name)> look_up;
  // Sets a request's counterparty from its name, and checks that the party may make the request.
  std::function<Result<>(pool::LedgerRequest&, std::string_view name)> address;
};

// Each is from a first row to a last.
using RowRanges = std::vector<std::pair<uint32_t, uint32_t>>;

struct ReadOptions {
  std::string encoding;
  std::string sheet;
  std::optional<NumberFormat> number_format;
  // The operation of every row, for a list with no column of operations. It is never remembered,
  // since a list of cuts may have the same headings as a list of grants.
  std::string operation;
  bool leaves_out_bad_rows = false;
  RowRanges different_rows;  // These are requests of their own, whichever others they look like.
  Mapping mapping;
  // One gives what `mapping` leaves empty, if the file has exactly its headings.
  std::vector<KnownLayout> known_layouts;
  std::optional<Members> members;      // None in a preview without a wallet.
  std::function<bool()> is_abandoned;  // If it is set and says so, the reading fails with `busy`.
};

// The parts of a mapping, by their names in the API. The command line has - for _.
struct MappingOption {
  const char* name;
  std::string Mapping::* value;
  const char* help;
};
inline constexpr std::array<MappingOption, 8> kMappingOptions = {{
    {"reference_column", &Mapping::reference_column, "The heading of the references"},
    {"operation_column", &Mapping::operation_column, "The heading of the operations"},
    {"amount_column", &Mapping::amount_column, "The heading of the amounts"},
    {"counterparty_column", &Mapping::counterparty_column, "The heading of the members' names"},
    {"draw_column", &Mapping::draw_column, "The heading of a column with only draws' amounts"},
    {"repay_column", &Mapping::repay_column, "The same for repayments"},
    {"draw_word", &Mapping::draw_word, "The file's word for a draw"},
    {"repay_word", &Mapping::repay_word, "The file's word for a repayment"},
}};

}  // namespace pledger::sheets
