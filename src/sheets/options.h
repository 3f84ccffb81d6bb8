#pragma once

#include <array>
#include <optional>
#include <string>

#include "sheets/number.h"

namespace pledger::sheets {

// What a clerk may state about a file. Whatever is left empty is worked out from the file.
struct ReadOptions {
  std::string encoding;
  std::optional<NumberFormat> number_format;
  std::string reference_column;
  std::string operation_column;
  std::string amount_column;
  std::string draw_word;
  std::string repay_word;
};

// The options that are free text, by their names in the API. The command line has - for _.
struct TextOption {
  const char* name;
  std::string ReadOptions::* value;
  const char* help;
};
inline constexpr std::array<TextOption, 6> kTextOptions = {{
    {"encoding", &ReadOptions::encoding, "The file's encoding, such as windows-1252"},
    {"reference_column", &ReadOptions::reference_column, "The heading of the references"},
    {"operation_column", &ReadOptions::operation_column, "The heading of the operations"},
    {"amount_column", &ReadOptions::amount_column, "The heading of the amounts"},
    {"draw_word", &ReadOptions::draw_word, "The file's word for a draw"},
    {"repay_word", &ReadOptions::repay_word, "The file's word for a repayment"},
}};

}  // namespace pledger::sheets
