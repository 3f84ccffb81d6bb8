// Rows that may be known requests under another reference. A spreadsheet respells references, and
// an export may put them in another column, so a new reference alone does not make a row new.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <span>

#include "contracts/pool/rules/request.h"

namespace pledger::sheets {

// A hash of what is left of a text without its punctuation, its needless zeros, and the letters
// that an encoding may garble. It holds only within one process.
using Likeness = uint64_t;
Likeness likeness_of(std::string_view text);

// Those that a reference had before a spreadsheet opened its file in the wrong encoding, and those
// that it would have afterwards. It takes the cell as it is written, since folding makes ASCII of
// some of the garble.
std::vector<Likeness> likenesses_in_other_encodings(const std::string& reference);

// A row looks like a request with its operation, amount and counterparty if that request's
// reference is like the row's, as notes::Forms has it. A file has more to go by than a typed
// request, so it is enough too if the reference is in another of the row's cells, or is the row's
// in another encoding.
class Lookalikes {
 public:
  // A draw-and-pay has two of these.
  using Place = std::pair<uint32_t, pool::Operation>;

  // Takes the file's requests in order, and then `finish`.
  void add(uint32_t row, const pool::LedgerRequest& request, std::span<const Likeness> other_cells);
  void finish();

  bool is_empty() const { return marks_.empty(); }
  // A file of stops is urgent, and need be compared only with other stops.
  bool has_only_stops() const { return has_only_stops_; }
  void compare(const pool::LedgerRequest& known);
  // What is wrong with the request at this place if the wallet does not have it, or nothing.
  std::string problem_at(Place place) const;

 private:
  enum class Role : uint8_t { exact, reference, other };
  using Mark = std::pair<uint64_t, Place>;

  void add_as_it_is(uint32_t row, const pool::LedgerRequest& request,
                    std::span<const Likeness> other_cells);
  void compare_as_it_is(const pool::LedgerRequest& known);
  std::span<const Mark> find(const pool::LedgerRequest& request, Role role, uint64_t text) const;

  bool has_only_stops_ = true;
  bool has_other_cells_ = false;
  std::vector<Mark> marks_;
  absl::flat_hash_set<uint64_t> contents_;
  std::vector<std::pair<uint32_t, std::string>> refs_;  // With their rows.
  absl::flat_hash_map<uint64_t, uint32_t> firsts_;      // Places in those, by content and key.
  std::map<Place, std::string> problems_;  // Empty for one that is known by its own reference.
};

}  // namespace pledger::sheets
