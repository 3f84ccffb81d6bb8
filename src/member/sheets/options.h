// What a clerk may state about a file. Whatever is left empty is worked out from the file.
#pragma once

#include <functional>
#include <optional>

#include "sheets/number.h"
#include "sheets/profile.h"

namespace pledger::sheets {

// Each is from a first row to a last.
using RowRanges = std::vector<std::pair<uint32_t, uint32_t>>;

// A clerk's reply to a file's questions.
struct Confirmation {
  std::string code;  // Theirs, so that it settles no other questions than the ones shown.
  std::map<size_t, std::string> answers;  // By number. The other questions get their proposals.
};

struct ReadOptions {
  std::string encoding;
  std::string sheet;
  std::optional<NumberFormat> number_format;
  std::optional<Unit> unit;
  bool unit_is_tried = false;  // Nobody has stated it, and an expected total is to bear it out.
  std::string operation;       // That of every row.
  bool leaves_out_bad_rows = false;
  RowRanges different_rows;  // These are requests of their own, whichever others they look like.
  Mapping mapping;
  Confirmation confirmation;
  std::vector<Profile> profiles;       // The newest first.
  bool asks_again = false;             // Of the profiles, only their other units then count.
  std::function<bool()> is_abandoned;  // If it is set and says so, the reading fails with `busy`.

  std::span<const Profile> heeded_profiles() const {
    return asks_again ? std::span<const Profile>() : profiles;
  }
  bool says_is_different(uint32_t row) const;
};

// Row numbers are written as "4,7-9".
std::optional<RowRanges> parse_rows(std::string_view text);
std::string list_rows(std::span<const uint32_t> ascending);

// Answers are written as "2=enter,3=skip".
std::optional<std::map<size_t, std::string>> parse_answers(std::string_view text);

}  // namespace pledger::sheets
