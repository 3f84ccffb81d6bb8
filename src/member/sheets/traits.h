// Finding the rows that differ from their neighbours, without knowing what any word means: by the
// series of a reference, or by a code, figure, remark or colour that other rows do not have.
#pragma once

#include "sheets/doubts.h"

namespace pledger::sheets {

// What the cells of a column are compared by.
enum class Aspect : uint8_t {
  series,   // A reference's letters.
  range,    // A reference that is a plain number, by the others that are near it.
  wording,  // A remark, but for its numbers.
  shape,    // A figure's letters and sign.
  code,     // A short figure's value.
  ink,      // The colours of a workbook's amount.
  fill,
  date,  // Whether the row has one.
};

class Traits {
 public:
  // Both must outlive it.
  Traits(const Layout& layout, Doubts& doubts) : layout_(layout), doubts_(doubts) {}

  // These take cells that are not read. All but the first take no empty one.
  void note_gap(size_t column, Line& line);
  void note_figure(size_t column, std::string_view cell, Look look, Line& line);
  void note_remark(size_t column, std::string_view cell, Line& line);
  void note_colours(size_t column, Look look, Line& line);
  // For a column whose every value is asked about already.
  void forget_remarks(size_t column) { known_.erase({column, Aspect::wording}); }

  // Compares the lines of each operation, once the totals among them are known.
  void doubt_odd_lines(std::vector<Line>& lines);

 private:
  using Facet = std::pair<size_t, Aspect>;  // Of a column.
  using Holders = std::map<TraitId, std::vector<Line*>>;
  struct Trait {
    Facet facet;
    std::string value;
    std::string example;
  };
  struct Peers {
    std::string operation;
    std::vector<Line*> lines;
    bool name_their_operation = false;
    bool has_far_numbers = false;
  };

  void note(Facet facet, std::string value, std::string_view cell, Line& line);
  void note_references(Peers& peers);
  Topic topic(std::string_view kind, const Peers& peers, Facet facet,
              std::string_view value = "") const;
  bool tells_apart(const Peers& peers, Facet facet, const Holders& holders);
  void doubt(const Peers& peers, Facet facet, const Holders& holders);
  void add_doubts(const Peers& peers, const Trait& trait, DoubtId id, std::span<Line* const> lines);
  Doubt describe(const Trait& trait, bool is_usual, bool is_one_of_many) const;

  const Layout& layout_;
  Doubts& doubts_;
  std::vector<Trait> traits_;
  absl::flat_hash_map<Facet, absl::flat_hash_map<std::string, TraitId>> known_;
};

}  // namespace pledger::sheets
